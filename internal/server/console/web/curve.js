// The panel of one feeder's load: its curve, what that lacks or estimates, and the breaks that cause the estimates.

import { cautionsOf, get } from "./api.js";
import { clearChart, plot } from "./chart.js";
import { costly, patience } from "./feed.js";
import { fetchStretches, meanCount, metersRead } from "./labels.js";
import { byId, element, figure, instant, revealOnClick, rounded, show, tableRow } from "./page.js";
import { link, view } from "./view.js";

/** @import {Cautioned, Row, Summary} from "./api.js" */
/** @import {Mark} from "./chart.js" */
/** @import {Stretch} from "./labels.js" */
/** @typedef {{label: string, value: string, kinds: Record<string, string>, fields: string[], period: string, bucket: number}} Choice fields are tried in order */
/** @typedef {{time: number, end: number, meters: number, value: number | null, estimated?: boolean}} Total */
/** @typedef {Cautioned & {rows: Total[], from: number, to: number, estimated?: boolean, breaks?: number, unplaced?: number}} Totals */
/** @typedef {{meter: string, time: number, end: number, before: number, after: number}} Break */
/**
 * @typedef {Totals & {field: string, labelled: number, members: Stretch[], more: boolean, listed: Break[]}} Curve
 * labelled counts the meters that have the label now. members says when each has it, but lacks some if more is set
 */

const maxSteps = 700, manyIntervals = 100, hour = 3600e3;
// With no _interval, a reading counts for usualHold.
const usualHold = 15 * 60e3;
// The latest breaksListed are shown, unless there are over breaksRead.
const breaksListed = 50, breaksRead = 10_000;
// Readings cover all the meters if they fall short by less than this many. Figures have 12 digits.
const rounding = 1e-6;

const box = byId("curve", HTMLElement);

/** @type {Choice} */
let chosen = { label: "", value: "", kinds: {}, fields: [], period: "", bucket: 0 };
let now = Date.now;

/** @param {string} field */
const quantityOf = (field) => chosen.kinds[field].split(":")[0];
/** @param {string} field */
const isInterval = (field) => ["energy", "energy_end"].includes(quantityOf(field));
/** @param {string} field */
const isTotal = (field) => ["register", "net", "counter"].includes(quantityOf(field));
// With any other kind, time is covered only once the next reading has come.
const looksAhead = (/** @type {string} */ field) => ["power", "energy"].includes(quantityOf(field));

/** @type {(a: number, b: number) => number} */
const commonDivisor = (a, b) => b === 0 ? a : commonDivisor(b, a % b);

/**
 * Returns the shortest step. An interval's energy counts whole in one step, so each step must have a whole number of intervals.
 * @param {string} field @param {Stretch[]} members
 */
function grainOf(field, members) {
  const { period, bucket } = chosen, since = now() - Number(period) * 1000;
  if (!isInterval(field)) return bucket;
  const intervals = [...new Set(members.filter((s) => s.to > since).map((s) => s.interval || hour))].sort((a, b) => b - a);
  // One odd interval must not make the steps endless. It is small beside a step that has many.
  return [...intervals, hour].reduce((grain, interval) => grain > manyIntervals * interval ? grain : grain / commonDivisor(grain, interval) * interval, bucket);
}

/**
 * An interval covers time only in the step of its stamp. So those that begin between steps, as local days do, never seem to cover a whole
 * one. This then takes a step for whole if it has as many readings as are due.
 * @param {Totals} totals @param {Stretch[]} members @param {() => Promise<Row[]>} count @param {string} field @returns {Promise<Totals>}
 */
async function judgedByCount(totals, members, count, field) {
  const all = (/** @type {Total} */ row) => meanCount(members, row.time, row.end);
  if (totals.rows.length === 0 || members.some((s) => s.interval === 0) || totals.rows.some((row) => row.meters > all(row) - rounding)) return totals;
  const counts = new Map((await count()).map((row) => [row.time, /** @type {Summary | undefined} */ (row[field])?.count ?? 0]));
  const due = (/** @type {Total} */ row) => members.reduce((sum, s) => sum + meanCount([s], row.time, row.end) * (row.end - row.time) / s.interval, 0);
  return { ...totals, rows: totals.rows.map((row) => Math.abs((counts.get(row.time) ?? 0) - due(row)) < rounding ? { ...row, meters: all(row) } : row) };
}

