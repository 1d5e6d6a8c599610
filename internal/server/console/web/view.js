// What the operator has chosen to look at. It lives in the address, so a reload or a link shows the same.

const defaults = {
  meter: "", partition: "", field: "", last: "900", from: "", to: "", span: "2m", colour: "load", start: "", end: "",
  label: "", value: "", kind: "", quiet: "1800", period: "86400",
};
/** @typedef {typeof defaults} View */

/** @type {Record<string, number>} */
export const spans = { "2m": 120e3, "10m": 600e3, "1h": 3600e3, "24h": 86400e3 };

/** @returns {View} */
export function view() {
  const given = { ...defaults, ...Object.fromEntries(new URLSearchParams(location.hash.slice(1))) };
  return { ...given, span: Object.hasOwn(spans, given.span) ? given.span : defaults.span };
}

/**
 * Returns the address of the present view with some changes.
 * @param {Partial<View>} changes
 */
export function link(changes) {
  const chosen = Object.entries({ ...view(), ...changes }).filter(([name, value]) => value !== defaults[/** @type {keyof View} */ (name)]);
  return `#${new URLSearchParams(chosen)}`;
}

/**
 * Ties a form's controls to the parts of the view that they are named for, and returns what sets them from it.
 * @param {HTMLFormElement} form
 */
export function bind(form) {
  const controls = [...form.querySelectorAll("input"), ...form.querySelectorAll("select")];
  form.addEventListener("submit", (event) => event.preventDefault());
  for (const control of controls) {
    control.addEventListener("change", () => {
      // A date that is half typed has no value yet.
      if (control.validity.badInput) return;
      location.hash = link({ [control.name]: control.value, ...control.name === "meter" && { partition: "" } });
    });
  }
  let shown = /** @type {Record<string, string>} */ ({});
  return (/** @type {Record<string, string>} */ chosen) => {
    // A control whose part has not changed is left alone, since the operator may be typing in it.
    for (const control of controls) if (![shown[control.name], control.value].includes(chosen[control.name])) control.value = chosen[control.name];
    shown = chosen;
  };
}
