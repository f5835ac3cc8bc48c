"""Gives each action the fence by which its target refuses a call that is late, or from a log that went back.

A fence's rank counts the actions that have been claimed on the target, so fences rise from each to the next.

A log that is put back from snapshots gives out a rank again, at a later time and so with a lower fence. The
target refuses that, which is the only way for the log to learn that it has forgotten an action. A new
cluster or generation starts its ranks from the clock, and so above all that a target has had from before.
"""

import heapq
from collections import defaultdict
from typing import NamedTuple, get_args

from galewatch.actuators.fence import fence_of, given_at, rank_at, rank_of
from galewatch.gate.decider.memory import DeciderMemory
from galewatch.gate.decider.targets import Targets
from galewatch.gate.records import Result
from galewatch.gate.state.actions import ActionRecord
from galewatch.policy.partitions import PARTITIONS, decider_partition
from galewatch.policy.schema import Target
from galewatch.policy.world import target_key

TARGETS_MAX = 100_000
"""Each partition remembers its share of these. It then forgets the longest idle, and keeps all its later
ranks above what those had."""
CALL_ARRIVES_IN_S = 10.0
"""An executor settles a call that it has not heard back from by then. If that is void, it is tried again."""
_TYPES: tuple[Target, ...] = get_args(Target)


class Rank(NamedTuple):
    """The last rank that a target was given, and the position at which it was."""

    rank: int
    position: int


_NO_RANK = Rank(0, 0)


class Fences:
    """Ranks go by the target's name alone, as a webhook's fences do: a host and a tenant may share one.

    Such *namesakes* must not fence each other off. So their calls go out in turn (`awaits_namesake`), and an
    action that a namesake has overtaken gets a new fence for its next attempt. Namesakes are always in
    one partition, and so in one decider.
    """

    def __init__(self, memory: DeciderMemory, ranks: dict[str, Rank], floors: dict[int, int]) -> None:
        """`floors` has, for each partition, the highest rank that it has forgotten."""
        self._totals, self._clock, self._controls = memory.totals, memory.clock, memory.controls
        self._ranks, self._floors = ranks, floors
        self._names_in = defaultdict[int, set[str]](set)
        for name in ranks:
            self._names_in[decider_partition(name)].add(name)

    def next_for(self, target: str) -> int:
        """It uses up no rank. Only `take` does, so an action that is never sent lifts no later one."""
        return fence_of(self._last_rank(target) + 1, self._clock.time)

    def take(self, act: ActionRecord) -> int:
        """The fence of an attempt that is being claimed.

        If the log has been away since the commit, a lost history may have sent the action under its fence.
        """
        fence = act.fence
        if act.attempt > 1 and self._ranks.get(act.target, _NO_RANK).rank <= rank_of(fence):
            return fence
        if rank_of(fence) <= self._last_rank(act.target) or given_at(fence) <= self._totals.away_from:
            fence = self.next_for(act.target)
        self._remember(act.target, rank_of(fence))
        return fence

    def give_back(self, act: ActionRecord) -> None:
        """Frees the action's rank, since its target has not heard of it."""
        if self._is_newest(act):
            self._remember(act.target, rank_of(act.fence) - 1)

    def keep(self, act: ActionRecord) -> None:
        """Undoes `give_back`, since the target may bear its fence after all."""
        if rank_of(act.fence) > self._last_rank(act.target):
            self._remember(act.target, rank_of(act.fence))

    def _remember(self, target: str, rank: int) -> None:
        if target not in self._ranks:
            self._make_room(partition := decider_partition(target))
            self._names_in[partition].add(target)
        self._ranks[target] = Rank(rank, self._clock.position)

    def _make_room(self, partition: int) -> None:
        """Forgets many at a time, since finding the longest idle takes a look at them all."""
        names, ranks, limit = self._names_in[partition], self._ranks, TARGETS_MAX // PARTITIONS
        if names and len(names) >= limit:
            count = len(names) - limit + 1 + limit // 8
            idle = heapq.nsmallest(count, names, lambda name: (ranks[name].position, name))
            names.difference_update(idle)
            self._floors[partition] = max(self._floors.get(partition, 0), *(ranks.pop(n).rank for n in idle))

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
        return act.target in self._ranks and self._ranks[act.target].rank == rank_of(act.fence)

    def _last_rank(self, target: str) -> int:
        own = self._ranks.get(target, _NO_RANK).rank
        floor = self._floors.get(decider_partition(target), 0) if self._floors else 0
        # A generation's number is the second at which it began.
        return max(own, floor, rank_at(self._controls.generation), rank_of(self._totals.fence))
