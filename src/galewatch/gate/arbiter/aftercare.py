"""What becomes of a target once its action has finished: budgets come back, and failure is never silent."""

from msgspec.structs import replace

from galewatch.evidence.premises import AGENT
from galewatch.gate.arbiter.cases import Cases
from galewatch.gate.arbiter.targets import Force, Targets
from galewatch.gate.clock import Clock
from galewatch.gate.pages import Cause
from galewatch.gate.timers import NEVER
from galewatch.policy.schema import Budget, Rate
from galewatch.policy.world import Need, World, split_key

SHOULD_HELP_IN_S = 60.0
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
        time, causes = self._clock.time, []
        wake_at = time + min((left_s for left_s in lefts_s if left_s >= 0), default=NEVER)
        for kind, force in in_force.items():
            if force.shadow:
                continue
            details, undo = {"action": force.action, "target": target}, self._world.undos.get(kind)
            level = self._cases[Need(kind, target)].level
            if undo is None and level.symptoms and not force.half_done:
                if time < force.finished + SHOULD_HELP_IN_S:
                    wake_at = min(wake_at, force.finished + SHOULD_HELP_IN_S)
                else:
                    causes.append(Cause(f"no better {kind}", f"{kind} of {target} did not help", details))
            elif force.by == AGENT and (
                level.is_blind or self._cases[Need(undo or kind, target)].level.is_blind
            ):
                summary = (
                    f"{target} has stopped reporting since its {kind}, so the agent cannot tell if it is well"
                )
                causes.append(Cause(f"silent under {kind}", summary, details))
        return causes, wake_at

    def _is_spent(self, need: Need, force: Force) -> bool:
        """An action with no undo counts until its symptom has gone, or for good if it was left half done."""
        if need.kind in self._world.undos or (
            force.half_done and self._world.policy.actions[need.kind].target == "host"
        ):
            return False
        return self._cases[need].level.has_gone
