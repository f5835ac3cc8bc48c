"""Whether the other machines' gateways answer. Nothing else would notice one that hangs."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import aiohttp
from aiohttp import web
from yarl import URL

from galewatch.cluster.config import Machine, Port
from galewatch.gateway.http import BACKEND
from galewatch.wire import tls
from galewatch.wire.fanout import PATIENCE_S

_SESSION = web.AppKey("neighbours", aiohttp.ClientSession)


async def connected(app: web.Application) -> AsyncIterator[None]:
    connector = aiohttp.TCPConnector(ssl=tls.dialling(app[BACKEND].site) or True, limit=0)
    timeout = aiohttp.ClientTimeout(PATIENCE_S)
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as app[_SESSION]:
        yield


async def answering(app: web.Application, machines: list[Machine]) -> set[str]:
    site = app[BACKEND].site
    names = {site.machine.name}

    async def ask(machine: Machine) -> None:
        scheme = "https" if site.cluster.tls else "http"
        url = URL.build(scheme=scheme, host=machine.host, port=machine.port + Port.HTTP)
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with app[_SESSION].head(url):
                names.add(machine.name)

    await asyncio.gather(*(ask(site.locate(one)) for one in machines if one.name not in names))
    return names
