"""Which replicas reason about a need, and when each starts.

Two votes are usually enough, and every call costs money. So a group's replicas take turns. The first line
starts as soon as there is cause, and the reserves join if the votes split or time is short. If a symptom
fires before the votes are in, a second group joins too. `journal/head-start.md` has the numbers.

Invariant: unless the votes are settled, all of the owner's replicas are called on once a need is due. So no
slot depends on its first line, or on a second group.
"""

import math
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
SYMPTOM_LEADS_S = math.inf, math.inf, math.inf, 3.0, 1.0
"""By turn: a replica starts ahead only of a symptom that is due this soon."""
SECOND_ANSWER_AFTER_S = 3.0
"""When the votes agree and are merely too few, how long the reserves wait for the first line's."""


class Outlook(NamedTuple):
    """What one worker knows of a need that is worth reasoning about."""

    due_s: float
    """Until its premises should hold."""
    held_s: float
    """Until its hold-down ends."""
    has_fired: bool
    """A symptom has made its premises hold. False once a look-alike has ended, for which plans were made."""
    is_explained: bool
    """A declared fact makes it a look-alike. Dismissing it takes four votes, and is in no hurry."""
    asked: Question


class Turn(NamedTuple):
    """The place of one of the owner's replicas. Each wait is in seconds, or None if only news can end it."""

    number: int
    in_first_line: bool

    @classmethod
    def of(cls, need: Need, action: Action, zone: int) -> "Turn":
        number = (xxhash.xxh32_intdigest(" ".join(need).encode()) + zone) % ZONES
        return cls(number, number < (CAREFUL_FIRST_LINE if action.unless else FIRST_LINE))

    def starts_in(self, outlook: Outlook) -> float | None:
        mood = outlook.asked.mood
        if self.in_first_line or mood == "split":
            return outlook.held_s - HOLD_DOWN_LEADS_S[0]
        is_near = outlook.due_s <= SYMPTOM_LEADS_S[self.number]
        if mood != "settled" and (is_near or outlook.is_explained):
            return outlook.held_s - HOLD_DOWN_LEADS_S[self.number]
        return None

    def answers_again_in(self, asked: Question, waited_s: float) -> float | None:
        """For a replica that has answered, and was asked for another round `waited_s` ago."""
        if self.in_first_line or asked.mood == "split":
            return 0.0
        return SECOND_ANSWER_AFTER_S - waited_s if asked.open else None


def second_joins(outlook: Outlook) -> bool:
    """Never before the premises hold, so the second group spends nothing on symptoms that fade."""
    asked = outlook.asked
    if asked.mood == "split" and asked.open:
        return True
    is_pressing = outlook.has_fired and outlook.held_s <= 0 and not outlook.is_explained
    return is_pressing and asked.mood != "settled"
