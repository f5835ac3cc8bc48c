import asyncio

import pytest
from yarl import URL

from galewatch.actuators import credentials
from galewatch.actuators.base import Attempt, unconditionally
from galewatch.executor.core import Call
from galewatch.executor.targets import Targets
from tests.runner.rig import PASSWORD, runner_in


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2280: probes keep the denied password")
def test_2280_an_attempt_takes_a_password_that_is_set_after_the_denial(tmp_path, monkeypatch):
    for name in "PROBE_EVERY_S", "IDLE_PROBE_EVERY_S":
        monkeypatch.setattr(f"galewatch.executor.targets.{name}", 0.01)

    def setting(password):
        url = str(URL(runner.url).with_password(password))
        logged, secret = credentials.split(url, "actuator", "new" if password == PASSWORD else "old")
        credentials.keep(tmp_path, secret)
        return logged

    async def is_usable_again(old, new):
        async with asyncio.timeout(30), asyncio.TaskGroup() as tasks:
            targets = Targets(tmp_path, tasks)
            targets.keep({old: {old}}, {"actuator": old})
            while not targets.usable:
                await asyncio.sleep(0.01)
            await targets.call(Call("settle", Attempt("a", 1, 1, "job", "h1", {}), old, 1), unconditionally)
            while targets.usable:
                await asyncio.sleep(0.01)
            targets.keep({old: {new}, new: set()}, {"actuator": new})
            for _ in range(200):
                if is_usable := old in targets.usable:
                    break
                await asyncio.sleep(0.01)
            targets.keep({}, {})
        return is_usable

    with runner_in(tmp_path) as runner:
        runner.start()
        assert asyncio.run(is_usable_again(setting("former"), setting(PASSWORD)))
