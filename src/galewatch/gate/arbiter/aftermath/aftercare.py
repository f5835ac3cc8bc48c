"""What becomes of a target once its action has finished: budgets come back, and failure is never silent."""

from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import FIRING
from galewatch.evidence.premises import AGENT
from galewatch.gate.arbiter.aftermath.expiry import RETURN_AWAITED_S
from galewatch.gate.arbiter.aftermath.trials import no_better
from galewatch.gate.arbiter.cases import Cases
from galewatch.gate.arbiter.effects import OTHER_CAUSE, came_back
from galewatch.gate.arbiter.outline import Outline
from galewatch.gate.arbiter.plans import Plans
from galewatch.gate.arbiter.targets import Force, Targets, TargetState, Undone
from galewatch.gate.levels import QUIET
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.pages import Cause
from galewatch.gate.timers import NEVER
from galewatch.policy.items import (
    WHOLE,
    Item,
)
from galewatch.policy.schema import Budget, HoldDown, Rate
from galewatch.policy.world import Need, split_key

SHOULD_HELP_IN_S = 60.0
SHOULD_SETTLE_IN_S = 60.0
WATCHED_S = 900.0
REMEMBERED_S_MIN = 3600.0
"""So that a rule which an edit adds has a past to count."""


class Aftercare:
    def __init__(self, outline: Outline, clock: Clock, targets: Targets, cases: Cases, plans: Plans) -> None:
        self._outline, self._clock, self._targets, self._cases = outline, clock, targets, cases
        self._plans, rules = plans, outline.rules.values()
        self._remembered_s = max(
            [
                REMEMBERED_S_MIN,
                *(rule.seconds for rule in rules if isinstance(rule, HoldDown)),
                *(rule.per_s for rule in rules if isinstance(rule, Rate)),
                *(rule.within_s or 0 for rule in rules if isinstance(rule, Budget)),
            ]
        )

    def review(self, key: str) -> tuple[list[Cause], float]:
        """Returns what a person should hear of the target, and when to look again."""
        state = self._targets[key]
        if not (state.has_aftermath or state.undone):
            return [], NEVER
        target = split_key(key)[1]
        time, wake_at, in_force, past = self._clock.time, NEVER, {}, []
        if state.rollbacks and target not in self._outline.targets["service"]:
            wake_at = state.rollbacks[-1][0].time + RETURN_AWAITED_S
            if time >= wake_at:
                state, wake_at = replace(state, rollbacks=()), NEVER
                self._targets.put(key, state)
        for name, held in state.in_force.items():
            if not self._is_spent(held.kind(name), target, held):
                in_force[name] = held
        for one in state.past:
            left_s = self._clock.left_s(one.finished, self._remembered_s) if one.finished else NEVER
            if left_s >= 0:
                past.append(one)
                wake_at = min(wake_at, time + left_s)
        if len(in_force) < len(state.in_force) or len(past) < len(state.past):
            self._targets.put(key, replace(state, in_force=in_force, past=tuple(past)))
        causes: list[Cause] = []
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
                causes.append(Cause(f"reverted {undone.kind} {target}", summary, {"target": target}))
        for name, (finished, until) in self._remedies(target, state, in_force).items():
            force = in_force.get(name)
            kind, item = (force.kind(name), force.item) if force else (name, WHOLE)
            level = self._cases.level(kind, target).of(item)
            if not (level.persists if level.notices else level.symptoms or level.shows is FIRING):
                continue
            if self._has_a_trial(state, kind, item, force):
                continue
            due_at = finished + self._outline.policy.actions[kind].settling_s
            wake_at = min(wake_at, until if time >= due_at else due_at)
            if time >= due_at:
                causes.append(no_better(Need(kind, target), f"{kind} of {target} did not help"))
        return causes, wake_at

    def _wake_undos(self, target: str, in_force: dict[str, Force]) -> None:
        """One that waits for another symptom depends on other levels than its own."""
        for name, force in in_force.items():
            undo = self._outline.undos.get(force.kind(name))
            if undo and self._cases[need := Need(undo, target)].blocker == OTHER_CAUSE:
                self._cases.due.add(need)

    def _has_a_trial(self, state: TargetState, kind: str, item: Item, force: Force | None) -> bool:
        """Whether its trial pages for it. A step may be in force with no episode."""
        if any(one.step and (one.kind, one.item) == (kind, item) for one in state.trials):
            return True
        is_judged = kind in self._outline.closely_judged and kind not in self._outline.steps
        return is_judged and (force is None or force.by == AGENT)

    def _bypassed(self, target: str, in_force: dict[str, Force]) -> list[Cause]:
        """The agent takes no action twice while it is in force, so only a person can restore its effect."""
        return [
            Cause(
                f"back in service {kind}",
                f"{target} needs {kind}, which counts as in force, but another action's undo has lifted it."
                f" To take it again, run `galewatch act {kind} {target}`",
                {"action": force.action, "target": target},
            )
            for name, force in in_force.items()
            if force.is_bypassed and not force.shadow
            if self._cases[Need(kind := force.kind(name), target)].level.of(force.item).symptoms
        ]

    def _still_undone(self, key: str) -> tuple[Undone, ...]:
        state, target = self._targets[key], split_key(key)[1]
        undone = tuple(
            one
            for one in state.undone
            if one.kind + one.item not in state.in_force
            and not self._cases.level(one.kind, target).of(one.item).has_gone
        )
        if len(undone) < len(state.undone):
            self._targets.put(key, replace(state, undone=undone))
        return undone

    def _remedies(
        self, target: str, state: TargetState, in_force: dict[str, Force]
    ) -> dict[str, tuple[float, float]]:
        """Each action that should have ended its symptom: when it finished, and until when it is watched."""
        found = {
            name: (force.first_finished or force.finished, NEVER)
            for name, force in in_force.items()
            if not (force.shadow or force.half_done) and self._should_cure(force.kind(name), force)
        }
        if not (rollbacks := tuple([one for one, pretended in state.rollbacks if not pretended])):
            return found
        for kind in dict.fromkeys([*found, *[past.kind for past in state.past if not past.shadow]]):
            action, rollback = self._outline.policy.actions.get(kind), rollbacks[-1]
            level = self._cases.level(kind, target)
            if action and action.reverts_deploy_within_s and level.notices and level.persists:
                # While it settles, only a timer depends on whose errors they are.
                finished = found[kind][0] if kind in found else rollback.time
                has_settled, need = self._clock.time >= finished + action.settling_s, Need(kind, target)
                if (
                    has_settled
                    and self._plans.release(need, level.notices, rollbacks).position != rollback.position
                ):
                    found.pop(kind, None)  # The errors are the next deploy's.
                elif self._clock.time < rollback.time + WATCHED_S:
                    # A notice of the restored version resets the errors, and so may hide them a while.
                    found.setdefault(kind, (rollback.time, rollback.time + WATCHED_S))
        return found

    def _should_cure(self, kind: str, force: Force) -> bool:
        """A kind with an undo need only contain its symptom, unless the agent took it as a step."""
        return kind not in self._outline.undos or (kind in self._outline.steps and force.by == AGENT)

    def _unknowns(self, target: str, in_force: dict[str, Force]) -> tuple[list[Cause], float]:
        """Pages for the agent's actions whose target's state is unknown, and when the next one is due."""
        causes, wake_at = [], NEVER
        for name, force in in_force.items():
            if force.by != AGENT or force.shadow:
                continue
            kind = force.kind(name)
            own = self._cases.level(kind, target).of(force.item)
            undos = self._cases.level(self._outline.undos.get(kind, kind), target).of(force.item)
            page_at = min(own.unsettled_since, undos.unsettled_since) + SHOULD_SETTLE_IN_S
            details = {"action": force.action, "target": target}
            if (
                own.is_silent
                or undos.is_silent
                or (force.item and self._is_stranded(Need(kind, target), force))
            ):
                summary = (
                    f"{target} has stopped reporting since its {kind}, so the agent cannot tell if it is"
                    " well. If an alert has resolved, send `up` and one ordinary metric of its subject"
                )
                causes.append(Cause(f"silent under {kind}", summary, details))
            elif self._clock.time >= page_at:
                summary = (
                    f"{target} is under {kind}, and the agent cannot tell if it is well: since an edit, a"
                    " retraction or a gap, its samples have made no whole run that fires or clears"
                )
                causes.append(Cause(f"unsettled under {kind}", summary, details))
            else:
                wake_at = min(wake_at, page_at)
        return causes, wake_at

    def _is_stranded(self, need: Need, force: Force) -> bool:
        """Whether it awaits an undo for an item that has no series left."""
        undo = self._outline.undos.get(need.kind)
        if not (undo and self._outline.knows(need)):
            return False
        return force.item not in self._cases[Need(undo, need.target)].level.items

    def _is_spent(self, kind: str, target: str, force: Force) -> bool:
        """An action with no undo counts until its symptom has gone. A half-done one must be resolved.

        A person's drain or throttle needs no symptom, so it counts for as long as an undo could lift it.
        """
        if (
            force.by != AGENT
            and kind in self._outline.waiting_undos
            and not (force.is_bypassed or force.shadow)
        ):
            return False
        return (
            kind not in self._outline.undos
            and not force.half_done
            and self._cases.level(kind, target).of(force.item).has_gone
            and not self._may_be_down(Need(kind, target), force)
        )

    def _may_be_down(self, need: Need, force: Force) -> bool:
        """Whether a drained host's symptom went only with its failing instances, as it does if it is dead."""
        level, outline = self._cases[need].level, self._outline
        heard = level.leavers_heard
        if heard == QUIET.leavers_heard or (force.item and level.of(force.item).left_at == NEVER):
            return False
        return any(
            not came_back(heard, force, drain, outline.policy.actions[need.kind].settling_s)
            for name, drain in self._targets[outline.key_of(need)].in_force.items()
            if drain.kind(name) in outline.taking_out and drain.kind(name) in outline.undos
        )
