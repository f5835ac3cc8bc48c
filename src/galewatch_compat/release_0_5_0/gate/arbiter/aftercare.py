"""What becomes of a target once its action has finished: budgets come back, and failure is never silent."""

from collections.abc import Iterator

from msgspec.structs import replace

from galewatch_compat.release_0_5_0.evidence.premises import AGENT
from galewatch_compat.release_0_5_0.evidence.releases import current_release
from galewatch_compat.release_0_5_0.gate.arbiter.cases import Cases
from galewatch_compat.release_0_5_0.gate.arbiter.targets import Force, Targets, TargetState
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.gate.pages import Cause
from galewatch_compat.release_0_5_0.gate.timers import NEVER
from galewatch_compat.release_0_5_0.policy.schema import Budget, Rate
from galewatch_compat.release_0_5_0.policy.world import Need, World, split_key

SHOULD_HELP_IN_S = 60.0
WATCHED_S = 900.0
REMEMBERED_S_MIN = 3600.0
"""So that a rule which an edit adds has a past to count."""


class Aftercare:
    def __init__(self, world: World, clock: Clock, targets: Targets, cases: Cases) -> None:
        self._world, self._clock, self._targets, self._cases = world, clock, targets, cases
        rules = world.policy.rules.values()
        self._remembered_s = max(
            REMEMBERED_S_MIN,
            world.hold_down_s,
            *(rule.per_s for rule in rules if isinstance(rule, Rate)),
            *(rule.within_s or 0 for rule in rules if isinstance(rule, Budget)),
        )

    def review(self, key: str) -> tuple[list[Cause], float]:
        """Returns what a person should hear of the target, and when to look again."""
        state, target = self._targets[key], split_key(key)[1]
        in_force = {
            k: force for k, force in state.in_force.items() if not self._is_spent(Need(k, target), force)
        }
        lefts_s = [
            self._clock.left_s(p.finished, self._remembered_s) if p.finished else NEVER for p in state.past
        ]
        if len(in_force) < len(state.in_force) or min(lefts_s, default=0) < 0:
            past = tuple(one for one, left_s in zip(state.past, lefts_s, strict=True) if left_s >= 0)
            self._targets.put(key, replace(state, in_force=in_force, past=past))
        time, causes = self._clock.time, list(self._silences(target, in_force))
        wake_at = time + min((left_s for left_s in lefts_s if left_s >= 0), default=NEVER)
        for kind, (finished, until) in self._remedies(target, state, in_force).items():
            if self._cases[Need(kind, target)].level.symptoms is None:
                continue
            is_due = time >= finished + SHOULD_HELP_IN_S
            wake_at = min(wake_at, until if is_due else finished + SHOULD_HELP_IN_S)
            if is_due:
                causes.append(
                    Cause(f"no better {kind}", f"{kind} of {target} did not help", {"target": target})
                )
        return causes, wake_at

    def _remedies(
        self, target: str, state: TargetState, in_force: dict[str, Force]
    ) -> dict[str, tuple[float, float]]:
        """Each action that should have ended its symptom: when it finished, and until when it is watched."""
        found = {}
        for past in state.past if state.rollbacks else ():
            # A notice of the restored version resets the errors, which looks like a recovery for a while.
            action, (rollback, pretended) = self._world.policy.actions.get(past.kind), state.rollbacks[-1]
            notices = self._cases[Need(past.kind, target)].level.notices
            if action and action.reverts_deploy_within_s and notices and not pretended:
                release = current_release(
                    notices, [one for one, _ in state.rollbacks], action.reverts_deploy_within_s
                )
                if release.position == rollback.position and self._clock.time < rollback.time + WATCHED_S:
                    found[past.kind] = rollback.time, rollback.time + WATCHED_S
        for kind, force in in_force.items():
            if not (force.shadow or force.half_done or kind in self._world.undos):
                found[kind] = force.finished, NEVER
        return found

    def _silences(self, target: str, in_force: dict[str, Force]) -> Iterator[Cause]:
        for kind, force in in_force.items():
            needs = Need(kind, target), Need(self._world.undos.get(kind, kind), target)
            if (
                force.by == AGENT
                and not force.shadow
                and any(self._cases[need].level.is_blind for need in needs)
            ):
                summary = (
                    f"{target} has stopped reporting since its {kind}, so the agent cannot tell if it is well"
                )
                yield Cause(f"silent under {kind}", summary, {"action": force.action, "target": target})

    def _is_spent(self, need: Need, force: Force) -> bool:
        """An action with no undo counts until its symptom has gone. A half-done one must be resolved."""
        return need.kind not in self._world.undos and not force.half_done and self._cases[need].level.has_gone
