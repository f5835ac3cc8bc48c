"""Which series is which. `succession.h` has the table, and says what each field means."""

import ctypes
import enum
import math
from ctypes import c_bool, c_double, c_int64, c_void_p
from typing import NamedTuple

from galewatch.native.library import kernel

_succession = kernel("read_succession", c_void_p, brief=True)
_away_until = kernel("read_away_until", c_void_p, c_double, c_double, c_void_p, brief=True)


class Succession(enum.IntEnum):
    SAME = 0
    OTHER = 1
    UNSURE = 2


class Scrapes(NamedTuple):
    target: int = 0
    last: float = 0.0
    removed: float = 0.0
    failed_from: float = 0.0
    failed_to: float = 0.0

    def with_up(self, ts: float, value: float, heard: float, settles_s: float) -> "Scrapes":
        """After a sample of the target's `up`, which has no value if it is a stale marker.

        The series itself was last `heard` then. Failures within `settles_s` of each other are one outage.
        """
        if math.isnan(value):
            return self._replace(removed=max(self.removed, ts))
        if value:
            # A removed target's address may have gone to another exporter, unless the series is back too.
            is_reused = ts > self.removed >= max(self.last, heard)
            return self if is_reused else self._replace(last=max(self.last, ts))
        had_ended = self.failed_to < self.last and self.failed_to + settles_s < ts
        failed_from = ts if had_ended or not self.failed_from else min(self.failed_from, ts)
        return self._replace(
            last=max(self.last, ts), failed_from=failed_from, failed_to=max(self.failed_to, ts)
        )

    def away_until(self, ended_ts: float, silence_s: float) -> float:
        _away_until(ctypes.byref(_Scrapes(*self)), ended_ts, silence_s, ctypes.byref(out := c_double()))
        return out.value


class Handover(NamedTuple):
    are_kin: bool
    were_side_by_side: bool
    holds: bool
    may_move: bool
    is_carried_on: bool
    old: Scrapes = Scrapes()
    new_target: int = 0
    began: float = 0.0
    time: float = 0.0
    silence_s: float = 0.0

    def judge(self) -> Succession:
        return Succession(_succession(ctypes.byref(_Handover(*self))))


class _Scrapes(ctypes.Structure):
    _fields_ = tuple((name, c_int64 if name == "target" else c_double) for name in Scrapes._fields)


_C_TYPES = {Scrapes: _Scrapes, int: c_int64, float: c_double, bool: c_bool}


class _Handover(ctypes.Structure):
    _fields_ = tuple((name, _C_TYPES[kind]) for name, kind in Handover.__annotations__.items())
