// The first page: the open incidents, what waits for a person, and then what the agent is doing.

import { OUTCOMES } from "./actions.js";
import { NewestDecisions } from "./decisions.js";
import { OpenIncidents } from "./incidents.js";
import { FirstRows } from "./lists.js";
import { Card, Heading, Loaded } from "./parts.js";
import { usePoll } from "./poll.js";
import { href } from "./route.js";
import { html, useShared } from "./ui.js";
import { number } from "./words.js";

function Outcomes() {
  const poll = usePoll((read) => read("/v1/outcomes"), [], 10000);
  const cell = (kind, outcome, count) => html`<td>${count ? html`<a href=${href("decisions", { kind, outcome })}>${number(count)}</a>` : 0}</td>`;
  return html`<${Card} id="outcomes" title="What came of actions"><${Loaded} poll=${poll}>${({ kinds }) => html`<table>
    <thead><tr><td />${Object.values(OUTCOMES).map((words) => html`<th scope="col">${words}</th>`)}</tr></thead>
    <tbody>${Object.entries(kinds).map(([kind, counts]) => html`
      <tr><th scope="row">${kind}</th>${Object.keys(OUTCOMES).map((outcome) => cell(kind, outcome, counts[outcome]))}</tr>`)}
    </tbody>
  </table>`}<//><//>`;
}

export function Home() {
  const { counts, decisions, incident_totals: incidents } = useShared().overview;
  const figures = [
    ["deciding", "Being decided", counts.open_slots],
    ["blocked", "Blocked", counts.blocked],
    ["unfinished", "Unfinished", counts.unfinished],
    ["in-force", counts.shadows ? `In force, and ${number(counts.shadows)} in shadow` : "In force", counts.in_force - counts.shadows],
    ["silent", "Silent series", counts.silent_series],
    ...(incidents.remembered && !incidents.open ? [["incidents", "Past incidents", incidents.remembered]] : []),
    ["decisions", "Decisions", decisions],
  ];
  return html`<div class="unseen"><${Heading} title="Now" /></div>
    <${OpenIncidents} />
    <${FirstRows} name="waiting" />
    <div id="figures">${figures.map(([view, name, count]) =>
      html`<a class="card" href=${href(view)}><strong>${number(count)}</strong>${name}</a>`)}</div>
    <div class="columns">
      <div><${FirstRows} name="pages" /><${NewestDecisions} /></div>
      <div><${FirstRows} name="holds" /><${FirstRows} name="in-force" /><${FirstRows} name="budgets" /><${Outcomes} /></div>
    </div>`;
}
