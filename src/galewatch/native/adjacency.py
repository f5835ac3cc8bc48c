"""Which items belong to each key, without an object for each key, through `adjacency.c`."""

import ctypes
from array import array
from ctypes import c_char_p, c_int64, c_void_p

import numpy as np
from numpy.typing import NDArray

from galewatch.native.arenas import lengthened_in_place, with_room
from galewatch.native.deal import unfilled_bytes
from galewatch.native.library import Integers, address, kernel

_SPARE_MIN = 4096
_NO_ROOM = 1

_toggle = kernel("adjacency_toggle", c_void_p, c_void_p, c_int64, brief=True)
_lay_out = kernel("adjacency_lay_out", c_void_p)
_fill = kernel("adjacency_fill", c_void_p, c_void_p, c_void_p, c_int64)
_survey = kernel("placement_survey", c_void_p)
_on_hosts = kernel("placement_on_hosts", c_void_p, c_void_p, c_int64, c_char_p, brief=True)
_follow = kernel("placement_follow", c_void_p, c_void_p, c_int64, c_int64, brief=True)


class _Native(ctypes.Structure):
    _fields_ = (
        *((name, c_void_p) for name in ("starts", "counts", "items")),
        *((name, c_int64) for name in ("keys", "used", "capacity", "wanted")),
        ("free", c_int64 * 32),
    )


class Adjacency:
    """Each key's items lie together in one array, in rising order. They are changed in place, and a list that
    outgrows its block takes a free one, so the array is never repacked."""

    def __init__(self, items: Integers, keys: Integers, key_count: int) -> None:
        """The items must be in rising order."""
        self.counts = with_room(np.bincount(keys, minlength=key_count), np.int64)
        self._starts, self._items = np.zeros(0, np.int64), np.zeros(0, np.int32)
        self._native = _Native()
        self.address = ctypes.addressof(self._native)
        self.lengthen(key_count)
        _lay_out(self.address)
        self.make_room(_NO_ROOM)
        _fill(self.address, address(items, np.int64, 0), address(keys, np.int64, len(items)), len(items))

    def of(self, key: int) -> Integers:
        return self.view_of(key).astype(np.int64)

    def view_of(self, key: int) -> NDArray[np.int32]:
        """It is right only until the next change."""
        start = self._start_of[key]
        return self._items[start : start + self._count_of[key]]

    def of_all(self, keys: Integers) -> Integers:
        """Returns the items of one key after another."""
        counts = self.counts.take(keys)
        shifts = (self._starts.take(keys) - counts.cumsum() + counts).repeat(counts)
        items: Integers = self._items.take(np.arange(len(shifts)) + shifts).astype(np.int64)
        return items

    def list_of(self, key: int) -> list[int]:
        start = self._start_of[key]
        return self._item_at[start : start + self._count_of[key]].tolist()

    def lengthen(self, key_count: int) -> None:
        native, size = self._native, max(key_count, len(self.counts))
        self.counts, self._starts = (
            lengthened_in_place(column, size) for column in (self.counts, self._starts)
        )
        native.starts, native.counts = (
            address(self._starts, np.int64, size),
            address(self.counts, np.int64, size),
        )
        native.keys, self._start_of, self._count_of = size, self._starts.data, self.counts.data

    def toggle(self, pairs: list[tuple[int, int]]) -> None:
        """Each is a key and an item. Removes those that it has, and adds the others."""
        packed = array("q", [key << 32 | item for key, item in pairs])
        while outcome := _toggle(self.address, *packed.buffer_info()):
            self.make_room(outcome)

    def make_room(self, outcome: int) -> None:
        """After a kernel has declined a change."""
        if outcome != _NO_ROOM:
            raise IndexError("a key or an item is beyond the table")
        native = self._native
        if (size := native.used + native.wanted) >= native.capacity:
            native.capacity = size = size + size // 4 + _SPARE_MIN
            self._items = lengthened_in_place(self._items, size)
            native.items, self._item_at = address(self._items, np.int32, size), self._items.data


class Placement:
    """Keeps what follows from where instances run. It serves until one of its arrays is lengthened."""

    def __init__(
        self,
        tables: tuple[Adjacency, Adjacency],
        owners: tuple[Integers, Integers],
        ready: NDArray[np.int8],
        shares_host: NDArray[np.bool_],
        serving_hosts: Integers,
    ) -> None:
        """Each pair is of services and of hosts. It reads `owners` and `ready`, and writes the others."""
        size, marks = len(ready), np.zeros(len(tables[1].counts), np.uint8)
        self._tables, self._kept_alive = tables, (owners, ready, shares_host, serving_hosts, marks)
        self._native = (c_int64 * 9)(
            *(table.address for table in tables),
            *(address(column, np.int64, size) for column in owners),
            address(ready, np.int8, size),
            address(shares_host, np.bool_, size),
            address(serving_hosts, np.int64, len(tables[0].counts)),
            marks.ctypes.data,
            size,
        )
        self.address = ctypes.addressof(self._native)

    def survey(self) -> None:
        """Works out `shares_host` and `serving_hosts` for every service."""
        _survey(self.address)

    def follow(self, moved: list[int], readied: list[int]) -> None:
        """Takes the instances that have joined or left, and those whose readiness has changed."""
        slots = array("q", moved + readied)
        at, count = slots.buffer_info()
        while outcome := _follow(self.address, at, len(moved), count):
            for table in self._tables:
                table.make_room(outcome)

    def on_hosts(self, hosts: Integers) -> bytes:
        """Returns 32 bits for each instance of each host in turn: twice the service's slot, and one more if
        the instance is ready."""
        numbers = unfilled_bytes(None, 4 * int(self._tables[1].counts.take(hosts).sum()))
        _on_hosts(self.address, address(hosts, np.int64, 0), len(hosts), numbers)
        return numbers
