// The verdict on health, the figures in the header, and the tables of nodes and schemes.

import { byId, element, figure, instant, show, tableRow } from "./page.js";

/** @import {Load, NodeStatus, Partition, Status, Timeline} from "./api.js" */

const schemesListed = 30;
const verdicts = {
  ok: "Healthy: all is served, at full redundancy",
  degraded: "Degraded: all is served, but something needs attention",
  failing: "Failing: some data cannot be written or read",
};

/** @param {Status | undefined} status @param {string} trouble why there is no status */
export function showHealth(status, trouble) {
  byId("health", HTMLElement).className = `wide ${status?.health ?? ""}`;
  document.title = `Wattshed: ${status?.health ?? "health unknown"}`;
  show("verdict", status ? verdicts[status.health] : `Health unknown: ${trouble}`);
  show("problems", ...(status?.problems ?? []).map((p) => element("li", {}, element("b", {}, p.kind), ` ${p.message}`)));
  const calm = (/** @type {NodeStatus} */ node) => Number(node.state === "up" || node.state === "retired");
  const nodes = (status?.nodes ?? []).toSorted((a, b) => calm(a) - calm(b) || a.name.localeCompare(b.name, "en", { numeric: true }));
  show("nodes", ...nodes.map((node) => tableRow([
    [node.name],
    [`●\u00a0${node.state.replace("_", " ")}`, node.state],
    [node.roles.map((role) => role === "control" && node.control_leader ? "control leader" : role).join(", ")],
    [node.zone || "–"],
    [node.roles.includes("store") && node.state !== "down" && node.state !== "unknown" ? figure(node.points_applied) : "–", "number"],
  ])));
}

/**
 * The router's own cluster time stops while control is away, so the horizon is measured only from control's.
 * @param {Timeline | undefined} timeline @param {Partition[] | undefined} partitions
 * @param {{load: Load, timeline: Timeline} | undefined} control
 */
export function showFigures(timeline, partitions, control) {
  const ahead = control && (control.timeline.horizon - control.load.time) / 1000, latest = control?.load.latest;
  show("rate", latest ? figure(latest.stored) : "unknown");
  show("open", partitions ? figure(partitions.filter((p) => p.until === null).length) : "unknown");
  show("version", String(timeline?.schemes.at(-1)?.version ?? "unknown"));
  show("lead", ahead === undefined ? "unknown" : ahead > 0 ? `${ahead.toFixed(1)} s ahead` : "ran out");
  show("schemes", ...(timeline?.schemes ?? []).slice(-schemesListed).reverse().map((s) =>
    tableRow([[String(s.version), "number"], [s.version === 1 ? "start" : instant(s.effective).slice(5)], [s.reason ?? ""]])));
}
