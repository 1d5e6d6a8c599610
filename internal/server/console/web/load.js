// The load of each partition over time. The cluster reports only present load, so this is what the
// page has seen since it was opened.

/** @import {Partition} from "./api.js" */
/** @typedef {{time: number, rate: number}} Step */

// A step is kept when the rate has changed by leastChange of itself.
const leastChange = 0.06, maxSteps = 200;

/** @type {Map<number, Step[]>} */
let history = new Map();

/**
 * Notes the rates of the partitions that are in force, and forgets those that are out of view.
 * @param {Partition[]} partitions @param {number} now
 */
export function noteLoads(partitions, now) {
  history = new Map(partitions.map((p) => {
    const steps = history.get(p.id) ?? [], last = steps.at(-1)?.rate ?? 0;
    // Without a leader the rate is unknown, which is not the same as zero.
    const known = p.leader !== "" && p.from <= now && now < (p.until ?? Infinity);
    if (known && Math.abs(p.rate - last) > last * leastChange) steps.push({ time: now, rate: p.rate });
    return [p.id, steps.slice(-maxSteps)];
  }));
}

/** @param {Partition} p */
export function loadSteps(p) {
  return history.get(p.id) ?? [];
}

export function heaviestLoad() {
  return [...history.values()].flat().reduce((most, step) => Math.max(most, step.rate), 1);
}
