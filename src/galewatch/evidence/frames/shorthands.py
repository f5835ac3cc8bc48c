"""Events whose names are not exactly a series': they lack an instance or a host, or name an unlisted pod."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from galewatch.evidence.event import Event
from galewatch.native.events import SeriesTable
from galewatch.native.library import Integers
from galewatch.policy.adjacency import Adjacency
from galewatch.policy.catalog import STRAY, Catalog

Place = tuple[str | None, str | None, str | None]
"""A service, a host and an instance's id."""


class Completions:
    """Finds listed instances by names that lack the host or the id. It reads a service when first asked."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog, self._places = catalog, dict[Place, list[Place]]()
        self._services: dict[str | None, int] = {name: slot for slot, name in enumerate(catalog.services)}
        named = np.flatnonzero(catalog.is_named("instance"))
        self._at_first = Adjacency(named, catalog.instances["service"][named], len(catalog.services))
        self._is_read = np.zeros(len(catalog.services), np.bool_)
        self._since = defaultdict[int, list[int]](list)
        """By service: the instances that were named later, and have not been read."""

    def add(self, services: list[int], instances: list[int]) -> None:
        """Slots that have just been named."""
        catalog = self._catalog
        self._services.update((catalog.services[slot], slot) for slot in services)
        for slot in instances:
            self._since[catalog.instance_services[slot]].append(slot)

    def of(self, partial: Place) -> Sequence[Place]:
        if (service := self._services.get(partial[0])) is None:
            return ()
        unread = self._since.pop(service, [])
        if not self._is_read[service]:
            unread += self._at_first.of(service).tolist()
            self._is_read[service] = True
        for slot in filter(self._catalog.instance_ids.__getitem__, unread):
            name, host, _, id_ = self._catalog.subject_names("instance", slot)
            for key in (name, host, None), (name, None, id_):
                self._places.setdefault(key, []).append((name, host, id_))
        return self._places.get(partial, ())


class Shorthands:
    """Remembers what such names stood for. Working that out costs twenty times as much as an event.

    It is only a cache: an answer is used only while its series is present.
    """

    def __init__(self, size: int) -> None:
        self._table, self._size, self._count = SeriesTable(Event, size), size, 0
        self._series, self._pods = np.zeros((2, size + 1), np.int64)
        """By the table's number. Number 0 is for names that it does not have."""

    def _numbers(self, events: Sequence[Event]) -> Integers:
        numbers: Integers = self._table.columns(events)[0][0]
        return numbers

    def look_up(self, events: Sequence[Event]) -> tuple[Integers, Integers]:
        """Their series, or `STRAY`, and their pods."""
        numbers = self._numbers(events)
        return self._series.take(numbers), self._pods.take(numbers)

    def learn(self, events: Sequence[Event], series: Integers, pods: Integers) -> bool:
        """No two of them have the same names. False if there is no room."""
        numbers = self._numbers(events)
        new = np.flatnonzero(numbers == 0)
        if self._count + len(new) > self._size:
            return False
        numbers[new] = np.arange(self._count + 1, self._count + 1 + len(new))
        self._table.add([events[row] for row in new.tolist()], numbers[new])
        self._count += len(new)
        self._series[numbers], self._pods[numbers] = series, pods
        return True

    def forget(self, events: Sequence[Event]) -> None:
        self._series[self._numbers(events)] = STRAY
