"""What the gate remembers of one need, and when the replicas' votes are enough."""

from typing import Literal

import msgspec

from galewatch_compat.release_0_5_0.gate.arbiter.sequence import Slot
from galewatch_compat.release_0_5_0.migrate.old_gate.records import Proposal
from galewatch_compat.release_0_5_0.policy.world import Need

LEAD_TO_ACT = 2
PATIENCE_S = 3.3
LEAD_TO_DISMISS = 4

Mood = Literal["waiting", "split", "settled"]
"""What replicas are told of the votes so far: whether more are needed, never which way they lean."""


class Ballot(msgspec.Struct, gc=False):
    """One replica's answers to one question."""

    worker: str
    session: str
    basis: int
    ayes: int = 0
    noes: int = 0
    call: str = ""
    latest: Proposal | None = None
    """None once withdrawn."""
    position: int = 0
    second: str = ""
    """The replica's group, if it is not the need's owner."""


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


class Tally(msgspec.Struct, frozen=True, gc=False):
    backers: list[Ballot]
    votes_for: int
    votes_against: int

    @classmethod
    def of(cls, act: bool, backers: list[Ballot], ballots: list[Ballot]) -> "Tally":
        """Only backers count in favour. Dissent counts even from a replica that has since fallen silent."""
        if not backers:
            return cls(backers, 0, 0)
        basis, votes_for, against = backers[0].basis, 0, 0
        for ballot in backers:
            basis, votes_for = min(basis, ballot.basis), votes_for + (ballot.ayes if act else ballot.noes)
        for ballot in ballots:
            if ballot.basis >= basis:
                against += ballot.noes if act else ballot.ayes
        return cls(backers, votes_for, against)

    @property
    def lead(self) -> int:
        return self.votes_for - self.votes_against

    @property
    def is_seconded(self) -> bool:
        """Two groups' replicas on one worker share their perception, and so cannot second each other."""
        return len({ballot.worker for ballot in self.backers}) >= 2

    def carries_action(self, open_s: float) -> bool:
        enough = self.lead >= LEAD_TO_ACT or self.votes_for >= 3 or open_s >= PATIENCE_S
        return self.lead > 0 and enough and self.is_seconded

    def carries_dismissal(self) -> bool:
        return self.lead >= LEAD_TO_DISMISS and self.is_seconded


def still_dismissed(ballots: list[Ballot]) -> bool:
    """False once a late vote has narrowed the lead, or new evidence has changed the question."""
    basis = max((ballot.basis for ballot in ballots), default=0)
    return sum(b.noes - b.ayes for b in ballots if b.basis == basis) >= LEAD_TO_DISMISS
