"""Counts instances by target, through `quorums.c`."""

import ctypes
from ctypes import c_char_p, c_double, c_int64, c_void_p

import numpy as np

from galewatch.native.library import Integers, address, kernel
from galewatch.native.table import Table

_recount = kernel("recount", c_void_p, c_char_p, c_int64, c_void_p, c_void_p, brief=True)


class _Native(ctypes.Structure):
    _fields_ = (
        *((name, c_void_p) for name in ("table", "targets", "counted", "counts")),
        *((name, c_int64) for name in ("instances", "state")),
        ("share", c_double),
        ("few_max", c_int64),
    )


class Counter:
    """For as long as the table and the catalog are of one size."""

    def __init__(
        self, table: Table, targets: Integers, target_count: int, state: int, share: float, few_max: int
    ) -> None:
        """`targets` is by instance. A target has enough with more than that `share`, or than `few_max`."""
        instances = min(len(table.first), len(targets))
        counted, self._counts = np.zeros((instances, 2), np.int32), np.zeros(target_count, np.int64)
        self._kept_alive = table, targets, counted
        pointers = table.address, address(targets, np.int64, instances), counted.ctypes.data
        self._native = _Native(*pointers, self._counts.ctypes.data, instances, state, share, few_max)

    def recount(self, slots: Integers, totals: Integers) -> set[int]:
        """Counts some instances again, each once. Returns the targets that have enough, or had until now."""
        out, at = np.empty(len(slots), np.int64), address(totals, np.int64, len(self._counts))
        if (
            listed := _recount(
                ctypes.addressof(self._native), slots.tobytes(), len(slots), at, out.ctypes.data
            )
        ) < 0:
            raise IndexError(f"a slot is beyond the table's {self._native.instances}")
        return set(out[:listed].tolist())
