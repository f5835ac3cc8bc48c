// Builds elements. A string only ever becomes a text node, so nothing from the cluster is read as markup.

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (value !== false) element.setAttribute(name, value);
  }
  element.append(...present(children));
  return element;
}

const present = (children) => [children].flat(Infinity).filter((child) => child || child === 0);

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const shown = new Map();

// Rebuilds a part of the page only if its data has changed, so that focus and selected text survive a poll.
export function show(id, data, build) {
  const key = JSON.stringify([data, today()]);
  if (shown.get(id) !== key) {
    shown.set(id, key);
    byId(id).replaceChildren(...present(build(data)));
  }
}

export const number = (value) => value.toLocaleString("en");
const today = () => new Date().toISOString().slice(0, 10);
// In UTC, with the date unless it is today's.
export const clock = (time) => new Date(time * 1000).toISOString().slice(0, 19).replace("T", " ").replace(`${today()} `, "");
export const badge = (state, text = state) => html("span", { class: "badge", "data-state": state }, text);
export const quiet = (...text) => html("p", { class: "quiet" }, text);
