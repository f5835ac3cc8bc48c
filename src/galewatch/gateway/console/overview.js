// Everything but the decisions: health, figures, and the panels at the side.

import { badge, clock, html, number, quiet, show } from "./dom.js";

const ROWS_SHOWN = 6;
const RATE_OVER_POLLS = 6;
const VETO_ENDS = { recovery: "A veto, until its symptom has gone", deploy: "A veto, until the next deploy" };

const heads = [];
let stop = null;

export const forgetStop = () => (stop = null);

export function showHealth(status, overview, trouble) {
  const state = !status ? "down" : status.ready && !trouble ? "ready" : "not ready";
  show("health", [state, status?.node], () => badge(state, status ? `${status.node} is ${state}` : "no answer"));

  const machines = (overview?.machines ?? []).map((m) => [m.name, m.problem, m.groups, m.name === status.leader]);
  show("machines", machines, () => machines.map(([name, problem, groups, leads]) =>
    html("span", { class: "machine", "data-state": problem ? "down" : "ready", title: problem ?? `${number(groups)} replicas` },
      name, leads && html("small", {}, "leader"), problem && html("small", {}, "unwell"))));
  const unwell = machines.filter(([, problem]) => problem).map(([name, problem]) => `${name}: ${problem}`);

  // Without a quorum there is no overview. A stop stays in view until one shows that it was lifted.
  stop = overview ? overview.controls.stop : status?.stop ?? stop;
  const actuator = !overview || overview.controls.actuator;
  const banner = (state, ...text) => html("p", { "data-state": state }, text);
  show("banners", [trouble, stop, actuator, unwell], () => [
    trouble && banner("down", `This page is out of date: ${trouble}. Trying again; any other machine serves it too.`),
    stop && banner("down", `${stop.author} stopped all actions`, stop.reason ? `: ${stop.reason}` : "."),
    unwell.slice(0, ROWS_SHOWN).map((words) => banner("not ready", words)),
    !actuator && banner("shadow", "Shadow mode: there is no actuator, so nothing is executed."),
  ]);
  document.body.classList.toggle("stale", Boolean(trouble));
}

export function showOverview(status, overview, order) {
  const { controls, counts } = overview;
  const button = (label, style, ...asked) => html("button", { class: style, click: () => order(...asked) }, label);

  show("switch", controls.stop, (seen) => seen
    ? button("Resume", "primary", `Lift this stop? ${signed(seen)}`, "/v1/resume", { prefix: seen.prefix })
    : button("Stop all actions", "danger", "Stop all actions, fleet-wide?", "/v1/stop"));

  const figures = [
    ["Log entries a second", headRate(status.head)],
    ["Decisions", overview.decisions],
    ["Being decided", counts.open_slots],
    ["Unfinished actions", counts.unfinished],
    ["In force", counts.in_force - counts.shadows],
    ["Blocked", counts.blocked],
    ["Silent series", counts.silent_series],
  ];
  show("figures", figures, () => figures.map(([name, value]) =>
    html("div", { class: "panel" }, html("strong", {}, value === null ? "…" : number(value)), name)));

  const waiting = overview.unfinished.filter((act) => act.state === "unknown" || act.approve_by !== null);
  show("waiting", [waiting, counts.unknown + counts.awaiting_approval], ([, total]) =>
    list(waiting, total, "Nothing.", (act) => waitingRow(act, button)));

  show("budgets", overview.budgets.slice(0, ROWS_SHOWN), (fullest) => list(fullest, 0, "None is in use.", (use) => [
    html("span", { class: "name", title: use.rule }, use.scope.startsWith("rack ") ? use.scope : use.rule),
    html("meter", { value: use.used, max: use.limit, high: use.limit * 0.99, optimum: 0, "aria-label": use.rule }),
    html("span", { class: "quiet" }, `${number(use.used)} of ${number(use.limit)}`),
  ]));

  show("in-force", [overview.in_force, counts.in_force], ([forces, total]) => list(forces, total, "Nothing.", (f) => [
    actionLink(f.action, f.kind, f.target),
    f.shadow ? badge("shadow", "shadow, not run") : f.half_done ? badge("failed", "half done") : html("span", { class: "quiet" }, f.by),
  ]));

  show("controls", [controls.modes, controls.holds], ([modes, holds]) => [
    Object.entries(modes).map(([kind, { mode }]) => row(html("span", { class: "name" }, kind), badge(mode))),
    list(holds, holds.length, "", (hold) => holdRow(hold, button)),
  ]);

  show("pages", overview.pages, (pages) => list(pages, pages.filter((page) => !page.resolved).length, "None.", (page) => [
    html("span", { class: page.resolved ? "name quiet" : "name" }, page.summary),
    page.resolved ? badge("resolved") : page.delivered ? badge("failed", "open") : badge("pending", "undelivered"),
  ]));
}

// A veto's reason may begin with its author already.
const signed = ({ author, reason }) => (!reason ? author : reason.startsWith(`${author} `) ? reason : `${author}: ${reason}`);

function holdRow(hold, button) {
  const { of, target, kind, prefix, until } = hold;
  const what = kind ? `${kind} of ${target}` : target;
  return [
    html("span", { class: "name" }, `Hold on ${what}`, quiet(signed(hold)), VETO_ENDS[until] && quiet(VETO_ENDS[until])),
    button("Release", "", `Release the hold on ${what}? ${signed(hold)}`, "/v1/release", { of, target, kind, prefix }),
  ];
}

function waitingRow(act, button) {
  const path = `/v1/actions/${encodeURIComponent(act.id)}`;
  const what = `${act.kind} of ${act.target}`;
  const [note, ...buttons] = act.state === "unknown"
    ? ["Outcome unknown",
       button("It ran", "", `Record that ${what} ran?`, `${path}/resolve`, { state: "done" }),
       button("It did not", "", `Record that ${what} did not run?`, `${path}/resolve`, { state: "failed" })]
    : [`Expires ${clock(act.approve_by)} UTC`,
       button("Approve", "primary", `Approve ${what}?`, `${path}/approve`),
       button("Cancel", "", `Cancel ${what}?`, `${path}/cancel`)];
  return html("div", { class: "name" }, actionLink(act.id, act.kind, act.target),
    html("div", { class: "buttons" }, html("span", { class: "quiet name" }, note), buttons));
}

const row = (...cells) => html("div", { class: "row" }, cells);

// An action's id ends with its decision's number.
const actionLink = (id, kind, target) =>
  html("a", { class: "name", href: `#${id.split("-").at(-1)}` }, html("strong", {}, kind), ` ${target}`);

function list(items, total, ifEmpty, cells) {
  if (!items.length) return ifEmpty && quiet(ifEmpty);
  const rest = total - ROWS_SHOWN;
  return [items.slice(0, ROWS_SHOWN).map((item) => row(cells(item))), rest > 0 && quiet(`and ${number(rest)} more`)];
}

function headRate(head) {
  heads.push({ head, at: performance.now() / 1000 });
  if (heads.length > RATE_OVER_POLLS) heads.shift();
  const [first, last] = [heads[0], heads.at(-1)];
  return first === last ? null : Math.max(0, Math.round((last.head - first.head) / (last.at - first.at)));
}
