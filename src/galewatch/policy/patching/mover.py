"""Applies a patch that only moves one service's instances, at a tenth of `World.apply`'s cost.

Nearly all patches are such *moves*. They cannot be refused and need no new slots, so a kernel places their
instances without the patch being decoded. The other steps are those of `instances.py`. Any other patch is
declined, and goes to `World.apply`.

Invariant: after `settle`, the world is as if `World.apply` had taken every patch.
"""

from itertools import repeat
from typing import NamedTuple, cast

import msgspec
import numpy as np

from galewatch.native.moves import SERVICE, TEXTS, UNDESCRIBED, hash_field
from galewatch.policy.catalog import Naming, Numbers
from galewatch.policy.inventory import Service, Update, decode_patch
from galewatch.policy.patching.departures import follow_departures
from galewatch.policy.patching.instances import follow_texts, listed_if_needed
from galewatch.policy.patching.patcher import NO_EXTRAS, extras_of
from galewatch.policy.topology import Topology, Touched
from galewatch.policy.world import World

Moved = tuple[int, list[int], list[int], Touched | None]
"""A move's service, the instances that joined, and those of them that got blank slots. It has a `Touched`
only if it took a name from another service, or from an instance that had left."""


class Settled(NamedTuple):
    """What some moves did together."""

    touched: Touched
    """An instance counts as having joined or left by where it stands now, after any other patches."""
    left: list[int]
    """Every instance that left, even if it has come back."""


class Mover:
    """It serves a brief topology. The tables of series lag until `settle`, and nothing else does."""

    def __init__(self, topology: Topology) -> None:
        self._topology, self._kernel, self._catalog = topology, topology.moves, topology.catalog
        self._begin()
        self.describe(topology.live("service"))

    def _begin(self) -> None:
        self._run, self._left, self._joined, self._named = Touched(), list[int](), list[int](), list[int]()
        self.has_unsettled = False

    def describe(self, slots: Numbers | list[int]) -> None:
        """Tells the kernel the descriptions of those that have no optional field. That only saves time."""
        topology, services = self._topology, np.asarray(slots, np.int64)
        plain = services[np.frombuffer(topology.may_have_extras, np.uint8).take(services) == 0]
        groups = hash_field("group", msgspec.msgpack.encode(topology.groups), len(topology.groups))
        hashes = groups.take(topology.columns["group"].take(plain))
        tenants = topology.catalog.tenants.picked(topology.columns["tenant"].take(plain))
        for field, values in ("tenant", tenants), ("version", topology.versions.picked(plain)):
            hashes += hash_field(field, values.encoded(), len(plain))
        self._kernel.learn_all(plain, hashes, topology.listed.flags.take(plain))

    def move(self, patch: bytes, time: float) -> Moved | None:
        """Applies the MessagePack of a patch, or declines it and changes nothing."""
        kernel = self._kernel
        if (placed := kernel.apply(patch, False)) == UNDESCRIBED and self._learn(patch):
            placed = kernel.apply(patch, True)
        if isinstance(placed, int):
            return None
        left, joined, readied, named, given = placed
        self._left += left
        self._joined += joined
        self._named += named
        self.has_unsettled, service, touched = True, kernel.last[SERVICE], None
        self._topology.censuses.pop(service, None)
        if self._topology.former.epochs:
            self._topology.former.expire(time)
        if readied:
            self._run.readiness += readied
        if texts := kernel.last[TEXTS]:
            touched = self._follow_texts(patch, service, (left, joined, given), time)
        # Which instance an event is about depends on which are present, so frames must say what they knew.
        if joined or (left and texts):
            self._catalog.version += 1
        return service, joined, named, touched

    def _learn(self, patch: bytes) -> bool:
        """Returns whether the patch is a move after all. If so, the kernel will know the next like it."""
        decoded, topology, service = decode_patch(patch), self._topology, self._kernel.last[SERVICE]
        if decoded.services:
            is_move = _is_described(topology, service, decoded.services[0])
        else:
            is_move = _may_update(topology, service, decoded.updates[0])
        if is_move:
            self._kernel.learn(is_update=not decoded.services)
        return is_move

    def _follow_texts(
        self,
        patch: bytes,
        service: int,
        placed: tuple[list[int], list[int], list[int]],
        time: float,
    ) -> Touched | None:
        topology, run, touched, (left, joined, given) = self._topology, self._run, Touched(), placed
        follow_texts(
            topology, service, listed_if_needed(topology, patch, given), left, joined, given, touched
        )
        run.reversioned |= touched.reversioned
        if not touched.renamed:
            return None
        touched.left["instance"], touched.joined["instance"] = left, joined
        follow_departures(topology, touched, time)
        run.renamed |= touched.renamed
        run.leavers += touched.leavers
        return touched if touched.lost_aliases or touched.displaced else None

    def settle(self, world: World) -> Settled:
        """Brings the tables of series up to date. Call it before they are read, or an epoch closes."""
        run, left, catalog = self._run, self._left, self._catalog
        moved, named = np.array(left + self._joined, np.int64), np.array(self._named, np.int64)
        are_live = self._topology.are_live("instance", moved)
        run.joined["instance"], run.left["instance"] = moved[are_live].tolist(), moved[~are_live].tolist()
        services, hosts = (owners.take(named).tolist() for owners in catalog.instances.values())
        names = zip(services, hosts, catalog.instance_ids.take(named), strict=True)
        # A plain tuple equals a `Naming`, and is far quicker to make.
        run.named = cast(list[Naming], list(zip(repeat("instance"), self._named, names)))
        world.follow_presence(run)
        self._topology.undo_logs["instance"].tidy()
        self._begin()
        return Settled(run, left)


def _is_described(topology: Topology, slot: int, service: Service) -> bool:
    """Whether all but its instances are as the topology has them."""
    if (
        topology.groups[topology.service_groups[slot]] != service.group
        or topology.catalog.tenants[topology.service_tenants[slot]] != service.tenant
        or topology.versions[slot] != service.version
        or topology.lists_instances(slot) != (service.instances is not None)
    ):
        return False
    if not topology.may_have_extras[slot]:
        return bool(extras_of(service) == NO_EXTRAS)
    # Aliases and `gone` depend on the hosts. Templates may be equal in another order, which a patch changes.
    if service.aliases or service.gone or list(service.templates) != list(topology.templates.get(slot, ())):
        return False
    return bool(extras_of(service) == topology.extras(slot))


def _may_update(topology: Topology, slot: int, update: Update) -> bool:
    """The kernel has declined any update that gives more than instances."""
    return topology.lists_instances(slot) and update.service not in topology.aliases.of_services.held
