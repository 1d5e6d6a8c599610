// The panels of labels: which feeders have gone silent, and which one's load is drawn.

import { cautionsOf, get, nanosPerMilli } from "./api.js";
import { curveField, tendCurve } from "./curve.js";
import { costly, patience } from "./feed.js";
import { byId, element, figure, instant, revealOnClick, show, steadyOrder, tableRow } from "./page.js";
import { bind, link, view } from "./view.js";

/** @import {Cautioned, Settings} from "./api.js" */
/** @typedef {{labels: Record<string, string>, meters: number, silent: number, share: number}} Silence */

const outagesListed = 50, valuesOffered = 200;
// These columns of the labels' file choose no meters.
const facts = ["_rate", "_interval"];

const valueInput = byId("value", HTMLInputElement), setControls = ["outage-choice", "curve-choice"].map((id) => bind(byId(id, HTMLFormElement)));

let chosen = { label: "", quiet: "" }, now = Date.now;

const outages = costly((signal) => {
  const since = Math.round(now()) - Number(chosen.quiet) * 1000;
  if (!chosen.label) return undefined;
  return get("v1/silent", { prefix: "", by: chosen.label, since, overdue: "true" }, signal, patience)
    .then((/** @type {Cautioned & {rows: Silence[]}} */ answer) => ({ ...answer, since }));
}, showOutages);

const outageOrder = steadyOrder("outages");

function showOutages() {
  const answer = outages.current, valueOf = (/** @type {Silence} */ row) => row.labels[chosen.label];
  const rows = (answer?.rows ?? []).toSorted((a, b) => b.share - a.share || b.silent - a.silent), hit = rows.filter((row) => row.silent > 0).length;
  show("outages", ...outageOrder(rows, valueOf, Math.min(hit, outagesListed)).map((row) => tableRow([
    [valueOf(row) ? element("a", { href: link({ value: valueOf(row) }) }, valueOf(row)) : "(none)"],
    [figure(row.silent), "number"], [figure(row.meters), "number"],
    [row.share > 0.99 && row.share < 1 ? ">99%" : `${figure(100 * row.share)}%`, row.share >= 0.5 ? "number down" : "number"],
  ])));
  show("outage-cautions", ...cautionsOf(answer).map((text) => element("li", {}, text)));
  offerValues();
  if (!chosen.label) return;
  const valued = rows.filter(valueOf);
  show("outage-note", !answer ? `Not known: ${outages.trouble}`
    : `${figure(valued.filter((row) => row.silent > 0).length)} of ${figure(valued.length)} have meters that have said nothing since ${instant(answer.since)} UTC.`,
  rows.some((row) => !valueOf(row) && row.silent > 0) ? ` Some meters with no ${chosen.label} are silent.` : "",
  hit > 0 ? " A meter that reports less often is among them, unless its _interval is declared." : "");
}

function offerValues() {
  const values = (outages.current?.rows ?? []).map((row) => row.labels[chosen.label]).filter((value) => value && value.includes(valueInput.value));
  show("values", ...values.slice(0, valuesOffered).map((value) => new Option(value, value)));
}

/**
 * Asks anew if the choice has changed.
 * @param {string[] | undefined} names of the labels @param {Settings | undefined} settings @param {() => number} clock @param {string} trouble
 */
export function tendFeeders(names, settings, clock, trouble) {
  const given = view(), kinds = settings?.field_kinds ?? {}, earlier = chosen, known = (settings && names || []).filter((name) => !facts.includes(name));
  const named = (/** @type {string} */ wanted) => known.includes(wanted) ? wanted : known.find((name) => name.toLowerCase() === wanted.toLowerCase());
  const label = (given.label ? named(given.label) : named("feeder") ?? known[0]) ?? "";
  const offered = Object.keys(kinds).sort(), fields = offered.filter((name) => !given.kind || name === given.kind);
  now = clock;
  chosen = { label, quiet: given.quiet };
  tendCurve({ label, value: given.value, kinds, fields, period: given.period, bucket: (settings?.cold_bucket ?? 0) / nanosPerMilli }, clock);
  show("label", ...known.map((name) => new Option(name, name)));
  show("kind", ...offered.map((name) => new Option(name)));
  for (const set of setControls) set({ ...given, label, kind: curveField() });
  for (const id of ["curve-panel", "outage-table"]) byId(id, HTMLElement).hidden = !label;
  byId("outage-controls", HTMLElement).hidden = known.length === 0;
  byId("outage-panel", HTMLElement).classList.toggle("wide", !label);
  if (!label) {
    show("outage-note", !names || !settings ? `Not known: ${trouble}`
      : known.length > 0 ? `The cluster has no label ${JSON.stringify(given.label)}.` : "To see outages and load by feeder, run: wattshed labels import FILE");
  }
  if (chosen.label !== earlier.label || chosen.quiet !== earlier.quiet) {
    outages.restart();
    showOutages();
  }
}

revealOnClick("outages", "curve-choice");

// A link's address has the whole view, so it follows any change of that.
addEventListener("hashchange", showOutages);
valueInput.addEventListener("input", offerValues);
