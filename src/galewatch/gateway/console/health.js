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
export const machineState = ({ down, problem }, error) => (error ? "unheard" : down ? "down" : problem ? "not ready" : "ready");

export function Machines() {
  const { overview, error } = useShared();
  return overview && html`<a id="machines" href=${href("cluster")}>${overview.machines.map((machine) =>
    html`<span class="machine" data-state=${machineState(machine, error)}>${machine.name}</span>`)}</a>`;
}

const banner = (state, ...text) => html`<p data-state=${state}>${text}</p>`;

export const Outage = ({ stops, isCutOff }) => html`
  ${stops.map((stop) => banner("down", html`<span class="clamped">${stop.author ?? "Someone"} stopped all actions${stop.reason ? `: ${stop.reason}` : "."}</span>`))}
  ${isCutOff && banner("down", "This machine is not ready. If the others say the same, nothing can be decided.",
    !stops.length && " It cannot tell whether actions have been stopped.")}`;

// The gravest come first, and machines with the same problem share a line, since a phone shows only a few.
export function Banners() {
  const { status, isAnswering, overview, stops, error } = useShared();
  const current = error ? null : overview;
  const unwell = current?.machines.filter((machine) => machine.problem).sort((a, b) => b.down - a.down) ?? [];
  const named = [...Map.groupBy(unwell, ({ problem }) => problem)].slice(0, UNWELL_NAMED);
  const unwellSites = Object.keys(status?.sites ?? {}).filter((name) => status.sites[name] === "source_unread");
  // The gateway answers and has no overview: it reaches no majority of the members, or too few gates.
  const isCutOff = error && (isAnswering || error.status) && status?.ready === false;
  return html`<div id="banners" role="alert">
    <${Outage} stops=${stops} isCutOff=${isCutOff} />
    ${error && banner("down", `This page is out of date: ${error.message}. Trying again; any other machine serves it too.`)}
    ${current?.cannot_decide && banner("down", `Nothing can be decided: ${current.cannot_decide}.`)}
    ${named.map(([problem, machines]) => banner(machineState(machines[0]),
      html`<span class="clamped">${machines.map(({ name }) => name).join(", ")}: ${problem}</span>`))}
    ${unwell.length > named.flatMap(([, machines]) => machines).length && banner("not ready", html`<a href=${href("cluster")}>${number(unwell.length)} machines are unwell.</a>`)}
    ${unwellSites.length > 0 && banner("not ready", html`<a href=${href("cluster")}>${unwellSites.length > UNWELL_NAMED
      ? `${number(unwellSites.length)} sites are` : `${unwellSites.join(", ")}:`} not being read.</a>`)}
    ${overview?.controls.actuator === false && banner("shadow", "Shadow mode: there is no actuator, so nothing is executed.")}
  </div>`;
}
