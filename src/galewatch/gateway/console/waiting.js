// Actions that wait for a person, and the buttons that answer them.

import { actionPath } from "./api.js";
import { named, Row } from "./parts.js";
import { actionHref } from "./route.js";
import { html, useShared } from "./ui.js";
import { expiry, joined, pairs } from "./words.js";

export const waitingTotal = ({ counts }) => counts.unknown + counts.awaiting_approval + counts.half_done + counts.departed;
export const isWaiting = (action) => action.state === "unknown" || (action.state === "pending" && action.approve_by !== null);

export const waitingIn = (overview) => [
  ...overview.unfinished.filter(isWaiting),
  ...overview.in_force.filter((one) => one.half_done).map((one) => ({ ...one, id: one.action, doubt: "Left half done" })),
  ...overview.departed.map((one) => ({ ...one, id: one.action, doubt: "Its target left the inventory" })),
];

const MEANINGS = {
  done: "That is “done”: it ran to its end, or you have finished it.",
  failed: "That is “failed”: it never ran, or you have undone all that it did. Its budget is freed, and nothing will undo it.",
};

const tooLateToCancel = ({ state }) => state === "cancelled" ? ""
  : state === "done" ? "Too late: it ran."
  : "Too late: it had started. It is being aborted, but the target may run it to its end.";

export function Answers({ action }) {
  const { may, order } = useShared();
  const what = [action.kind, "of", action.target, pairs(action.params)].join(" ").trim();
  const button = (label, title, verb, more, style) => html`<button class=${style} aria-label="${label}: ${what}"
    onClick=${() => order({ title, path: `${actionPath(action.id)}/${verb}`, ...more })}>${label}</button>`;
  const resolve = (label, title, state) => button(label, title, "resolve", { body: { state }, fields: html`<p>${MEANINGS[state]}</p>` });
  const buttons = action.doubt || action.state === "unknown" ? may("operate") && [
    resolve("It is done", `Record that ${what} has its whole effect?`, "done"),
    resolve("No effect is left", `Record that no effect of ${what} is left?`, "failed"),
  ] : action.state === "pending" ? may(isWaiting(action) ? "approve" : "operate") && [
    isWaiting(action) && button("Approve", `Approve ${what}?`, "approve", {}, "primary"),
    button("Cancel", `Cancel ${what}?`, "cancel", { shortfall: tooLateToCancel }),
  ] : action.state === "claimed" && !action.abort && may("operate")
    && button("Abort", `Abort ${what}? The target may still run it to its end.`, "cancel");
  return buttons && html`<div class="buttons">${buttons}</div>`;
}

export const waitingRow = (action) => html`
  <${Row} key=${action.id + action.doubt} to=${actionHref(action.id)} title=${named(action.kind, action.target)}
    note=${joined(pairs(action.params), action.doubt ?? (action.state === "unknown" ? "Nobody knows whether it ran" : expiry(action.approve_by)))}>
    <${Answers} action=${action} />
  <//>`;
