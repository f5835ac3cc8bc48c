// The sites, with those that are not in order first. It shows nothing while no site has a name.

import { Badge, Card, Loaded, PAGE_ROWS, Paged, Row } from "./parts.js";
import { usePoll } from "./poll.js";
import { html } from "./ui.js";
import { ago, joined, number, spaced } from "./words.js";

const EVERY_MS = 5000;

const describe = (site) => joined(
  `${number(site.hosts)} hosts, ${number(site.services)} services`,
  site.follower && `read ${ago(site.source_read_at)} by ${site.follower}`,
  site.failing_queries.length > 0 && `failing: ${site.failing_queries.join(", ")}`,
  site.match.join(", "));

export function Sites({ offset }) {
  const poll = usePoll((read) => read("/v1/sites"), [], EVERY_MS);
  if (!poll.data?.some((site) => site.name)) return null;
  const rows = (sites) => sites.toSorted((a, b) => (a.state === "ok") - (b.state === "ok")).slice(offset, offset + PAGE_ROWS).map((site) => html`
    <${Row} key=${site.name} title=${html`<strong>${site.name || "(no name)"}</strong>`} note=${describe(site)}>
      <${Badge} state=${site.state === "ok" ? "ready" : "down"}>${spaced(site.state)}<//>
    <//>`);
  return html`<${Card} id="sites" title="Sites">
    <${Loaded} poll=${poll}>${(sites) => html`<${Paged} rows=${rows(sites)} offset=${offset} total=${sites.length} />`}<//>
  <//>`;
}
