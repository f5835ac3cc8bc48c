// One decision: its evidence, the gate's checks, and each replica's reasoning.

import { isFinished, outcomeBadge, readAction } from "./actions.js";
import { get } from "./api.js";
import { badge, clock, html, number, quiet, show } from "./dom.js";
import { plot } from "./plot.js";

const REPLICAS = ["r1", "r2", "r3", "r4", "r5"];

let current = { number: null };

// Called at every poll. A decision never changes, so only an unfinished action is read again.
export async function showDecision(wanted) {
  if (current.number !== wanted) current = { number: wanted };
  const view = current;
  if (wanted && !view.loading) {
    view.loading = true;
    try {
      if (!view.why && !view.trouble) render(view);
      view.why ??= await get(`/v1/decisions/${wanted}/why`);
      const { action } = view.why.decision;
      view.action ??= view.why.action;
      if (action && !isFinished(view.action)) view.action = await readAction(action.id);
    } catch (error) {
      view.trouble = error.message;
    }
    view.loading = false;
  }
  if (view === current) render(view);
}

function render({ number: wanted, why, action, trouble }) {
  show("decision", [wanted, Boolean(why), action, trouble], () => {
    if (!wanted) return quiet("A decision's evidence and reasoning will be shown here.");
    if (!why) return quiet(trouble ?? `Reading decision ${wanted}…`);
    return [
      summary(why.decision, action),
      html("div", { class: "sides" },
        html("div", {},
          html("h3", {}, "Evidence"),
          why.evidence.length ? why.evidence.map((e) => evidence(e, why.decision)) : quiet("It rests on no symptom."),
          why.expired && quiet("Some or all of its samples and votes are gone: they were older than retention_s."),
          why.policy === "today's" && quiet("Thresholds and rules are today's: the policy of its time is not known."),
          html("h3", {}, "The gate's checks"),
          why.checks.map(check)),
        html("div", {},
          html("h3", {}, "Replicas"),
          replicas(why),
          why.votes.length ? quiet("Each replica has one vote: its newest answer.") : null,
          reasonedAhead(why) && quiet("Some began before the premises held, asking what to do if they did."))),
    ];
  });
}

function summary(decision, action) {
  const params = Object.entries(decision.action?.params ?? {}).map(([name, value]) => ` ${name} ${value}`);
  return [
    html("div", { class: "heading" },
      html("h2", { class: "name" }, `${decision.kind} ${decision.subject}`, html("span", { class: "quiet" }, params)),
      outcomeBadge(decision, action)),
    html("p", {}, `${decision.by}: ${decision.reason}`),
    action?.abort && !isFinished(action) && html("p", { class: "note" }, `To be aborted: ${action.abort}`),
    action?.note && html("p", { class: "note" }, `${action.state === "cancelled" ? "It never ran" : "The action"}: ${action.note}`),
    quiet([
      `Decision ${number(decision.number)}`,
      `${clock(decision.time)} UTC`,
      `slot ${decision.slot}, open for ${(decision.time - decision.opened).toFixed(1)} s`,
      `position ${number(decision.position)}`,
    ].join(" · ")),
  ];
}

function evidence(found, decision) {
  const { premise, series } = found;
  const claim = premise.condition ? `${premise.condition} is ${premise.state}` : `${premise.deploy} was deployed`;
  const share = found.series_total > series.length ? `, ${series.length} of ${number(found.series_total)} series` : "";
  const plotted = premise.condition && series.some((one) => one.samples.some((sample) => sample.value !== null));
  return html("figure", {},
    html("figcaption", {}, html("strong", {}, claim), plotted && html("span", { class: "quiet" }, ` ${found.signal}${share}`)),
    plotted ? plot(found, decision) : quiet(`Since position ${number(premise.since)}.`));
}

const reasonedAhead = ({ votes, decision }) =>
  votes.some((vote) => decision.premises.some((premise) => vote.reasoned_at < premise.since));

const check = ({ name, passed, detail }) =>
  html("div", { class: "check" },
    html("span", { "data-state": passed ? "done" : "failed", "aria-label": passed ? "passed" : "failed" }, passed ? "✓" : "✕"),
    html("span", { class: "name" }, html("strong", {}, name), " ", html("span", { class: "quiet" }, detail)));

// All five of the group that owns the slot, then those of a second group that voted.
function replicas({ votes, decision }) {
  if (decision.by !== "agent") return quiet("A person's own action needs no votes.");
  const owner = decision.slot.slice(0, decision.slot.lastIndexOf("/") + 1);
  const own = REPLICAS.map((name) => owner + name);
  return [
    ...REPLICAS.map((name) => replica(name, votes.find((vote) => vote.replica === owner + name), decision, owner)),
    ...votes.filter((vote) => !own.includes(vote.replica)).map((vote) => replica(vote.replica, vote, decision)),
  ];
}

function replica(name, vote, decision, owner = "") {
  if (!vote) {
    const voter = [...decision.supporters, ...decision.others].find((one) => one.replica === owner + name);
    const words = voter ? `Its reasoning has expired. It concluded: ${voter.summary}` : "No vote before the decision.";
    return html("article", { class: "replica silent" }, html("strong", {}, name), quiet(words));
  }
  // A no always counts. An aye does not if its replica lagged, or meant other parameters.
  const passedOver = decision.outcome === "act" && vote.act && !vote.counted;
  const basis = `${passedOver ? "Not counted. Reasoned" : "Reasoned"} from position ${number(vote.reasoned_at)}`;
  const belief = ({ claim, first, last }) => html("li", {}, `${claim} (positions ${number(first)} to ${number(last)})`);
  return html("article", { class: "replica", "data-state": vote.act ? "for" : "against" },
    html("div", { class: "heading" },
      html("strong", {}, name), html("span", { class: "name" }, vote.summary),
      badge(vote.act ? "for" : "against")),
    html("ol", {}, vote.trace.map((step) => html("li", {}, step))),
    html("details", {}, html("summary", {}, basis), html("ol", {}, vote.lineage.map(belief))));
}
