"""The table of one condition. This owns its memory, and `table.c` and `fold.c` work on it.

Series are known here by the slots of their subjects.
"""

import ctypes
import math
import struct
import weakref
from array import array
from collections.abc import Iterator, Sequence
from ctypes import c_char_p, c_double, c_int64, c_void_p
from functools import cache
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from galewatch.errors import Malformed
from galewatch.native.arenas import reserved
from galewatch.native.layouts import (
    ALWAYS,
    CLEAR,
    DEPTH,
    MACHINE,
    NO_METER,
    OWES,
    SERIES,
    Records,
    converted,
    row_type,
)
from galewatch.native.library import Floats, Integers, address, constants, kernel
from galewatch.native.packing import compiled_plan_for_rest
from galewatch.native.writer import Writer

EARLIER_MIN, EARLIER_MAX = 4, 60
"""How many timestamps a row keeps beyond its buffer's. It takes one less than a run has, to date the run."""
RUNS_COUNTED = 4
UNHEARD, HEALTHY, UNWELL = range(3)
NEVER_HEARD, ONCE_HEARD, STILL_HEARD = range(3)
_SLOTS_PER_BLOCK = 64
_CALM_ROW, _CHUNK = np.dtype("V128"), np.dtype("V64")
_CHUNKS_PER_ROW = 3
"""There is room for so many. A row that finds none left stays full."""
FREE_ROWS_MAX = 8192
"""A table gives back the memory of its free full rows once they are so many, and most of all."""
_FEW = 16
"""For so many items a loop is quicker than a call into NumPy."""
_pack_slot = struct.Struct("q").pack
_NO_SLOTS = np.zeros(0, np.int64)


class Rule(NamedTuple):
    """As in `machine.h`."""

    fires_sign: float = 1.0
    fires: float = math.inf
    clears_sign: float = 1.0
    clears: float = math.inf
    scrape_s: float = 0.0
    assumed_scrape_s: float = 0.0
    unknown_after_s: float = math.inf
    for_s: float = 0.0
    clears_for_s: float = 0.0
    window_s: float = 0.0
    late_s: float = math.inf
    silent_for_s: float = 0.0
    samples: int = 1
    clears_samples: int = 1
    out_of: int = 0
    is_reset_by_deploy: bool = False
    exporters_move: bool = False
    debts_move: int = ALWAYS
    meter: int = NO_METER
    marks: int = 0
    is_queried: bool = False

    @property
    def goes_by_count(self) -> bool:
        """Whether `samples` in a row is all that it takes, both ways."""
        return not (self.for_s or self.clears_for_s or self.out_of) and self.samples == self.clears_samples


class _Rule(ctypes.Structure):
    _fields_ = (
        *((name, c_double if isinstance(one, float) else c_int64) for name, one in Rule()._asdict().items()),
        ("earlier", c_int64),
        ("is_usual", c_int64),
    )


class _Pool(ctypes.Structure):
    _fields_ = ("items", c_void_p), *((name, c_int64) for name in ("used", "capacity", "free", "held"))


class _NativeTable(ctypes.Structure):
    _fields_ = (
        ("rule", _Rule),
        ("rows", c_void_p),
        *(
            (name, c_int64)
            for name in (
                "trace_at",
                "scrapes_at",
                "stride",
                "used",
                "capacity",
                "free",
                "held",
                "further",
                "is_full",
                "last_found",
                "names_all",
                "has_had_alerts",
                "records_used",
                "records_free",
            )
        ),
        *((name, c_void_p) for name in ("records", "frozen")),
        *((name, _Pool) for name in ("calm_rows", "chunks")),
        *((name, c_void_p) for name in ("rest_plan", "copy")),
        ("slots", c_int64),
        *((name, c_void_p) for name in ("first", "record_of", "firing", "owing", "due", "blocks_due")),
        *((name, c_void_p) for name in ("unsettled", "choices", "overrides")),
        *((name, c_double) for name in ("time", "quiet_since")),
        *((name, c_void_p) for name in ("changed", "stirred", "is_stirred")),
        ("stirred_count", c_int64),
        *((name, c_void_p) for name in ("hints", "hinted")),
        *((name, c_int64) for name in ("hint_count", "hint_run")),
        ("runs", c_int64 * RUNS_COUNTED),
    )


