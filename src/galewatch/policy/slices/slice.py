"""One consumer's part of the fleet: an ordinary `World`, and how its numbers map to the fleet's.

Hosts, tenants and groups have the fleet's own numbers. Services and instances have dense slots of the slice's
own. A slice frees a slot only when it is told to, so it knows a retired subject as long as the fleet does.
"""

from collections.abc import Callable, Iterable
from functools import cached_property
from typing import cast

import numpy as np
from numpy.typing import NDArray

from galewatch.native.deal import SeriesRenumbering, SlotRange
from galewatch.policy.catalog import BLANK, Numbers, SeriesBlock, lengthened
from galewatch.policy.inventory import Patch, decode_patch
from galewatch.policy.patching.epochs import drop_groups
from galewatch.policy.patching.instances import (
    follow_placed,
    list_targets,
    listed_if_needed,
    recount_after_swap,
)
from galewatch.policy.schema import Subject
from galewatch.policy.slices import opening
from galewatch.policy.slices.cut import CatalogChange, Cut, MoveCut, PlacedService, PolicyCut
from galewatch.policy.slots import Numbering, by_subject
from galewatch.policy.topology import Topology, Touched
from galewatch.policy.world import World

SlotMaps = dict[Subject, NDArray[np.int32]]
"""For services and instances: by one side's slot, the other side's, or `BLANK`."""
TakeIfCalm = Callable[[int, list[int], list[int]], bool]
"""Takes a service and the instances that left and joined, in own slots. It may decline them."""
_NO_PATCH = Patch()


