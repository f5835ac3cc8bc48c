// Everything but the decisions: health, figures, and the panels at the side.

import { badge, clock, html, number, quiet, show } from "./dom.js";

const ROWS_SHOWN = 6;
const ROWS_MORE = 100;
const RATE_OVER_POLLS = 6;
const VETO_ENDS = { recovery: "A veto, until its symptom has gone", deploy: "A veto, until the next deploy" };

const heads = [];
let stop = null;
// How many rows each panel shows, once a person has asked for more.
const lengths = new Map();

export const forgetStop = () => (stop = null);
export const rowsWanted = () => Math.max(ROWS_MORE, ...lengths.values());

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
  // The gateway answers and has no overview: it reaches no majority of the members, or too few gates.
  const isCutOff = Boolean(status && trouble && !status.ready);
  const undecided = overview?.cannot_decide;
  show("banners", [trouble, isCutOff, undecided, stop, actuator, unwell], () => [
    trouble && banner("down", `This page is out of date: ${trouble}. Trying again; any other machine serves it too.`),
    isCutOff && banner("down", "If the other machines say the same, nothing can be decided.",
      !stop && " This one cannot tell whether actions have been stopped."),
    undecided && banner("down", `Nothing can be decided: ${undecided}.`),
    stop && banner("down", `${stop.author ?? "Someone"} stopped all actions`, stop.reason ? `: ${stop.reason}` : "."),
    unwell.slice(0, ROWS_SHOWN).map((words) => banner("not ready", words)),
    unwell.length > ROWS_SHOWN && banner("not ready", `${number(unwell.length - ROWS_SHOWN)} more of the machines above are unwell.`),
    !actuator && banner("shadow", "Shadow mode: there is no actuator, so nothing is executed."),
  ]);
  document.body.classList.toggle("stale", Boolean(trouble));
}

const buttonFor = (order) => (label, style, ...asked) => html("button", { class: style, click: () => order(...asked) }, label);

// Resume needs the stop's position. A stop that is only remembered may have been lifted, so Stop stays too.
export function showSwitch(order) {
  const button = buttonFor(order);
  const seen = !document.body.classList.contains("stale") && stop?.prefix !== undefined && stop;
  show("switch", seen, () => seen
    ? button("Resume", "primary", `Lift this stop? ${signed(seen)}`, "/v1/resume", { prefix: seen.prefix })
    : button("Stop all actions", "danger", "Stop all actions, fleet-wide?", "/v1/stop"));
}

export function showOverview(status, overview, order, refresh) {
  const { controls, counts } = overview;
  const button = buttonFor(order);

  // `items` are the first of `total`.
  function showList(id, items, total, ifEmpty, cells) {
    const listed = items.slice(0, lengths.get(id) ?? ROWS_SHOWN);
    const more = () => {
      lengths.set(id, listed.length + ROWS_MORE);
      refresh();
    };
    show(id, [listed, total], () => [
      listed.length ? listed.map((item) => row(cells(item))) : ifEmpty && quiet(ifEmpty),
      total > listed.length && html("button", { class: "more", click: more }, `and ${number(total - listed.length)} more`),
    ]);
  }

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

  const waiting = [
    ...overview.unfinished.filter((act) => act.state === "unknown" || act.approve_by !== null),
    ...overview.in_force.filter((f) => f.half_done).map((f) => ({ ...f, id: f.action, doubt: "Left half done" })),
    ...overview.departed.map((d) => ({ ...d, id: d.action, doubt: "Its target left the inventory" })),
  ];
  const waitingTotal = counts.unknown + counts.awaiting_approval + counts.half_done + counts.departed;
  showList("waiting", waiting, waitingTotal, "Nothing.", (act) => waitingRow(act, button));

  showList("budgets", overview.budgets, overview.budgets_in_use, "None is in use.", (use) => [
    html("span", { class: "name", title: use.rule }, use.scope.startsWith("rack ") ? use.scope : use.rule),
    html("meter", { value: use.used, max: use.limit, high: use.limit * 0.99, optimum: 0, "aria-label": use.rule }),
    html("span", { class: "quiet" }, `${number(use.used)} of ${number(use.limit)}`),
  ]);

  showList("in-force", overview.in_force, counts.in_force, "Nothing.", (f) => [
    actionLink(f.action, f.kind, f.target),
    f.shadow ? badge("shadow", "shadow, not run") : f.half_done ? badge("failed", "half done") : html("span", { class: "quiet" }, f.by),
  ]);

  show("modes", controls.modes, (modes) =>
    Object.entries(modes).map(([kind, { mode }]) => row(html("span", { class: "name" }, kind), badge(mode))));
  showList("holds", controls.holds, controls.holds.length, "", (hold) => holdRow(hold, button));

  showList("pages", overview.pages, counts.pages, "None.", (page) => [
    html("span", { class: page.resolved ? "name quiet" : "name" }, page.summary),
    page.resolved ? badge("resolved") : page.delivered ? badge("failed", "open") : badge("pending", "undelivered"),
  ]);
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
  const [note, ...buttons] = act.doubt || act.state === "unknown"
    ? [act.doubt ?? "Outcome unknown",
       button("It ran", "", `Record that ${what} ran?`, `${path}/resolve`, { state: "done" }),
       button("It did not", "", `Record that ${what} did not run?`, `${path}/resolve`, { state: "failed" })]
    : [`Expires ${clock(act.approve_by)} UTC`,
       button("Approve", "primary", `Approve ${what}?`, `${path}/approve`),
       button("Cancel", "", `Cancel ${what}?`, `${path}/cancel`, {}, tooLateToCancel)];
  return html("div", { class: "name" }, actionLink(act.id, act.kind, act.target),
    html("div", { class: "buttons" }, html("span", { class: "quiet name" }, note), buttons));
}

const tooLateToCancel = ({ state }) => state === "cancelled" ? ""
  : state === "done" ? "Too late: it ran."
  : "Too late: it had started. It is being aborted, but the target may run it to its end.";

const row = (...cells) => html("div", { class: "row" }, cells);

// An action's id ends with its decision's number.
const actionLink = (id, kind, target) =>
  html("a", { class: "name", href: `#${id.split("-").at(-1)}` }, html("strong", {}, kind), ` ${target}`);

function headRate(head) {
  heads.push({ head, at: performance.now() / 1000 });
  if (heads.length > RATE_OVER_POLLS) heads.shift();
  const [first, last] = [heads[0], heads.at(-1)];
  return first === last ? null : Math.max(0, Math.round((last.head - first.head) / (last.at - first.at)));
}
