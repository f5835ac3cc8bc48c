"""What a machine does for itself as a pod of the Helm chart, since no person is there when it starts."""

import asyncio
import contextlib
import logging
import secrets
from typing import NoReturn

from galewatch.cluster import roster
from galewatch.cluster.config import LocalMachine, Machine
from galewatch.errors import Refusal, Unavailable
from galewatch.gate import api, records
from galewatch.gate.client import GateClient
from galewatch.log.client import LogClient

log = logging.getLogger(__name__)

RETRY_S = 1.0
LEAVE_WITHIN_S = 15.0
"""This and the time that the machine's processes take to stop must fit in the chart's grace period."""


async def until_name_leads_here(machine: Machine) -> None:
    """A machine listens at its own name, and for a while DNS has no address for a new pod, or the old one."""
    told = None
    while True:
        try:
            listener = await asyncio.get_running_loop().create_server(asyncio.Protocol, machine.host, 0)
        except OSError as error:
            if str(error) != told:
                log.warning("waiting for %s to lead to this pod: %s", machine.host, told := str(error))
            await asyncio.sleep(RETRY_S)
        else:
            listener.close()
            return


async def stay_listed(local_machine: LocalMachine) -> NoReturn:
    """Adds this worker whenever the log lacks it. Once is too few: the last pod's leave may arrive late."""
    with contextlib.closing(LogClient(local_machine)) as client:
        gates = GateClient(local_machine, client)
        while True:
            if local_machine.machine not in roster.read(local_machine).machines:
                with contextlib.suppress(Unavailable, Refusal):
                    wanted = api.OverviewWanted((await client.barrier()).index)
                    listed = (await gates.ask_any(api.OVERVIEW, wanted)).workers
                    # The first machines that a log lists are taken for its founders.
                    if listed and all(one.name != local_machine.machine.name for one in listed):
                        await gates.order(_order(local_machine, [local_machine.machine], []), resend=True)
            await asyncio.sleep(RETRY_S)


async def leave(local_machine: LocalMachine) -> None:
    """Removes this worker, which cannot know whether another pod will take its name."""
    name = local_machine.machine.name
    order = _order(local_machine, [], [name])
    with contextlib.closing(LogClient(local_machine)) as client, contextlib.suppress(TimeoutError, Refusal):
        gates = GateClient(local_machine, client)
        async with asyncio.timeout(LEAVE_WITHIN_S):
            while True:
                with contextlib.suppress(Unavailable):
                    await gates.order(order, resend=True)
                    return
                await asyncio.sleep(RETRY_S)
    log.warning("%s may still be listed. Unless it comes back, run `galewatch machine remove %s`", name, name)


def _order(local_machine: LocalMachine, machines: list[Machine], without: list[str]) -> records.Enlist:
    return records.Enlist(machines, without, author=local_machine.machine.name, key=secrets.token_hex(16))
