// The panels of labels: which feeders have gone silent, and one feeder's load curve.

import { get, nanosPerMilli } from "./api.js";
import { clearChart, plot } from "./chart.js";
import { Feed } from "./feed.js";
import { byId, element, figure, instant, show, steadyOrder, tableRow } from "./page.js";
import { bind, link, view } from "./view.js";

/** @import {Settings} from "./api.js" */
/** @typedef {{labels: Record<string, string>, meters: number, silent: number, share: number}} Silence */
/** @typedef {{time: number, end: number, meters: number, value: number | null}} Total */
/** @typedef {{rows: Total[], from: number, to: number, estimated?: boolean, unplaced?: number}} Curve */

const outagesListed = 50, maxSteps = 700;
// These questions may read the whole fleet, so each rests restFactor times as long as it took.
const leastPause = 5000, restFactor = 20, patience = 120_000;

const box = byId("curve", HTMLElement), setControls = ["outage-choice", "curve-choice"].map((id) => bind(byId(id, HTMLFormElement)));

/** @type {{label: string, value: string, kind: string, quiet: string, period: string, bucket: number}} */
let chosen = { label: "", value: "", kind: "", quiet: "", period: "", bucket: 0 };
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

/** @type {Feed<Curve | undefined>} */
const curve = costly((signal) => {
  const { label, value, kind, period, bucket } = chosen;
  if (!label || !value || !kind) return undefined;
  // Only whole steps that have passed are shown, since a part of one would look like a fall in load.
  const length = Number(period) * 1000, step = Math.ceil(length / maxSteps / bucket) * bucket, to = Math.floor(now() / step) * step;
  return get("v1/total", { label: `${label}:${value}`, field: kind, step: `${step}ms`, from: to - Math.ceil(length / step) * step, to }, signal, patience);
}, showCurve);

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
  show("outage-note", answer ? `${figure(hit)} of ${figure(rows.length)} have meters that have said nothing since ${instant(answer.since)} UTC.` : `Not known: ${outages.trouble}`);
}

function showCurve() {
  const answer = curve.current, { label, value, kind } = chosen;
  const rows = (answer?.rows ?? []).flatMap((row) => row.value !== null && row.meters > 0 ? [{ ...row, value: row.value }] : []);
  if (!answer || rows.length === 0) {
    clearChart(box);
    show("curve-note", !label ? "" : !value ? `Give a value of ${label}.`
      : !kind ? "No field has a kind yet. Declare one with: wattshed settings --field-kind load=power"
      : answer ? "No meter with this label has a load in the range." : `Not known: ${curve.trouble}`);
    return;
  }
  const samples = rows.map((row) => ({ time: row.time, span: 0, summary: false, mean: row.value, min: row.value, max: row.value, count: 1 }));
  plot({ field: kind, samples, cutovers: [], from: answer.from, to: answer.to }, box);
  const peak = rows.reduce((most, row) => row.value > most.value ? row : most), last = rows[rows.length - 1];
  const spell = (/** @type {typeof peak} */ row) => `${Number(row.value.toPrecision(6))}, at ${instant(row.time)} UTC, from ${figure(row.meters)} meters`;
  show("curve-note", `The peak is ${spell(peak)}. The latest is ${spell(last)}.`,
    answer.estimated ? " Some of it is estimated from old summaries." : "",
    answer.unplaced ? ` It leaves out ${answer.unplaced} of energy, which registers rose over long gaps.` : "");
}

/**
 * Asks anew if the choice has changed.
 * @param {string[] | undefined} names of the labels @param {Settings | undefined} settings @param {() => number} clock @param {string} trouble
 */
export function tendFeeders(names, settings, clock, trouble) {
  const given = view(), kinds = Object.keys(settings?.field_kinds ?? {}).sort(), earlier = chosen, known = settings ? names ?? [] : [];
  const label = [given.label, "feeder"].map((wanted) => known.find((name) => name.toLowerCase() === wanted.toLowerCase())).find(Boolean) ?? known[0] ?? "";
  now = clock;
  chosen = { ...given, label, kind: kinds.includes(given.kind) ? given.kind : kinds[0] ?? "", bucket: (settings?.cold_bucket ?? 0) / nanosPerMilli };
  show("label", ...known.map((name) => new Option(name, name)));
  show("kind", ...kinds.map((name) => new Option(name)));
  for (const set of setControls) set({ ...given, label, kind: chosen.kind });
  for (const id of ["curve-panel", "outage-controls", "outage-table"]) byId(id, HTMLElement).hidden = !label;
  byId("outage-panel", HTMLElement).classList.toggle("wide", !label);
  if (!label) show("outage-note", names && settings ? "To see outages and load by feeder, run: wattshed labels import FILE" : `Not known: ${trouble}`);
  /** @param {...keyof typeof chosen} parts */
  const changed = (...parts) => parts.some((part) => chosen[part] !== earlier[part]);
  if (changed("label", "quiet")) {
    outages.restart();
    showOutages();
  }
  if (changed("label", "value", "kind", "period")) {
    curve.restart();
    showCurve();
  }
}

// A link's address has the whole view, so it follows any change of that.
addEventListener("hashchange", showOutages);
