"""Finds instances by their names and numbers them, with no object for any of them, through `map.c`.

An id counts by its hash, which has 64 bits, is keyed afresh in each process, and is never stored.
"""

import ctypes
from array import array
from ctypes import c_char_p, c_int64, c_void_p
from typing import Any

import numpy as np
from numpy.typing import NDArray

from galewatch.native.adjacency import Placement
from galewatch.native.arenas import lengthened_in_place
from galewatch.native.library import Integers, address, kernel
from galewatch.native.snapshots import UndoLog
from galewatch.native.texts import Texts, hash_of

IS_UPDATE, HAS_ONLY_HOSTS = 1, 2
"""The flags of a request, which `map_place` describes."""
_BLANK, _NO_BLANK_SLOT, _OUT_IS_TOO_SHORT = -1, -1, -2
_OUT_LENGTH_MIN = 1024

_index = kernel("map_index", c_void_p)
_find = kernel("map_find", c_void_p, c_int64, c_int64, c_int64, brief=True)
_find_live = kernel("map_find_live_by_text", c_void_p, c_int64, c_char_p, c_int64, brief=True)
_name = kernel("map_name", c_void_p, c_int64, c_int64, c_int64, c_int64, brief=True)
_name_all = kernel("map_name_all", c_void_p, c_void_p, c_int64)
_release = kernel("map_release", c_void_p, c_void_p, c_int64, brief=True)
_retired_of = kernel("map_retired_of", c_void_p, c_int64, brief=True)
_place = kernel("map_place", c_void_p, c_char_p, brief=True)

Placed = tuple[list[int], list[int], list[int], list[int], list[int]]
"""The slots of the instances that left, that joined, that stayed with another readiness, that were blank
before, and that were given."""


class _Native(ctypes.Structure):
    _fields_ = (
        *((name, c_void_p) for name in ("placement", "undo", "services", "hosts", "ids", "retired_at")),
        *((name, c_void_p) for name in ("ranks", "next_in_bucket", "next_of_service", "ready", "buckets")),
        *((name, c_void_p) for name in ("first_of_service", "out")),
        *((name, c_int64) for name in ("slots", "service_slots", "bucket_mask", "out_length")),
        *((name, c_int64) for name in ("blank_count", "lowest_blank", "retirements")),
    )


