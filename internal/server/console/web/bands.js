// Sums the partitions' load over ranges of ids that stay put, so that a range looks the same however it is split.

/** @import {LoadStep, Partition} from "./api.js" */
/** @typedef {{start: string, end: string}} Keys an empty end is the top */
/** @typedef {{rate: number, partial: boolean}} Cell partial if some of its groups were not heard */
/** @typedef {Keys & {cells: (Cell | undefined)[], open: Partition[], changes: number[]}} Band a cell for each step, unless it was not seen */

const maxBands = 24;
// A partition that is wider than a band does not say where its load fell. The band's load is unknown if an even
// part of that would add more than this share to it.
const doubtShare = 0.2;

/**
 * Orders ids by their UTF-8 bytes, as the cluster does. JavaScript's own order is by UTF-16 units.
 * @param {string} a @param {string} b
 */
export function compareIds(a, b) {
  let i = 0;
  while (i < a.length && a[i] === b[i]) i++;
  return (a.codePointAt(i) ?? -1) - (b.codePointAt(i) ?? -1);
}

/** @param {string} id @param {string} end */
export const below = (id, end) => end === "" || compareIds(id, end) < 0;
/** @param {Keys} a @param {Keys} b */
export const overlap = (a, b) => below(a.start, b.end) && below(b.start, a.end);

/**
 * Returns the ids at which bands begin: the oldest cuts in view that divide the range and still stand.
 * @param {Partition[]} partitions @param {Keys} zoom @param {number} from
 */
function bandStarts(partitions, zoom, from) {
  const ongoing = new Set(partitions.filter((p) => p.until === null).map((p) => p.start));
  const inner = partitions.filter((p) => ongoing.has(p.start) && compareIds(p.start, zoom.start) > 0);
  const first = Math.max(from, inner.reduce((least, p) => Math.min(least, p.from), Infinity));
  const starts = [zoom.start, ...inner.filter((p) => p.from <= first && first < (p.until ?? Infinity)).map((p) => p.start).sort(compareIds)];
  const stride = Math.ceil(starts.length / maxBands);
  return starts.filter((_, i) => i % stride === 0);
}

/**
 * @param {Partition[]} partitions those that overlap the zoom
 * @param {LoadStep[]} steps @param {Keys} zoom @param {number} from
 * @returns {Band[]}
 */
export function bandsOf(partitions, steps, zoom, from) {
  const ranges = bandStarts(partitions, zoom, from).map((start, i, starts) => ({ start, end: starts[i + 1] ?? zoom.end }));
  const cells = cellsOf(ranges, partitions, steps, zoom);
  return ranges.map((range, i) => {
    const members = partitions.filter((p) => overlap(p, range));
    return { ...range, open: members.filter((p) => p.until === null), changes: members.map((p) => p.from), cells: cells[i] };
  });
}

/**
 * Returns each range's load in each step, or undefined where it is not known.
 * @param {Keys[]} ranges together they are the zoom
 * @param {Partition[]} partitions those that overlap the zoom
 * @param {LoadStep[]} steps @param {Keys} zoom
 * @returns {(Cell | undefined)[][]}
 */
export function cellsOf(ranges, partitions, steps, zoom) {
  const members = ranges.map((range) => partitions.filter((p) => overlap(p, range)));
  // Each end of a partition that lies outside the zoom takes a share of its load, like a band.
  const shares = new Map(partitions.map((p) =>
    [p, Number(compareIds(p.start, zoom.start) < 0) + Number(zoom.end !== "" && below(zoom.end, p.end))]));
  for (const p of members.flat()) shares.set(p, (shares.get(p) ?? 0) + 1);
  const seen = steps.map((step) => ({ step, rates: ratesOf(step), groups: new Set(step.groups) }));
  return members.map((own) => seen.map(({ step, rates, groups }) => {
    let rate = 0, doubt = 0, heard = false, missed = false;
    for (const p of own) {
      const ways = shares.get(p) ?? 1, share = (rates.get(p.id) ?? 0) / ways;
      if (ways > 1) doubt += share;
      else rate += share;
      if (p.from >= step.to || (p.until ?? Infinity) <= step.from) continue;
      if (groups.has(p.group)) heard = true;
      else missed = true;
    }
    return heard && doubt <= rate * doubtShare ? { rate, partial: missed } : undefined;
  }));
}

/** @type {WeakMap<LoadStep, Map<number, number>>} */
const ratesByStep = new WeakMap();

/**
 * Returns a step's rates by partition.
 * @param {LoadStep} step
 */
export function ratesOf(step) {
  const rates = ratesByStep.get(step) ?? new Map(step.partitions.map((id, i) => [id, step.rates[i]]));
  ratesByStep.set(step, rates);
  return rates;
}
