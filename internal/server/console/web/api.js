// The router's answers, asked for with precision=ms. Times are milliseconds since the Unix epoch,
// and the durations among the settings are nanoseconds.

import { instant } from "./page.js";

/**
 * @typedef {{version: number, effective: number, begins: number[], ends: number[], reason?: string}} Scheme
 * @typedef {{horizon: number, time: number, schemes: Scheme[]}} Timeline
 * @typedef {{id: number, start: string, end: string, from: number, until: number | null,
 *            group: number, replicas: string[]}} Partition
 * @typedef {{name: string, roles: string[], zone?: string, state: string, control_leader: boolean,
 *            points_applied: number, work?: Record<string, number>}} NodeStatus
 * @typedef {{node: string, busy: number, borne: boolean}} Outlook
 * @typedef {{now: Outlook, zone_lost?: Outlook, fragility?: string, heatwave: Outlook}} Headroom
 * @typedef {{health: "ok" | "degraded" | "failing", problems: {kind: string, message: string}[], nodes: NodeStatus[],
 *            headroom?: Headroom}} Status
 * @typedef {{from: number, to: number, stored: number, partitions: number[], rates: number[], groups: number[]}} LoadStep
 * @typedef {{time: number, latest?: LoadStep, steps: LoadStep[]}} Load
 * @typedef {{cold_bucket: number, fields: string[], meter_tag: string, measurements?: string[] | null, field_kinds?: Record<string, string>}} Settings
 * @typedef {{count: number, min: number, max: number, sum: number}} Summary
 * @typedef {{meter: string, time: number, end?: number} & Record<string, unknown>} Row
 * @typedef {{kind: string, from: number, to: number}} Doubt
 * @typedef {{remarks?: string[], doubts?: Doubt[]}} Cautioned
 * @typedef {Cautioned & {rows: Row[], from: number, to: number, next?: string, complete?: boolean}} Rows
 */

export const nanosPerMilli = 1e6;
const requestTimeout = 15_000;

let answeredAt = Date.now();

/** Says why a request has no answer. */
export function silence() {
  const brief = 3000;
  return Date.now() - answeredAt < brief ? `waiting for the router at ${location.host}` : `the router at ${location.host} has not answered since ${instant(answeredAt)} UTC`;
}

/** @type {Record<string, string>} */
const doubtEffects = { unverified: "Readings may be missing", disputed: "A value may be the wrong one of two" };

/**
 * Returns a sentence for each way in which an answer may be short or wrong. Its other warnings concern a range that the page has chosen.
 * @param {Cautioned | undefined} answer
 */
export function cautionsOf(answer) {
  const doubts = [...new Set(answer?.doubts?.map((doubt) => doubt.kind))].map((kind) => {
    const all = answer?.doubts?.filter((doubt) => doubt.kind === kind) ?? [];
    const from = all.reduce((least, doubt) => Math.min(least, doubt.from), Infinity), to = all.reduce((most, doubt) => Math.max(most, doubt.to), 0);
    return `${doubtEffects[kind] ?? "There is doubt"} from ${instant(from)} to ${instant(to)} UTC (${kind}).`;
  });
  return [...doubts, ...[...new Set(answer?.remarks)].map((remark) => `${remark[0].toUpperCase()}${remark.slice(1)}.`)];
}

/** The router wants a token, or a stronger one. */
export class Unauthorized extends Error {}

/** @param {unknown} error */
export const messageOf = (error) => error instanceof Error ? error.message : String(error);

/**
 * @param {string} path
 * @param {Record<string, string | number>} [parameters]
 * @param {AbortSignal} [signal] ends a request whose answer is no longer wanted
 * @param {number} [timeout]
 * @returns {Promise<any>}
 */
export async function get(path, parameters = {}, signal = undefined, timeout = requestTimeout) {
  const query = new URLSearchParams({ precision: "ms" });
  for (const [name, value] of Object.entries(parameters)) query.set(name, String(value));
  const token = sessionStorage.getItem("token") ?? "";
  if (/[^!-~]/.test(token)) throw new Unauthorized("That is not a token: it has a space, a curly quote or another such character.");
  const response = await fetch(`${path}?${query}`, {
    headers: token ? { Authorization: `Token ${token}` } : {},
    signal: AbortSignal.any([AbortSignal.timeout(timeout), ...signal ? [signal] : []]),
  }).catch((error) => { throw error instanceof TypeError || error.name === "TimeoutError" ? new Error(silence()) : error; });
  answeredAt = Date.now();
  if (response.status === 401 && !token) throw new Unauthorized("This cluster needs a read token.");
  if (!response.ok) {
    const { message = `the answer was ${response.status}` } = await response.json().catch(() => ({}));
    throw response.status === 401 || response.status === 403 ? new Unauthorized(message) : new Error(message);
  }
  const answer = await response.json();
  if (answer.rows && !answer.complete) throw new Error(answer.message ?? answer.error ?? "the answer broke off before its end");
  return answer;
}
