"""What people's orders mean for a decider's targets.

The commons judges the orders that bind the whole fleet, and sends the controls as they then are. An order
about one action is judged here: it takes effect whole, or raises and changes nothing.
"""

from operator import attrgetter

from msgspec.structs import replace

from galewatch.errors import FORBIDDEN, Refusal
from galewatch.evidence.premises import AGENT
from galewatch.gate import records
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.effects import OTHER_CAUSE
from galewatch.gate.decider.endings import SYMPTOM_GONE, Endings
from galewatch.gate.decider.lifecycle import Lifecycle
from galewatch.gate.decider.rules import SITE_RULE, STOP_RULE
from galewatch.gate.decider.target_state import TargetState
from galewatch.gate.state.actions import ActionRecord, number_of
from galewatch.gate.state.clock import Moment
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.memory import OrderAnswer
from galewatch.gate.state.scopes import surely_in_scope
from galewatch.packed_dict import items_in_use
from galewatch.policy.schema import Target
from galewatch.policy.world import split_key


class Orders(Component):
    def __init__(self, context: Context, lifecycle: Lifecycle, endings: Endings) -> None:
        super().__init__(context)
        self._lifecycle, self._endings = lifecycle, endings

    # The controls

    def follow_controls(self, before: Controls) -> bool:
        """Makes due whatever a change of the controls may bear on, and returns whether any kind may have
        entered or left shadow mode. It runs no rule."""
        controls = self._controls
        if before.stops != controls.stops:
            self._stir_actions()
            self._cases.due |= self._cases.open
            self._cases.wake_blocked_by(STOP_RULE)
        if (before.sites, before.kubeconfig_sites) != (controls.sites, controls.kubeconfig_sites):
            self._stir_actions()
        if has_other_modes := _read_modes(before) != _read_modes(controls):
            self._cases.wake_blocked_by(SITE_RULE)
            self._follow_modes(before)
        return bool(has_other_modes)

    def doubt_all(self, cause: str) -> None:
        """Begins a generation. The log may have lost the claim of any unfinished action."""
        for act in list(self._targets.live.values()):
            self._lifecycle.doubt(act, cause)

    def _stir_actions(self) -> None:
        self._targets.changed.update(act.key for act in self._targets.live.values())

    def _follow_modes(self, before: Controls) -> None:
        """When a kind leaves shadow mode, what it only pretended to do must not keep it from doing it."""
        targets, controls, by_sites = self._targets, self._controls, dict[tuple[str, str], set[str]]()

        def changed_kinds(target: str) -> set[str]:
            if (sites := (before.site_of(target), controls.site_of(target))) not in by_sites:
                by_sites[sites] = {
                    kind
                    for kind in self._actions
                    if _way_of(before, kind, target) != _way_of(controls, kind, target)
                }
            return by_sites[sites]

        targets.changed.update(
            act.key for act in targets.live.values() if act.kind in changed_kinds(act.target)
        )
        for need, case in self._cases.by_need.items():
            if (kinds := changed_kinds(need.target)) and (need.kind in kinds or case.blocker == OTHER_CAUSE):
                self._cases.due.add(need)
        for key, state in targets.states.items():
            if not (kinds := changed_kinds(target := split_key(key)[1])):
                continue
            if state.may_have_shadows:
                targets.changed.add(key)
            real = {kind for kind in kinds if controls.mode(kind, target) != "shadow"}
            if real and (left := self._without_shadows(state, real)) != state:
                targets.put(key, replace(left, settled_at=self._clock.position))

    def _without_shadows(self, state: TargetState, kinds: set[str]) -> TargetState:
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

    # Orders about one action. Each returns None if this decider has no action that the order applies to.

    def subject_of(self, action: str) -> tuple[Target, str] | None:
        if act := self._targets.live.get(action):
            return act.of, act.target
        for key, state in items_in_use(self._targets.states):
            effects = (id_ for one in state.in_force.values() for id_ in (one.action, one.half_undone))
            if action in (*effects, *(departure.action for departure in state.departures)):
                return split_key(key)
        return None

    def approve(self, order: records.Approve) -> OrderAnswer | None:
        if (act := self._targets.live.get(order.action)) is None:
            return None
        is_listed = act.target in self._summary.targets[act.of]
        labels = self._summary.fleet.labels_of(act.of, act.target) if is_listed else None
        may_operate = not order.only_if_awaited or surely_in_scope(order.operates_on, labels)
        if act.approve_by is None and not may_operate:
            cause = f"action {order.action!r} does not await approval"
            raise Refusal(FORBIDDEN, f"{cause}, and the token {order.author!r} may rule on no other")
        if not order.approved:
            self._lifecycle.decline(act, order.author, f"{order.author} cancelled it{_because(order)}")
        elif act.state == "pending":
            note, time = f"approved by {order.author}{_because(order)}", self._clock.time
            self._targets.put_act(replace(act, approved=True, approve_by=None, note=note, waiting_since=time))
        else:
            raise Refusal("conflict", f"action {order.action!r} is not pending")
        self._targets.changed.add(act.key)
        return OrderAnswer()

    def resolve(self, order: records.Resolve) -> OrderAnswer | None:
        """A person has looked at the target: the action took its whole effect, or has left none."""
        targets = self._targets
        if act := targets.live.get(order.action):
            if not _may_never_end(act):
                return None
            note = f"resolved by {order.author}{_because(order)}"
            self._endings.end(act, order.state, "all" if order.state == "done" else "none", note)
            targets.put(act.key, targets[act.key].resolved(act.id, order.state == "failed"))
            return OrderAnswer()
        if targets.forget_departure(order.action):
            return OrderAnswer()
        for key, state in items_in_use(targets.states):
            for name in state.in_force:
                if resolved := self._with_effect_resolved(state, name, order):
                    targets.put(key, resolved)
                    if order.state == "done":
                        self._end_retry(key, order)
                    return OrderAnswer()
        return None

    def _end_retry(self, key: str, order: records.Resolve) -> None:
        """A retry was asked of a failure, and there is none now. One that has started runs its course."""
        targets, number = self._targets, number_of(order.action)
        if not (retry := next((one for one in targets[key].retried if one.number == number), None)):
            return
        if (act := targets[key].unfinished) and (act.kind, act.item) == (retry.kind, retry.item):
            if act.started or act.by != AGENT:
                return
            note = f"{order.author} resolved {order.action} as done, so it needs no retry"
            if act.state == "pending":
                self._endings.end(act, "cancelled", "none", note)
            elif act.abort in ("", SYMPTOM_GONE):  # If this attempt never ran, no other follows.
                targets.put_act(replace(act, abort=note))
                targets.changed.add(key)
        others = tuple(other for other in targets[key].retried if other != retry)
        targets.put(key, replace(targets[key], retried=others))

    def _with_effect_resolved(
        self, state: TargetState, name: str, order: records.Resolve
    ) -> TargetState | None:
        """Returns None unless the order settles something about the effect of that name."""
        effect, is_done = state.in_force[name], order.state == "done"
        # A drain with no undo is in force once it is finished, and over if it is resolved when whole.
        lasts = effect.kind(name) in (self._summary.lasting if effect.half_done else self._summary.undos)
        is_of_undo = bool(effect.half_undone) and effect.half_undone == order.action
        is_open = effect.half_done or effect.half_undone or not lasts
        if not (is_of_undo or (effect.action == order.action and is_open)):
            return None
        in_force = {other: kept for other, kept in state.in_force.items() if other != name}
        if is_of_undo:
            if not is_done:
                in_force[name] = replace(effect, half_undone="")
        elif lasts and is_done:
            in_force[name] = replace(effect, half_done=False, half_undone="", over=None)
        elif effect.over:
            in_force[name] = effect.over
        if (rollback := effect.rollback) and is_done:
            earliest = min(rollback.earliest, rollback.time)  # A person finished it since then.
            state = state.rolled_back(rollback._replace(time=self._clock.time, earliest=earliest))
        state = _with_step_resolved(state, number_of(order.action), self._clock.now if is_done else None)
        state = state.resolved(order.action, left_nothing=not is_done)
        return replace(state, in_force=in_force, settled_at=self._clock.position)


_read_modes = attrgetter("modes", "settings", "named_actuators", "sites", "kubeconfig_sites")
"""Reads all that says whether and where an action would be carried out."""


def _way_of(controls: Controls, kind: str, target: str) -> tuple[object, ...]:
    return controls.modes.get(kind), controls.mode(kind, target), controls.actuator_for(kind, target)


def _with_step_resolved(state: TargetState, number: int, finished: Moment | None) -> TargetState:
    """An interrupted step settles from when a person finished it. If it left no effect, it is taken again."""
    outcome_checks = []
    for check in state.outcome_checks:
        if check.number != number or not check.was_interrupted:
            outcome_checks.append(check)
        elif finished:
            outcome_checks.append(replace(check, ended=finished, outcome=None, is_cut_short=False))
    return replace(state, outcome_checks=tuple(outcome_checks))


def _may_never_end(act: ActionRecord) -> bool:
    return act.state == "unknown" or (act.state == "claimed" and bool(act.abort))


def _because(order: records.Order) -> str:
    return f": {order.reason}" if order.reason else ""
