// A premise's samples against time, with the condition's thresholds and the span of the slot.

import { html, svg } from "./dom.js";

const WIDTH = 460, HEIGHT = 250;
const LEFT = 46, RIGHT = WIDTH - 10, TOP = 8, BOTTOM = HEIGHT - 24;

const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;

function scale(values, from, to) {
  const [least, most] = [Math.min(...values), Math.max(...values)];
  const margin = (most - least || Math.abs(most) || 1) * 0.06;
  const [low, high] = [least - margin, most + margin];
  const rough = (high - low) / 5, power = 10 ** Math.floor(Math.log10(rough));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= rough);
  const ticks = Array.from({ length: 6 }, (_, n) => (Math.ceil(low / step) + n) * step).filter((t) => t <= high);
  return Object.assign((value) => from + ((value - low) / (high - low)) * (to - from), { ticks });
}

export function plot({ signal, fires, clears, series }, decision) {
  const lines = series.map((one) => ({ ...one, samples: one.samples.filter((sample) => sample.value !== null) }));
  const samples = lines.flatMap((line) => line.samples);
  const bounds = Object.entries({ fires, clears }).filter(([, bound]) => bound).map(([name, { above, below }]) =>
    ({ name, value: above ?? below, side: (above ?? null) === null ? "below" : "above" }));
  const ago = (time) => time - decision.time;
  const x = scale([...samples.map((sample) => ago(sample.ts)), ago(decision.opened), 0], LEFT, RIGHT);
  const y = scale([...samples, ...bounds].map(({ value }) => value), BOTTOM, TOP);
  const across = (value, style) => svg("line", { class: style, x1: LEFT, x2: RIGHT, y1: y(value), y2: y(value) });
  const label = (left, top, anchor, text) => svg("text", { x: left, y: top, "text-anchor": anchor }, text);
  const opened = x(ago(decision.opened));

  const chart = svg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `${signal} before the decision` },
    svg("rect", { class: "slot", x: opened, y: TOP, width: x(0) - opened, height: BOTTOM - TOP }),
    y.ticks.map((tick) => [across(tick, "grid"), label(LEFT - 6, y(tick) + 4, "end", short(tick))]),
    x.ticks.map((tick) => label(x(tick), HEIGHT - 6, "middle", `${short(tick)} s`)),
    svg("line", { class: "decided", x1: x(0), x2: x(0), y1: TOP, y2: BOTTOM }),
    bounds.map(({ name, value }) => across(value, name)),
    lines.map((line) => [
      svg("polyline", { points: line.samples.map((s) => `${x(ago(s.ts))},${y(s.value)}`).join(" ") }),
      line.samples.map((s) =>
        svg("circle", { cx: x(ago(s.ts)), cy: y(s.value), r: 3.5, "data-leads": s.retracted ? "retracted" : s.leads ?? "" },
          svg("title", {}, `${[line.service, line.host, line.tenant].filter(Boolean).join(" on ")}: ${s.value}`,
            ` at position ${s.position}`, s.retracted && ", retracted"))),
    ]));
  const key = (style, text) => html("span", { class: style }, text);
  return [chart, html("p", { class: "legend" },
    bounds.map(({ name, value, side }) => key(name, `${name} ${side} ${short(value)}`)),
    key("slot", "slot"))];
}
