// The list of decisions. The gateway applies the filter, so that it covers every decision ever made.

import { actionOf, followActions, outcomeBadge } from "./actions.js";
import { getLines } from "./api.js";
import { byId, clock, html, number, quiet, show } from "./dom.js";

const ROWS_AT_ONCE = 60;

// `rows` are the newest matches among the first `searched` decisions, oldest first. They include one more than is
// shown, if there is one, which is how the list knows that it is not complete.
const newFeed = (outcome) => ({ outcome, rows: [], searched: null, length: ROWS_AT_ONCE, hasAll: true });

let feed = newFeed(byId("outcome").value);
let refresh = () => {};

export const chosen = () => Number(/^#([1-9]\d*)$/.exec(location.hash)?.[1]) || null;
const listed = () => feed.rows.slice(-feed.length).reverse();

export function filterFeed(outcome) {
  feed = newFeed(outcome);
  showFeed();
}

// `onMore` asks for the next poll to come at once.
export async function readFeed(total, onMore) {
  refresh = onMore;
  const reading = feed; // The filter may change while an answer is on its way.
  const wanted = reading.length + 1;
  const last = (limit, after, before) =>
    getLines(`/v1/decisions?${new URLSearchParams({ after, before, limit, ...(reading.outcome && { outcome: reading.outcome }) })}`);
  if (total > (reading.searched ?? -1)) {
    reading.rows = [...reading.rows, ...(await last(wanted, reading.searched ?? 0, total + 1))].slice(-wanted);
    reading.searched = total;
  }
  if (!reading.hasAll && reading.rows.length < wanted) {
    reading.rows = [...(await last(wanted - reading.rows.length, 0, reading.rows[0].number)), ...reading.rows];
  }
  reading.hasAll = reading.rows.length < wanted;
  if (!chosen() && feed.rows.length) {
    location.replace(`#${(feed.rows.findLast((d) => d.outcome === "act") ?? feed.rows.at(-1)).number}`);
  }
  await followActions(listed());
  showFeed();
}

export function showFeed() {
  const rows = listed();
  const ifEmpty = feed.searched === null ? "Reading…" : feed.searched ? "No decision has this outcome." : "None yet.";
  const row = (d) =>
    html("a", { href: `#${d.number}`, "aria-current": d.number === chosen() && "true" },
      html("strong", {}, d.kind), outcomeBadge(d, actionOf(d)),
      html("span", { class: "name" }, d.subject), html("time", {}, clock(d.time)));
  const more = () => {
    feed.length = rows.length + ROWS_AT_ONCE;
    refresh();
  };
  const extent = !rows.length ? ifEmpty : feed.hasAll ? `All ${number(rows.length)}.` : `The newest ${number(rows.length)}. There are more.`;
  show("extent", extent, () => quiet(extent));
  show("decisions", [rows.map((d) => [d.number, actionOf(d)]), chosen(), feed.hasAll], () =>
    [rows.map(row), !feed.hasAll && html("button", { class: "more", click: more }, "Show older")]);
}
