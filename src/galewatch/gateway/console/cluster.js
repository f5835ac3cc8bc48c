// Galewatch's own machines, the sites, and the doctor's checks.

import { get } from "./api.js";
import { machineState } from "./health.js";
import { Badge, Card, Empty, Heading, Row } from "./parts.js";
import { offsetOf } from "./route.js";
import { Sites } from "./sites.js";
import { html, useShared, useState } from "./ui.js";
import { clock, joined, number } from "./words.js";

// The checks make every machine probe the actuators, so they run only when a person asks.
function Doctor() {
  const [{ checks, at, error, isRunning }, setState] = useState({});
  function run() {
    if (isRunning) return;
    setState({ isRunning: true });
    get("/v1/doctor").then((found) => setState({ ...found, at: Date.now() / 1000 }), (failure) => setState({ error: failure }));
  }
  return html`<${Card} id="doctor" title="Doctor"
    aside=${html`<button aria-disabled=${Boolean(isRunning)} onClick=${run}>${isRunning ? "Checking…" : "Run the checks"}</button>`}>
    ${checks?.map(({ name, ok, detail }) => html`<${Row} title=${html`<strong>${name}</strong>`} note=${detail}>
      <${Badge} state=${ok ? "done" : "failed"}>${ok ? "ok" : "not ok"}<//>
    <//>`)}
    ${error && html`<p class="trouble">The checks did not run: ${error.message}.</p>`}
    <${Empty}>${at ? `As of ${clock(at)}.` : "Checks signals, actuators, paging and tokens. It sends no action or page."}<//>
  <//>`;
}

export function Cluster({ query }) {
  const { overview, status, error } = useShared();
  return html`<${Heading} title="Cluster"><span class="quiet">The log is at position ${number(status.head)}</span><//>
    <div class="columns even">
      <${Card} id="list" title="Machines">${overview.machines.map((machine) => html`
        <${Row} key=${machine.name} title=${html`<strong>${machine.name}</strong>`}
          note=${joined(machine.name === status.leader && "leader", `${number(machine.groups)} ${machine.groups === 1 ? "replica" : "replicas"}`, machine.problem)}>
          <${Badge} state=${machineState(machine, error)}>${!error && machine.problem && !machine.down ? "warning" : null}<//>
        <//>`)}
      <//>
      <${Doctor} />
      <${Sites} offset=${offsetOf(query)} />
    </div>`;
}
