// The stop switch, and the page of modes and holds.

import { HoldButton } from "./holds.js";
import { OverviewRows } from "./lists.js";
import { Badge, Card, Heading, Row } from "./parts.js";
import { href } from "./route.js";
import { html, useShared, useState } from "./ui.js";
import { joined, signed, span } from "./words.js";

const MODES = { live: "It runs by itself", approve: "It waits for a person's approval", shadow: "It is decided, and never run" };

// The dialog stays open while stops come and go, so this reads them itself.
function OthersStops({ meant }) {
  const others = useShared().stops.filter(({ author }) => !meant.some((stop) => stop.author === author));
  return html`<p id="other-stops" role="status">${others.length > 0
    ? `Actions stay stopped for as long as someone else's stop stands. ${joined(...others.map(signed))}`
    : "No other stop stands, so actions start again."}</p>`;
}

// Resume needs the newest stop's position. A stop that is only remembered may have been lifted, so Stop is offered then.
// Each person's stop stands by itself, so Stop is also offered to whoever has none.
export function Switch() {
  const { may, me, order, stops, error } = useShared();
  const stop = stops.at(-1), isKnown = !error && stop?.prefix !== undefined;
  // A person lifts their own stop first. A team's token can lift no other.
  const isMine = ({ author }) => author === me.name;
  const own = stops.some(isMine);
  const meant = own ? stops.filter(isMine) : stops;
  const resume = () => order({
    title: `Lift ${meant.length > 1 ? `these ${meant.length} stops` : "this stop"}? ${joined(...meant.map(signed))}`,
    path: "/v1/resume",
    body: { prefix: stop.prefix, own },
    fields: html`<${OthersStops} meant=${meant} />`,
    shortfall: (answer) => (answer.stops.some(({ prefix }) => prefix > stop.prefix)
      ? `Actions are still stopped, by a newer order. ${joined(...answer.stops.map(signed))}`
      : !answer.stopped && meant.length < stops.length && "Actions have started again: the other stop had been lifted too."),
  });
  const halt = () => order({ title: "Stop all actions, fleet-wide?", path: "/v1/stop" });
  return may("operate") && html`<span id="switch">
    ${isKnown && (own || !me.scope) && html`<button class="primary" onClick=${resume}>Resume</button>`}
    ${!(isKnown && own) && html`<button class="danger" onClick=${halt}>Stop${isKnown ? " too" : html` all<span class="wide"> actions</span>`}</button>`}
  </span>`;
}

function ModeFields({ mode, expires_s }) {
  const [chosen, setChosen] = useState(mode);
  return html`
    <label>Mode <select name="mode" value=${chosen} onChange=${(event) => setChosen(event.target.value)}>
      ${Object.entries(MODES).map(([name, meaning]) => html`<option value=${name}>${name}: ${meaning.toLowerCase()}</option>`)}
    </select></label>
    ${chosen === "approve" && html`<label>Minutes that an approval may take
      <input name="minutes" type="number" step="any" min="0.02" required defaultValue=${(expires_s ?? 900) / 60} />
    </label>`}`;
}

function ModeRow({ kind, mode, expires_s, author, lacks }) {
  const { may, order, overview } = useShared();
  const change = () => order({
    title: `Change the mode of ${kind}, fleet-wide?`,
    path: "/v1/mode",
    body: { kind, prefix: overview.head },
    fields: html`<${ModeFields} mode=${mode} expires_s=${expires_s} />`,
    read: (values) => ({ mode: values.mode, ...(values.minutes && { expires_s: values.minutes * 60 }) }),
    shortfall: (answer) => answer.lacks && `It was taken, but ${kind} stays in shadow until the setting ${answer.lacks} is set.`,
  });
  return html`<${Row} to=${href("decisions", { kind })} title=${html`<strong>${kind}</strong>`}
    note=${joined(MODES[mode] + (expires_s ? `, for ${span(expires_s)}` : ""), lacks && `${lacks} is not set`, author && `set by ${author}`)}>
    <${Badge} state=${mode} />
    ${may("operate") && html`<button aria-label="Change the mode of ${kind}" onClick=${change}>Change…</button>`}
  <//>`;
}

export function Controls({ query }) {
  const { modes, stops } = useShared().overview.controls;
  return html`<${Heading} title="Controls"><${HoldButton} /><//>
    ${stops.length > 0 && html`<${Card} id="stops" title="All actions are stopped">
      ${stops.map((stop) => html`<p class="body">${signed(stop)}</p>`)}
    <//>`}
    <div id="controls" class="columns even">
      <${Card} id="holds" title="Holds"><${OverviewRows} name="holds" query=${query} /><//>
      <${Card} id="modes" title="Modes">
        ${Object.entries(modes).map(([kind, its]) => html`<${ModeRow} key=${kind} kind=${kind} ...${its} />`)}
      <//>
    </div>`;
}
