"""All that a survey asks of the inventory, for the whole fleet and by the fleet's slots.

It follows a patch at about a tenth of a `World`'s cost. Only subjects that are in the inventory are in it.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.native.memberships import Memberships
from galewatch.native.texts import Texts
from galewatch.policy.catalog import BLANK, SUBJECTS, Numbers
from galewatch.policy.inventory import Patch
from galewatch.policy.schema import Subject
from galewatch.policy.topology import Topology, Touched
from galewatch.replica.causes.columns import Edges, NameColumn, Slots


class Rewiring(msgspec.Struct, frozen=True, omit_defaults=True):
    """How the subjects that some patches changed stand afterwards. One that has left is blank."""

    epoch_start: int
    instances: bytes = b""
    """Their slots, then their services and then their hosts, as 64-bit numbers."""
    services: list[tuple[int, str, list[int]]] = []
    """Each with its name and its dependencies."""
    hosts: list[tuple[int, str, str]] = []
    """Each with its name and its rack."""
    sizes: dict[Subject, int] = {}
    """If the catalog has grown."""

    @property
    def placements(self) -> Numbers:
        """`instances`, as three rows."""
        return np.frombuffer(self.instances, "<i8").reshape(3, -1)


@dataclass
class Rewired:
    """What a rewiring has outdated."""

    has_grown: bool
    services: list[int] = field(default_factory=list)
    hosts: list[int] = field(default_factory=list)
    """These two have other instances."""
    dependencies: set[int] = field(default_factory=set)
    """These have other dependants."""
    renamed: list[int] = field(default_factory=list)
    """Services that have come or gone."""


class Rewirer:
    """Stands beside a whole inventory, and gathers what its patches mean for graphs."""

    def __init__(self, topology: Topology, graph: "Graph") -> None:
        """The `graph` must follow each rewiring before the next is taken."""
        self._topology, self._graph, self._has_grown = topology, graph, False
        self._instances, self._services, self._hosts = set[int](), set[int](), set[int]()

    def note(self, patch: Patch, touched: Touched) -> None:
        topology, joined, left = self._topology, touched.joined, touched.left
        self._has_grown |= touched.grew
        self._instances.update(joined["instance"], left["instance"])
        if touched.is_only_moves:
            return
        if patch.hosts or left["host"]:
            self._hosts.update([topology.targets["host"][one.id] for one in patch.hosts], left["host"])
        for service in patch.services:
            self._services.add(topology.targets["service"][service.id])
        for slot in joined["service"] + left["service"]:
            self._services.update([slot], topology.dependants.get(topology.catalog.services[slot], ()))

    def take(self) -> Rewiring:
        """For all patches since the last call."""
        topology, catalog = self._topology, self._topology.catalog
        graph, services, hosts = self._graph, topology.targets["service"], topology.targets["host"]
        slots = np.fromiter(self._instances, np.int64, len(self._instances))
        placements = np.array([slots, *(owners.take(slots) for owners in catalog.instances.values())], "<i8")
        placements[1:, ~topology.are_live("instance", slots)] = BLANK
        described = (
            (slot, name, _dependencies(topology, slot))
            if (name := catalog.services[slot]) in services
            else (slot, "", [])
            for slot in self._services
        )
        rewiring = Rewiring(
            catalog.epoch_start,
            placements.tobytes(),
            [
                one
                for one in described
                if one[1:] != (graph.services[one[0]], graph.depends_on.targets(one[0]))
            ]
            if not self._has_grown
            else list(described),
            [
                (slot, name, topology.racks[slot])
                if (name := catalog.hosts[slot]) in hosts
                else (slot, "", "")
                for slot in self._hosts
            ],
            {of: catalog.subjects(of) for of in SUBJECTS} if self._has_grown else {},
        )
        self._instances, self._services, self._hosts, self._has_grown = set(), set(), set(), False
        return rewiring


def _dependencies(topology: Topology, service: int) -> list[int]:
    slots = map(topology.targets["service"].get, topology.depends_on.get(service, ()))
    return [slot for slot in slots if slot is not None and slot != service]


class StoredGraph(NamedTuple):
    epoch_start: int
    instance_services: bytes
    instance_hosts: bytes
    dependants: bytes
    dependencies: bytes
    """These two are the ends of each edge."""
    services: msgspec.Raw
    hosts: msgspec.Raw
    racks: msgspec.Raw
    """These three are arrays of names."""


class Graph:
    def __init__(self, stored: StoredGraph) -> None:
        def slots(packed: bytes) -> Slots:
            return np.frombuffer(packed, "<i4").astype(np.int32)

        self.epoch_start = stored.epoch_start
        """Of the fleet's catalog. Two graphs of one epoch mean the same subject by the same slot."""
        self.services, self.hosts, self.racks = map(NameColumn, (stored.services, stored.hosts, stored.racks))
        """The last is by host."""
        self.by_service = Memberships(slots(stored.instance_services), len(self.services))
        self.by_host = Memberships(slots(stored.instance_hosts), len(self.hosts))
        """These two hold instances."""
        self.depends_on = Edges(slots(stored.dependants), slots(stored.dependencies))

    @classmethod
    def of(cls, topology: Topology) -> "Graph":
        catalog, is_live = topology.catalog, topology.columns["rank"] != BLANK
        edges = [(one, its) for one in sorted(topology.depends_on) for its in _dependencies(topology, one)]
        ends = np.array(edges, "<i4").reshape(-1, 2)

        def of_live(texts: Texts[str], of: Subject) -> msgspec.Raw:
            (copy := texts.copy()).clear(np.flatnonzero(~topology.are_live(of)))
            return copy.encoded()

        stored = StoredGraph(
            catalog.epoch_start,
            np.where(is_live, catalog.instances["service"], BLANK).astype("<i4").tobytes(),
            np.where(is_live, catalog.instances["host"], BLANK).astype("<i4").tobytes(),
            ends[:, 0].tobytes(),
            ends[:, 1].tobytes(),
            of_live(catalog.services, "service"),
            of_live(catalog.hosts, "host"),
            of_live(topology.racks, "host"),
        )
        return cls(stored)

    def store(self) -> StoredGraph:
        """A copy."""
        return self.store_later()()

    def store_later(self) -> Callable[[], StoredGraph]:
        """As of now. Call the result on any thread, while the graph goes on."""
        columns = self.by_service.owners, self.by_host.owners, *self.depends_on.pairs()
        services, hosts, dependants, dependencies = (
            column.astype("<i4", copy=False).tobytes() for column in columns
        )
        start, names = (
            self.epoch_start,
            [each.texts.copy() for each in (self.services, self.hosts, self.racks)],
        )
        return lambda: StoredGraph(
            start, services, hosts, dependants, dependencies, *(texts.encoded() for texts in names)
        )

    def size(self, of: Subject) -> int:
        """How many slots the fleet has, for instances or for services."""
        return len(self.by_service.owners if of == "instance" else self.services)

    def are_live(self, of: Subject, slots: Numbers) -> NDArray[np.bool_]:
        if of == "instance":
            found: NDArray[np.bool_] = self.by_service.owners[slots] != BLANK
            return found
        return self.services.are_named(slots)

    def follow(self, rewiring: Rewiring) -> Rewired:
        rewired, self.epoch_start = Rewired(has_grown=bool(rewiring.sizes)), rewiring.epoch_start
        if sizes := rewiring.sizes:
            self.by_service.fit(sizes["instance"], sizes["service"])
            self.by_host.fit(sizes["instance"], sizes["host"])
            self.services.fit(sizes["service"])
            self.hosts.fit(sizes["host"])
            self.racks.fit(sizes["host"])
        if rewiring.instances:
            slots, services, hosts = rewiring.placements
            rewired.services, rewired.hosts = (
                self.by_service.move(slots, services),
                self.by_host.move(slots, hosts),
            )
        for slot, name, dependencies in rewiring.services:
            if self.services.rename(slot, name):
                rewired.renamed.append(slot)
            rewired.dependencies |= self.depends_on.point(slot, dependencies)
        for slot, name, rack in rewiring.hosts:
            self.hosts.rename(slot, name)
            self.racks.rename(slot, rack)
        return rewired
