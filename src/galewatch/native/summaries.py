"""One signal's summaries, as `summaries.c` keeps them."""

import ctypes
import math
from ctypes import c_double, c_int64, c_void_p
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from galewatch.native.layouts import Records
from galewatch.native.library import Columns, Integers, address, addresses, kernel

ROW = np.dtype(
    [
        *((name, "<f8") for name in ("heard", "rose_at", "calm_at", "blind_to")),
        *((name, "<i8") for name in ("first", "last")),
        *((name, "<f4") for name in ("value", "usual", "spread", "period")),
        *((name, "u1") for name in ("elevated", "high", "learnt")),
    ],
    align=True,
)
"""`heard`, `value` and `last` are the newest sample's time, value and position. `elevated` has a bit for each
recent sample, the newest lowest. `rose_at` and `first` are where the latest rise began, and `calm_at` is when
the last that was more than noise ended. Values are turned so that higher is worse.

A summary that began in the middle of a series, as after a restart, may take a failure for usual if that
began before `blind_to`. `high` has the bits that `elevated` could have had with the past known."""

BLANK_ROW = (*[-math.inf] * 4, *[0] * 9)

SPREADS, RISE_MIN = 3.5, 0.2
"""A sample is elevated if it exceeds the usual by so many mean deviations, and by this share of the way from
there to the firing threshold. One that would fire always is."""

_summarise = kernel("summarise", *[c_void_p] * 6, c_int64, c_double, c_double, c_void_p, brief=True)
_exceed_limits = kernel("exceed_limits", c_void_p, c_void_p, c_int64, c_void_p, brief=True)


class Symptom(NamedTuple):
    """A rollback's condition, with its thresholds turned so that higher is worse."""

    condition: str
    sign: float
    fires: float
    clears: float

    @property
    def floor(self) -> float:
        """Nothing up to this is elevated, whatever is usual. The best is taken to be 0, or where a fall is
        the symptom a whole: 1, or 100."""
        best = -(10.0 ** math.ceil(math.log10(-self.clears))) if self.clears < 0 else 0.0
        return best + RISE_MIN * (self.fires - best)


class _Native(ctypes.Structure):
    _fields_ = (
        *((name, c_void_p) for name in ("rows", "taken", "may_be_rising", "places", "present")),
        *((name, c_int64) for name in ("series_count", "first_place", "row_count")),
        *((name, c_double) for name in ("sign", "fires", "clears", "floor", "spreads", "rise_min")),
        ("unknown_after_s", c_double),
        *((name, c_int64) for name in ("between_calm", "blips")),
    )


class Summariser:
    def __init__(
        self,
        symptom: Symptom,
        rows: Records,
        may_be_rising: NDArray[np.bool_],
        first_place: int,
        places: NDArray[np.int32],
        present: NDArray[np.bool_],
        unknown_after_s: float,
    ) -> None:
        """`places` and `present` are by series. That of the first of `rows` is `first_place`."""
        taken, count = np.zeros(len(rows), np.uint8), len(places)
        self._kept_alive = rows, taken, may_be_rising, places, present
        self._native = _Native(
            *(rows.ctypes.data, taken.ctypes.data, address(may_be_rising, np.bool_, len(rows))),
            *(address(places, np.int32, count), address(present, np.bool_, count)),
            *(count, first_place, len(rows)),
            *(symptom.sign, symptom.fires, symptom.clears, symptom.floor, SPREADS, RISE_MIN, unknown_after_s),
        )
        self.address = ctypes.addressof(self._native)

    def take(self, columns: Columns, variants: Integers | None, time: float, gap_s: float) -> tuple[int, int]:
        """Returns how many of the samples that lay between two calm ones were elevated, and how many did."""
        native, count = self._native, len(columns[0])
        native.blips = native.between_calm = 0
        room, marks = (
            np.empty(count, np.int64),
            None if variants is None else address(variants, np.int64, count),
        )
        _summarise(self.address, *addresses(columns), marks, count, time, gap_s, room.ctypes.data)
        return native.blips, native.between_calm

    def are_elevated(self, rows: Records) -> NDArray[np.bool_]:
        """Whether the newest value of each would be, by what its row takes for usual."""
        rows, found = np.ascontiguousarray(rows, ROW), np.empty(len(rows), np.bool_)
        _exceed_limits(self.address, rows.ctypes.data, len(rows), found.ctypes.data)
        return found
