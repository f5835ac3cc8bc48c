"""Stands beside the whole `World`, and gives each consumer its part of every edit.

Invariant: a consumer's slice names exactly the services and instances, live or retired, whose slots have its
bit here. All of that follows from the world and the audience, so none of it is stored.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

import numpy as np

from galewatch.native.arenas import lengthened_in_place
from galewatch.native.deal import DealRoutes, Route
from galewatch.policy.catalog import SUBJECTS, Numbers
from galewatch.policy.inventory import Patch
from galewatch.policy.schema import Subject, Target
from galewatch.policy.slices import opening
from galewatch.policy.slices.audience import Audience, Bits, consumers_in, reads_across
from galewatch.policy.slices.cut import CatalogChange, Cut, PlacedService, PolicyCut, Retired
from galewatch.policy.topology import TARGETS, Touched
from galewatch.policy.world import World

SHARED: tuple[Target, ...] = "host", "tenant"
"""Every slice has all of these, in the fleet's own slots."""

Cuts = defaultdict[int, Cut]


class Cutter:
    def __init__(self, world: World, audience: Audience) -> None:
        self.world = world
        self._rerouted: defaultdict[Subject, list[int]] | None = None
        """It is None until somebody has asked for it."""
        self._seat(audience)

    def _seat(self, audience: Audience) -> None:
        catalog = self.world.catalog
        self.audience, self._reads_across = audience, reads_across(self.world.policy)
        narrowest = np.min_scalar_type(audience.everyone)
        self._readers: dict[Subject, Bits] = {
            of: audience.table(self.world.topology, of).astype(narrowest) for of in TARGETS
        }
        """By slot. A blank slot has none."""
        self._is_reseated = True
        if self._reads_across:
            self._readers["service"].fill(audience.everyone)
        for of in TARGETS:
            self._readers[of] *= catalog.is_named(of)
        # A blank instance's service is -1, which takes the last place.
        self._readers["instance"] = np.pad(self._readers["service"], (0, 1))[catalog.instances["service"]]
        self._route()

    def _route(self) -> None:
        policy, routes, unread = self.world.policy, [], self.audience.unread(self.world.policy)
        for block in self.world.catalog.blocks:
            if not block.is_declared_in(policy) or block.signal in unread:
                routes.append(Route(block.size, 0, False))
                continue
            is_stated = policy.signals[block.signal].role != "sample"
            if is_stated and block.of in SHARED:  # A fact can move to another host.
                routes.append(Route(block.size, self.audience.everyone, True))
            else:
                routes.append(Route(block.size, self._readers[block.of][block.start : block.stop], is_stated))
        self.routes = DealRoutes(routes)
        """The readers of each of the fleet's series."""
        self._of_services, self._of_instances = self._readers["service"].data, self._readers["instance"].data

    @property
    def tables(self) -> Mapping[Subject, Bits]:
        """The readers of each slot."""
        return self._readers

    def take_rerouted(self) -> tuple[dict[Subject, Numbers], bool]:
        """Returns the slots whose readers patches have set since the last call, which include all that have
        got a name. It also says whether a change of audience may have changed any others."""
        rerouted, is_reseated = self._rerouted or dict[Subject, list[int]](), self._is_reseated
        self._rerouted, self._is_reseated = defaultdict(list), False
        return {of: np.array(slots, np.int64) for of, slots in rerouted.items() if slots}, is_reseated

    def _note_rerouted(self, of: Subject, slots: Iterable[int]) -> None:
        """Call it for every write to the tables."""
        if self._rerouted is not None:
            self._rerouted[of] += slots

    def readers(self, of: Target, name: str) -> list[int]:
        """Who gets a target's samples. For one that is not in the inventory: all who may come to."""
        return list(consumers_in(self.reader_bits(of, name)))

    def reader_bits(self, of: Target, name: str) -> int:
        if self._reads_across and of == "service":
            return self.audience.everyone
        return self.audience.readers(self.world.topology, of, name)

    def settled_reader_bits(self, of: Target, name: str) -> int:
        """As `reader_bits`, but quicker, and only once the last patch has been cut."""
        slot = self.world.targets[of].get(name)
        return self.reader_bits(of, name) if slot is None else self._readers[of].item(slot)

    def readers_of_services(self, slots: Numbers) -> Bits:
        """As `settled_reader_bits`."""
        return self._readers["service"].take(slots)

    def opening(self, consumer: int) -> Iterator[bytes]:
        """The consumer's slice as it is now. The pieces may be read later, on any thread."""
        tables = self._readers["service"], self._readers["instance"]
        services, instances = (np.flatnonzero(one & one.dtype.type(1 << consumer) != 0) for one in tables)
        return opening.write(self.world, services, instances)

    # Changes of shares

    def follow_policy(self, world: World) -> tuple[PolicyCut, dict[int, Cut]]:
        """Takes what `with_policy` returned. Every slice follows the `PolicyCut`, and then its `Cut`."""
        self.world, cuts = world, {}
        if reads_across(world.policy) == self._reads_across:
            self._route()
        else:
            cuts = self.reseat(self.audience)
        return PolicyCut(world.policy, world.catalog.blocks), cuts

    def add_consumer(self, consumer: int, keys: Iterable[str]) -> None:
        """Seats one more, who takes an `opening`. It leaves the others' bits alone, and so costs a fraction
        of what `reseat` does."""
        self.audience.add(consumer, keys)
        catalog, width = self.world.catalog, np.min_scalar_type(self.audience.everyone)
        tables = self._readers = {
            of: table.astype(np.promote_types(table.dtype, width), copy=False)
            for of, table in self._readers.items()
        }
        for of in TARGETS:
            are_read = self.audience.table(self.world.topology, of) & width.type(1 << consumer) != 0
            are_read = (are_read | (self._reads_across and of == "service")) & catalog.is_named(of)
            tables[of][np.flatnonzero(are_read)] |= (bit := tables[of].dtype.type(1 << consumer))
            if of == "service":  # A blank instance's service is -1, which takes the last place.
                instances = np.pad(are_read, (0, 1)).take(catalog.instances["service"], mode="wrap")
                tables["instance"][np.flatnonzero(instances)] |= bit
        self._route()

    def remove_consumer(self, consumer: int) -> None:
        self.audience.remove(consumer)
        for table in self._readers.values():
            table &= ~table.dtype.type(1 << consumer)
        self._route()

    def reseat(self, audience: Audience) -> dict[int, Cut]:
        """A consumer that the last audience lacked gets no cut. It takes an `opening`."""
        staying, before = np.uint64(self.audience.everyone & audience.everyone), self._readers["service"]
        self._seat(audience)
        cuts, changes = Cuts(Cut), (before ^ self._readers["service"]) & staying
        moved = np.flatnonzero(changes)
        self._hand_over(dict(zip(moved.tolist(), changes[moved].tolist(), strict=True)), cuts)
        return dict(cuts)

    def _hand_over(self, changes: dict[int, int], cuts: Cuts, returned: frozenset[int] = frozenset()) -> None:
        """`changes` has the consumers that have gained or lost each service. Those that lose a service which
        has just `returned` know it only as retired."""
        topology, retired = self.world.topology, self._retired_instances(changes)
        for slot, changed in changes.items():
            name, readers = topology.catalog.services[slot], self._readers["service"].item(slot)
            is_live = name in topology
            placed = PlacedService(slot, topology.ranked(slot), tuple(retired[slot]))
            for consumer in consumers_in(changed & ~readers):
                (cut := cuts[consumer]).dropped.append(slot)
                if is_live and slot not in returned:
                    cut.departed.append(name)
                    cut.patch.remove.services.append(name)
            for consumer in consumers_in(changed & readers):
                (cut := cuts[consumer]).placed[name] = placed
                if is_live:
                    cut.arrived.append(name)
                    cut.patch.services.append(topology[name])

    def _retired_instances(self, changes: dict[int, int]) -> defaultdict[int, list[Retired]]:
        """By service. All the instances of these services get their services' new readers on the way."""
        topology, catalog, found = (
            self.world.topology,
            self.world.catalog,
            defaultdict[int, list[Retired]](list),
        )
        for service in changes:
            slots = topology.slots.instances.retired_of(service)
            instances = [*slots, *topology.ranked(service)]
            self._readers["instance"][instances] = self._readers["service"][service]
            self._note_rerouted("instance", instances)
            for slot in slots:
                names = catalog.instance_hosts[slot], catalog.instance_ids[slot]
                found[service].append(
                    Retired(slot, *names, topology.instance_version(slot), topology.is_ready(slot))
                )
        return found

    # Patches

    def cut(self, patch: Patch, touched: Touched) -> dict[int, Cut]:
        """Call it after every patch, before the next. Consumers that it does not concern are left out."""
        remove, service_count = patch.remove, len(patch.services) + len(patch.updates)
        is_shared = patch.hosts or patch.tenants or remove.hosts or remove.tenants
        is_reshaped = (
            touched.grew or touched.is_first or touched.closed or touched.new_groups or touched.dropped_groups
        )
        if service_count == 1 and not (
            is_shared
            or is_reshaped
            or remove.services
            or touched.joined["service"]
            or touched.regrouped
            or touched.lost_aliases
            or touched.displaced
        ):
            name = patch.services[0].id if patch.services else patch.updates[0].service
            slot, joined = self.world.targets["service"][name], touched.joined["instance"]
            return dict.fromkeys(self.readers_of_move(slot, joined), Cut(patch, joined))
        if not (service_count or remove.services or is_reshaped):
            self._follow_shared(touched)
            cut = Cut(patch, upheaval=CatalogChange(named=touched.named))
            return dict.fromkeys(consumers_in(self.audience.everyone) if is_shared else (), cut)
        cuts = Cuts(Cut)
        if is_shared or is_reshaped:
            self._cut_shared(patch, touched, cuts)
        if touched.is_first:
            self._cut_first(patch, touched, cuts)
        else:
            self._cut_services(patch, touched, cuts)
        if touched.lost_aliases:
            self._cut_aliases(touched, cuts)
        for service, id_ in touched.displaced:
            for consumer in consumers_in(self._of_services[self.world.targets["service"][service]]):
                cuts[consumer].displaced.append((service, id_))
        return dict(cuts)

    def readers_of_move(self, service: int, joined: list[int]) -> tuple[int, ...]:
        """In place of `cut`, for a patch about one service that keeps its readers. They all get the same."""
        readers = self._of_services[service]
        for instance in joined:
            self._of_instances[instance] = readers
        if self._rerouted is not None:
            self._rerouted["instance"] += joined
        return consumers_in(readers)

    def _cut_first(self, patch: Patch, touched: Touched, cuts: Cuts) -> None:
        services, instances = (np.array(touched.joined[of], np.int64) for of in ("service", "instance"))
        readers = self._readers
        for of in TARGETS:
            if joined := touched.joined[of]:
                slots, is_read_by_all = (
                    slice(joined[0], joined[-1] + 1),
                    self._reads_across and of == "service",
                )
                table = self.audience.table(self.world.topology, of, slots)
                readers[of][slots] = self.audience.everyone if is_read_by_all else table
                self._note_rerouted(of, joined)
        readers["instance"][instances] = readers["service"].take(
            self.world.catalog.instances["service"].take(instances)
        )
        self._note_rerouted("instance", touched.joined["instance"])
        for consumer, cut in cuts.items():
            bit, cut.is_first = np.uint64(1 << consumer), True
            places = np.flatnonzero(readers["service"].take(services) & bit)
            cut.services = services.take(places).tolist()
            cut.instances = instances.compress(readers["instance"].take(instances) & bit != 0).tolist()
            cut.patch.services.extend(map(patch.services.__getitem__, places.data))

    def _cut_shared(self, patch: Patch, touched: Touched, cuts: Cuts) -> None:
        catalog, readers = self.world.catalog, self._readers
        freed = {of: np.fromiter(slots, np.int64) for of, slots in touched.numbering.freed.items()}
        had = {of: readers[of].take(slots) for of, slots in freed.items()}
        named = [naming for naming in touched.named if naming.of in SHARED]
        for consumer in consumers_in(self.audience.everyone):
            cut, bit = cuts[consumer], np.uint64(1 << consumer)
            cut.patch.hosts.extend(patch.hosts)
            cut.patch.tenants.extend(patch.tenants)
            cut.patch.remove.hosts.extend(patch.remove.hosts)
            cut.patch.remove.tenants.extend(patch.remove.tenants)
            cut.upheaval = CatalogChange(
                {
                    of: (slots if of in SHARED else slots.compress(had[of] & bit != 0)).tolist()
                    for of, slots in freed.items()
                },
                {of: catalog.subjects(of) for of in SUBJECTS} if touched.grew else {},
                catalog.blocks if touched.grew else [],
                named,
                touched.dropped_groups,
                touched.new_groups,
            )
        self.audience.add_groups(touched.new_groups)
        for of, slots in freed.items():
            readers[of][slots] = 0
            self._note_rerouted(of, touched.numbering.freed[of])
        if touched.grew:
            readers.update(
                {of: lengthened_in_place(its, catalog.subjects(of)) for of, its in readers.items()}
            )
            self._route()
        if not touched.is_first:
            self._follow_shared(touched)

    def _follow_shared(self, touched: Touched) -> None:
        for of, name in touched.given:
            if (slot := self.world.targets[of].get(name)) is not None:
                self._readers[of][slot] = self.reader_bits(of, name)
                self._note_rerouted(of, [slot])
        for of in SHARED:
            for slot in touched.left[of]:
                self._readers[of][slot] = self.reader_bits(of, self.world.catalog.names(of)[slot])
                self._note_rerouted(of, [slot])

    def _cut_services(self, patch: Patch, touched: Touched, cuts: Cuts) -> None:
        catalog, slots = self.world.catalog, self.world.targets["service"]
        of_services, of_instances = self._of_services, self._of_instances
        if touched.joined["service"]:
            for of, slot, _ in touched.named:
                if of == "service":
                    of_services[slot] = self.reader_bits(of, catalog.services[slot])
                    self._note_rerouted(of, [slot])
        changes: dict[int, int] = {}

        def keepers(slot: int, name: str) -> tuple[int, ...]:
            """Those that read a service both before and after the patch."""
            before, after = of_services[slot], self.reader_bits("service", name)
            if before != after:
                of_services[slot], changes[slot] = after, before ^ after
            return consumers_in(before & after)

        for service in patch.services:
            for consumer in keepers(slots[service.id], service.id):
                cuts[consumer].patch.services.append(service)
        for update in patch.updates:
            for consumer in consumers_in(of_services[slots[update.service]]):
                cuts[consumer].patch.updates.append(update)
        for slot in touched.left["service"]:
            for consumer in keepers(slot, catalog.services[slot]):
                cuts[consumer].patch.remove.services.append(catalog.services[slot])
        for slot in touched.joined["service"]:
            for consumer in consumers_in(of_services[slot] & ~changes.get(slot, 0)):
                cuts[consumer].services.append(slot)
        for instance in touched.joined["instance"]:
            slot = catalog.instance_services[instance]
            of_instances[instance] = of_services[slot]
            for consumer in consumers_in(of_services[slot] & ~changes.get(slot, 0)):
                cuts[consumer].instances.append(instance)
        self._note_rerouted("instance", touched.joined["instance"])
        if changes:
            self._note_rerouted("service", changes)
            self._hand_over(changes, cuts, frozenset(touched.joined["service"]))

    def _cut_aliases(self, touched: Touched, cuts: Cuts) -> None:
        """An instance may claim an alias of any other service's, which the loser's slice cannot see."""
        topology = self.world.topology
        left = {topology.catalog.services[slot]: slot for slot in touched.left["service"]}

        def readers(service: str) -> tuple[int, ...]:
            slot = left[service] if service in left else topology.targets["service"][service]
            return consumers_in(self._readers["service"].item(slot))

        for loser, alias in touched.lost_aliases:
            owner = topology.aliases.of_services.owner_of.get(alias)
            for consumer in readers(loser):
                if (cut := cuts[consumer]).renamed is None:
                    cut.renamed = [pair for pair in touched.renamed if consumer in readers(pair[0])]
                if owner is None or consumer not in readers(topology.service_owning(owner)):
                    cut.lost_aliases.append(alias)
