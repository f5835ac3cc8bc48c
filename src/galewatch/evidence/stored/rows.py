"""A table as it was at one instant, with no copy made at that instant.

The table says which slots it is about to change, and only those that have not been read yet are copied. So a
capture pauses nothing, and takes memory only for what changes while it is being written.
`journal/seals-without-a-pause.md` compares this with copying everything, and with `fork`.
"""

import threading
from typing import Any

import numpy as np
from numpy.typing import NDArray

from galewatch.native.layouts import SERIES, Records
from galewatch.native.library import Integers
from galewatch.native.table import Table

Owned = tuple[Integers, NDArray[np.uint8]]
"""The slot of each of some records, and their bytes. Those of one slot are together."""


def as_bytes(records: Records) -> NDArray[np.uint8]:
    """A row for each. NumPy copies these many times faster than it copies records field by field."""
    return records.view(np.uint8).reshape(len(records), records.dtype.itemsize)


class _Copies:
    def __init__(self, dtype: np.dtype[Any], most: int) -> None:
        """Pages that are never written take no memory."""
        self._owners, self._bytes = np.empty(most, np.int64), np.empty((most, dtype.itemsize), np.uint8)
        self._count = 0

    def add(self, new: Owned) -> None:
        span = slice(self._count, self._count + len(new[0]))
        self._owners[span], self._bytes[span] = new
        self._count = span.stop

    def joined_to(self, live: Owned, is_wanted: NDArray[np.bool_]) -> Owned:
        if not len(found := np.flatnonzero(is_wanted.take(self._owners[: self._count]))):
            return live
        return np.append(live[0], self._owners[found]), np.concatenate([live[1], self._bytes.take(found, 0)])


class FrozenTable:
    """Invariant: the table changes no slot that is `_unread`, so a reader may copy those on any thread."""

    def __init__(self, table: Table, wanted: NDArray[np.bool_]) -> None:
        self.row_type, self._table, self._unread = table.row_type, table, wanted
        self._rows, self._records = _Copies(table.row_type, table.native.used), _Copies(SERIES, len(wanted))
        self._lock = threading.Lock()
        table.tell_of_changes(self)

    def before_change(self, slots: Integers) -> None:
        slots = slots[slots < len(self._unread)]
        with self._lock:
            if len(slots := slots[self._unread.take(slots)]):
                rows, records = self._read(np.unique(slots))
                self._rows.add(rows)
                self._records.add(records)

    def take(self, slots: Integers) -> tuple[Owned, Owned]:
        """Their rows, and their records that are not blank. No slot may be asked for twice."""
        with self._lock:
            unchanged = self._unread.take(slots)
            rows, records = self._read(slots[unchanged])
        if unchanged.all():
            return rows, records
        has_changed = np.zeros(len(self._unread), np.bool_)
        has_changed[slots[~unchanged]] = True
        return self._rows.joined_to(rows, has_changed), self._records.joined_to(records, has_changed)

    def _read(self, slots: Integers) -> tuple[Owned, Owned]:
        self._unread[slots] = False
        rows, remembered = self._table.copy_rows(slots), self._table.remembered(slots)
        records = as_bytes(self._table.series).take(remembered, 0)
        return (rows["slot"].astype(np.int64), as_bytes(rows)), (remembered, records)
