"""Whatever an actuator raises, the executor goes on and says so."""

import asyncio

from galewatch.actuators.base import Attempt, Outcome, unconditionally
from galewatch.executor import targets
from galewatch.executor.core import ActuatorCall

SETTING = "http://target"


class Surprising:
    probes = 0

    async def probe(self):
        self.probes += 1
        if self.probes == 1:
            raise KeyError("hunter2")

    async def execute(self, attempt, permit):
        raise RuntimeError("hunter2")

    async def close(self):
        pass


def test_an_unforeseen_failure_is_a_trouble_or_a_lost_answer(tmp_path, monkeypatch):
    monkeypatch.setattr(targets, "open_actuator", lambda *_: Surprising())
    monkeypatch.setattr(targets, "PROBE_EVERY_S", 0.01)

    async def scenario():
        async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
            kept = targets.OpenActuators(tmp_path, tasks)
            kept.keep({SETTING: set()}, {"actuator": SETTING})
            while not (troubles := list(kept.troubles())):
                await asyncio.sleep(0)
            while not kept.usable:
                await asyncio.sleep(0.01)
            reply = await kept.call(
                ActuatorCall("execute", Attempt("a", 1, 1, "drain_host", "h1", {}), SETTING, 1),
                unconditionally,
            )
            kept.keep({}, {})
        return troubles[0].summary, reply

    summary, reply = asyncio.run(scenario())
    assert ("KeyError" in summary, reply.outcome) == (True, Outcome.LOST)
    assert "hunter2" not in summary + reply.note
