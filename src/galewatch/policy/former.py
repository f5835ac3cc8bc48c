"""The names that freed slots had, so that a frame which a patch overtook is still read as it was meant."""

from collections.abc import Mapping
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard

from galewatch.policy.catalog import Catalog, Names
from galewatch.policy.schema import Subject

FORMER_NAMES_S = 10.0
"""Of log time. The log refuses a frame whose numbers are half as old, if a patch has come since."""

_encode = msgspec.msgpack.encode
_BySlot = dict[Subject, dict[int, Names]]


class Freed(msgspec.Struct, frozen=True, dict=True):
    """The slots that were freed when one epoch closed."""

    first_version: int
    last_version: int
    time: float
    packed: bytes
    """Names by subject and slot."""
    instances: bytes = b""
    instance_names: bytes = b""
    """Instances are many, so they go in columns: their slots in order, and `Catalog.names_of_instances`."""

    @cached_property
    def _by_slot(self) -> _BySlot:
        return msgspec.msgpack.decode(zstandard.decompress(self.packed), type=_BySlot)

    @cached_property
    def _columns(self) -> list[list[str]]:
        return msgspec.msgpack.decode(self.instance_names, type=list[list[str]])

    def names_of(self, of: Subject, slot: int) -> Names | None:
        slots = np.frombuffer(self.instances, "<i8")
        if of == "instance" and (at := int(slots.searchsorted(slot))) < len(slots) and slots[at] == slot:
            service, host, id_ = (column[at] for column in self._columns)
            return service, host, None, id_ or None
        return self._by_slot.get(of, {}).get(slot)


class FormerNames(NamedTuple):
    epochs: list[Freed]
    """Consecutive, up to the last that closed."""

    def keep(self, catalog: Catalog, freed: Mapping[Subject, list[int]], time: float) -> None:
        """Call it before the epoch closes."""
        targets = {
            of: {slot: catalog.subject_names(of, slot) for slot in slots}
            for of, slots in freed.items()
            if of != "instance"
        }
        packed, instances = (
            zstandard.compress(_encode(targets), 1),
            np.array(freed.get("instance", ()), "<i8"),
        )
        instances.sort()
        columns = instances.tobytes(), _encode(catalog.names_of_instances(instances))
        self.epochs.append(Freed(catalog.epoch_start, catalog.version, float(time), packed, *columns))

    def expire(self, time: float) -> None:
        while self.epochs and self.epochs[0].time + FORMER_NAMES_S < time:
            del self.epochs[0]

    def of(self, of: Subject, slot: int, version: int) -> Names | None:
        """What a slot that has since been freed was called at that version, if that is still known."""
        if self.epochs and self.epochs[0].first_version <= version:
            for epoch in self.epochs:
                if version <= epoch.last_version and (names := epoch.names_of(of, slot)):
                    return names
        return None
