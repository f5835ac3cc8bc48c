"""Which replicas reason about a need, and when each starts.

Two votes are usually enough, and every call costs money. So a group's replicas take turns. The first line
starts as soon as there is cause, and the reserves join if the votes split or time is short. If a symptom
gives too little warning even so, a second group joins too. `journal/head-start.md` has the numbers.

Invariant: unless the votes are settled, all of the owner's replicas are called on once a need is due. So no
slot depends on its first line, or on a second group.
"""

from typing import NamedTuple

import xxhash

from galewatch.cluster.config import ZONES
from galewatch.gate.api import Question
from galewatch.policy.schema import Action
from galewatch.policy.world import Need

FIRST_LINE = 2
CAREFUL_FIRST_LINE = 3
"""For an action that has look-alikes, so that two errors alone seldom carry it."""
HOLD_DOWN_LEADS_S = 16.0, 16.0, 11.0, 6.0, 3.0
"""By turn: how long before the end of a hold-down a replica starts."""
RESERVE_LEADS_S = 2.0, 1.2
"""The last two turns start ahead only of a symptom that is due this soon."""
SUDDEN_S = 2.0
"""A symptom that gave less warning than this calls for the second group."""


class Outlook(NamedTuple):
    """What one worker knows of a need that is worth reasoning about."""

    due_s: float
    """Until its premises should hold."""
    held_s: float
    """Until its hold-down ends."""
    warning_s: float
    """If a symptom has made its premises hold, how much warning that gave. Otherwise infinite."""
    is_explained: bool
    """A declared fact makes it a look-alike. Dismissing it takes four votes, and is in no hurry."""
    asked: Question


def turn_of(need: Need, zone: int) -> int:
    return (xxhash.xxh32_intdigest(" ".join(need).encode()) + zone) % ZONES


def in_first_line(turn: int, action: Action) -> bool:
    return turn < (CAREFUL_FIRST_LINE if action.unless else FIRST_LINE)


def owner_starts_in(turn: int, action: Action, outlook: Outlook) -> float | None:
    """Seconds until this replica of the owner should start, or None if only news can call on it."""
    mood = outlook.asked.mood
    if in_first_line(turn, action) or mood == "split":
        return outlook.held_s - HOLD_DOWN_LEADS_S[0]
    can_wait = turn >= CAREFUL_FIRST_LINE and outlook.due_s > RESERVE_LEADS_S[turn - CAREFUL_FIRST_LINE]
    if mood == "settled" or (can_wait and not outlook.is_explained):
        return None
    return outlook.held_s - HOLD_DOWN_LEADS_S[turn]


def second_joins(outlook: Outlook) -> bool:
    """Never before the premises hold, so the second group spends nothing on symptoms that fade."""
    asked = outlook.asked
    if asked.mood == "split" and asked.open:
        return True
    is_pressing = outlook.warning_s < SUDDEN_S and outlook.held_s <= 0 and not outlook.is_explained
    return is_pressing and asked.mood != "settled"
