import { messageOf, Unauthorized } from "./api.js";

// An answer is current for this long after it came.
const currentFor = 6000;

/**
 * A question that is asked again and again. Each has its own loop, so a slow one holds up no other.
 * @template T
 */
export class Feed {
  /** @type {T | undefined} */
  #answer;
  #answeredAt = 0;
  #asking = new AbortController();
  #timer = 0;
  /** Why there is no current answer. */
  trouble = "waiting for the router";
  unauthorized = false;

  /** @param {(signal: AbortSignal) => Promise<T>} ask @param {() => void} changed @param {number} pause */
  constructor(ask, changed, pause) {
    this.ask = ask;
    this.changed = changed;
    this.pause = pause;
  }

  /** The last answer, unless it is old or a later request has failed. */
  get current() {
    return Math.abs(Date.now() - this.#answeredAt) < currentFor ? this.#answer : undefined;
  }

  /** Drops the answer, and asks at once. */
  restart() {
    this.#asking.abort();
    clearTimeout(this.#timer);
    this.#asking = new AbortController();
    this.#answer = undefined;
    this.#poll(this.#asking.signal);
  }

  /** @param {AbortSignal} signal */
  async #poll(signal) {
    if (!document.hidden) {
      const [result] = await Promise.allSettled([this.ask(signal)]);
      if (signal.aborted) return;
      const answered = result.status === "fulfilled";
      this.#answer = answered ? result.value : undefined;
      this.#answeredAt = Date.now();
      this.trouble = answered ? "waiting for the router" : messageOf(result.reason);
      this.unauthorized = !answered && result.reason instanceof Unauthorized;
    }
    this.#timer = setTimeout(() => this.#poll(signal), this.pause);
    this.changed();
  }
}