class InstanceMap:
    """It writes the catalog's columns of instances' services and hosts, and the topology's of ranks and
    readiness."""

    def __init__(self) -> None:
        self._native, self._arrays = _Native(), dict[str, NDArray[Any]]()
        self.address, self.undo_log = ctypes.addressof(self._native), UndoLog()
        self._native.undo = self.undo_log.address
        for name in "ids", "retired_at":
            self._point(name, np.zeros(0, np.int64))
        self._lengthen_out()

    def _point(self, name: str, column: NDArray[Any]) -> None:
        self._arrays[name] = column
        setattr(self._native, name, address(column, column.dtype.type, 0))

    def _lengthen(self, name: str, size: int) -> None:
        self._point(name, lengthened_in_place(self._arrays[name], size))

    def _lengthen_out(self) -> None:
        self._native.out_length = max(_OUT_LENGTH_MIN, 4 * self._native.out_length)
        self._point("out", out := np.zeros(self._native.out_length, np.int64))
        self._out = out.data

    def index(self, services: Integers, hosts: Integers, ids: Texts[str], service_slots: int) -> None:
        """Takes the names of all slots afresh."""
        self._point("ids", ids.hashes())
        self._link(services, hosts, service_slots)

    def _link(self, services: Integers, hosts: Integers, service_slots: int) -> None:
        slots, buckets = len(hosts), 1 << (len(hosts) // 2).bit_length()
        for name in "next_in_bucket", "next_of_service":
            self._point(name, lengthened_in_place(np.zeros(0, np.int32), slots))
        self._point("buckets", np.zeros(buckets, np.int32))
        self._point("first_of_service", lengthened_in_place(np.zeros(0, np.int32), service_slots))
        self._native.bucket_mask = buckets - 1
        self._fit(services, hosts, service_slots)
        if _index(self.address):
            raise IndexError("an instance's service is beyond the catalog")

    def follow_growth(self, services: Integers, hosts: Integers, service_slots: int) -> None:
        """The new slots are blank."""
        if len(hosts) > 3 * len(self._arrays["buckets"]):
            self._link(services, hosts, service_slots)
        else:
            self._native.blank_count += len(hosts) - self._native.slots
            self._fit(services, hosts, service_slots)

    def _fit(self, services: Integers, hosts: Integers, service_slots: int) -> None:
        self._point("services", services)
        self._point("hosts", hosts)
        for name in "ids", "retired_at", "next_in_bucket", "next_of_service":
            self._lengthen(name, len(hosts))
        self._lengthen("first_of_service", service_slots)
        self._native.slots, self._native.service_slots = len(hosts), service_slots

    def attach(self, placement: Placement, ranks: NDArray[np.int32], ready: NDArray[np.int8]) -> None:
        """Call it before `place` or `find_live`, and again whenever one of these is replaced."""
        if min(len(ranks), len(ready)) < self._native.slots:
            raise IndexError("a column is shorter than the catalog")
        self._placement, self._native.placement = placement, placement.address
        self._point("ranks", ranks)
        self._point("ready", ready)

    @property
    def blank_count(self) -> int:
        count: int = self._native.blank_count
        return count

    # Retired slots

    @property
    def retired_at(self) -> Integers:
        """By slot: the number of its retirement, or 0 if it is not retired."""
        return self._arrays["retired_at"]

    def count_retirements(self, count: int) -> int:
        """Reserves so many numbers of retirements, and returns the first."""
        self._native.retirements += count
        first: int = self._native.retirements - count + 1
        return first

    def retired_of(self, service: int) -> list[int]:
        """Returns a service's retired instances, the oldest first."""
        while (count := _retired_of(self.address, service)) < 0:
            self.mend(count)
        return sorted(self._out[:count], key=self.retired_at.data.__getitem__)

    def release(self, slots: Integers) -> None:
        if _release(self.address, address(slots, np.int64, 0), len(slots)):
            raise KeyError("an instance that is to be freed is not retired")

    # Names

    def find(self, service: int, host: int, id_: str) -> int | None:
        """Returns the live or retired slot that has this name."""
        return None if (slot := _find(self.address, service, host, hash_of(id_))) == _BLANK else slot

    def find_live(self, service: int, id_: str) -> int | None:
        slot = _find_live(self.address, service, encoded := id_.encode(), len(encoded))
        return None if slot == _BLANK else slot

    def name(self, service: int, host: int, id_: str) -> int:
        """Gives a name that no slot has to the lowest blank slot, and returns that."""
        if (slot := _name(self.address, service, host, hash_of(id_), _BLANK)) < 0:
            self.mend(slot)
        return slot

    def name_all(self, services: Integers, hosts: Integers, ids: list[str]) -> None:
        names = np.stack([services, hosts, Texts(ids, "").hashes()], axis=1)
        if outcome := _name_all(self.address, address(names, np.int64, 3 * len(ids)), len(ids)):
            self.mend(outcome)

    def place(self, request: list[int]) -> Placed:
        """Changes one service's instances. `map_place` describes the request."""
        packed = array("q", request).tobytes()
        while (length := _place(self.address, packed)) < 0:
            self.mend(length)
        return self.read_placed(length)

    def read_placed(self, length: int) -> Placed:
        """Call it once after each `map_place`, with what that returned."""
        out = self._out[:length].tolist()
        joined = 5 + out[0]
        readied = joined + out[1]
        named = readied + out[2]
        given = named + out[3]
        if out[4]:  # The lists of instances must first be moved to a larger array.
            self._placement.follow(out[5:readied], out[readied:named])
        return out[5:joined], out[joined:readied], out[readied:named], out[named:given], out[given:]

    def mend(self, outcome: int) -> None:
        """Makes room after a kernel has asked for it, or raises its error."""
        if outcome != _OUT_IS_TOO_SHORT:
            raise IndexError("no slot is blank" if outcome == _NO_BLANK_SLOT else "no service has that slot")
        self._lengthen_out()
