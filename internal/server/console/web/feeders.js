// The panels of labels: which feeders have gone silent, and one feeder's load curve.

import { get, nanosPerMilli } from "./api.js";
import { clearChart, plot } from "./chart.js";
import { Feed } from "./feed.js";
import { byId, element, figure, instant, show, steadyOrder, tableRow } from "./page.js";
import { bind, link, view } from "./view.js";

/** @import {Settings} from "./api.js" */
/** @typedef {{labels: Record<string, string>, meters: number, silent: number, share: number}} Silence */
/** @typedef {{time: number, end: number, meters: number, value: number | null}} Total */
/** @typedef {{rows: Total[], from: number, to: number, estimated?: boolean, unplaced?: number, hold: number}} Curve */

const outagesListed = 50, maxSteps = 700;
// The longest time for which one reading counts is one of these. The router rounds it up to cold buckets.
const holds = [15, 20, 35, 65].map((minutes) => minutes * 60e3);
// It is judged by the last day, if that has readings in leastHours, and again after holdsLast.
const hour = 3600e3, leastHours = 3, holdsLast = 600e3;
// These questions may read the whole fleet, so each rests restFactor times as long as it took.
const leastPause = 5000, restFactor = 20, patience = 120_000;

const box = byId("curve", HTMLElement), setControls = ["outage-choice", "curve-choice"].map((id) => bind(byId(id, HTMLFormElement)));

/** @type {{label: string, value: string, kind: string, quiet: string, period: string, bucket: number, lags: boolean}} */
let chosen = { label: "", value: "", kind: "", quiet: "", period: "", bucket: 0, lags: false };
/** @type {{hold: number, at: number} | undefined} */
let judged;
let now = Date.now;

/**
 * Returns a Feed of a costly question, which is not asked while `ask` gives nothing.
 * @template T
 * @param {(signal: AbortSignal) => Promise<T> | undefined} ask @param {() => void} changed
 */
function costly(ask, changed) {
  /** @type {Feed<T | undefined>} */
  const feed = new Feed(async (signal) => {
    const began = Date.now(), answer = await ask(signal);
    feed.pause = Math.max(leastPause, restFactor * (Date.now() - began));
    return answer;
  }, changed, leastPause);
  return feed;
}

const outages = costly((signal) => {
  const since = Math.round(now()) - Number(chosen.quiet) * 1000;
  if (!chosen.label) return undefined;
  return get("v1/silent", { prefix: "", by: chosen.label, since }, signal, patience).then((/** @type {{rows: Silence[]}} */ { rows }) => ({ rows, since }));
}, showOutages);

/**
 * Returns the shortest hold that covers a usual hour as well as the longest does. A longer one would hide outages.
 * It reads steps as short as any hold, since a register's rise counts in a step that contains it, however long it is.
 * @param {(from: number, to: number, step: number, hold: number) => Promise<Curve>} read @param {number} bucket
 */
async function findHold(read, bucket) {
  const step = Math.ceil(holds[0] / bucket) * bucket, span = Math.ceil(hour / step) * step;
  const to = Math.floor(now() / span) * span, longest = holds[holds.length - 1];
  const hours = async (/** @type {number} */ hold) => {
    /** @type {Map<number, number>} */
    const meters = new Map();
    for (const row of (await read(to - 24 * span, to, step, hold)).rows) {
      const time = Math.floor(row.time / span);
      meters.set(time, (meters.get(time) ?? 0) + row.meters);
    }
    return meters;
  };
  const most = await hours(longest);
  if (most.size <= leastHours) return holds[0];
  for (const hold of holds.slice(0, -1)) {
    const meters = await hours(hold), covered = [...most].filter(([time, full]) => (meters.get(time) ?? 0) >= 0.995 * full);
    if (2 * covered.length >= most.size) return hold;
  }
  return longest;
}

/**
 * Reads whole steps up to the last cold bucket that readings have had time to cover, since a part of one would look like a fall in load.
 * The time after the last long step is read by the bucket, so that every range is as current.
 * @param {AbortSignal} signal @returns {Promise<Curve>}
 */
async function fetchCurve(signal) {
  const { label, value, kind, period, bucket, lags } = chosen;
  /** @param {number} from @param {number} to @param {number} step @param {number} hold @returns {Promise<Curve>} */
  const read = (from, to, step, hold) => get("v1/total", { label: `${label}:${value}`, field: kind, hold: `${hold}ms`, step: `${step}ms`, from, to }, signal, patience);
  if (!judged || Date.now() - judged.at > holdsLast) judged = { hold: await findHold(read, bucket), at: Date.now() };
  const { hold } = judged, lag = lags ? Math.ceil(hold / bucket) * bucket : 0;
  const length = Number(period) * 1000, step = Math.ceil(length / maxSteps / bucket) * bucket, to = Math.floor((now() - lag) / bucket) * bucket;
  const seam = step === bucket ? to : Math.floor((to - bucket) / step) * step;
  const [body, tail] = await Promise.all([read(seam - Math.ceil(length / step) * step, seam, step, hold), seam < to ? read(seam, to, bucket, hold) : undefined]);
  if (!tail) return { ...body, hold };
  return { rows: [...body.rows, ...tail.rows], from: body.from, to, hold, estimated: body.estimated || tail.estimated, unplaced: (body.unplaced ?? 0) + (tail.unplaced ?? 0) };
}

const curve = costly((signal) => chosen.label && chosen.value && chosen.kind ? fetchCurve(signal) : undefined, showCurve);

const outageOrder = steadyOrder("outages");

