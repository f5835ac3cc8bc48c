// What surrounds every view: navigation, search, the stop switch and warnings. It keeps the overview current.

import { Cluster } from "./cluster.js";
import { Controls, Switch } from "./controls.js";
import { Decision } from "./decision.js";
import { Decisions } from "./decisions.js";
import { useOrders } from "./dialog.js";
import { Banners, Health, Machines } from "./health.js";
import { Home } from "./home.js";
import { Incident, Incidents } from "./incidents.js";
import { LIST_VIEWS, Page, Rack } from "./lists.js";
import { Orders } from "./orders.js";
import { Empty, PAGE_ROWS } from "./parts.js";
import { usePoll } from "./poll.js";
import { href, offsetOf, useRoute } from "./route.js";
import { Results, Search } from "./search.js";
import { Target } from "./target.js";
import { html, Shared, useEffect, useErrorBoundary, useLayoutEffect, useRef } from "./ui.js";
import { waitingTotal } from "./waiting.js";
import { number } from "./words.js";

const POLL_MS = 1000;
const OVERVIEW_ROWS_MAX = 100000;
const TABS = { "": "Now", decisions: "Decisions", controls: "Controls", orders: "Orders", cluster: "Cluster" };
const VIEWS = new Map(Object.entries({
  "": Home, decisions: Decisions, controls: Controls, cluster: Cluster, decision: Decision, search: Results,
  host: Target, service: Target, tenant: Target, target: Target, rack: Rack, page: Page,
  incident: Incident, incidents: Incidents, orders: Orders, ...LIST_VIEWS,
}));

// `known` outlasts a failed poll. Without a quorum there is a status but no overview, and a stop must stay in view
// until an overview shows that it was lifted.
function useCluster(limit) {
  const known = useRef({ generation: null, stops: [] }).current;
  const poll = usePoll(async (read) => {
    known.isAnswering = false;
    const status = await read("/v1/status");
    Object.assign(known, { status, isAnswering: true, stops: status.stops.length ? status.stops : known.stops });
    const overview = await read("/v1/overview", { limit });
    known.stops = overview.controls.stops;
    // After a restore, the numbers and positions that this page remembers may stand for other things.
    if (status.ready && (known.generation ??= status.generation) !== status.generation) location.reload();
    return { ...overview, head: status.head };
  }, [limit], POLL_MS, { evenHidden: true });
  return { ...known, overview: poll.data, error: poll.error, isCurrent: poll.isCurrent };
}

function View({ view, query }) {
  const [fault] = useErrorBoundary((error) => console.error(error));
  if (fault) return html`<p class="trouble">The console failed to draw this: ${fault.message}</p>`;
  return VIEWS.has(view) ? html`<${VIEWS.get(view)} view=${view} query=${query} />` : html`<${Empty}>There is no such page.<//>`;
}

export function Shell({ me, signOut }) {
  const { view, query } = useRoute();
  const cluster = useCluster(Math.min(offsetOf(query) + PAGE_ROWS, OVERVIEW_ROWS_MAX));
  const { overview, error } = cluster;
  const { order, dialog, messages } = useOrders(cluster.generation);
  const place = `${view} ${query.id}`, main = useRef(), top = useRef();

  useEffect(() => void ([401, 403].includes(error?.status) && signOut(`Signed out: ${error.message}.`)), [error]);
  useLayoutEffect(() => {
    scrollTo(0, 0);
    main.current.focus({ preventScroll: true });
  }, [place]);
  useEffect(() => { // Whatever gets the focus must not lie under the bar, whose height depends on its warnings.
    const bar = top.current;
    const observer = new ResizeObserver(() => (document.documentElement.style.scrollPaddingTop = `${bar.offsetHeight + 12}px`));
    observer.observe(bar);
    return () => observer.disconnect();
  }, []);

  const waiting = overview ? waitingTotal(overview) : 0;
  return html`<${Shared.Provider} value=${{ ...cluster, me, order, may: (role) => me.may.includes(role) }}>
    <div class="shell ${error ? "stale" : ""}">
      <aside>
        <a class="brand" href="#/">Galewatch</a>
        <nav>${Object.entries(TABS).map(([name, label]) => html`
          <a href=${href(name)} aria-current=${name === view ? "page" : null}>
            ${label}${!name && waiting > 0 && html`<span class="count" title="Waiting for a person">${number(waiting)}</span>`}
          </a>`)}
        </nav>
        <${Health} ...${cluster} />
        <${Machines} />
        <p id="me" class="quiet">${me.name} may ${["operate", "approve"].find((role) => me.may.includes(role)) ?? "only read"}</p>
        <button id="sign-out" onClick=${() => signOut("")}>Sign out</button>
      </aside>
      <header class="top" ref=${top}>
        <div class="bar"><${Search} /><${Switch} /></div>
        <div class="warnings"><${Banners} />${messages}</div>
      </header>
      <main ref=${main} tabindex="-1">
        ${overview ? html`<${View} key=${place} view=${view} query=${query} />` : !error && html`<${Empty}>Reading…<//>`}
      </main>
    </div>
    ${dialog}
  <//>`;
}
