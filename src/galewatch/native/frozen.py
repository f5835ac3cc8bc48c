"""A table as it was at one instant, with no copy made at that instant.

The table says which slots it is about to change, and only those that have not been read yet are copied. So a
capture pauses nothing, and takes memory only for what changes while it is being written.
`journal/seals-without-a-pause.md` compares this with copying everything, and with `fork`.

The kernels that touch the table hold the interpreter's lock, as the fold's do. So any thread may read.
"""

import ctypes
from ctypes import c_int64, c_void_p
from typing import Any

import numpy as np
from numpy.typing import NDArray

from galewatch.errors import Malformed
from galewatch.native.layouts import SERIES, Records
from galewatch.native.library import Integers, address, kernel
from galewatch.native.table import Table

_OF_SLOTS = c_void_p, c_void_p, c_void_p, c_int64
_keep = kernel("frozen_keep", *_OF_SLOTS, brief=True)
_count = kernel("frozen_count", *_OF_SLOTS, brief=True)
_take = kernel("frozen_take", *_OF_SLOTS, *[c_void_p] * 4, brief=True)
_to_planes = kernel("to_planes", c_void_p, c_int64, c_int64, c_void_p, c_void_p)
_from_planes = kernel("from_planes", c_void_p, c_int64, c_int64, c_void_p, c_void_p)
_HEADER_BYTES = 8


class _Frozen(ctypes.Structure):
    _fields_ = ("slots", c_int64), ("places", c_void_p), ("copies", c_void_p), ("used", c_int64)


class FrozenTable:
    def __init__(self, table: Table, wanted: NDArray[np.bool_] | None) -> None:
        """Of all its slots, or only the `wanted` ones."""
        self._table, slots = table, len(table.first)
        self._places = np.zeros(slots, np.int64) if wanted is None else wanted.astype(np.int64) - 1
        most = table.native.used * table.row_type.itemsize + slots * (_HEADER_BYTES + SERIES.itemsize)
        self._copies = np.empty(most, np.uint8)  # Pages that are never written take no memory.
        places = address(self._places, np.int64, slots)
        self._native = _Frozen(slots, places, self._copies.ctypes.data, _HEADER_BYTES)
        table.tell_of_changes(self)

    def _on(self, slots: Integers) -> tuple[int, int, int, int]:
        return self._table.address, ctypes.addressof(self._native), address(slots, np.int64, 0), len(slots)

    def before_change(self, slots: Integers) -> None:
        _keep(*self._on(slots))

    def take(self, slots: Integers, names: Integers) -> tuple[Records, Records, Integers]:
        """Their rows, their records that are not blank, and whose those are. `names` renumbers the slots."""
        if (count := _count(*self._on(slots))) < 0:
            raise IndexError("a capture was asked for a series that it lacks, or has given already")
        rows = np.empty(count, self._table.row_type)
        records, owners = np.empty(len(slots), SERIES), np.empty(len(slots), np.int64)
        out = (its.ctypes.data for its in (rows, records, owners))
        found = _take(*self._on(slots), address(names, np.int64, len(self._places)), *out)
        return rows, records[:found], owners[:found]


def to_planes(records: Records) -> tuple[bytes, NDArray[np.uint8]]:
    """A bit for each byte of a record, set if it varies. Then the first record, and each such byte's *plane*:
    that byte of every record. Planes of rows are a third smaller, and compress three times as fast."""
    size = records.dtype.itemsize
    varying, out = np.zeros(size // 8, np.uint64), np.empty(records.nbytes + size, np.uint8)
    words = address(records.view(np.uint64), np.uint64, size // 8)
    used = _to_planes(words, len(records), size, varying.ctypes.data, out.ctypes.data)
    return np.packbits(varying.view(np.uint8)).tobytes(), out[:used]


def from_planes(bits: bytes, stored: NDArray[np.uint8], count: int, dtype: np.dtype[Any]) -> Records:
    varying, size = np.unpackbits(np.frombuffer(bits, np.uint8)), dtype.itemsize
    if len(varying) != size or len(stored) < size + count * np.count_nonzero(varying):
        raise Malformed(f"the planes of {count} stored records do not fit their columns")
    out = np.empty(count, dtype)
    _from_planes(stored.ctypes.data, count, size, varying.ctypes.data, out.ctypes.data)
    return out
