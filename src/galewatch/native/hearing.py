"""Counts how many series of each host are still heard, at a cost that goes with what has changed.

Invariant: the counts say the same as new ones would, so none is stored.
"""

import ctypes
from collections.abc import Sequence
from ctypes import c_double, c_int64, c_void_p

import numpy as np
from numpy.typing import NDArray

from galewatch.native.arenas import reserved
from galewatch.native.library import Integers, address, kernel
from galewatch.native.table import ConditionTable

_hear_hosts = kernel("hear_hosts", *[c_void_p] * 5, c_int64, c_double, c_double, brief=True)


class _HostsHeard(ctypes.Structure):
    _fields_ = ("count", c_int64), ("series", c_void_p), ("marks", c_void_p)


class HostHearing:
    """A table may be followed by only one of these at a time, and must not grow meanwhile."""

    def __init__(
        self, hosts: int, of_hosts: Sequence[ConditionTable], of_instances: Sequence[ConditionTable]
    ) -> None:
        self._counts, self._marks = reserved(hosts, np.dtype(np.uint64)), np.zeros(hosts, np.uint8)
        self._native = _HostsHeard(hosts, self._counts.ctypes.data, self._marks.ctypes.data)
        self._counted: list[tuple[ConditionTable, NDArray[np.uint8], NDArray[np.int32] | None]] = []
        for table in *of_hosts, *of_instances:
            table.unsettled[:], slots = True, len(table.first)
            counted_hosts = reserved(slots, np.dtype(np.int32)) if table in of_instances else None
            self._counted.append((table, reserved(slots, np.dtype(np.uint8)), counted_hosts))

    def marks(self, instance_hosts: Integers, ended_ts: float, time: float) -> NDArray[np.uint8]:
        """Returns each host's greatest `ConditionTable.hearing`, until the next call.

        A row that has ended counts as dated `ended_ts`. No call may have an earlier `time` than the last.
        """
        for table, marks, counted_hosts in self._counted:
            if table.is_unused:
                continue
            owners: tuple[int | None, int | None] = None, None
            if counted_hosts is not None:
                owners = counted_hosts.ctypes.data, address(instance_hosts, np.int64, len(marks))
            hosts = ctypes.addressof(self._native)
            _hear_hosts(table.address, hosts, marks.ctypes.data, *owners, len(marks), ended_ts, time)
        return self._marks