class Slice:
    def __init__(
        self, world: World, to_fleet: SlotMaps, to_own: SlotMaps, fleet_blocks: list[SeriesBlock]
    ) -> None:
        self.world, self.is_whole = world, not to_fleet
        self._to_fleet, self._to_own, self._fleet_blocks = to_fleet, to_own, fleet_blocks
        self.dropped: list[tuple[Subject, int]] = []
        """Own slots that the last cut took away. They keep their names until the next, for its `Touched`."""

    @classmethod
    def whole(cls, world: World) -> "Slice":
        """Of a consumer of everything. It shares the world, and so follows no cuts."""
        return cls(world, {}, {}, [])

    @classmethod
    def open(cls, pieces: Iterable[bytes]) -> "Slice":
        first = opening.read(pieces)
        first.topology.catalog.extend(first.policy, {})
        to_fleet = {of: np.frombuffer(its, "<i4").astype(np.int32) for of, its in first.fleet_slots.items()}
        to_own = {of: np.full(first.fleet_sizes[of], BLANK, np.int32) for of in to_fleet}
        for of, slots in to_fleet.items():
            to_own[of][slots] = np.arange(len(slots))
        return cls(World(first.policy, Topology(first.topology)), to_fleet, to_own, first.fleet_blocks)

    # Numbers

    def own_slots(self, of: Subject, fleet_slots: Numbers) -> Numbers:
        """`BLANK` for a subject that the slice lacks."""
        return self._to_own[of].take(fleet_slots).astype(np.int64) if of in self._to_own else fleet_slots

    def fleet_slots(self, of: Subject, own_slots: Numbers) -> Numbers:
        """`BLANK` for a blank slot of a service or an instance."""
        return self._to_fleet[of].take(own_slots).astype(np.int64) if of in self._to_fleet else own_slots

    def own_slot(self, of: Subject, fleet_slot: int) -> int:
        return self._to_own[of].item(fleet_slot) if of in self._to_own else fleet_slot

    def fleet_slot(self, of: Subject, own_slot: int) -> int:
        return self._to_fleet[of].item(own_slot) if of in self._to_fleet else own_slot

    def name_of_service(self, fleet_slot: int) -> str:
        return self.world.catalog.services[self.own_slot("service", fleet_slot)]

    def own_numbers(self, fleet_series: Numbers) -> Numbers:
        """`STRAY` for a series whose subject the slice lacks, or whose signal the policy does not declare."""
        return fleet_series if self.is_whole else self.inward.of(fleet_series)

    def fleet_numbers(self, own_series: Numbers) -> Numbers:
        return own_series if self.is_whole else self._outward.of(own_series)

    def own_number(self, fleet_series: int) -> int:
        return fleet_series if self.is_whole else self.inward.of_one(fleet_series)

    def fleet_number(self, own_series: int) -> int:
        return own_series if self.is_whole else self._outward.of_one(own_series)

    @cached_property
    def inward(self) -> SeriesRenumbering:
        return self._renumbering(self._fleet_blocks, self._to_own, self.world.catalog.blocks)

    @cached_property
    def _outward(self) -> SeriesRenumbering:
        return self._renumbering(self.world.catalog.blocks, self._to_fleet, self._fleet_blocks)

    def _renumbering(
        self, source: list[SeriesBlock], slots: SlotMaps, target: list[SeriesBlock]
    ) -> SeriesRenumbering:
        policy = self.world.policy
        signals = {name: number for number, name in enumerate(policy.signals)}

        def stretches(blocks: list[SeriesBlock]) -> list[SlotRange]:
            return [
                SlotRange(signals[one.signal] if one.is_declared_in(policy) else None, one.start, one.stop)
                for one in blocks
            ]

        maps = [slots.get(signal.of) for signal in policy.signals.values()]
        return SeriesRenumbering(stretches(source), maps, stretches(target))

    def _forget_renumberings(self) -> None:
        """Call it when either catalog has other blocks."""
        for name in "inward", "_outward":
            self.__dict__.pop(name, None)

    # Edits

    def follow_policy(self, cut: PolicyCut, time: float) -> World:
        """The old world can still be read, as after `World.with_policy`."""
        self.world.free_dropped_signals(cut.policy, time)
        self.world, self._fleet_blocks = self.world.with_policy(cut.policy), cut.blocks
        self._forget_renumberings()
        return self.world

    def follow_unless_calm(
        self, move: MoveCut, time: float, take_if_calm: TakeIfCalm | None
    ) -> Touched | None:
        """As `follow`, but it returns None if `take_if_calm` has taken a move that changed nothing else."""
        world, topology = self.world, self.world.topology
        census = topology.census(service := self._to_own["service"].item(move.service))
        if self.dropped or isinstance(placed := topology.moves.apply(move.patch, True), int):
            return self.follow(Cut(decode_patch(move.patch), move.joined), time)
        left, joined, readied, _, given = placed
        listed = listed_if_needed(topology, move.patch, given)
        self._pair("instance", joined, move.joined)
        world.mark("instance", left, joined)
        if take_if_calm and not (readied or listed or topology.aliases.of_services.held):
            recount_after_swap(topology, service, census, left, joined)
            if take_if_calm(service, left, joined):
                return None
        follow_placed(topology, service, census, placed, listed, touched := Touched(), is_move=True)
        list_targets(topology, touched)
        return touched

    def follow(self, cut: Cut | MoveCut, time: float) -> Touched:
        """Returns what the cut did, in own slots. `time` is log time."""
        if isinstance(cut, MoveCut):
            return cast(Touched, self.follow_unless_calm(cut, time, None))
        world, topology, touched = self.world, self.world.topology, Touched(is_first=cut.is_first)
        if topology.former.epochs:
            topology.former.expire(time)
        upheaval, services, instances = cut.upheaval, len(cut.services), len(cut.instances)
        for placed in cut.placed.values():
            services, instances = services + 1, instances + len(placed.joined) + len(placed.retired)
        is_reshaped = self.dropped or (upheaval and (upheaval.freed or upheaval.sizes))
        if is_reshaped or ((services or instances) and not topology.slots.has_blank(services, instances)):
            freed, added = self._free(upheaval), self._grow(cut)
            touched.grew, touched.numbering = bool(added), Numbering(freed, added)
        if upheaval and (upheaval.named or upheaval.dropped_groups):
            drop_groups(topology, upheaval.dropped_groups, touched)
            topology.slots.dictate(upheaval.named)
        if upheaval or cut.patch != _NO_PATCH:  # A retired service comes to every worker with no patch.
            world.apply_in_room(cut.patch, touched, upheaval.new_groups if upheaval else ())
        joined = self._place(cut.placed, touched) if cut.placed else touched.joined
        if cut.services:
            self._pair("service", joined["service"], cut.services)
        if cut.instances:
            self._pair("instance", joined["instance"], cut.instances)
        for slot in cut.dropped:
            self._drop(self.own_slot("service", slot))
        for alias in cut.lost_aliases:
            topology.aliases.of_services.take(alias)
        if cut.renamed is not None:
            touched.renamed = dict.fromkeys(cut.renamed)
        touched.displaced = cut.displaced
        return touched

    def _free(self, upheaval: CatalogChange | None) -> dict[Subject, list[int]]:
        if not (upheaval or self.dropped):
            return {}
        freed, self.dropped = by_subject(self.dropped), []
        for of, slots in upheaval.freed.items() if upheaval else ():
            if slots:
                freed[of] = freed.get(of, []) + self.own_slots(of, np.array(slots, np.int64)).tolist()
            if of in self._to_own:
                self._to_own[of][slots] = BLANK
        if freed:
            self.world.topology.slots.release({of: np.array(own, np.int64) for of, own in freed.items()})
        for of, own in freed.items():
            if of in self._to_fleet:
                self._to_fleet[of][own] = BLANK
        return freed

    def _grow(self, cut: Cut) -> dict[Subject, int]:
        """Makes room for all that the cut names. Returns how many slots that took."""
        catalog, known, placed = self.world.catalog, self._to_own["service"].data, cut.placed.values()
        named = *cut.services, *(one.slot for one in placed)
        services = sum(slot >= len(known) or known[slot] == BLANK for slot in named)
        instances = len(cut.instances) + sum(len(one.joined) + len(one.retired) for one in placed)
        added = self.world.topology.slots.growth_for({"service": services, "instance": instances})
        if cut.upheaval and cut.upheaval.sizes:
            self._fleet_blocks = cut.upheaval.blocks
            self._forget_renumberings()
            for of, size in cut.upheaval.sizes.items():
                if of in self._to_own:
                    self._to_own[of] = lengthened(self._to_own[of], size, BLANK)
                elif size > catalog.subjects(of):
                    added[of] = size - catalog.subjects(of)
        if added:
            self.world.grow(added)
            self._forget_renumberings()
            for of, slots in self._to_fleet.items():
                self._to_fleet[of] = lengthened(slots, catalog.subjects(of), BLANK)
        return added

    def _place(self, placed: dict[str, PlacedService], touched: Touched) -> dict[Subject, list[int]]:
        """Returns the other services and instances that joined."""
        topology, catalog = self.world.topology, self.world.catalog
        joining = {}
        for name, one in placed.items():
            if (service := topology.targets["service"].get(name)) is None:
                topology.slots.retire(
                    "service", service := topology.slots.take("service", name, touched.named)
                )
            self._pair("service", [service], [one.slot])
            joining[service] = iter(one.joined)
            for gone in one.retired:
                own = topology.slots.add_retired_instance((service, gone.host, gone.id), touched.named)
                topology.instance_versions[own], topology.columns["ready"][own] = gone.version, gone.ready
                self._pair("instance", [own], [gone.slot])
        others = []
        for own in touched.joined["instance"]:
            if slots := joining.get(catalog.instance_services[own]):
                self._pair("instance", [own], [next(slots)])
            else:
                others.append(own)
        return {
            "service": [own for own in touched.joined["service"] if own not in joining],
            "instance": others,
        }

    def _pair(self, of: Subject, own_slots: list[int], fleet_slots: list[int]) -> None:
        to_fleet, to_own = self._to_fleet[of], self._to_own[of]
        for at, fleet in enumerate(fleet_slots):
            to_fleet[own_slots[at]], to_own[fleet] = fleet, own_slots[at]

    def _drop(self, service: int) -> None:
        """Gives up a service that is retired by now, with its instances."""
        instances = self.world.topology.slots.instances.retired_of(service)
        dropped: list[tuple[Subject, int]] = [("instance", one) for one in instances]
        dropped.append(("service", service))
        for of, own in dropped:
            self._to_own[of][self.fleet_slot(of, own)] = BLANK
        self.dropped += dropped
