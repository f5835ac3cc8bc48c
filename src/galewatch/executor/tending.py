"""Has the actuator look after the actions that are in force, and logs those that someone has undone."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import NoReturn

from galewatch.actuators import kubernetes
from galewatch.actuators.base import Standing
from galewatch.errors import Unavailable
from galewatch.executor.settings import Settings
from galewatch.executor.targets import Targets
from galewatch.gate import api
from galewatch.gate.client import GateClient
from galewatch.gate.records import Reverted
from galewatch.log.client import LogClient

TEND_EVERY_S = 3.0


async def keep_tending(
    log: LogClient, gates: GateClient, settings: Settings, targets: Targets, turn: Callable[[str], int]
) -> NoReturn:
    """`turn` says how many other zones come before this one for a piece of work.

    Each action has two machines, so that one which cannot reach the target leaves none untended.
    """
    while True:
        await asyncio.sleep(TEND_EVERY_S)
        if not settings.actuator.startswith(kubernetes.PREFIX):
            continue  # A webhook has no way to say, so its gate is spared the question.
        with contextlib.suppress(Unavailable):
            overview = await gates.ask(api.OVERVIEW, (await log.barrier()).index)
            busy = {act.target for act in overview.unfinished}
            ours = {
                force.action: Standing(force.action, force.kind, force.target)
                for force in overview.in_force
                if not force.shadow and force.target not in busy and turn(force.action) < 2
            }
            undone = await targets.tend(settings.actuator, list(ours.values())) if ours else {}
            for action, note in undone.items():
                await gates.append(Reverted(action, ours[action].kind, ours[action].target, note))
