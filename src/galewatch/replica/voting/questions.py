"""What a call asks the reasoner, and the proposal that its conclusion makes."""

from msgspec.structs import replace

from galewatch.evidence.premises import Standing
from galewatch.gate.records import Proposal
from galewatch.gate.state.roster import replica_name
from galewatch.replica.beliefs.beliefs import Beliefs
from galewatch.replica.beliefs.outcomes import Outcomes
from galewatch.replica.causes.survey import Survey
from galewatch.replica.lineage import Belief, Recent
from galewatch.replica.reasoner import Conclusion, Question
from galewatch.replica.voting import turns
from galewatch.replica.voting.stance import Stance


class Questions:
    def __init__(self, zone: int) -> None:
        self._zone, self._count, self.outcomes = zone, 0, Outcomes()

    def pose(
        self,
        beliefs: Beliefs,
        known: list[Belief],
        stance: Stance,
        survey: Survey,
        prefix: int,
        time: float,
        standing: Standing | None,
        outlook: turns.Outlook,
    ) -> Question:
        """Asks about what is `known`. Given the target's `standing`, it adds recent values and what earlier
        actions achieved."""
        (need, second), world = stance.seat, beliefs.world
        readings: tuple[Recent, ...] = ()
        if standing is not None:
            readings, stance.sampled_at = beliefs.recent(need)
            known += self.outcomes.beliefs(need, standing, time)
        has_voted = stance.proposal is not None and stance.proposal.round >= outlook.asked.round
        if not outlook.is_ahead:
            stance.wanted_since = min(stance.wanted_since, time - outlook.asked_s)
        self._count += 1
        return Question(
            replica_name(second or world.owner(need), self._zone),
            stance.seat,
            world.policy.actions[need.kind],
            stance.plan.params,
            known,
            prefix,
            time,
            self._count,
            suspects=survey.suspects,
            readings=readings,
            extra=turns.extra(need, self._zone, bool(second), outlook.asked, has_voted),
            is_ahead=outlook.is_ahead,
            wanted_for_s=max(0.0, time - stance.wanted_since),
        )


def proposal_of(beliefs: Beliefs, stance: Stance, question: Question, conclusion: Conclusion) -> Proposal:
    return Proposal(
        need=question.need,
        call=f"{question.reasoned_at}.{question.number}",
        act=conclusion.act,
        params=conclusion.params,
        reasoned_at=question.reasoned_at,
        began=question.began,
        after=stance.after,
        round=0,
        summary=conclusion.summary,
        trace=conclusion.trace,
        lineage=beliefs.weigher.reasons(question.beliefs),
        cause=conclusion.cause,
    )


def reuse(beliefs: Beliefs, stance: Stance, survey: Survey, finding: Proposal) -> Proposal:
    """Another need's no, with this one's own lineage."""
    lineage = beliefs.weigher.reasons(beliefs.about(stance.seat.need) + survey.beliefs)
    return replace(finding, shared=True, params=stance.plan.params, trace=[], lineage=lineage)
