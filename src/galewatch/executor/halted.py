"""What runs in place of the executor while a local stop halts this machine: the paging, and nothing else.

A halt means that the log is down, which is when a person most needs pages. This process opens no actuator and
claims no action, so the halt rests on no check.
"""

import asyncio

from galewatch.actuators import api
from galewatch.cluster.config import LocalMachine, Port
from galewatch.executor.health import MachineHealth
from galewatch.executor.paging import Paging
from galewatch.executor.settings import ExecutorSettings
from galewatch.executor.view import ExecutorView
from galewatch.gate.client import GateClient
from galewatch.gate.work import ExecutorWork
from galewatch.log.client import LogClient
from galewatch.trouble import Trouble
from galewatch.watchdog import pulse
from galewatch.wire.rpc import Server


async def serve(local_machine: LocalMachine) -> None:
    gates = GateClient(local_machine, log := LogClient(local_machine))
    settings, health = ExecutorSettings(local_machine, log), MachineHealth(local_machine, log, gates)
    paging = Paging(local_machine, log, gates, settings)
    server = Server(local_machine)

    def see(told: ExecutorWork) -> None:
        settings.see(told)
        paging.paged_index = told.paged_index

    async def troubles() -> list[Trouble]:
        return await health.troubles(settings.discovers) + paging.troubles

    async def tell_troubles(_: None) -> api.Troubles:
        return paging.trouble_pages.told

    server.on(api.TROUBLES, tell_troubles)
    server.on(api.CREDENTIALS, settings.give_credentials)
    server.on(api.KEEP_CREDENTIALS, settings.keep_credentials)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(server.serve(Port.EXECUTOR))
        for vital_job in (
            ExecutorView(local_machine.machine.name, log, gates).follow(list, see),
            paging.follow_gate(lambda _: local_machine.machine.zone),
            paging.follow_machine(troubles),
            paging.keep_sending(tasks),
        ):
            pulse.vital(tasks.create_task(vital_job))
        for job in (
            settings.keep_applied(),
            paging.watch_peers(),
            paging.keep_saving(),
            paging.keep_resolving(),
        ):
            tasks.create_task(job)
