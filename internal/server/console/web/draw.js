// What the map and the chart share: elements, scales and the time axis.

/** @typedef {{left: number, right: number, top: number, bottom: number}} Frame */

const second = 1000, minute = 60 * second, hour = 60 * minute, day = 24 * hour;
const timeSteps = [
  second, 5 * second, 15 * second, 30 * second, minute, 2 * minute, 5 * minute, 15 * minute, 30 * minute,
  hour, 3 * hour, 6 * hour, 12 * hour, day, 2 * day, 7 * day, 30 * day, 91 * day, 365 * day,
];
const pixelsPerTimeLabel = 100;

/**
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function byId(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`The page has no ${type.name} #${id}.`);
  return element;
}

/**
 * Makes an SVG element. Strings among the children become text, never markup.
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
export function shape(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @param {number} x @param {number} y @param {"start" | "middle" | "end"} anchor @param {string} text */
export function label(x, y, anchor, text, style = "") {
  return shape("text", { x, y, "text-anchor": anchor, class: style }, text);
}

/** @param {number} x @param {Frame} frame @param {string} style */
export function upright(x, frame, style) {
  return shape("line", { x1: x, x2: x, y1: frame.top, y2: frame.bottom, class: style });
}

/**
 * Maps values in [low, high] to pixels, and those outside it to the nearer edge.
 * @param {number} low @param {number} high @param {number} first @param {number} last
 */
export function scale(low, high, first, last) {
  return (/** @type {number} */ value) => first + Math.min(1, Math.max(0, (value - low) / (high - low))) * (last - first);
}

/** @param {number} time */
export function instant(time) {
  return new Date(time).toISOString().replace("T", " ").slice(0, 23);
}

/** @param {number} value */
export function whole(value) {
  return Math.round(value).toLocaleString("en");
}

/** @param {number} from @param {number} to @param {Frame} frame */
export function timeAxis(from, to, frame) {
  const x = scale(from, to, frame.left, frame.right);
  const least = (to - from) * pixelsPerTimeLabel / Math.max(pixelsPerTimeLabel, frame.right - frame.left);
  const step = timeSteps.find((candidate) => candidate >= least) ?? least;
  const [first, last] = step >= day ? [0, 10] : step >= hour ? [5, 16] : step >= minute ? [11, 16] : [11, 19];
  const axis = shape("g", {});
  for (let time = Math.ceil(from / step) * step; time <= to; time += step) {
    axis.append(upright(x(time), frame, "grid"), label(x(time), frame.bottom + 15, "middle", instant(time).slice(first, last)));
  }
  return axis;
}
