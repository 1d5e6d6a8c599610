// The map of the timeline: meter ids down, time across, and colour for load.

import { nanosPerMilli } from "./api.js";
import { instant, label, scale, shape, timeAxis, upright, whole } from "./draw.js";

/** @import {Partition, Settings, Timeline} from "./api.js" */
/** @import {Frame} from "./draw.js" */

const idLabelHeight = 16, idLabelLength = 22, pixelsPerLetter = 6.5;

/**
 * The cluster reports only present load, so an ended partition keeps the last that this page saw.
 * @type {Map<number, number>}
 */
let loads = new Map();

/** @param {Partition[]} partitions @param {number} now */
function rememberLoads(partitions, now) {
  const before = loads;
  loads = new Map();
  for (const p of partitions) {
    const load = (p.until === null || p.until > now) && p.rate > 0 ? p.rate : before.get(p.id);
    if (load !== undefined) loads.set(p.id, load);
  }
}

/**
 * Orders ids by their UTF-8 bytes, as the cluster does. JavaScript's own order is by UTF-16 units.
 * @param {string} a @param {string} b
 */
function compareIds(a, b) {
  let i = 0;
  while (i < a.length && a[i] === b[i]) i++;
  return (a.codePointAt(i) ?? -1) - (b.codePointAt(i) ?? -1);
}

/** @param {number} share of the heaviest load, from 0 to 1 */
function heat(share) {
  return `oklch(${0.93 - 0.4 * share} ${0.07 + 0.13 * share} ${100 - 78 * share})`;
}

/** @param {Partition} p */
function describe(p) {
  const load = loads.get(p.id);
  return [
    `Partition ${p.id}`,
    `Meters ${JSON.stringify(p.start)} up to ${p.end ? JSON.stringify(p.end) : "the top"}`,
    `From ${instant(p.from)}${p.until === null ? "" : ` until ${instant(p.until)}`}`,
    `On ${p.replicas.join(", ")}${p.leader && `, led by ${p.leader}`}`,
    load === undefined ? "No load seen" : `${whole(load)} points a second`,
  ].join("\n");
}

/** @param {string[]} cuts @param {(row: number) => number} y @param {Frame} frame */
function idAxis(cuts, y, frame) {
  const stride = Math.ceil(cuts.length * idLabelHeight / (frame.bottom - frame.top));
  return cuts.flatMap((id, row) => {
    const text = id.length > idLabelLength ? `${id.slice(0, idLabelLength - 1)}…` : id || "lowest id";
    return row % stride === 0 ? [label(frame.left - 8, y(row) + 4, "end", text)] : [];
  });
}

/** @param {Timeline} timeline @param {Settings} settings @param {(time: number) => number} x @param {Frame} frame */
function tiers({ time, horizon }, settings, x, frame) {
  const hot = settings.cold_url ? time - settings.hot_retention / nanosPerMilli : -Infinity;
  const open = time - settings.late_window / nanosPerMilli;
  return [
    { style: "cold", name: "past the hot retention: goes cold", from: -Infinity, to: hot },
    { style: "hot", name: "hot and closed", from: hot, to: open },
    { style: "open", name: "hot, open to late points", from: open, to: time },
    { style: "final", name: "final", from: time, to: horizon },
  ].flatMap(({ style, name, from, to }) => {
    const width = x(to) - x(from);
    const strip = shape("rect", { x: x(from), y: frame.top - 21, width, height: 18, class: `tier-${style}` }, shape("title", {}, name));
    return width > name.length * pixelsPerLetter ? [strip, label(x(from) + width / 2, frame.top - 8, "middle", name, "tier")] : [strip];
  });
}

/** @param {number} heaviest @param {Frame} frame */
function legend(heaviest, frame) {
  const swatches = 10, width = 14, y = frame.bottom + 26, end = frame.left + swatches * width;
  return [
    label(frame.left - 8, y + 9, "end", "0"),
    ...Array.from({ length: swatches }, (_, i) =>
      shape("rect", { x: frame.left + i * width, y, width, height: 10, fill: heat(i / (swatches - 1)) })),
    label(end + 8, y + 9, "start", `${whole(heaviest)} points a second`),
    shape("rect", { x: end + 190, y, width, height: 10, class: "unseen" }),
    label(end + 212, y + 9, "start", "no load seen by this page"),
  ];
}

/**
 * Every cut between ids that is in view gets the same height, so a region grows as it is split.
 * @param {SVGSVGElement} svg
 * @param {{timeline: Timeline, partitions: Partition[], settings: Settings, span: number}} state
 */
export function drawMap(svg, { timeline, partitions, settings, span }) {
  rememberLoads(partitions, timeline.time);
  const frame = { left: 150, right: svg.clientWidth - 56, top: 38, bottom: svg.clientHeight - 40 };
  const from = timeline.time - span, to = Math.max(timeline.horizon, timeline.time + span / 50);
  const cuts = [...new Set(partitions.map((p) => p.start))].sort(compareIds);
  const rows = new Map(cuts.map((id, row) => [id, row]));
  const x = scale(from, to, frame.left, frame.right), y = scale(0, cuts.length, frame.top, frame.bottom);
  const heaviest = [...loads.values()].reduce((a, b) => Math.max(a, b), 1);
  const plane = shape("g", { "stroke-width": Math.min(1, (y(1) - y(0)) / 6) });
  for (const p of partitions) {
    const top = y(rows.get(p.start) ?? 0), bottom = y((p.end && rows.get(p.end)) || cuts.length), load = loads.get(p.id);
    plane.append(shape("rect", {
      x: x(p.from), y: top, width: Math.max(0, x(p.until ?? timeline.horizon) - x(p.from)), height: bottom - top, "data-start": p.start,
      ...(load === undefined ? { class: "partition unseen" } : { class: "partition", fill: heat(load / heaviest) }),
    }, shape("title", {}, describe(p))));
  }
  svg.replaceChildren(
    timeAxis(from, to, frame), plane, ...idAxis(cuts, y, frame), ...tiers(timeline, settings, x, frame), ...legend(heaviest, frame),
    upright(x(timeline.time), { ...frame, top: 4 }, "mark"), label(x(timeline.time) - 4, 12, "end", "now"),
    upright(x(timeline.horizon), { ...frame, top: 4 }, "mark dashed"), label(x(timeline.horizon) + 4, 12, "start", "horizon"),
  );
}
