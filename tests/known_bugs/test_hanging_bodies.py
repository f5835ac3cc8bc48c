"""A webhook sends its status, and then neither ends its body nor closes the connection."""

import asyncio
import contextlib

import pytest
from aiohttp import web
from yarl import URL

from galewatch.actuators.base import Outcome
from galewatch.actuators.webhook import Webhook
from tests.actuators.test_webhook import ATTEMPT, serving

HANGS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 495: the status waits for the body")


@pytest.mark.parametrize(("length", "patience_s"), [(1, 30), pytest.param(100, 2, marks=HANGS)])
def test_495_a_202_counts_while_its_body_hangs(length, patience_s):
    async def scenario():
        over, outcome = asyncio.Event(), None

        async def answer(request):
            request.transport.write(b"HTTP/1.1 202 X\r\nContent-Length: %d\r\n\r\n{" % length)
            await asyncio.wait_for(over.wait(), 60)
            return web.Response()

        async with serving(answer) as (url, _):
            actuator = Webhook(lambda: URL(url))
            with contextlib.suppress(TimeoutError):
                outcome = (await asyncio.wait_for(actuator.execute(ATTEMPT), patience_s)).outcome
            over.set()
            await actuator.close()
        return outcome

    assert asyncio.run(scenario()) is Outcome.RUNNING
