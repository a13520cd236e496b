// @ts-check
// Everything reaches the page through append(), so text from users and peers stays text.

/** @param {string} id @returns {HTMLElement} */
export function byId(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {string} className @param {...(Node|string)} children */
export function element(tag, className, ...children) {
  const node = document.createElement(tag);
  node.className = className;
  node.append(...children);
  return node;
}

/** @param {string} tag @param {Record<string, string|number>} attributes @param {string} [text] */
export function shape(tag, attributes, text = "") {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, String(value)));
  node.append(text);
  return node;
}

/** @param {string} text @param {"good"|"bad"|"unknown"} tone */
export function badge(text, tone) {
  return element("span", `badge ${tone}`, text);
}

/** Sets what stands between backticks as code. @param {string} text */
export function withCode(text) {
  return text.split("`").map((part, i) => (i % 2 ? element("code", "", part) : part));
}

/** @param {string} id @param {string[]} heading @param {(Node|string)[][]} rows */
export function fillTable(id, heading, rows) {
  /** @param {string} tag @param {(Node|string)[]} cells */
  const row = (tag, cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell)));
  byId(id).replaceChildren(row("th", heading), ...rows.map((cells) => row("td", cells)));
}

/** A control loses the focus while it is disabled or hidden. @param {() => unknown} action */
export async function keepingFocus(action) {
  const focused = /** @type {HTMLElement} */ (document.activeElement);
  await action();
  if (document.activeElement === document.body) {
    focused.focus({ preventScroll: true });
  }
}

/** @param {number} value */
export function count(value) {
  return Math.round(value).toLocaleString("en");
}
