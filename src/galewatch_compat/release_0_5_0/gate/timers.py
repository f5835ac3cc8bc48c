"""Wakes things at a log time. Each keeps its own `wake_at`, so a checkpoint need not hold the heap."""

import heapq
import math
from collections.abc import Iterator, Mapping
from typing import Generic, Protocol, TypeVar

from galewatch_compat.release_0_5_0.policy.world import Need

NEVER = math.inf

K = TypeVar("K", Need, str)


class Sleeper(Protocol):
    @property
    def wake_at(self) -> float: ...


class Timers(Generic[K]):
    def __init__(self, sleepers: Mapping[K, Sleeper]) -> None:
        self._sleepers: Mapping[K, Sleeper] = sleepers
        self._rebuild()

    def _rebuild(self) -> None:
        self._heap: list[tuple[float, K]] = sorted(
            (sleeper.wake_at, key) for key, sleeper in self._sleepers.items() if sleeper.wake_at < NEVER
        )

    def changed(self, key: K, was: float) -> None:
        """Call it once the sleeper has been stored. Its earlier timer stays in the heap, and is ignored."""
        if (wake_at := self._sleepers[key].wake_at) not in (was, NEVER):
            heapq.heappush(self._heap, (wake_at, key))
            if len(self._heap) > 4 * len(self._sleepers) + 1000:
                self._rebuild()

    def due(self, time: float) -> Iterator[K]:
        """The caller must give each a later `wake_at`, or forget it."""
        while self._heap and self._heap[0][0] <= time:
            wake_at, key = heapq.heappop(self._heap)
            if (sleeper := self._sleepers.get(key)) and sleeper.wake_at == wake_at:
                yield key

    @property
    def next_at(self) -> float:
        return self._heap[0][0] if self._heap else NEVER


def soonest(time: float, *times: float) -> float:
    """The first of `times`, as a whole millisecond after `time`. Rounding lets a recount keep its timer."""
    first = min(times, default=NEVER)
    return first if first == NEVER else (math.floor(1000 * max(first, time + 0.001)) + 1) / 1000
