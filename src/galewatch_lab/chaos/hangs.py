"""Each kind of process hangs for good, in turn. Its machine must replace it, and say so."""

import asyncio
from collections.abc import Iterator

import psutil

from galewatch.errors import Unavailable
from galewatch.node.children import label
from galewatch_lab.chaos.faults import Blow, Injector
from galewatch_lab.check.checks.live import REJOIN_S

REPLACED_WITHIN_S = 60.0
LOOK_EVERY_S = 0.2


async def hang(blow: Blow) -> None:
    """Two members share the kinds, so two processes hang at any time."""
    kinds = sorted(_one_of_each(blow, blow.machine))
    turns = iter(blow.random.sample(kinds, len(kinds)))
    async with asyncio.TaskGroup() as tasks:
        for machine in blow.with_others(1):
            tasks.create_task(_hang_in_turn(blow, machine, turns))


def _one_of_each(blow: Blow, machine: str) -> dict[str, psutil.Process]:
    """By label. A role's first process has duties that its later ones lack, so it is a kind of its own."""
    return {
        label(role, number): process
        for role, processes in blow.stage.processes(machine).items()
        for process in processes
        if role not in ("node", "other") and (number := int(process.cmdline()[-1])) <= 1
    }


async def _hang_in_turn(blow: Blow, machine: str, kinds: Iterator[str]) -> None:
    for kind in kinds:
        try:
            async with asyncio.timeout(REJOIN_S):
                while not (process := _one_of_each(blow, machine).get(kind)):
                    await asyncio.sleep(LOOK_EVERY_S)
            with blow.recorded([machine], kind):
                process.suspend()
                async with asyncio.timeout(REPLACED_WITHIN_S):
                    while process.is_running():
                        await asyncio.sleep(LOOK_EVERY_S)
        except TimeoutError:
            raise Unavailable(f"{machine} did not replace its {kind} process") from None
        await blow.stage.cluster.ready(REJOIN_S, [machine])


HANGS: dict[str, Injector] = {"hang": hang}
