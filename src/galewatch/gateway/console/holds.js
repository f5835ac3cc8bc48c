// Placing, listing and lifting holds.

import { Row } from "./parts.js";
import { href, targetHref } from "./route.js";
import { html, useLayoutEffect, useRef, useShared, useState } from "./ui.js";
import { expiry, joined, signed } from "./words.js";

const LENGTHS = { "30 minutes": 1800, "2 hours": 7200, "8 hours": 28800, "1 day": 86400, "1 week": 604800, "Until released": "" };
const VETO_ENDS = {
  recovery: "A veto, until its symptom has gone", deploy: "A veto, until the next deploy", person: "A veto, until released",
};

export const inRack = (rack) => ({ select: [`rack="${rack}"`], of: "host" });
// A team's hold by selector or on an incident reaches only the team's targets.
export const among = (scope) => (scope ? `, only among ${scope.map((selector) => selector.join(", ")).join(" or ")}` : "");
const covered = ({ of, target, select, incident, scope }) =>
  target ?? (incident ? `the members of incident ${incident}` : `${of}s with ${select.join(", ")}`) + among(scope);

function Scope() {
  const [by, setBy] = useState("target");
  const plain = { required: true, autocomplete: "off", autocapitalize: "off", spellcheck: false };
  return html`
    <label>Hold <select name="by" onChange=${(event) => setBy(event.target.value)}>
      <option value="target">One host, service or tenant</option>
      <option value="rack">A rack</option>
      ${["host", "service", "tenant"].map((of) => html`<option value=${of}>Every ${of} with certain labels</option>`)}
    </select></label>
    ${by === "target" || by === "rack"
      ? html`<label>Its id <input name="which" pattern=${String.raw`.*\S.*`} ...${plain} /></label>`
      : html`<label>Matchers, one a line <textarea name="which" rows="2" placeholder=${"role=db\nid=~web-.*"} ...${plain} /></label>`}`;
}

const scopeFrom = ({ by, which }) => by === "target" ? { target: which.trim() }
  : by === "rack" ? inRack(which.trim())
  : { of: by, select: which.split("\n").filter((line) => line.trim()) };

// Matchers are the same whatever their order, spaces and quotes.
const selectorText = (select) => [...new Set((select ?? []).map((matcher) => matcher.replace(/[\s"'`]/g, "")))].sort().join();

// A person's second hold on the same targets and kind takes the place of their first.
const replacedBy = (order, holds, author) => holds.find((hold) =>
  hold.author === author && !VETO_ENDS[hold.until] && (hold.kind ?? null) === order.kind && (order.of ?? hold.of) === hold.of
  && hold.target === (order.target ?? null) && hold.incident === order.incident && selectorText(hold.select) === selectorText(order.select));

function Replacement({ find }) {
  const [hold, setHold] = useState(), warning = useRef();
  useLayoutEffect(() => {
    const form = warning.current.closest("form");
    const look = () => setHold(find(Object.fromEntries(new FormData(form))));
    form.addEventListener("input", look);
    look();
  }, []);
  return html`<p id="replaces" class="bad" role="alert" ref=${warning} hidden=${!hold}>${hold && joined(
    "This replaces your hold, and its reason", signed(hold), hold.expires ? expiry(hold.expires) : "Until released")}</p>`;
}

// With no `scope`, the dialog asks for one. `kinds` are those that it offers, and by default all.
export function HoldButton({ scope, name, kinds }) {
  const { may, me, order, overview } = useShared();
  const orderFrom = (values) =>
    ({ ...(scope ?? scopeFrom(values)), kind: values.kind || null, expires_s: Number(values.seconds) || null });
  const replaced = (values) => replacedBy(orderFrom(values), overview.controls.holds, me.name);
  const open = () => order({
    title: scope ? `Keep actions off ${name}${scope.target ? "" : among(me.scope)}?` : `Place a hold${among(me.scope)}?`,
    path: "/v1/hold",
    fields: html`${!scope && html`<${Scope} />`}
      <label>For <select name="seconds">${Object.entries(LENGTHS).map(([words, seconds]) =>
        html`<option value=${seconds} defaultSelected=${words === "2 hours"}>${words}</option>`)}</select></label>
      <label>Against <select name="kind">
        <option value="">Every kind of action</option>
        ${(kinds ?? Object.keys(overview.controls.modes)).map((kind) => html`<option>${kind}</option>`)}
      </select></label>
      ${!scope?.target && !scope?.incident && html`<p class="quiet">A rack or labels hold one type of target. Hosts, services and tenants each need a hold of their own.</p>`}
      <${Replacement} find=${replaced} />`,
    // Without the prefix of a hold that the dialog showed, the cluster cuts none short.
    read: (values) => ({ ...orderFrom(values), prefix: replaced(values)?.prefix }),
  });
  return may("operate") && html`<button id="hold" onClick=${open}>${scope ? "Hold…" : "Place a hold…"}</button>`;
}

function HoldRow({ hold }) {
  const { may, order } = useShared();
  const { of, target, select, incident, kind, prefix, until, expires, author, labels, also_binds = [] } = hold;
  const what = kind ? `${[kind, ...also_binds].join(", ")} of ${covered(hold)}` : covered(hold);
  const rack = of === "host" && select?.length === 1 && /^rack=([^~"].*)$/.exec(select[0])?.[1];
  const body = { ...(incident ? { incident } : { of, target, select }), kind, prefix, placed_by: author };
  const release = () => order({ title: `Release the hold on ${what}? ${signed(hold)}`, path: "/v1/release", body });
  const to = incident ? href("incident", { id: incident }) : target ? targetHref(of, target) : rack && targetHref("rack", rack);
  return html`<${Row} to=${to} title=${html`Hold on <strong>${what}</strong>`}
    note=${joined(signed(hold), labels && `For ${Object.values(labels).join(", ")}`, VETO_ENDS[until] ?? (expires ? expiry(expires) : "Until released"))}>
    ${may("operate") && html`<button aria-label="Release the hold on ${what}" onClick=${release}>Release</button>`}
  <//>`;
}

export const holdRow = (hold) => html`<${HoldRow} key=${JSON.stringify([hold.of, hold.target, hold.select, hold.incident, hold.kind, hold.until, hold.author, hold.labels, hold.scope, hold.reason])} hold=${hold} />`;
