"""Rollbacks that wait to be looked at, so that a deploy of the whole fleet holds up no other decision.

Invariant: only a need that the arbiter takes for healthy waits here. So waiting can make an action later, and
can never leave one standing on evidence that has changed.
"""

import heapq
import math
from collections.abc import Iterable
from typing import NamedTuple

from galewatch.evidence.rations import Rations
from galewatch.policy.partitions import partition_of
from galewatch.policy.world import Need


class Place(NamedTuple):
    """A need's place in a line. Needs that came at one position go by name."""

    position: int
    need: Need
    is_failing: bool
    """If not, only its service's deploys have changed, or it has recovered."""


class RollbackQueues:
    """Each partition has two lines, each with a ration. The dealer may give the failing one extra turns."""

    def __init__(self, saved: Iterable[Place] = ()) -> None:
        self.places: dict[Need, Place] = {}
        self._heaps: dict[tuple[int, bool], list[Place]] = {}
        """By partition and `is_failing`. They may also hold places that were given up."""
        self._lengths: dict[tuple[int, bool], int] = {}
        for place in saved:
            self.add(place)

    def add(self, new: Place) -> None:
        if not (old := self.places.get(new.need)) or old.is_failing < new.is_failing:
            self._move(new)

    def is_failing(self, need: Need) -> bool:
        return need in self.places and self.places[need].is_failing

    def recover(self, need: Need) -> None:
        """Its service is well again, so no service that is failing need wait behind it."""
        self._move(self.places[need]._replace(is_failing=False))

    def _move(self, new: Place) -> None:
        line = partition_of("service", new.need.target), new.is_failing
        if old := self.places.get(new.need):
            self._shorten((line[0], old.is_failing), 1)
        self.places[new.need], self._lengths[line] = new, self._lengths.get(line, 0) + 1
        heapq.heappush(self._heaps.setdefault(line, []), new)

    def take(self, rations: Rations, time: float) -> list[Need]:
        """Returns the needs whose turn has come."""
        taken: list[Need] = []
        for line, length in list(self._lengths.items()):
            if granted := rations.take(line[0], "failing" if line[1] else "deployed", length, time):
                taken += self._take_first(line, granted)
        return taken

    def is_backed_up(self, rations: Rations, time: float) -> bool:
        """Tells whether more failing services wait in some partition than its ration allows for."""
        return any(
            is_failing and length > rations.left(partition, "failing", time)
            for (partition, is_failing), length in self._lengths.items()
        )

    def take_extra(self, rations: Rations, turns: int) -> list[Need]:
        """Returns the failing needs that get these partitions' shares of the whole fleet's extra turns."""
        taken: list[Need] = []
        for (partition, is_failing), length in list(self._lengths.items()):
            if is_failing:
                own_turns = math.ceil(turns * rations.share(partition, "failing"))
                taken += self._take_first((partition, is_failing), min(length, own_turns))
        return taken

    def _take_first(self, line: tuple[int, bool], count: int) -> list[Need]:
        heap, taken = self._heaps[line], list[Need]()
        while len(taken) < count:
            if self.places.get((place := heapq.heappop(heap)).need) == place:
                taken.append(self.places.pop(place.need).need)
        self._shorten(line, count)
        return taken

    def _shorten(self, line: tuple[int, bool], by: int) -> None:
        self._lengths[line] -= by
        if not self._lengths[line]:
            del self._lengths[line], self._heaps[line]
