"""What the gate remembers of one need."""

from typing import Literal

import msgspec

from galewatch.gate.decisions import Slot
from galewatch.gate.support import Ballot, Mood
from galewatch.policy.world import Need


class Case(msgspec.Struct, gc=False):
    need: Need
    ballots: dict[int, Ballot] = {}
    """By zone, and from `ZONES` on for the second group."""
    slot: Slot | None = None
    rests: Literal["blocked", "no_action", "escalated"] | None = None
    round: int = 0
    """Replicas whose answer is from an earlier round reason again."""
    review_round: int = 0
    """Objections from before this round have already been heard, and cannot close the slot again."""
    mood: Mood = "waiting"
    reviews: int = 0
    review_at: float = 0
    wake_at: float | None = None
    waits_on: str | None = None
    awaits: dict[str, int] = {}
    """The votes are there, and await confirmation: the least prefix that each worker must report."""

    def open_s(self, time: float) -> float:
        return time - self.slot.opened if self.slot else 0.0
