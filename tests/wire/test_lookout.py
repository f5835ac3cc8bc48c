"""Waiting calls share one probe, and only its failure ends them."""

import asyncio

import pytest

from galewatch.errors import Unavailable
from galewatch.wire.liveness import LivenessProbe, Silent


class Rig:
    def __init__(self):
        self.probes, self.lookout = asyncio.Queue(), LivenessProbe(self.probe)

    def probe(self):
        self.probes.put_nowait(probe := asyncio.Future())
        return probe

    def call(self, probe_after_s=0.01):
        return (call := asyncio.Future()), asyncio.create_task(self.lookout.watch(call, probe_after_s))


def test_a_hundred_waiting_calls_share_each_probe_and_end_when_one_fails():
    async def scenario():
        rig = Rig()
        waits = [rig.call(3600)[1], *(rig.call()[1] for _ in range(100))]
        (await rig.probes.get()).set_result(None)
        second = await rig.probes.get()
        assert rig.probes.empty() and not any(wait.done() for wait in waits)
        second.set_exception(Unavailable("no answer"))
        for wait in waits:
            with pytest.raises(Silent, match="no answer"):
                await wait

    asyncio.run(scenario())


def test_a_probe_that_fails_after_its_calls_were_answered_ends_no_later_call():
    async def scenario():
        rig = Rig()
        call, wait = rig.call()
        probe = await rig.probes.get()
        call.set_result(1)
        later, its_wait = rig.call()
        assert await wait == 1
        probe.set_exception(Unavailable("the connection was lost"))
        await rig.probes.get()
        later.set_result(2)
        assert await its_wait == 2

    asyncio.run(scenario())
