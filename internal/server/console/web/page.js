// Elements, and the spelling of figures.

/**
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function byId(id, type) {
  const found = document.getElementById(id);
  if (!(found instanceof type)) throw new Error(`The page has no ${type.name} #${id}.`);
  return found;
}

/**
 * Strings among the children become text, never markup.
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {...(Node | string)} children
 */
export function element(tag, attributes, ...children) {
  const made = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) setAttribute(made, name, value);
  made.append(...children);
  return made;
}

/**
 * The content security policy lets a style be set only through its property.
 * @param {HTMLElement} target @param {string} name @param {string} value
 */
function setAttribute(target, name, value) {
  if (name === "style") target.style.cssText = value;
  else target.setAttribute(name, value);
}

/**
 * Changes only what differs, so that the focus, a selection and a click in progress outlast a refresh.
 * @param {Element} parent @param {Node[]} children
 */
function patch(parent, children) {
  children.forEach((next, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(next);
    else if (old.isEqualNode(next)) return;
    else if (old instanceof HTMLElement && next instanceof HTMLElement && old.tagName === next.tagName) {
      for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
      for (const { name, value } of next.attributes) setAttribute(old, name, value);
      patch(old, [...next.childNodes]);
    } else old.replaceWith(next);
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}

/** @param {string} id @param {...(Node | string)} children */
export function show(id, ...children) {
  patch(byId(id, HTMLElement), children.map((child) => typeof child === "string" ? new Text(child) : child));
}

/**
 * Returns a function that takes the first items of a ranking. While the focus is within an element, it keeps to those that it took last,
 * in their order, so that no link changes its target under the keyboard.
 * @param {string} id
 */
export function steadyOrder(id) {
  /** @type {unknown[]} */
  let keys = [];
  return /** @template T @param {T[]} ranked @param {(item: T) => unknown} keyOf @param {number} count */ (ranked, keyOf, count) => {
    const kept = byId(id, HTMLElement).contains(document.activeElement) ? keys.flatMap((key) => ranked.find((item) => keyOf(item) === key) ?? []) : [];
    const taken = kept.length > 0 && kept.length === keys.length ? [...new Set([...kept, ...ranked.slice(0, count)])] : ranked.slice(0, count);
    keys = taken.map(keyOf);
    return taken;
  };
}

/**
 * Brings an element into view whenever a link within another is followed.
 * @param {string} links @param {string} target
 */
export function revealOnClick(links, target) {
  byId(links, HTMLElement).addEventListener("click", (event) => {
    if (event.target instanceof HTMLAnchorElement) byId(target, HTMLElement).scrollIntoView({ block: "nearest" });
  });
}

/** @param {[content: Node | string, style?: string][]} cells */
export function tableRow(cells) {
  return element("tr", {}, ...cells.map(([content, style = ""]) => element("td", { class: style }, content)));
}

/** @param {number} time */
export function instant(time) {
  return new Date(time).toISOString().replace("T", " ").slice(0, 19);
}

/** @param {number} value */
export function figure(value) {
  return value.toLocaleString("en", value < 10 ? { maximumSignificantDigits: 2 } : { maximumFractionDigits: 0 });
}

/**
 * Drops the digits that arithmetic has added to a mean.
 * @param {number} value
 */
export const rounded = (value, digits = 13) => Number(value.toPrecision(digits));
