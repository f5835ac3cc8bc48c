"""Which replicas reason about a need, and when each starts.

Two votes are usually enough, and every call costs money. So a group's replicas take turns. The first line
starts as soon as there is cause, and the reserves join if the votes split or time is short. If the symptom
is about to fire and the votes are not in, two of a second group join too, and the rest once it has. A
`Schedule` trades calls for speed. `journal/honest-votes.md` and `journal/spikes.md` have the numbers.

Invariant: unless the votes are settled, every replica is called on once a slot has been open for a few
seconds. So no slot depends on its first line.
"""

import math
from typing import NamedTuple

import xxhash

from galewatch.cluster.config import ZONES
from galewatch.gate.api import CaseQuestion
from galewatch.gate.state.clock import LAG_S_MAX
from galewatch.policy.world import Need

HOLD_DOWN_LEAD_S = 16.0
"""How long before the end of a hold-down the first line starts."""
CONFIRMED_WITHIN_S = 0.25
"""If a slot is still open so long after its votes were settled, they may be a dead machine's. A
worker adds its lag, since the voters' prefixes take about that long to follow."""
LAGGING_S, LAGGING_PATIENCE_S = LAG_S_MAX, 5.0
"""A worker that lags further cannot tell whether the first line has voted, and its own votes would be too
stale to count. So its reserves wait until it has caught up, or the slot has been open for the second."""
BUSY_S, OVERLOADED_S, BUSY_PATIENCE_S = 0.5, 1.0, 2.0
"""A worker that lags so far is short of CPU, and hears too late that the votes are in. Extra calls would then
add more to the queues than they take off the wait. So they wait for a slot that stays open: a second group's
from the first lag, and all reserves' from the second."""
BESIDE_A_YES_PATIENCE_S = 2.0
"""A second group's yes cannot second one from the same machine, so it counts only once the votes split."""
LAG_LIMITS_S = BUSY_S, OVERLOADED_S, LAGGING_S


class ReplicaTurn(NamedTuple):
    """When one replica starts. With a `patience_s`, that is only once the slot has been open for so long."""

    symptom_lead_s: float = 0.0
    """Ahead of a symptom that is due this soon. With 0, once the premises hold."""
    hold_down_lead_s: float = 0.0
    patience_s: float = 0.0


class Schedule(NamedTuple):
    """Each group has a turn for each zone."""

    owners: tuple[ReplicaTurn, ...]
    second_group: tuple[ReplicaTurn, ...]


_AT_ONCE = ReplicaTurn(math.inf, HOLD_DOWN_LEAD_S)
_WHEN_IT_HOLDS = ReplicaTurn(0.0, HOLD_DOWN_LEAD_S)

SCHEDULES = {
    "eager": Schedule(
        (_AT_ONCE, _AT_ONCE, ReplicaTurn(math.inf, 11.0), ReplicaTurn(3.0, 6.0), ReplicaTurn(1.0, 3.0)),
        (ReplicaTurn(0.5), ReplicaTurn(0.5), ReplicaTurn(), ReplicaTurn(), ReplicaTurn()),
    ),
    "moderate": Schedule(
        (_AT_ONCE, _AT_ONCE, ReplicaTurn(math.inf, 6.0), ReplicaTurn(), ReplicaTurn(patience_s=1.0)),
        (ReplicaTurn(patience_s=2.0),) * ZONES,
    ),
    "thrifty": Schedule(
        (_WHEN_IT_HOLDS, _WHEN_IT_HOLDS, *(ReplicaTurn(patience_s=wait_s) for wait_s in (2.5, 3.5, 4.5))),
        (ReplicaTurn(patience_s=6.0),) * ZONES,
    ),
}


class Outlook(NamedTuple):
    """What one worker knows of a need that is worth reasoning about."""

    due_s: float
    """Until its premises should hold."""
    held_s: float
    """Until its hold-down ends."""
    holds: bool
    """Its premises hold now."""
    asked: CaseQuestion
    asked_s: float
    """Since the gate last said anything new of it."""
    lag_s: float
    """How long the worker's own reports take to come back to it."""

    @property
    def is_ahead(self) -> bool:
        """Whether no decision could follow from a call yet."""
        return self.asked.parked or not (self.asked.open or (self.holds and self.held_s <= 0))


def _place(need: Need, zone: int) -> int:
    return (xxhash.xxh32_intdigest(" ".join(need).encode()) + zone) % ZONES


def is_reserve(need: Need, zone: int, is_second: bool) -> bool:
    return is_second or _place(need, zone) > ZONES // 2


def patience_for_lag_s(need: Need, zone: int, is_second: bool, lag_s: float) -> float:
    """Returns how long a slot must be open before this replica starts, because of its worker's lag."""
    if lag_s <= (BUSY_S if is_second else OVERLOADED_S) or not is_reserve(need, zone, is_second):
        return 0.0
    return LAGGING_PATIENCE_S if lag_s > LAGGING_S else BUSY_PATIENCE_S


def extra(need: Need, zone: int, is_second: bool, asked: CaseQuestion, has_voted: bool) -> int:
    """Returns 0 if the need waits for this replica's call, or else the call's rank among the extra ones.

    `has_voted` is for the present round, so that call would only renew a vote.
    """
    if has_voted:
        return 1
    if asked.round or (asked.mood == "split" and not is_second):
        return 0
    return ZONES if is_second else max(0, _place(need, zone) - 1)


def starts_in(
    schedule: Schedule, need: Need, zone: int, is_second: bool, outlook: Outlook, is_beside_a_yes: bool
) -> float | None:
    """Seconds until this replica's turn comes, or None if only news can bring it.

    A second group's replica `is_beside_a_yes` once the owner's replica on the same worker has voted yes.
    """
    asked = outlook.asked
    if asked.mood == "dismissed":
        return None
    if asked.mood == "settled":
        return (
            CONFIRMED_WITHIN_S + min(outlook.lag_s, LAGGING_PATIENCE_S) - outlook.asked_s
            if asked.open
            else None
        )
    if asked.mood == "split" and not is_second:
        return outlook.held_s - HOLD_DOWN_LEAD_S
    turn = (schedule.second_group if is_second else schedule.owners)[_place(need, zone)]
    if patience_s := max(
        turn.patience_s,
        patience_for_lag_s(need, zone, is_second, outlook.lag_s),
        BESIDE_A_YES_PATIENCE_S * (is_beside_a_yes and asked.mood == "waiting"),
    ):
        return patience_s - outlook.asked_s if asked.open else None
    if asked.parked:
        is_due = turn.symptom_lead_s == math.inf or turn == _WHEN_IT_HOLDS
    else:
        is_due = outlook.holds or (turn.symptom_lead_s > 0 and outlook.due_s <= turn.symptom_lead_s)
    return outlook.held_s - turn.hold_down_lead_s if is_due else None
