// The chart of one field of one meter.

import { get, nanosPerMilli } from "./api.js";
import { instant, label, scale, shape, timeAxis, upright, whole } from "./draw.js";

/** @import {Partition, Row, Rows, Settings, Summary} from "./api.js" */
/** @import {Frame} from "./draw.js" */
/** @typedef {{meter: string, field: string, from: number, to: number}} Choice */
/** @typedef {{from: number, to: number, mean: number, min: number, max: number, count: number}} Sample */
/** @typedef {{samples: Sample[], cutovers: Partition[], from: number, to: number}} Series */

// A range up to longestRaw is read point by point. A longer one is read in at most maxSteps steps.
const longestRaw = 6 * 3600 * 1000, maxSteps = 700;
const maxDots = 400, pixelsPerCutoverName = 34;

/** @param {Row} row @param {string} field @returns {Sample[]} */
function samplesOf(row, field) {
  const value = /** @type {number | Summary | undefined} */ (row[field]);
  if (value === undefined) return [];
  const { count, min, max, sum } = typeof value === "number" ? { count: 1, min: value, max: value, sum: value } : value;
  return [{ from: row.time, to: row.end ?? row.time, mean: sum / count, min, max, count }];
}

/** @param {Choice} choice @param {Settings} settings @returns {Promise<Series>} */
export async function fetchSeries({ meter, field, from, to }, settings) {
  const bucket = settings.cold_bucket / nanosPerMilli, step = Math.ceil((to - from) / maxSteps / bucket) * bucket;
  /** @type {[Rows, {partitions: Partition[]}]} */
  const [answer, { partitions }] = await Promise.all([
    to - from <= longestRaw ? get("v1/readings", { meter, from, to }) : get("v1/aggregate", { meter, from, to, step: `${step}ms` }),
    get("v1/partitions", { meter, from, to }),
  ]);
  const samples = answer.rows.flatMap((row) => samplesOf(row, field));
  return { samples, cutovers: partitions.filter((p) => p.from > from), from: answer.from, to: answer.to };
}

/** @param {Sample[]} samples @param {Frame} frame */
function valueAxis(samples, frame) {
  const min = samples.reduce((least, s) => Math.min(least, s.min), Infinity);
  const max = samples.reduce((most, s) => Math.max(most, s.max), -Infinity);
  const rough = (max - min || Math.abs(max) / 10 || 1) / 6, power = 10 ** Math.floor(Math.log10(rough));
  const step = power * ([1, 2, 5].find((factor) => factor * power >= rough) ?? 10);
  const low = Math.floor(min / step) * step, steps = Math.max(1, Math.ceil((max - low) / step) || 0);
  const y = scale(low, low + steps * step, frame.bottom, frame.top);
  const ticks = Array.from({ length: steps + 1 }, (_, i) => low + i * step).flatMap((value) => [
    shape("line", { x1: frame.left, x2: frame.right, y1: y(value), y2: y(value), class: "grid" }),
    label(frame.left - 8, y(value) + 4, "end", String(Number(value.toPrecision(10)))),
  ]);
  return { y, ticks };
}

/** @param {Sample} s */
function describe(s) {
  if (s.from === s.to) return `${instant(s.from)}\n${s.mean}`;
  return `${instant(s.from)} until ${instant(s.to)}\n${whole(s.count)} points from ${s.min} to ${s.max}, mean ${s.mean.toPrecision(6)}`;
}

/** @param {Partition[]} cutovers @param {(time: number) => number} x @param {Frame} frame */
function cutoverMarks(cutovers, x, frame) {
  const marks = shape("g", {});
  let named = -Infinity;
  for (const p of cutovers) {
    marks.append(upright(x(p.from), frame, "cutover"));
    if (x(p.from) - named < pixelsPerCutoverName) continue;
    named = x(p.from);
    marks.append(label(named, frame.top - 5, "middle", `p${p.id}`, "cutover-name"));
  }
  return marks;
}

/**
 * Draws the series, and returns a sentence on what it shows.
 * @param {SVGSVGElement} svg @param {Series} series
 */
export function drawChart(svg, { samples, cutovers, from, to }) {
  svg.replaceChildren();
  if (samples.length === 0) return "This meter has no such readings in the range.";
  const frame = { left: 56, right: svg.clientWidth - 30, top: 20, bottom: svg.clientHeight - 22 };
  const x = scale(from, to, frame.left, frame.right), { y, ticks } = valueAxis(samples, frame);
  const summaries = samples.filter((s) => s.to > s.from), middle = (/** @type {Sample} */ s) => x((s.from + s.to) / 2);
  const dots = samples.length > maxDots ? [] : samples.map((s) =>
    shape("circle", { cx: middle(s), cy: y(s.mean), r: 2.2, class: "reading" }, shape("title", {}, describe(s))));
  svg.append(
    timeAxis(from, to, frame), ...ticks,
    shape("path", { class: "band", d: summaries.map((s) => `M${x(s.from)} ${y(s.min)}H${x(s.to)}V${y(s.max)}H${x(s.from)}Z`).join("") }),
    cutoverMarks(cutovers, x, frame),
    shape("polyline", { class: "series", points: samples.map((s) => `${middle(s)},${y(s.mean)}`).join(" ") }), ...dots,
  );
  const points = samples.reduce((total, s) => total + s.count, 0);
  return [
    `${whole(points)} ${points === 1 ? "point" : "points"}.`,
    summaries.length > 0 ? "The band spans each summary's minimum and maximum." : "",
    cutovers.length > 0 ? "Dashed lines mark cutovers to a new partition." : "",
  ].join(" ").trim();
}
