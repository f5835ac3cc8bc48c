"""Gives each action the fence by which its target refuses a call that is late, or from a log that went back.

A fence's rank counts the actions that have been claimed on the target, so fences rise from each to the next.

A log that is put back from snapshots gives out a rank again, at a later time and so with a lower fence. The
target refuses that, which is the only way for the log to learn that it has forgotten an action. A new
cluster or generation starts its ranks from the clock, and so above all that a target has had from before.
"""

from itertools import islice
from typing import get_args

from galewatch.actuators.fence import RANK_MIN, fence_of, given_at, rank_of
from galewatch.gate.arbiter.targets import Targets
from galewatch.gate.records import Result
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.memory import Memory
from galewatch.policy.schema import Target
from galewatch.policy.world import target_key

RANKS_SINCE = 1_700_000_000
"""Counted from here, a Unix second is a rank that fits a signed 64-bit fence."""
RANK_BY_CLOCK_MAX = (1 << 31) - (1 << 24)
TARGETS_MAX = 100_000
"""Beyond this, the longest idle is forgotten, and every rank is kept above what it had."""
CALL_ARRIVES_IN_S = 10.0
"""An executor settles a call that it has not heard back from by then. If that is void, it is tried again."""
_TYPES: tuple[Target, ...] = get_args(Target)


def _rank_at(second: int) -> int:
    return min(max(second - RANKS_SINCE, RANK_MIN), RANK_BY_CLOCK_MAX)


class Fences:
    """Ranks go by the target's name alone, as a webhook's fences do: a host and a tenant may share one.

    Such *namesakes* must not fence each other off. So their calls go out in turn (`awaits_namesake`), and an
    action that a namesake has overtaken gets a new fence for its next attempt.
    """

    def __init__(self, memory: Memory) -> None:
        self._totals, self._clock, self._controls = memory.totals, memory.clock, memory.controls

    def begin(self) -> None:
        """At the cluster's founding. Its targets may remember the fences of one that it replaces."""
        self._totals.fence = max(self._totals.fence, fence_of(_rank_at(int(self._clock.time)), 0))

    def next_for(self, target: str) -> int:
        """It uses up no rank. Only `take` does, so an action that is never sent lifts no later one."""
        return fence_of(self._last_rank(target) + 1, self._clock.time)

    def take(self, act: ActionRecord) -> int:
        """The fence of an attempt that is being claimed.

        If the log has been away since the commit, a lost history may have sent the action under its fence.
        """
        totals, fence = self._totals, act.fence
        if act.attempt > 1 and totals.ranks.get(act.target, 0) <= rank_of(fence):
            return fence
        if rank_of(fence) <= self._last_rank(act.target) or given_at(fence) <= totals.away_from:
            fence = self.next_for(act.target)
        totals.ranks.pop(act.target, None)
        if len(totals.ranks) >= TARGETS_MAX:
            # Several go at a time, since a dictionary takes ever longer to find its oldest key.
            for idle in list(islice(totals.ranks, 1 + TARGETS_MAX // 1000)):
                totals.fence = max(totals.fence, fence_of(totals.ranks.pop(idle), 0))
        totals.ranks[act.target] = rank_of(fence)
        return fence

    def give_back(self, act: ActionRecord) -> None:
        """Its target has not heard of it."""
        if self._is_newest(act):
            self._totals.ranks[act.target] -= 1

    def keep(self, act: ActionRecord) -> None:
        """Undoes `give_back`, since the target may bear its fence after all."""
        if rank_of(act.fence) > self._last_rank(act.target):
            self._totals.ranks[act.target] = rank_of(act.fence)

    def awaits_namesake(self, act: ActionRecord, targets: Targets) -> bool:
        """Whether a call about another target of this name may still be on its way."""
        for of in _TYPES:
            other = targets[target_key(of, act.target)].unfinished
            is_on_its_way = other and other.state == "claimed" and not other.started
            if other and is_on_its_way and self._clock.time < other.claimed_at + CALL_ARRIVES_IN_S:
                return True
        return False

    def shows_loss(self, act: ActionRecord, result: Result) -> bool:
        """Whether the target may have had a higher fence, from entries that the log has lost.

        Only a log that has been away can have gone back. An absence that began before this generation did is
        one that a person has been told of. Until then, only the target's word clears a refusal.
        """
        if act.started or act.may_hide_attempts or result.conflict == "other":
            return False
        # An attempt that is settled as failed may have had a 409 that nobody read, unless somebody did.
        is_unread = result.conflict == "unclear" and not act.is_turned_away
        may_be_fenced_off = result.is_fenced or result.conflict == "fence" or is_unread
        return (
            may_be_fenced_off and self._is_newest(act) and self._totals.away_from > self._controls.generation
        )

    def _is_newest(self, act: ActionRecord) -> bool:
        return self._totals.ranks.get(act.target) == rank_of(act.fence)

    def _last_rank(self, target: str) -> int:
        totals = self._totals  # A generation's number is the second at which it began.
        return max(totals.ranks.get(target, 0), _rank_at(self._controls.generation), rank_of(totals.fence))
