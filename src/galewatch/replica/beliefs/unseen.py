"""The targets that have moved to a worker's slice, and whose past it has yet to get from a gate.

It gets their events from the move on. But it takes no stance on them, and speaks for them to nobody.
"""

import numpy as np
from numpy.typing import NDArray

from galewatch.policy.catalog import lengthened
from galewatch.policy.schema import Target
from galewatch.policy.slices.cut import Cut
from galewatch.policy.slices.cutter import SHARED
from galewatch.policy.topology import TARGETS, Topology, Touched


def decided_by(groups: set[str], topology: Topology, of: Target) -> NDArray[np.bool_]:
    """By slot: whether one of these groups owns or seconds it."""
    # A blank slot's group is -1, which takes the last place.
    is_chosen = np.array([*map(groups.__contains__, topology.groups), False])
    owners, seconds = topology.deciders(of)
    found: NDArray[np.bool_] = is_chosen[owners] | is_chosen[seconds]
    return found


class Unseen:
    def __init__(self, topology: Topology, groups: set[str]) -> None:
        self._topology, self._groups = topology, groups
        self.names: dict[Target, set[str]] = {of: set() for of in TARGETS}
        self._is_read = {of: decided_by(groups, topology, of) for of in SHARED}
        """A slice lists every host and tenant, but gets the samples only of these."""

    def __bool__(self) -> bool:
        return any(self.names.values())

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

    def have_been_seen(self, targets: dict[Target, list[str]]) -> None:
        for of, names in targets.items():
            self.names[of].difference_update(names)
