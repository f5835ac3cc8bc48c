// The list behind each count, page and rack.

import { Outcome } from "./actions.js";
import { HoldButton, holdRow, inRack } from "./holds.js";
import { incidentRow } from "./incidents.js";
import { Badge, Card, Empty, Heading, Loaded, named, PAGE_ROWS, Paged, Row } from "./parts.js";
import { usePoll } from "./poll.js";
import { actionHref, href, offsetOf, targetHref } from "./route.js";
import { html, useShared } from "./ui.js";
import { Answers, waitingIn, waitingRow, waitingTotal } from "./waiting.js";
import { clock, joined, number, pairs } from "./words.js";

const FIRST_ROWS = 5;
const POLL_MS = 5000;
const TONES = { failing: "firing", blocked: "blocked", "awaits approval": "pending", halted: "failed" };

const unfinishedRow = (action) => html`
  <${Row} key=${action.id} to=${actionHref(action.id)} title=${named(action.kind, action.target)} note=${joined(pairs(action.params), action.note)}>
    <${Outcome} action=${action} /><${Answers} action=${action} />
  <//>`;

const forceRow = ({ action, kind, target, by, shadow, half_done }) => html`
  <${Row} key=${action} to=${actionHref(action)} title=${named(kind, target)}>
    ${shadow ? html`<${Badge} state="shadow">shadow, not run<//>`
      : half_done ? html`<${Badge} state="failed">half done<//>` : html`<span class="quiet">${by}</span>`}
  <//>`;

function budgetRow({ rule, scope, used, limit }) {
  const rack = scope.startsWith("rack ") && scope.slice("rack ".length);
  return html`<${Row} key=${rule + scope} to=${rack ? targetHref("rack", rack) : href("in-force")} title=${rack ? scope : rule} note=${rack && rule}>
    <meter value=${used} max=${limit} data-state=${used < limit ? "claimed" : "blocked"} aria-label=${rule} />
    <span class="quiet share">${number(used)} of ${number(limit)}</span>
  <//>`;
}

const PageState = ({ resolved, delivered }) => resolved ? html`<${Badge} state="resolved" />`
  : delivered ? html`<${Badge} state="failed">open<//>` : html`<${Badge} state="pending">undelivered<//>`;

const pageRow = (page) => html`
  <${Row} key=${page.key} to=${href("page", { id: page.key })} title=${page.summary} note=${clock(page.time)}><${PageState} ...${page} /><//>`;

// The overview has the first rows of each of these. `from` gives them, and how many there are in all.
const IN_OVERVIEW = {
  waiting: { title: "Waiting for a person", ifEmpty: "Nothing needs an answer.", row: waitingRow, from: (o) => [waitingIn(o), waitingTotal(o)] },
  pages: { title: "Pages", ifEmpty: "None in the last hour.", row: pageRow, from: (o) => [o.pages, o.counts.pages] },
  unfinished: { title: "Unfinished actions", ifEmpty: "None.", row: unfinishedRow, from: (o) => [o.unfinished, o.counts.unfinished] },
  "in-force": { title: "In force", ifEmpty: "Nothing.", row: forceRow, from: (o) => [o.in_force, o.counts.in_force] },
  budgets: { title: "Fullest budgets", ifEmpty: "None is in use.", row: budgetRow, from: (o) => [o.budgets, o.budgets_in_use] },
  holds: { title: "Holds", ifEmpty: "Nothing is held.", row: holdRow, from: (o) => [o.controls.holds, o.controls.holds.length] },
};

// These are read a page at a time.
const IN_GATE = { deciding: "Being decided", blocked: "Blocked", silent: "Silent series" };

export function FirstRows({ name }) {
  const { title, ifEmpty, row, from } = IN_OVERVIEW[name], [items, total] = from(useShared().overview);
  return html`<${Card} id=${name} title=${title} total=${total} all=${href(name)}>
    ${total ? items.slice(0, FIRST_ROWS).map(row) : html`<${Empty}>${ifEmpty}<//>`}
  <//>`;
}

