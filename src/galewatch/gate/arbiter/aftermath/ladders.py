"""Ladders: kinds that follow one another by `after`, each once the one before did not help.

A ladder's progress on a target is the trials of its steps that the target still keeps. Each has a `Step`,
which ties it to an *episode* whatever the policy becomes. A kept trial stops its kind from being taken again,
and may admit the next (`Standings.admits_a_step`). An episode ends by dropping its trials.

Invariant: while an episode's symptom lasts, a step is under way, settling or needed, or a person is paged.
"""

from galewatch.gate.arbiter.cases import Cases
from galewatch.gate.arbiter.outline import Outline
from galewatch.gate.arbiter.plans import Plans
from galewatch.gate.arbiter.rules import Rules
from galewatch.gate.arbiter.targets import Step, Targets, Trial
from galewatch.policy.items import WHOLE, Item, overlap
from galewatch.policy.world import Need


class Ladders:
    def __init__(self, outline: Outline, targets: Targets, cases: Cases, plans: Plans, rules: Rules) -> None:
        self._outline, self._targets, self._cases = outline, targets, cases
        self._plans, self._rules = plans, rules

    def is_in_episode(
        self, trial: Trial, step: Step, target: str, earlier: list[Trial], trials: list[Trial]
    ) -> bool:
        """For a step that has been judged. `earlier` are those before it that are kept, of all `trials`."""
        need = Need(trial.kind, target)
        if step.after:
            return any(
                one.step and one.kind == step.after and overlap(one.item, trial.item) for one in earlier
            )
        if self._cases[need].level.lasts_after(trial.item, trial.began):
            return True
        awaited = [
            (one.step, one.item) for one in trials if one.outcome is None and trial.shadow >= one.shadow
        ]
        state = self._targets[self._outline.key_of(need)]
        if (act := state.unfinished) and act.state != "pending":
            awaited.append((state.past[-1].step, act.item))
        return any(its and its.first == trial.kind and overlap(item, trial.item) for its, item in awaited)

    def why_it_ends(self, trial: Trial, target: str) -> str | None:
        """For a judged step whose symptom lasts: what to page, unless the ladder goes on."""
        what, state = (
            f"{trial.kind} of {target}",
            self._targets[self._outline.key_of(Need(trial.kind, target))],
        )
        if trial.outcome == "helped":  # After a later step, the one before it pages.
            return None if trial.step and trial.step.after else f"{what} helped, but its symptom is back"
        if self._goes_on_after(trial, target):
            return None
        if halt := self._targets.halt(state, trial):
            return f"The agent takes no step after {what}, because {halt}"
        if trial.outcome == "unknown":
            return f"The agent cannot tell whether {what} helped, so it takes no further step"
        return f"{what} did not help"

    def _goes_on_after(self, trial: Trial, target: str) -> bool:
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
        is_needed = self._targets.admits_a_step(state, trial) and any(
            level.of(one).symptoms and not self._rules.is_held_back(need, one)
            for one in items
            if one not in taken and overlap(one, trial.item) and not self._is_in_force(need, one)
        )
        if not is_needed or level.look_alike or self._targets.is_shadow(need):
            return False
        if not level.notices:
            return True
        planned = self._plans.plan(need, self._targets.standing_for(need), level.notices)
        return planned is not None and not planned.look_alike  # A rollback also needs a deploy to revert.

    def _is_in_force(self, need: Need, item: Item) -> bool:
        """By a person, or from an earlier episode. The agent then has nothing to take."""
        force = self._targets[self._outline.key_of(need)].in_force.get(need.kind + item)
        return need.kind in self._outline.undos and force is not None and not force.shadow
