// The panel of one feeder's load: its curve, what that lacks or estimates, and the breaks that cause the estimates.

import { cautionsOf, get } from "./api.js";
import { clearChart, plot } from "./chart.js";
import { costly, patience } from "./feed.js";
import { byId, element, figure, instant, rounded, show, tableRow } from "./page.js";
import { link, view } from "./view.js";

/** @import {Cautioned} from "./api.js" */
/** @import {Mark} from "./chart.js" */
/** @typedef {{label: string, value: string, kinds: Record<string, string>, fields: string[], period: string, bucket: number}} Choice fields are tried in order */
/** @typedef {{time: number, end: number, meters: number, value: number | null, estimated?: boolean}} Total */
/** @typedef {Cautioned & {rows: Total[], from: number, to: number, estimated?: boolean, breaks?: number, unplaced?: number}} Totals */
/** @typedef {{meter: string, time: number, end: number, before: number, after: number}} Break */
/** @typedef {Totals & {field: string, labelled: number, listed: Break[]}} Curve labelled counts the meters that have the label now */

const maxSteps = 700, hour = 3600e3;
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

/**
 * Reads whole steps up to the last one that readings have had time to cover, since a part of one would look like a fall in load.
 * The time after the last long step is read in the shortest steps, so that every range is as current.
 * @param {string} field @param {AbortSignal} signal @returns {Promise<Totals>}
 */
async function fetchTotals(field, signal) {
  const { label, value, period, bucket } = chosen;
  /** @param {number} from @param {number} to @param {number} step @returns {Promise<Totals>} */
  const read = (from, to, step) => get("v1/total", { label: `${label}:${value}`, field, step: `${step}ms`, from, to }, signal, patience);
  // An interval's energy counts whole in one step, so a step must be no shorter than the interval.
  const grain = isInterval(field) ? Math.ceil(hour / bucket) * bucket : bucket, length = Number(period) * 1000;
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
  let [field, totals] = [fields[0], await fetchTotals(fields[0], signal)];
  for (const other of fields.slice(1)) {
    if (totals.rows.length === 0 && !totals.remarks?.length) [field, totals] = [other, await fetchTotals(other, signal)];
  }
  const { from, to, estimated, breaks = 0 } = totals, listsBreaks = isTotal(field) && estimated && breaks <= breaksRead;
  /** @type {[{rows: {meters: number}[]}, {rows: Break[]}]} */
  const [census, listing] = await Promise.all([
    get("v1/silent", { ...meters, by: label, since: Math.round(now()) }, signal, patience),
    listsBreaks ? get("v1/breaks", { ...meters, field, from, to }, signal, patience) : { rows: [] },
  ]);
  return { ...totals, field, labelled: census.rows[0]?.meters ?? 0, listed: listing.rows };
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
  const all = Math.max(answer.labelled, ...rows.map((row) => Math.ceil(row.meters - rounding)));
  const isWhole = (/** @type {Total} */ row) => row.meters > all - rounding;
  /** @type {Mark[]} */
  const marks = rows.map((row) => ({ from: row.time, to: row.end, estimated: row.estimated ?? false, lacking: isWhole(row) ? 0 : 1 - row.meters / all }));
  const samples = rows.map(({ time, end, value: mean }) => ({ time: (time + end) / 2, span: end - time, summary: false, mean, min: mean, max: mean, count: 1 }));
  plot({ field: answer.field, samples, marks, gaps: rows.map((row, i) => i > 0 && rows[i - 1].end < row.time), cutovers: [], from: answer.from, to: answer.to }, box);
  const peak = rows.reduce((most, row) => row.value > most.value ? row : most), last = rows[rows.length - 1], lastWhole = rows.findLast(isWhole) ?? last;
  const spell = (/** @type {typeof peak} */ row) => `${rounded(row.value, 6)}, the ${row.estimated ? "estimated " : ""}mean from ${instant(row.time)} to ` +
    `${instant(row.end)} UTC, with readings for ${isWhole(row) ? figure(all) : `${Math.floor(row.meters * 100) / 100} of ${figure(all)}`} meters`;
  show("curve-note", [
    `The peak is ${spell(peak)}. The latest is ${spell(last)}.`,
    lastWhole !== last && `The latest with every meter is ${spell(lastWhole)}.`,
    !rows.every(isWhole) && "Grey steps lack some meters' readings, and the darker the more.",
    answer.estimated && (rows.some((row) => row.estimated) ? "Amber steps are estimated." : "Some of it is estimated."),
    isInterval(answer.field) && "Each reading counts whole in one step.",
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

// A link's address has the whole view, so it follows any change of that.
addEventListener("hashchange", () => showBreaks(curve.current));
