"""Deals samples to their readers."""

from array import array
from bisect import bisect_right, insort
from collections.abc import Callable, Iterable, Sequence
from ctypes import PYFUNCTYPE, c_char_p, c_int64, c_ssize_t, c_uint64, c_void_p, py_object, pythonapi
from itertools import accumulate, compress
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from galewatch.errors import Malformed
from galewatch.native.library import Columns, Integers, address, addresses, constants, kernel, new_columns

CONSUMERS_MAX = 64
(_COARSE_SHIFT,) = constants("coarse_shift", 1)
ROW_BYTES, _EXTRA_BYTES = constants("dealt_sizes", 2)

Optionals = Sequence[Integers | None]
"""Variants, pods, kinships and targets."""

_Counts, _Outlets = c_int64 * (2 * CONSUMERS_MAX + 2), c_char_p * (2 * CONSUMERS_MAX + 2)
_route = kernel("route_rows", c_void_p, c_void_p, c_char_p, c_int64, brief=True)
_renumber = kernel("renumber_rows", c_void_p, c_void_p, c_void_p, c_int64, c_int64, c_void_p, brief=True)
_count = kernel("count_rows", c_char_p, c_void_p, c_uint64, c_int64, c_void_p)
_scatter = kernel("scatter_rows", c_char_p, c_void_p, c_uint64, c_int64, c_int64, c_void_p)
_in_use = kernel("columns_in_use", c_char_p, c_int64, brief=True)
_spread = kernel("spread_rows", c_char_p, c_int64, c_char_p, c_int64, c_int64, c_char_p)
unfilled_bytes: Callable[[None, int], bytes] = PYFUNCTYPE(py_object, c_char_p, c_ssize_t)(
    ("PyBytes_FromStringAndSize", pythonapi)
)
"""For a kernel to fill, which saves a copy."""


class _Directory:
    """Finds a series' block. Block 0 is that of strays, and those with the given sizes follow."""

    def __init__(self, sizes: Iterable[int]) -> None:
        self.stops = list(accumulate(sizes, initial=1))
        stops, size = np.array(self.stops, np.int64), self.stops[-1]
        coarse = stops.searchsorted(np.arange(0, size, 1 << _COARSE_SHIFT), "right").astype(np.int32)
        native = np.array([stops.ctypes.data, coarse.ctypes.data, size], np.int64)
        self._arrays, self.address = (stops, coarse, native), native.ctypes.data

    def check(self, result: int) -> int:
        if result < 0:
            raise Malformed(f"a sample names a series beyond the catalog's {self.stops[-1]}")
        return result


class Route(NamedTuple):
    """One block of a catalog."""

    size: int
    readers: NDArray[np.unsignedinteger[Any]] | int
    """A bit for each consumer: by series, or the same for all. An array may go on changing in place."""
    is_stated: bool


class DealRoutes:
    def __init__(self, blocks: Sequence[Route]) -> None:
        self.directory, self._tables, rows = _Directory(one.size for one in blocks), [], []
        for (size, readers, is_stated), first in zip(
            [Route(1, 0, True), *blocks], [0, *self.directory.stops], strict=False
        ):
            table, step = (np.array([readers], np.uint64), 0) if isinstance(readers, int) else (readers, 1)
            self._tables.append(table)
            at, width = address(table, table.dtype.type, size * step), table.itemsize
            rows.append((at, first, step * width, width, is_stated))
        self._native = np.array(rows, np.uint64)
        self.addresses = self.directory.address, self._native.ctypes.data


def look_up_readers(
    routes: DealRoutes, series: Integers, variants: Integers | None, early: tuple[int, int]
) -> tuple[NDArray[np.uint64], list[int]]:
    """Returns each row's readers. It also lists the rows of stated blocks, and the stated strays: those whose
    variant has all the bits of the first of `early`, or is the second."""
    count = len(series)
    readers, stated = np.empty(count, np.uint64), np.empty(count, np.int64)
    columns = _addresses_or_null((series, variants, readers.view(np.int64), stated), count)
    found = _route(*routes.addresses, array("q", [*columns, *early]).tobytes(), count)
    return readers, stated[: routes.directory.check(found)].tolist()


def scattered(
    columns: Columns, optional: Optionals, base: int, readers: NDArray[np.uint64], everyone: int
) -> dict[int, tuple[bytes, bytes]]:
    """Returns the rows and the extras of each reader that has any. A target's `up` goes to `everyone`."""
    plain, at = addresses(columns), address(readers, np.uint64, count := len(columns[0]))
    source = array("q", plain + _addresses_or_null(optional, count))
    counts, outlets, pieces = _Counts(), _Outlets(), {}
    _count(source.tobytes(), at, everyone, count, counts)
    rows, extras = counts[:CONSUMERS_MAX], counts[CONSUMERS_MAX + 1 :]
    for reader in compress(range(CONSUMERS_MAX), rows):
        pieces[reader] = outlets[reader], outlets[CONSUMERS_MAX + 1 + reader] = (
            unfilled_bytes(None, rows[reader] * ROW_BYTES),
            unfilled_bytes(None, extras[reader] * _EXTRA_BYTES),
        )
    if not any(extras):
        source = array("q", [*plain, 0, 0, 0, 0])
    _scatter(source.tobytes(), at, everyone, count, base, outlets)
    return pieces


def columns_from(rows: bytes, extras: bytes, base: int) -> tuple[Columns, Optionals]:
    """The inverse of `scattered`. An optional column of zeros is None."""
    count, extra_count = len(rows) // ROW_BYTES, len(extras) // _EXTRA_BYTES
    columns, in_use = new_columns(count), extra_count and _in_use(extras, extra_count)
    optional = [np.zeros(count, np.int64) if in_use & bit else None for bit in (1, 2, 4, 8)]
    target = array("q", addresses(columns) + _addresses_or_null(optional, count))
    if _spread(rows, count, extras, extra_count, base, target.tobytes()) < 0:
        raise Malformed(f"a piece of {count} samples has a variant for a later one")
    return columns, optional


def _addresses_or_null(columns: Optionals, count: int) -> list[int]:
    return [0 if one is None else address(one, np.int64, count) for one in columns]


class SlotRange(NamedTuple):
    """One block of a catalog: the series of one signal for slots `start` to `stop`."""

    signal: int | None
    start: int
    stop: int


class SeriesRenumbering:
    """Turns one catalog's series into another's."""

    def __init__(
        self, source: list[SlotRange], slots: list[NDArray[np.int32] | None], target: list[SlotRange]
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
