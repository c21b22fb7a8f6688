// Element construction. A string child always becomes a text node, so clients' text is never parsed as markup.

/** @typedef {Node | string} Child */
/** @typedef {Record<string, string | number>} Attributes */

export const COLOR_COUNT = 10;

/**
 * @template {Element} T
 * @param {T} element @param {Attributes} attributes @param {(Child | Child[])[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  for (const child of children.flat()) element.append(child);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {Attributes} attributes @param {(Child | Child[])[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/** @param {keyof SVGElementTagNameMap} tag @param {Attributes} attributes @param {(Child | Child[])[]} children */
export function createSVGElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @template {Element} T
 * @param {string} selector @param {new () => T} type
 */
export function findElement(selector, type) {
  const element = document.querySelector(selector);
  if (!(element instanceof type)) throw new Error(`selector ${selector} matches no ${type.name}`);
  return element;
}

/** @param {string} view @param {Record<string, string> | URLSearchParams} parameters */
export function formatRoute(view, parameters) {
  return `#${view}?${new URLSearchParams(parameters)}`;
}

/** Also loads the current route again. @param {string} route */
export function openRoute(route) {
  if (route === location.hash) dispatchEvent(new Event("hashchange"));
  else location.hash = route;
}

/** @param {string} id */
export function createTraceLink(id) {
  return createElement("a", { href: formatRoute("trace", { id }), class: "code" }, id);
}

/** @param {string} title @param {(Child | Child[])[]} children */
export function createCard(title, ...children) {
  return createElement("section", { class: "card", "aria-label": title }, createElement("h2", {}, title), ...children);
}

/** @param {string} title @param {Child} value @param {string} note */
export function createStatistic(title, value, note) {
  return createCard(title, createElement("div", { class: "statistic" }, value), createElement("div", { class: "muted" }, note));
}

/** @param {string} state It selects the color in style.css. */
export function createBadge(state) {
  return createElement("span", { class: "badge", "data-state": state }, state);
}

/** @param {string} reason */
export function createSuspensionLabel(reason) {
  const note = createElement("span", { class: "muted" }, reason, " · until spanfold rules resume");
  return createElement("span", {}, createBadge("suspended"), " ", note);
}

/** @param {string} colorClass @param {Child} label */
export function createLegendEntry(colorClass, label) {
  return createElement("span", { class: `legend-entry ${colorClass}` }, label);
}

/**
 * Returns links that each set the route parameter `name` to one value.
 * @param {string} view @param {URLSearchParams} parameters @param {string} name @param {string} selectedValue
 * @param {string[][]} options Pairs of value and label.
 */
export function createParameterLinks(view, parameters, name, selectedValue, options) {
  return createElement("span", { class: "segmented" }, options.map(([value, label]) => {
    const href = formatRoute(view, { ...Object.fromEntries(parameters), [name]: value });
    return createElement("a", { href, "data-key": `${name}=${value}`, "aria-current": String(value === selectedValue) }, label);
  }));
}

/** Returns `element`, which a team's token does not see. @param {HTMLElement} element */
export function markClusterOnly(element) {
  element.classList.add("cluster-only");
  return element;
}
