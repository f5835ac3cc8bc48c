"""What a worker last found in the evidence about each need that is worth a call.

A need is taken up a dozen times on its way to a decision, mostly because a call ended or an alarm rang. The
evidence is read again only if it has changed in a way that could matter.
"""

from collections.abc import Iterator

import msgspec

from galewatch.evidence.premises import Plan
from galewatch.policy.world import Need
from galewatch.replica.beliefs.foresight import Foresight, Shortfall
from galewatch.replica.reasoner import Seat

KEPT_S = 5.0


class NeedProspect(msgspec.Struct):
    seats: list[Seat]
    """The worker's."""
    owner: str
    plan: Plan
    began: int
    """Where its episode began, or will have."""
    due_s: float
    """Until its premises should hold."""
    holds: bool
    shortfall: Shortfall | None
    found_at: float
    awaits_turn: bool = True
    """Whether one of the worker's replicas is to start a call when `due_s` has fallen far enough."""


class Prospects:
    def __init__(self) -> None:
        self._kept: dict[Need, NeedProspect] = {}
        self._swept_at = 0.0

    def __contains__(self, need: Need) -> bool:
        return need in self._kept

    def __iter__(self) -> Iterator[Need]:
        return iter(self._kept)

    def of(self, need: Need, time: float) -> NeedProspect | None:
        kept = self._kept.get(need)
        return kept if kept and time <= min(kept.found_at + KEPT_S, kept.plan.expires) else None

    def keep(self, need: Need, prospect: NeedProspect) -> None:
        if (time := prospect.found_at) > self._swept_at + KEPT_S:
            self._kept = {one: its for one, its in self._kept.items() if time <= its.found_at + KEPT_S}
            self._swept_at = time
        self._kept[need] = prospect

    def forget(self, need: Need) -> None:
        self._kept.pop(need, None)

    def foresees(self, need: Need, foresight: Foresight) -> bool:
        """For a need that has come nearer to its quorum: whether that leaves all as it was."""
        kept = self._kept.get(need)
        if kept is None or kept.awaits_turn or kept.shortfall is None:
            return False
        return foresight.is_still_short(need, kept.shortfall)
