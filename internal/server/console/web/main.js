// Keeps the page current, and signs in and out.

import { get } from "./api.js";
import { Feed } from "./feed.js";
import { tendFeeders } from "./feeders.js";
import { showFigures, showHealth } from "./health.js";
import { showMap } from "./map.js";
import { tendMeter } from "./meter.js";
import { byId, show } from "./page.js";
import { isCutShort } from "./rise.js";
import { bind, spans, view } from "./view.js";

/** @import {Load, Partition, Settings, Status, Timeline} from "./api.js" */
/** @import {Past} from "./map.js" */

const second = 1000;
const signIn = byId("sign-in", HTMLFormElement), signOut = byId("sign-out", HTMLButtonElement);
const setMapControls = bind(byId("map-choice", HTMLFormElement)), setChartControls = bind(byId("choice", HTMLFormElement));

// How far cluster time was ahead of the browser's clock when control last told it.
let skew = 0;
const now = () => Date.now() + skew;
const mapStart = () => now() - spans[view().span];

/** @type {Feed<Status>} */
const status = new Feed((signal) => get("v1/status", {}, signal), refresh, second);
/** @type {Feed<Settings>} */
const settings = new Feed((signal) => get("v1/settings", {}, signal), refresh, 2 * second);
/** @type {Feed<Partition[]>} */
const partitions = new Feed(async (signal) => (await get("v1/partitions", { from: mapStart() }, signal)).partitions, refresh, 2 * second);
/** @type {Feed<Timeline>} */
const timeline = new Feed((signal) => get("v1/schemes", { from: mapStart() }, signal), refresh, 2 * second);
/** @type {Feed<{load: Load, timeline: Timeline}>} */
const control = new Feed(async (signal) => {
  const load = await get("v1/load", { span: view().span }, signal);
  skew = load.time - Date.now();
  // The horizon is read after the time that it is compared with, or its age would pass for a shortfall.
  return { load, timeline: await get("v1/schemes", { from: load.time }, signal) };
}, refresh, 2 * second);
/** @type {Feed<Past>} */
const past = new Feed(async (signal) => {
  /** @type {Past["steps"]} */
  const steps = {};
  for (const span of Object.keys(spans)) steps[span] = (await get("v1/load", { span }, signal)).steps;
  const from = Math.min(now(), ...Object.values(steps).flat().map((step) => step.from));
  const [{ partitions }, cutShort] = await Promise.all([get("v1/partitions", { from }, signal), isCutShort(from, now(), signal)]);
  return { steps, partitions, cutShort };
}, refresh, 30 * second);
/** @type {Feed<{names: string[]}>} */
const labels = new Feed((signal) => get("v1/labels", { prefix: "", limit: 1 }, signal), refresh, 10 * second);
const feeds = [labels, status, settings, partitions, timeline, control, past];

/** @type {unknown[]} */
let mapped = [];

function refresh() {
  const locked = status.unauthorized, secured = sessionStorage.getItem("token") !== null;
  signIn.hidden = !locked;
  signOut.hidden = locked || !secured;
  byId("main", HTMLElement).hidden = byId("figures", HTMLElement).hidden = locked;
  show("refusal", locked ? status.trouble : "");
  const chosen = view(), fields = settings.current?.fields, load = control.current?.load;
  if (fields) show("field", ...fields.map((name) => new Option(name)));
  setMapControls(chosen);
  setChartControls({ ...chosen, field: fields ? chosen.field || fields[0] : "" });
  byId("bounds", HTMLElement).hidden = chosen.last !== "between";
  showHealth(status.current, status.trouble);
  showFigures(timeline.current, partitions.current, control.current);
  const trouble = load ? partitions.trouble : control.trouble, inputs = [partitions.current, load, trouble, past.current, location.hash];
  if (inputs.some((input, i) => input !== mapped[i])) showMap(partitions.current, load, load?.time ?? now(), trouble, past.current);
  mapped = inputs;
  tendFeeders(labels.current?.names, settings.current, now, settings.current ? labels.trouble : settings.trouble);
  if (!locked && !document.hidden) tendMeter(settings.current && { settings: settings.current, partitions: partitions.current, now: now(), secured }, settings.trouble);
}

let earlier = view();
addEventListener("hashchange", () => {
  const chosen = view();
  if (earlier.span !== chosen.span) for (const feed of [partitions, timeline, control]) feed.restart();
  refresh();
  // A zoom changes the map's height, which may leave all of it above a small screen.
  if (earlier.start !== chosen.start || earlier.end !== chosen.end) byId("map-choice", HTMLElement).scrollIntoView({ block: "nearest" });
  earlier = chosen;
});
signIn.addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token", HTMLInputElement).value.trim());
  signIn.reset();
  for (const feed of feeds) feed.restart();
});
signOut.addEventListener("click", () => {
  sessionStorage.removeItem("token");
  location.reload();
});
document.addEventListener("visibilitychange", refresh);
setInterval(refresh, second);
for (const feed of feeds) feed.restart();
refresh();
