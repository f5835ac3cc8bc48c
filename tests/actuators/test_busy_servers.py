"""What the actuators do with a 429."""

import asyncio
from dataclasses import replace

import yaml
from aiohttp import test_utils, web
from yarl import URL

from galewatch.actuators.base import Outcome
from galewatch.actuators.kubernetes.actuator import Kubernetes
from galewatch.actuators.webhook import Webhook
from tests.actuators.kubernetes.scene import action


def test_5204_an_abort_is_answered_by_a_strict_webhook_that_takes_every_other_call():
    async def settle(request):
        calls.append(await request.json())
        if len(calls) % 2 == 0:
            return web.Response(status=429, headers={"Retry-After": "1"})
        return web.Response(status=400) if "abort" in calls[-1] else web.json_response({"state": "done"})

    async def replies():
        (app := web.Application()).router.add_post("/settle", settle)
        async with test_utils.TestServer(app) as server:
            actuator, drain = Webhook(lambda: URL(server.make_url(""))), action("drain_host", "a")
            try:
                return [await actuator.abort(drain, "a stop") for _ in range(2)]
            finally:
                await actuator.close()

    calls = []
    first, second = asyncio.run(replies())
    assert (first.outcome, second.outcome, len(calls)) == (Outcome.LOST, Outcome.DONE, 3)
    assert first.refused_abort


def test_5083_only_an_abort_goes_to_an_api_server_within_its_retry_after(tmp_path):
    async def busy(request):
        paths.append(request.path)
        return web.Response(status=429, headers={"Retry-After": "20"})

    async def scenario():
        (app := web.Application()).router.add_route("*", "/{path:.*}", busy)
        async with test_utils.TestServer(app) as server:
            config = {
                "current-context": "a",
                "contexts": [{"name": "a", "context": {"cluster": "a", "user": "a"}}],
                "clusters": [{"name": "a", "cluster": {"server": str(server.make_url(""))}}],
                "users": [{"name": "a", "user": {"token": "t"}}],
            }
            (path := tmp_path / "kubeconfig").write_text(yaml.safe_dump(config))
            actuator, drain = Kubernetes(path), replace(action("drain_host", "a"), cluster="uid")
            for reply in await actuator.execute(drain), await actuator.settle(drain):
                assert reply.is_throttled and 0 < reply.wait_s <= 20
            assert (await actuator.probe(), await actuator.stranded_pods(), len(paths)) == (None, None, 1)
            await actuator.abort(drain, "a stop")
            assert len(paths) == 2
            await actuator.close()

    paths = []
    asyncio.run(scenario())