export function OverviewRows({ name, query }) {
  const { overview, isCurrent } = useShared();
  const { ifEmpty, row, from } = IN_OVERVIEW[name], [items, total] = from(overview), offset = offsetOf(query);
  if (!isCurrent && items.length <= offset) return html`<${Empty}>Reading…<//>`;
  return html`<${Paged} rows=${items.slice(offset, offset + PAGE_ROWS).map(row)} offset=${offset} total=${total} ifEmpty=${ifEmpty} />`;
}

export function GateRows({ name, query, ifEmpty = "None." }) {
  const { id } = query, wanted = offsetOf(query);
  const poll = usePoll(async (read) =>
    ({ offset: wanted, ...(await read(`/v1/lists/${name}`, { id, offset: wanted, limit: PAGE_ROWS })) }), [name, id, wanted], POLL_MS);
  const row = ({ of, target, note, state }) => html`
    <${Row} to=${targetHref(of, target)} title=${html`<strong>${target}</strong>`} note=${state && note}>
      ${state ? html`<${Badge} state=${TONES[state]}>${state}<//>` : html`<span class="quiet">${note}</span>`}
    <//>`;
  return html`<${Loaded} poll=${poll}>${({ rows, total, offset }) =>
    html`<${Paged} rows=${rows.map(row)} offset=${offset} total=${total} ifEmpty=${ifEmpty} />`}<//>`;
}

const List = ({ view, query }) => html`<${Heading} title=${IN_GATE[view] ?? IN_OVERVIEW[view].title} />
  <${Card} id="list"><${view in IN_GATE ? GateRows : OverviewRows} name=${view} query=${query} /><//>`;

export const LIST_VIEWS = Object.fromEntries(Object.keys({ ...IN_OVERVIEW, ...IN_GATE }).map((name) => [name, List]));

export function Rack({ query }) {
  const { id } = query, matchers = [`rack=${id}`, ...inRack(id).select];
  const holds = useShared().overview.controls.holds.filter(({ select }) => select?.some((one) => matchers.includes(one)));
  const { data: incidents = [] } = usePoll((read) => read("/v1/incidents", { rack: id, limit: 1 }), [id], POLL_MS);
  return html`<${Heading} over="Rack" title=${id}><${HoldButton} scope=${inRack(id)} name="every host in rack ${id}" /><//>
    ${incidents.length > 0 && html`<${Card} id=${incidents[0].closed ? "past" : "incidents"}>${incidents.map(incidentRow)}<//>`}
    ${holds.length > 0 && html`<${Card} id="holds">${holds.map(holdRow)}<//>`}
    <${Card} id="list" title="Hosts"><${GateRows} name="rack" query=${query} ifEmpty="No host is in this rack." /><//>`;
}

export function Page({ query }) {
  const poll = usePoll((read) => read("/v1/page", { key: query.id }), [], POLL_MS);
  const links = { action: actionHref, target: (id) => targetHref(null, id), signal: () => href("silent") };
  Object.assign(links, { incident: (id) => href("incident", { id }), rack: (id) => targetHref("rack", id), runbook_url: (url) => url });
  const detail = ([name, value]) => html`<${Row} note=${name}
    title=${Object.hasOwn(links, name) ? html`<a class="cover onward" href=${links[name](value)}>${value}</a>` : value} />`;
  return html`<${Loaded} poll=${poll}>${({ details: { targets, ...details }, ...page }) => html`
    <${Heading} over="Page · ${clock(page.time)}" title=${page.key}><${PageState} ...${page} /><//>
    <${Card} id="page"><p class="body">${page.summary}</p>${Object.entries(details).map(detail)}<//>
    ${!details.incident && (targets || details.target) && html`<${Card} id="list" title="Targets that keep it open"><${GateRows} name="page" query=${query} ifEmpty="None." /><//>`}`}
  <//>`;
}
