"""New beliefs, from a slice that opened at one position and a gate's evidence at a later one."""

from collections.abc import Iterable

from galewatch.evidence.stored.observed import Observed
from galewatch.policy.schema import Target
from galewatch.policy.slices.cutter import SHARED
from galewatch.policy.slices.slice import Slice
from galewatch.replica.beliefs.beliefs import Beliefs
from galewatch.replica.beliefs.steps import pass_over
from galewatch.replica.beliefs.unseen import decided_by
from galewatch.replica.causes.graph import Graph
from galewatch.replica.server.feeding.portions import Delivery

Targets = dict[Target, list[str]]


def targets_of(part: Slice, groups: Iterable[str]) -> Targets | None:
    """Those whose samples a slice gets. None if it is the whole fleet."""
    if part.is_whole:
        return None
    world, chosen = part.world, set(groups)
    shared = {of: list(world.named(of, decided_by(chosen, world.topology, of).nonzero()[0])) for of in SHARED}
    return {"service": list(world.targets["service"]), **shared}


class SliceStart:
    def __init__(self, part: Slice, graph: Graph | None, first: Delivery) -> None:
        self._part, self._graph, self._groups = part, graph, first.update.groups or []
        self.targets, self.delivery = targets_of(part, self._groups), first
        """What to ask the gate for, and all that has been delivered since the opening."""

    def add(self, later: Delivery) -> None:
        self.delivery = self.delivery.then(later)
        if (
            later.update.groups is not None
        ):  # It has all events only of the groups that it has had throughout.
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
        for of, names in (targets_of(self._part, self._groups) or {}).items():
            beliefs.unseen.names[of] = set(names).difference((self.targets or {})[of])
        return beliefs
