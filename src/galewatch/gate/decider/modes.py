"""In which mode an action would be taken on one target. Nothing here changes a state.

A kind's *own* mode is that of the newest order which covers the target. An action is also a shadow if it
undoes one, or if the agent would take it as a step after one.

Invariant: the answer for a real action reads nothing that a shadow has left, so no shadow can change it.
"""

from collections.abc import Mapping

from galewatch.evidence.causes import Excuse
from galewatch.gate.decider.target_state import UNTOUCHED, ActiveEffect, OutcomeCheck, PastAction, TargetState
from galewatch.gate.records import Mode
from galewatch.gate.state.controls import Controls, SelectedMode
from galewatch.policy.items import WHOLE, Item, overlap
from galewatch.policy.world import Need, Needs, split_key


class Modes:
    """Where a method is given no item, it is about the one whose turn it is."""

    def __init__(self, states: dict[str, TargetState], kinds: Needs, controls: Controls) -> None:
        self.states, self._kinds, self._controls = states, kinds, controls
        """By `target_key`."""

    def __getitem__(self, key: str) -> TargetState:
        return self.states.get(key, UNTOUCHED)

    def selected_mode(self, need: Need, item: Item = WHOLE) -> SelectedMode | None:
        """Returns the mode that a selector gives the need, or that it inherits as an undo."""
        controls = self._controls
        if need.kind in controls.mode_selectors and (own := self._selected(need)):
            return own
        inherited = undone.selected if (undone := self._undone(need, item)) else None
        return inherited if inherited and controls.may_inherit(need.kind, inherited) else None

    def _selected(self, need: Need) -> SelectedMode | None:
        """With no labels to match, it knows this only for a target that may have shadows."""
        return self[self._kinds.key_of(need)].selected.get(need.kind)

    def _undone(self, need: Need, item: Item) -> ActiveEffect | None:
        action = self._kinds.policy.actions.get(need.kind)
        if action is None or action.undoes is None:
            return None
        state = self[self._kinds.key_of(need)]
        return state.in_force.get(action.undoes + (item or state.turns.get(need.kind, WHOLE)))

    def mode(self, need: Need, item: Item = WHOLE) -> Mode:
        """Returns the kind's own mode."""
        return self._controls.mode(need.kind, need.target, self.selected_mode(need, item))

    def approval_s(self, need: Need, item: Item) -> float | None:
        """Returns how long the agent's action may wait for approval, or None if it needs none."""
        order = (selected := self.selected_mode(need, item)) or self._controls.modes.get(need.kind)
        is_needed = order and self._controls.mode(need.kind, need.target, selected) == "approve"
        return order.expires_s if order and is_needed else None

    def is_shadow(self, need: Need, item: Item = WHOLE, by_person: bool = False) -> bool:
        """Tells whether the action would only be pretended. A person's own is no step."""
        if self.mode(need, item) == "shadow":
            return True
        if undone := self._undone(need, item):
            return undone.shadow
        return not by_person and self.follows_a_shadow(need, item)

    def follows_a_shadow(self, need: Need, item: Item = WHOLE) -> bool:
        """Tells whether an earlier step is in shadow, and no step from there on has really been taken."""
        if need.kind not in self._kinds.steps:
            return False
        state = self[self._kinds.key_of(need)]
        item = item or state.turns.get(need.kind, WHOLE)
        steps: tuple[OutcomeCheck | PastAction, ...] = *state.outcome_checks, *state.past[-1:]
        taken = {step.kind for step in steps if step.step and not step.shadow and overlap(step.item, item)}
        for kind in self._kinds.policy.steps_before(need.kind):
            if kind in taken:
                return False
            if self.mode(Need(kind, need.target)) == "shadow":
                return True
        return False

    def may_be_shadow(self, kind: str) -> bool:
        """Tells whether it would be one on some target."""
        steps = kind, *self._kinds.policy.steps_before(kind)
        return any("shadow" in self._controls.modes_anywhere(step) for step in steps)

    def is_pretended(self, excuse: Excuse, key: str) -> bool:
        return excuse.follows_a_shadow or self.mode(Need(excuse.kind, split_key(key)[1])) == "shadow"


class LabelledModes(Modes):
    """For one target whose labels are known."""

    def __init__(
        self, states: dict[str, TargetState], kinds: Needs, controls: Controls, labels: Mapping[str, str]
    ) -> None:
        super().__init__(states, kinds, controls)
        self._labels = labels

    def _selected(self, need: Need) -> SelectedMode | None:
        return self._controls.selected_mode(need.kind, self._labels)
