"""What a `Cutter` tells a `Slice`. Every slot in these messages is the fleet's."""

from collections.abc import Iterable
from typing import NamedTuple, cast

import msgspec

from galewatch.policy.catalog import Naming, SeriesBlock
from galewatch.policy.inventory import Patch
from galewatch.policy.schema import Policy, Subject


class Retired(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An instance that has left, and whose slot still has its name."""

    slot: int
    host: int
    id: str
    version: str | None
    ready: bool


class PlacedService(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """Where the fleet's catalog has a service that is handed to a slice, and its instances."""

    slot: int
    joined: list[int]
    """In the order in which the patch lists them."""
    retired: tuple[Retired, ...] = ()


class CatalogChange(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a patch did to the parts of the catalog that every slice shares with the fleet, and to groups."""

    freed: dict[Subject, list[int]] = {}
    """Of services and instances, only this slice's."""
    sizes: dict[Subject, int] = {}
    """How many slots the fleet has, if it has grown."""
    blocks: list[SeriesBlock] = []
    """The fleet's, if it has grown."""
    named: list[Naming] = []
    """Of hosts and tenants."""
    dropped_groups: list[str] = []
    new_groups: list[str] = []


class Cut(msgspec.Struct, omit_defaults=True):
    """One accepted patch, or one change of shares, as one consumer needs it."""

    patch: Patch = msgspec.field(default_factory=Patch)
    """It gives the services that have `arrived`, and removes those that have `departed`."""
    instances: list[int] = []
    services: list[int] = []
    """The slots of those that join, in the patch's order, unless they are `placed`."""
    placed: dict[str, PlacedService] = {}
    """The services that are handed to this slice. One that the patch does not name is retired."""
    arrived: list[str] = []
    """Services that were in the inventory before, and are new only to this slice."""
    departed: list[str] = []
    """Services that stay in the inventory, and leave only this slice."""
    dropped: list[int] = []
    """The services that this slice no longer reads: those that departed, and retired ones."""
    upheaval: CatalogChange | None = None
    lost_aliases: list[str] = []
    """Those that an instance outside this slice has claimed."""
    renamed: list[tuple[str, str]] | None = None
    """This slice's part of `Touched.renamed`, if claims from outside have had a say in it."""
    displaced: list[tuple[str, str]] = []
    """Its part of `Touched.displaced`."""
    is_first: bool = False
    """As in `Touched`."""


def by_cut(cuts: dict[int, Cut]) -> list[tuple[Cut, Iterable[int]]]:
    """Returns each cut with its consumers, for sending. One that all of them share is encoded, only once."""
    shared = next(iter(cuts.values()), None)
    if len(cuts) > 1 and len(set(map(id, cuts.values()))) == 1:
        return [(cast(Cut, msgspec.Raw(msgspec.msgpack.encode(shared))), cuts)]
    return [(cut, [consumer]) for consumer, cut in cuts.items()]


class MoveCut(NamedTuple):
    """In place of a `Cut`, for a patch that only moves the instances of a service which the slice has."""

    service: int
    patch: bytes
    """Its MessagePack."""
    joined: list[int]


class PolicyCut(msgspec.Struct, frozen=True):
    policy: Policy
    blocks: list[SeriesBlock]
    """The fleet's, under this policy."""
