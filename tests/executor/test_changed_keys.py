"""An actuator's secret changes under an unfinished attempt."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from galewatch.actuators import credentials
from galewatch.actuators.base import Attempt, Outcome, unconditionally
from galewatch.executor.core import ActuatorCall
from galewatch.executor.targets import OpenActuators

IN_QUERY, AS_PASSWORD = "http://{}/?key={}", "http://:{1}@{0}"


async def outcome_after(folder, form, keys, verb, state):
    """Of a call for the first key's setting, once the setting and the target have been through all keys."""
    accepted = []

    async def answer(request):
        given = request.query.get("key"), request.headers.get("Authorization")
        if (await request.json())["id"] == "accept my key":
            accepted[:] = [given]
        return web.json_response({"state": state}, status=200 if given in accepted else 401)

    def setting(key):
        logged, secret = credentials.split(form.format(f"127.0.0.1:{server.port}", key), "actuator", key)
        credentials.keep(folder, secret)
        return logged

    def call(key, verb, action="a"):
        attempt = Attempt(action, 1, 1, "reboot", "h1", {})
        return targets.call(ActuatorCall(verb, attempt, setting(key), 1), unconditionally)

    app = web.Application()
    app.router.add_post("/{route}", answer)
    async with TestServer(app) as server, asyncio.TaskGroup() as tasks, asyncio.timeout(60):
        targets = OpenActuators(folder, tasks)
        for key in keys:
            now = setting(key)
            targets.keep({now: set(), setting(keys[0]): {now}}, {"actuator": now})
            before = list(accepted)
            for _ in range(1000):
                await asyncio.sleep(0.02)
                await call(key, "settle", "accept my key")
                if accepted != before:
                    break
            assert accepted != before, "the present setting's key is not sent"
            await call(keys[0], "settle")
        reply = await call(keys[0], verb)
        targets.keep({}, {})
    return reply.outcome


@pytest.mark.parametrize(
    ("form", "keys", "verb", "state", "outcome"),
    [
        (AS_PASSWORD, "blue green blue", "execute", "running", Outcome.DONE),
        (IN_QUERY, "blue green blue", "settle", "void", Outcome.VOID),
        (IN_QUERY, "blue green", "abort", "failed", Outcome.FAILED),
        (IN_QUERY, "blue green", "settle", "void", Outcome.CANNOT_SETTLE),
        (IN_QUERY, "blue green", "execute", "running", Outcome.UNSENT),
    ],
)
def test_the_present_key_is_used_but_runs_nothing_twice(
    tmp_path, monkeypatch, form, keys, verb, state, outcome
):
    monkeypatch.setattr("galewatch.executor.targets.PROBE_EVERY_S", 0.01)
    assert asyncio.run(outcome_after(tmp_path, form, keys.split(), verb, state)) is outcome
