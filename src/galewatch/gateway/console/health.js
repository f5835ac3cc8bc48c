// Whether the cluster, and this page's view of it, can be trusted.

import { Badge } from "./parts.js";
import { href } from "./route.js";
import { html, useShared } from "./ui.js";
import { number } from "./words.js";

const UNWELL_NAMED = 3;

export function Health({ status, error }) {
  const [state, words] = !status ? ["down", "no answer"]
    : !status.ready ? ["not ready", `${status.node} is not ready`]
    : error ? ["down", `${status.node} is out of touch`] : ["ready", `${status.node} is ready`];
  return html`<span id="health" role="status">${(status || error) && html`<${Badge} state=${state}>${words}<//>`}</span>`;
}

// No machine is green on a page that is out of date.
export const machineState = ({ problem }, error) => (error ? "unheard" : problem ? "down" : "ready");

export function Machines() {
  const { overview, error } = useShared();
  return overview && html`<a id="machines" href=${href("cluster")}>${overview.machines.map((machine) =>
    html`<span class="machine" data-state=${machineState(machine, error)}>${machine.name}</span>`)}</a>`;
}

export function Banners() {
  const { status, isAnswering, overview, stop, error } = useShared();
  const current = error ? null : overview;
  const unwell = current?.machines.filter((machine) => machine.problem) ?? [];
  // The gateway answers and has no overview: it reaches no majority of the members, or too few gates.
  const isCutOff = error && (isAnswering || error.status) && status?.ready === false;
  const banner = (state, ...text) => html`<p data-state=${state}>${text}</p>`;
  return html`<div id="banners" role="alert">
    ${error && banner("down", `This page is out of date: ${error.message}. Trying again; any other machine serves it too.`)}
    ${isCutOff && banner("down", "If the other machines say the same, nothing can be decided.",
      !stop && " This one cannot tell whether actions have been stopped.")}
    ${current?.cannot_decide && banner("down", `Nothing can be decided: ${current.cannot_decide}.`)}
    ${stop && html`<p data-state="down"><span class="clamped">${stop.author ?? "Someone"} stopped all actions${stop.reason ? `: ${stop.reason}` : "."}</span></p>`}
    ${unwell.slice(0, UNWELL_NAMED).map(({ name, problem }) => banner("not ready", `${name}: ${problem}`))}
    ${unwell.length > UNWELL_NAMED && banner("not ready", html`<a href=${href("cluster")}>${number(unwell.length)} machines are unwell.</a>`)}
    ${overview?.controls.actuator === false && banner("shadow", "Shadow mode: there is no actuator, so nothing is executed.")}
  </div>`;
}
