// The router's answers, asked for with precision=ms. Times are milliseconds since the Unix epoch,
// and the durations among the settings are nanoseconds.

/**
 * @typedef {{version: number, effective: number, begins: number[], ends: number[], reason?: string}} Scheme
 * @typedef {{horizon: number, time: number, schemes: Scheme[]}} Timeline
 * @typedef {{id: number, start: string, end: string, from: number, until: number | null,
 *            replicas: string[], leader: string, rate: number}} Partition
 * @typedef {{name: string, roles: string[], zone?: string, state: string, control_leader: boolean,
 *            points_applied: number}} NodeStatus
 * @typedef {{settled: boolean, nodes: NodeStatus[]}} Status
 * @typedef {{late_window: number, hot_retention: number, cold_bucket: number, cold_url: string,
 *            fields: string[]}} Settings
 * @typedef {{count: number, min: number, max: number, sum: number}} Summary
 * @typedef {{meter: string, time: number, end?: number} & Record<string, unknown>} Row
 * @typedef {{rows: Row[], from: number, to: number, complete?: boolean}} Rows
 */

export const nanosPerMilli = 1e6;
const requestTimeout = 15_000;

/** The router wants a token, or a stronger one. */
export class Unauthorized extends Error {}

/** @param {string} token */
export function useToken(token) {
  sessionStorage.setItem("token", token.trim());
}

/**
 * @param {string} path
 * @param {Record<string, string | number>} [parameters]
 * @returns {Promise<any>}
 */
export async function get(path, parameters = {}) {
  const query = new URLSearchParams({ precision: "ms" });
  for (const [name, value] of Object.entries(parameters)) query.set(name, String(value));
  const token = sessionStorage.getItem("token");
  const response = await fetch(`${path}?${query}`, {
    headers: token ? { Authorization: `Token ${token}` } : {},
    signal: AbortSignal.timeout(requestTimeout),
  });
  const answer = await response.json();
  if (response.status === 401 || response.status === 403) throw new Unauthorized(answer.message);
  if (!response.ok) throw new Error(answer.message);
  if (answer.rows && !answer.complete) throw new Error("The answer broke off before its end.");
  return answer;
}
