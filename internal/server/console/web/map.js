// The map of load, with ranges of meters down and time across, and the list of the busiest partitions.

import { bandsOf, overlap, ratesOf } from "./bands.js";
import { byId, element, figure, instant, show, steadyOrder, tableRow } from "./page.js";
import { baselines, joinSteps } from "./rise.js";
import { link, spans, view } from "./view.js";

/** @import {Load, LoadStep, Partition} from "./api.js" */
/** @import {Band, Cell, Keys} from "./bands.js" */
/** @import {Baseline, History} from "./rise.js" */
/** @typedef {{partitions: Partition[], steps: Record<string, LoadStep[]>, cutShort?: boolean}} Past the last day's partitions, and the steps of each span */

// A rise stands out from notableRise on, if it is clear of the scatter, and has the deepest colour at fullRise.
const notableRise = 1.5, fullRise = 4, partitionsListed = 10;
// Writes stall and then catch up around an election, so a base needs this much of a new leader's history.
const settling = 30e3;
// Control divides each span into so many steps.
const stepsInSpan = 60;

/** @param {Keys} keys */
const describe = ({ start, end }) => `${start ? JSON.stringify(start) : "the lowest id"} up to ${end ? JSON.stringify(end) : "the top"}`;
/** @param {Cell} cell */
const estimate = ({ rate, partial }) => `${partial ? "≳" : "≈"}${figure(rate)}`;
/** @param {Partition} p */
const chartLink = (p) => link({ meter: "", partition: String(p.id) });

const busiestOrder = steadyOrder("busiest");

/**
 * Returns a band's first id. Of one that is too long for its column it leaves out the middle, up to just before it differs from its neighbours'.
 * @param {Band[]} bands @param {number} i
 */
function nameOf(bands, i) {
  const fitting = 32, head = 12, context = 5, id = [...bands[i].start];
  const shared = Math.max(...[bands[i - 1], bands[i + 1]].map((other) => {
    const beside = [...other?.start ?? ""];
    return [...id, undefined].findIndex((c, at) => c === undefined || c !== beside[at]);
  }));
  return (id.length > fitting && shared > head + context + 2 ? [...id.slice(0, head), "…", ...id.slice(shared - context)] : id).join("");
}

/**
 * @param {Band} band whose last cell is the latest load, and whose others go with the steps
 * @param {string} name @param {Baseline | undefined} baseline
 * @param {{steps: LoadStep[], x: (time: number) => number, heaviest: number, byRise: boolean, cutShort: boolean}} scales
 */
function bandRow(band, name, baseline, { steps, x, heaviest, byRise, cutShort }) {
  const latest = band.cells.at(steps.length), { base, scatter = 0 } = baseline ?? {};
  const heat = (/** @type {number} */ rate) => byRise ? Math.min(1, Math.max(0, (rate / (base ?? Infinity) - 1) / (fullRise - 1))) : Math.min(1, rate / heaviest);
  const cells = steps.flatMap(({ from, to }, i) => {
    const cell = band.cells[i];
    return cell ? [element("i", {
      class: "seen", style: `left:${x(from)}%;right:calc(${100 - x(to)}% - 1px);--heat:${heat(cell.rate).toFixed(2)}`,
      title: `${instant(from)} UTC: ${estimate(cell)} points a second`,
    })] : [];
  });
  const cuts = [...new Set(band.changes.map(x))].filter((at) => at > 0 && at < 100).map((at) => element("i", { class: "cut", style: `left:${at}%` }));
  const rise = latest && !latest.partial && base ? latest.rate / base : undefined;
  const risen = (rise ?? 0) >= notableRise && (latest?.rate ?? 0) > (base ?? 0) + 2 * scatter;
  // A history that was cut short may begin in a heatwave or a backlog, so it can show a further rise, but not that there is none.
  const known = rise !== undefined && (risen || !cutShort);
  const divided = band.open.length > 1;
  return element("a", {
    class: "band",
    href: divided || band.open.length === 0 ? link({ start: band.start, end: band.end }) : chartLink(band.open[0]),
    title: `Meters from ${describe(band)}. ${divided ? `Zoom in on its ${figure(band.open.length)} partitions` : "Chart one of them"}.`,
  },
  element("span", {}, name || "lowest id", element("span", { class: "note" }, divided ? ` (${figure(band.open.length)})` : "")),
  element("span", { class: "strip unseen", "aria-hidden": "true" }, ...cells, ...cuts),
  element("span", { class: "number" }, latest ? estimate(latest) : "unknown"),
  element("span", {
    class: `number${risen ? " risen" : ""}`,
    ...baseline && known && { title: `Compared with ≈${figure(baseline.base)} points a second at ${instant(baseline.since)} UTC` },
  }, !known ? "–" : `≈×${rise.toFixed(1)}${baseline?.shared ? "*" : ""}`));
}

