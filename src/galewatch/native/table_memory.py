"""What the table of one condition owns: its rules, and the memory that `table.c` and `fold.c` work on.

Series are known here by the slots of their subjects.
"""

import ctypes
import math
import struct
import weakref
from array import array
from collections.abc import Sequence
from ctypes import c_void_p
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from galewatch.native.arenas import reserved
from galewatch.native.layouts import DEPTH, SERIES, Records, row_type
from galewatch.native.library import Integers, address
from galewatch.native.packing import compiled_plan_for_rest
from galewatch.native.table_layout import (
    CALM_WORDS_MAX,
    NativeRule,
    NativeTable,
    Rule,
    of_slots,
    of_table,
    offset_of,
)
from galewatch.native.writer import Writer

EARLIER_MIN, EARLIER_MAX = 4, 60
"""How many timestamps a row keeps beyond its buffer's. It takes one less than a run has, to date the run."""
SLOTS_PER_BLOCK = 64
_CALM_ROW, _CHUNK = np.dtype("V128"), np.dtype("V64")
_CHUNKS_PER_ROW = 3
"""There is room for so many. A row that finds none left stays full."""
FREE_ROWS_MAX = 8192
"""A table gives back the memory of its free full rows once they are so many, and most of all."""
FEW = 16
"""For so many items a loop is quicker than a call into NumPy."""
pack_slot = struct.Struct("q").pack
_NO_SLOTS = np.zeros(0, np.int64)

_move_full_rows = of_table("move_full_rows", c_void_p)
_set_records = of_slots("set_records", c_void_p)
_keep_for_captures = of_slots("frozen_keep")


def _with_room(records: Records, capacity: int, on_huge_pages: bool = False) -> Records:
    larger = reserved(capacity, records.dtype, on_huge_pages)
    larger[: len(records)].view(np.uint8)[:] = records.view(np.uint8)
    return larger


def _may_be_calm(row: np.dtype[Any], rules: Sequence[Rule]) -> bool:
    """Tells whether a few healthy samples in a row are all that these rules ask, as `calm.h` assumes."""
    return row.itemsize <= 8 * CALM_WORDS_MAX and all(
        rule.goes_by_count and rule.samples <= DEPTH and not (rule.meter or rule.silent_for_s)
        for rule in rules
    )


class Listener(Protocol):
    def before_change(self, slots: Integers) -> None:
        """The `health` of these slots may have changed, or be about to. A slot may come more than once."""


