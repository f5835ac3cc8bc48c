// What has become of an action. A decision to act does not say whether anything ran, or whether it helped.

import { Badge } from "./parts.js";
import { html } from "./ui.js";

const STATES = { pending: "not started", claimed: "running", unknown: "may have run", shadow: "shadow, not run" };
export const OUTCOMES = { helped: "helped", did_not_help: "did not help", unknown: "effect unknown" };

function stateOf({ state, approve_by, abort, note }) {
  if (state === "pending" && approve_by) return ["pending", "awaits approval"];
  if (state === "claimed" && abort) return ["pending", "aborting"];
  if (state === "cancelled" && note === "nobody approved it in time") return [state, "approval expired"];
  return [state, STATES[state]];
}

export function Outcome({ decision, action }) {
  const [state, words] = action ? stateOf(action) : [decision.outcome];
  const outcome = action?.state === "done" && action.outcome;
  return html`<span class="badges">
    <${Badge} state=${state}>${words}<//>
    ${outcome && html`<${Badge} state=${outcome === "unknown" ? "unjudged" : outcome}>${OUTCOMES[outcome]}<//>`}
  </span>`;
}
