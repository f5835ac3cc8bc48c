"""Deals samples to their readers."""

from bisect import bisect_right, insort
from collections.abc import Iterable, Sequence
from ctypes import PYFUNCTYPE, c_char_p, c_int64, c_ssize_t, c_void_p, py_object, pythonapi
from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from galewatch.errors import Malformed
from galewatch.native.library import Integers, address, constants, kernel

CONSUMERS_MAX = 64
(_COARSE_SHIFT,) = constants("coarse_shift", 1)

_ROWS = c_void_p, c_void_p, c_void_p, c_int64, c_int64, c_void_p
_route = kernel("route_rows", *_ROWS, c_void_p, brief=True)
_renumber = kernel("renumber_rows", *_ROWS, brief=True)
_count = kernel("count_rows", c_void_p, c_int64, c_void_p, brief=True)
_list = kernel("list_rows", c_void_p, c_int64, c_void_p, c_void_p, brief=True)
_gather = kernel("gather_rows", c_void_p, c_void_p, c_int64, c_int64, c_int64, c_char_p, brief=True)
_absent = kernel("list_absent", c_void_p, c_int64, c_void_p, c_int64, c_int64, c_void_p, brief=True)
_unfilled_bytes = PYFUNCTYPE(py_object, c_char_p, c_ssize_t)(("PyBytes_FromStringAndSize", pythonapi))


class _Directory:
    """Finds a series' block. Block 0 is that of strays, and those with the given sizes follow."""

    def __init__(self, sizes: Iterable[int]) -> None:
        self.stops = list(accumulate(sizes, initial=1))
        stops, size = np.array(self.stops, np.int64), self.stops[-1]
        coarse = stops.searchsorted(np.arange(0, size, 1 << _COARSE_SHIFT), "right").astype(np.int32)
        native = np.array([stops.ctypes.data, coarse.ctypes.data, size], np.int64)
        self._arrays, self.address = (stops, coarse, native), native.ctypes.data

    def check(self, result: int) -> int:
        return _checked(result, self.stops[-1])


class Route(NamedTuple):
    """One block of a catalog."""

    size: int
    readers: NDArray[np.uint64] | int
    """A bit for each consumer: by series, or the same for all. An array may go on changing in place."""
    is_stated: bool


class Routes:
    def __init__(self, blocks: Sequence[Route]) -> None:
        self._directory, self._tables, rows = _Directory(one.size for one in blocks), [], []
        for (size, readers, is_stated), first in zip(
            [Route(1, 0, True), *blocks], [0, *self._directory.stops], strict=False
        ):
            table, step = (np.array([readers], np.uint64), 0) if isinstance(readers, int) else (readers, 1)
            self._tables.append(table)
            rows.append((address(table, np.uint64, size * step), first, step, is_stated))
        self._native = np.array(rows, np.int64)
        self._addresses = self._directory.address, self._native.ctypes.data

    def look_up(self, series: Integers, start: int, stop: int, readers: NDArray[np.uint64]) -> Integers:
        """Fills in these rows' `readers`. Returns those of the rows that are strays or of stated blocks."""
        stated = np.empty(stop - start, np.int64)
        count = _route(
            *self._addresses,
            address(series, np.int64, stop),
            start,
            stop,
            address(readers, np.uint64, stop),
            address(stated, np.int64, 0),
        )
        return stated[: self._directory.check(count)]


def rows_by_reader(readers: NDArray[np.uint64]) -> tuple[Integers, dict[int, int]]:
    """The first consumer's rows in order, then the second's, and so on. And how many each has, if any."""
    at, counts = address(readers, np.uint64, 0), np.zeros(CONSUMERS_MAX, np.int64)
    _count(at, len(readers), address(counts, np.int64, CONSUMERS_MAX))
    stops = counts.cumsum()
    rows, starts = np.empty(stops[-1], np.int64), stops - counts
    _list(at, len(readers), address(starts, np.int64, CONSUMERS_MAX), address(rows, np.int64, 0))
    return rows, {consumer: count for consumer, count in enumerate(counts.tolist()) if count}


def gathered(
    column: NDArray[Any], rows: Integers, counts: Sequence[int], base: int | None = None
) -> list[bytes]:
    """These rows, which the column must have, in pieces of so many. With a `base`, as 32 bits above it."""
    source, at, pieces = address(column.view(np.int64), np.int64, 0), address(rows, np.int64, sum(counts)), []
    for count in counts:
        pieces.append(piece := _unfilled_bytes(None, count * (8 if base is None else 4)))
        _gather(source, at, count, base is not None, base or 0, piece)
        at += 8 * count
    return pieces


def absent_rows(present: NDArray[np.bool_], series: Integers, start: int, stop: int) -> Integers:
    """Those from `start` to `stop` whose series is not present."""
    rows = np.empty(stop - start, np.int64)
    table = address(present, np.bool_, 0), len(present)
    count = _absent(*table, address(series, np.int64, stop), start, stop, address(rows, np.int64, 0))
    return rows[: _checked(count, len(present))]


def _checked(result: int, size: int) -> int:
    if result < 0:
        raise Malformed(f"a sample names a series beyond the catalog's {size}")
    return result


class Stretch(NamedTuple):
    """One block of a catalog: the series of one signal for slots `start` to `stop`."""

    signal: int | None
    start: int
    stop: int


class Renumbering:
    """Turns one catalog's series into another's."""

    def __init__(
        self, source: list[Stretch], slots: list[NDArray[np.int32] | None], target: list[Stretch]
    ) -> None:
        """For each signal, `slots` has the target's slot, or -1, by the source's. None stands for the same
        slot. The arrays may go on changing in place."""
        self._directory = _Directory(one.stop - one.start for one in source)
        self._slots, self._targets = slots, [list[tuple[int, int]]() for _ in slots]
        for (signal, start, stop), first in zip(
            target, accumulate((one.stop - one.start for one in target), initial=1), strict=False
        ):
            if signal is not None:
                insort(self._targets[signal], (stop, first - start))
        self._sources: list[tuple[int | None, int]] = [(None, 0)]
        self._native_targets = [np.array([*its, (2**63 - 1, 0)], np.int64) for its in self._targets]
        rows = [(0, 0, 0)]
        for (signal, start, stop), first in zip(source, self._directory.stops, strict=False):
            self._sources.append((signal, first - start))
            its = None if signal is None else slots[signal]
            targets = 0 if signal is None else self._native_targets[signal].ctypes.data
            rows.append((first - start, 0 if its is None else address(its, np.int32, stop), targets))
        self._native = np.array(rows, np.int64)
        self._addresses = self._directory.address, self._native.ctypes.data

    def fill(self, series: Integers, start: int, stop: int, out: Integers) -> None:
        rows = address(series, np.int64, stop), start, stop, address(out, np.int64, stop)
        self._directory.check(_renumber(*self._addresses, *rows))

    def of(self, series: Integers) -> Integers:
        self.fill(
            np.ascontiguousarray(series, np.int64), 0, len(series), out := np.empty(len(series), np.int64)
        )
        return out

    def of_one(self, series: int) -> int:
        """As `of`, in a tenth of the time that a call into C takes."""
        signal, series_less_slot = self._sources[bisect_right(self._directory.stops, series)]
        if signal is None:
            return 0
        slot, slots = series - series_less_slot, self._slots[signal]
        if slots is not None:
            slot = slots.item(slot)
        for stop, series_less_slot in self._targets[signal]:
            if 0 <= slot < stop:
                return slot + series_less_slot
        return 0
