"""The questions that the table of one condition answers. None changes what a series reads.

Readings and traces come as MessagePack.
"""

import ctypes
import math
import struct
from collections.abc import Sequence
from ctypes import c_char_p, c_double, c_int64, c_void_p
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from galewatch.native.layouts import CLEAR, MACHINE, Records
from galewatch.native.library import Floats, Integers, address
from galewatch.native.table_layout import Rule, of_slots, of_table, offset_of, writing
from galewatch.native.table_memory import FEW, TableMemory, pack_slot

UNHEARD, HEALTHY, UNWELL = range(3)
NEVER_HEARD, ONCE_HEARD, STILL_HEARD = range(3)

_read_series = writing("read_series", c_int64, c_double)
_read_pods = writing("read_pods", c_char_p, c_int64, c_double)
_read_variants = writing("read_variants", c_int64, c_double)
_read_pasts = writing("read_pasts", c_char_p, c_int64)
_read_pasts_at = writing("read_pasts_at", c_char_p, c_int64)
_read_parted_rows = writing("read_parted_rows", c_int64)
_read_next_change = of_table("read_next_change", c_int64, c_double, c_void_p)
_read_machines = of_table("read_machines", c_void_p, c_int64, c_void_p)
_file_late = of_table("file_late", c_void_p, c_int64, c_int64, c_double, c_double, c_int64)
_read_health = of_slots("read_health", c_double, c_void_p)
_read_sampled = of_slots("read_sampled", c_double, c_double, c_void_p)
_read_hearing = of_slots("read_hearing", c_double, c_double, c_void_p)
_list_occupied = of_table("list_occupied", c_void_p)
_read_lost = of_slots("read_lost", c_double, c_void_p)
_read_near = of_slots("read_near", c_int64, c_int64, c_void_p)
_read_dates = of_slots("read_dates", c_void_p, c_double, c_void_p)
_copy_rows = of_slots("copy_rows", c_void_p)
_is_calm = of_table("is_calm", c_int64)
_expand = of_slots("expand_slots")


@cache
def _layout_of(dtype: np.dtype[Any], names: tuple[str, ...]) -> struct.Struct:
    """Returns what unpacks these fields of a row. They must be given in the row's own order."""
    layout, end = "<", 0
    for name in names:
        code = {"l": "q", "L": "Q"}.get(dtype[name].char, dtype[name].char)
        layout += f"{offset_of(name, dtype) - end}x{code}"
        end = offset_of(name, dtype) + dtype[name].itemsize
    return struct.Struct(layout)


