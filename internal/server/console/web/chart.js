// The charts, and the series of one field of one meter.

import { cautionsOf, get, nanosPerMilli } from "./api.js";
import { findGaps, findThin, intervalAt, measureIntervals, stretch } from "./gaps.js";
import { fetchStretches } from "./labels.js";
import { byId, figure, instant, rounded } from "./page.js";

/** @import {Partition, Row, Rows, Settings, Summary} from "./api.js" */
/** @import {Declared} from "./gaps.js" */
/** @typedef {{from: number, to: number, estimated: boolean, lacking: number}} Mark lacking is the share of the meters that a step has no readings for */
/** @typedef {{meter: string, field: string, from: number, to: number}} Choice */
/** @typedef {{time: number, span: number, summary: boolean, mean: number, min: number, max: number, count: number}} Sample */
/** @typedef {{time: number, sample: Sample | undefined}} ChartRow one with no sample is a gap */
/**
 * @typedef {{field: string, samples: Sample[], cutovers: number[], from: number, to: number, marks?: Mark[], cautions?: string[],
 *            gaps?: boolean[], declared?: Declared[], past?: Sample[], before?: Sample[], after?: Sample[]}} Series
 * gaps says which samples follow one. Without it, the declared intervals do, or else the samples and those outside the range
 */

// A range up to longestRaw is read point by point. A longer one is read in at most maxSteps steps.
const longestRaw = 6 * 3600 * 1000, maxSteps = 700;
// A meter may go back to a rate that it has had within longestSpell.
const longestSpell = 14 * 86400e3, hour = 3600e3;
const height = 280, line = "#2f86d4", faint = "#778796", rule = "#77879633", cutover = "#c98a14", amber = "#f0a020";
// Beside its widest label, an axis needs tickRoom for its ticks.
const axisFont = "12px system-ui, sans-serif", tickRoom = 20;

const meterBox = byId("chart", HTMLElement), ruler = new OffscreenCanvas(0, 0).getContext("2d");
/** @type {Map<HTMLElement, {plot: uPlot, series: Series, rows: ChartRow[]}>} */
const shown = new Map();

/** @param {Row} row @param {string} field @returns {Sample[]} */
function samplesOf(row, field) {
  const value = /** @type {number | Summary | null | undefined} */ (row[field]);
  if (value === undefined || value === null) return [];
  const { count, min, max, sum } = typeof value === "number" ? { count: 1, min: value, max: value, sum: value } : value;
  return [{ time: (row.time + (row.end ?? row.time)) / 2, span: (row.end ?? row.time) - row.time, summary: row.end !== undefined, mean: count > 1 ? rounded(sum / count) : sum, min, max, count }];
}

/** @param {Choice} choice @param {Settings} settings @param {AbortSignal} signal @returns {Promise<Series>} */
export async function fetchSeries({ meter, field, from, to }, settings, signal) {
  const bucket = settings.cold_bucket / nanosPerMilli, step = Math.ceil((to - from) / maxSteps / bucket) * bucket;
  /** @param {number} start @param {number} end @param {number} width @returns {Promise<Rows>} */
  const summarize = (start, end, width) => get("v1/aggregate", { meter, from: start, to: end, step: `${width}ms` }, signal);
  /** @param {number} start @param {number} end @returns {Promise<Rows>} */
  const read = (start, end) => to - from <= longestRaw ? get("v1/readings", { meter, from: start, to: end }, signal) : summarize(start, end, step);
  /** @type {[Rows, {partitions: Partition[]}, Declared[]]} */
  const [answer, { partitions }, declared] = await Promise.all([
    read(from, to),
    // The readings are worth showing without their cutovers, of which the old ones need control.
    get("v1/partitions", { meter, from, to }, signal).catch(() => ({ partitions: [] })),
    // The note says so if the gaps had to be judged without these.
    fetchStretches({ meter }, signal).then(({ stretches }) => stretches, () => []),
  ]);
  const samplesIn = (/** @type {Rows} */ { rows }) => rows.flatMap((row) => samplesOf(row, field));
  const samples = samplesIn(answer), { long } = measureIntervals(samples), margin = Math.min(marginFor(samples, long), Math.max(longestRaw, to - from));
  // A meter may have just gone back to a rate that it last had long before the range.
  const lookBack = long.at(-1) ? Math.max(margin, longestRaw) : margin;
  // A failure beyond the range, such as a known loss, is no reason to hide the range.
  const [before, after] = await Promise.all([[answer.from - lookBack, answer.from], [answer.to, answer.to + margin]]
    .map(([start, end]) => margin > 0 ? read(start, end).then(samplesIn, () => []) : []));
  const past = (long[0] || long.at(-1)) && to - from <= longestRaw
    ? await summarize(answer.from - longestSpell, answer.from, Math.ceil(hour / bucket) * bucket).then(samplesIn, () => []) : [];
  return {
    field, samples, declared, past, cautions: cautionsOf(answer), cutovers: partitions.map((p) => p.from).filter((time) => time > from), from: answer.from, to: answer.to,
    // A step that a bound cuts comes back on both of its sides.
    before: before.filter((s) => s.time < samples[0].time), after: after.filter((s) => s.time > samples[samples.length - 1].time),
  };
}

