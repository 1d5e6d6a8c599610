// The panel of one meter: finding it, keeping its chart current, and saying why there is nothing to draw.

import { get, messageOf } from "./api.js";
import { below } from "./bands.js";
import { clearChart, drawChart, fetchSeries } from "./chart.js";
import { byId, element, instant, show } from "./page.js";
import { link, view } from "./view.js";

/** @import {Partition, Rows, Settings} from "./api.js" */
/** @import {Keys} from "./bands.js" */
/** @typedef {{settings: Settings, partitions: Partition[] | undefined, now: number, secured: boolean}} Cluster */

const suggestions = 20, retryPause = 2000, hour = 3600e3;
// The chart is read again once its range has moved by this share, so a long range is read seldom, but within longestPause.
const staleShare = 1 / 500, longestPause = 15_000;

let chosen = "", due = 0, reading = new AbortController();

/**
 * Lists meters that have data. Reaching into the cold tier costs more, so that is done only if the hot tier has none.
 * @param {Record<string, string | number>} parameters @param {AbortSignal} [signal]
 */
async function findMeters(parameters, signal, wanted = (/** @type {string} */ _) => true) {
  for (const range of [{}, { from: 0 }]) {
    /** @type {Rows} */
    const { rows } = await get("v1/meters", Object.assign({}, parameters, range), signal);
    const ids = rows.map((row) => row.meter).filter(wanted);
    if (ids.length > 0) return ids;
  }
  return [];
}

/** @param {Keys} keys @param {AbortSignal} signal @returns {Promise<string | undefined>} */
async function firstMeter({ start, end }, signal) {
  const [own] = start ? await findMeters({ meter: start }, signal) : [];
  return own ?? (await findMeters({ prefix: "", after: start, limit: 1 }, signal, (id) => below(id, end)))[0];
}

/** @param {Cluster} cluster */
function firstWrite({ settings, secured }) {
  // Every cluster takes the name _, which serves where its own would need escaping.
  const names = settings.measurements ?? [], name = names.length === 0 || names.includes("*") ? "reading" : /^[\w.-]+$/.test(names[0]) ? names[0] : "_";
  return `curl '${new URL("api/v2/write?precision=s", location.href)}' \\\n` +
    (secured ? `  --cacert ca.crt -H "Authorization: Token $WRITE_TOKEN" \\\n` : "") +
    `  --data-binary "${name},${settings.meter_tag}=north/f12/m00345 ${settings.fields[0]}=230.1 $(date +%s)"`;
}

/**
 * Puts a meter into the address: the first of the chosen partition, or else of the cluster.
 * @param {Cluster} cluster @param {AbortSignal} signal
 */
async function offerMeter(cluster, signal) {
  const { partition } = view(), keys = partition ? cluster.partitions?.find((p) => String(p.id) === partition) : { start: "", end: "" };
  if (!keys) return [`Partition ${partition} is not on the map.`];
  const meter = await firstMeter(keys, signal);
  signal.throwIfAborted();
  byId("welcome", HTMLElement).hidden = meter !== undefined || partition !== "";
  show("first-write", firstWrite(cluster));
  if (meter !== undefined) location.replace(link({ meter, partition: "" }));
  return [meter !== undefined ? "Loading…" : partition ? `Partition ${partition} has no meters.` : "There are no meters yet."];
}

/**
 * Offers the ids that begin with a text or contain it, hot or cold. It opens none, since the text may be the whole id of a deleted meter.
 * @param {string} text @param {AbortSignal} signal
 */
async function search(text, signal) {
  /** @param {Record<string, string>} match @returns {Promise<Rows>} */
  const list = (match) => get("v1/meters", { ...match, from: 0, limit: suggestions + 1 }, signal);
  const first = await list({ prefix: text }), answers = first.rows.length > suggestions ? [first] : [first, await list({ contains: text })];
  const found = [...new Set(answers.flatMap(({ rows }) => rows.map((row) => row.meter)))], ids = found.slice(0, suggestions);
  /** @param {string} words @param {string[]} some */
  const offer = (words, some) => some.length > 0 ? [words, ...some.map((id) => element("a", { href: link({ meter: id }) }, id))] : [];
  const more = found.length > suggestions || answers.some((answer) => answer.next);
  return { ids, note: [
    ...offer(" These begin with it:", ids.filter((id) => id.startsWith(text))), ...offer(" These contain it:", ids.filter((id) => !id.startsWith(text))),
    more ? " There are more: give more of the id." : ids.length === 0 ? " None contains it either." : "", " Upper and lower case differ.",
  ] };
}

