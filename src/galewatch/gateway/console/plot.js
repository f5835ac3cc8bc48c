// Samples against time, with a condition's thresholds. Places are percentages, so text keeps its size at any width.

import { html, useState } from "./ui.js";
import { clock, joined, pairs, short, threshold, utc } from "./words.js";

const DOTS_MAX = 300; // With more samples than this, only those that meet `fires` are marked, or else none.
const TIME_STEPS = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600, 43200, 86400];

export const seriesName = ({ service, host, tenant, labels }) =>
  [[service, host, tenant].filter(Boolean).join(" on "), pairs(labels)].join(" ").trim();

function roundStep(rough) {
  const power = 10 ** Math.floor(Math.log10(rough));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= rough);
}

// From 0 to 100. `stepFor` takes the range, and gives the distance between ticks.
function scale(values, leastMargin, stepFor) {
  const [least, most] = [Math.min, Math.max].map((pick) => values.reduce((a, b) => pick(a, b)));
  const margin = Math.max((most - least) * 0.05, leastMargin) || Math.abs(most) * 0.05 || 1;
  const [low, high] = [least - margin, most + margin], step = stepFor(high - low);
  const ticks = Array.from({ length: 7 }, (_, n) => (Math.ceil(low / step) + n) * step).filter((tick) => tick <= high);
  return Object.assign((value) => ((value - low) / (high - low)) * 100 || 0, { ticks, step });
}

// The plot reaches at least to the time `to`. With `from`, that span is marked as a decision's slot.
// `actions`, the newest first, are marked where they ended. Only the newest is named, since names would overlap.
export function Plot({ signal, fires, clears, lines, from, to, actions = [] }) {
  const [pointed, setPointed] = useState(null);
  const samples = lines.flatMap((line) => line.samples.map((sample) => ({ ...sample, line })));
  const bounds = Object.entries({ fires, clears }).filter(([, bound]) => bound);
  const x = scale([...samples.map(({ ts }) => ts), from ?? to, to], 1,
    (range) => TIME_STEPS.find((step) => step >= range / (step < 60 ? 4 : 6)) ?? 86400 * roundStep(range / 4 / 86400));
  const up = scale([...samples.map(({ value }) => value), ...bounds.map(([, { above, below }]) => above ?? below)], 0, (range) => roundStep(range / 5));
  const y = (value) => 100 - up(value);
  const time = (tick) => utc(tick).slice(...(x.step < 60 ? [11] : x.step < 86400 ? [11, 16] : [5, 10]));
  const across = (value, style) => html`<line class=${style} x1="0" x2="100%" y1="${y(value)}%" y2="${y(value)}%" />`;
  const dot = ({ ts, value, leads, retracted }, radius) =>
    html`<circle cx="${x(ts)}%" cy="${y(value)}%" r=${radius} data-leads=${retracted ? "retracted" : leads} />`;
  const dotted = [samples, samples.filter(({ leads }) => leads === "firing")].find((some) => some.length <= DOTS_MAX) ?? [];
  const step = ({ ts, value, follows }, at) => `${at && follows !== false ? "L" : "M"}${x(ts)},${y(value)}`;

  function point({ currentTarget, clientX, clientY }) {
    const { left, top, width, height } = currentTarget.getBoundingClientRect();
    const distance = ({ ts, value }) => Math.hypot(left + (x(ts) * width) / 100 - clientX, top + (y(value) * height) / 100 - clientY);
    setPointed(samples.reduce((best, one) => (distance(one) < distance(best) ? one : best), samples[0]));
  }

  return html`<div class="plot" onPointerMove=${point} onPointerDown=${point} onMouseLeave=${() => setPointed(null)}>
      <svg role="img" aria-label="${signal}: ${samples.length} samples">
        ${from && html`<rect class="slot" x="${x(from)}%" width="${x(to) - x(from)}%" height="100%" />
          <line class="decided" x1="${x(to)}%" x2="${x(to)}%" y2="100%" />`}
        ${actions.filter(({ finished }) => x(finished) >= 0).map(({ kind, finished }, at) => html`
          <line class="decided" x1="${x(finished)}%" x2="${x(finished)}%" y2="100%" />
          ${!at && html`<text class="mark" x="${x(finished)}%" y="-4" text-anchor=${x(finished) > 50 ? "end" : "start"}>${kind}</text>`}`)}
        ${up.ticks.map((tick) => html`${across(tick, "grid")}<text x="-8" y="${y(tick)}%" dy="4" text-anchor="end">${short(tick)}</text>`)}
        ${x.ticks.filter((tick) => x(tick) < 96).map((tick) => html`<text x="${x(tick)}%" y="100%" dy="17" text-anchor="middle">${time(tick)}</text>`)}
        ${bounds.map(([name, { above, below }]) => across(above ?? below, name))}
        <svg viewBox="0 0 100 100" preserveAspectRatio="none">
          ${lines.map((line) => html`<path d=${line.samples.map(step).join("")} />`)}
        </svg>
        ${dotted.map((sample) => dot(sample, 2.75))}
        ${pointed && dot(pointed, 5.5)}
      </svg>
      ${pointed && html`<p class="readout"><strong>${pointed.value}</strong> ${joined(pointed.retracted && "retracted", clock(pointed.ts), seriesName(pointed.line))}</p>`}
    </div>
    <p class="legend">
      ${bounds.map(([name, bound]) => html`<span class=${name}>${name} ${threshold(bound)}</span>`)}
      ${from && html`<span class="slot">being decided</span>`}
      <span>${signal}, by UTC</span>
    </p>`;
}
