"""Reads one signal's summaries together with its condition, through `witnesses.c`."""

import ctypes
import math
from array import array
from ctypes import c_bool, c_char_p, c_double, c_int64, c_void_p
from typing import Any

import numpy as np
from numpy.typing import NDArray

from galewatch.native.layouts import Records
from galewatch.native.library import Floats, Integers, address, kernel
from galewatch.native.summaries import BLANK_ROW, ROW
from galewatch.native.table import ConditionTable

RECENT = 8
"""How many samples a summary remembers, each as one bit."""
SURELY = 1e4
"""No series says more than this."""
NO_ALERT = 0.1
"""The ratio of a series that speaks only when it fails, and is quiet."""

TOLD = np.dtype([("row", ROW), ("fired_ts", "<f8"), ("at", "<f8")])
"""What one worker tells another of a series, at the log time `at`.

`fired_ts` is infinity where the condition does not fire, and NaN where nothing is known. Where it fires and
there is no summary, it says since when. With one, which has that, it is minus infinity."""
UNTOLD = np.array((BLANK_ROW, math.nan, -math.inf), TOLD)

CALM, RISING, RISEN = range(3)
"""A series' trouble. It is rising if its newest sample is elevated, and has risen if its two newest are,
or it fires."""

Slots = bytes
"""As 64-bit numbers. A survey asks about a few at a time, and passing an array costs more than that."""


def _of_slots(name: str, *arguments: type[Any]) -> Any:
    return kernel(name, c_void_p, c_char_p, c_int64, *arguments, brief=True)


_read_told = _of_slots("read_told", c_double, c_void_p)
_count_doubted = _of_slots("count_doubted", c_double)
_read_witnesses = _of_slots("read_witnesses", c_double, c_double, c_double, c_bool, c_bool, c_void_p)
_read_rises = _of_slots("read_rises", c_void_p, c_void_p)
_find_unheard = _of_slots("find_unheard", c_double, c_void_p)
_read_trouble = _of_slots("read_trouble", c_void_p)
_find_trouble = kernel("find_trouble", c_void_p, c_void_p, brief=True)


class _Native(ctypes.Structure):
    _fields_ = (
        *((name, c_void_p) for name in ("places", "guests", "told_trouble")),
        *((name, c_void_p) for name in ("rows", "series", "may_be_rising", "present", "table", "ratios")),
        *((name, c_int64) for name in ("slots", "own_slots", "guest_count")),
        *((name, c_double) for name in ("time", "unknown_after_s", "floor", "surely", "no_alert")),
    )


class WitnessReader:
    """For one moment, `time`. Each question also takes `now`, which is how far the fold has come since."""

    def __init__(
        self,
        rows: Records,
        may_be_rising: NDArray[np.bool_],
        series: Integers,
        present: NDArray[np.bool_],
        table: ConditionTable,
        peer_summaries: tuple[NDArray[np.int32], Records, NDArray[np.uint8]] | None,
        ratios: Floats,
        time: float,
        floor: float,
    ) -> None:
        """The first three are by own slot, and `present` is by series. A worker that has only a slice brings
        `peer_summaries`: the `places`, `guests` and `told_trouble` of `struct witnesses`."""
        self._own_count = count = min(len(rows), len(series), len(table.first))
        self._count, self._guests = (
            len(peer_summaries[0]) if peer_summaries else count,
            peer_summaries[1] if peer_summaries else None,
        )
        self._series, self._kept_alive = series, (rows, may_be_rising, present, table, peer_summaries, ratios)
        self._native = _Native(
            *(
                (address(peer_summaries[0], np.int32, 0), peer_summaries[1].ctypes.data)
                if peer_summaries
                else (None, None)
            ),
            address(peer_summaries[2], np.uint8, 2 * self._count) if peer_summaries else None,
            *(rows.ctypes.data, address(series, np.int64, count), address(may_be_rising, np.bool_, count)),
            *(address(present, np.bool_, 0), table.address, address(ratios, np.float64, RECENT << RECENT)),
            *(self._count, count, len(peer_summaries[1]) if peer_summaries else 0),
            *(time, table.rule.unknown_after_s, floor, SURELY, NO_ALERT),
        )
        self._address, self._cited = ctypes.addressof(self._native), (c_int64 * 2)()
        self._out, self._out_at = np.empty(0), 0

    def is_of(self, time: float, series: Integers, guests: Records | None) -> bool:
        """Whether it is of this moment, and of these very arrays."""
        return bool(self._native.time == time) and series is self._series and guests is self._guests

    def _call(self, function: Any, slots: Slots, *arguments: Any) -> int:
        found: int = function(self._address, slots, len(slots) // 8, *arguments)
        if found < 0:
            raise IndexError(f"a slot is beyond the summaries' {self._count}")
        return found

    def _table(self, function: Any, width: int, slots: Slots, *arguments: Any) -> Floats:
        """The next call overwrites it."""
        if len(self._out) < (size := len(slots) // 8 * width):
            self._out = np.empty(2 * size)
            self._out_at = self._out.ctypes.data
        return self._out[: width * self._call(function, slots, *arguments, self._out_at)].reshape(-1, width)

    def told(self, slots: Slots, now: float) -> bytes:
        """What it knows of each, as records of `TOLD`."""
        out = np.empty(len(slots) // 8 * TOLD.itemsize // 8)
        self._call(_read_told, slots, now, address(out, np.float64, 0))
        return out.tobytes()

    def unheard(self, slots: Slots, since: float) -> Integers:
        """Those of other workers, of which none has spoken after that log time."""
        found: Integers = self._table(_find_unheard, 1, slots, since).view(np.int64).flatten()
        return found

    def has_doubts(self, slots: Slots, onset_ts: float) -> bool:
        return self._call(_count_doubted, slots, onset_ts) > 0

    def read(
        self, slots: Slots, now: float, ts: float, lately: float, is_wary: bool, as_of_now: bool
    ) -> Floats:
        """A row for each, which the next question overwrites."""
        return self._table(_read_witnesses, 6, slots, now, ts, lately, is_wary, as_of_now)

    def rises(self, slots: Slots) -> tuple[list[list[float]], tuple[int, int]]:
        """Of those that were lately elevated, five columns: `slot`, `rose_at`, `heard`, `period` and
        `learnt`. And of all, the greatest `first` and `last`."""
        columns = self._table(_read_rises, 5, slots, self._cited).T.tolist()
        return columns, (self._cited[0], self._cited[1])

    def trouble(self, slots: Slots) -> bytes:
        """Of each: `CALM`, `RISING` or `RISEN`."""
        out = array("B", bytes(len(slots) // 8))
        self._call(_read_trouble, slots, out.buffer_info()[0])
        return out.tobytes()

    def in_trouble(self) -> Integers:
        """Each own slot that is not calm. It is doubled, with 1 added if it has risen."""
        out = np.empty(self._own_count, np.int64)
        return out[: _find_trouble(self._address, out.ctypes.data)]
