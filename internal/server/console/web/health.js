// The figures in the header, and the tables of nodes and schemes.

import { byId, instant, whole } from "./draw.js";

/** @import {NodeStatus, Partition, Status, Timeline} from "./api.js" */

const schemesListed = 30;

/** @param {string} id @param {string} text */
function show(id, text, style = "") {
  Object.assign(byId(id, HTMLElement), { textContent: text, className: style });
}

/** @param {[text: string, style?: string][]} cells */
function tableRow(cells) {
  const row = document.createElement("tr");
  for (const [text, style = ""] of cells) Object.assign(row.insertCell(), { textContent: text, className: style });
  return row;
}

/** @param {Timeline} timeline @param {Partition[]} partitions */
export function showLayout({ schemes, horizon, time }, partitions) {
  show("rate", whole(partitions.reduce((total, p) => total + p.rate, 0)));
  show("open", whole(partitions.filter((p) => p.until === null).length));
  show("version", String(schemes.at(-1)?.version ?? "–"));
  show("lead", `${((horizon - time) / 1000).toFixed(1)} s ahead`);
  byId("schemes", HTMLElement).replaceChildren(...schemes.slice(-schemesListed).reverse().map((s) =>
    tableRow([[String(s.version), "number"], [s.version === 1 ? "start" : instant(s.effective).slice(11, 19)], [s.reason ?? ""]])));
}

/**
 * Lists the nodes that need attention first. Without a status, control could not be asked.
 * @param {Status | null} status
 */
export function showNodes(status) {
  if (!status) show("settled", "unknown", "down");
  else if (status.settled) show("settled", "settled", "up");
  else show("settled", "not settled", "catching_up");
  const calm = (/** @type {NodeStatus} */ node) => Number(node.state === "up" || node.state === "retired");
  const nodes = (status?.nodes ?? []).toSorted((a, b) => calm(a) - calm(b) || a.name.localeCompare(b.name, "en", { numeric: true }));
  byId("nodes", HTMLElement).replaceChildren(...nodes.map((node) => tableRow([
    [node.name],
    [`● ${node.state.replace("_", " ")}`, node.state],
    [node.roles.map((role) => role === "control" && node.control_leader ? "control leader" : role).join(", ")],
    [node.zone ?? "–"],
    [node.roles.includes("store") ? whole(node.points_applied) : "–", "number"],
  ])));
}