/**
 * Returns all that is known of the load. The map's own partitions and steps are newer than those of the past.
 * @param {Past} past @param {Partition[]} partitions @param {LoadStep[]} steps @returns {History}
 */
function historyOf(past, partitions, steps) {
  const { span } = view();
  return {
    partitions: [...new Map([...past.partitions, ...partitions].map((p) => [p.id, p])).values()],
    steps: joinSteps(Object.keys(spans).map((name) => name === span ? steps : past.steps[name] ?? [])),
  };
}

/** @param {Partition[]} partitions @param {LoadStep | undefined} latest @param {number} now */
function showBusiest(partitions, latest, now) {
  const rates = latest && ratesOf(latest), groups = new Set(latest?.groups);
  const rate = (/** @type {Partition} */ p) => groups.has(p.group) ? rates?.get(p.id) ?? 0 : -1;
  const busiest = partitions.filter((p) => rate(p) > 0 || now < (p.until ?? Infinity)).sort((a, b) => rate(b) - rate(a) || a.id - b.id);
  show("busiest", ...busiestOrder(busiest, (p) => p.id, partitionsListed).map((p) => tableRow([
    [element("a", { href: chartLink(p), title: `Chart a meter from ${describe(p)}` }, `p${p.id}${p.until !== null && p.until <= now ? " (ended)" : ""}`)],
    [p.start || "lowest id"], [p.replicas.join(", ")], [rate(p) < 0 ? "unknown" : estimate({ rate: rate(p), partial: false }), "number"],
  ])));
}

/**
 * @param {Partition[] | undefined} all @param {Load | undefined} load @param {number} now @param {string} trouble why one is missing
 * @param {Past | undefined} past without it, no rise is shown
 */
export function showMap(all, load, now, trouble, past) {
  const chosen = view(), span = spans[chosen.span], from = now - span, byRise = chosen.colour === "rise";
  const partitions = (all ?? []).filter((p) => overlap(p, chosen)), steps = load?.steps ?? [];
  const bands = all ? bandsOf(partitions, load?.latest ? [...steps, load.latest] : steps, chosen, from) : [];
  // A step that an election has cut short may hold all the writes that had waited for it, so it does not set the scale.
  const isBrief = (/** @type {LoadStep | undefined} */ step) => step !== undefined && step.to - step.from < span / stepsInSpan / 2;
  const heaviest = Math.max(0, ...bands.flatMap((band) => band.cells.map((cell, i) => isBrief(steps[i]) ? 0 : cell?.rate ?? 0)));
  const x = (/** @type {number} */ time) => Math.round(Math.min(1, Math.max(0, (time - from) / span)) * 1000) / 10;
  const history = past && all && load && historyOf(past, all, steps), [earliest] = history?.steps ?? [], cutShort = past?.cutShort ?? false;
  const bases = history && earliest && !(cutShort && now - earliest.from < settling) ? bands.map(baselines(history)) : [];
  show("rise-note", earliest ? `Rise: against each range's earliest load since ${instant(earliest.from)} UTC` : "",
    earliest && cutShort ? ". The load before that is not known, so only a later rise is shown" : "");
  byId("shared-note", HTMLElement).hidden = !bases.some((baseline) => baseline?.shared);
  byId("map", HTMLElement).style.setProperty("--share", String(1 / Math.max(1, bands.length)));
  const rows = byId("map", HTMLElement), hadFocus = rows.contains(document.activeElement);
  show("map", ...bands.map((band, i) => bandRow(band, nameOf(bands, i), bases[i], { steps, x, heaviest: heaviest || 1, byRise, cutShort })));
  // A zoom may leave fewer rows.
  if (hadFocus && !rows.contains(document.activeElement)) rows.querySelector("a")?.focus({ preventScroll: true });
  const clock = (/** @type {number} */ time) => instant(time).slice(...span > spans["1h"] ? [5, 16] : [11]);
  show("times", ...[clock(from), clock(from + span / 2), `${clock(now)} UTC`].map((text) => element("span", {}, text)));
  show("scale", byRise ? `×1 to ×${fullRise} of the range's earliest load` : `0 to ${figure(heaviest)} points stored a second`);
  show("map-note", all && load ? "Choose a range to zoom in, or to chart one of its meters." : `Load unknown: ${trouble}`);
  const zoomed = chosen.start !== "" || chosen.end !== "";
  show("zoomed", zoomed ? `From ${describe(chosen)}.` : "");
  Object.assign(byId("zoom-out", HTMLAnchorElement), { hidden: !zoomed, href: link({ start: "", end: "" }) });
  showBusiest(partitions, load?.latest, now);
}
