"""Pages for a person, one for each cause.

A page stands for as long as some *source* (a blocked need, a target, a signal) gives it as a reason, and is
resolved when none does. A source that joins a standing page raises it again, but ever more rarely, so a
thousand blocked drains are a few notifications and not a thousand. A page about an event has no source, and
stands for an hour.

A standing page is never dropped. Once `STANDING_MAX` stand, each further cause joins an *overflow page*, of
which there is one for each first word of a key: `more failed`, `more unknown`.
"""

import heapq
from collections import defaultdict
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from galewatch.gate.state.clock import Clock

STANDING_MAX = 8192
RESOLVED_MAX = 4096
TARGETS_NAMED_MAX = 20
KEPT_S = 3600.0
"""A resolved page is listed this long. So is one about an event, which nothing resolves."""
AGAIN_FIRST_S, AGAIN_LAST_S = 10.0, 3600.0
SAME_ALARM_S = 60.0
"""A page that covers others is only reworded, and not raised again, for those that join it within this. An
incident of its own waits no longer than this to be told."""


class Page(msgspec.Struct, frozen=True):
    key: str
    summary: str
    details: dict[str, str]
    steady: float
    """When it was last raised or resolved."""
    delivered: bool = False
    number: int = 0
    """New each time that the key is raised."""
    time: float = 0.0
    resolved: bool = False
    repeats: int = 0


class Cause(NamedTuple):
    key: str
    summary: str
    details: dict[str, str]
    covers_others: bool = False
    """Its page tells a person all that matters of any other source, as one about the fleet's budget does."""
    is_own_incident: bool = False
    """A person must see to it whatever else shares its page, as with a bad deploy."""


class PageState(msgspec.Struct):
    """Nothing depends on the order of these dictionaries."""

    listed: dict[str, Page] = {}
    sources: dict[str, list[str]] = {}
    """The keys that each gives. A list is replaced, never changed."""
    news: dict[str, Cause] = {}
    """For a standing page, its newest cause that nobody has been told of."""
    raised: int = 0


def _target_in(source: str) -> str:
    """A source is `target OF:TARGET`, or else has its target after a line break."""
    return source.partition(":" if source.startswith("target ") else "\n")[2]


def _overflow_key(key: str) -> str:
    return f"more {key.partition(' ')[0]}"


def _again_after_s(page: Page, news: Cause) -> float:
    longest = SAME_ALARM_S if news.is_own_incident else AGAIN_LAST_S
    return min(AGAIN_FIRST_S * 6.0 ** min(page.repeats, 8), longest)


class Pages:
    def __init__(self, state: PageState, clock: Clock) -> None:
        self._state, self._clock = state, clock
        self.changed = False
        self._standing = {key for key, page in state.listed.items() if not page.resolved}
        self._undelivered = {page.number: key for key, page in state.listed.items() if not page.delivered}
        self._givers = defaultdict[str, set[str]](set)
        """The sources of each key."""
        self._overflowed = defaultdict[str, set[str]](set)
        """For each overflow page, the keys that have a source and no page of their own."""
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
        shared = Cause(overflow_key, summary, cause.details)
        if overflow_key in self._standing:
            self._state.news[overflow_key] = shared
        else:
            self._raise(shared)

    def warn(self, cause: Cause) -> None:
        """Raises a page, unless its key stands."""
        if cause.key not in self._standing:
            self.notify(cause)

    def give(self, source: str, causes: list[Cause]) -> None:
        """Replaces all that a source has to say."""
        if not causes and source not in self._state.sources:
            return
        state, by_key = self._state, {cause.key: cause for cause in causes}
        keys, before = list(by_key), state.sources.get(source, [])
        if keys == before:
            return
        if keys:
            state.sources[source] = keys
        else:
            del state.sources[source]
        for key, cause in by_key.items():
            if key not in before:
                self._givers[key].add(source)
                if key in self._standing:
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

    def gives(self, source: str, key: str) -> bool:
        return key in self._state.sources.get(source, ())

    def sources(self, prefix: str) -> list[str]:
        return sorted(source for source in self._state.sources if source.startswith(prefix))

    def delivered(self, numbers: list[int]) -> None:
        listed = self._state.listed
        for number in numbers:
            if (key := self._undelivered.pop(number, None)) is not None:
                listed[key], self.changed = replace(listed[key], delivered=True), True

    def raise_again(self) -> None:
        """For a pager that was not there when the standing pages were raised."""
        for key in sorted(self._standing):
            self._forget(page := self._state.listed[key])
            self._state.raised = number = self._state.raised + 1
            self._state.listed[key] = replace(page, number=number, delivered=False)
            self._undelivered[number] = key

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
                self._forget(page)
            elif page.key not in self._givers and page.key not in self._overflowed:
                self._resolve(page.key)
        if (surplus := len(listed) - len(self._standing) - RESOLVED_MAX) > 0:
            resolved = (page for page in listed.values() if page.resolved)
            for page in heapq.nsmallest(surplus, resolved, lambda p: (not p.delivered, p.steady, p.number)):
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
        state.listed[key] = Page(
            key, summary, details, clock.steady, False, state.raised, clock.time, False, repeats
        )
        self._standing.add(key)
        self._undelivered[state.raised], self.changed = key, True

    def _leave_overflow(self, key: str) -> None:
        overflow_key = _overflow_key(key)
        if key in (keys := self._overflowed.get(overflow_key, set())):
            keys.remove(key)
            if not keys:
                del self._overflowed[overflow_key]
                self._resolve(overflow_key)

    def _resolve(self, key: str) -> None:
        if key in self._standing:
            listed = self._state.listed
            self._standing.remove(key)
            self._state.news.pop(key, None)
            listed[key], self.changed = replace(listed[key], resolved=True, steady=self._clock.steady), True

    def _forget(self, page: Page) -> None:
        del self._state.listed[page.key]
        self._undelivered.pop(page.number, None)
        self.changed = True
