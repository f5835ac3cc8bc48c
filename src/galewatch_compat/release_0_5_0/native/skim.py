"""The table of reorder buffers, and the walk that files samples in it. `skim.c` has the layout."""

import ctypes
import enum
import math
import struct
from collections.abc import Sequence
from ctypes import c_double, c_int64, c_void_p
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from galewatch_compat.release_0_5_0.errors import Malformed
from galewatch_compat.release_0_5_0.native.library import Columns, Integers, address, addresses, kernel

DEPTH = 4
UNCLAIMED = -1
"""The variant of a series' first row, until it reports."""
ROW = np.dtype(
    [
        ("heard", "<f8"),
        ("variant", "<i8"),
        ("ts", "<f8", DEPTH),
        ("value", "<f8", DEPTH),
        ("stamp", "<u4", DEPTH),
    ]
)
EMPTY = np.array((-math.inf, UNCLAIMED, [-math.inf] * DEPTH, [math.nan] * DEPTH, [0] * DEPTH), ROW)


class Range(NamedTuple):
    """Which samples are quiet."""

    low: float
    high: float
    admits_no_value: bool = False
    filled_max: int = DEPTH
    """A sample that fills more of the buffer's places than this is loud, whatever its value."""
    run_low: float = 0.0
    run_high: float = 0.0
    run_length: int = 0
    """C dates runs of so many values within those two, since the buffer is too short to show one."""
    newest_only: bool = False
    """A sample that is not later than all the others is loud."""

    def admits(self, value: float) -> bool:
        return self.low <= value <= self.high or (self.admits_no_value and math.isnan(value))


NEVER_QUIET = Range(math.inf, -math.inf)
IGNORED, STATED, _NEVER_QUIET = range(3)
"""In place of a range's number: the series' events count for nothing, or are facts or deploys."""

_RANGES_MAX = 1 << 16
_WORDS = ROW.itemsize // 8
_SAMPLES_AT = 16
_SAMPLES, _NO_SAMPLES = struct.Struct(f"<{_SAMPLES_AT}x{2 * DEPTH}d"), EMPTY.tobytes()[_SAMPLES_AT:]
_EMPTY_ROW = EMPTY.tobytes()
_SPAN = np.dtype([("position", np.int64), ("time", np.float64)])
_skim = kernel("skim", c_void_p, brief=True)


class _Table(ctypes.Structure):
    _fields_ = (
        *((name, c_void_p) for name in ("rows", "next", "quiet", "ranges", "runs")),
        ("series_count", c_int64),
    )


