// A host, a service or a tenant: what the agent sees there, what it waits for, and what it has done.

import { Conditions } from "./conditions.js";
import { DecisionRows } from "./decisions.js";
import { HoldButton, holdRow } from "./holds.js";
import { GateRows } from "./lists.js";
import { Badge, Card, Empty, Heading, Loaded, Row } from "./parts.js";
import { usePoll } from "./poll.js";
import { href, targetHref } from "./route.js";
import { html, useEffect, useShared } from "./ui.js";
import { isWaiting, waitingRow } from "./waiting.js";

const POLL_MS = 2000;
const TIMELINE_ROWS = 10;
const PARENTS = { host: "rack", service: "tenant" };

export function Target({ view, query }) {
  const { id } = query, given = view === "target" ? null : view;
  const poll = usePoll((read) => read("/v1/why", { target: id, of: given }), [], POLL_MS);
  const isAbsent = poll.error?.status === 404, why = isAbsent ? null : poll.data, of = why?.of ?? given;
  // A link that gives no sort may fit several targets, and the search lists them all.
  useEffect(() => void (!given && poll.error?.status === 400 && location.replace(href("search", { q: id }))), [poll.error]);
  const waiting = why?.history.filter(isWaiting) ?? [];
  const ofOtherSorts = Object.keys(useShared().overview.controls.modes).filter((kind) => why && !(kind in why.actions));
  const timeline = html`<${Card} id="timeline" title="Timeline">
    <${DecisionRows} filter=${{ target: id }} query=${query} size=${TIMELINE_ROWS} without=${ofOtherSorts}
      ifEmpty="Nothing has been decided about it." />
  <//>`;
  return html`
    <${Heading} over=${of ?? "Target"} title=${id}>
      ${why && html`<${HoldButton} scope=${{ of, target: id }} name=${id} kinds=${Object.keys(why.actions)} />`}
    <//>
    ${isAbsent ? html`<p class="trouble">It is not in the inventory.</p>${timeline}` : html`<${Loaded} poll=${poll}>${() => html`
      <${Labels} ...${why} />
      ${waiting.length > 0 && html`<${Card} id="waiting" title="Waiting for a person">${waiting.map(waitingRow)}<//>`}
      ${why.holds.length > 0 && html`<${Card} id="holds">${why.holds.map(holdRow)}<//>`}
      <${Prospects} ...${why} />
      <div class="columns">
        <${Conditions} why=${why} />
        <div>
          ${timeline}
          <${Card} id="list" title=${of === "service" ? "Its hosts" : "Its services"}><${GateRows} name=${of} query=${query} /><//>
        </div>
      </div>`}
    <//>`}`;
}

const Labels = ({ of, labels }) => html`<p id="labels">${Object.entries(labels).filter(([name]) => name !== "id").map(([name, value]) =>
  name === PARENTS[of] ? html`<a class="label" href=${targetHref(name, value)}>${name}=${value}</a>` : html`<span class="label">${name}=${value}</span>`)}</p>`;

function Prospects({ actions }) {
  const { modes } = useShared().overview.controls;
  const row = ([kind, { state, rule, reason }]) => {
    const decision = /\(decision (\d+)\)$/.exec(reason)?.[1], mode = modes[kind]?.mode ?? "live";
    return html`<${Row} key=${kind} to=${decision && `#${decision}`} note=${rule ? `${rule}: ${reason}` : reason}
      title=${html`<strong>${kind}</strong> ${mode !== "live" && html`<span class="quiet">in ${mode} mode</span>`}`}><${Badge} state=${state} /><//>`;
  };
  return html`<${Card} id="prospects" title="What each action waits for">
    ${Object.keys(actions).length ? Object.entries(actions).map(row) : html`<${Empty}>The policy has no action for it.<//>`}
  <//>`;
}
