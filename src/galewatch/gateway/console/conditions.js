// A target's conditions, each with its live samples against its thresholds.

import { Badge, Card, Empty, Row } from "./parts.js";
import { Plot, seriesName } from "./plot.js";
import { targetHref } from "./route.js";
import { seriesKey, useSamples } from "./samples.js";
import { html } from "./ui.js";
import { ago, joined, short, span, threshold } from "./words.js";

const LINES_MAX = 8;
const SERIES_GIVEN_MAX = 64;
const WORST_FIRST = ["firing", "unknown", "pending", "clear", "never"];

const meets = ({ above, below }, value) => (above === null ? value < below : value > above);
const badge = (state) => html`<${Badge} state=${state}>${state === "never" ? "no samples" : state}<//>`;

function inWords({ any, signal, silent_for_s, fires, samples, out_of, for_s }, worst) {
  if (any.length) return `Fires while any of ${any.join(", ")} does.`;
  if (silent_for_s) return `Fires when ${signal} has been silent for ${span(silent_for_s)}.`;
  const run = out_of ? `${samples} of the last ${out_of} samples` : samples === 1 ? "one sample" : `${samples} samples in a row`;
  return `Fires when ${signal} is ${threshold(worst?.fires ?? fires)} in ${run}${for_s ? `, over at least ${span(for_s)}` : ""}.`;
}

// One for each signal and pair of thresholds among the worst series. Overrides and `any` can make that several.
function plots(series, samples, { history }) {
  const groups = new Map();
  for (const one of new Map(series.filter(({ fires }) => fires).slice(0, LINES_MAX).map((its) => [seriesKey(its), its])).values()) {
    const { signal, fires, clears } = one, key = JSON.stringify([signal, fires, clears]);
    const leads = ({ value }) => (meets(fires, value) ? "firing" : meets(clears, value) ? "clear" : null);
    if (!groups.has(key)) groups.set(key, { signal, fires, clears, lines: [] });
    groups.get(key).lines.push({ ...one, samples: samples.of(one).map((sample) => ({ ...sample, leads: leads(sample) })) });
  }
  const actions = history.filter(({ state }) => state === "done");
  return [...groups.values()].map((group) => html`<${Plot} ...${group} actions=${actions} to=${Date.now() / 1000} />`);
}

function Condition({ name, state, series, declared, why, samples }) {
  const isShownByMembers = declared.any.length > 0 && declared.any.every((member) => member in why.conditions);
  const other = why.of === "service" ? "host" : "service";
  const rows = series.map((one) => html`
    <${Row} to=${one[other] && targetHref(other, one[other])} title=${seriesName(one) || why.target}>
      <span class="quiet">${joined(declared.any.length && one.signal, one.value !== null && short(one.value), one.ts && ago(one.ts))}</span>${badge(one.state)}
    <//>`);
  const count = series.length < SERIES_GIVEN_MAX ? `All ${series.length} series` : `The worst ${series.length} series`;
  return html`<${Card} title=${name} aside=${badge(state)}>
    <div class="body"><p class="quiet">${inWords(declared, series[0])}</p>${!isShownByMembers && plots(series, samples, why)}</div>
    ${series.length <= 3 ? rows : html`<details>
      <summary class="body">${count}${series.length > LINES_MAX && `, of which the first ${LINES_MAX} are plotted`}</summary>${rows}
    </details>`}
  <//>`;
}

export function Conditions({ why }) {
  const samples = useSamples(why);
  const conditions = Object.entries(why.conditions).sort(([, a], [, b]) => WORST_FIRST.indexOf(a.state) - WORST_FIRST.indexOf(b.state));
  return html`<div id="conditions">
    ${conditions.map(([name, condition]) => html`<${Condition} key=${name} name=${name} ...${condition} why=${why} samples=${samples} />`)}
    ${!conditions.length && html`<${Card} title="Conditions"><${Empty}>The policy has none for it.<//><//>`}
    ${samples.error && html`<p class="trouble">Earlier samples cannot be read: ${samples.error.message}.</p>`}
    ${(samples.hasMore || samples.isReading) && html`<button id="earlier" aria-disabled=${Boolean(samples.isReading)}
      onClick=${() => samples.isReading || samples.readEarlier()}>${samples.isReading ? "Reading the log…" : "Plot earlier samples"}</button>`}
  </div>`;
}