/**
 * Reads whole steps up to the last one that readings have had time to cover, since a part of one would look like a fall in load.
 * The time after the last long step is read in the shortest steps, so that every range is as current.
 * @param {string} field @param {Stretch[]} members @param {AbortSignal} signal @returns {Promise<Totals>}
 */
async function fetchTotals(field, members, signal) {
  const { label, value, period } = chosen;
  /** @param {number} from @param {number} to @param {number} step @returns {Promise<Totals>} */
  const read = async (from, to, step) => {
    const question = { label: `${label}:${value}`, field, step: `${step}ms`, from, to }, totals = await get("v1/total", question, signal, patience);
    return isInterval(field) ? judgedByCount(totals, members, async () => (await get("v1/aggregate", question, signal, patience)).rows, field) : totals;
  };
  const grain = grainOf(field, members), length = Number(period) * 1000;
  const step = Math.ceil(length / maxSteps / grain) * grain, to = Math.floor((now() - (looksAhead(field) ? 0 : usualHold)) / grain) * grain;
  const seam = step === grain ? to : Math.floor((to - grain) / step) * step;
  const parts = await Promise.all([read(seam - Math.ceil(length / step) * step, seam, step), ...seam < to ? [read(seam, to, grain)] : []]);
  const sum = (/** @type {"breaks" | "unplaced"} */ name) => parts.reduce((total, part) => total + (part[name] ?? 0), 0);
  return {
    rows: parts.flatMap((part) => part.rows), from: parts[0].from, to, estimated: parts.some((part) => part.estimated), breaks: sum("breaks"), unplaced: sum("unplaced"),
    remarks: parts.flatMap((part) => part.remarks ?? []), doubts: parts.flatMap((part) => part.doubts ?? []),
  };
}

/**
 * Reads the first of the chosen fields that the meters have, or else the last.
 * @param {AbortSignal} signal @returns {Promise<Curve>}
 */
async function fetchCurve(signal) {
  const { label, value, fields } = chosen, meters = { label: `${label}:${value}` };
  const { stretches, more } = await fetchStretches({ ...meters, prefix: "" }, signal, patience), members = stretches.filter((s) => s.labels[label] === value);
  let [field, totals] = [fields[0], await fetchTotals(fields[0], members, signal)];
  for (const other of fields.slice(1)) {
    if (totals.rows.length === 0 && !totals.remarks?.length) [field, totals] = [other, await fetchTotals(other, members, signal)];
  }
  const { from, to, estimated, breaks = 0 } = totals, listsBreaks = isTotal(field) && estimated && breaks <= breaksRead;
  /** @type {[{rows: {meters: number}[]}, {rows: Break[]}]} */
  const [census, listing] = await Promise.all([
    get("v1/silent", { ...meters, by: label, since: Math.round(now()) }, signal, patience),
    listsBreaks ? get("v1/breaks", { ...meters, field, from, to }, signal, patience) : { rows: [] },
  ]);
  return { ...totals, field, labelled: census.rows[0]?.meters ?? 0, members, more, listed: listing.rows };
}

const curve = costly((signal) => chosen.label && chosen.value && chosen.fields.length > 0 ? fetchCurve(signal) : undefined, showCurve);

/** The field that is drawn, or that will be tried first. */
export const curveField = () => curve.current?.field ?? chosen.fields[0] ?? "";

/** @param {Curve | undefined} answer */
function whyEmpty(answer) {
  const { label, value, fields } = chosen;
  if (!label) return "";
  if (!value) return `Give a value of ${label}.`;
  if (fields.length === 0 && view().kind) return `The cluster has no field ${JSON.stringify(view().kind)} that has a kind.`;
  if (fields.length === 0) return "No field has a kind yet. Declare one with: wattshed settings --field-kind load=power";
  if (!answer) return `Not known: ${curve.trouble}`;
  if (answer.labelled === 0) return `No meter has the ${label} ${JSON.stringify(value)}.`;
  return `No load is known for this label from ${instant(answer.from)} to ${instant(answer.to)} UTC.`;
}

