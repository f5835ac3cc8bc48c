"""Collects the settings that each machine of 0.4.0 took from its own `cluster.json`."""

import asyncio
import contextlib

import msgspec

from galewatch.cluster.config import LocalMachine, Machine, Port, ReasonerSettings
from galewatch.errors import Unavailable
from galewatch.wire.link import Link
from galewatch.wire.rpc import Method, Server

POLL_S = 0.2
PATIENCE_S = 4.0
"""How long a machine may start after the first three, and still have its file compared."""


class Written(msgspec.Struct, frozen=True):
    """The settings that one machine took from its own `cluster.json`."""

    actuator: str | None
    pager: str | None
    reasoner: ReasonerSettings
    archive: str | None


SETTINGS: Method[None, Written] = Method("released.settings", None, Written)


def serve(local_machine: LocalMachine, server: Server) -> None:
    """For a machine's supervisor, which tells the members that convert what this machine had."""

    async def answer(_: None) -> Written:
        return _written(local_machine)

    server.on(SETTINGS, answer)


def _written(local_machine: LocalMachine) -> Written:
    return msgspec.convert(local_machine.cluster, Written, from_attributes=True)


async def ask_everyone(local_machine: LocalMachine) -> dict[str, Written]:
    async def ask(machine: Machine) -> None:
        with contextlib.closing(Link(local_machine, machine, Port.SUPERVISOR)) as link:
            while machine.name not in answers:
                try:
                    answers[machine.name] = await link.call(SETTINGS, None, PATIENCE_S)
                except Unavailable:
                    await asyncio.sleep(POLL_S)

    answers = {local_machine.machine.name: _written(local_machine)}
    asking = [asyncio.create_task(ask(machine)) for machine in local_machine.cluster.machines]
    try:
        await asyncio.wait(asking, timeout=PATIENCE_S)
    finally:
        for task in asking:
            task.cancel()
    return dict(sorted(answers.items()))
