"""A runner that comes back with an empty folder does not speak for the time before."""

import asyncio
import shutil
import time

from yarl import URL

from galewatch.actuators import wall_time, webhook
from galewatch.actuators.base import Attempt, Outcome
from galewatch.runner.store import AttemptStore
from tests.runner.rig import PASSWORD


def ask(runner, verb, name="a", attempt=1):
    async def call():
        actuator = webhook.Webhook(lambda: URL(runner.url).with_password(PASSWORD))
        reply = await getattr(actuator, verb)(Attempt(name, attempt, 1, "job", "h1", {}))
        await actuator.close()
        return reply

    return asyncio.run(call())


def test_a_void_says_how_far_back_the_record_goes(runner):
    sent = time.time()
    ask(runner, "execute"), runner.ended(), runner.kill(), runner.start()
    asked = time.time()
    assert ask(runner, "settle", "b").remembers_s > asked - sent

    runner.kill(), shutil.rmtree(runner.folder / "data"), runner.start()
    reply = ask(runner, "settle")
    assert reply.outcome is Outcome.VOID and reply.remembers_s < time.time() - asked


def test_a_call_that_was_sent_before_the_record_began_does_not_run(unstarted, monkeypatch):
    sent = time.time() - 2
    monkeypatch.setattr(wall_time, "seconds", lambda: sent)
    unstarted.start()
    assert ask(unstarted, "execute").outcome is Outcome.LOST
    assert (unstarted.settle()["state"], unstarted.runs()) == ("void", [])

    # The runner's clock may only be ahead, and the next attempt shows that.
    assert ask(unstarted, "execute", attempt=2).outcome is Outcome.RUNNING


def test_a_wall_clock_that_is_corrected_does_not_age_the_record(tmp_path, monkeypatch):
    began = time.monotonic()
    with monkeypatch.context() as slow:
        slow.setattr(time, "time", lambda: 0.0)
        asyncio.run(AttemptStore(tmp_path).close())
    assert AttemptStore(tmp_path).age_s <= time.monotonic() - began
