"""Places the instances of a patch that is still MessagePack, through `moves.c`.

The kernel knows no rule about a service's other fields, which are its *description*. Python tells it once
that a description changes nothing, and it then knows that description by its hash.
"""

import ctypes
from ctypes import c_bool, c_char_p, c_int64, c_void_p

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.native.arenas import lengthened_in_place
from galewatch.native.library import Integers, address, constants, kernel
from galewatch.native.map import InstanceMap, Placed
from galewatch.native.slot_index import SlotIndex
from galewatch.native.texts import Texts

DECLINED, UNDESCRIBED, _TEXTS_NEED_ROOM = -10, -11, -12
HAS_IDS, HAS_OTHER_TEXTS = 1, 2
"""The second says that the patch gives aliases, or a new version to an instance that stays."""
_DESCRIPTIONS, _TAKES_UPDATES, SERVICE, TEXTS, _DESCRIPTION = range(5, 10)
"""The places of some fields in the kernel's `Moves`."""

_apply = kernel("moves_apply", c_void_p, c_char_p, c_int64, c_bool, brief=True)
_hash_field = kernel("moves_hash_field", c_char_p, c_int64, c_void_p, c_int64, c_void_p)
(_SIZE,) = constants("moves_size", 1)


class MoveKernel:
    def __init__(
        self, instances: InstanceMap, services: SlotIndex, hosts: SlotIndex, texts: list[Texts[str | None]]
    ) -> None:
        """`texts` are the instances' ids and versions."""
        self._instances, self._texts, self._kept_alive = instances, texts, (services, hosts)
        native = np.empty(_SIZE // 8, np.int64)
        self.last, self._address = native.data, ctypes.addressof(ctypes.c_char.from_buffer(native.data))
        """At `SERVICE` and `TEXTS`, it has the last patch's service and flags."""
        native[:5] = instances.address, services.address, hosts.address, *(column.address for column in texts)
        self._descriptions: Integers = np.zeros(0, np.int64)
        self._takes_updates: NDArray[np.bool_] = np.zeros(0, np.bool_)
        """By service: the hash of a description that changes nothing, and whether an update of its instances
        changes nothing else. Each is 0 until Python has said so."""
        self.lengthen(0)

    def lengthen(self, services: int) -> None:
        self._descriptions = lengthened_in_place(self._descriptions, services)
        self._takes_updates = lengthened_in_place(self._takes_updates, services)
        self.last[_DESCRIPTIONS] = address(self._descriptions, np.int64, services)
        self.last[_TAKES_UPDATES] = address(self._takes_updates, np.bool_, services)

    def apply(self, patch: bytes, is_known_move: bool) -> Placed | int:
        """Returns `DECLINED` or `UNDESCRIBED` if it has changed nothing."""
        while (outcome := _apply(self._address, patch, len(patch), is_known_move)) < 0:
            if outcome == _TEXTS_NEED_ROOM:
                for column in self._texts:
                    column.make_room(len(patch))
            elif outcome in (DECLINED, UNDESCRIBED):
                return outcome
            else:
                self._instances.mend(outcome)
        return self._instances.read_placed(outcome)

    def learn(self, is_update: bool) -> None:
        """Notes that the last patch, which was `UNDESCRIBED`, is a move."""
        if is_update:
            self._takes_updates[self.last[SERVICE]] = True
        else:
            self._descriptions[self.last[SERVICE]] = self.last[_DESCRIPTION]

    def learn_all(self, services: Integers, hashes: Integers, are_listed: NDArray[np.bool_]) -> None:
        """Takes the sum of `hash_field` over each service's description. None may have aliases of its own."""
        self._descriptions[services], self._takes_updates[services] = hashes + are_listed, are_listed

    def forget(self, service: int) -> None:
        """Call it when the service may have changed in anything but its instances."""
        self._descriptions[service] = self._takes_updates[service] = 0


def hash_field(name: str, values: msgspec.Raw | bytes, count: int) -> Integers:
    """Returns what a field adds to a description's hash, for each of an array of values."""
    hashes, encoded = np.empty(count, np.int64), np.frombuffer(values, np.uint8)
    _hash_field(name.encode(), len(name), encoded.ctypes.data, len(encoded), address(hashes, np.int64, count))
    return hashes
