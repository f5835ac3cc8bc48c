// Incidents: how many hosts are failing and where, what has been done, and the orders that cover them all.

import { among, HoldButton, holdRow } from "./holds.js";
import { GateRows } from "./lists.js";
import { Badge, Card, Heading, Loaded, PAGE_ROWS, Paged, Row } from "./parts.js";
import { usePoll } from "./poll.js";
import { href, offsetOf, targetHref } from "./route.js";
import { html, useShared } from "./ui.js";
import { ago, clock, counted, joined, number } from "./words.js";

const FIRST_ROWS = 3;
const POLL_MS = 2000;

const each = (counts, words) => Object.entries(counts).map(([name, count]) => `${number(count)}\u00a0${words} ${name}`);
const failing = (incident) => `${number(incident.failing)} of ${counted(incident.of, "host")} failing`;
const fates = (incident) => [
  ...each(incident.acted_by_kind, "under"),
  ...each(incident.awaiting_by_kind, "awaiting approval of"),
  ...each(incident.halted_by_kind, "halted after"),
  ...each(incident.blocked, "blocked by"),
  ...(incident.held ? [] : incident.held_in_part ?? []).map((part) => `held only ${part}`),
];

const State = ({ state, held, held_in_part = [] }) => html`<span class="badges">
  ${held ? html`<${Badge} state="held">on hold<//>` : held_in_part.length > 0 && html`<${Badge} state="blocked">partly held<//>`}<${Badge} state=${state === "open" ? "failed" : state}>${state}<//>
</span>`;

export const incidentRow = (incident) => html`
  <${Row} key=${incident.id} to=${href("incident", { id: incident.id })}
    title=${html`<strong>Rack ${incident.scope.rack}</strong>: ${failing(incident)}`}
    note=${joined(`Incident ${incident.id}`, incident.closed && `closed ${ago(incident.closed)}`, ...fates(incident))}>
    ${(incident.held || incident.held_in_part?.length > 0 || incident.closed) && html`<${State} ...${incident} />`}
  <//>`;

// It comes first on the first page, and only while an incident is open.
export function OpenIncidents() {
  const { incidents, incident_totals: totals } = useShared().overview;
  const figures = [
    ["acted on", totals.acted, "in_force"],
    ["awaiting approval", totals.awaiting_approval, "pending"],
    ...Object.entries(totals.blocked).map(([rule, count]) => [`blocked by ${rule}`, count, "blocked"]),
  ];
  return totals.open > 0 && html`
    <${Card} id="incidents" title="${counted(totals.failing, "host")} failing in ${counted(totals.open, "rack")}"
      total=${totals.remembered} all=${href("incidents")}>
      <p class="tally">${figures.map(([words, count, state]) =>
        html`<span data-state=${count ? state : "none"}><strong>${number(count)}</strong> ${words}</span>`)}</p>
      ${incidents.slice(0, Math.min(FIRST_ROWS, totals.open)).map(incidentRow)}
      ${totals.open > FIRST_ROWS && html`<${Row} to=${href("incidents")} title=${counted(totals.open - FIRST_ROWS, "more rack")} />`}
    <//>`;
}

export function Incidents({ query }) {
  const { incidents, incident_totals: totals } = useShared().overview, offset = offsetOf(query);
  return html`<${Heading} title="Incidents"><span class="quiet">${number(totals.open)} open</span><//>
    <${Card} id="list"><${Paged} rows=${incidents.slice(offset, offset + PAGE_ROWS).map(incidentRow)} offset=${offset}
      total=${totals.remembered} ifEmpty="None. One opens when five hosts of a rack are failing." /><//>`;
}

// The order names the prefix that the page showed, so it covers nothing that has begun to wait since.
function OrderButton({ incident: { id, prefix }, verb, label, kind, count, style }) {
  const { me, order } = useShared();
  const open = () => order({
    title: `${label} ${kind} for the members of incident ${id}${among(me.scope)}?`,
    path: `/v1/incidents/${id}/${verb}`,
    body: { kind, prefix },
    fields: html`<label>At most so many of the ${number(count)}, the oldest first
      <input name="at_most" type="number" min="1" step="1" required autofocus defaultValue=${count} /></label>`,
    read: (values) => ({ at_most: Number(values.at_most) }),
    shortfall: ({ covered, left }) => (covered
      ? me.scope && covered + left < count && `It covered ${number(covered)} of the ${number(count)}. The rest are not yours, or no longer wait.`
      : "It covered nothing: no member that you may order is waiting for it any longer."),
  });
  return html`<button class=${style} aria-label="${label} ${kind}" onClick=${open}>${label}…</button>`;
}

function Fates({ incident }) {
  const { may } = useShared();
  const button = (verb, label, kind, count, style) => html`<${OrderButton} ...${{ incident, verb, label, kind, count, style }} />`;
  const rows = (counts, words, buttons) => Object.entries(counts).map(([name, count]) => html`
    <${Row} key=${words + name} title=${html`<strong>${number(count)}</strong> ${words} ${name}`}>
      ${buttons && html`<div class="buttons">${buttons(name, count)}</div>`}
    <//>`);
  return html`<${Card} id="incident" title=${failing(incident)}
    aside=${incident.services > 0 && html`<span class="quiet">and ${counted(incident.services, "service")}</span>`}>
    ${rows(incident.awaiting_by_kind, "awaiting approval of", may("approve") && ((kind, count) =>
      [button("approve", "Approve", kind, count, "primary"), button("cancel", "Cancel", kind, count)]))}
    ${rows(incident.halted_by_kind, "halted after", may("operate") && ((kind, count) => button("retry", "Retry", kind, count)))}
    ${rows(incident.blocked, "blocked by")}
    ${rows(incident.acted_by_kind, "under")}
    <${Row} to=${targetHref("rack", incident.scope.rack)} title=${html`<span class="onward">Every host in the rack</span>`} />
  <//>`;
}

export function Incident({ query }) {
  const poll = usePoll((read) => read(`/v1/incidents/${encodeURIComponent(query.id)}`, { members: "0" }), [], POLL_MS);
  const holds = useShared().overview.controls.holds.filter(({ incident }) => String(incident) === query.id);
  return html`<${Loaded} poll=${poll}>${(incident) => html`
    <${Heading} title="Rack ${incident.scope.rack}"
      over=${joined(`Incident ${incident.id}`, incident.closed ? `closed ${clock(incident.closed)}` : `opened ${clock(incident.opened)}`)}>
      <${State} state=${incident.state} />
      <${HoldButton} scope=${{ incident: incident.id }} name="the members of incident ${incident.id}, and later ones" />
    <//>
    ${holds.length > 0 && html`<${Card} id="holds">${holds.map(holdRow)}<//>`}
    <${Fates} incident=${incident} />
    <${Card} id="list" title="Members"><${GateRows} name="incident" query=${query} /><//>`}
  <//>`;
}
