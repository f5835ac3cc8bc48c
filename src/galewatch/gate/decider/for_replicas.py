"""Works out what the replicas must hear of a decider's targets and cases."""

from collections.abc import Iterable, Mapping

from galewatch.evidence.premises import Plan, Standing
from galewatch.gate.decider.standings import Standings
from galewatch.gate.support import Mood
from galewatch.gate.view_changes import CaseQuestion
from galewatch.policy.world import Need

_UNASKED = CaseQuestion(Need("", ""))


def standings_of(
    keys: Iterable[str], targets: Standings
) -> tuple[dict[str, Standing], dict[str, dict[str, Standing]]]:
    """Returns `ViewChanges.standings` and `ViewChanges.shadow_standings` for these targets."""
    standings = {key: targets.standing(key) for key in sorted(keys)}
    return standings, {key: shadows for key in standings if (shadows := targets.shadow_standings(key))}


class Questions:
    """Joins what the decider knows of each case with what the shard has said of its poll."""

    def __init__(self) -> None:
        self._asked: dict[Need, CaseQuestion] = {}
        """The questions that say anything."""

    def follow(
        self,
        slots: Mapping[Need, tuple[bool, bool]],
        polls: Mapping[Need, tuple[int, Mood]],
        plans: Mapping[Need, Plan],
    ) -> list[CaseQuestion]:
        """Returns the questions that these changes bear on.

        `slots` says whether each is open and whether it is parked. `plans` has at least those that changed.
        """
        asked, questions = self._asked, []
        replanned = (need for need, plan in plans.items() if need in asked and plan != asked[need].rollback)
        for need in sorted({*slots, *polls, *replanned}):
            old = asked.pop(need, _UNASKED)
            is_open, is_parked = slots.get(need) or (old.open, old.parked)
            number, mood = polls.get(need) or (old.round, old.mood)
            plan = plans.get(need, old.rollback) if is_open else None
            questions.append(question := CaseQuestion(need, is_open, number, mood, is_parked, plan))
            if question.says_anything:
                asked[need] = question
        return questions