/**
 * Returns how far to read beyond the range. What looks like a gap near an end may be a rate that the meter holds outside, and
 * what looks like the rate of a few samples may be outages.
 * @param {Sample[]} samples @param {boolean[]} long whether the interval after each is
 */
function marginFor(samples, long) {
  const doubtful = long.flatMap((gap, i) =>
    samples.length <= stretch || gap && (i < stretch || i >= long.length - stretch) ? [samples[i + 1].time - samples[i].time] : []);
  return Math.ceil((stretch + 1) * Math.max(0, ...doubtful));
}

/** @param {Series} series */
function gapsOf({ samples, before = [], after = [], past = [], declared = [], gaps }) {
  return gaps ?? findGaps([...before, ...samples, ...after], declared, past).slice(before.length, before.length + samples.length);
}

/**
 * Returns a row for each sample, and one in each gap.
 * @param {Series} series @returns {ChartRow[]}
 */
function rowsOf(series) {
  const { samples } = series, gaps = gapsOf(series);
  return samples.flatMap((sample, i) => {
    const row = { time: sample.time, sample };
    return i > 0 && gaps[i] ? [{ time: (samples[i - 1].time + sample.time) / 2, sample: undefined }, row] : [row];
  });
}

/**
 * Returns uPlot's columns of time, mean, maximum and minimum, with nulls in each gap.
 * @param {ChartRow[]} rows @returns {uPlot.AlignedData}
 */
function columnsOf(rows) {
  return [
    rows.map((row) => row.time), rows.map(({ sample }) => sample?.mean ?? null),
    rows.map(({ sample }) => sample?.summary ? sample.max : null), rows.map(({ sample }) => sample?.summary ? sample.min : null),
  ];
}

/** @param {uPlot} plot @param {number[]} cutovers */
function drawCutovers(plot, cutovers) {
  const { ctx, bbox } = plot;
  ctx.save();
  ctx.strokeStyle = cutover;
  ctx.setLineDash([4, 3]);
  ctx.beginPath();
  for (const time of cutovers) {
    ctx.moveTo(plot.valToPos(time, "x", true), bbox.top);
    ctx.lineTo(plot.valToPos(time, "x", true), bbox.top + bbox.height);
  }
  ctx.stroke();
  ctx.restore();
}

/**
 * Shades the steps that lack meters, and those that are estimated.
 * @param {uPlot} plot @param {Mark[]} marks
 */
function drawMarks(plot, marks) {
  const { ctx, bbox } = plot, x = (/** @type {number} */ time) => Math.round(plot.valToPos(time, "x", true));
  /** @param {Mark} mark @param {string} colour @param {number} opacity */
  const shade = ({ from, to }, colour, opacity) => {
    Object.assign(ctx, { fillStyle: colour, globalAlpha: opacity });
    ctx.fillRect(x(from), bbox.top, Math.max(1, x(to) - x(from)), bbox.height);
  };
  ctx.save();
  for (const mark of marks) {
    if (mark.lacking > 0) shade(mark, faint, 0.12 + 0.4 * mark.lacking);
    if (mark.estimated) shade(mark, amber, 0.3);
  }
  ctx.restore();
}

/** @param {Sample | undefined} sample */
function spanOf(sample) {
  if (!sample) return "--";
  return sample.span > 0 ? `${instant(sample.time - sample.span / 2)} to ${instant(sample.time + sample.span / 2)}` : instant(sample.time);
}

/** @param {number} value */
function labelOf(value) {
  const extreme = value !== 0 && (Math.abs(value) >= 1e15 || Math.abs(value) < 1e-6);
  return value.toLocaleString("en", { maximumSignificantDigits: 15, notation: extreme ? "scientific" : "standard" });
}

/** @param {string[]} labels */
function axisWidth(labels) {
  if (!ruler) throw new Error("This browser cannot draw a chart.");
  ruler.font = axisFont;
  return tickRoom + Math.ceil(Math.max(0, ...labels.map((label) => ruler.measureText(label).width)));
}

