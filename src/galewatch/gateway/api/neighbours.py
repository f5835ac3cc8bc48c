"""Whether the other machines' gateways answer. Nothing else would notice one that hangs."""

import asyncio
import contextlib

import aiohttp
from aiohttp import web

from galewatch.cluster import roster
from galewatch.cluster.config import Machine, Site
from galewatch.cluster.folder import gateway_url
from galewatch.gateway.http.http import BACKEND
from galewatch.wire import tls
from galewatch.wire.fanout import PATIENCE_S

SESSION = web.AppKey("neighbours", aiohttp.ClientSession)


def session(site: Site) -> aiohttp.ClientSession:
    connector = aiohttp.TCPConnector(ssl=tls.dialling(site) or True, limit=0)
    return aiohttp.ClientSession(connector=connector)


async def answering(app: web.Application, machines: list[Machine]) -> set[str]:
    site = app[BACKEND].site
    names = {site.machine.name}

    async def ask(machine: Machine) -> None:
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with asyncio.timeout(PATIENCE_S), app[SESSION].head(gateway_url(site.cluster, machine)):
                names.add(machine.name)

    await asyncio.gather(*(ask(roster.locate(site, one)) for one in machines if one.name not in names))
    return names
