"""When the replicas' votes are enough.

Every answer that a replica has given to a question is counted, across rounds and slots. So asking again
makes the tally more certain, and is never a fresh throw of the dice. `journal/support-rule.md` has the
rules that were compared.
"""

from dataclasses import dataclass

import msgspec

from galewatch.gate.records import Proposal

LEAD_TO_ACT = 2
LEAD_TO_DISMISS = 3
"""More than to act: a dismissal waits a minute for its review, so a wrong one costs a missed action."""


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

    def votes(self, act: bool) -> int:
        return self.ayes if act else self.noes


@dataclass(frozen=True)
class Tally:
    backers: list[Ballot]
    votes_for: int
    votes_against: int

    @classmethod
    def of(cls, act: bool, backers: list[Ballot], ballots: list[Ballot]) -> "Tally":
        """Only backers count in favour. Dissent counts even from a replica that has since fallen silent."""
        basis = min((ballot.basis for ballot in backers), default=0)
        against = sum(ballot.votes(not act) for ballot in ballots if ballot.basis >= basis)
        return cls(backers, sum(ballot.votes(act) for ballot in backers), against)

    @property
    def lead(self) -> int:
        return self.votes_for - self.votes_against

    def carries_action(self) -> bool:
        return len(self.backers) >= 2 and (
            self.lead >= LEAD_TO_ACT or (self.lead > 0 and self.votes_for >= 3)
        )

    def carries_dismissal(self) -> bool:
        return len(self.backers) >= 2 and self.lead >= LEAD_TO_DISMISS


def still_dismissed(ballots: list[Ballot]) -> bool:
    """False once a late vote has narrowed the lead, or new evidence has changed the question."""
    basis = max((ballot.basis for ballot in ballots), default=0)
    return sum(b.noes - b.ayes for b in ballots if b.basis == basis) >= LEAD_TO_DISMISS
