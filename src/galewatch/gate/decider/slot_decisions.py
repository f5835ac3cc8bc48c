"""Opens the agent's slots, and writes each one's decision with its premises and votes."""

from collections.abc import Sequence

from galewatch.gate.decider.ballots import Ballots
from galewatch.gate.decider.cases import Case
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.grounds import Grounds
from galewatch.gate.decisions import UNNUMBERED, Ordered, Outcome
from galewatch.gate.state.sequence import DecisionSequence, Slot
from galewatch.gate.support import ReplicaVote
from galewatch.policy.world import Need

CAUSE = "cause"
"""The rule of a decision that puts a deploy's errors down to something else."""


class SlotDecisions(Component):
    def __init__(self, context: Context, sequence: DecisionSequence) -> None:
        super().__init__(context)
        self._sequence, self._ballots, self._rule_names = (
            sequence,
            Ballots(context),
            list(self._summary.rules),
        )

    def open_slot(self, need: Need) -> Slot:
        return self._sequence.open_slot(self._summary.owner(need), need)

    def close(
        self,
        need: Need,
        case: Case,
        outcome: Outcome,
        reason: str,
        grounds: Grounds | None = None,
        supporters: Sequence[ReplicaVote] = (),
        action: Ordered | None = None,
        rule: str | None = None,
        number: int = UNNUMBERED,
    ) -> None:
        tally = case.status.tally
        votes = tally.ayes + tally.noes if tally else ()
        others = [vote for vote in votes if vote not in supporters] if len(votes) > len(supporters) else ()
        self._sequence.close(
            case.slot or self.open_slot(need),
            need,
            outcome,
            reason,
            action=action,
            number=number,
            rule=rule,
            premises=self._cited(grounds) if grounds else (),
            rules_passed=self._rule_names if action else (),
            supporters=self._ballots.voters(supporters),
            others=self._ballots.voters(others) if others else (),
            cause=tally.culprit if tally and rule == CAUSE else None,
        )

    def _cited(self, grounds: Grounds) -> list[dict[str, str | int]]:
        (kind, target), planned = grounds.need, grounds.plan
        premises: list[dict[str, str | int]] = [
            {"condition": premise.condition, "subject": target, "state": premise.state, "since": since}
            for premise, since in zip(self._actions[kind].when, grounds.symptoms.since, strict=True)
        ]
        for name, number in grounds.symptoms.overrides:
            for premise in premises:
                if name in self._summary.policy.members(str(premise["condition"])):
                    premise[f"override of {name}"] = number
        if planned.deploy:
            premises.append(
                {"deploy": str(planned.params["from"]), "subject": target, "since": planned.deploy}
            )
        return premises
