"""Ladders: kinds that follow one another by `after`, each once the one before did not help.

A ladder's progress on a target is the outcome checks of its steps that the target still keeps. Each has a
`LadderStep`, which ties it to an *episode* whatever the policy becomes. A kept outcome check stops its kind
from being taken again, and may admit the next (`Standings.admits_a_step`). An episode ends by dropping its
outcome checks.

Invariant: while an episode's symptom lasts, a step is under way, settling or needed, or a person is paged.
"""

from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.rules import Rules
from galewatch.gate.decider.target_state import LadderStep, OutcomeCheck
from galewatch.policy.items import WHOLE, Item, overlap
from galewatch.policy.world import Need


class Ladders(Component):
    def __init__(self, context: Context, rules: Rules) -> None:
        super().__init__(context)
        self._rules = rules

    def is_in_episode(
        self,
        outcome_check: OutcomeCheck,
        step: LadderStep,
        target: str,
        earlier: list[OutcomeCheck],
        outcome_checks: list[OutcomeCheck],
    ) -> bool:
        """For a step that has been judged. `earlier` are those before it that are kept, of all
        `outcome_checks`."""
        need = Need(outcome_check.kind, target)
        if step.after:
            return any(
                check.step and check.kind == step.after and overlap(check.item, outcome_check.item)
                for check in earlier
            )
        if self._cases[need].status.lasts_after(outcome_check.item, outcome_check.began):
            return True
        awaited = [
            (check.step, check.item)
            for check in outcome_checks
            if check.outcome is None and outcome_check.shadow >= check.shadow
        ]
        state = self._targets[self._summary.key_of(need)]
        if (act := state.unfinished) and act.state != "pending":
            awaited.append((state.past[-1].step, act.item))
        return any(
            awaited_step and awaited_step.first == outcome_check.kind and overlap(item, outcome_check.item)
            for awaited_step, item in awaited
        )

    def why_it_ends(self, outcome_check: OutcomeCheck, target: str) -> str | None:
        """For a judged step whose symptom lasts: what to page, unless the ladder goes on."""
        what, state = (
            f"{outcome_check.kind} of {target}",
            self._targets[self._summary.key_of(Need(outcome_check.kind, target))],
        )
        if outcome_check.outcome == "helped":  # After a later step, the one before it pages.
            return (
                None
                if outcome_check.step and outcome_check.step.after
                else f"{what} helped, but its symptom is back"
            )
        if state.is_retried(outcome_check.kind, outcome_check.item):
            if self._is_taken_again(outcome_check, target):
                return None
        elif self._goes_on_after(outcome_check, target):
            return None
        if halt := self._targets.halt(state, outcome_check):
            return f"The agent takes no step after {what}, because {halt}"
        if outcome_check.outcome == "unknown":
            return f"The agent cannot tell whether {what} helped, so it takes no further step"
        return f"{what} did not help"

    def _is_taken_again(self, outcome_check: OutcomeCheck, target: str) -> bool:
        """Tells whether a retry that a person has asked for is under way, or is needed."""
        need, item = Need(outcome_check.kind, target), outcome_check.item
        act = self._targets[self._summary.key_of(need)].unfinished
        if act and act.kind == need.kind and overlap(act.item, item):
            return True
        status = self._cases[need].status
        if not status.of(item).symptoms or status.look_alike or self._targets.is_shadow(need):
            return False
        planned = self._plans.plan(need, self._targets.standing_for(need, item), status.notices)
        return planned is not None and not planned.look_alike and not self._rules.is_held_back(need, item)

    def _goes_on_after(self, outcome_check: OutcomeCheck, target: str) -> bool:
        """Whether a next step has followed it, or is needed. A shadow remedies nothing, so it is neither."""
        if (kind := self._summary.next_steps.get(outcome_check.kind)) is None:
            return False
        state = self._targets[self._summary.key_of(need := Need(kind, target))]
        if (act := state.unfinished) and act.kind == kind and overlap(act.item, outcome_check.item):
            return True
        taken = {
            check.item: check for check in state.outcome_checks if check.kind == kind and not check.shadow
        }
        status = self._cases[need].status
        for check in (
            check
            for check in taken.values()
            if check.number > outcome_check.number and overlap(check.item, outcome_check.item)
        ):
            # A step with a symptom of its own may cure only that, and then pages for nothing.
            if check.outcome is None or (
                check.outcome != "helped" and status.lasts_after(check.item, check.began)
            ):
                return True
        items = status.named if kind in self._summary.sources else [WHOLE]
        is_needed = self._targets.admits_a_step(state, outcome_check) and any(
            status.of(next_item).symptoms and not self._rules.is_held_back(need, next_item)
            for next_item in items
            if next_item not in taken
            and overlap(next_item, outcome_check.item)
            and not self._is_in_force(need, next_item)
        )
        if not is_needed or status.look_alike or self._targets.is_shadow(need):
            return False
        if not status.notices:
            return True
        planned = self._plans.plan(need, self._targets.standing_for(need), status.notices)
        return planned is not None and not planned.look_alike  # A rollback also needs a deploy to revert.

    def _is_in_force(self, need: Need, item: Item) -> bool:
        """By a person, or from an earlier episode. The agent then has nothing to take."""
        effect = self._targets[self._summary.key_of(need)].in_force.get(need.kind + item)
        return need.kind in self._summary.undos and effect is not None and not effect.shadow
