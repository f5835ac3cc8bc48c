"""A call that is cancelled just as it times out stays cancelled, or the loop around it would never end."""

import asyncio

import pytest
import yaml
from aiohttp import web
from aiohttp.test_utils import TestServer

from galewatch.actuators.http import Caller
from galewatch.actuators.kubernetes.api import Connector


async def over_http(url, folder):
    caller = Caller()
    try:
        await caller.call("GET", url)
    finally:
        await caller.close()


async def to_kubernetes(url, folder):
    config = {
        "current-context": "c",
        "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u"}}],
        "clusters": [{"name": "c", "cluster": {"server": str(url)}}],
        "users": [{"name": "u", "user": {"token": "t"}}],
    }
    (folder / "kubeconfig").write_text(yaml.safe_dump(config))
    async with Connector(folder / "kubeconfig").session() as api:
        await api.watch("api/v1/nodes", "1", print, print)


@pytest.mark.parametrize("call", [over_http, to_kubernetes])
def test_a_cancellation_in_the_same_turn_as_the_timeout_is_not_swallowed(call, tmp_path):
    async def scene():
        loop, asked, app = asyncio.get_running_loop(), asyncio.Event(), web.Application()

        async def hang(_):
            asked.set()
            await asyncio.Event().wait()

        app.router.add_get("/{path:.*}", hang)
        async with TestServer(app) as server:
            task = asyncio.create_task(call(server.make_url(""), tmp_path))
            await asked.wait()
            loop.call_later(100, task.cancel)
            loop.time = lambda real=loop.time: real() + 200  # The timeout falls due too, and first.
            await asyncio.wait([task])
        return task.cancelled()

    assert asyncio.run(scene())
