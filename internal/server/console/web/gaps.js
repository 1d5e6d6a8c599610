// Tells a meter's outages from its changes of rate.

/** @import {Sample} from "./chart.js" */

// A meter holds a rate if, of `stretch` intervals in a row, two thirds are at least that long. So up to seven long intervals in a
// row are outages, and eight are a slower rate.
export const stretch = 12;
const heldShare = 2 / 3;
// An interval is a gap if it is over gapFactor times the slowest rate that is held around it.
const gapFactor = 2.5;
// Intervals that differ by less than about this factor are the same rate.
const sameRate = 1.05;

/** @param {number} interval */
const binOf = (interval) => Math.round(Math.log(interval) / Math.log(sameRate));

/**
 * Returns, for each sample, whether a gap comes before it.
 * @param {Sample[]} samples
 */
export function findGaps(samples) {
  const intervals = samples.slice(1).map((s, i) => s.time - samples[i].time), length = Math.min(stretch, intervals.length);
  // held[i] is the rate of the stretch that begins with interval i.
  const held = intervals.slice(length - 1).map((_, i) => intervals.slice(i, i + length).sort((a, b) => b - a)[Math.ceil(length * heldShare) - 1]);
  const heldAnywhere = new Set(held.map(binOf));
  return samples.map((sample, at) => {
    if (at === 0) return false;
    const interval = intervals[at - 1], usual = Math.max(samples[at - 1].span, sample.span, ...held.slice(Math.max(0, at - length), at));
    // A meter that has only just gone back to an earlier rate does not hold it yet.
    const familiar = [-1, 0, 1].some((beside) => heldAnywhere.has(binOf(interval) + beside));
    return usual > 0 && interval > gapFactor * usual && !familiar;
  });
}
