// What has become of actions. A decision to act does not say whether anything ran.

import { get } from "./api.js";
import { badge } from "./dom.js";

const UNFINISHED = ["pending", "claimed", "unknown"];
const WORDS = { pending: "not started", claimed: "running", unknown: "outcome unknown", shadow: "shadow, not run" };
const READS_PER_POLL = 20;

let known = new Map();

export const actionOf = (decision) => known.get(decision.action?.id)?.action;
export const isFinished = (action) => Boolean(action) && !UNFINISHED.includes(action.state);
export const readAction = (id) => get(`/v1/actions/${encodeURIComponent(id)}`);

// Follows these decisions' actions, and forgets the rest. Those that were read longest ago go first.
export async function followActions(decisions) {
  const ids = decisions.flatMap((decision) => decision.action?.id ?? []);
  known = new Map(ids.map((id) => [id, known.get(id) ?? { readAt: 0 }]));
  const due = [...known].filter(([, { action }]) => !isFinished(action)).sort(([, a], [, b]) => a.readAt - b.readAt);
  await Promise.allSettled(due.slice(0, READS_PER_POLL).map(async ([id, entry]) => {
    entry.readAt = performance.now();
    entry.action = await readAction(id);
  }));
}

export function outcomeBadge(decision, action) {
  if (!action) return badge(decision.outcome, decision.action ? "decided" : decision.outcome);
  if (action.approve_by !== null) return badge("pending", "awaits approval");
  if (action.state === "claimed" && action.abort) return badge("pending", "aborting");
  return badge(action.state, WORDS[action.state]);
}
