// Each replica's vote on a decision, and its reasoning.

import { Badge, Card, Empty } from "./parts.js";
import { html } from "./ui.js";
import { number, pairs } from "./words.js";

const REPLICAS = ["r1", "r2", "r3", "r4", "r5"];

// All five of the group that owns the slot, then those of a second group that voted.
export function Votes({ votes, decision }) {
  if (decision.by !== "agent") return html`<${Card} title="Replicas"><${Empty}>A person's own action needs no votes.<//><//>`;
  const owner = decision.slot.replace(/\/[\d.]+(:.*)?$/s, "/");
  const names = new Map(REPLICAS.map((name) => [owner + name, name]));
  for (const { replica } of votes) names.set(replica, names.get(replica) ?? replica);
  const reasonedAhead = votes.some((vote) => decision.premises.some((premise) => vote.reasoned_at < premise.since));
  return html`<${Card} title="Replicas">
    ${[...names].map(([id, name]) => html`<${Replica} ...${{ id, name, votes, decision }} />`)}
    ${reasonedAhead && html`<${Empty}>Some began before the premises held, asking what to do if they did.<//>`}
  <//>`;
}

// The gate records only that an aye was not counted. This goes through its tests with what the decision does record.
function whyNotCounted(vote, voter, votes, decision) {
  const counted = votes.find((one) => one.counted);
  if (counted && counted.after !== vote.after) return "it did not know of the target's last action";
  if (decision.premises.some((one) => one.deploy && vote.reasoned_at < one.since)) return "it reasoned before the deploy";
  if (decision.premises.some((one) => voter.prefix < one.since)) return "its replica had yet to report that it had read the deciding evidence";
  const lag = `its replica's last report was ${number(decision.position - 1 - voter.prefix)} entries behind`;
  return pairs(vote.params) === pairs(decision.action.params) ? lag : `it proposed ${pairs(vote.params)}, and ${lag}`;
}

function Replica({ id, name, votes, decision }) {
  const [vote, voter] = [votes, [...decision.supporters, ...decision.others]].map((all) => all.find((one) => one.replica === id));
  if (!vote) {
    return html`<div class="row replica"><strong>${name}</strong>
      <span class="grow quiet">${voter ? `Its reasoning has expired. It concluded: ${voter.summary}` : "No vote before the decision."}</span>
    </div>`;
  }
  const isPassedOver = decision.outcome === "act" && vote.act && !vote.counted; // A no always counts.
  return html`<div class="row replica"><strong>${name}</strong>
    <div class="grow">
      ${vote.summary}
      ${isPassedOver && html`<p class="quiet">Not counted: ${whyNotCounted(vote, voter, votes, decision)}.</p>`}
      <details>
        <summary>Its reasoning, from position ${number(vote.reasoned_at)}</summary>
        <ol>${vote.trace.map((step) => html`<li>${step}</li>`)}</ol>
        <ul>${vote.lineage.map(({ claim, first, last }) => html`<li>${claim} (positions ${number(first)} to ${number(last)})</li>`)}</ul>
      </details>
    </div>
    <${Badge} state=${vote.act ? "for" : "against"} />
  </div>`;
}