function showOutages() {
  const answer = outages.current, valueOf = (/** @type {Silence} */ row) => row.labels[chosen.label];
  const rows = (answer?.rows ?? []).toSorted((a, b) => b.share - a.share || b.silent - a.silent), hit = rows.filter((row) => row.silent > 0).length;
  show("outages", ...outageOrder(rows, valueOf, Math.min(hit, outagesListed)).map((row) => tableRow([
    [valueOf(row) ? element("a", { href: link({ value: valueOf(row) }) }, valueOf(row)) : "(none)"],
    [figure(row.silent), "number"], [figure(row.meters), "number"],
    [row.share > 0.99 && row.share < 1 ? ">99%" : `${figure(100 * row.share)}%`, row.share >= 0.5 ? "number down" : "number"],
  ])));
  if (!chosen.label) return;
  const valued = rows.filter(valueOf);
  show("outage-note", !answer ? `Not known: ${outages.trouble}`
    : `${figure(valued.filter((row) => row.silent > 0).length)} of ${figure(valued.length)} have meters that have said nothing since ${instant(answer.since)} UTC.`,
  rows.some((row) => !valueOf(row) && row.silent > 0) ? ` Some meters with no ${chosen.label} are silent.` : "");
}

function showCurve() {
  const answer = curve.current, { label, value, kind } = chosen;
  const rows = (answer?.rows ?? []).flatMap((row) => row.value !== null && row.meters > 0 ? [{ ...row, value: row.value }] : []);
  const lacks = [
    answer ? ` A reading counts for up to ${Math.ceil(answer.hold / chosen.bucket) * chosen.bucket / 60e3} minutes, so meters that report less often count only in part.` : "",
    chosen.lags ? " Later time waits for each meter's next reading." : "",
    answer?.unplaced ? ` The curve leaves out ${Number(answer.unplaced.toPrecision(6))} of energy, which registers rose over long gaps.` : "",
  ].join("");
  if (!answer || rows.length === 0) {
    clearChart(box);
    show("curve-note", !label ? "" : !value ? `Give a value of ${label}.`
      : !kind && view().kind ? `The cluster has no field ${JSON.stringify(view().kind)} that has a kind.`
      : !kind ? "No field has a kind yet. Declare one with: wattshed settings --field-kind load=power"
      : answer ? `No load is known for this label from ${instant(answer.from)} to ${instant(answer.to)} UTC.${lacks}` : `Not known: ${curve.trouble}`);
    return;
  }
  const samples = rows.map(({ time, end, value: mean }) => ({ time: (time + end) / 2, span: end - time, summary: false, mean, min: mean, max: mean, count: 1 }));
  plot({ field: kind, samples, gaps: rows.map((row, i) => i > 0 && rows[i - 1].end < row.time), cutovers: [], from: answer.from, to: answer.to }, box);
  const peak = rows.reduce((most, row) => row.value > most.value ? row : most), last = rows[rows.length - 1];
  const spell = (/** @type {typeof peak} */ row) =>
    `${Number(row.value.toPrecision(6))}, the mean from ${instant(row.time)} to ${instant(row.end)} UTC, with readings for ${figure(row.meters)} meters`;
  show("curve-note", `The peak is ${spell(peak)}. The latest is ${spell(last)}.`, lacks, answer.estimated ? " Some of it is estimated." : "");
}

/**
 * Asks anew if the choice has changed.
 * @param {string[] | undefined} names of the labels @param {Settings | undefined} settings @param {() => number} clock @param {string} trouble
 */
export function tendFeeders(names, settings, clock, trouble) {
  const given = view(), kinds = Object.keys(settings?.field_kinds ?? {}).sort(), earlier = chosen, known = settings ? names ?? [] : [];
  const named = (/** @type {string} */ wanted) => known.includes(wanted) ? wanted : known.find((name) => name.toLowerCase() === wanted.toLowerCase());
  const label = (given.label ? named(given.label) : named("feeder") ?? known[0]) ?? "", kind = kinds.find((name) => !given.kind || name === given.kind) ?? "";
  const bucket = (settings?.cold_bucket ?? 0) / nanosPerMilli;
  // Only a reading of power counts for the time after it. With other kinds, time is covered once the next reading has come.
  const lags = kind !== "" && settings?.field_kinds?.[kind] !== "power";
  now = clock;
  chosen = { ...given, label, kind, bucket, lags };
  show("label", ...known.map((name) => new Option(name, name)));
  show("kind", ...kinds.map((name) => new Option(name)));
  for (const set of setControls) set({ ...given, label, kind: chosen.kind });
  for (const id of ["curve-panel", "outage-table"]) byId(id, HTMLElement).hidden = !label;
  byId("outage-controls", HTMLElement).hidden = known.length === 0;
  byId("outage-panel", HTMLElement).classList.toggle("wide", !label);
  if (!label) {
    show("outage-note", !names || !settings ? `Not known: ${trouble}`
      : known.length > 0 ? `The cluster has no label ${JSON.stringify(given.label)}.` : "To see outages and load by feeder, run: wattshed labels import FILE");
  }
  /** @param {...keyof typeof chosen} parts */
  const changed = (...parts) => parts.some((part) => chosen[part] !== earlier[part]);
  if (changed("label", "quiet")) {
    outages.restart();
    showOutages();
  }
  if (changed("label", "value", "kind", "period", "lags")) {
    judged = undefined;
    curve.restart();
    showCurve();
  }
}

// A link's address has the whole view, so it follows any change of that.
addEventListener("hashchange", showOutages);
