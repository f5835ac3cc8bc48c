"""The names that freed slots had, so that a frame which a patch overtook is still read as it was meant."""

from collections.abc import Mapping
from functools import cached_property
from typing import NamedTuple

import msgspec
import zstandard

from galewatch.policy.catalog import Catalog, Names
from galewatch.policy.schema import Subject

FORMER_NAMES_S = 10.0
"""Of log time. The log refuses a frame whose numbers are half as old, if a patch has come since."""

_BySlot = dict[Subject, dict[int, Names]]


class Freed(msgspec.Struct, frozen=True, dict=True):
    """The slots that were freed when one epoch closed."""

    first_version: int
    last_version: int
    time: float
    packed: bytes

    @cached_property
    def names(self) -> _BySlot:
        return msgspec.msgpack.decode(zstandard.decompress(self.packed), type=_BySlot)


class FormerNames(NamedTuple):
    epochs: list[Freed]
    """Consecutive, up to the last that closed."""

    def keep(self, catalog: Catalog, freed: Mapping[Subject, list[int]], time: float) -> None:
        """Call it before the epoch closes."""
        names: _BySlot = {
            of: dict(zip(slots, catalog.names_of_subjects(of, slots), strict=True))
            for of, slots in freed.items()
        }
        packed = zstandard.compress(msgspec.msgpack.encode(names), 1)
        self.epochs.append(Freed(catalog.epoch_start, catalog.version, float(time), packed))

    def expire(self, time: float) -> None:
        while self.epochs and self.epochs[0].time + FORMER_NAMES_S < time:
            del self.epochs[0]

    def of(self, of: Subject, slot: int, version: int) -> Names | None:
        """What a slot that has since been freed was called at that version, if that is still known."""
        if self.epochs and self.epochs[0].first_version <= version:
            for epoch in self.epochs:
                if version <= epoch.last_version and (names := epoch.names.get(of, {}).get(slot)):
                    return names
        return None
