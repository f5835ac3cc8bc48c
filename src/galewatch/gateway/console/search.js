// The search box, and the page of all its results.

import { actionPath } from "./api.js";
import { Card, Heading, Loaded, PAGE_ROWS, Paged, Row } from "./parts.js";
import { usePoll } from "./poll.js";
import { actionHref, href, offsetOf, targetHref } from "./route.js";
import { html, useEffect, useLayoutEffect, useRef, useState } from "./ui.js";
import { joined } from "./words.js";

const SUGGESTED = 8;
const POLL_MS = 15000;
const NO_MATCH = "No name matches. An alias must be typed whole.";

// The decision with this number or the action with this id, as a list of one or none.
async function numbered(read, q) {
  if (/^#?[1-9]\d{0,14}$/.test(q)) {
    const found = await read("/v1/decisions", { after: Number(q.replace("#", "")) - 1, limit: 1 });
    return found.map(({ number, kind, subject }) => ({ to: `#${number}`, of: "decision", target: `#${number}`, note: `${kind} ${subject}` }));
  }
  if (!/^[\w-]{8,}-[1-9]\d*$/.test(q)) return [];
  try {
    const { id, kind, target } = await read(actionPath(q));
    return [{ to: actionHref(id), of: "action", target: id, note: `${kind} ${target}` }];
  } catch (error) {
    if (error.status === 404) return [];
    throw error;
  }
}

const useSearch = (q, offset, limit) => usePoll(async (read) => {
  if (!q) return { first: [], rows: [] };
  const [first, { rows, more }] = await Promise.all([offset ? [] : numbered(read, q), read("/v1/search", { q, offset, limit })]);
  return { first, rows: rows.map((row) => ({ ...row, to: targetHref(row.of, row.target) })), more };
}, [q, offset], POLL_MS);

export function Search() {
  const [text, setText] = useState("");
  const [chosen, setChosen] = useState(0);
  const [isOpen, setOpen] = useState(false);
  const [isEntered, setEntered] = useState(false);
  const field = useRef(), q = text.trim();
  const { data, error, isCurrent } = useSearch(q, 0, SUGGESTED);
  const options = !data || (error && !isCurrent) ? []
    : [...data.first, ...data.rows, ...(data.more ? [{ to: href("search", { q }), target: "All results…" }] : [])];

  function go({ to }) {
    setText("");
    document.querySelector("main").focus({ preventScroll: true });
    location.hash = to;
  }
  // Enter may come before the answer, and must not open a result of what was typed earlier.
  useLayoutEffect(() => {
    if (!isEntered || !isCurrent) return;
    setEntered(false);
    if (options[chosen]) go(options[chosen]);
  });
  useEffect(() => {
    const focusOnSlash = (event) => {
      if (event.key !== "/" || event.target.closest("input, textarea, dialog")) return;
      event.preventDefault();
      field.current.focus();
      field.current.select();
    };
    addEventListener("keydown", focusOnSlash);
    return () => removeEventListener("keydown", focusOnSlash);
  }, []);

  function type(value) {
    setText(value);
    setChosen(0);
    setEntered(false);
  }
  function press(event) {
    const step = { ArrowDown: 1, ArrowUp: options.length - 1 }[event.key];
    if (step !== undefined && options.length) setChosen((chosen + step) % options.length);
    else if (event.key === "Enter") setEntered(true);
    else if (event.key === "Escape") type("");
    else return;
    event.preventDefault();
  }

  const isShown = isOpen && Boolean(q);
  return html`<div class="search" role="search">
    <input id="search" ref=${field} value=${text} role="combobox" aria-label="Search" aria-controls="suggestions"
      aria-expanded=${isShown} aria-activedescendant=${isShown && options[chosen] ? `option-${chosen}` : null}
      placeholder="Search hosts, services, tenants, racks, decisions" enterkeyhint="go"
      autocomplete="off" autocapitalize="off" spellcheck=${false}
      onInput=${(event) => type(event.target.value)} onKeyDown=${press} onFocus=${() => setOpen(true)} onBlur=${() => setOpen(false)} />
    <kbd aria-hidden="true">/</kbd>
    <div id="suggestions" role="listbox" hidden=${!isShown} aria-busy=${!isCurrent} onMouseDown=${(event) => event.preventDefault()}>
      ${options.map((option, at) => html`
        <div id="option-${at}" class="row" role="option" aria-selected=${at === chosen} onClick=${() => go(option)}>
          <span class="grow"><strong>${option.target}</strong> <span class="quiet">${option.note}</span></span>
          <span class="quiet">${option.of}</span>
        </div>`)}
      ${!options.length && html`<p class="empty">${error ? `Cannot search: ${error.message}.` : isCurrent ? NO_MATCH : "Searching…"}</p>`}
    </div>
  </div>`;
}

export function Results({ query }) {
  const offset = offsetOf(query), poll = useSearch(query.q, offset, PAGE_ROWS);
  const row = ({ to, of, target, note }) => html`<${Row} key=${to} to=${to} title=${html`<strong>${target}</strong>`} note=${joined(of, note)} />`;
  return html`<${Heading} over="Search" title=${query.q ?? ""} />
    <${Card} id="list"><${Loaded} poll=${poll}>${({ first, rows, more }) => html`
      ${first.map(row)}<${Paged} rows=${rows.map(row)} offset=${offset} more=${more} ifEmpty=${NO_MATCH} />`}
    <//><//>`;
}
