"""The targets that have moved to a worker's slice, and whose past it has yet to get from a gate.

It gets their events from the move on. But it takes no stance on them, and speaks for them to nobody.
The same goes for a signal of instances that a new policy is the first to read.
"""

import numpy as np

from galewatch.evidence.stored.split import decided_by
from galewatch.policy.catalog import lengthened
from galewatch.policy.schema import Policy, Target
from galewatch.policy.slices.audience import unread_by_workers
from galewatch.policy.slices.cut import Cut
from galewatch.policy.slices.cutter import SHARED
from galewatch.policy.topology import TARGETS, Topology, Touched
from galewatch.policy.world import Need, World
from galewatch.replica.beliefs.steps import PastEvidence


class Unseen:
    def __init__(self, topology: Topology, groups: set[str]) -> None:
        self._topology, self._groups = topology, groups
        self.names: dict[Target, set[str]] = {of: set() for of in TARGETS}
        self.signals: frozenset[str] = frozenset()
        self._is_read = {of: decided_by(groups, topology, of) for of in SHARED}
        """A slice lists every host and tenant, but gets the samples only of these."""

    def __bool__(self) -> bool:
        return bool(self.signals) or any(self.names.values())

    def bears_on(self, need: Need, world: World) -> bool:
        is_named = need.target in self.names[world.policy.actions[need.kind].target]
        return is_named or bool(self.signals and self.signals.intersection(world.signals_of(need.kind)))

    def wanted(self) -> dict[Target, list[str]]:
        """The targets whose past it needs."""
        services = self._topology.targets["service"] if self.signals else self.names["service"]
        return {of: sorted(services if of == "service" else names) for of, names in self.names.items()}

    def follow_policy(self, old: Policy, new: Policy) -> None:
        self.signals |= (unread_by_workers(old) - unread_by_workers(new)).intersection(new.signals)

    def follow(self, cut: Cut, touched: Touched) -> None:
        topology = self._topology
        for of in TARGETS if self else ():
            self.names[of].difference_update(topology.catalog.names(of)[slot] for slot in touched.left[of])
        self.names["service"].update(cut.arrived)
        if cut.upheaval:  # No other cut changes a host, a tenant or the groups.
            self._follow_shared(touched)

    def _follow_shared(self, touched: Touched) -> None:
        topology = self._topology
        for of in SHARED:
            is_read = self._is_read[of] = lengthened(self._is_read[of], topology.catalog.subjects(of))
            for slot in touched.joined[of]:  # It has no past.
                groups = (its.item(slot) for its in topology.deciders(of))
                is_read[slot] = any(topology.groups[group] in self._groups for group in groups)
        if touched.groups_changed:
            self.seat(self._groups)

    def seat(self, groups: set[str]) -> None:
        self._groups = groups
        for of in SHARED:
            was_read, self._is_read[of] = self._is_read[of], decided_by(groups, self._topology, of)
            names = self._topology.catalog.names(of)
            self.names[of].update(names[slot] for slot in np.flatnonzero(self._is_read[of] & ~was_read))

    def have_been_seen(self, past: PastEvidence) -> None:
        self.signals -= past.signals
        for of, names in past.targets.items():
            self.names[of].difference_update(names)
