"""The structs of `table.h` and `machine.h` as ctypes has them, and the signatures of their kernels."""

import ctypes
import math
from ctypes import c_double, c_int64, c_void_p
from typing import Any, NamedTuple

import numpy as np

from galewatch.native.layouts import ALWAYS, NO_METER, SERIES, row_type
from galewatch.native.library import constants, kernel

RUNS_COUNTED = 4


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
    debts_outlast_resets: bool = False
    exporters_move: bool = False
    debts_move: int = ALWAYS
    meter: int = NO_METER
    marks: int = 0
    is_queried: bool = False

    @property
    def goes_by_count(self) -> bool:
        """Whether `samples` in a row is all that it takes, both ways."""
        return not (self.for_s or self.clears_for_s or self.out_of) and self.samples == self.clears_samples


class NativeRule(ctypes.Structure):
    _fields_ = (
        *((name, c_double if isinstance(one, float) else c_int64) for name, one in Rule()._asdict().items()),
        ("earlier", c_int64),
        ("is_usual", c_int64),
    )


class _Pool(ctypes.Structure):
    _fields_ = ("items", c_void_p), *((name, c_int64) for name in ("used", "capacity", "free", "held"))


class NativeTable(ctypes.Structure):
    _fields_ = (
        ("rule", NativeRule),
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


def offset_of(field: str, dtype: np.dtype[Any]) -> int:
    assert dtype.fields
    return dtype.fields[field][1]


*_sizes, VARIANTS_MAX, CALM_WORDS_MAX = constants("layout_sizes", 5)
if _sizes != [offset_of("ts", row_type(0)), SERIES.itemsize, ctypes.sizeof(NativeTable)]:
    raise ImportError(f"the layouts of native/table.h, of {_sizes} bytes, are not those of native/layouts.py")


def of_table(name: str, *arguments: type[Any]) -> Any:
    return kernel(name, c_void_p, *arguments, brief=True)


def of_slots(name: str, *arguments: type[Any]) -> Any:
    return of_table(name, c_void_p, c_int64, *arguments)


def writing(name: str, *arguments: type[Any]) -> Any:
    """It takes a buffer and its size first, and returns the size that it needs."""
    return of_table(name, c_void_p, c_int64, *arguments)
