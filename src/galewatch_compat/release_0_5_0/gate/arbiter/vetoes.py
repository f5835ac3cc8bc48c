"""When a person goes against an action, the agent does not take it again on that target for the same symptom.

Such a *veto* is an ordinary hold on one kind and target, which can also end by itself: a rollback's at the
next deploy, and any other at the event by which its symptom has gone. No edit ends one.
"""

from msgspec.structs import replace

from galewatch_compat.release_0_5_0.evidence.releases import current_release
from galewatch_compat.release_0_5_0.gate.arbiter.cases import Cases
from galewatch_compat.release_0_5_0.gate.arbiter.targets import Targets
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.gate.controls import Controls
from galewatch_compat.release_0_5_0.gate.levels import Level
from galewatch_compat.release_0_5_0.gate.records import Hold
from galewatch_compat.release_0_5_0.policy.world import Need, World


class Vetoes:
    def __init__(
        self, world: World, clock: Clock, controls: Controls, targets: Targets, cases: Cases
    ) -> None:
        self._world, self._clock, self._controls = world, clock, controls
        self._targets, self._cases = targets, cases
        self.changed = False

    def cast(self, need: Need, by: str, reason: str, deploy: int | None = None) -> None:
        if not self._world.knows(need) or (deploy is None and self._cases[need].level.has_gone):
            return
        of = self._world.policy.actions[need.kind].target
        if not self._controls.hold_on(of, need.target, need.kind):
            veto = Hold(of, need.target, True, need.kind, "recovery", author=by, reason=reason)
            self._set(veto if deploy is None else replace(veto, until="deploy", deploy=deploy))

    def hear(self, need: Need, level: Level) -> None:
        """Ends the need's veto, if this level shows what it was waiting for."""
        action = self._world.policy.actions.get(need.kind)
        hold = action and self._controls.hold_on(action.target, need.target, need.kind)
        if not (action and hold):
            return
        if hold.until == "recovery" and level.went_at > self._controls.set_at[hold.name]:
            self.lift(need)
        elif hold.until == "deploy" and level.notices and action.reverts_deploy_within_s:
            rollbacks = self._targets.standing(self._world.key_of(need)).rollbacks
            if (
                current_release(level.notices, rollbacks, action.reverts_deploy_within_s).position
                != hold.deploy
            ):
                self.lift(need)

    def lift(self, need: Need) -> None:
        hold = self._controls.hold_on(self._world.policy.actions[need.kind].target, need.target, need.kind)
        if hold and hold.until != "release":
            self._set(Hold(hold.of, hold.target, False, hold.kind))

    def _set(self, hold: Hold) -> None:
        self._controls.hold(hold, self._clock.position)
        self.changed = True