class Table:
    """A row for each variant of each series. Row N is the first of series N, and further ones are added."""

    def __init__(self, series_count: int) -> None:
        self.series_count = self.size = series_count
        self._ranges, self._numbers = np.zeros((_RANGES_MAX, len(NEVER_QUIET))), {NEVER_QUIET: _NEVER_QUIET}
        self._ranges[_NEVER_QUIET] = NEVER_QUIET
        self.native = _Table(ranges=self._ranges.ctypes.data, series_count=series_count)
        self.rows: NDArray[Any] = np.empty(0, ROW)
        self.next, self.quiet = np.zeros(0, np.uint32), np.zeros(0, np.uint16)
        self.runs = np.zeros((0, 3))
        """For long runs: the count and first `ts` of that in progress, and the first `ts` of the last."""
        self.owners: list[int] = []
        """The series of each further row."""
        self.abandoned = 0
        """How many of those are no longer in any chain."""
        self._make_room(series_count)

    def _make_room(self, capacity: int) -> None:
        block = np.empty(capacity * ROW.itemsize + 32, np.uint8)
        # Aligned, so that no row touches three cache lines.
        block = block[-block.ctypes.data % 32 :][: capacity * ROW.itemsize]
        rows, more = block.view(ROW), capacity - len(self.rows)
        rows[: len(self.rows)], rows[len(self.rows) :] = self.rows, EMPTY
        self.rows, self.next, self.quiet = rows, np.pad(self.next, (0, more)), np.pad(self.quiet, (0, more))
        runs, self.runs = self.runs, np.zeros((capacity, 3))  # Pages that are never written take no memory.
        used = np.flatnonzero(runs.any(axis=1))
        self.runs[used] = runs[used]
        self.native.runs = self.runs.ctypes.data
        self._bytes, self._next = block.data, self.next.data
        self._doubles, self._integers = block.data.cast("d"), block.data.cast("q")
        self.native.rows, self.native.next, self.native.quiet = (
            array.ctypes.data for array in (rows, self.next, self.quiet)
        )

    def add_row(self, series: int) -> int:
        row = self.size
        if row == len(self.rows):
            self._make_room(row + max(1024, len(self.owners)))
        self.next[self.rows_of(series)[-1]], self.quiet[row] = row, _NEVER_QUIET
        self.owners.append(series)
        self.size += 1
        return row

    def forget(self, series: int) -> None:
        rows = self.rows_of(series)
        for row in rows:
            self._bytes[row * ROW.itemsize : (row + 1) * ROW.itemsize] = _EMPTY_ROW
            self._next[row] = 0
            if self.runs.item(row, 1):
                self.runs[row] = 0
        self.abandoned += len(rows) - 1

    def rows_of(self, series: int) -> list[int]:
        rows = [row := series]
        while row := self._next[row]:
            rows.append(row)
        return rows

    def heard(self, row: int) -> float:
        return self._doubles[row * _WORDS]

    def variant(self, row: int) -> int:
        return self._integers[row * _WORDS + 1]

    def samples(self, row: int) -> tuple[tuple[float, ...], tuple[float, ...]]:
        """Times and values, oldest first."""
        both = _SAMPLES.unpack_from(self._bytes, row * ROW.itemsize)
        return both[:DEPTH], both[DEPTH:]

    def empty(self, row: int, heard: float) -> None:
        """It keeps its variant."""
        start = row * ROW.itemsize
        self._bytes[start + _SAMPLES_AT : start + ROW.itemsize] = _NO_SAMPLES
        self._doubles[row * _WORDS] = heard

    def number_of(self, quiet: Range) -> int:
        if quiet not in self._numbers and (number := len(self._numbers) + _NEVER_QUIET) < _RANGES_MAX:
            self._numbers[quiet], self._ranges[number] = number, quiet
        return self._numbers.get(quiet, _NEVER_QUIET)


class Stop(enum.IntEnum):
    END = 0
    UNKNOWN_SERIES = 1
    STATEMENT = 2
    """A fact or a deploy."""
    UNSEEN = 3
    """No row has the sample's variant."""
    LAPSED = 4
    """The sample's row has been silent."""
    LOUD = 5
    """The sample has been filed, and is outside its row's quiet range."""


class Cursor(ctypes.Structure):
    _fields_ = (
        *((name, c_void_p) for name in ("table", "positions", "series", "ts", "value", "variants")),
        ("count", c_int64),
        ("spans", c_void_p),
        ("span_count", c_int64),
        ("unknown_after_s", c_double),
        *((name, c_int64) for name in ("before", "next", "span", "row", "place")),
        *((name, c_double) for name in ("dated", "evicted_ts", "evicted_value")),
    )


class Skim:
    def __init__(
        self,
        columns: Columns,
        variants: Integers | None,
        spans: Sequence[tuple[int, float]],
    ) -> None:
        if not spans:
            raise Malformed("samples came without their log time")
        times, count = np.array(spans, _SPAN), len(columns[0])
        self._kept_alive = columns, variants, times
        self.cursor = Cursor(
            None,
            *addresses(columns),
            None if variants is None else address(variants, np.int64, count),
            count,
            times.ctypes.data,
            len(times),
        )
        self._at = ctypes.addressof(self.cursor)

    def use(self, table: Table, unknown_after_s: float) -> None:
        """Call it before `go`, and again whenever either has been replaced."""
        self._table = table
        self.cursor.table, self.cursor.unknown_after_s = ctypes.addressof(table.native), unknown_after_s

    def go(self, before: int) -> int:
        """Goes on from sample `cursor.next` to the next `Stop`, and leaves `cursor.next` at that sample."""
        self.cursor.before = before
        why = _skim(self._at)
        if why == Stop.UNKNOWN_SERIES:
            raise Malformed(f"a sample names a series beyond the catalog's {self._table.series_count}")
        return why
