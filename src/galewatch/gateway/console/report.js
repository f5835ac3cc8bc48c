// What the agent did and what it would have done, for each kind of action.

import { Badge, Card, Heading, Loaded } from "./parts.js";
import { usePoll } from "./poll.js";
import { changeQuery, href } from "./route.js";
import { html, useShared } from "./ui.js";
import { joined, number, SINCE, span } from "./words.js";

const POLL_MS = 10000;
const COUNTS = { ran: "ran", helped: "helped", vetoed: "vetoed", shadowed: "shadowed", cleared_by_itself: "cleared by itself", blocked: "blocked" };

function Kind({ kind, counts }) {
  const set = useShared().overview.controls.modes[kind];
  const { with: acted, without } = counts.recovery_s;
  const recovery = joined(acted !== null && `${span(acted)} with it`, without !== null && `${span(without)} with no action`);
  const selectors = joined(...(set?.selectors ?? []).map(({ mode, select }) => `${mode} for ${select.join(", ")}`));
  return html`<${Card} title=${html`<a href=${href("decisions", { kind })}>${kind}</a>`} data-kind=${kind}
    aside=${set ? html`<${Badge} state=${set.mode} />` : html`<span class="quiet">no longer in the policy</span>`}>
    <div class="counts body">${Object.entries(COUNTS).map(([name, words]) => html`
      <p class="quiet" data-count=${name}><strong>${number(counts[name])}</strong> ${words}</p>`)}</div>
    ${recovery && html`<p class="body recovery">Median recovery: ${recovery}</p>`}
    ${selectors && html`<p class="body quiet">${selectors}</p>`}
  <//>`;
}

export function Report({ query: { since = "7d" } }) {
  const poll = usePoll((read) => read("/v1/report", { since }), [since], POLL_MS);
  return html`<${Heading} title="Report" />
    <div class="filters"><label>When <select id="since" value=${since} onChange=${(event) => changeQuery({ since: event.target.value })}>
      ${Object.entries({ ...SINCE, "30d": "The last 30 days", "3650d": "Ever" }).map(([value, words]) => html`<option value=${value}>${words}</option>`)}
    </select></label></div>
    <${Loaded} poll=${poll}>${({ kinds }) => html`<div id="report" class="columns even">
      ${Object.entries(kinds).map(([kind, counts]) => html`<${Kind} key=${kind} kind=${kind} counts=${counts} />`)}
    </div>`}<//>
    <p class="quiet">Only the agent's own actions count. A shadow cleared by itself if its symptom went with no real action on that target.</p>`;
}
