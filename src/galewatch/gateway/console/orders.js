// Who ordered what, when and why.

import { Badge, Card, Heading, Loaded, PAGE_ROWS, Paged, Row } from "./parts.js";
import { usePoll } from "./poll.js";
import { changeQuery, href, offsetOf, targetHref } from "./route.js";
import { html } from "./ui.js";
import { clock, joined, SINCE } from "./words.js";

const POLL_MS = 3000;
const ON_A_TARGET = ["hold", "release", "act", "approve", "cancel", "resolve", "retry", "retract"];

// The API lists the oldest first. So this reads to the end, and from then on only what is new.
const load = (filter) => async (read, last = []) => {
  let orders = last, more;
  while ((more = await read("/v1/orders", { ...filter, after: orders.at(-1)?.position })).length) orders = orders.concat(more);
  return orders;
};

function linkOf({ order, target, decision }) {
  const incident = /^incident (\d+)$/.exec(target)?.[1];
  return decision ? `#${decision}` : incident ? href("incident", { id: incident })
    : target && ON_A_TARGET.includes(order) && targetHref(null, target);
}

const orderRow = (given) => html`
  <${Row} key=${given.position} to=${linkOf(given)}
    title=${html`<strong>${given.by || "Galewatch"}</strong>: ${[given.order, given.target, given.detail].filter(Boolean).join(" ")}`}
    note=${joined(clock(given.time), given.reason)}>
    ${given.result === "refused" && html`<${Badge} state="blocked">refused<//>`}
  <//>`;

export function Orders({ query }) {
  const { by, target, since = "24h" } = query, offset = offsetOf(query);
  const poll = usePoll(load({ by, target, since }), [by, target, since], POLL_MS);
  const choose = ({ target: { name, value } }) => changeQuery({ [name]: value.trim(), offset: null });
  const field = (name, label) => html`<label>${label}
    <input id=${name} name=${name} key=${query[name]} defaultValue=${query[name]} placeholder="Any" autocapitalize="off" onChange=${choose} /></label>`;
  return html`<${Heading} title="Orders" />
    <div class="filters">
      ${field("by", "By")}${field("target", "Target")}
      <label>When <select id="since" name="since" value=${since} onChange=${choose}>
        ${Object.entries({ ...SINCE, "3650d": "Ever" }).map(([value, words]) => html`<option value=${value}>${words}</option>`)}
      </select></label>
    </div>
    <${Card} id="orders"><${Loaded} poll=${poll}>${(orders) => html`
      <${Paged} rows=${orders.toReversed().slice(offset, offset + PAGE_ROWS).map(orderRow)} offset=${offset}
        total=${orders.length} ifEmpty="No order matches." />`}<//><//>`;
}