/** @param {string} meter @param {string} field @param {AbortSignal} signal */
async function whyEmpty(meter, field, signal) {
  /** @type {Rows} */
  const { rows: [last] } = await get("v1/latest", { meter, from: 0 }, signal);
  if (last) {
    const [from, to] = [last.time - hour, (last.end ?? last.time) + 60e3].map((time) => instant(time).replace(" ", "T"));
    const when = last.end === undefined ? `at ${instant(last.time)}` : `between ${instant(last.time)} and ${instant(last.end)}`;
    return [`This meter has no ${field} in the range. It last reported ${when} UTC.`,
      element("a", { href: link({ last: "between", from, to }) }, "Show that hour")];
  }
  const bare = meter.trim(), { ids, note } = await search(bare || meter, signal);
  signal.throwIfAborted();
  if (bare !== meter && ids.includes(bare)) location.replace(link({ meter: bare }));
  return ["No meter has this id.", ...note];
}

/** @param {Cluster} cluster @param {AbortSignal} signal @returns {Promise<{note: (Node | string)[], pause: number, cautions?: string[]}>} */
async function read(cluster, signal) {
  const { meter, last, ...given } = view(), field = given.field || cluster.settings.fields[0];
  if (!meter) return { note: await offerMeter(cluster, signal), pause: retryPause };
  if (!cluster.settings.fields.includes(field)) return { note: [`The cluster has no field ${JSON.stringify(field)}.`], pause: Infinity };
  const [from, to] = last === "between" ? [Date.parse(`${given.from}Z`), Date.parse(`${given.to}Z`)] : [cluster.now - Number(last) * 1000, cluster.now];
  if (!(from < to)) return { note: ["Give a start and a later end, in UTC."], pause: Infinity };
  const series = await fetchSeries({ meter, field, from, to }, cluster.settings, signal);
  signal.throwIfAborted();
  const pause = Math.min(Math.max(retryPause, (to - from) * staleShare), longestPause);
  const { cautions } = series;
  if (series.samples.length > 0) return { note: [drawChart(series), pause > retryPause ? ` As of ${instant(cluster.now)} UTC.` : ""], pause, cautions };
  clearChart();
  // A search for a part of an id reads every id, so it is repeated seldom.
  const began = Date.now(), note = await whyEmpty(meter, field, signal);
  return { note, cautions, pause: Math.max(pause, 20 * (Date.now() - began)) };
}

/** @param {string} cause */
const failure = (cause) => `The readings could not be read: ${cause}. Trying again.`;

/**
 * Starts a read if the choice has changed or one is due. A new choice clears the chart at once, and so does the router's loss.
 * @param {Cluster | undefined} cluster @param {string} trouble why there is no cluster
 */
export async function tendMeter(cluster, trouble) {
  const { meter, partition, field, last, from, to } = view(), choice = JSON.stringify([meter, partition, field, last, from, to, !cluster]);
  if (choice !== chosen) {
    reading.abort();
    [chosen, due, reading] = [choice, 0, new AbortController()];
    clearChart();
    show("chart-note", "Loading…");
    show("chart-cautions");
    if (partition && cluster) byId("choice", HTMLElement).scrollIntoView({ block: "nearest" });
    if (meter) byId("welcome", HTMLElement).hidden = true;
  }
  if (!cluster) show("chart-note", failure(trouble));
  if (!cluster || Date.now() < due) return;
  due = Infinity;
  const { signal } = reading;
  const { note, pause, cautions = [] } = await read(cluster, signal).catch((error) => {
    if (!signal.aborted) clearChart();
    return { note: [failure(messageOf(error))], pause: retryPause, cautions: [] };
  });
  if (signal.aborted) return;
  show("chart-note", ...note);
  show("chart-cautions", ...cautions.map((text) => element("li", {}, text)));
  due = Date.now() + pause;
}

const input = byId("meter", HTMLInputElement);
let suggesting = new AbortController();
input.addEventListener("input", async () => {
  suggesting.abort();
  suggesting = new AbortController();
  const ids = await findMeters({ prefix: input.value, limit: suggestions }, suggesting.signal).catch(() => []);
  show("meters", ...ids.map((id) => new Option(id, id)));
});
