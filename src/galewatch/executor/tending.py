"""Has the actuator look after the actions that are in force, and logs those that someone has undone.

Under a stop or a hold the actuator may still read, so a person's undo is noticed. It may write nothing.
"""

import asyncio
import contextlib
from collections.abc import Callable
from functools import partial
from typing import NoReturn

from galewatch.actuators import kubernetes
from galewatch.actuators.base import ActionInForce
from galewatch.actuators.credentials import address_of
from galewatch.errors import Unavailable
from galewatch.executor.settings import ExecutorSettings
from galewatch.executor.targets import OpenActuators
from galewatch.executor.view import ExecutorView
from galewatch.gate import api
from galewatch.gate.client import GateClient
from galewatch.gate.records import Reverted
from galewatch.gate.state.coverage import Coverage
from galewatch.log.client import LogClient

TEND_EVERY_S = 3.0


class ActionReconciler:
    def __init__(
        self,
        log: LogClient,
        gates: GateClient,
        view: ExecutorView,
        settings: ExecutorSettings,
        targets: OpenActuators,
    ) -> None:
        self._log, self._gates, self._view = log, gates, view
        self._settings, self._targets = settings, targets

    async def run(self, turn: Callable[[str], int]) -> NoReturn:
        """`turn` says how many other zones come before this one for a piece of work.

        Each action has two machines, so that one which cannot reach the target leaves none untended.
        """
        while True:
            await asyncio.sleep(TEND_EVERY_S)
            # A webhook has no way to say, so its gate is spared the question.
            for actuator in sorted(set(self._settings.actuators.values())):
                if actuator.startswith(kubernetes.PREFIX):
                    with contextlib.suppress(Unavailable):
                        await self.tend(actuator, lambda action: turn(action) < 2)

    async def tend(self, actuator: str, is_ours: Callable[[str], bool]) -> None:
        overview = await self._gates.ask(api.OVERVIEW, (await self._log.barrier()).index)
        # A pending action has not touched its target, and may wait long for approval.
        busy = {act.target for act in overview.unfinished if act.state != "pending"}
        rolling_back = frozenset(
            act.target for act in overview.unfinished if act.state == "claimed" and act.reverts is not None
        )
        ours = [
            ActionInForce(
                force.action,
                force.kind,
                force.target,
                force.actuator == address_of(actuator),
                rolling_back,
                force.verb,
                force.cluster,
            )
            for force in overview.in_force
            if not (force.shadow or force.is_bypassed) and force.target not in busy and is_ours(force.action)
            if self._settings.actuator_for(force.kind) == actuator
        ]
        undone = await self._targets.tend(actuator, ours, partial(self._permit, actuator)) if ours else {}
        for standing in ours:
            if standing.id in undone:
                await self._gates.append(
                    Reverted(standing.id, standing.kind, standing.target, undone[standing.id])
                )

    async def _permit(self, actuator: str, standing: ActionInForce) -> None:
        await self._view.confirm(standing.target, standing.id, partial(self._objection, actuator, standing))

    async def _objection(self, actuator: str, standing: ActionInForce) -> str | None:
        settings = await self._gates.ask(api.SETTINGS, api.Known(self._view.index, version=-1))
        if settings is None or settings.controls.actuator_for(standing.kind) != actuator:
            return "the actuator has changed"
        controls, declared = settings.controls, settings.policy.actions.get(standing.kind)
        if declared is None:
            return "the policy no longer has its kind"
        of, target = declared.target, standing.target
        labels = None
        coverage = Coverage(controls, lambda *_: labels)
        if coverage.has_selectors(of) or coverage.has_selectors(of, standing.kind):
            found = await self._gates.ask(api.EXPLAIN, api.TargetLookup(self._view.index, target))
            labels = next((one.portrait.labels for one in found if one.portrait.of == of), None)
        on_kind = coverage.hold_on(of, target, standing.kind)
        # A veto only keeps the action from being taken again.
        is_held = coverage.hold_on(of, target) or (on_kind and on_kind.until == "release")
        return "a stop or a hold covers it" if controls.stop or is_held else None
