"""One replica's position on one need.

    waiting ──its turn──▶ asking ──a conclusion──▶ held ──guilt is knowable──▶ told

It may be withdrawn at any point. A replica that is asked again keeps its last proposal meanwhile.
"""

import math
from collections.abc import Hashable
from dataclasses import dataclass, field

from galewatch.evidence.premises import Plan, Standing
from galewatch.gate.records import Proposal
from galewatch.replica.causes.survey import Survey
from galewatch.replica.reasoner import Question, Seat
from galewatch.replica.voting.prospects import NeedProspect


@dataclass(slots=True)
class Stance:
    """It lasts for as long as the action and its episode stay the same."""

    seat: Seat
    plan: Plan
    after: int
    owner: str
    """The need's group. The gate drops the votes of a group that has lost its seat."""
    asking: Question | None = None
    proposal: Proposal | None = None
    is_held: bool = False
    """Its proposal has yet to be put in a report."""
    is_told: bool = False
    """The gate may have a vote of it, which would have to be withdrawn."""
    holds: bool = False
    """Whether the premises held at the last recheck."""
    survey: Survey | None = None
    survey_at: float = 0.0
    """When the next is due. 0 once that has been put off."""
    bearing: Hashable = None
    """That of the survey behind its call and its proposal."""
    sampled_at: list[int] = field(default_factory=list)
    wanted_since: float = math.inf
    """When the gate first asked, as far as its calls know. A slot that is escalated opens anew."""

    def is_outdated(self, now: NeedProspect, standing: Standing) -> bool:
        """The forecast moves with each series that turns, so a call runs on until it is surely void."""
        if not (now.plan is self.plan or now.plan.is_same_as(self.plan)) or standing.settled_at != self.after:
            return True
        if not self.seat.second and self.owner != now.owner:
            return True
        if self.proposal:
            return self.proposal.reasoned_at < now.began and not self.proposal.shared
        return self.asking is not None and now.holds and self.asking.reasoned_at < now.began

    @property
    def is_unsuspecting(self) -> bool:
        """Its first call is in flight, and nothing else was implicated. It is surveyed when that ends."""
        return self.asking is not None and self.proposal is None and self.bearing is None

    @property
    def needs_news(self) -> bool:
        """Its vote waits only for witnesses, and its next survey has not waited for them yet."""
        return bool(self.is_held and self.holds and self.survey and self.survey.awaits_s and self.survey_at)

    @property
    def abstains(self) -> bool:
        """The reasoner said yes to a rollback, although the replica's own survey names another cause."""
        return bool(self.proposal and self.proposal.act and self.bearing is not None)
