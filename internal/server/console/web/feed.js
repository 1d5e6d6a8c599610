import { messageOf, silence, Unauthorized } from "./api.js";

// An answer is current for this long after it came, or for two of its pauses if that is longer.
const currentFor = 6000;
// A question that was not answered is asked again at least this soon.
const retryPause = 2000;
// A costly question may read the whole fleet, so it rests restFactor times as long as it took.
const leastPause = 5000, restFactor = 20;
export const patience = 120_000;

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
  #failure = "";
  unauthorized = false;

  /** @param {(signal: AbortSignal) => Promise<T>} ask @param {() => void} changed @param {number} pause */
  constructor(ask, changed, pause) {
    this.ask = ask;
    this.changed = changed;
    this.pause = pause;
  }

  /** The last answer, unless it is old or a later request has failed. */
  get current() {
    return Math.abs(Date.now() - this.#answeredAt) < Math.max(currentFor, 2 * this.pause) ? this.#answer : undefined;
  }

  /** Why there is no current answer. */
  get trouble() {
    return this.#failure || silence();
  }

  /** Drops the answer, and asks at once. */
  restart() {
    this.#asking.abort();
    clearTimeout(this.#timer);
    this.#asking = new AbortController();
    this.#answer = undefined;
    this.#failure = "";
    this.#poll(this.#asking.signal);
  }

  /** @param {AbortSignal} signal */
  async #poll(signal) {
    let fresh = false;
    if (!document.hidden) {
      const [result] = await Promise.allSettled([this.ask(signal)]);
      if (signal.aborted) return;
      const answered = result.status === "fulfilled";
      this.#answer = answered ? result.value : undefined;
      this.#answeredAt = Date.now();
      fresh = answered;
      this.#failure = answered ? "" : messageOf(result.reason);
      this.unauthorized = !answered && result.reason instanceof Unauthorized;
    }
    this.#timer = setTimeout(() => this.#poll(signal), fresh ? this.pause : Math.min(this.pause, retryPause));
    this.changed();
  }
}

/**
 * Returns a Feed of a costly question, which is not asked while `ask` gives nothing.
 * @template T
 * @param {(signal: AbortSignal) => Promise<T> | undefined} ask @param {() => void} changed
 */
export function costly(ask, changed) {
  /** @type {Feed<T | undefined>} */
  const feed = new Feed(async (signal) => {
    const began = Date.now(), answer = await ask(signal);
    feed.pause = Math.max(leastPause, restFactor * (Date.now() - began));
    return answer;
  }, changed, leastPause);
  return feed;
}
