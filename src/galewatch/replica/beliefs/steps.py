"""What changes a worker's beliefs besides events. Each takes effect before the event at its `position`."""

from typing import NamedTuple

import msgspec

from galewatch.evidence.stored.observed import Observed
from galewatch.gate.state.memory import Retracted
from galewatch.policy.schema import Target
from galewatch.policy.slices.cut import Cut, MoveCut, PolicyCut
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import Edit
from galewatch.replica.causes.graph import Graph, Rewiring


class BeliefStep(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """What a feeder tells a worker that has a slice, in place of edits. It holds one of the four."""

    position: int
    time: float
    cut: Cut | MoveCut | None = None
    rewiring: Rewiring | None = None
    policy: PolicyCut | None = None
    retracted: Retracted | None = None


class PastEvidence(NamedTuple):
    """A gate's evidence on some targets, from all events before `position`."""

    position: int
    targets: dict[Target, list[str]]
    parts: list[Observed]
    signals: frozenset[str] = frozenset()
    """Those for which the targets are all of the worker's services."""


Change = Edit | Retracted | BeliefStep | PastEvidence


def pass_over(change: Change, part: Slice, graph: Graph | None) -> Slice:
    """Takes a change from before the worker has any evidence. A whole slice has no graph yet."""
    if isinstance(change, Edit):
        if change.policy:
            part.world.free_dropped_signals(change.policy, change.time)
            part = Slice.whole(part.world.with_policy(change.policy))
        if patch := change.patch:
            part.world.apply(patch, change.time)
    elif isinstance(change, BeliefStep):
        if change.policy:
            part.follow_policy(change.policy, change.time)
        elif change.cut:
            part.follow(change.cut, change.time)
        elif change.rewiring and graph:
            graph.follow(change.rewiring)
    return part
