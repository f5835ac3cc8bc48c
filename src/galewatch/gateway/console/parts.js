// The pieces that every view is made of.

import { SLOW } from "./poll.js";
import { changeQuery } from "./route.js";
import { html, useLayoutEffect } from "./ui.js";
import { number, spaced } from "./words.js";

export const PAGE_ROWS = 25;

export const Badge = ({ state, children }) => html`<span class="badge" data-state=${state}>${children ?? spaced(state)}</span>`;
export const Empty = ({ children }) => html`<p class="empty">${children}</p>`;

export function Heading({ over, title, children }) {
  useLayoutEffect(() => void (document.title = `${title} · Galewatch`), [title]);
  return html`<div class="heading"><div class="grow">${over && html`<p class="over">${over}</p>`}<h1>${title}</h1></div>${children}</div>`;
}

// `all` is the address of the whole list, which has `total` rows.
export const Card = ({ title, total, all, aside, children, ...attributes }) => html`
  <section class="card" tabindex="-1" ...${attributes}>
    ${title && html`<header>
      <h2>${title}</h2>${aside}
      ${all && total > 0 && html`<a href=${all} aria-label="${title}: all ${total}">All ${number(total)}</a>`}
    </header>`}
    ${children}
  </section>`;

// The link covers the whole row, except for the buttons and other links in it.
export const Row = ({ to, title, note, children }) => html`
  <div class="row">
    <div class="grow">${to ? html`<a class="cover" href=${to}>${title}</a>` : title}${note && html`<p class="quiet">${note}</p>`}</div>
    ${children}
  </div>`;

export const named = (kind, target) => html`${kind} <strong>${target}</strong>`;

// Shows `children(data)`, and owns up if the data is not there yet or is out of date.
export function Loaded({ poll: { data, error, isCurrent }, children }) {
  if (!isCurrent && error && error !== SLOW) return html`<p class="trouble">Cannot show this: ${error.message}.</p>`;
  if (!data) return html`<${Empty}>Reading…<//>`;
  return html`${isCurrent && error && html`<p class="trouble">Out of date: ${error.message}.</p>`}
    <div class="loaded" aria-busy=${!isCurrent}>${children(data)}</div>`;
}

// Each step is a label, and the change to the address that it makes, or nothing if there is nowhere to go.
export function Pager({ extent, steps }) {
  const go = (event, changes) => {
    const card = event.target.closest(".card");
    card.focus({ preventScroll: true });
    card.scrollIntoView();
    changeQuery(changes);
  };
  return html`<footer class="pager">
    <span class="quiet grow extent">${extent}</span>
    ${Object.values(steps).some(Boolean) && html`<div class="buttons">${Object.entries(steps).map(([label, changes]) =>
      html`<button disabled=${!changes} onClick=${(event) => go(event, changes)}>${label}</button>`)}</div>`}
  </footer>`;
}

// Without a `total`, `more` says whether the list goes on.
export function Paged({ rows, offset, total, more = offset + rows.length < total, ifEmpty }) {
  if (!rows.length && !offset) return html`<${Empty}>${ifEmpty}<//>`;
  const end = total === undefined && more ? ", and there are more" : ` of ${number(total ?? offset + rows.length)}`;
  const steps = {
    First: offset > 0 && { offset: 0 },
    Previous: offset > 0 && { offset: Math.max(0, offset - PAGE_ROWS) },
    Next: more && { offset: offset + PAGE_ROWS },
    ...(total && { Last: more && { offset: total - 1 - ((total - 1) % PAGE_ROWS) } }),
  };
  const extent = rows.length ? `${number(offset + 1)} to ${number(offset + rows.length)}${end}` : "The list now ends before this page.";
  return html`${rows}<${Pager} extent=${extent} steps=${steps} />`;
}
