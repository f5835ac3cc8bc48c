"""Several accounts at one address keep their own records, so an attempt is settled only with its own."""

import asyncio
import random

import pytest
from aiohttp import BasicAuth, web
from aiohttp.test_utils import TestServer

from galewatch.actuators import credentials
from galewatch.actuators.base import Attempt, Outcome, unconditionally
from galewatch.executor.core import ActuatorCall
from galewatch.executor.targets import OpenActuators


async def logins_used(folder, former, successor, others, denied, denial=401, is_set_late=False):
    """By three questions about an attempt that was sent as `former`, and the last one's outcome."""
    used = []

    async def settle(request):
        used.append("{}:{}".format(*BasicAuth.decode(request.headers["Authorization"])))
        return web.json_response({"state": "running"}, status=denial if used[-1] in denied else 200)

    def setting(login):
        url = f"http://{login}@127.0.0.1:{server.port}"
        logged, secret = credentials.split(url, "actuator", "of-" + login.replace(":", "-"))
        credentials.keep(folder, secret)
        return logged

    app = web.Application()
    app.router.add_post("/settle", settle)
    async with TestServer(app) as server, asyncio.TaskGroup() as tasks:
        current = {
            f"actuator.{n}": setting(one) for n, one in enumerate([*others, *filter(None, [successor])])
        }
        targets = OpenActuators(folder, tasks)
        targets.keep({setting(former): {setting(former)}}, {"actuator": setting(former)})
        while not targets.usable:
            await asyncio.sleep(0.01)
        call = ActuatorCall("settle", Attempt("a", 1, 1, "reboot", "h1", {}), setting(former), 1)
        if is_set_late:
            await targets.call(call, unconditionally)
        targets.keep({setting(former): {setting(successor)} if successor else set()}, current)
        async with asyncio.timeout(60):
            while is_set_late and not targets.usable:
                await asyncio.sleep(0.01)
        replies = [await targets.call(call, unconditionally) for _ in range(3)]
        targets.keep({}, {})
    return list(dict.fromkeys(used)), replies[-1].outcome


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize("seed", range(24))
def test_an_attempt_takes_only_its_own_accounts_new_password(tmp_path, monkeypatch, seed):
    monkeypatch.setattr("galewatch.executor.targets.PROBE_EVERY_S", 0.01)
    dice = random.Random(seed)
    user = dice.choice(["web", ""])
    former, renewed = f"{user}:old", f"{user}:new"
    successor = dice.choice([renewed, renewed, "stranger:new", None])
    others = dice.sample(["db:other", f"{user}:other"], dice.randint(1, 2))
    denied = dice.choice([[], [former]])

    used, outcome = asyncio.run(
        logins_used(tmp_path, former, successor, others, denied, dice.choice([401, 403]))
    )

    assert used == [former] + [renewed] * (bool(denied) and successor == renewed)
    assert (outcome is Outcome.RUNNING) == (used[-1] not in denied)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_the_target_may_get_its_new_password_before_the_setting(tmp_path):
    found = logins_used(tmp_path, "web:old", "web:new", [], ["web:old"], is_set_late=True)
    assert asyncio.run(found) == (["web:old", "web:new"], Outcome.RUNNING)
