// Finds a meter's outages by its declared interval. Where it has none, it tells them from its changes of rate.

/** @import {Sample} from "./chart.js" */
/** @typedef {{from: number, interval: number}} Declared an interval of 0 is none */

// A reading is overdue after so many declared intervals, as it is for energy.
const overdue = 1.5;
// A meter holds a rate if, of `stretch` intervals in a row, two thirds are at least that long.
export const stretch = 12;
const heldShare = 2 / 3;
// An interval is long if it is over gapFactor times the slowest rate that is held around it.
const gapFactor = 2.5;
// Intervals that differ by less than this factor are the same rate.
const sameRate = 1.2;
// So many like intervals in a row are a rate too. At an end of the readings, where no more can be seen, fewer are.
const evenRun = 5, evenRunAtEnd = 3;
// So many further summaries on either side help to tell a missed reading from a late one.
const witnesses = 3;

/** @param {Sample} a @param {Sample} b */
const emptyBetween = (a, b) => b.time - a.time - (a.span + b.span) / 2;

/** @param {number} a @param {number} b */
const alike = (a, b) => a < b * sameRate && b < a * sameRate;

/**
 * Tells whether two samples are too far apart for a rate.
 * @param {Sample} a @param {Sample} b @param {number} rate
 */
function isLong(a, b, rate) {
  const apart = b.time - a.time, empty = emptyBetween(a, b);
  // Each step that is longer than the rate has a reading, so even one empty step is an outage.
  const skipsStep = empty > 0 && Math.min(a.span, b.span, empty) > sameRate * rate;
  return rate > 0 && (skipsStep || empty > gapFactor * rate || apart > gapFactor * Math.max(a.span, b.span, rate));
}

/**
 * Measures the interval after each sample but the last. Between summaries, that is the mean interval of their readings.
 * @param {Sample[]} samples
 */
export function measureIntervals(samples) {
  const intervals = samples.slice(1).map((s, i) => 2 * (s.time - samples[i].time) / (s.count + samples[i].count)), length = Math.min(stretch, intervals.length);
  // held[i] is the rate of the stretch that begins with interval i.
  const held = intervals.slice(length - 1).map((_, i) => intervals.slice(i, i + length).sort((a, b) => b - a)[Math.ceil(length * heldShare) - 1]);
  const usual = intervals.map((_, i) => Math.max(...held.slice(Math.max(0, i + 1 - length), i + 1)));
  const long = usual.map((rate, i) => isLong(samples[i], samples[i + 1], rate));
  return { intervals, held, usual, long };
}

/**
 * Divides intervals into runs of like ones.
 * @param {number[]} intervals
 */
function runsOf(intervals) {
  /** @type {{first: number, length: number, rate: number}[]} */
  const runs = [];
  intervals.forEach((rate, first) => {
    const run = runs.at(-1);
    if (run && alike(run.rate, rate)) run.length++;
    else runs.push({ first, length: 1, rate });
  });
  return runs.map((run, i) => ({ ...run, atEnd: i === 0 || i === runs.length - 1 }));
}

/** @param {Declared[]} declared @param {number} time */
export const intervalAt = (declared, time) => declared.findLast(({ from }) => from <= time)?.interval ?? 0;

/**
 * Returns, for each sample, whether a gap comes before it.
 * @param {Sample[]} samples @param {Declared[]} declared @param {Sample[]} past earlier summaries, which show the rates that the meter has had
 */
export function findGaps(samples, declared, past) {
  const intervalBefore = (/** @type {number} */ i) => i > 0 ? intervalAt(declared, samples[i - 1].time) : 0;
  const isSuspect = (/** @type {number} */ i) => i > 0 && emptyBetween(samples[i - 1], samples[i]) > intervalBefore(i);
  return guessGaps(samples, past).map((guessed, i) => {
    const interval = intervalBefore(i);
    if (interval === 0) return guessed;
    if (!isSuspect(i)) return false;
    // A summary's readings may lie anywhere in it, so a reading is missing only if some summaries have too few between them.
    const isNear = (/** @type {number} */ at) => samples[at]?.summary && intervalBefore(at) === interval && !isSuspect(at);
    let [first, last] = [i - 1, i];
    while (first > i - 1 - witnesses && isNear(first)) first--;
    while (last < i + witnesses && isNear(last + 1)) last++;
    return samples.slice(first, i).some((a, skipped) => samples.slice(i, last + 1).some((b, added) => {
      const between = samples.slice(first + skipped + 1, i + added).reduce((count, s) => count + s.count, 0);
      return emptyBetween(a, b) > (between + overdue) * interval;
    }));
  });
}

/**
 * Takes for a gap each long interval that is no part of a brief spell at a slower rate.
 * @param {Sample[]} samples @param {Sample[]} past
 */
function guessGaps(samples, past) {
  const { intervals, held, long } = measureIntervals(samples), runs = runsOf(intervals), gaps = [...long];
  const rates = [...new Set([...held, ...measureIntervals(past).held, ...runs.filter((run) => run.length >= (run.atEnd ? evenRunAtEnd : evenRun)).map((run) => run.rate)])];
  for (const { first, length, rate, atEnd } of runs) {
    // One long interval between short ones is an outage, whatever rates the meter has had.
    if (length === 1 && !atEnd || !rates.some((known) => alike(known, rate))) continue;
    // The intervals on either side, in which the rate changes, are judged by the slower one too.
    for (let i = first - 1; i <= first + length; i++) if (gaps[i]) gaps[i] = isLong(samples[i], samples[i + 1], rate);
  }
  return samples.map((_, at) => at > 0 && gaps[at - 1]);
}

/**
 * Returns the summaries that have too few readings for the meter's rate, with no gap or end of the readings beside them to explain it.
 * @param {Sample[]} samples @param {Declared[]} declared @param {boolean[]} gaps whether one comes before each
 */
export function findThin(samples, declared, gaps) {
  const { usual } = measureIntervals(samples);
  return samples.filter((s, i) => {
    const interval = intervalAt(declared, s.time - s.span / 2), explained = i === 0 || gaps[i] || (gaps[i + 1] ?? true);
    return !explained && s.span > (interval > 0 ? (s.count + overdue) * interval : (s.count + gapFactor) * Math.max(usual[i - 1], usual[i]));
  });
}
