"""Pages for a person, one for each cause.

A page stands for as long as some *source* (a blocked need, a target, a signal) gives it as a reason, and is
resolved when none does. A source that joins a standing page raises it again, but ever more rarely, so a
thousand blocked drains are a few notifications and not a thousand.
"""

import heapq
from collections import Counter
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from galewatch_compat.release_0_5_0.gate.clock import Clock

PAGES_MAX = 4096
TARGETS_NAMED_MAX = 20
KEPT_S = 3600.0
"""A resolved page is listed this long. So is one about an event, which nothing resolves."""
AGAIN_FIRST_S, AGAIN_LAST_S = 10.0, 3600.0


class Page(msgspec.Struct, frozen=True):
    key: str
    summary: str
    details: dict[str, str]
    steady: float
    """When it was last raised or resolved."""
    delivered: bool = False
    number: int = 0
    """New each time that the key is raised."""
    time: float = 0
    resolved: bool = False
    repeats: int = 0


class Cause(NamedTuple):
    key: str
    summary: str
    details: dict[str, str]


class PageState(msgspec.Struct):
    listed: dict[str, Page] = {}
    """The most recently raised comes last."""
    sources: dict[str, list[str]] = {}
    """The keys that each gives."""
    news: dict[str, Cause] = {}
    """For a standing page, its newest source that nobody has been told of."""
    raised: int = 0


def _target_in(source: str) -> str:
    """A source is `target OF:TARGET`, or else has its target after a line break."""
    return source.partition(":" if source.startswith("target ") else "\n")[2]


class Pages:
    def __init__(self, state: PageState, clock: Clock) -> None:
        self._state, self._clock = state, clock
        self._sources = Counter(key for keys in state.sources.values() for key in keys)
        self.changed = False

    def notify(self, cause: Cause, repeats: int = 0) -> None:
        """Raises a page, whether or not its key stands."""
        state, clock = self._state, self._clock
        state.raised += 1
        state.listed.pop(cause.key, None)
        state.news.pop(cause.key, None)
        if len(state.listed) >= PAGES_MAX:
            del state.listed[next(iter(state.listed))]
        summary, details, others = cause.summary, cause.details, self._sources[cause.key] - 1
        if others > 0:
            targets = (_target_in(source) for source, keys in state.sources.items() if cause.key in keys)
            summary += f" (and {others} more)"
            details = details | {"targets": ", ".join(heapq.nsmallest(TARGETS_NAMED_MAX, targets))}
        state.listed[cause.key] = Page(
            cause.key, summary, details, clock.steady, False, state.raised, clock.time, False, repeats
        )
        self.changed = True

    def warn(self, cause: Cause) -> None:
        """Raises a page, unless its key stands."""
        if (page := self._state.listed.get(cause.key)) is None or page.resolved:
            self.notify(cause)

    def give(self, source: str, causes: list[Cause]) -> None:
        """Replaces all that a source has to say."""
        state, keys = self._state, [cause.key for cause in causes]
        before = state.sources.get(source, [])
        if keys == before:
            return
        if keys:
            state.sources[source] = keys
        else:
            del state.sources[source]
        for cause in causes:
            if cause.key not in before:
                self._sources[cause.key] += 1
                page = state.listed.get(cause.key)
                if page is None or page.resolved:
                    self.notify(cause)
                else:
                    state.news[cause.key] = cause
        for key in before:
            if key not in keys:
                self._sources[key] -= 1
                if not self._sources[key]:
                    del self._sources[key]
                    self._resolve(key)

    def sources(self, prefix: str) -> list[str]:
        return [source for source in self._state.sources if source.startswith(prefix)]

    def _resolve(self, key: str) -> None:
        self._state.news.pop(key, None)
        if page := self._state.listed.get(key):
            self._state.listed[key] = replace(page, resolved=True, steady=self._clock.steady)
            self.changed = True

    def delivered(self, numbers: list[int]) -> None:
        listed, wanted = self._state.listed, set(numbers)
        for key, page in listed.items():
            if page.number in wanted and not page.delivered:
                listed[key], self.changed = replace(page, delivered=True), True

    def review(self) -> None:
        """Call it about once a second."""
        state, steady = self._state, self._clock.steady
        for key, page in list(state.listed.items()):
            age_s = steady - page.steady
            if key in state.news:
                if age_s >= min(AGAIN_FIRST_S * 6 ** min(page.repeats, 8), AGAIN_LAST_S):
                    self.notify(state.news[key], page.repeats + 1)
            elif age_s > KEPT_S and page.delivered and key not in self._sources:
                if page.resolved:
                    del state.listed[key]
                    self.changed = True
                else:
                    self._resolve(key)
