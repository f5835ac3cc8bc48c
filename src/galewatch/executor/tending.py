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
from galewatch.policy.sites.names import site_of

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
        tending: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(TEND_EVERY_S)
                tending = {actuator: task for actuator, task in tending.items() if not task.done()}
                with contextlib.suppress(Unavailable):
                    # Each actuator has its own task, so that one which hangs keeps no other waiting.
                    for actuator, ours in (await self.in_force(lambda action: turn(action) < 2)).items():
                        if actuator not in tending:
                            tending[actuator] = tasks.create_task(self._tend_if_possible(actuator, ours))
        raise AssertionError("the tending has stopped")

    async def in_force(self, is_ours: Callable[[str], bool]) -> dict[str, list[ActionInForce]]:
        """Lists this machine's actions by their Kubernetes actuators. A webhook has no way to tend any."""
        if not any(actuator.startswith(kubernetes.PREFIX) for actuator in self._settings.actuators.values()):
            return {}
        wanted = api.InForceWanted(self._view.machine, (await self._log.barrier()).index)
        share = await self._gates.ask(api.IN_FORCE, wanted)
        rolling_back: dict[str, set[str]] = {}
        for target in share.rolling_back:
            rolling_back.setdefault(site_of(target, self._settings.sites), set()).add(target)
        found: dict[str, list[ActionInForce]] = {}
        for force in share.in_force:
            if not is_ours(force.action):
                continue
            site = site_of(force.target, self._settings.sites)
            actuator = self._settings.actuator_for(force.kind, force.target)
            if actuator.startswith(kubernetes.PREFIX):
                standing = ActionInForce(
                    force.action,
                    force.kind,
                    force.target,
                    force.actuator == address_of(actuator),
                    frozenset(rolling_back.get(site, ())),
                    force.verb,
                    force.cluster,
                    site,
                )
                found.setdefault(actuator, []).append(standing)
        return found

    async def _tend_if_possible(self, actuator: str, ours: list[ActionInForce]) -> None:
        with contextlib.suppress(Unavailable):
            await self.tend(actuator, ours)

    async def tend(self, actuator: str, ours: list[ActionInForce]) -> None:
        undone = await self._targets.tend(actuator, ours, partial(self._permit, actuator))
        for standing in ours:
            if standing.id in undone:
                await self._gates.append(
                    Reverted(standing.id, standing.kind, standing.target, undone[standing.id])
                )

    async def _permit(self, actuator: str, standing: ActionInForce) -> None:
        await self._view.confirm(standing.target, standing.id, partial(self._objection, actuator, standing))

    async def _objection(self, actuator: str, standing: ActionInForce) -> str | None:
        settings = await self._gates.ask(api.SETTINGS, api.Known(self._view.index, version=-1))
        if settings is None or settings.controls.actuator_for(standing.kind, standing.target) != actuator:
            return "the actuator has changed"
        if unserved := settings.controls.why_unserved(standing.kind, standing.target):
            return unserved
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
