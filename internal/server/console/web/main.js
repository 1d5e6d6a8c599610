// Keeps the page current, and handles its controls.

import { get, Unauthorized, useToken } from "./api.js";
import { drawChart, fetchSeries } from "./chart.js";
import { byId } from "./draw.js";
import { showLayout, showNodes } from "./health.js";
import { drawMap } from "./map.js";

/** @import {Partition, Rows, Settings, Status, Timeline} from "./api.js" */

const refreshPause = 1000, suggestions = 20;
// The chart is read again once its range has moved by this share, so a long range is read seldom.
const chartStaleShare = 1 / 500;

const map = byId("map", SVGSVGElement), chart = byId("chart", SVGSVGElement), chartNote = byId("chart-note", HTMLElement);
const meter = byId("meter", HTMLInputElement), field = byId("field", HTMLSelectElement);
const mapSpan = byId("map-span", HTMLSelectElement), chartSpan = byId("chart-span", HTMLSelectElement);
const problem = byId("problem", HTMLElement), signIn = byId("sign-in", HTMLFormElement);

/** @type {Settings | undefined} */
let settings;
// Cluster time, which stands in for the browser's own clock.
let now = 0;
let chartedAt = -Infinity, chartRequests = 0, meterOffered = false;

/** @param {unknown} error */
const messageOf = (error) => error instanceof Error ? error.message : String(error);

function chartRange() {
  if (chartSpan.value) return { from: now - Number(chartSpan.value) * 1000, to: now };
  return { from: byId("from", HTMLInputElement).valueAsNumber, to: byId("to", HTMLInputElement).valueAsNumber };
}

async function refreshChart() {
  const request = ++chartRequests, range = chartRange();
  chartedAt = now;
  try {
    if (!settings || !meter.value) throw new Error("Type a meter id, or click a partition.");
    if (!(range.from < range.to)) throw new Error("Give a start and a later end, in UTC.");
    const series = await fetchSeries({ meter: meter.value, field: field.value, ...range }, settings);
    if (request === chartRequests) chartNote.textContent = drawChart(chart, series);
  } catch (error) {
    if (request !== chartRequests) return;
    chart.replaceChildren();
    chartNote.textContent = messageOf(error);
  }
}

/**
 * Lists meters that reported lately. They are only suggestions, so a failure gives none.
 * @param {Record<string, string | number>} parameters
 */
async function findMeters(parameters) {
  /** @type {Rows | null} */
  const answer = await get("v1/meters", { prefix: "", from: now - Number(mapSpan.value) * 1000, to: now, ...parameters }).catch(() => null);
  return answer?.rows.map((row) => row.meter) ?? [];
}

/** @param {string} after */
async function chartNextMeter(after) {
  const [id] = await findMeters({ after, limit: 1 });
  if (id === undefined) return;
  meter.value = id;
  meterOffered = true;
  await refreshChart();
}

async function refresh() {
  const span = Number(mapSpan.value) * 1000;
  /** @type {[Settings, Timeline]} */
  const [current, timeline] = await Promise.all([get("v1/settings"), get("v1/schemes", { from: (now || Date.now()) - span })]);
  if (!settings) field.replaceChildren(...current.fields.map((name) => new Option(name)));
  settings = current;
  now = timeline.time;
  /** @type {[{partitions: Partition[]}, Status | Error]} */
  const [{ partitions }, status] = await Promise.all([get("v1/partitions", { from: now - span }), get("v1/status").catch((error) => error)]);
  drawMap(map, { timeline, partitions, settings, span });
  showLayout(timeline, partitions);
  showNodes(status instanceof Error ? null : status);
  if (!meterOffered && !meter.value) await chartNextMeter("");
  if (chartedAt < 0 || (chartSpan.value && now - chartedAt > Number(chartSpan.value) * 1000 * chartStaleShare)) await refreshChart();
  if (status instanceof Error) throw status;
}

async function keepCurrent() {
  try {
    if (!document.hidden) await refresh();
    problem.hidden = signIn.hidden = true;
  } catch (error) {
    signIn.hidden = !(error instanceof Unauthorized);
    problem.hidden = false;
    problem.textContent = `This page is not current: ${messageOf(error)}`;
  }
  setTimeout(keepCurrent, refreshPause);
}

signIn.addEventListener("submit", (event) => {
  event.preventDefault();
  useToken(byId("token", HTMLInputElement).value);
  signIn.reset();
});
const choice = byId("choice", HTMLFormElement);
choice.addEventListener("submit", (event) => event.preventDefault());
choice.addEventListener("change", () => {
  byId("bounds", HTMLElement).hidden = chartSpan.value !== "";
  refreshChart();
});
meter.addEventListener("input", async () => {
  meterOffered = true;
  const ids = await findMeters({ prefix: meter.value, limit: suggestions });
  byId("meters", HTMLElement).replaceChildren(...ids.map((id) => new Option(id, id)));
});
// The map is redrawn every second, which would swallow a click that began before the redraw.
map.addEventListener("pointerdown", ({ target }) => {
  if (target instanceof SVGElement && target.dataset.start !== undefined) chartNextMeter(target.dataset.start);
});

keepCurrent();
