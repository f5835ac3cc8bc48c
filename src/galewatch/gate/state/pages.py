"""Pages for a person, one for each cause.

A page stands for as long as some *source* (a blocked need, a target, a signal) gives it as a reason, and is
resolved when none does. A source that joins a standing page raises it again, but ever more rarely, so a
thousand blocked drains are a few notifications and not a thousand. A page about an event has no source, and
stands for an hour.

A standing page is never dropped. Once `STANDING_MAX` stand, each further cause joins an *overflow page*, of
which there is one for each first word of a key: `more failed`, `more unknown`.

The pager gets every page. A receiver gets those that it matches for any one source, so a source that matches
a further receiver raises its page again at once.
"""

import heapq
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import reduce
from itertools import chain
from typing import NamedTuple, Protocol

import msgspec
from msgspec.structs import replace

from galewatch.actuators.receivers.setting import Receiver, leaves_incidents
from galewatch.gate.state.actions import number_of
from galewatch.gate.state.clock import Clock

STANDING_MAX = 8192
RESOLVED_MAX = 4096
TARGETS_NAMED_MAX = 20
FORMER_MAX = 16
KEPT_S = 3600.0
"""A resolved page is listed this long. So is one about an event, which nothing resolves."""
AGAIN_FIRST_S, AGAIN_LAST_S = 10.0, 3600.0
SAME_ALARM_S = 60.0
"""A page that covers others is only reworded, and not raised again, for those that join it within this. An
incident of its own waits no longer than this to be told."""


Labels = dict[str, str]


class Router(Protocol):
    def receivers(self, gets: str) -> dict[str, Receiver]: ...
    def matching(self, gets: str, each: Iterable[Labels]) -> set[str]: ...
    def of_page(self, key: str, source: str) -> Labels: ...


class Page(msgspec.Struct, frozen=True):
    key: str
    summary: str
    details: dict[str, str]
    steady: float
    """When it was last raised or resolved."""
    delivered: bool = False
    """To the pager."""
    number: int = 0
    """New each time that the key is raised."""
    time: float = 0.0
    resolved: bool = False
    repeats: int = 0
    receivers: tuple[str, ...] = ()
    """The settings of those that it is for."""
    owed: tuple[str, ...] = ()
    """Those of them that have yet to take it."""
    unresolved: tuple[str, ...] = ()
    """The receivers that hold an incident open under its key, and have yet to take a resolve."""
    labels: Labels = {}
    """Those that its sources shared when it was raised. It has none unless it has receivers."""
    former: tuple[tuple[str, str], ...] = ()
    """Receivers, each with an earlier setting under which it may hold an incident open. Its resolve goes
    there too. Not sooner, since two routing keys may lead to the same incident."""

    @property
    def decision(self) -> int:
        """The number of the decision that it is about, or 0."""
        return 0 if "targets" in self.details else number_of(self.details.get("action", ""))

    @property
    def is_taken_by_all(self) -> bool:
        return self.delivered and not self.owed


class Notice(msgspec.Struct, frozen=True):
    action: str
    summary: str
    labels: Labels
    owed: tuple[str, ...]


class Cause(NamedTuple):
    key: str
    summary: str
    details: dict[str, str]
    covers_others: bool = False
    """Its page tells a person all that matters of any other source, as one about the fleet's budget does."""
    is_own_incident: bool = False
    """A person must see to it whatever else shares its page, as with a bad deploy."""
    stands_for: str = ""
    """For an overflow page, the key that had no room."""


class PageState(msgspec.Struct):
    """Only the order of `notices` matters."""

    listed: dict[str, Page] = {}
    sources: dict[str, list[str]] = {}
    """The keys that each gives. A list is replaced, never changed."""
    news: dict[str, Cause] = {}
    """For a standing page, its newest cause that nobody has been told of."""
    raised: int = 0
    notices: dict[int, Notice] = {}
    """By the number of the decision, the oldest first."""


def without(names: Iterable[str], name: str) -> tuple[str, ...]:
    return tuple(one for one in names if one != name)


def _shared(each: Iterable[Labels]) -> Labels:
    return reduce(
        lambda kept, its: {name: text for name, text in kept.items() if its.get(name) == text}, each
    )


