// Lists of decisions. The gateway applies the filters, so they cover every decision ever made.

import { Outcome, OUTCOMES } from "./actions.js";
import { actionPath } from "./api.js";
import { Card, Empty, Heading, Loaded, named, PAGE_ROWS, Pager, Row } from "./parts.js";
import { usePoll } from "./poll.js";
import { changeQuery, href } from "./route.js";
import { html, useLayoutEffect, useRef, useShared } from "./ui.js";
import { clock, joined, number, pairs, SINCE, spaced } from "./words.js";

const POLL_MS = 2000;
const NEWEST_ROWS = 8;
const DECIDED = ["act", "no_action", "blocked", "escalated", "merged"];

function DecisionRow({ decision }) {
  const { action, action_state: state, action_outcome: outcome } = decision;
  // Only the action itself says whether it awaits approval, or why it was cancelled. The latter never changes.
  const { data } = usePoll((read, last) =>
    state === "pending" || (state === "cancelled" && !last) ? read(actionPath(action.id)) : last, [state], 5 * POLL_MS);
  const note = joined(clock(decision.time), pairs(action?.params), decision.by !== "agent" && decision.by, decision.reason);
  return html`<${Row} to="#${decision.number}" title=${named(decision.kind, decision.subject)} note=${html`<span class="clamped">${note}</span>`}>
    <${Outcome} decision=${decision} action=${state && { ...data, state, outcome }} />
  <//>`;
}

const rowsOf = (decisions) => decisions.map((decision) => html`<${DecisionRow} key=${decision.number} decision=${decision} />`);

// The newest first. A page lies just `before` or just `after` a number, so it holds still as decisions arrive.
// It asks for one more than it shows, to learn whether the list goes on.
function usePage(filter, { before, after }, size) {
  return usePoll(async (read) => {
    const found = await read("/v1/decisions", { ...filter, before, after, actions: 1, order: !after && "newest", limit: size + 1 });
    const rows = found.slice(0, size), goesOn = found.length > size;
    return after ? { rows: rows.reverse(), hasNewer: goesOn, hasOlder: after !== "0" } : { rows, hasNewer: Boolean(before), hasOlder: goesOn };
  }, [filter, before, after], POLL_MS);
}

// `without` names kinds to leave out. The gateway filters by id alone, which a host may share with a tenant.
export function DecisionRows({ filter, query, size = PAGE_ROWS, without = [], ifEmpty }) {
  return html`<${Loaded} poll=${usePage(filter, query, size)}>${({ rows, hasNewer, hasOlder }) => {
    const shown = rows.filter(({ kind }) => !without.includes(kind));
    if (!shown.length && !hasNewer && !hasOlder) return html`<${Empty}>${ifEmpty}<//>`;
    const steps = {
      Newest: (hasNewer || query.after) && { before: null, after: null },
      Newer: hasNewer && rows[0] && { before: null, after: rows[0].number },
      Older: hasOlder && rows[0] && { before: rows.at(-1).number, after: null },
      Oldest: hasOlder && { before: null, after: "0" },
    };
    const extent = !shown.length ? "None here." : !hasNewer && !hasOlder ? `All ${shown.length}.`
      : `Numbers ${number(rows[0].number)} to ${number(rows.at(-1).number)}`;
    return html`${rowsOf(shown)}<${Pager} extent=${extent} steps=${steps} />`;
  }}<//>`;
}

export const NewestDecisions = () => html`
  <${Card} id="decisions" title="Newest decisions" total=${useShared().overview.decisions} all=${href("decisions")}>
    <${Loaded} poll=${usePage({}, {}, NEWEST_ROWS)}>${({ rows }) => (rows.length ? rowsOf(rows) : html`<${Empty}>None yet.<//>`)}<//>
  <//>`;

export function Decisions({ query }) {
  const { overview } = useShared(), { target, kind, outcome, since } = query, field = useRef();
  useLayoutEffect(() => void (field.current.value = target ?? ""), [target]);
  const ifEmpty = html`No decision matches.${target && html` The target must be an exact id. <a href=${href("search", { q: target })}>Search for ${target}</a>`}`;
  const choose = ({ target: { name, value } }) => changeQuery({ [name]: value.trim(), before: null, after: null });
  const choice = (name, label, all, options) => html`<label>${label}
    <select id=${name} name=${name} value=${query[name] ?? ""} onChange=${choose}>
      <option value="">${all}</option>
      ${options.map(([value, words]) => html`<option value=${value}>${words}</option>`)}
      ${query[name] && !options.some(([value]) => value === query[name]) && html`<option>${query[name]}</option>`}
    </select></label>`;
  return html`<${Heading} title="Decisions">${!(target || kind || outcome || since) && html`<span class="quiet">${number(overview.decisions)} in all</span>`}<//>
    <div class="filters">
      <label>Target <input id="target" name="target" ref=${field} placeholder="Any, or a whole id" autocapitalize="off" onChange=${choose} /></label>
      ${choice("kind", "Kind", "Any", Object.keys(overview.controls.modes).map((name) => [name, name]))}
      ${choice("outcome", "Outcome", "Any", [...DECIDED.map((name) => [name, spaced(name)]), ...Object.entries(OUTCOMES)])}
      ${choice("since", "When", "Ever", Object.entries(SINCE))}
    </div>
    <${Card} id="decisions"><${DecisionRows} filter=${{ target, kind, outcome, since }} query=${query} ifEmpty=${ifEmpty} /><//>`;
}
