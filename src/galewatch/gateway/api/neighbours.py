"""Whether the other machines' gateways answer. Nothing else would notice one that hangs."""

import asyncio
import contextlib

import aiohttp
from aiohttp import web

from galewatch.cluster import roster
from galewatch.cluster.config import LocalMachine, Machine
from galewatch.cluster.folder import gateway_url
from galewatch.gateway.http.http import BACKEND
from galewatch.wire import tls
from galewatch.wire.fanout import PATIENCE_S

SESSION = web.AppKey("neighbours", aiohttp.ClientSession)


def session(local_machine: LocalMachine) -> aiohttp.ClientSession:
    connector = aiohttp.TCPConnector(ssl=tls.dialling(local_machine) or True, limit=0)
    return aiohttp.ClientSession(connector=connector)


async def answering(app: web.Application, machines: list[Machine]) -> set[str]:
    local_machine = app[BACKEND].local_machine
    names = {local_machine.machine.name}

    async def ask(machine: Machine) -> None:
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with (
                asyncio.timeout(PATIENCE_S),
                app[SESSION].head(gateway_url(local_machine.cluster, machine)),
            ):
                names.add(machine.name)

    await asyncio.gather(
        *(ask(roster.locate(local_machine, one)) for one in machines if one.name not in names)
    )
    return names