def _offset_of(field: str, dtype: np.dtype[Any]) -> int:
    assert dtype.fields
    return dtype.fields[field][1]


@cache
def _layout_of(dtype: np.dtype[Any], names: tuple[str, ...]) -> struct.Struct:
    """Returns what unpacks these fields of a row. They must be given in the row's own order."""
    layout, end = "<", 0
    for name in names:
        code = {"l": "q", "L": "Q"}.get(dtype[name].char, dtype[name].char)
        layout += f"{_offset_of(name, dtype) - end}x{code}"
        end = _offset_of(name, dtype) + dtype[name].itemsize
    return struct.Struct(layout)


*_sizes, VARIANTS_MAX, _CALM_WORDS_MAX = constants("layout_sizes", 5)
if _sizes != [_offset_of("ts", row_type(0)), SERIES.itemsize, ctypes.sizeof(_NativeTable)]:
    raise ImportError(f"the layouts of native/table.h, of {_sizes} bytes, are not those of native/layouts.py")


def _of_table(name: str, *arguments: type[Any]) -> Any:
    return kernel(name, c_void_p, *arguments, brief=True)


def _of_slots(name: str, *arguments: type[Any]) -> Any:
    return _of_table(name, c_void_p, c_int64, *arguments)


def _writing(name: str, *arguments: type[Any]) -> Any:
    """It takes a buffer and its size first, and returns the size that it needs."""
    return _of_table(name, c_void_p, c_int64, *arguments)


_read_series = _writing("read_series", c_int64, c_double)
_read_pods = _writing("read_pods", c_char_p, c_int64, c_double)
_read_variants = _writing("read_variants", c_int64, c_double)
_read_pasts = _writing("read_pasts", c_char_p, c_int64)
_read_pasts_at = _writing("read_pasts_at", c_char_p, c_int64)
_read_parted_rows = _writing("read_parted_rows", c_int64)
_read_next_change = _of_table("read_next_change", c_int64, c_double, c_void_p)
_read_machines = _of_table("read_machines", c_void_p, c_int64, c_void_p)
_file_late = _of_table("file_late", c_void_p, c_int64, c_int64, c_double, c_double, c_int64)
_unjudge_alerts = _of_table("unjudge_alerts", c_void_p, c_int64, c_double, c_int64, c_void_p)
_end_unanswered = _of_table("end_unanswered", c_void_p, c_int64, c_double, c_double, c_int64, c_void_p)
_take_silence = _of_table("take_silence", c_void_p, c_double, c_int64, c_void_p)
_read_health = _of_slots("read_health", c_double, c_void_p)
_stand_in = _of_table("stand_in", c_int64, c_int64, c_int64, c_double, c_int64)
_read_sampled = _of_slots("read_sampled", c_double, c_double, c_void_p)
_read_hearing = _of_slots("read_hearing", c_double, c_double, c_void_p)
_list_occupied = _of_table("list_occupied", c_void_p)
_read_lost = _of_slots("read_lost", c_double, c_void_p)
_read_behind = _of_slots("read_behind", c_double, c_double, c_void_p)
_read_near = _of_slots("read_near", c_int64, c_int64, c_void_p)
_read_dates = _of_slots("read_dates", c_void_p, c_double, c_void_p)
_copy_rows = _of_slots("copy_rows", c_void_p)
_refresh = _of_slots("refresh", c_int64, c_void_p)
_add_reset = _of_slots("add_reset", c_double, c_int64, c_int64, c_int64, c_void_p)
_drop_reset = _of_slots("drop_reset", c_double, c_int64, c_int64, c_void_p)
_load_rows = _of_table("load_rows", c_void_p, c_int64)
_is_calm = _of_table("is_calm", c_int64)
_move_full_rows = _of_table("move_full_rows", c_void_p)
_expand = _of_slots("expand_slots")
_forget = _of_slots("forget")
_set_records = _of_slots("set_records", c_void_p)
_keep_for_captures = _of_slots("frozen_keep")


def _with_room(records: Records, capacity: int, on_huge_pages: bool = False) -> Records:
    larger = reserved(capacity, records.dtype, on_huge_pages)
    larger[: len(records)].view(np.uint8)[:] = records.view(np.uint8)
    return larger


