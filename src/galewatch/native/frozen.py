"""A table as it was at one instant, with no copy made at that instant.

Just before a slot changes, its rows are packed, unless they have been read already. So a capture pauses
nothing, packs each row once, and takes memory only for what changes while it is being written.
`journal/seals-without-a-pause.md` compares this with copying everything, and with `fork`.

The kernels that touch the table hold the interpreter's lock, as the fold's do. So any thread may read.
"""

import ctypes
import weakref
from ctypes import c_int64, c_void_p
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from galewatch.native.layouts import SERIES, Records
from galewatch.native.library import Integers, address, kernel
from galewatch.native.packing import SPOILT_BYTES, compiled, packed_bytes_max, plan_for_rows
from galewatch.native.table import Table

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


class Taken(NamedTuple):
    rows: bytes
    """Packed by the table's `plan`."""
    row_count: int
    records: Records
    """Those that are not blank."""
    owners: Integers
    """Of the records."""


class FrozenTable:
    def __init__(self, table: Table, names: Integers, wanted: NDArray[np.bool_] | None) -> None:
        """Of all its slots, or only the `wanted` ones. `names` renumbers the slots."""
        self._table, slots = table, len(table.first)
        self.row_type, self.plan = table.row_type, plan_for_rows(table.row_type, table.rule.samples)
        places = np.zeros(slots, np.int64) if wanted is None else wanted.astype(np.int64) - 1
        most = table.native.used * packed_bytes_max(self.plan) + table.native.records_used * SERIES.itemsize
        copies = np.empty(most + slots * _HEADER_BYTES, np.uint8)  # Pages that are never written take none.
        self._kept_alive = (plan := compiled(self.plan)), names, places, copies
        by_slot = (address(its, np.int64, slots) for its in (names, places))
        self._native = _Frozen(0, plan.ctypes.data, slots, *by_slot, copies.ctypes.data, _HEADER_BYTES)
        self._out = np.empty(0, np.uint8)
        both = ctypes.byref(table.native), ctypes.byref(self._native)
        _freeze(*both)
        weakref.finalize(self, _thaw, *both)

    def take(self, slots: Integers) -> Taken:
        on = self._table.address, ctypes.addressof(self._native), address(slots, np.int64, 0), len(slots)
        if (count := _count(*on)) < 0:
            raise IndexError("a capture was asked for a series that it lacks, or has given already")
        if len(self._out) < (most := count * packed_bytes_max(self.plan) + SPOILT_BYTES):
            self._out = np.empty(2 * most, np.uint8)
        records, owners = np.empty(len(slots), SERIES), np.empty(len(slots), np.int64)
        size = _take(*on, *(its.ctypes.data for its in (self._out, records, owners)))
        found = self._native.records_taken
        return Taken(self._out[:size].tobytes(), count, records[:found], owners[:found])