class TableMemory:
    def __init__(
        self,
        rule: Rule,
        slots: int,
        gives_hints: bool = False,
        overrides: Sequence[Rule] = (),
        has_trace: bool = True,
        has_scrapes: bool = False,
    ) -> None:
        """A slot follows one of `overrides`, in place of `rule`, once `choices` says so."""
        longest = max(rule.samples, *(one.clears_samples for one in (rule, *overrides)))
        self._earlier = earlier = max(min(longest - 1, EARLIER_MAX), EARLIER_MIN, rule.out_of)
        self.row_type = row_type(
            earlier,
            counts_bad=rule.out_of > 0,
            marks=rule.marks,
            has_trace=has_trace,
            has_scrapes=has_scrapes,
            has_choice=bool(overrides),
        )
        self.gives_hints = gives_hints
        self.native = NativeTable(
            stride=self.row_type.itemsize, used=1, records_used=1, hint_run=1, quiet_since=-math.inf
        )
        self.has_trace, self.has_scrapes = has_trace, has_scrapes
        self.native.scrapes_at = offset_of("scrapes_target", self.row_type) if has_scrapes else 0
        self.native.trace_at = offset_of("trace", self.row_type) if has_trace else 0
        self.address = ctypes.addressof(self.native)
        self.listeners: list[weakref.ref[Listener]] = []
        self._written = Writer(self.address).written
        self.rows: Records = np.zeros(1, self.row_type)
        """The full rows. Row 0 is none, and so is any other that is all zeros but for `next`."""
        self._pools: dict[str, Records] = {"calm_rows": np.zeros(1, _CALM_ROW), "chunks": np.zeros(1, _CHUNK)}
        self._copy = np.zeros(1, self.row_type)
        self.native.copy, self.native.calm_rows.used, self.native.chunks.used = self._copy.ctypes.data, 1, 1
        self._rest_plan = None
        if _may_be_calm(self.row_type, (rule, *overrides)):
            self._rest_plan = compiled_plan_for_rest(self.row_type)
            self.native.rest_plan = self._rest_plan.ctypes.data
        self.first, self._record_of = np.zeros(0, np.uint32), np.zeros(0, np.uint32)
        self._records: Records = np.zeros(1, SERIES)
        self._stirred, self._is_stirred = np.zeros(0, np.uint32), np.zeros(0, np.uint8)
        self.firing, self.owing, self._due = np.zeros(0, np.uint16), np.zeros(0, np.uint16), np.zeros(0)
        self._hints, self._hinted = np.zeros(0, np.uint32), np.zeros(0, np.uint8)
        self.choices = np.zeros(0, np.uint8)
        """By slot: which of `rules` it follows. A row takes its slot's when it is added or loaded."""
        self.rules = rule, *overrides
        self.grow(slots)
        self.set_rules(*self.rules)
        self._hold(FEW)

    def set_rules(self, rule: Rule, *overrides: Rule) -> None:
        """They must have the thresholds and runs of those that the table was made for."""
        self.rule, self.rules = rule, (rule, *overrides)
        earlier = self._earlier
        native = [
            NativeRule(*one, earlier, one.goes_by_count and one.samples <= earlier + 1) for one in self.rules
        ]
        self._native_rules = (NativeRule * len(native))(*native)
        self.native.rule = self._native_rules[0]
        self.native.overrides = ctypes.addressof(self._native_rules) if overrides else None
        self._look_at_all()

    def _look_at_all(self) -> None:
        self._due[self.first != 0] = self._due[self.remembered()] = self._blocks_due[:] = 0

    # The whole fleet

    def follow_fleet(self, is_full: bool) -> None:
        """While it `is_full`, no series gains a variant without losing one."""
        self.native.is_full = is_full

    @property
    def quiet_since(self) -> float:
        """If it reads silence: a row that was last heard no later than this is not healthy."""
        return float(self.native.quiet_since)

    @quiet_since.setter
    def quiet_since(self, ts: float) -> None:
        self.native.quiet_since = ts

    # Records

    def records(self, slots: Integers) -> Records:
        """Copies of what these slots' series remember apart from their rows."""
        return self._records.take(self._record_of.take(slots))

    def recorded(self, name: str, slots: Integers) -> NDArray[Any]:
        """One column of `records`."""
        column: NDArray[Any] = self._records[name][self._record_of.take(slots)]
        return column

    def set_records(self, slots: Integers, records: Records) -> None:
        self.announce(slots := np.ascontiguousarray(slots, np.int64))
        records = np.ascontiguousarray(records, SERIES).reshape(len(slots))
        self._on(_set_records, slots, records.ctypes.data)

    def remembered(self, among: Integers | None = None) -> Integers:
        """The slots whose record is not blank."""
        slots = np.flatnonzero(self._record_of) if among is None else among[self._record_of.take(among) != 0]
        records = self.records(slots)
        names = "heard", "recovered", "replaced", "overflowed", "strangers_to", "reset_position"
        return slots.compress(np.logical_or.reduce([records[name] != 0 for name in names]))

    def recorded_at_least(self, name: str, least: float) -> Integers:
        """The slots that have a record with so much in one column, and not 0."""
        column = self._records[name][: self.native.records_used]
        is_found = (column >= least) & (column != 0)
        return np.flatnonzero(is_found.take(self._record_of)) if is_found.any() else _NO_SLOTS

    # Captures and listeners

    def tell_of_changes(self, listener: Listener) -> None:
        """For as long as something else refers to the listener."""
        self.listeners = [*(one for one in self.listeners if one()), weakref.ref(listener)]
        self._follow_stirs()

    def _follow_stirs(self) -> None:
        more = 0, len(self.first) - len(self._stirred)
        self._stirred, self._is_stirred = np.pad(self._stirred, more), np.pad(self._is_stirred, more)
        self.native.stirred, self.native.is_stirred = self._stirred.ctypes.data, self._is_stirred.ctypes.data

    def tell_of_folded(self) -> None:
        """Tells the listeners what samples and time have changed since it was last called."""
        if count := self.native.stirred_count:
            slots = self._stirred[:count].astype(np.int64)
            self._is_stirred[slots], self.native.stirred_count = 0, 0
            self._tell(slots)

    def announce(self, slots: Integers | list[int] | None = None) -> None:
        """Python calls this before it writes to some slots, or with None may write to any."""
        if self.native.frozen or self.listeners:
            its = np.arange(len(self.first)) if slots is None else np.ascontiguousarray(slots, np.int64)
            _keep_for_captures(self.address, address(its, np.int64, 0), len(its))
            self._tell(its)

    def _tell(self, slots: Integers) -> None:
        for reference in self.listeners:
            if listener := reference():
                listener.before_change(slots)
            else:
                self.listeners = [one for one in self.listeners if one()]

    # Memory. Pages that are never written take none, so rows and records have ample room, and seldom move.

    @property
    def is_unused(self) -> bool:
        """Whether it has never had a row or a record."""
        return bool(self.native.used == self.native.records_used == 1)

    def grow(self, slots: int) -> None:
        more, native = (0, slots - len(self.first)), self.native
        # A capture reads these three on another thread, so each old one is kept until C has the new.
        first, record_of = np.pad(self.first, more), self._lengthened(self._record_of, slots)
        records = self._records
        if len(records) <= slots:
            records = _with_room(records[: native.records_used], 2 * slots)
        native.first, native.record_of, native.records = (
            its.ctypes.data for its in (first, record_of, records)
        )
        self.first, self._record_of, self._records, native.slots = first, record_of, records, slots
        self.firing, self.owing = self._lengthened(self.firing, slots), self._lengthened(self.owing, slots)
        if self._rest_plan is not None and native.calm_rows.capacity <= slots:
            self._hold_calm_rows(2 * slots + FEW)
        self._due = np.pad(self._due, more, constant_values=math.inf)
        self._blocks_due = np.zeros(slots // SLOTS_PER_BLOCK + 1)
        self.unsettled = np.ones(len(self._blocks_due), np.uint8)
        native.unsettled = self.unsettled.ctypes.data
        self.changed: Integers = reserved(slots, np.dtype(np.int64))
        """Where kernels write the slots that they have changed."""
        self._changed_at = native.changed = self.changed.ctypes.data
        native.firing, native.due = self.firing.ctypes.data, self._due.ctypes.data
        native.owing, native.blocks_due = self.owing.ctypes.data, self._blocks_due.ctypes.data
        if native.stirred:
            self._follow_stirs()
        if len(self.rules) > 1:
            self.choices = np.pad(self.choices, more)
            native.choices = self.choices.ctypes.data
        if self.gives_hints:
            self._hints, self._hinted = np.pad(self._hints, more), np.pad(self._hinted, more)
            native.hints, native.hinted = self._hints.ctypes.data, self._hinted.ctypes.data

    def _lengthened(self, by_slot: NDArray[Any], slots: int) -> NDArray[Any]:
        """A signal that is never sent takes no memory for it."""
        return (
            reserved(slots, by_slot.dtype) if self.is_unused else np.pad(by_slot, (0, slots - len(by_slot)))
        )

    def make_room(self) -> None:
        """For one more row."""
        if self.native.held + 1 >= self.native.capacity:
            self._hold(2 * max(self.native.capacity, len(self.first)))

    def _hold(self, capacity: int) -> None:
        rows = _with_room(self.rows[: self.native.used], capacity, on_huge_pages=True)
        self.native.rows, self.native.capacity = rows.ctypes.data, capacity
        self._keep(rows)

    def give_back_room(self) -> None:
        """Frees the memory of full rows that are calm again, as nearly all are after a sender's backlog."""
        native = self.native
        full = native.held - native.calm_rows.held
        if native.used - full > max(FREE_ROWS_MAX, 2 * full):
            rows = reserved(native.capacity, self.row_type, on_huge_pages=True)
            _move_full_rows(self.address, rows.ctypes.data)
            self._keep(rows)

    def _keep(self, rows: Records) -> None:
        self._row_bytes = rows.view(np.uint8).data
        self.rows = rows  # Only now may the old ones go: a capture reads them on another thread.

    def _hold_calm_rows(self, capacity: int) -> None:
        for name, room in ("calm_rows", capacity), ("chunks", _CHUNKS_PER_ROW * capacity):
            pool = getattr(self.native, name)
            items = _with_room(self._pools[name][: pool.used], room, on_huge_pages=True)
            pool.items, pool.capacity = items.ctypes.data, room
            self._pools[name] = items

    def _checked(self, slot: int) -> int:
        if not 0 <= slot < len(self.first):
            raise IndexError(f"slot {slot} is beyond the table's {len(self.first)}")
        return slot

    def _on(self, function: Any, slots: Integers, *arguments: Any) -> int:
        if len(slots) > FEW:
            self._checked(slots.view(np.uint64).max().item())
        else:
            for slot in slots.tolist():
                self._checked(slot)
        count: int = function(self.address, address(slots, np.int64, len(slots)), len(slots), *arguments)
        return count

    def _column(
        self, function: Any, slots: Integers, dtype: type[np.generic], *arguments: Any
    ) -> NDArray[Any]:
        """It has as many items as the function wrote."""
        out = np.empty(len(slots), dtype)
        return out[: self._on(function, slots, *arguments, address(out, dtype, 0))]

    def _listed(self, slots: Sequence[int]) -> bytes:
        """For a few slots, this is much quicker than an array."""
        size = len(self.first)
        if len(slots) == 1 and 0 <= slots[0] < size:
            return pack_slot(slots[0])
        for slot in slots:
            if not 0 <= slot < size:
                self._checked(slot)
        return array("q", slots).tobytes()