def _may_be_calm(row: np.dtype[Any], rules: Sequence[Rule]) -> bool:
    """Tells whether a few healthy samples in a row are all that these rules ask, as `calm.h` assumes."""
    return row.itemsize <= 8 * _CALM_WORDS_MAX and all(
        rule.goes_by_count and rule.samples <= DEPTH and not (rule.meter or rule.silent_for_s)
        for rule in rules
    )


class Listener(Protocol):
    def before_change(self, slots: Integers) -> None:
        """The `health` of these slots may have changed, or be about to. A slot may come more than once."""


class ConditionTable:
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
        self.native = _NativeTable(
            stride=self.row_type.itemsize, used=1, records_used=1, hint_run=1, quiet_since=-math.inf
        )
        self.has_trace, self.has_scrapes = has_trace, has_scrapes
        self.native.scrapes_at = _offset_of("scrapes_target", self.row_type) if has_scrapes else 0
        self.native.trace_at = _offset_of("trace", self.row_type) if has_trace else 0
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
        self._hold(_FEW)

    def set_rules(self, rule: Rule, *overrides: Rule) -> None:
        """They must have the thresholds and runs of those that the table was made for."""
        self.rule, self.rules = rule, (rule, *overrides)
        earlier = self._earlier
        native = [
            _Rule(*one, earlier, one.goes_by_count and one.samples <= earlier + 1) for one in self.rules
        ]
        self._native_rules = (_Rule * len(native))(*native)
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
            self._hold_calm_rows(2 * slots + _FEW)
        self._due = np.pad(self._due, more, constant_values=math.inf)
        self._blocks_due = np.zeros(slots // _SLOTS_PER_BLOCK + 1)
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
        if len(slots) > _FEW:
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
            return _pack_slot(slots[0])
        for slot in slots:
            if not 0 <= slot < size:
                self._checked(slot)
        return array("q", slots).tobytes()

    # Reading. Readings and traces come as MessagePack.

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

    def behind(self, time: float, for_s: float) -> Integers:
        """The slots that would fire, if their senders had not been catching up for so long."""
        slots = np.flatnonzero(self.firing)
        return slots.compress(self._column(_read_behind, slots, np.int64, time, for_s))

    @property
    def stirring_rows(self) -> Records:
        """A view of the full rows, among blank ones. It has every row that is not clear, is in a run, owes,
        stands in, is an alert's or a pod's, or knows of a failed scrape."""
        return self.rows[: self.native.used]

    def all_rows(self) -> Records:
        """Expands every calm row, and returns a view through which all rows can be changed."""
        self.announce()
        self._on(_expand, np.flatnonzero(self.first))
        return self.stirring_rows

    def first_full_row(self, slot: int) -> int:
        """Expands the slot's row if it is calm. Returns its place in `rows`, or 0."""
        _expand(self.address, _pack_slot(self._checked(slot)), 1)
        return self.first.item(slot)

    def rows_of(self, slot: int) -> Iterator[np.void]:
        """Views, through which a row can be changed. `refresh` must follow."""
        self.announce([slot])
        number = self.first_full_row(slot)
        while number:
            yield (row := self.rows[number])
            number = row["next"]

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
        names = "heard", "recovered", "replaced", "overflowed", "strangers", "reset_position"
        return slots.compress(np.logical_or.reduce([records[name] != 0 for name in names]))

    def recorded_at_least(self, name: str, least: float) -> Integers:
        """The slots that have a record with so much in one column, and not 0."""
        column = self._records[name][: self.native.records_used]
        is_found = (column >= least) & (column != 0)
        return np.flatnonzero(is_found.take(self._record_of)) if is_found.any() else _NO_SLOTS

    def unwell(self) -> Integers:
        """The slots with a row that is not clear, or is turning."""
        rows = self.stirring_rows
        return np.unique(rows["slot"][(rows["state"] != CLEAR) | (rows["run"] > 0)]).astype(np.int64)

    def set_hint_run(self, run: int) -> None:
        """A shorter run towards firing gives no hint. Every slot that this may bear on is hinted at."""
        slots = np.union1d(self.take_hints(), self.unwell())
        self._hints[: len(slots)], self._hinted[slots] = slots, 1
        self.native.hint_run, self.native.hint_count = run, len(slots)

    def take_hints(self) -> Integers:
        slots = self._hints[: self.native.hint_count].astype(np.int64)
        self._hinted[slots], self.native.hint_count = 0, 0
        return slots

    # Changes. Each returns the slots whose readings may have changed.

    def unjudge_alerts(self, slots: Integers, time: float, position: int) -> Integers:
        """Gives these slots' alerts a notification with no value. The result lasts until the next call."""
        self.announce()
        given = address(slots, np.int64, len(slots)), len(slots)
        return self.changed[: _unjudge_alerts(self.address, *given, time, position, self._changed_at)]

    def end_unanswered(self, slots: Integers, ts: float, time: float, position: int) -> Integers:
        """Ends these slots' rows that have no sample of a query's answer. The result lasts likewise."""
        self.announce()
        given = address(slots, np.int64, len(slots)), len(slots)
        return self.changed[: _end_unanswered(self.address, *given, ts, time, position, self._changed_at)]

    def take_silence(self, since: Floats, time: float, position: int) -> Integers:
        """Makes each row fire that has had no value since its slot's time. The result lasts likewise."""
        self.announce()
        given = address(since, np.float64, len(self.first))
        return self.changed[: _take_silence(self.address, given, time, position, self._changed_at)]

    def set_debt(self, row: np.void, owes: bool) -> None:
        """Of one of `rows_of`. Whatever this says, a row owes while it fires, and not while it is clear."""
        if owes != bool(row["flags"] & OWES):
            row["flags"] ^= OWES
            self.owing[row["slot"]] = self.owing.item(row["slot"]) + (1 if owes else -1)

    def refresh(self, slots: Integers, position: int) -> Integers:
        self.announce(slots)
        return self._column(_refresh, slots, np.int64, position)

    def add_reset(
        self, slots: list[int], moment: tuple[float, int], spares: bool, position: int
    ) -> list[int]:
        self.announce(slots)
        listed, out = self._listed(slots), array("q", slots)
        count = _add_reset(self.address, listed, len(slots), *moment, spares, position, out.buffer_info()[0])
        return out[:count].tolist()

    def drop_reset(self, slots: list[int], moment: tuple[float, int], position: int) -> list[int]:
        self.announce(slots)
        listed, out = self._listed(slots), array("q", slots)
        count = _drop_reset(self.address, listed, len(slots), *moment, position, out.buffer_info()[0])
        return out[:count].tolist()

    def stand_in(self, left: int, joined: int, variant: int, time: float, position: int) -> bool:
        self.announce([joined])
        self.make_room()
        return bool(
            _stand_in(self.address, self._checked(left), self._checked(joined), variant, time, position)
        )

    def forget(self, slots: list[int]) -> None:
        _forget(self.address, self._listed(slots), len(slots))

    # Copies

    def count_rows(self, slots: Integers) -> int:
        if self.native.further or len(slots) <= _FEW:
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

    def reload(self, rows: Records) -> None:
        """Replaces its rows. Each series that has some must keep some."""
        self.announce()
        native = self.native
        native.used = native.calm_rows.used = native.chunks.used = 1
        native.free = native.calm_rows.free = native.chunks.free = 0
        native.held = native.calm_rows.held = native.chunks.held = native.further = native.last_found = 0
        self.first[:] = self.firing[:] = self.owing[:] = 0
        self.load(rows, remembered := self.remembered(), self.records(remembered))

    def load(self, rows: Records, slots: Integers, series: Records) -> None:
        """Fills some empty slots with rows, which are in order of slot, and gives some their records."""
        rows = np.ascontiguousarray(converted(rows, self.row_type))
        self.announce(rows["slot"])
        if (used := self.native.held + 1 + len(rows)) > self.native.capacity:
            self._hold(2 * max(used, len(self.first)))
        is_beyond = len(slots) and slots.max() >= len(self.first)
        if is_beyond or not _load_rows(self.address, rows.ctypes.data, len(rows)):
            raise Malformed("a stored table's rows are out of order, repeated, or beyond the catalog")
        if len(slots):
            self.set_records(slots, converted(series, SERIES))
            self._due[slots] = self._blocks_due[slots // _SLOTS_PER_BLOCK] = 0
