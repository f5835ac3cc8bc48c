"""Facts about the fleet's targets as packed columns by slot, which the commons' C reads in place.

A target costs some tens of bytes here, where Python objects would cost hundreds. `commons.h` has the layout.
"""

import ctypes
from array import array
from collections import defaultdict
from collections.abc import Callable

PRESENT, UNLISTED, UNREADY, UNCONFIRMED, UNSURE, REDUNDANT = (1 << bit for bit in range(6))
SORTS = "host", "tenant", "service"
NO_STAND_IN = -1
_WORD = 8


class Blobs:
    """A string of bytes for each slot, all in one arena. Freed room is used again for a like size."""

    def __init__(self, on_move: Callable[[], None]) -> None:
        """`on_move` is called when the arena has a new address."""
        self._arena, self._spans, self._on_move = bytearray(_WORD), array("I"), on_move
        self._words_used = 0
        self._free = defaultdict[int, "array[int]"](lambda: array("I"))

    def add_slots(self, count: int) -> None:
        self._spans.frombytes(bytes(2 * self._spans.itemsize * count))

    def __getitem__(self, slot: int) -> bytearray:
        start = _WORD * self._spans[2 * slot]
        return self._arena[start : start + self._spans[2 * slot + 1]]

    def __setitem__(self, slot: int, blob: bytes) -> None:
        spans, size = self._spans, len(blob)
        if (former_size := spans[2 * slot + 1]) != size:
            spans[2 * slot + 1] = size
            if (words := _words_for(size)) != (former_words := _words_for(former_size)):
                if former_words:
                    self._free[former_words].append(spans[2 * slot])
                spans[2 * slot] = self._allocate(words)
        start = _WORD * spans[2 * slot]
        self._arena[start : start + size] = blob

    def _allocate(self, words: int) -> int:
        if free := self._free.get(words):
            return free.pop()
        start, self._words_used = self._words_used, self._words_used + words
        if (missing := _WORD * self._words_used - len(self._arena)) > 0:
            self._arena += bytes(missing + 4096)
            self._on_move()
        return start

    @property
    def addresses(self) -> tuple[int, int]:
        return ctypes.addressof(ctypes.c_char.from_buffer(self._arena)), self._spans.buffer_info()[0]


def _words_for(size: int) -> int:
    """Rounds up to one of eight sizes for each power of two, so that freed room is likely to fit again."""
    words = (size + _WORD - 1) // _WORD
    return words if words <= 16 else -(-words >> (spare := words.bit_length() - 4)) << spare


class SortColumns:
    """The columns of the hosts, the tenants or the services."""

    def __init__(self, on_move: Callable[[], None]) -> None:
        self.traits = array("B")
        self.names = Blobs(on_move)
        """A target that has left keeps its name until its slot is used again."""
        self.reaches = Blobs(on_move)
        """As `TargetSummary.services`. Services have none."""


class FleetColumns:
    def __init__(self) -> None:
        self.sorts = {of: SortColumns(self._publish) for of in SORTS}
        self.serving_hosts = array("i")
        """For each service, how many hosts have a ready instance of it."""
        self.next_stand_in = array("i")
        """The services that stand in for each other form a ring. Any other has `NO_STAND_IN`."""
        self.layout = array("q", bytes(8 * 20))
        """The `Fleet` of `commons.h`. It never moves, and always has the columns' present addresses."""
        self._publish()

    def add_slots(self, of: str, count: int) -> None:
        columns = self.sorts[of]
        columns.traits.frombytes(bytes(count))
        columns.names.add_slots(count)
        if of == "service":
            self.serving_hosts.extend(array("i", [0]) * count)
            self.next_stand_in.extend(array("i", [NO_STAND_IN]) * count)
        else:
            columns.reaches.add_slots(count)
        self._publish()

    def join_ring(self, service: int, member: int) -> None:
        """Puts a service in the ring of stand-ins that has this member, which may be the service itself."""
        ring = self.next_stand_in
        ring[service] = service if member == service else ring[member]
        ring[member] = service

    def leave_ring(self, service: int) -> int:
        """Returns another member of its ring, or the service if it was alone."""
        ring, before = self.next_stand_in, service
        while ring[before] != service:
            before = ring[before]
        ring[before], ring[service] = ring[service], NO_STAND_IN
        return before

    def _publish(self) -> None:
        fields: list[int] = []
        for columns in self.sorts.values():
            address, slots = columns.traits.buffer_info()
            fields += slots, address, *columns.names.addresses, *columns.reaches.addresses
        fields += self.serving_hosts.buffer_info()[0], self.next_stand_in.buffer_info()[0]
        self.layout[:] = array("q", fields)
