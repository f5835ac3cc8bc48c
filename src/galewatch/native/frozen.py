"""A table as it was at one instant, with no copy made at that instant.

Just before a slot changes, its rows are packed, unless they have been read already. So a capture pauses
nothing, packs each row once, and takes memory only for what changes while it is being written.
`journal/seals-without-a-pause.md` compares this with copying everything, and with `fork`.

The kernels that touch the table hold the interpreter's lock, as the fold's do. So any thread may read.
"""

import ctypes
import weakref
from ctypes import c_int64, c_void_p
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from galewatch.native.arenas import reserved
from galewatch.native.layouts import SERIES, Records
from galewatch.native.library import Integers, address, kernel
from galewatch.native.packing import SPOILT_BYTES, compiled, packed_bytes_max, plan_for_rows
from galewatch.native.table import ConditionTable

_OF_SLOTS = c_void_p, c_void_p, c_void_p, c_int64
_freeze = kernel("freeze", c_void_p, c_void_p, brief=True)
_thaw = kernel("thaw", c_void_p, c_void_p, brief=True)
_count = kernel("frozen_count", *_OF_SLOTS, brief=True)
_take = kernel("frozen_take", *_OF_SLOTS, *[c_void_p] * 3, brief=True)
_HEADER_BYTES = 12
"""Of a slot's copy, with the most that aligning it takes."""


class _Frozen(ctypes.Structure):
    _fields_ = tuple(
        (name, c_int64)
        for name in ("next", "plan", "slots", "names", "places", "copies", "used", "records_taken")
    )


class TakenRows(NamedTuple):
    rows: memoryview
    """Packed by the table's `plan`. All of these last until the scratch is used again."""
    row_count: int
    records: Records
    """Those that are not blank."""
    owners: Integers


class Scratch:
    """Where `take` writes. Its room is for the worst case, so fresh room for each call would be dear."""

    def __init__(self) -> None:
        self._by_type: dict[np.dtype[Any], NDArray[Any]] = {}

    def room_for(self, count: int, dtype: np.dtype[Any]) -> NDArray[Any]:
        if dtype not in self._by_type or len(self._by_type[dtype]) < count:
            self._by_type[dtype] = reserved(2 * count, dtype)
        return self._by_type[dtype]


class FrozenTable:
    def __init__(self, table: ConditionTable, names: Integers, wanted: NDArray[np.bool_] | None) -> None:
        """Of all its slots, or only the `wanted` ones. `names` renumbers the slots."""
        self._table, slots = table, len(table.first)
        self.row_type, self.plan = table.row_type, plan_for_rows(table.row_type, table.rule.samples)
        places = reserved(slots, np.dtype(np.int64)) if wanted is None else wanted.astype(np.int64) - 1
        most = table.native.held * packed_bytes_max(self.plan) + table.native.records_used * SERIES.itemsize
        copies = reserved(most + slots * _HEADER_BYTES, np.dtype(np.uint8))
        self._kept_alive = (plan := compiled(self.plan)), names, places, copies
        by_slot = (address(its, np.int64, slots) for its in (names, places))
        self._native = _Frozen(0, plan.ctypes.data, slots, *by_slot, copies.ctypes.data, _HEADER_BYTES)
        both = ctypes.byref(table.native), ctypes.byref(self._native)
        _freeze(*both)
        weakref.finalize(self, _thaw, *both)

    def take(self, slots: Integers, scratch: Scratch) -> TakenRows:
        on = self._table.address, ctypes.addressof(self._native), address(slots, np.int64, 0), len(slots)
        if (count := _count(*on)) < 0:
            raise IndexError("a capture was asked for a series that it lacks, or has given already")
        rows = scratch.room_for(count * packed_bytes_max(self.plan) + SPOILT_BYTES, np.dtype(np.uint8))
        records, owners = scratch.room_for(len(slots), SERIES), scratch.room_for(len(slots), slots.dtype)
        size = _take(*on, rows.ctypes.data, records.ctypes.data, owners.ctypes.data)
        found = self._native.records_taken
        return TakenRows(rows[:size].data, count, records[:found], owners[:found])
