"""What a decider tells the history's view beside its lasting rows. The commons passes it on unopened."""

import msgspec

from galewatch.evidence.premises import Plan, Standing
from galewatch.gate.support import Mood
from galewatch.policy.world import Need


class CaseQuestion(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What replicas hear of a case: whether its slot is open, and what answers it still wants."""

    need: Need
    open: bool = False
    round: int = 0
    mood: Mood = "waiting"
    parked: bool = False
    """It is blocked, and may be for long."""
    rollback: Plan | None = None
    """The plan for which its slot is open, whatever the kind of action. No call from before its `votes_from`
    counts."""

    @property
    def says_anything(self) -> bool:
        return self.open or self.parked or self.round != 0 or self.mood != "waiting"


class ViewChanges(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One decider's changes in one round."""

    standings: dict[str, Standing]
    """By `target_key`: the standings that the replicas must hear again."""
    shadow_standings: dict[str, dict[str, Standing]]
    """For those of the same targets that have shadows: the standing of each kind that would be pretended."""
    questions: list[CaseQuestion]
    blockers: dict[Need, str | None]
    """The rule that now blocks each need whose blocker has changed, or None if none does."""
