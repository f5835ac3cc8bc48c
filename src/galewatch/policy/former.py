"""The names that freed slots had, so that a frame which a patch overtook is still read as it was meant."""

from collections.abc import Mapping
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard

from galewatch.policy.catalog import Catalog, Names, Numbers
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
    instance_ids: list[str] = []
    """Instances are many, so they go in columns: slots in order, services' slots, hosts' slots, and ids."""

    @cached_property
    def _by_slot(self) -> _BySlot:
        return msgspec.msgpack.decode(zstandard.decompress(self.packed), type=_BySlot)

    def names_of(self, of: Subject, slot: int) -> Names | None:
        return self._by_slot.get(of, {}).get(slot)

    def instance(self, slot: int) -> tuple[int, int, str] | None:
        slots, services, hosts = np.frombuffer(self.instances, "<i4").reshape(3, -1)
        if (at := int(slots.searchsorted(np.int32(slot)))) < len(slots) and slots[at] == slot:
            return services.item(at), hosts.item(at), self.instance_ids[at]
        return None


class FormerNames(NamedTuple):
    epochs: list[Freed]
    """Consecutive, up to the last that closed."""
    catalog: Catalog

    def keep(self, freed: Mapping[Subject, Numbers], time: float) -> None:
        """Call it before the epoch closes."""
        catalog = self.catalog
        targets = {
            of: {slot: catalog.subject_names(of, slot) for slot in slots.tolist()}
            for of, slots in freed.items()
            if of != "instance"
        }
        packed, slots = zstandard.compress(_encode(targets), 1), np.sort(freed.get("instance", np.arange(0)))
        numbers = np.array([slots, *(its.take(slots) for its in catalog.instances.values())], "<i4")
        columns = numbers.tobytes(), catalog.instance_ids.take(slots)
        self.epochs.append(Freed(catalog.epoch_start, catalog.version, float(time), packed, *columns))

    def expire(self, time: float) -> None:
        while self.epochs and self.epochs[0].time + FORMER_NAMES_S < time:
            del self.epochs[0]

    def of(self, of: Subject, slot: int, version: int) -> Names | None:
        """What a slot that has since been freed was called at that version, if that is still known."""
        if self.epochs and self.epochs[0].first_version <= version:
            for epoch in (epoch for epoch in self.epochs if version <= epoch.last_version):
                if names := epoch.names_of(of, slot):
                    return names
                if of == "instance" and (found := epoch.instance(slot)):
                    service, host, id_ = found
                    return (
                        self._in(epoch, "service", service)[0],
                        self._in(epoch, "host", host)[1],
                        None,
                        id_ or None,
                    )
        return None

    def _in(self, epoch: Freed, of: Subject, slot: int) -> Names:
        return self.of(of, slot, epoch.last_version) or self.catalog.subject_names(of, slot)