class TableReader(TableMemory):
    def choice_at(self, slot: int) -> int:
        return self.choices.item(slot) if len(self.rules) > 1 else 0

    def rule_at(self, slot: int) -> Rule:
        return self.rules[self.choice_at(slot)]

    def read(self, slot: int, time: float) -> bytes:
        return self._written(_read_series, self._checked(slot), time)

    def read_pods(self, slots: Sequence[int], time: float) -> bytes:
        """A list for each slot."""
        return self._written(_read_pods, self._listed(slots), len(slots), time)

    def read_variants(self, slot: int, time: float) -> bytes:
        """In the order of `copy_rows`."""
        return self._written(_read_variants, self._checked(slot), time)

    def is_calm(self, slot: int) -> bool:
        """Whether it surely neither fires, nor may soon, nor has a recovery still to prove."""
        return bool(_is_calm(self.address, self._checked(slot)))

    def next_change(self, slot: int, time: float) -> float:
        _read_next_change(self.address, self._checked(slot), time, ctypes.byref(out := c_double()))
        return out.value

    def sampled(self, slots: Integers, ended_ts: float = math.inf, lasted_s: float = 0.0) -> Floats:
        return self._column(_read_sampled, slots, np.float64, ended_ts, lasted_s)

    def hearing(self, slots: Integers, time: float) -> NDArray[np.uint8]:
        """Marks each series as `NEVER_HEARD`, `ONCE_HEARD` or `STILL_HEARD`, by what `sampled` says of it."""
        return self._column(_read_hearing, slots, np.uint8, math.inf, time)

    def occupied(self) -> Integers:
        """Returns the slots that have a row or a record."""
        slots = np.empty(len(self.first), np.int64)
        return slots[: _list_occupied(self.address, address(slots, np.int64, 0))]

    def dates(self, slots: Integers, pods: Integers, time: float) -> Floats:
        return self._column(_read_dates, slots, np.float64, address(pods, np.int64, len(slots)), time)

    def near(self, slots: Integers, state: int, run_min: int) -> Integers:
        return self._column(_read_near, slots, np.int64, state, run_min)

    def health(self, slots: Integers, time: float) -> Integers:
        return self._column(_read_health, slots, np.int64, time)

    def last_arrivals(self, sites: Integers, site_count: int) -> Floats:
        """By site, if it reads silence: when any value last came, or 0. `sites` has each slot's."""
        slots, newest = np.flatnonzero(self.first), np.zeros(site_count)
        heard, is_value = self.rows["heard"], self.rows["value"][:, -1] == 0
        rows = self.first.take(slots)
        np.maximum.at(newest, sites.take(slots), np.where(is_value[rows], heard[rows], 0))
        return newest

    def lost(self, time: float) -> Integers:
        slots, rows = np.flatnonzero(self.owing), self.stirring_rows
        if self.has_scrapes:
            slots = np.union1d(slots, rows["slot"][rows["scrapes_failed_to"] > 0])
        return slots.compress(self._column(_read_lost, slots, np.int64, time))

    @property
    def stirring_rows(self) -> Records:
        """A view of the full rows, among blank ones. It has every row that is not clear, is in a run, owes,
        stands in, is an alert's or a pod's, or knows of a failed scrape."""
        return self.rows[: self.native.used]

    def _expand_all(self) -> None:
        self._on(_expand, np.flatnonzero(self.first))

    def first_full_row(self, slot: int) -> int:
        """Expands the slot's row if it is calm. Returns its place in `rows`, or 0."""
        _expand(self.address, pack_slot(self._checked(slot)), 1)
        return self.first.item(slot)

    def fields_of(self, slot: int, names: tuple[str, ...]) -> list[tuple[Any, ...]]:
        """Reads some fields of each of a slot's rows, in a tenth of the time that NumPy takes for so few."""
        unpack = _layout_of(self.row_type, ("next", *names)).unpack_from
        found, number, stride = [], self.first_full_row(slot), self.row_type.itemsize
        while number:
            fields = unpack(self._row_bytes, number * stride)
            number = fields[0]
            found.append(fields[1:])
        return found

    def machines(self, rows: Records) -> Records:
        """Where each of these copies of its rows stands now."""
        rows, out = np.ascontiguousarray(rows, self.row_type), np.empty(len(rows), MACHINE)
        _read_machines(self.address, rows.ctypes.data, len(rows), out.ctypes.data)
        return out

    def pasts(self, rows: bytes) -> bytes:
        """The trace of each of these copies of its rows."""
        return self._written(_read_pasts, rows, len(rows) // self.row_type.itemsize)

    def pasts_at(self, slots: Sequence[int]) -> bytes:
        """A list of traces for each slot."""
        return self._written(_read_pasts_at, self._listed(slots), len(slots))

    def with_late_sample(
        self, rows: bytes, variant: int, ts: float, value: float, position: int, choice: int = 0
    ) -> bytes:
        """Some copies of its rows that owe no reset, with one more sample in the row of its variant. If that
        row is new, it follows this one of `rules`."""
        stride = self.row_type.itemsize
        filed = bytearray(rows + bytes(stride))
        filed_at = ctypes.addressof(ctypes.c_char.from_buffer(filed))
        if choice:
            np.frombuffer(filed, self.row_type)["choice"][-1] = range(len(self.rules))[choice]
        for start in range(0, len(filed), stride):
            is_new = start == len(rows)
            if _file_late(self.address, filed_at + start, is_new, variant, ts, value, position):
                break
        return bytes(filed[: len(rows) + stride * is_new])

    def unwell(self) -> Integers:
        """The slots with a row that is not clear, or is turning."""
        rows = self.stirring_rows
        return np.unique(rows["slot"][(rows["state"] != CLEAR) | (rows["run"] > 0)]).astype(np.int64)

    # Copies

    def count_rows(self, slots: Integers) -> int:
        if self.native.further or len(slots) <= FEW:
            return self._on(_copy_rows, slots, None)
        return int(np.count_nonzero(self.first[slots]))

    def copy_rows(self, slots: Integers, out: NDArray[np.uint8] | None = None) -> Records:
        """In the order of the slots, and then of their chains."""
        size = self.count_rows(slots) * self.row_type.itemsize
        out = np.empty(size, np.uint8) if out is None else out
        self._on(_copy_rows, slots, address(out, np.uint8, size))
        return out[:size].view(self.row_type)

    def first_rows(self, slots: Integers) -> Records:
        """Returns a copy of the first row of each of these slots that has any."""
        rows = self.copy_rows(slots)
        return rows[np.diff(rows["slot"].astype(np.int64), prepend=-1) != 0] if self.native.further else rows

    def parted_rows(self, slot: int) -> bytes:
        """Copies of one slot's rows that owe no reset and name no slot, for `with_late_sample`."""
        return self._written(_read_parted_rows, self._checked(slot))
