"""Ladders: kinds that follow one another by `after`, each once the one before did not help.

A ladder's progress on a target is just the trials of its steps that the target still keeps. A kept trial
stops its step from being taken again, and admits the next if it did not help (`Standings`). An *episode*
ends by dropping them.
"""

from galewatch.gate.arbiter.cases import Cases
from galewatch.gate.arbiter.outline import Outline
from galewatch.gate.arbiter.plans import Plans
from galewatch.gate.arbiter.targets import Targets, Trial
from galewatch.policy.items import WHOLE, overlap
from galewatch.policy.world import Need


class Ladders:
    def __init__(self, outline: Outline, targets: Targets, cases: Cases, plans: Plans) -> None:
        self._outline, self._targets, self._cases, self._plans = outline, targets, cases, plans

    def is_in_episode(self, trial: Trial, target: str, earlier: list[Trial], trials: list[Trial]) -> bool:
        """For a step that has been judged. `earlier` are those before it that are kept, of all `trials`."""
        need, first_steps = Need(trial.kind, target), self._outline.first_steps
        if after := self._outline.policy.actions[trial.kind].after:
            return any(one.kind == after and overlap(one.item, trial.item) for one in earlier)
        if self._cases[need].level.lasts_after(trial.item, trial.began):
            return True
        awaited = [
            (one.kind, one.item) for one in trials if one.outcome is None and trial.shadow >= one.shadow
        ]
        if (act := self._targets[self._outline.key_of(need)].unfinished) and act.state != "pending":
            awaited.append((act.kind, act.item))
        return any(
            first_steps.get(kind) == trial.kind and overlap(item, trial.item) for kind, item in awaited
        )

    def goes_on_after(self, trial: Trial, target: str) -> bool:
        """Whether a next step has followed it, or is needed. A shadow remedies nothing, so it is neither."""
        if (kind := self._outline.next_steps.get(trial.kind)) is None:
            return False
        state = self._targets[self._outline.key_of(need := Need(kind, target))]
        if (act := state.unfinished) and act.kind == kind and overlap(act.item, trial.item):
            return True
        taken = {one.item: one for one in state.trials if one.kind == kind and not one.shadow}
        level = self._cases[need].level
        for one in (
            one for one in taken.values() if one.number > trial.number and overlap(one.item, trial.item)
        ):
            # A step with a symptom of its own may cure only that, and then pages for nothing.
            if one.outcome is None or (one.outcome != "helped" and level.lasts_after(one.item, one.began)):
                return True
        items = level.named if kind in self._outline.sources else [WHOLE]
        is_needed = any(
            level.of(one).symptoms and one not in taken and overlap(one, trial.item) for one in items
        )
        if not is_needed or level.look_alike or self._targets.is_shadow(need):
            return False
        if not level.notices:
            return True
        planned = self._plans.plan(need, self._targets.standing_for(need), level.notices)
        return planned is not None and not planned.look_alike  # A rollback also needs a deploy to revert.
