"""The names that freed slots had, so that a frame which a patch overtook is still read as it was meant."""

from collections.abc import Mapping
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard
from msgspec.structs import force_setattr
from numpy.typing import NDArray

from galewatch.native.texts import Texts
from galewatch.policy.catalog import NO_TEXTS, Catalog, Names, Numbers, target_names
from galewatch.policy.schema import Subject

FORMER_NAMES_S = 10.0
"""Of log time. The log refuses a frame whose numbers are half as old, if a patch has come since."""

_BySlot = dict[Subject, dict[int, Names]]


class Freed(msgspec.Struct, frozen=True, dict=True):
    """The slots that were freed when one epoch closed."""

    first_version: int
    last_version: int
    time: float
    packed: bytes = b""
    """Releases up to 0.9.0 kept targets' names here, by subject and slot."""
    instances: bytes = b""
    """Three columns of 32-bit numbers: their slots in order, their services' slots and their hosts' slots."""
    instance_ids: msgspec.Raw = NO_TEXTS
    targets: dict[Subject, tuple[bytes, msgspec.Raw]] = {}
    """For each sort: the slots in order, and an array of their names."""

    def __post_init__(self) -> None:
        """A `Raw` that has just been decoded keeps all the bytes around it."""
        force_setattr(self, "instance_ids", self.instance_ids.copy())
        self.targets.update({of: (slots, names.copy()) for of, (slots, names) in self.targets.items()})

    @cached_property
    def _by_slot(self) -> _BySlot:
        return msgspec.msgpack.decode(zstandard.decompress(self.packed), type=_BySlot) if self.packed else {}

    @cached_property
    def _texts(self) -> dict[Subject, Texts[str]]:
        texts = {of: Texts(names, "") for of, (_, names) in self.targets.items()}
        texts["instance"] = Texts(self.instance_ids, "")
        return texts

    def names_of(self, of: Subject, slot: int) -> Names | None:
        if of not in self.targets:
            return self._by_slot.get(of, {}).get(slot)
        at = _place_of(slot, np.frombuffer(self.targets[of][0], "<i4"))
        return None if at is None else target_names(of, self._texts[of][at])

    def instance(self, slot: int) -> tuple[int, int, str] | None:
        slots, services, hosts = np.frombuffer(self.instances, "<i4").reshape(3, -1)
        at = _place_of(slot, slots)
        return None if at is None else (services.item(at), hosts.item(at), self._texts["instance"][at])


def _place_of(slot: int, slots: NDArray[np.int32]) -> int | None:
    at = int(slots.searchsorted(np.int32(slot)))
    return at if at < len(slots) and slots[at] == slot else None


class FormerNames(NamedTuple):
    epochs: list[Freed]
    """Consecutive, up to the last that closed."""
    catalog: Catalog

    def keep(self, freed: Mapping[Subject, Numbers], time: float) -> None:
        """Call it before the epoch closes."""
        catalog, in_order = self.catalog, {of: np.sort(slots, kind="stable") for of, slots in freed.items()}
        slots = in_order.pop("instance", np.arange(0))
        targets = {
            of: (some.astype("<i4").tobytes(), catalog.names(of).picked(some).encoded())
            for of, some in in_order.items()
        }
        numbers = np.array([slots, *(owners.take(slots) for owners in catalog.instances.values())], "<i4")
        columns = numbers.tobytes(), catalog.instance_ids.picked(slots).encoded(), targets
        self.epochs.append(Freed(catalog.epoch_start, catalog.version, float(time), b"", *columns))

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
