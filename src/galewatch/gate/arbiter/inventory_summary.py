"""All that the arbiter knows of the fleet: the targets, and the few facts about them that rules ask for.

It knows no series, instance or alias. The dealer makes its changes from the whole `World`. A change gives
the present facts of each target that a patch touched, so the inventory summary never works out what a patch
means.

Nothing here is stored. A gate that starts summarizes its world again.
"""

import sys
from array import array
from collections import Counter
from collections.abc import Collection, Iterable
from typing import get_args

import msgspec

from galewatch.errors import InvalidInput
from galewatch.evidence.causes import Culprit
from galewatch.gate.messages import InventorySummaryChange, Trait, open_piece
from galewatch.native.reach import NO_REACH, Reach, reach_of, reach_of_service, services_in
from galewatch.policy.schema import Policy, Target
from galewatch.policy.topology import TARGETS
from galewatch.policy.world import Need, Needs

DEPENDENCY_DEPTH_MAX = 3


class Details(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """What is seldom asked about a target. It is kept encoded, which takes a fraction of the memory."""

    labels: dict[str, str] = {}
    tenant: str = ""
    depends_on: tuple[str, ...] = ()
    templates: dict[str, str] = {}


class _Sort:
    """The hosts, the tenants or the services. Lists go by slot, and keep what has left until it is reused."""

    def __init__(self) -> None:
        self.slots: dict[str, int] = {}
        self.names: list[str] = []
        self.owners: list[str] = []
        self.details: list[bytes] = []
        self.serving_hosts = array("i")
        self.services: dict[int, bytes] = {}
        """As in `TargetSummary`. Each moves to `reaches` when it is first asked for."""
        self.reaches: dict[int, Reach] = {}
        self.traits: dict[str, tuple[Trait, ...]] = {}
        self.having: dict[Trait, set[str]] = {trait: set() for trait in get_args(Trait)}

    def make_room(self, slot: int) -> None:
        more = slot + 1024 - len(self.names)
        self.names += [""] * more
        self.owners += [""] * more
        self.details += [b""] * more
        self.serving_hosts.extend([0] * more)

    def set_traits(self, name: str, traits: tuple[Trait, ...]) -> None:
        for trait in self.traits.pop(name, ()):
            self.having[trait].remove(name)
        for trait in traits:
            self.having[trait].add(name)
            self.traits[name] = traits


class FleetSummary:
    """The part of an inventory summary that no policy changes."""

    def __init__(self, pieces: Iterable[InventorySummaryChange]) -> None:
        self._sorts = sorts = {of: _Sort() for of in TARGETS}
        self.targets = {of: sort.slots for of, sort in sorts.items()}
        self.protected = {of: sort.having["protected"] for of, sort in sorts.items()}
        self.unlisted = {of: sort.having["unlisted"] for of, sort in sorts.items()}
        """These widen no budget. The hosts that are unsure are among them."""
        self.unsure = {of: sort.having["unsure"] for of, sort in sorts.items()}
        self.labels_in_doubt = {of: sort.having["labels_in_doubt"] for of, sort in sorts.items()}
        self.unready_hosts = sorts["host"].having["unready"]
        self.tenants_by_label = sorts["tenant"].having["by_label"]
        services = sorts["service"]
        self.unconfirmed, self.redundant = services.having["unconfirmed"], services.having["redundant"]
        self.service_names, self.serving_hosts = services.names, services.serving_hosts
        """By slot."""
        self.rack_of: dict[str, str] = {}
        self.ready_in_rack = Counter[str]()
        self._hosts_in: dict[str, set[str]] = {}
        self._changed_racks: set[str] = set()
        self.pool_of: dict[str, str] = {}
        self._services_in: dict[str, set[str]] = {}
        for piece in pieces:
            self.follow(piece)

    def follow(self, change: InventorySummaryChange) -> None:
        for piece in change.packed:
            self.follow(open_piece(piece))
        sorts, rack_of = self._sorts, self.rack_of
        for one in change.targets:
            of, name, slot = one.of, one.name, one.slot
            sort = sorts[of]
            has_traits = one.traits or name in sort.traits
            if of == "host" and (has_traits or rack_of.get(name) != one.rack):
                self._place(name, one.rack, slot is not None and "unready" not in one.traits)
            if of == "service" and one.pool != self.pool_of.get(name, ""):
                self._set_pool(name, one.pool)
            if has_traits:
                sort.set_traits(name, one.traits)
            if slot is None:
                sort.services.pop(slot := sort.slots.pop(name, -1), None)
                sort.reaches.pop(slot, None)
                continue
            if name not in sort.slots:
                if slot >= len(sort.names):
                    sort.make_room(slot)
                sort.slots[name], sort.names[slot] = slot, name
            sort.owners[slot] = sys.intern(one.owner)
            if of == "service":
                sort.serving_hosts[slot] = one.serving_hosts
            else:
                sort.services[slot] = one.services
        for of, slot, details in change.details:
            self._sorts[of].details[slot] = details
            if of == "host" and (rack := rack_of.get(self.name_at(of, slot))):
                self._changed_racks.add(rack)

    def _place(self, host: str, rack: str, is_ready: bool) -> None:
        """A host that is not in the inventory has no rack."""
        old, was_ready = self.rack_of.get(host), host not in self.unready_hosts
        if old == rack and was_ready == is_ready:
            return
        self._changed_racks.update(filter(None, (old, rack)))
        if old:
            del self.rack_of[host]
            self.ready_in_rack[old] -= was_ready
            self._hosts_in[old].remove(host)
            if not self._hosts_in[old]:
                del self._hosts_in[old], self.ready_in_rack[old]
        if rack:
            self.rack_of[host] = rack = sys.intern(rack)
            self.ready_in_rack[rack] += is_ready
            self._hosts_in.setdefault(rack, set()).add(host)

    def _set_pool(self, service: str, pool: str) -> None:
        if old := self.pool_of.pop(service, ""):
            self._services_in[old].remove(service)
            if not self._services_in[old]:
                del self._services_in[old]
        if pool:
            self.pool_of[service] = pool
            self._services_in.setdefault(pool, set()).add(service)

    def with_pool(self, service: str) -> list[str]:
        """The service, and those that stand in for it."""
        return sorted(self._services_in[self.pool_of[service]]) if service in self.pool_of else [service]

    @property
    def racks(self) -> Collection[str]:
        return self._hosts_in.keys()

    def hosts_in(self, rack: str) -> Collection[str]:
        return self._hosts_in.get(rack, ())

    def take_changed_racks(self) -> set[str]:
        """Returns the racks whose hosts, or their hosts' labels, have changed since the last call."""
        changed, self._changed_racks = self._changed_racks, set()
        return changed

    def name_at(self, of: Target, slot: int) -> str:
        return self._sorts[of].names[slot]

    def owner(self, of: Target, target: str) -> str:
        sort = self._sorts[of]
        return sort.owners[sort.slots[target]]

    def details(self, of: Target, target: str) -> Details:
        sort = self._sorts[of]
        slot = sort.slots.get(target)
        return (
            _decode_details(encoded) if slot is not None and (encoded := sort.details[slot]) else NO_DETAILS
        )

    def labels_of(self, of: Target, target: str) -> dict[str, str]:
        """As `Topology.labels_of`."""
        details = self.details(of, target)
        labels = details.labels | {"id": target}
        if of == "host" and target in self.rack_of:
            labels["rack"] = self.rack_of[target]
        elif details.tenant:
            labels |= {"tenant": details.tenant, "group": self.owner(of, target)}
        return labels

    def reach(self, of: Target, target: str) -> Reach:
        sort = self._sorts[of]
        if (slot := sort.slots.get(target)) is None:
            return NO_REACH
        if of == "service":
            return reach_of_service(slot)
        if slot in sort.services:
            sort.reaches[slot] = reach_of(sort.services.pop(slot))
        return sort.reaches[slot]

    def touches(self, culprit: Culprit, service: str) -> bool:
        """Whether the service is the culprit, depends on it, or runs there."""
        if culprit.kind == "fleet":
            return True
        if culprit.kind != "dependency":
            hosts = [culprit.name] if culprit.kind == "host" else self._hosts_in.get(culprit.name, ())
            slot = self.targets["service"].get(service)
            return any(slot in services_in(self.reach("host", host)) for host in hosts)
        reached = {service}
        for _ in range(DEPENDENCY_DEPTH_MAX):
            reached = reached.union(*[self.details("service", name).depends_on for name in reached])
        return culprit.name in reached


class InventorySummary(Needs):
    """A policy and a fleet. A new policy makes a new inventory summary, which takes over the old one's
    fleet."""

    def __init__(self, policy: Policy, fleet: FleetSummary) -> None:
        super().__init__(policy, fleet.targets)
        self.fleet, self.kinds_on = fleet, self._kinds_on

    def check_kind(self, kind: str) -> None:
        if kind not in self.policy.actions:
            raise InvalidInput(f"{kind!r} is not one of {', '.join(self.policy.actions)}")

    def owner(self, need: Need) -> str:
        """The group whose replicas reason about a need."""
        return self.fleet.owner(self.policy.actions[need.kind].target, need.target)


NO_DETAILS = Details()
_decode_details = msgspec.msgpack.Decoder(Details).decode
