"""Which replicas reason about a need, and when each starts.

Two votes are usually enough, and every call costs money. So a group's replicas take turns. The first line
starts as soon as there is cause, and the reserves join if the votes split or time is short. If the symptom
fires before the votes are in, a second group joins too. `journal/honest-votes.md` has the numbers.

Invariant: unless the votes are settled, every replica is called on once a need is due. So no slot depends on
its first line.
"""

import math
from typing import NamedTuple

import xxhash

from galewatch.cluster.config import ZONES
from galewatch.gate.api import Question
from galewatch.policy.world import Need

HOLD_DOWN_LEADS_S = 16.0, 16.0, 11.0, 6.0, 3.0
"""By turn: how long before the end of a hold-down a replica starts."""
SYMPTOM_LEADS_S = math.inf, math.inf, math.inf, 3.0, 1.0
"""By turn: a replica starts ahead only of a symptom that is due this soon."""
CONFIRMED_WITHIN_S = 0.25
"""If a slot is still open so long after its votes were settled, they may be a dead machine's."""


class Outlook(NamedTuple):
    """What one worker knows of a need that is worth reasoning about."""

    due_s: float
    """Until its premises should hold."""
    held_s: float
    """Until its hold-down ends."""
    holds: bool
    """Its premises hold now."""
    asked: Question
    asked_s: float
    """Since the gate last said anything new of it."""


def starts_in(need: Need, zone: int, is_second: bool, outlook: Outlook) -> float | None:
    """Seconds until this replica's turn comes, or None if only news can bring it."""
    asked = outlook.asked
    if asked.mood == "dismissed":
        return None
    if asked.mood == "settled":
        return CONFIRMED_WITHIN_S - outlook.asked_s if asked.open else None
    if is_second:
        # Never before the premises hold, so the second group spends nothing on symptoms that fade.
        return outlook.held_s if outlook.holds and not asked.parked else None
    turn = (xxhash.xxh32_intdigest(" ".join(need).encode()) + zone) % ZONES
    if asked.mood == "split":
        return outlook.held_s - HOLD_DOWN_LEADS_S[0]
    due_s = math.inf if asked.parked else outlook.due_s
    return outlook.held_s - HOLD_DOWN_LEADS_S[turn] if due_s <= SYMPTOM_LEADS_S[turn] else None
