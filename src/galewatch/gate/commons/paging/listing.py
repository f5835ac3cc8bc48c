"""The list of pages, and what each receiver has open or is owed.

Every change to a page passes through `PageList.put`, which sees to it that whatever a receiver may have open,
and should not, is owed a resolve, as one of the leftovers. It also gives each page at PagerDuty its episode.
An episode that has ended is never used again.
"""

import heapq
from collections import defaultdict
from collections.abc import Callable, Container, Iterator
from functools import partial

from msgspec.structs import replace

from galewatch.actuators.receivers.setting import parse
from galewatch.gate.commons.paging.routing import PageRouting
from galewatch.gate.records import TroubleIncident
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.leftovers import Episode, Leftover, Leftovers
from galewatch.gate.state.page import Page, holds_open, needing_incidents, opened_by
from galewatch.gate.state.pages import PageState, without

RESOLVED_MAX = 4096
KEPT_S = 3600.0
"""A resolved page is listed this long. So is one about an event, which nothing resolves."""

KeysByKind = dict[str, set[str]]


class PageList:
    def __init__(
        self, state: PageState, clock: Clock, routing: PageRouting, has_cause: Callable[[Leftover], bool]
    ) -> None:
        """`has_cause` tells whether a leftover's page has a source that its receiver would have matched."""
        self._state, self._clock, self._routing, self._has_cause = state, clock, routing, has_cause
        self.pages, self.leftovers = state.listed, Leftovers(state.leftovers, clock)
        self.standing = {key for key, page in state.listed.items() if not page.resolved}
        self._keys = {page.number: key for key, page in state.listed.items()}
        self.changed = False
        self.replaced: dict[int, dict[str, KeysByKind]] = {}
        """By incident and receiver: the pages for which the incident's page stands in there."""
        self.stirred_incidents: set[int] = set()
        """Those for which `replaced` has changed in this round."""
        self.keys_by_target: dict[str, set[str]] = {}
        """The listed keys that name each target."""
        for page in state.listed.values():
            self._file(page)
        self.stirred_incidents.clear()

    def standing_page(self, key: str) -> Page | None:
        return self.pages[key] if key in self.standing else None

    def new_episode(self) -> Episode:
        self._state.raised += 1
        return Episode(self._routing.generation(), self._state.raised)

    def put(self, key: str, page: Page | None, before: dict[str, str] | None = None) -> None:
        """Lists a page in place of the key's last, or with None forgets that.

        If the receivers' settings have changed too, `before` gives them as they were.
        """
        earlier, settings = self.pages.get(key), self._routing.settings()
        before = settings if before is None else before
        were_open = opened_by(earlier, before)
        if earlier:
            self._keys.pop(earlier.number, None)
        if page:
            page = self._with_episodes(page, earlier, settings)
            self._keys[page.number] = key
        if page != earlier:
            self._store(key, earlier, page)
        are_open = opened_by(page, settings)
        if earlier:
            for opened in sorted(were_open - are_open):
                where = () if opened.receiver == "pager" else parse(before[opened.receiver]).where
                left = Leftover(key, opened, earlier.summary, earlier.time, earlier.labels, where=where)
                self.leftovers.add(left)
        self.leftovers.follow(key, are_open, partial(holds_open, page, settings, self._has_cause))

    def _store(self, key: str, earlier: Page | None, page: Page | None) -> None:
        self.changed = True
        if earlier:
            self._unfile(earlier)
        if page:
            self.pages[key] = page
            self._file(page)
        else:
            del self.pages[key]
        (self.standing.add if page and not page.resolved else self.standing.discard)(key)

    def _file(self, page: Page) -> None:
        if target := page.about.target:
            self.keys_by_target.setdefault(target, set()).add(page.key)
        for name, incident in page.replaced_by.items():
            by_kind = self.replaced.setdefault(incident, {}).setdefault(name, defaultdict(set))
            by_kind[page.about.kind_of_page].add(page.key)
            self.stirred_incidents.add(incident)

    def _unfile(self, page: Page) -> None:
        if target := page.about.target:
            self.keys_by_target[target].remove(page.key)
            if not self.keys_by_target[target]:
                del self.keys_by_target[target]
        for name, incident in page.replaced_by.items():
            by_receiver, kind = self.replaced[incident], page.about.kind_of_page
            by_receiver[name][kind].remove(page.key)
            self.stirred_incidents.add(incident)
            if not by_receiver[name][kind]:
                del by_receiver[name][kind]
            if not by_receiver[name]:
                del by_receiver[name]
            if not by_receiver:
                del self.replaced[incident]

    def _with_episodes(self, page: Page, earlier: Page | None, settings: dict[str, str]) -> Page:
        """Each receiver that needs an episode keeps the one that the page names, or gets a new one."""
        names = needing_incidents(page, settings)
        if names == list(page.incidents):  # They are kept sorted.
            return page
        is_raised = earlier is None or earlier.number != page.number
        new = page.episode if is_raised or page.incidents.keys() >= set(names) else self.new_episode()
        return replace(page, incidents={name: page.incidents.get(name, new) for name in names})

    def resolve(self, key: str) -> None:
        """Ends a standing page. One that nobody was sent has nothing to tell, and is forgotten at once."""
        page = self.pages[key]
        resolved = replace(page, resolved=True, steady=self._clock.steady, replaced_by={})
        self.put(key, None if page.goes_nowhere else resolved)

    def forget_resolved(self) -> None:
        """Drops the resolved pages that are old, and the oldest of too many."""
        oldest = self._clock.steady - KEPT_S
        for page in [page for page in self.pages.values() if page.resolved and page.steady < oldest]:
            if page.is_taken_by_all or self._routing.is_from_before_a_copy(page.generation):
                self.put(page.key, None)
        if (surplus := len(self.pages) - len(self.standing) - RESOLVED_MAX) > 0:
            resolved = (page for page in self.pages.values() if page.resolved)
            for page in heapq.nsmallest(surplus, resolved, _order_of_forgetting):
                self.put(page.key, None)

    # What executors say

    def delivered(self, numbers: list[int]) -> None:
        for page in self._numbered(numbers):
            self._put_taken(replace(page, delivered=True))

    def taken(self, receiver: str, numbers: list[int], edited: int | None) -> None:
        """`edited` is the position of the last edit of that receiver which their sender knew of."""
        if edited is not None and edited != self._state.edits.get(receiver, 0):
            return
        for page in self._numbered(numbers):
            self._put_taken(replace(page, owed=without(page.owed, receiver)))

    def _put_taken(self, page: Page) -> None:
        """A page that is taking over from an incident's, or the reverse, has been waiting for this."""
        self.put(page.key, page)
        if page.replaced_by:
            self._state.to_reroute[page.key] = True
        elif page.incident:
            self._state.to_reword[page.key] = True

    def _numbered(self, numbers: list[int]) -> Iterator[Page]:
        return (self.pages[self._keys[number]] for number in numbers if number in self._keys)

    def resolved_leftovers(self, ids: list[int]) -> None:
        self.changed |= self.leftovers.note_resolved(ids)

    def note_troubles(self, opened: list[TroubleIncident], ended: list[TroubleIncident]) -> None:
        self.leftovers.note_troubles(opened, ended, self._routing.generation())
        self.changed |= bool(opened or ended)

    def disown(self) -> None:
        """Leaves all that has been sent so far to the cluster of which this one is a drill.

        Call it once every receiver is unset. The pages become this generation's, so that a receiver which is
        set later cannot take them for the original's.
        """
        self.leftovers.forget_all()
        for key, page in sorted(self.pages.items()):
            self.put(key, replace(page, generation=self._routing.generation()))


def joining_an_episode(
    page: Page, name: str, held: list[Episode], ended: Container[tuple[str, Episode]]
) -> Page:
    """Gives a new or moved receiver an episode that is open, if no resolve of that may be on its way.

    If it has the same routing key as before, or as a receiver that it replaces, nobody is then paged twice.
    """
    others = {other: episode for other, episode in page.incidents.items() if other != name}
    choices = [page.incidents[name]] if name in page.incidents else [*others.values(), *held]
    episode = max((episode for episode in choices if (page.key, episode) not in ended), default=None)
    return replace(page, incidents=others | {name: episode} if episode else others)


def _order_of_forgetting(page: Page) -> tuple[bool, float, int]:
    return not page.is_taken_by_all, page.steady, page.number
