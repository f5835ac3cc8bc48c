"""Which site a pushed series or a scrape target is of, and the whole ids that a series names there. No IO.

A series that fits no one site is filed under a description in brackets, such as `(east or west)`. No site has
such a name, so the series is unmatched, and `galewatch status` shows why.
"""

import json
from collections.abc import Iterable, Mapping, Sequence
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from galewatch.evidence.clusters import CLUSTER_LABELS
from galewatch.evidence.event import Event, parse_lines
from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.frame import Rows
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.frames.subject_tables import HASHER
from galewatch.ingest.site_match import BARE_LABEL, Match, fits, holds, is_foreign, mark_under, value_of
from galewatch.matchers import compiled
from galewatch.native.events import lack_prefixes, with_prefix
from galewatch.policy.sites.names import UNNAMED, prefix_of, site_of
from galewatch.policy.sites.stand_ins import STAND_IN

NO_SITE = "(no site)"
_CLUSTER_LABELS = frozenset(CLUSTER_LABELS)
_subjects_of = attrgetter("service", "host", "tenant")


def _spellings(name: str) -> set[bytes]:
    return {json.dumps(name, ensure_ascii=is_escaped).encode() for is_escaped in (True, False)}


class SiteRoutes:
    def __init__(self, matches: Mapping[str, Match]) -> None:
        """`matches` has every site, set or not."""
        self.matches = {UNNAMED: (), **matches}
        self.named = self.matches.keys() - {UNNAMED}
        self._hashed_names = np.sort(HASHER.names(list(self.named))) if self.named else np.zeros(0, np.int64)
        self._by_value: dict[str, dict[str, list[str]]] = {}
        """By a label and its value: the sites whose match requires that."""
        self._by_cluster: dict[str, list[str]] = {}
        """Those of them whose label names a cluster, by that name alone."""
        self._others: list[str] = []
        """The sites whose match requires no one value."""
        self._patterned: dict[str, bool] = {}
        """The named sites whose match names clusters otherwise than by `=`: whether it does so by `=~`."""
        for site, match in self.matches.items():
            equal = [matcher for matcher in compiled(match).each if matcher.operator == "=" and matcher.value]
            if required := min(equal, key=lambda matcher: matcher.label not in CLUSTER_LABELS, default=None):
                self._by_value.setdefault(required.label, {}).setdefault(required.value, []).append(site)
                if required.label in CLUSTER_LABELS:
                    self._by_cluster.setdefault(required.value, []).append(site)
            elif match:
                self._others.append(site)
            operators = {one.operator for one in compiled(match).each if one.label in CLUSTER_LABELS}
            if site and operators and "=" not in operators:
                self._patterned[site] = "=~" in operators

    def fitting(self, labels: Mapping[str, str]) -> list[str]:
        """Returns the sites whose match these labels fit."""
        likely = list(self._others)
        for label, by_value in self._by_value.items():
            likely += by_value.get(value_of(label, labels), ())
        return [site for site in likely if fits(self.matches[site], labels)]

    def _hinted(self, labels: Mapping[str, str], is_placed: bool) -> list[str]:
        """Returns the sites that these labels may name by another label than the match's.

        A `cluster` may be an exporter's own, so it is no hint if a Kubernetes cluster is named beside it.
        A pattern may fit any name, so it counts only for a series that nothing else has placed. And a match
        that only excludes clusters has no claim on one that it excludes.
        """
        cluster = next(filter(None, map(labels.get, CLUSTER_LABELS[1:])), labels.get(BARE_LABEL, ""))
        sites = self._by_cluster.get(cluster, [])
        if cluster and not is_placed:
            patterned = self._patterned.items()
            sites = sites + [
                site for site, lists in patterned if lists or not is_foreign(self.matches[site], labels)
            ]
        if not sites:
            return []
        respelt = {**labels, **dict.fromkeys(CLUSTER_LABELS, cluster)}
        return [site for site in sites if fits(self.matches[site], respelt)]

    def site_for(self, labels: Mapping[str, str] | None, addressed: str | None) -> str:
        """`addressed` is the site that the request names, if it names one."""
        if not (self.named and labels):
            return addressed or UNNAMED
        signs = {*self.fitting(labels), *([] if addressed is None else [addressed])}
        if len(sites := sorted((signs or {UNNAMED}).union(self._hinted(labels, bool(signs))))) > 1:
            return f"({' or '.join(site or 'no name' for site in sites[:3])})"
        if addressed and is_foreign(self.matches.get(addressed, ()), labels):
            return f"({addressed}, against its match)"
        return sites[0]

    def has_target(self, site: str, labels: Mapping[str, str], takes_unlabelled: bool) -> bool:
        """Whether a scrape target is the site's, if these are the routes of all that share its Prometheus.

        With `takes_unlabelled`, the list is known to be the site's own, as `?site=` says of a request.
        """
        match = self.matches[site]
        if fitting := self.fitting(labels):
            return fitting == [site]
        return holds(match, labels) or ((takes_unlabelled or not site) and not is_foreign(match, labels))

    def whole_id(self, name: str | None, site: str) -> str | None:
        if not name:
            return name
        if not site and "/" in name and site_of(name, self.named):
            site = NO_SITE
        return prefix_of(site) + name

    def rows_of_lines(self, index: SeriesIndex, body: bytes, addressed: str | None) -> Rows:
        """Plain lines have no labels, so all are of one site. They need not be decoded, unless one may be
        about the site itself."""
        of_sites = index.routing.of_sites
        if not any(spelling in body for name in of_sites for spelling in _spellings(name)):
            if addressed:
                if (prefixed := with_prefix(HASHER, body, prefix_of(addressed).encode())) is not None:
                    return index.rows_of_lines(prefixed)
            elif not self.named and not self.matches[UNNAMED]:
                return self._marked(index.rows_of_lines(body), ())
            elif lack_prefixes(HASHER, body, self._hashed_names):
                return index.rows_of_lines(body)
        for event in (events := parse_lines(body)):
            if event.signal in of_sites:
                event.tenant = STAND_IN
        self.give_whole_ids(events, addressed)
        return self.rows_of_events(index, events)

    def give_whole_ids(self, events: Iterable[Event], addressed: str | None) -> None:
        """Changes plain events in place."""
        whole_id = self.whole_id
        for event in events:
            site = self.site_for(event.labels, addressed)
            event.service, event.host = whole_id(event.service, site), whole_id(event.host, site)
            event.tenant = whole_id(event.tenant, site)

    def rows_of_events(self, index: SeriesIndex, events: Sequence[Event]) -> Rows:
        """Of plain events that have whole ids. No signal reads those that are another cluster's."""
        foreign = {
            row
            for row, event in enumerate(events)
            if event.labels
            and is_foreign(self._match_at(event.service or event.host or event.tenant), event.labels)
        }
        ignored = sum(index.routing.is_read(events[row].signal) for row in foreign)
        return replace(self._marked(index.rows(events, unread=foreign), events), ignored=ignored)

    def _match_at(self, whole_id: str | None) -> Match:
        """A series that fits no one site has none."""
        name = whole_id or ""
        return () if name.startswith("(") else self.matches[site_of(name, self.named)]

    def _marked(self, rows: Rows, events: Sequence[Event]) -> Rows:
        """Gives plain rows their clusters' marks. It needs their `events` only if some site has a match."""
        marks, known = np.zeros_like(rows.series), dict[object, int]()
        for detail in rows.details:
            if (labels := detail.labels) and not (detail.is_unread or _CLUSTER_LABELS.isdisjoint(labels)):
                match: Match = ()
                if events:  # A copy has no event, but always has its names.
                    names = detail.key[1:] if detail.key else _subjects_of(events[detail.row])
                    match = self._match_at(next(filter(None, names), None))
                if (key := (match, *map(labels.get, CLUSTER_LABELS))) not in known:
                    known[key] = mark_under(match, labels)
                marks[detail.row] = known[key]
        if rows.kinships is None or not marks.any():
            return rows
        return replace(rows, kinships=rows.kinships | provenance.of_marks(marks))
