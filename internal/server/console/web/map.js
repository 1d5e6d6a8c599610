// The map of the timeline: meter ids down, time across, and colour for load.

import { nanosPerMilli } from "./api.js";
import { instant, label, scale, shape, timeAxis, upright, whole } from "./draw.js";
import { heaviestLoad, loadSteps, noteLoads } from "./load.js";

/** @import {Partition, Settings, Timeline} from "./api.js" */
/** @import {Frame} from "./draw.js" */

const idLabelHeight = 16, idLabelLength = 22, pixelsPerLetter = 6.5, shades = 12;
// A partition's first rate is measured a few seconds after it begins, and counts from its start.
const firstRateDelay = 5000;

/**
 * Orders ids by their UTF-8 bytes, as the cluster does. JavaScript's own order is by UTF-16 units.
 * @param {string} a @param {string} b
 */
function compareIds(a, b) {
  let i = 0;
  while (i < a.length && a[i] === b[i]) i++;
  return (a.codePointAt(i) ?? -1) - (b.codePointAt(i) ?? -1);
}

/** @param {number} shade from 0, for no load, to shades - 1 */
function heat(shade) {
  const share = shade / (shades - 1);
  return `oklch(${0.93 - 0.4 * share} ${0.07 + 0.13 * share} ${100 - 78 * share})`;
}

/** @param {Partition} p */
function describe(p) {
  const load = loadSteps(p).at(-1)?.rate;
  return [
    `Partition ${p.id}`,
    `Meters ${JSON.stringify(p.start)} up to ${p.end ? JSON.stringify(p.end) : "the top"}`,
    `From ${instant(p.from)}${p.until === null ? "" : ` until ${instant(p.until)}`}`,
    `On ${p.replicas.join(", ")}${p.leader && `, led by ${p.leader}`}`,
    load === undefined ? "No load seen" : `Last seen at ${whole(load)} points a second`,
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
  const width = 14, y = frame.bottom + 26, end = frame.left + shades * width;
  return [
    label(frame.left - 8, y + 9, "end", "0"),
    ...Array.from({ length: shades }, (_, i) =>
      shape("rect", { x: frame.left + i * width, y, width, height: 10, fill: heat(i) })),
    label(end + 8, y + 9, "start", `${whole(heaviest)} points a second`),
    shape("rect", { x: end + 190, y, width, height: 10, class: "unseen" }),
    label(end + 212, y + 9, "start", "no load seen since this page was opened"),
  ];
}

/**
 * Paints the loads as one path for each shade, so that thousands of partitions stay cheap to draw.
 * Each is at least a pixel high and the heaviest go on top, so that a hot one never drops out of sight.
 * @param {{p: Partition, top: number, bottom: number}[]} boxes
 * @param {(time: number) => number} x @param {number} now @param {number} heaviest
 */
function heatPaths(boxes, x, now, heaviest) {
  const paths = Array.from({ length: shades }, () => "");
  for (const { p, top, bottom } of boxes) {
    loadSteps(p).forEach(({ time, rate }, i, steps) => {
      const from = i === 0 ? Math.max(p.from, time - firstRateDelay) : time, to = steps[i + 1]?.time ?? Math.min(p.until ?? now, now);
      paths[Math.round(rate / heaviest * (shades - 1))] += `M${x(from)} ${top}H${x(to)}V${Math.max(bottom, top + 1)}H${x(from)}Z`;
    });
  }
  return paths.map((d, shade) => shape("path", { d, fill: heat(shade), "shape-rendering": "crispEdges" }));
}

/**
 * Every cut between ids that is in view gets the same height, so a region grows as it is split.
 * @param {SVGSVGElement} svg
 * @param {{timeline: Timeline, partitions: Partition[], settings: Settings, span: number}} state
 */
export function drawMap(svg, { timeline, partitions, settings, span }) {
  noteLoads(partitions, timeline.time);
  const frame = { left: 150, right: svg.clientWidth - 56, top: 38, bottom: svg.clientHeight - 40 };
  const from = timeline.time - span, to = Math.max(timeline.horizon, timeline.time + span / 50);
  const cuts = [...new Set(partitions.map((p) => p.start))].sort(compareIds);
  const rows = new Map(cuts.map((id, row) => [id, row]));
  const x = scale(from, to, frame.left, frame.right), y = scale(0, cuts.length, frame.top, frame.bottom);
  const boxes = partitions.map((p) => ({ p, top: y(rows.get(p.start) ?? 0), bottom: y(rows.get(p.end) || cuts.length) }));
  const outlines = shape("g", { "stroke-width": Math.min(1.5, (y(1) - y(0)) / 8) });
  for (const { p, top, bottom } of boxes) {
    const width = Math.max(0, x(p.until ?? timeline.horizon) - x(p.from));
    outlines.append(shape("rect", { x: x(p.from), y: top, width, height: bottom - top, class: "partition", "data-start": p.start }, shape("title", {}, describe(p))));
  }
  const heaviest = heaviestLoad();
  svg.replaceChildren(
    timeAxis(from, to, frame),
    shape("rect", { x: frame.left, y: frame.top, width: x(timeline.horizon) - frame.left, height: frame.bottom - frame.top, class: "unseen" }),
    ...heatPaths(boxes, x, timeline.time, heaviest), outlines,
    ...idAxis(cuts, y, frame), ...tiers(timeline, settings, x, frame), ...legend(heaviest, frame),
    upright(x(timeline.time), { ...frame, top: 4 }, "mark"), label(x(timeline.time) - 4, 12, "end", "now"),
    upright(x(timeline.horizon), { ...frame, top: 4 }, "mark dashed"), label(x(timeline.horizon) + 4, 12, "start", "horizon"),
  );
}
