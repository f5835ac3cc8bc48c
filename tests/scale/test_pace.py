"""A gateway's window closes when the gates or the feeders fall behind, and reopens as they catch up."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch.bell import Bell
from galewatch.cluster.config import Port
from galewatch.gateway.intake.pace import UNFOLDED_EVENTS_MAX, Pace

MACHINES = 20
QUARTER = UNFOLDED_EVENTS_MAX // MACHINES // 4


async def turns():
    for _ in range(20):
        await asyncio.sleep(0)


@pytest.mark.parametrize("slow", [Port.GATE, Port.REPLICAS])
def test_the_window_slides(slow):
    async def scene():
        folded = {index: asyncio.Event() for index in range(1, 5)}
        gates = SimpleNamespace(
            await_majority=lambda index, port: folded[index].wait() if port is slow else asyncio.sleep(0),
            ask_any=lambda *_: turns(),
        )
        settings = SimpleNamespace(machines=range(MACHINES))
        bell = Bell()
        pace = Pace(SimpleNamespace(configured=True, settings=settings, gates=gates), bell)
        running = asyncio.create_task(pace.run())
        for index in folded:
            assert pace.has_room
            pace.sending(QUARTER)
            pace.sent(QUARTER, index)
            await turns()

        for reopen in folded[1].set, lambda: pace.sent(QUARTER, None):
            waiting = asyncio.create_task(bell.wait(lambda: pace.has_room, 3600))
            await turns()
            assert not waiting.done()
            reopen()
            await turns()
            assert waiting.done()
            pace.sending(QUARTER)
        running.cancel()

    asyncio.run(scene())
