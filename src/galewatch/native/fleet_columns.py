"""Facts about the fleet's targets as packed columns by slot, which the commons' C reads in place.

A target costs some tens of bytes here, where Python objects would cost hundreds. `commons.h` has the layout.
"""

import ctypes
from array import array
from collections.abc import Callable
from ctypes import c_char_p, c_int64, c_void_p

import numpy as np

from galewatch.native.library import Integers, function_address, kernel

PRESENT, UNLISTED, UNREADY, UNCONFIRMED, UNSURE, REDUNDANT = (1 << bit for bit in range(6))
SORTS = "host", "tenant", "service"
NO_STAND_IN = -1
_WORD, _SIZE_CLASSES, _SPARE_BYTES = 8, 256, 4096

_put = kernel("blobs_put", c_void_p, c_int64, c_char_p, c_int64, brief=True)
_put_all = kernel(
    "blobs_put_all", c_void_p, c_int64, c_char_p, c_char_p, c_int64, c_int64, c_char_p, c_int64, brief=True
)


class Blobs:
    """A string of bytes for each slot, all in one arena. Freed room is used again for a like size."""

    reader = function_address("blobs_reader")
    """The C function by which a `SlotIndex` reads it."""

    def __init__(self, on_move: Callable[[], None]) -> None:
        """`on_move` is called when the arena has a new address."""
        self._arena, self._spans, self._on_move = bytearray(_WORD), array("I"), on_move
        self._layout = array("q", [0]) * (4 + _SIZE_CLASSES)
        """The `Arena` of `fleet_columns.c`."""
        self.address = self._layout.buffer_info()[0]
        self._publish()

    def _publish(self) -> None:
        self._layout[:3] = array("q", [*self.addresses, len(self._arena) // _WORD])

    def add_slots(self, count: int) -> None:
        self._spans.extend(array("I", [0, 0]) * count)
        self._publish()

    def _grow(self, size: int) -> None:
        self._arena += bytes(size + _SPARE_BYTES)
        self._publish()
        self._on_move()

    def __getitem__(self, slot: int) -> bytearray:
        start = _WORD * self._spans[2 * slot]
        return self._arena[start : start + self._spans[2 * slot + 1]]

    def mention(self, text: str) -> bool:
        """It is False only if no blob holds the text."""
        return text.encode() in self._arena

    def take(self, slots: Integers) -> list[str]:
        """Returns the texts of a column of names."""
        return [self[slot].decode() for slot in slots.tolist()]

    def __setitem__(self, slot: int, blob: bytes) -> None:
        if not 0 <= 2 * slot < len(self._spans):
            raise IndexError(f"there is no slot {slot}")
        while missing := _put(self.address, slot, blob, len(blob)):
            self._grow(_WORD * missing)

    def put_all(self, slots: "array[int]", blobs: list[bytes]) -> None:
        self.put_joined(slots.tobytes(), array("i", map(len, blobs)).tobytes(), b"".join(blobs), 1)

    def put_joined(self, slots: bytes, lengths: bytes, joined: bytes, unit: int) -> None:
        """`slots` and `lengths` have 32-bit numbers. The blobs lie end to end, each so many units long."""
        if not slots:
            return
        if len(lengths) != len(slots):
            raise IndexError("the blobs are not as many as their slots")
        given = len(self._spans) // 2, slots, lengths, len(slots) // 4, unit, joined, len(joined)
        while missing := _put_all(self.address, *given):
            if missing < 0:
                raise IndexError("the blobs do not fit their slots")
            self._grow(_WORD * missing + len(joined))

    @property
    def addresses(self) -> tuple[int, int]:
        return ctypes.addressof(ctypes.c_char.from_buffer(self._arena)), self._spans.buffer_info()[0]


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

    def set_serving_hosts(self, services: bytes, counts: bytes) -> None:
        """Both are columns of 32-bit numbers."""
        if services:
            np.frombuffer(self.serving_hosts, np.intc)[np.frombuffer(services, np.intc)] = np.frombuffer(
                counts, np.intc
            )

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
