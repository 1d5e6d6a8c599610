// What the labels say of some meters: how often they report, and when they belong to a feeder.

import { get } from "./api.js";

/** @typedef {{meter: string, from: number, to: number, labels: Record<string, string>, interval: number}} Stretch an interval of 0 is none */

export const metersRead = 10_000;

/** @type {Record<string, number>} */
const units = { y: 365 * 86400e3, w: 7 * 86400e3, d: 86400e3, h: 3600e3, m: 60e3, s: 1000, ms: 1 };

const parseInterval = (text = "") => [...text.matchAll(/(\d+)([a-z]+)/g)].reduce((sum, [, count, unit]) => sum + Number(count) * (units[unit] ?? 0), 0);

/**
 * Reads the history of the first metersRead of some meters.
 * @param {Record<string, string>} meters @param {AbortSignal} signal @param {number} [timeout]
 * @returns {Promise<{stretches: Stretch[], more: boolean}>}
 */
export async function fetchStretches(meters, signal, timeout = undefined) {
  /** @type {{rows: {meter: string, from?: number, labels: Record<string, string>}[], next?: string}} */
  const { rows, next } = await get("v1/labels", { ...meters, limit: metersRead }, signal, timeout);
  const stretches = rows.map(({ meter, from = 0, labels }, i) =>
    ({ meter, from, to: rows[i + 1]?.meter === meter ? rows[i + 1].from ?? 0 : Infinity, labels, interval: parseInterval(labels._interval) }));
  return { stretches, more: next !== undefined };
}

/**
 * Returns the mean number of the stretches that hold during a span.
 * @param {Stretch[]} stretches @param {number} from @param {number} to
 */
export function meanCount(stretches, from, to) {
  return stretches.reduce((sum, s) => sum + Math.max(0, Math.min(to, s.to) - Math.max(from, s.from)) / (to - from), 0);
}
