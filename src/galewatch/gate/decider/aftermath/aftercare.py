"""What becomes of a target once its action has finished: budgets come back, and failure is never silent."""

from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import FIRING
from galewatch.evidence.premises import AGENT
from galewatch.gate.decider.aftermath.expiry import RETURN_AWAITED_S
from galewatch.gate.decider.aftermath.outcome_checks import no_better
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.effects import OTHER_CAUSE, came_back
from galewatch.gate.decider.target_state import ActiveEffect, TargetState, Undone
from galewatch.gate.need_status import QUIET
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.timers import NEVER
from galewatch.policy.items import WHOLE, Item
from galewatch.policy.schema import Budget, HoldDown, Rate
from galewatch.policy.world import Need, split_key

SHOULD_HELP_IN_S = 60.0
SHOULD_SETTLE_IN_S = 60.0
WATCHED_S = 900.0
REMEMBERED_S_MIN = 3600.0
"""So that a rule which an edit adds has a past to count."""


class Aftercare(Component):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        rules = self._summary.rules.values()
        self._remembered_s = max(
            [
                REMEMBERED_S_MIN,
                *(rule.seconds for rule in rules if isinstance(rule, HoldDown)),
                *(rule.per_s for rule in rules if isinstance(rule, Rate)),
                *(rule.within_s or 0 for rule in rules if isinstance(rule, Budget)),
            ]
        )

    def review(self, key: str) -> tuple[list[PageRequest], float]:
        """Returns what a person should hear of the target, and when to look again."""
        state = self._targets[key]
        if not (state.has_aftermath or state.undone):
            return [], NEVER
        target = split_key(key)[1]
        time, wake_at, in_force, past = self._clock.time, NEVER, {}, []
        if state.rollbacks and target not in self._summary.targets["service"]:
            wake_at = state.rollbacks[-1][0].time + RETURN_AWAITED_S
            if time >= wake_at:
                state, wake_at = replace(state, rollbacks=()), NEVER
                self._targets.put(key, state)
        for name, held in state.in_force.items():
            if not self._is_spent(held.kind(name), target, held):
                in_force[name] = held
        for taken in state.past:
            left_s = self._clock.left_s(taken.finished, self._remembered_s) if taken.finished else NEVER
            if left_s >= 0:
                past.append(taken)
                wake_at = min(wake_at, time + left_s)
        if len(in_force) < len(state.in_force) or len(past) < len(state.past):
            self._targets.put(key, replace(state, in_force=in_force, past=tuple(past)))
        causes: list[PageRequest] = []
        if in_force:
            self._wake_undos(target, in_force)
            causes, page_at = self._unknowns(target, in_force)
            causes, wake_at = causes + self._bypassed(target, in_force), min(wake_at, page_at)
        for undone in self._still_undone(key) if state.undone else ():
            # A person who has repaired the target may undo the action before the samples show it.
            if time < undone.time + SHOULD_HELP_IN_S:
                wake_at = min(wake_at, undone.time + SHOULD_HELP_IN_S)
            else:
                summary = f"{undone.kind} of {target} was undone, and its symptom lasts: {undone.note}"
                causes.append(
                    PageRequest(PageKey("reverted", undone.kind, target), summary, {"target": target})
                )
        for name, (finished, until) in self._remedies(target, state, in_force).items():
            effect = in_force.get(name)
            kind, item = (effect.kind(name), effect.item) if effect else (name, WHOLE)
            status = self._cases.status(kind, target).of(item)
            if not (status.persists if status.notices else status.symptoms or status.shows is FIRING):
                continue
            if self._has_a_outcome_check(state, kind, item, effect):
                continue
            due_at = finished + self._actions[kind].settling_s
            wake_at = min(wake_at, until if time >= due_at else due_at)
            if time >= due_at:
                causes.append(no_better(Need(kind, target), f"{kind} of {target} did not help"))
        return causes, wake_at

    def _wake_undos(self, target: str, in_force: dict[str, ActiveEffect]) -> None:
        """One that waits for another symptom depends on other statuses than its own."""
        for name, effect in in_force.items():
            undo = self._summary.undos.get(effect.kind(name))
            if undo and self._cases[need := Need(undo, target)].blocker == OTHER_CAUSE:
                self._cases.due.add(need)

    def _has_a_outcome_check(
        self, state: TargetState, kind: str, item: Item, effect: ActiveEffect | None
    ) -> bool:
        """Whether its outcome check pages for it. A step may be in force with no episode."""
        if any(check.step and (check.kind, check.item) == (kind, item) for check in state.outcome_checks):
            return True
        is_judged = kind in self._summary.closely_judged and kind not in self._summary.steps
        return is_judged and (effect is None or effect.by == AGENT)

    def _bypassed(self, target: str, in_force: dict[str, ActiveEffect]) -> list[PageRequest]:
        """The agent takes no action twice while it is in force, so only a person can restore its effect."""
        return [
            PageRequest(
                PageKey("back in service", kind),
                f"{target} needs {kind}, which counts as in force, but another action's undo has lifted it."
                f" To take it again, run `galewatch act {kind} {target}`",
                {"action": effect.action, "target": target},
            )
            for name, effect in in_force.items()
            if effect.is_bypassed and not effect.shadow
            if self._cases[Need(kind := effect.kind(name), target)].status.of(effect.item).symptoms
        ]

    def _still_undone(self, key: str) -> tuple[Undone, ...]:
        state, target = self._targets[key], split_key(key)[1]
        undone = tuple(
            undoing
            for undoing in state.undone
            if undoing.kind + undoing.item not in state.in_force
            and not self._cases.status(undoing.kind, target).of(undoing.item).has_gone
        )
        if len(undone) < len(state.undone):
            self._targets.put(key, replace(state, undone=undone))
        return undone

    def _remedies(
        self, target: str, state: TargetState, in_force: dict[str, ActiveEffect]
    ) -> dict[str, tuple[float, float]]:
        """Each action that should have ended its symptom: when it finished, and until when it is watched."""
        found = {
            name: (effect.first_finished or effect.finished, NEVER)
            for name, effect in in_force.items()
            if not (effect.shadow or effect.half_done) and self._should_cure(effect.kind(name), effect)
        }
        if not (rollbacks := tuple([rollback for rollback, pretended in state.rollbacks if not pretended])):
            return found
        for kind in dict.fromkeys([*found, *[past.kind for past in state.past if not past.shadow]]):
            action, rollback = self._actions.get(kind), rollbacks[-1]
            status = self._cases.status(kind, target)
            if action and action.reverts_deploy_within_s and status.notices and status.persists:
                # While it settles, only a timer depends on whose errors they are.
                finished = found[kind][0] if kind in found else rollback.time
                has_settled, need = self._clock.time >= finished + action.settling_s, Need(kind, target)
                if (
                    has_settled
                    and self._plans.release(need, status.notices, rollbacks).position != rollback.position
                ):
                    found.pop(kind, None)  # The errors are the next deploy's.
                elif self._clock.time < rollback.time + WATCHED_S:
                    # A notice of the restored version resets the errors, and so may hide them a while.
                    found.setdefault(kind, (rollback.time, rollback.time + WATCHED_S))
        return found

    def _should_cure(self, kind: str, effect: ActiveEffect) -> bool:
        """A kind with an undo need only contain its symptom, unless the agent took it as a step."""
        return kind not in self._summary.undos or (kind in self._summary.steps and effect.by == AGENT)

    def _unknowns(self, target: str, in_force: dict[str, ActiveEffect]) -> tuple[list[PageRequest], float]:
        """Pages for the agent's actions whose target's state is unknown, and when the next one is due."""
        causes, wake_at = [], NEVER
        for name, effect in in_force.items():
            if effect.by != AGENT or effect.shadow:
                continue
            kind = effect.kind(name)
            own = self._cases.status(kind, target).of(effect.item)
            undos = self._cases.status(self._summary.undos.get(kind, kind), target).of(effect.item)
            page_at = min(own.unsettled_since, undos.unsettled_since) + SHOULD_SETTLE_IN_S
            details = {"action": effect.action, "target": target}
            if (
                own.is_silent
                or undos.is_silent
                or (effect.item and self._is_stranded(Need(kind, target), effect))
            ):
                summary = (
                    f"{target} has stopped reporting since its {kind}, so the agent cannot tell if it is"
                    " well. If an alert has resolved, send `up` and one ordinary metric of its subject"
                )
                causes.append(PageRequest(PageKey("silent under", kind), summary, details))
            elif self._clock.time >= page_at:
                summary = (
                    f"{target} is under {kind}, and the agent cannot tell if it is well: since an edit, a"
                    " deploy, a retraction or a gap, its samples have made no whole run that fires or clears."
                    " Or they are a recording rule's, for which no `up` can vouch"
                )
                causes.append(PageRequest(PageKey("unsettled under", kind), summary, details))
            else:
                wake_at = min(wake_at, page_at)
        return causes, wake_at

    def _is_stranded(self, need: Need, effect: ActiveEffect) -> bool:
        """Whether it awaits an undo for an item that has no series left."""
        undo = self._summary.undos.get(need.kind)
        if not (undo and self._summary.knows(need)):
            return False
        return effect.item not in self._cases[Need(undo, need.target)].status.items

    def _is_spent(self, kind: str, target: str, effect: ActiveEffect) -> bool:
        """An action with no undo counts until its symptom has gone. A half-done one must be resolved.

        A person's drain or throttle needs no symptom, so it counts for as long as an undo could lift it.
        """
        if (
            effect.by != AGENT
            and kind in self._summary.waiting_undos
            and not (effect.is_bypassed or effect.shadow)
        ):
            return False
        return (
            kind not in self._summary.undos
            and not effect.half_done
            and self._cases.status(kind, target).of(effect.item).has_gone
            and not self._may_be_down(Need(kind, target), effect)
        )

    def _may_be_down(self, need: Need, effect: ActiveEffect) -> bool:
        """Whether a drained host's symptom went only with its failing instances, as it does if it is dead."""
        status, inventory_summary = self._cases[need].status, self._summary
        heard = status.leavers_heard
        if heard == QUIET.leavers_heard or (effect.item and status.of(effect.item).left_at == NEVER):
            return False
        return any(
            not came_back(heard, effect, drain, inventory_summary.policy.actions[need.kind].settling_s)
            for name, drain in self._targets[inventory_summary.key_of(need)].in_force.items()
            if drain.kind(name) in inventory_summary.taking_out
            and drain.kind(name) in inventory_summary.undos
        )
