"""What a tester of the core found before 0.11.0: journal/tests/0.11.0-core.md."""

import asyncio
from unittest import mock

from aiohttp import test_utils, web
from yarl import URL

from galewatch.actuators.base import Outcome
from galewatch.actuators.webhook import Webhook
from galewatch.errors import Unavailable
from galewatch.replica.server.feeder import Feeder
from galewatch.replica.server.feeding.shares import WorkerShare
from tests.executor.test_core import OLD, Scene
from tests.known_bugs.staging import with_control


@with_control("is_closed", False, True, "5201: a feeder counts only the workers whose shares are open")
def test_5201_a_zone_whose_only_worker_is_far_behind_is_not_current(is_closed):
    async def is_current():
        feeder, share = Feeder(mock.Mock(), mock.Mock()), WorkerShare("n6", 0)
        feeder._by_token["token"], feeder._absorbed[share] = share, 0
        feeder._forget_closed([] if is_closed else [share])
        try:
            await feeder._await_workers((1000, 0.0))
        except Unavailable:
            return False
        return True

    assert not asyncio.run(is_current())


@with_control("is_strict", False, True, "5204: each abort needs two calls in a row, and repeats the first")
def test_5204_an_abort_is_answered_by_a_webhook_that_takes_every_other_call(is_strict):
    """Other machines' aborts take the calls in between."""
    calls = []

    async def settle(request):
        calls.append(await request.json())
        if len(calls) % 2 == 0:
            return web.Response(status=429, headers={"Retry-After": "1"})
        if is_strict and "abort" in calls[-1]:
            return web.Response(status=400)
        return web.json_response({"state": "done"})

    async def outcomes():
        (app := web.Application()).router.add_post("/settle", settle)
        async with test_utils.TestServer(app) as server:
            actuator, attempt = Webhook(lambda: URL(server.make_url(""))), mock.Mock(id="a", attempt=1)
            try:
                return [(await actuator.abort(attempt, "a stop")).outcome for _ in range(6)]
            finally:
                await actuator.close()

    assert Outcome.DONE in asyncio.run(outcomes())


@with_control("has_restarted", False, True, "5205: a new executor calls before it has heard of any queue")
def test_5205_an_executor_makes_no_call_within_a_retry_after(has_restarted):
    scene = Scene()
    for executor in scene.executors.values():
        executor.limits.hear_of_queue(OLD, 45, 0)
    if has_restarted:
        scene.executors[0] = scene.executor(0)
    assert not scene.run(lambda *_: Outcome.DONE, seconds=1.9).calls("execute")
