// Addresses. All that chooses what is shown is after the #, so every view can be shared, and Back works.
// `#17` is a decision, as receivers link to it. Any other is `#/VIEW?QUERY`.

import { withQuery } from "./api.js";
import { useLayoutEffect, useState } from "./ui.js";

export const href = (view, query) => withQuery(`#/${view}`, query);
export const targetHref = (of, id) => href(of ?? "target", { id });
// An action's id ends with its decision's number.
export const actionHref = (id) => `#${id.split("-").at(-1)}`;

export function route() {
  if (/^#[1-9]\d*$/.test(location.hash)) return { view: "decision", query: { id: location.hash.slice(1) } };
  const [, view, query] = /^#?\/?([^?]*)(.*)$/.exec(location.hash);
  return { view, query: Object.fromEntries(new URLSearchParams(query)) };
}

export const offsetOf = (query) => Math.max(0, parseInt(query.offset) || 0);

export function changeQuery(changes) {
  const { view, query } = route();
  location.hash = href(view, { ...query, ...changes });
}

export function useRoute() {
  const [current, setCurrent] = useState(route);
  useLayoutEffect(() => {
    const follow = () => setCurrent(route());
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  return current;
}
