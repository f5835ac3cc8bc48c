"""Counts instances by target, through `quorums.c`."""

import ctypes
from array import array
from ctypes import c_char_p, c_double, c_int64, c_void_p

import numpy as np

from galewatch.native.library import Integers, address, kernel
from galewatch.native.table import ConditionTable

_recount = kernel("recount", c_void_p, c_char_p, c_int64, c_void_p, c_void_p, brief=True)
_is_far = kernel("is_far", c_void_p, c_int64, c_int64, brief=True)


class _Native(ctypes.Structure):
    _fields_ = (
        *((name, c_void_p) for name in ("table", "targets", "counted", "near", "agreeing")),
        *((name, c_int64) for name in ("instances", "state")),
        ("share", c_double),
        ("few_max", c_int64),
    )


class Counter:
    """For as long as the table and the catalog are of one size."""

    def __init__(
        self,
        table: ConditionTable,
        targets: Integers,
        target_count: int,
        state: int,
        share: float,
        few_max: int,
    ) -> None:
        """`targets` is by instance. A target has enough with more than that `share`, or than `few_max`."""
        instances = min(len(table.first), len(targets))
        counted, (near, self.agreeing) = np.zeros(instances, np.int64), np.zeros((2, target_count), np.int32)
        """The last is by target: how many of its instances' rows are in the state."""
        self._kept_alive = table, targets, counted, near
        pointers = table.address, address(targets, np.int64, instances), counted.ctypes.data
        counts = near.ctypes.data, self.agreeing.ctypes.data
        self._native = _Native(*pointers, *counts, instances, state, share, few_max)
        self._address = ctypes.addressof(self._native)

    def is_far(self, target: int, total: int) -> bool:
        """Whether none of its `total` instances is in the state, and too few are about to be."""
        return 0 <= target < len(self.agreeing) and bool(_is_far(self._address, target, total))

    def recount(self, slots: Integers, totals: Integers) -> set[int]:
        """Counts some instances again, each once. Returns the targets that have enough, or had until now.
        Each is doubled, with 1 added if it had enough already and an instance has only come nearer."""
        out, at = array("q", bytes(8 * len(slots))), address(totals, np.int64, len(self.agreeing))
        if (listed := _recount(self._address, slots.tobytes(), len(slots), at, out.buffer_info()[0])) < 0:
            raise IndexError(f"a slot is beyond the table's {self._native.instances}")
        return set(out[:listed])
