"""Follows the changes of a target's modes, which an order or a new label may bring. It runs no rule.

Invariant: when a kind leaves shadow mode, what it only pretended to do does not keep it from doing it.
"""

from collections.abc import Mapping
from operator import attrgetter

from msgspec.structs import replace

from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.effects import OTHER_CAUSE
from galewatch.gate.decider.failures import FailureReports
from galewatch.gate.decider.rules import SITE_RULE
from galewatch.gate.decider.target_state import TargetState
from galewatch.gate.state.controls import Controls
from galewatch.policy.schema import Target
from galewatch.policy.world import Need, split_key, target_key

_read_modes = attrgetter(
    "modes", "mode_selectors", "settings", "named_actuators", "sites", "kubeconfig_sites"
)
"""Reads all that says whether and where an action would be carried out."""


class ModeChanges(Component):
    def __init__(self, context: Context, failures: FailureReports) -> None:
        super().__init__(context)
        self._failures = failures

    def follow_controls(self, before: Controls) -> None:
        targets, controls = self._targets, self._controls
        if _read_modes(before) == _read_modes(controls):
            return
        self._cases.wake_blocked_by(SITE_RULE)
        self._failures.review_all()
        has_selectors, known = before.mode_selectors or controls.mode_selectors, dict[object, set[str]]()

        def changed_kinds(of: Target, target: str) -> set[str]:
            alike = (of, target) if has_selectors else (of, before.site_of(target), controls.site_of(target))
            if alike not in known:
                labels = self._summary.fleet.labels_of(of, target)
                known[alike] = self._changed_kinds(of, target, before, labels, labels)
            return known[alike]

        for need, case in self._cases.by_need.items():
            action = self._actions.get(need.kind)
            kinds = changed_kinds(action.target, need.target) if action else ()
            if kinds and (need.kind in kinds or case.blocker == OTHER_CAUSE):
                self._cases.due.add(need)
        for key in targets.states:
            self._follow_target(key, changed_kinds(*split_key(key)))

    def follow_labels(self) -> None:
        """Call it once the fleet's summary has followed a change."""
        controls, fleet = self._controls, self._summary.fleet
        for (of, target), former in fleet.followed.relabelled.items() if controls.mode_selectors else ():
            if former is None:
                continue
            labels = former.labels(target), fleet.labels_of(of, target)
            if kinds := self._changed_kinds(of, target, controls, *labels):
                self._cases.stir(self._summary.kinds_on[of], target)
                self._failures.due.update(Need(kind, target) for kind in kinds)
                self._follow_target(target_key(of, target), kinds)

    def _changed_kinds(
        self, of: Target, target: str, before: Controls, old: Mapping[str, str], new: Mapping[str, str]
    ) -> set[str]:
        """Returns the kinds whose orders or actuators have changed for a target, and the steps after them.
        `old` and `new` are its labels."""
        return self._with_later_steps(
            {
                kind
                for kind in self._summary.kinds_on[of]
                if _way_of(before, kind, target, old) != _way_of(self._controls, kind, target, new)
            }
        )

    def _with_later_steps(self, kinds: set[str]) -> set[str]:
        steps_before = self._summary.policy.steps_before
        return kinds and kinds | {
            kind for kind in self._summary.steps if kinds.intersection(steps_before(kind))
        }

    def _follow_target(self, key: str, kinds: set[str]) -> None:
        targets, target = self._targets, split_key(key)[1]
        if not kinds or (state := targets.states.get(key)) is None:
            return
        act = state.unfinished
        if state.may_have_shadows or (act and act.kind in kinds) or any(c.step for c in state.outcome_checks):
            targets.changed.add(key)
        needs = (Need(kind, target) for kind in kinds)
        real = {
            need.kind
            for need in needs
            if targets.mode(need) != "shadow" and not targets.follows_a_shadow(need)
        }
        if real and (left := self._without_shadows(state, real)) != state:
            targets.put(key, replace(left, settled_at=self._clock.position))

    def _without_shadows(self, state: TargetState, kinds: set[str]) -> TargetState:
        """Forgets the shadows of these kinds, and of the steps that rested on those."""
        climbed = {check.kind for check in state.outcome_checks if check.shadow and check.kind in kinds}
        kinds = kinds | self._with_later_steps(climbed)
        in_force = {
            kind + effect.item: replace(effect, undo_pretended=False)
            if self._summary.undos.get(kind) in kinds
            else effect
            for kind, effect in state.active_effects()
            if not (effect.shadow and kind in kinds)
        }
        return replace(
            state,
            in_force=in_force,
            past=tuple(past for past in state.past if not (past.shadow and past.kind in kinds)),
            rollbacks=tuple(pair for pair in state.rollbacks if pair[1] not in kinds),
            outcome_checks=tuple(
                check for check in state.outcome_checks if not (check.shadow and check.kind in kinds)
            ),
        )


def _way_of(controls: Controls, kind: str, target: str, labels: Mapping[str, str]) -> tuple[object, ...]:
    selected = controls.selected_mode(kind, labels)
    order = selected or controls.modes.get(kind)
    return order, controls.mode(kind, target, selected), controls.actuator_for(kind, target)
