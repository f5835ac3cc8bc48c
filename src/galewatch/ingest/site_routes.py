"""Which site a pushed series is about, and the whole ids of the subjects that it names there. No IO.

A series that fits no one site is filed under a description in brackets, such as `(east or west)`. No site has
such a name, so the series is unmatched, and `galewatch status` shows why.
"""

import json
from collections.abc import Iterable, Mapping

import numpy as np

from galewatch.evidence.clusters import CLUSTER_LABELS, cluster_of
from galewatch.evidence.event import Event, parse_lines
from galewatch.evidence.frames.frame import Rows
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.frames.subject_tables import HASHER
from galewatch.ingest.site_match import Match, fits, is_foreign
from galewatch.matchers import compiled
from galewatch.native.events import lack_prefixes, with_prefix
from galewatch.policy.sites.names import UNNAMED, prefix_of, site_of
from galewatch.policy.sites.stand_ins import STAND_IN

NO_SITE = "(no site)"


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
        self._others: list[str] = []
        """The sites whose match requires no one value."""
        for site, match in self.matches.items():
            equal = [matcher for matcher in compiled(match).each if matcher.operator == "=" and matcher.value]
            if required := min(equal, key=lambda matcher: matcher.label not in CLUSTER_LABELS, default=None):
                label = CLUSTER_LABELS[0] if required.label in CLUSTER_LABELS else required.label
                self._by_value.setdefault(label, {}).setdefault(required.value, []).append(site)
            elif match:
                self._others.append(site)

    def fitting(self, labels: Mapping[str, str]) -> list[str]:
        """Returns the sites whose match these labels fit."""
        likely = list(self._others)
        for label, by_value in self._by_value.items():
            value = cluster_of(labels) if label == CLUSTER_LABELS[0] else labels.get(label, "")
            likely += by_value.get(value, ())
        return [site for site in likely if fits(self.matches[site], labels)]

    def site_for(self, labels: Mapping[str, str] | None, addressed: str | None) -> str:
        """`addressed` is the site that the request names, if it names one."""
        if not (self.named and labels and (fitting := self.fitting(labels))):
            return addressed or UNNAMED
        sites = sorted({*fitting, *([] if addressed is None else [addressed])})
        return sites[0] if len(sites) == 1 else f"({' or '.join(site or 'no name' for site in sites[:3])})"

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
            elif not self.named or lack_prefixes(HASHER, body, self._hashed_names):
                return index.rows_of_lines(body)
        for event in (events := parse_lines(body)):
            if event.signal in of_sites:
                event.tenant = STAND_IN
        self.give_whole_ids(events, addressed)
        return index.rows(events)

    def give_whole_ids(self, events: Iterable[Event], addressed: str | None) -> None:
        """Changes plain events in place."""
        whole_id = self.whole_id
        for event in events:
            site = addressed or UNNAMED
            if labels := event.labels:
                site = self.site_for(labels, addressed)
                if site in self.named and is_foreign(self.matches[site], labels):
                    site = f"({site}, against its match)"
            event.service, event.host = whole_id(event.service, site), whole_id(event.host, site)
            event.tenant = whole_id(event.tenant, site)
