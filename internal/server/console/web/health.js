// The verdict on health, the figures in the header, and the tables of nodes and schemes.

import { byId, element, figure, instant, show, tableRow } from "./page.js";

/** @import {Headroom, Load, NodeStatus, Outlook, Partition, Scheme, Status, Timeline} from "./api.js" */

const schemesListed = 30;
// A failure takes some seconds to be judged, so no verdict says that all is served.
const verdicts = {
  ok: "Healthy: no fault is known",
  degraded: "Degraded: something needs attention",
  failing: "Failing: some data cannot be written or read",
};

const percent = (/** @type {number} */ share) => `${Math.round(100 * share)}%`;

/** @param {Headroom} headroom */
function headroomOf({ now, zone_lost, fragility, heatwave }) {
  const need = (/** @type {Outlook} */ o) => `${o.node} would need ${percent(o.busy)}${o.borne ? "" : ", which is too much"}.`;
  return `The busiest node, ${now.node}, needs ${percent(now.busy)} of its cores.${fragility ? ` ${fragility}` : ""}`
    + (zone_lost ? ` If a zone were lost, ${need(zone_lost)}` : "")
    + ` If a quarter of the fleet tripled its rate, ${need(heatwave)}`;
}

/** @param {NodeStatus} node */
function workOf({ work }) {
  const kinds = Object.entries(work ?? {}).filter(([, share]) => share >= 0.01).toSorted((a, b) => b[1] - a[1]);
  return kinds.map(([kind, share]) => `${kind.replace("_", " ")} ${percent(share)}`).join(", ") || "–";
}

/** @param {Status | undefined} status @param {string} trouble why there is no status */
export function showHealth(status, trouble) {
  byId("health", HTMLElement).className = `wide ${status?.health ?? ""}`;
  document.title = `Wattshed: ${status?.health ?? "health unknown"}`;
  show("verdict", status ? verdicts[status.health] : `Health unknown: ${trouble}`);
  show("problems", ...(status?.problems ?? []).map((p) => element("li", {}, element("b", {}, p.kind), ` ${p.message}`)));
  show("headroom", status?.headroom ? headroomOf(status.headroom) : "");
  const calm = (/** @type {NodeStatus} */ node) => Number(node.state === "up" || node.state === "retired");
  const nodes = (status?.nodes ?? []).toSorted((a, b) => calm(a) - calm(b) || a.name.localeCompare(b.name, "en", { numeric: true }));
  show("nodes", ...nodes.map((node) => tableRow([
    [node.name],
    [`●\u00a0${node.state.replace("_", " ")}`, node.state],
    [node.roles.map((role) => role === "control" && node.control_leader ? "control leader" : role).join(", ")],
    [node.zone || "–"],
    [node.roles.includes("store") && node.state !== "down" && node.state !== "unknown" ? figure(node.points_applied) : "–", "number"],
    [workOf(node)],
  ])));
}

/** @param {Scheme} scheme @param {Map<number, Partition>} known */
function changeOf({ ends, begins }, known) {
  const listed = 3, some = (/** @type {string[]} */ items) => items.slice(0, listed).join(", ") + (items.length > listed ? ", …" : "");
  const old = some((ends ?? []).map((id) => `p${id}`)), made = begins.flatMap((id) => known.get(id) ?? []);
  const whole = made.length === begins.length, starts = new Set((ends ?? []).map((id) => known.get(id)?.start));
  if (!old) return begins.length > 0 ? `Began with ${begins.length}` : "Changed no open partition";
  if (begins.length < ends.length) return `Merged ${old} into ${begins.length}`;
  if (begins.length === ends.length) return `Moved ${old}${whole ? ` to group ${some(made.map((p) => String(p.group)))}` : ""}`;
  const cuts = made.slice(1).filter((p) => !starts.has(p.start)).map((p) => JSON.stringify(p.start));
  return `Split ${old} into ${begins.length}${whole && (ends.length === 1 || !starts.has(undefined)) ? ` at ${some(cuts)}` : ""}`;
}

/**
 * The router's own cluster time stops while control is away, so the horizon is measured only from control's.
 * @param {Timeline | undefined} timeline @param {Partition[] | undefined} partitions
 * @param {{load: Load, timeline: Timeline} | undefined} control
 */
export function showFigures(timeline, partitions, control) {
  const ahead = control && (control.timeline.horizon - control.load.time) / 1000, latest = control?.load.latest;
  const unheard = latest && partitions?.some((p) => p.until === null && p.from <= latest.from && !latest.groups.includes(p.group));
  show("rate", latest ? `${unheard ? "≳" : ""}${figure(latest.stored)}` : "unknown");
  show("rate-span", latest ? `, mean of the last ${Math.max(1, Math.round((latest.to - latest.from) / 1000))} s` : "");
  show("open", partitions ? figure(partitions.filter((p) => p.until === null).length) : "unknown");
  show("version", String(timeline?.schemes.at(-1)?.version ?? "unknown"));
  show("lead", ahead === undefined ? "unknown" : ahead > 0 ? `${ahead.toFixed(1)} s ahead` : "ran out");
  const known = new Map((partitions ?? []).map((p) => [p.id, p]));
  const listed = (timeline?.schemes ?? []).slice(-schemesListed), first = listed[0]?.version ?? 1;
  show("scheme-note", first > 1 ? `wattshed schemes lists those before version ${first}.` : "");
  show("schemes", ...listed.reverse().map((s) =>
    tableRow([[String(s.version), "number"], [s.version === 1 ? "start" : instant(s.effective).slice(5)], [changeOf(s, known)], [s.reason ?? ""]])));
}
