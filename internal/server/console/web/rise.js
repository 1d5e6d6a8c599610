// Finds the load that a range's rise is measured from: its earliest in all that control remembers, whatever the map shows.

import { get } from "./api.js";
import { below, cellsOf, compareIds, overlap, ratesOf } from "./bands.js";

/** @import {LoadStep, Partition} from "./api.js" */
/** @import {Cell, Keys} from "./bands.js" */
/** @typedef {{partitions: Partition[], steps: LoadStep[]}} History */
/**
 * @typedef {object} Baseline
 * @property {number} base
 * @property {number} scatter how far above the base the early rates went; they come from a sample, so even a steady load scatters
 * @property {number} since when the base was seen
 * @property {boolean} shared set if the range was cut from a wider one whose load had already changed
 */

// The early load is the median of the first third of a range's steps. Of those, it takes only the ones that begin within
// earlyTime, or else earlySteps, so that it does not follow a lasting rise.
const earlyTime = 40e3, earlySteps = 3;
// A wider range's load has changed if it is off its base by more than this share.
const steadyShare = 0.2;
// A full history is a day, less at most one of its steps. A new cluster's begins within firstReport of its first reading.
const fullHistory = 23.5 * 3600e3, firstReport = 10e3;

/**
 * Tells whether control has forgotten load that a rise should be measured from, as a new leader has. It has if there are readings
 * from before its history, and may have if that cannot be told.
 * @param {number} from when the history begins @param {number} now @param {AbortSignal} signal @returns {Promise<boolean>}
 */
export async function isCutShort(from, now, signal) {
  if (now - from >= fullHistory) return false;
  const to = Math.floor(from - firstReport);
  return get("v1/meters", { prefix: "", from: to - fullHistory, to, limit: 1 }, signal).then(({ rows }) => rows.length > 0, () => true);
}

/**
 * Joins histories of different lengths into one that has the finest steps for each time.
 * @param {LoadStep[][]} histories the finest first
 */
export function joinSteps(histories) {
  return histories.reduce((fine, coarse) => fine.length === 0 ? coarse :
    [...coarse.filter((step) => step.from < fine[0].from), ...fine, ...coarse.filter((step) => step.from >= fine[fine.length - 1].to)], []);
}

/** @param {number[]} values */
const median = (values) => values.toSorted((a, b) => a - b)[values.length >> 1];
/** @param {number[]} values */
const sum = (values) => values.reduce((total, value) => total + value, 0);
/** @param {Cell | undefined} cell */
const wholeRate = (cell) => cell && !cell.partial ? cell.rate : 0;

/** @param {Keys} a @param {Keys} b @returns {Keys} */
const union = (a, b) => ({ start: compareIds(a.start, b.start) < 0 ? a.start : b.start, end: a.end !== "" && below(a.end, b.end) ? b.end : a.end });

/**
 * Returns a function that gives a range's baseline, or undefined if too little of its load is known.
 * @param {History} history
 * @returns {(range: Keys) => Baseline | undefined}
 */
export function baselines({ partitions, steps }) {
  /** @type {Map<string, {cells: (Cell | undefined)[], baseline: Baseline | undefined}>} */
  const measured = new Map();

  /** @param {Keys} range */
  function measure(range) {
    const key = JSON.stringify([range.start, range.end]);
    let known = measured.get(key);
    if (!known) {
      const members = partitions.filter((p) => overlap(p, range)), [cells] = cellsOf([range], members, steps, range);
      measured.set(key, known = { cells, baseline: baselineOf(range, members, cells) });
    }
    return known;
  }

  /** @param {Keys} range @param {Partition[]} members @param {(Cell | undefined)[]} cells @returns {Baseline | undefined} */
  function baselineOf(range, members, cells) {
    const loaded = [...cells.keys()].filter((i) => wholeRate(cells[i]) > 0);
    const early = loaded.slice(0, loaded.length / 3).filter((i, nth) => nth < earlySteps || steps[i].from < steps[loaded[0]].from + earlyTime);
    if (early.length === 0) return undefined;
    const rates = early.map((i) => wholeRate(cells[i])), scatter = Math.max(...rates) - median(rates);
    const wider = cutFrom(range, members, steps.slice(0, early[0]));
    if (!wider) return { base: median(rates), scatter, since: steps[early[0]].from, shared: false };
    // No one knows how the wider range's load was divided before the cut, so the range gets the share that it had just after.
    const outer = measure(wider), outerRates = early.map((i) => wholeRate(outer.cells[i]));
    if (!outer.baseline || outerRates.includes(0)) return undefined;
    const { base, since, shared } = outer.baseline, change = median(outerRates) / base;
    return { base: base * sum(rates) / sum(outerRates), scatter: scatter / change, since, shared: shared || Math.abs(change - 1) > steadyShare };
  }

  return (range) => measure(range).baseline;
}

/**
 * Returns the range together with the wider partitions that last stored some of its load, if any did in the steps.
 * @param {Keys} range @param {Partition[]} members @param {LoadStep[]} steps
 */
function cutFrom(range, members, steps) {
  const wide = members.filter((p) => compareIds(p.start, range.start) < 0 || range.end !== "" && below(range.end, p.end));
  for (const step of steps.toReversed()) {
    const loaded = wide.filter((p) => ratesOf(step).get(p.id));
    if (loaded.length > 0) return loaded.reduce(union, range);
  }
  return undefined;
}