/** @param {Curve | undefined} answer */
function showBreaks(answer) {
  const listed = (answer?.listed ?? []).toSorted((a, b) => b.time - a.time), tooMany = (answer?.breaks ?? 0) > breaksRead;
  const bound = (/** @type {number} */ time) => instant(time).replace(" ", "T");
  show("breaks", ...listed.slice(0, breaksListed).map(({ meter, time, end, before, after }) => tableRow([
    [element("a", { href: link({ meter, field: answer?.field, last: "between", from: bound(time - hour), to: bound(end + hour) }) }, meter)],
    [`${instant(time)} to ${instant(end)}`], [String(before), "number"], [String(after), "number"],
  ])));
  byId("break-table", HTMLElement).hidden = listed.length === 0;
  const count = tooMany ? `Over ${figure(breaksRead)} breaks are` : listed.length === 1 ? "1 break is" : `${figure(listed.length)} breaks are`;
  show("break-note", !tooMany && listed.length === 0 ? "" : `${count} unsettled. Declare an exchange or a _rate, or correct the readings.`,
    tooMany || listed.length > breaksListed ? " wattshed query breaks lists them all." : "");
}

/** @param {number} count */
const metersOf = (count) => figure(count) === "1" ? "1 meter" : `${figure(count)} meters`;

function showCurve() {
  const answer = curve.current;
  const rows = (answer?.rows ?? []).flatMap((row) => row.value !== null && row.meters > 0 ? [{ ...row, value: row.value }] : []);
  const unplaced = answer?.unplaced ? [`The curve leaves out ${rounded(answer.unplaced, 6)} of energy, which registers rose over long gaps.`] : [];
  show("curve-cautions", ...[...cautionsOf(answer), ...unplaced].map((text) => element("li", {}, text)));
  showBreaks(answer);
  if (!answer || rows.length === 0) {
    clearChart(box);
    show("curve-note", whyEmpty(answer));
    return;
  }
  const most = Math.max(answer.labelled, ...rows.map((row) => Math.ceil(row.meters - rounding)));
  const passing = answer.members.filter((s) => s.from > answer.from || s.to < answer.to), steady = answer.members.length - passing.length;
  const allOf = (/** @type {Total} */ row) => answer.more ? most : steady + meanCount(passing, row.time, row.end);
  const isWhole = (/** @type {Total} */ row) => row.meters > allOf(row) - rounding;
  /** @type {Mark[]} */
  const marks = rows.map((row) => ({ from: row.time, to: row.end, estimated: row.estimated ?? false, lacking: isWhole(row) ? 0 : 1 - row.meters / allOf(row) }));
  const samples = rows.map(({ time, end, value: mean }) => ({ time: (time + end) / 2, span: end - time, summary: false, mean, min: mean, max: mean, count: 1 }));
  plot({ field: answer.field, samples, marks, gaps: rows.map((row, i) => i > 0 && rows[i - 1].end < row.time), cutovers: [], from: answer.from, to: answer.to }, box);
  const peak = rows.reduce((highest, row) => row.value > highest.value ? row : highest), last = rows[rows.length - 1], lastWhole = rows.findLast(isWhole) ?? last;
  const spell = (/** @type {typeof peak} */ row) => `${rounded(row.value, 6)}, the ${row.estimated ? "estimated " : ""}mean from ${instant(row.time)} to ` +
    `${instant(row.end)} UTC, with readings for ${isWhole(row) ? "" : `${Math.floor(row.meters * 100) / 100} of `}${metersOf(allOf(row))}`;
  show("curve-note", [
    `The peak is ${spell(peak)}. The latest is ${spell(last)}.`,
    lastWhole !== last && `The latest with every meter is ${spell(lastWhole)}.`,
    !rows.every(isWhole) && "Grey steps lack some meters' readings, and the darker the more.",
    answer.estimated && (rows.some((row) => row.estimated) ? "Amber steps are estimated." : "Some of it is estimated."),
    isInterval(answer.field) && "Each reading counts whole in one step.",
    answer.more && isInterval(answer.field) && `Steps fit the _interval of only the first ${figure(metersRead)} meters.`,
    answer.more && !rows.every(isWhole) && "Meters that had another label at the time count as lacking.",
    !looksAhead(answer.field) && "Later time waits for each meter's next reading.",
  ].filter(Boolean).join(" "));
}

/**
 * Asks anew if the choice has changed.
 * @param {Choice} choice @param {() => number} clock
 */
export function tendCurve(choice, clock) {
  now = clock;
  if (JSON.stringify(choice) === JSON.stringify(chosen)) return;
  chosen = choice;
  curve.restart();
  showCurve();
}

revealOnClick("breaks", "choice");

// A link's address has the whole view, so it follows any change of that.
addEventListener("hashchange", () => showBreaks(curve.current));