def _target_in(source: str) -> str:
    """A source is `target OF:TARGET`, or else has its target after a line break."""
    return source.partition(":" if source.startswith("target ") else "\n")[2]


def targets_of(state: PageState, key: str) -> list[str]:
    """All that a page now stands for. Its details name only the first few."""

    def page_of(given: str) -> str:
        own = state.listed.get(given)
        return given if own and not own.resolved else _overflow_key(given)

    sources = (source for source, keys in state.sources.items() if key in map(page_of, keys))
    return sorted(set(map(_target_in, sources)) - {""})


def _overflow_key(key: str) -> str:
    return f"more {key.partition(' ')[0]}"


def _again_after_s(page: Page, news: Cause) -> float:
    longest = SAME_ALARM_S if news.is_own_incident else AGAIN_LAST_S
    return min(AGAIN_FIRST_S * 6.0 ** min(page.repeats, 8), longest)


class Pages:
    def __init__(self, state: PageState, clock: Clock, router: Router) -> None:
        self._state, self._clock, self._router = state, clock, router
        self.changed = False
        self._standing = {key for key, page in state.listed.items() if not page.resolved}
        self._keys = {page.number: key for key, page in state.listed.items()}
        self._givers = defaultdict[str, set[str]](set)
        """The sources of each key."""
        self._overflowed = defaultdict[str, set[str]](set)
        """For each overflow page, the keys that have a source and no page of their own."""
        self._matched = defaultdict[str, dict[str, str]](dict)
        """By key and receiver, the source that last matched. It is tried first, which only saves time."""
        for source, keys in state.sources.items():
            for key in keys:
                self._givers[key].add(source)
                if key not in self._standing:
                    self._overflowed[_overflow_key(key)].add(key)

    def notify(self, cause: Cause) -> None:
        """Raises a page, whether or not its key stands."""
        key, overflow_key = cause.key, _overflow_key(cause.key)
        if key in self._standing or len(self._standing) < STANDING_MAX:
            self._raise(cause)
            self._leave_overflow(key)
            return
        if key in self._givers:
            self._overflowed[overflow_key].add(key)
        summary = f"Over {STANDING_MAX:,} pages stand, so more like this one share a page: {cause.summary}"
        shared = Cause(overflow_key, summary, cause.details, stands_for=key)
        if overflow_key in self._standing and not self._reaches_more(overflow_key, self._labels(key)):
            self._state.news[overflow_key] = shared
        else:
            self._raise(shared)

    def warn(self, cause: Cause) -> None:
        """Raises a page, unless its key stands."""
        if cause.key not in self._standing:
            self.notify(cause)

    def give(self, source: str, causes: list[Cause], adds: bool = False) -> None:
        """Replaces all that a source has to say, or adds to it."""
        if not causes and source not in self._state.sources:
            return
        state, by_key = self._state, {cause.key: cause for cause in causes}
        before = state.sources.get(source, [])
        keys = list(dict.fromkeys([*before, *by_key]) if adds else by_key)
        if keys == before:
            return
        if keys:
            state.sources[source] = keys
        else:
            del state.sources[source]
        for key, cause in by_key.items():
            if key not in before:
                self._givers[key].add(source)
                its_own = (self._router.of_page(one, source) for one in [key])
                if key in self._standing and not self._reaches_more(key, its_own):
                    is_fresh = self._clock.steady - state.listed[key].steady < SAME_ALARM_S
                    state.news[key] = cause if is_fresh else cause._replace(covers_others=False)
                else:
                    self.notify(cause)
        for key in set(before).difference(keys):
            self._givers[key].remove(source)
            if not self._givers[key]:
                del self._givers[key]
                self._resolve(key)
                self._leave_overflow(key)
            elif key in self._standing:
                self._withdraw_from_unmatched(key)

    def _withdraw_from_unmatched(self, key: str) -> None:
        """For each receiver, a page is over once the sources that it matches have gone."""
        if not (names := self._state.listed[key].receivers):
            return
        receivers, sources, matched = self._router.receivers("pages"), self._givers[key], self._matched[key]
        for name in names:
            for source in chain(sources & {matched.get(name, "")}, sources):
                if receivers[name].matches(self._router.of_page(key, source)):
                    matched[name] = source
                    break
            else:
                self._withdraw(key, name, receivers[name].keeps_incidents)

    def has_source(self, source: str) -> bool:
        return source in self._state.sources

    def gives(self, source: str, key: str) -> bool:
        return key in self._state.sources.get(source, ())

    def sources(self, prefix: str) -> list[str]:
        return sorted(source for source in self._state.sources if source.startswith(prefix))

    def delivered(self, numbers: list[int]) -> None:
        listed = self._state.listed
        for number in numbers:
            if (key := self._keys.get(number)) is not None and not listed[key].delivered:
                listed[key], self.changed = replace(listed[key], delivered=True), True

    def taken(self, receiver: str, numbers: list[int], resolves: list[int]) -> None:
        for page in self._numbered(numbers):
            self._put(replace(page, owed=without(page.owed, receiver)))
        for page in self._numbered(resolves):
            former = tuple(one for one in page.former if one[0] != receiver)
            self._put(replace(page, unresolved=without(page.unresolved, receiver), former=former))

    def remember_former(self, name: str, old: str | None, new: str | None) -> None:
        """Call it before `follow_receiver`, with a receiver's old setting and its new one."""
        for page in list(self._state.listed.values()) if leaves_incidents(old, new) else ():
            if name in page.unresolved or (name in page.receivers and not page.resolved):
                self._put(replace(page, former=(*page.former, (name, old))[-FORMER_MAX:]))

    def follow_receiver(self, name: str) -> None:
        """Its setting has changed. It gets the standing pages that it now matches, as a new pager does."""
        receiver = self._router.receivers("pages").get(name)
        for key, page in sorted(self._state.listed.items()):
            if receiver and not page.resolved and any(map(receiver.matches, self._labels(key))):
                labels = page.labels if page.receivers else _shared(self._labels(key))
                receivers, owed = (tuple(sorted({*names, name})) for names in (page.receivers, page.owed))
                unresolved = without(page.unresolved, name)
                self._put(replace(page, receivers=receivers, owed=owed, unresolved=unresolved, labels=labels))
            elif receiver:
                unresolved = page.unresolved if receiver.keeps_incidents else without(page.unresolved, name)
                owed = page.owed if page.resolved else without(page.owed, name)
                self._put(replace(page, owed=owed, unresolved=unresolved))
                if not page.resolved and name in page.receivers:
                    self._withdraw(key, name, receiver.keeps_incidents)
            else:
                self._put(
                    replace(page, owed=without(page.owed, name), unresolved=without(page.unresolved, name))
                )
                self._withdraw(key, name, False)

    def _withdraw(self, key: str, name: str, is_owed_resolve: bool) -> None:
        page = self._state.listed[key]
        unresolved = tuple(sorted({*page.unresolved, name})) if is_owed_resolve else page.unresolved
        self._put(replace(page, receivers=without(page.receivers, name), unresolved=unresolved))

    def _numbered(self, numbers: list[int]) -> Iterator[Page]:
        return (self._state.listed[self._keys[number]] for number in numbers if number in self._keys)

    def _put(self, page: Page) -> None:
        if page != self._state.listed[page.key]:
            self._state.listed[page.key], self.changed = page, True

    def raise_again(self) -> None:
        """For a pager that was not there when the standing pages were raised."""
        for key in sorted(self._standing):
            self._forget(page := self._state.listed[key])
            self._state.raised = number = self._state.raised + 1
            self._state.listed[key] = replace(page, number=number, delivered=False, owed=page.receivers)
            self._keys[number] = key

    def review(self) -> None:
        """Call it about once a second."""
        listed, news, steady = self._state.listed, self._state.news, self._clock.steady
        for key in sorted(news):
            if (page := listed.get(key)) is None:  # 0.5.0 dropped standing pages in a flood.
                self.notify(news.pop(key))
            elif news[key].covers_others:
                summary, details = self._worded(news.pop(key))
                listed[key], self.changed = replace(page, summary=summary, details=details), True
            elif steady - page.steady >= _again_after_s(page, news[key]):
                self._raise(news[key], page.repeats + 1)
        for page in [page for page in listed.values() if page.delivered and steady - page.steady > KEPT_S]:
            if page.resolved:
                if not (page.owed or page.unresolved):
                    self._forget(page)
            elif page.key not in self._givers and page.key not in self._overflowed:
                self._resolve(page.key)
        if (surplus := len(listed) - len(self._standing) - RESOLVED_MAX) > 0:
            resolved = (page for page in listed.values() if page.resolved)
            for page in heapq.nsmallest(
                surplus, resolved, lambda p: (not p.is_taken_by_all or bool(p.unresolved), p.steady, p.number)
            ):
                self._forget(page)

    def _worded(self, cause: Cause) -> tuple[str, dict[str, str]]:
        """A summary and details that speak for all of its page's sources."""
        keys = self._overflowed.get(cause.key, [cause.key])
        if len(sources := {source for key in keys for source in self._givers.get(key, ())}) <= 1:
            return cause.summary, cause.details
        targets = ", ".join(heapq.nsmallest(TARGETS_NAMED_MAX, map(_target_in, sources)))
        return f"{cause.summary} (and {len(sources) - 1} more)", cause.details | {"targets": targets}

    def _raise(self, cause: Cause, repeats: int = 0) -> None:
        state, clock, key, (summary, details) = self._state, self._clock, cause.key, self._worded(cause)
        if earlier := state.listed.get(key):
            self._forget(earlier)
        state.raised += 1
        state.news.pop(key, None)
        page = Page(key, summary, details, clock.steady, False, state.raised, clock.time, False, repeats)
        state.listed[key] = self._routed(page, earlier, cause.stands_for)
        self._standing.add(key)
        self._keys[state.raised], self.changed = key, True

    def _routed(self, page: Page, earlier: Page | None, stands_for: str) -> Page:
        """It takes the place of the `earlier` page of its key, and so inherits what that still owed."""
        names, unresolved = self._router.matching("pages", self._labels(page.key, stands_for)), set[str]()
        if earlier:
            # An overflow page does not remember its events, so it keeps the receivers that they brought.
            names.update(earlier.receivers if stands_for and not earlier.resolved else earlier.owed)
            unresolved = {*earlier.unresolved, *(() if earlier.resolved else self._with_incidents(earlier))}
            page = replace(page, former=earlier.former)
        labels = _shared(self._labels(page.key, stands_for)) if names else {}
        receivers, gone = tuple(sorted(names)), tuple(sorted(unresolved - names))
        return replace(page, receivers=receivers, owed=receivers, unresolved=gone, labels=labels)

    def _labels(self, key: str, stands_for: str = "") -> Iterator[Labels]:
        """One or more sets: each source's."""
        for one in sorted({*self._overflowed.get(key, ()), stands_for} - {""}) or [key]:
            for source in sorted(self._givers.get(one, [""])):
                yield self._router.of_page(one, source)

    def _reaches_more(self, key: str, each: Iterable[Labels]) -> bool:
        return not self._router.matching("pages", each) <= set(self._state.listed[key].receivers)

    def _with_incidents(self, page: Page) -> list[str]:
        receivers = self._router.receivers("pages") if page.receivers else {}
        return [name for name in page.receivers if receivers[name].keeps_incidents]

    def _leave_overflow(self, key: str) -> None:
        overflow_key = _overflow_key(key)
        if key in (keys := self._overflowed.get(overflow_key, set())):
            keys.remove(key)
            if not keys:
                del self._overflowed[overflow_key]
                self._resolve(overflow_key)

    def _resolve(self, key: str) -> None:
        if key in self._standing:
            page = self._state.listed[key]
            self._standing.remove(key)
            self._matched.pop(key, None)
            self._state.news.pop(key, None)
            unresolved = tuple(sorted({*page.unresolved, *self._with_incidents(page)}))
            self._put(replace(page, resolved=True, steady=self._clock.steady, unresolved=unresolved))

    def _forget(self, page: Page) -> None:
        del self._state.listed[page.key]
        self._keys.pop(page.number, None)
        self.changed = True