/** @param {string} field @param {HTMLElement} box @returns {uPlot.Options} */
function options(field, box) {
  const axis = { font: axisFont, stroke: faint, grid: { stroke: rule, width: 1 }, ticks: { stroke: rule } };
  // A sample with no neighbour has no line, so it needs its dot however dense the others are.
  /** @type {uPlot.Series.Points} */
  const points = {
    size: 5, fill: line,
    filter: (plot, i, all) => all ? null : [...plot.data[i]].flatMap((value, at, values) => value !== null && (values[at - 1] ?? values[at + 1] ?? null) === null ? [at] : []),
  };
  const value = (/** @type {uPlot} */ _, /** @type {number | null} */ number) => String(number ?? "--");
  return {
    width: box.clientWidth, height, ms: 1,
    tzDate: (time) => uPlot.tzDate(new Date(time), "Etc/UTC"),
    fmtDate: (template) => uPlot.fmtDate(template.replace("{h}{aa}", "{HH}:00").replace("{h}", "{HH}").replace("{aa}", "").replace(/\{M\}\/\{D\}(\/\{YY\})?/, "{D} {MMM}")),
    cursor: { drag: { x: false, y: false } },
    scales: { x: { range: (_, min, max) => [shown.get(box)?.series.from ?? min, shown.get(box)?.series.to ?? max] } },
    axes: [{ ...axis, space: 70 }, { ...axis, size: (_, labels) => axisWidth(labels ?? []), values: (_, splits) => splits.map(labelOf) }],
    series: [
      { label: "UTC", value: (_plot, _time, _series, at) => spanOf(shown.get(box)?.rows[at ?? -1]?.sample) }, { label: field, value, stroke: line, width: 1.5, points },
      { label: "max", value, stroke: `${line}77`, points: { ...points, size: 3 } }, { label: "min", value, stroke: `${line}77`, points: { ...points, size: 3 } },
    ],
    bands: [{ series: [2, 3], fill: `${line}33` }],
    hooks: {
      drawClear: [(drawn) => drawMarks(drawn, shown.get(box)?.series.marks ?? [])],
      draw: [(drawn) => drawCutovers(drawn, shown.get(box)?.series.cutovers ?? [])],
    },
  };
}

export function clearChart(box = meterBox) {
  shown.get(box)?.plot.destroy();
  shown.delete(box);
}

/**
 * Draws a series that has samples in a box, and returns how many gaps it has. Clear the box before another field.
 * @param {Series} series @param {HTMLElement} box
 */
export function plot(series, box) {
  const rows = rowsOf(series), columns = columnsOf(rows), drawn = shown.get(box)?.plot ?? new uPlot(options(series.field, box), columns, box);
  shown.set(box, { plot: drawn, series, rows });
  drawn.setData(columns);
  resizing.observe(box);
  return rows.length - series.samples.length;
}

/**
 * Plots a meter's series, and returns a sentence on what it shows.
 * @param {Series} series
 */
export function drawChart(series) {
  const { samples, cutovers, declared = [] } = series, gaps = plot(series, meterBox), last = samples[samples.length - 1];
  const thin = findThin(samples, declared, gapsOf(series)), guesses = samples.slice(0, -1).some((s) => intervalAt(declared, s.time) === 0);
  const points = samples.reduce((total, s) => total + s.count, 0);
  const min = samples.reduce((least, s) => Math.min(least, s.min), Infinity), max = samples.reduce((most, s) => Math.max(most, s.max), -Infinity);
  return [
    `${figure(points)} ${points === 1 ? "point" : "points"} from ${min} to ${max}${gaps > 0 ? `, with ${gaps} ${gaps === 1 ? "gap" : "gaps"}` : ""}.`,
    `The latest ${last.summary ? "mean " : ""}is ${last.mean}, ${last.summary ? "from" : "at"} ${spanOf(last)} UTC.`,
    thin.length > 0 ? `The meter was silent or slower within ${thin.length === 1 ? "the summary" : `${thin.length} summaries, the last`} from ${spanOf(thin.at(-1))} UTC.` : "",
    guesses ? "No _interval is known, so outages are guessed from the meter's usual rate." : "",
    samples.some((s) => s.summary) ? "The band spans each summary's minimum and maximum." : "",
    cutovers.length > 0 ? "Dashed lines mark cutovers to a new partition." : "",
  ].filter(Boolean).join(" ");
}

const resizing = new ResizeObserver(() => requestAnimationFrame(() => shown.forEach((chart, box) => chart.plot.setSize({ width: box.clientWidth, height }))));
