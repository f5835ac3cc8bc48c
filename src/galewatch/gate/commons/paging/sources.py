"""The sources of each page: what they say, their labels, and so who should get the page."""

import heapq
import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from itertools import chain

from galewatch.actuators.receivers.messages import is_more_severe, most_severe
from galewatch.actuators.receivers.setting import Receiver
from galewatch.gate.commons.paging.routing import PageRouting
from galewatch.gate.state.page import PAGER, Labels
from galewatch.gate.state.page_keys import PageKey, Source
from galewatch.gate.state.pages import Given, PageRequest, PageState, is_overflow, overflow_of

TARGETS_NAMED_MAX = 20


class PageSources:
    """All of it is an index of `PageState.given`."""

    def __init__(self, state: PageState, routing: PageRouting) -> None:
        self._state, self._routing = state, routing
        self.by_key: dict[str, dict[Source, Given]] = {}
        self.keys_by_target: dict[str, list[str]] = {}
        """The key of each source that names a target, a subject or a rack."""
        self.overflowed = defaultdict[str, set[str]](set)
        """For each overflow page, the keys that have a source and no page of their own."""
        self._matched = defaultdict[str, dict[str, Source]](dict)
        """By key and receiver, the source that last matched. It is tried first, which only saves time."""
        for source, each in state.given.items():
            for given in each:
                self.add(given.request.key.text, source, given)
        for key in self.by_key:
            if key not in state.listed or state.listed[key].resolved:
                self.overflowed[overflow_of(key).text].add(key)

    def add(self, key: str, source: Source, given: Given) -> None:
        self.by_key.setdefault(key, {})[source] = given
        self.keys_by_target.setdefault(source.target, []).append(key)

    def remove(self, key: str, source: Source) -> None:
        del self.by_key[key][source]
        self.keys_by_target[source.target].remove(key)
        if not self.keys_by_target[source.target]:
            del self.keys_by_target[source.target]
        if not self.by_key[key]:
            del self.by_key[key]
            self._matched.pop(key, None)

    # Words

    def newest(self, page_key: str, before: float = math.inf) -> Given | None:
        """Returns what the newest source of a standing page says, or the newest of those that joined before
        the page with this number was raised."""
        joined = (
            (given.after, key, source)
            for key in self.overflowed.get(page_key, [page_key])
            for source, given in self.by_key.get(key, {}).items()
            if given.after < before
        )
        last = max(joined, default=None)
        return self.by_key[last[1]][last[2]] if last else None

    def worded(self, request: PageRequest) -> tuple[str, dict[str, str]]:
        """Returns a summary and details that speak for all the sources of the request's page."""
        each = [self.by_key.get(key, {}) for key in self.overflowed.get(request.key.text, [request.key.text])]
        if len(sources := set[Source]().union(*each)) <= 1:
            return request.summary, request.details
        targets = ", ".join(heapq.nsmallest(TARGETS_NAMED_MAX, (source.target for source in sources)))
        details = request.details | {"targets": targets}
        if "severity" in details:
            details["severity"] = most_severe(
                given.request.details for some in each for given in some.values()
            )
        return f"{request.summary} (and {len(sources) - 1} more)", details

    # Routes

    def labels(self, key: str, newest: PageKey | None = None) -> Iterator[Labels]:
        """Yields the labels of each source of a page, or those of its event.

        `newest` is the key of a request that is about to raise the page, or to join it if it is for overflow.
        """
        joined = {*self.overflowed.get(key, ()), *([newest.text] if newest else ())} - {key}
        for text in sorted(joined) or [key]:
            if text in self.by_key:
                yield from self.labels_of(text, self.by_key[text])
            else:
                is_newest = newest is not None and newest.text == text
                yield self._routing.of_page(
                    newest if newest and is_newest else self._state.listed[text].about
                )

    def labels_of(self, key: str, sources: Iterable[Source]) -> Iterator[Labels]:
        for source in sources:
            request = self.by_key[key][source].request
            yield self._routing.of_page(request.key, source, request.action_kind)

    def still_matches(self, key: str, name: str, receiver: Receiver) -> bool:
        """Tells whether a receiver matches any source that a key has left."""
        sources, matched = self.by_key[key], self._matched[key]
        for source in chain([matched[name]] if matched.get(name) in sources else (), sources):
            if any(map(receiver.matches, self.labels_of(key, [source]))):
                matched[name] = source
                return True
        return False

    def is_the_most_severe(self, key: str, source: Source) -> bool:
        """Tells whether a source is more severe than all the others that one of its receivers matches."""
        sources = self.by_key[key]
        severity = most_severe([sources[source].request.details])
        unaware = set(self._reached_by(self.labels_of(key, [source])))
        for other, given in sources.items():
            if other != source and not is_more_severe(severity, most_severe([given.request.details])):
                unaware.difference_update(self._reached_by(self.labels_of(key, [other])))
                if not unaware:
                    return False
        return len(sources) > 1

    def audience(
        self, about: PageKey, may_be_replaced: bool, newest: PageKey | None = None
    ) -> dict[str, int]:
        """Returns the pager and each receiver that matches a page. Each comes with the incident of which all
        the sources that it matches are members, or else with 0. `newest` is as for `labels`."""
        key, routing = about.text, self._routing
        if not (may_be_replaced and routing.has_open_incidents) or is_overflow(key):
            return dict.fromkeys(self._reached_by(self.labels(key, newest or about)), 0)
        if key not in self.by_key:
            return dict.fromkeys(self._reached_by(self.labels(key, about)), routing.incident_of(about))
        audience, by_incident = dict[str, int](), defaultdict[int, list[Source]](list)
        has_receivers = bool(routing.receivers("pages"))
        for source in self.by_key[key]:
            by_incident[self.incident_of(key, source)].append(source)
            if not has_receivers and (0 in by_incident or len(by_incident) > 1):
                return {PAGER: 0}
        for incident, sources in by_incident.items():
            for name in self._reached_by(self.labels_of(key, sources)):
                audience[name] = 0 if name in audience else incident
        return audience

    def incident_of(self, key: str, source: Source) -> int:
        request = self.by_key[key][source].request
        return self._routing.incident_of(request.key, source, request.action_kind)

    def _reached_by(self, each: Iterable[Labels]) -> Collection[str]:
        return {PAGER, *self._routing.matching("pages", each)}
