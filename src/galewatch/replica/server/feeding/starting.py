"""New beliefs, from a slice that opened at one position and a gate's evidence at a later one."""

from collections.abc import Collection, Iterable

import numpy as np

from galewatch.evidence.stored.observed import Observed
from galewatch.evidence.stored.split import decided_by
from galewatch.gate.api import EvidenceWanted
from galewatch.policy.slices.slice import Slice
from galewatch.replica.beliefs.beliefs import Beliefs
from galewatch.replica.beliefs.steps import pass_over
from galewatch.replica.causes.graph import Graph
from galewatch.replica.server.feeding.portions import Delivery


def _other_services(part: Slice, groups: Collection[str]) -> list[str]:
    """Lists a slice's services that none of these groups owns."""
    topology = part.world.topology
    slots = np.flatnonzero(topology.are_live("service") & ~decided_by(groups, topology, "service"))
    return list(part.world.named("service", slots))


class SliceStart:
    def __init__(self, part: Slice, graph: Graph | None, first: Delivery) -> None:
        self._part, self._graph, self._groups = part, graph, first.update.groups or []
        self.delivery = first
        """All that has been delivered since the opening."""
        self.wanted = EvidenceWanted(first.update.index, None, with_common=True)
        """What to ask the gate for. It names groups, since every shard would have to look up each target."""
        if not part.is_whole:
            others = _other_services(part, self._groups)
            self.wanted = EvidenceWanted(first.update.index, {"service": others}, True, [*self._groups])

    def add(self, later: Delivery) -> None:
        self.delivery = self.delivery.then(later)
        if later.update.groups is not None:  # It has all events only of the groups that it had throughout.
            self._groups = list(set(self._groups).intersection(later.update.groups))

    def beliefs(self, zone: int, position: int, past: Iterable[Observed]) -> Beliefs:
        """At `position`, which `delivery` must have reached. That is left with what comes later."""
        update, runs, changes = self.delivery
        for change in changes:
            if change.position <= position:
                self._part = pass_over(change, self._part, self._graph)
        later = [run.split_after(position)[1] for run in runs]
        self.delivery = Delivery(update, later, [one for one in changes if one.position > position])
        beliefs = Beliefs(self._part, zone, self._graph, self._groups)
        for part in past:
            beliefs.observations.restore(part)
        if named := self.wanted.targets:
            others = _other_services(self._part, self.wanted.groups)
            beliefs.unseen.names["service"] = set(others).difference(named["service"])
        return beliefs
