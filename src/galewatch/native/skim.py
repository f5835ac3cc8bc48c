"""Walks samples in order, and yields the few that may do more than raise their series' newest time."""

import ctypes
import math
from collections.abc import Iterator, Sequence
from ctypes import c_double, c_int64, c_void_p

import numpy as np
from numpy.typing import NDArray

from galewatch.errors import Malformed
from galewatch.native.library import Columns, address, addresses, kernel

# A series' row in the table: 32 bytes, so that a sample touches one cache line.
LOW, HIGH, NEWEST, CHANGED = range(4)

NEVER_QUIET = math.inf, -math.inf
IGNORED = 0.0, math.nan
"""In place of a range: no sample matters."""
DORMANT = 1.0, math.nan
"""In place of a range: every fresh sample matters, and no old one."""

_END, _UNKNOWN_SERIES = -1, -2
_SPAN = np.dtype([("position", np.int64), ("time", np.float64), ("sourced", np.int64)])
_skim = kernel("skim", c_void_p, brief=True)


class _State(ctypes.Structure):
    _fields_ = (
        ("table", c_void_p),
        ("table_size", c_int64),
        *((column, c_void_p) for column in ("positions", "series", "ts", "value")),
        ("count", c_int64),
        ("spans", c_void_p),
        ("span_count", c_int64),
        *((name, c_double) for name in ("unknown_after_s", "future_s_max")),
        *((name, c_int64) for name in ("before", "next", "span")),
        *((name, c_double) for name in ("stopped_ts", "newest_before")),
    )


def new_table(size: int) -> NDArray[np.float64]:
    """Aligned, so that no row straddles two cache lines."""
    block = np.zeros(4 * size + 3)
    return block[-block.ctypes.data % 32 // 8 :][: 4 * size].reshape(size, 4)


class Skim:
    def __init__(
        self,
        table: NDArray[np.float64],
        columns: Columns,
        spans: Sequence[tuple[int, float, str | None]],
        unknown_after_s: float,
        future_s_max: float,
    ) -> None:
        if not spans:
            raise Malformed("samples came without their log time")
        times = np.array([(position, time, source is not None) for position, time, source in spans], _SPAN)
        self._arrays, self._spans = (table, columns, times), spans
        self._positions, self._series, self._value = columns[0].item, columns[1].item, columns[3].item
        self._state = _State(
            address(table, np.float64, 4 * len(table)),
            len(table),
            *addresses(columns),
            len(columns[0]),
            times.ctypes.data,
            len(times),
            unknown_after_s,
            future_s_max,
        )

    def before(self, position: int) -> Iterator[tuple[int, int, float, float, float, float, str | None]]:
        """Goes on from where it stopped. For each sample: its position, series, capped `ts` and value, its
        series' newest time before it, the log time, and its source. The table may change in between."""
        state, at = self._state, ctypes.addressof(self._state)
        positions, series, value = self._positions, self._series, self._value
        state.before = position
        while (row := _skim(at)) > _END:
            _, time, source = self._spans[state.span]
            yield positions(row), series(row), state.stopped_ts, value(row), state.newest_before, time, source
        if row == _UNKNOWN_SERIES:
            raise Malformed(f"a sample names a series beyond the catalog's {state.table_size}")
