// One decision: what came of it, its evidence, and the gate's checks.

import { Outcome } from "./actions.js";
import { actionPath } from "./api.js";
import { Card, Empty, Heading, Loaded } from "./parts.js";
import { Plot } from "./plot.js";
import { usePoll } from "./poll.js";
import { targetHref } from "./route.js";
import { html } from "./ui.js";
import { Votes } from "./votes.js";
import { Answers } from "./waiting.js";
import { clock, expiry, joined, number, pairs } from "./words.js";

// A decision never changes, so only its action is read again.
const load = (id) => async (read, last) =>
  !last ? read(`/v1/decisions/${encodeURIComponent(id)}/why`) : last.action ? { ...last, action: await read(actionPath(last.action.id)) } : last;

export const Decision = ({ query }) => html`<div id="decision"><${Loaded} poll=${usePoll(load(query.id), [], 1500)}>${(why) => html`
  <${Summary} ...${why} />
  <div class="columns even">
    <div>
      <${Card} title="Evidence">
        ${why.evidence.map((found) => html`<${Evidence} ...${found} decision=${why.decision} />`)}
        ${!why.evidence.length && html`<${Empty}>It rests on no symptom.<//>`}
        ${why.expired && html`<${Empty}>Some or all of its samples and votes are gone: they were older than retention_s.<//>`}
        ${why.policy === "today's" && html`<${Empty}>Thresholds and rules are today's: the policy of its time is not known.<//>`}
      <//>
      <${Card} title="The gate's checks"><div class="body">${why.checks.map(check)}</div><//>
    </div>
    <${Votes} ...${why} />
  </div>`}<//></div>`;

function Summary({ decision, action }) {
  const note = (text) => html`<p class="note">${text}</p>`;
  return html`
    <${Heading} over="Decision ${decision.number} · ${clock(decision.time)}" title="${decision.kind} ${decision.subject}">
      <${Outcome} decision=${decision} action=${action} />
    <//>
    <${Card} id="summary"><div class="row">
      <div class="grow">
        ${pairs(action?.params) && note(pairs(action.params))}
        <p>${decision.by}: ${decision.reason}</p>
        ${action?.abort && !action.finished && note(`To be aborted: ${action.abort}`)}
        ${action?.note && note(`${action.state === "cancelled" ? "It never ran" : "The action"}: ${action.note}`)}
        ${action?.state === "pending" && action.approve_by && note(expiry(action.approve_by))}
        <p class="quiet">${joined(action && `Action ${action.id}`,
          `slot ${decision.slot}, open for ${(decision.time - decision.opened).toFixed(1)} s`, `position ${number(decision.position)}`)}</p>
        <a class="onward" href=${targetHref(null, decision.subject)}>How ${decision.subject} is now</a>
      </div>
      ${action && html`<${Answers} action=${action} />`}
    </div><//>`;
}

function Evidence({ premise, signal, fires, clears, series, series_total, decision }) {
  const claim = premise.condition ? `${premise.condition} is ${premise.state}` : `${premise.deploy} was deployed`;
  const share = series_total > series.length ? `, ${series.length} of ${number(series_total)} series` : "";
  const lines = series.map((one) => ({ ...one, samples: one.samples.filter((sample) => sample.value !== null) }));
  const isPlotted = premise.condition && lines.some((line) => line.samples.length);
  return html`<figure class="body">
    <figcaption><strong>${claim}</strong> ${isPlotted && html`<span class="quiet">${signal}${share}</span>`}</figcaption>
    ${isPlotted ? html`<${Plot} ...${{ signal, fires, clears, lines }} from=${decision.opened} to=${decision.time} />`
      : html`<p class="quiet">Since position ${number(premise.since)}.</p>`}
  </figure>`;
}

const check = ({ name, passed, detail }) => html`<p class="check">
  <span role="img" data-state=${passed ? "done" : "failed"} aria-label=${passed ? "passed" : "failed"}>${passed ? "✓" : "✕"}</span>
  <span class="grow"><strong>${name}</strong> <span class="quiet">${detail}</span></span>
</p>`;
