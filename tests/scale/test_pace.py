"""A gateway's window closes when the gates or the feeders fall behind, and reopens as they catch up."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch.bell import Bell
from galewatch.cluster.config import Port
from galewatch.gateway.intake.pace import UNFOLDED_EVENTS_MAX, Pace


async def turns():
    for _ in range(20):
        await asyncio.sleep(0)


@pytest.mark.parametrize("slow", [Port.GATE, Port.REPLICAS])
@pytest.mark.parametrize("machines", [5, 20])
def test_the_window_slides(slow, machines):
    quarter = UNFOLDED_EVENTS_MAX // machines // 4

    async def scene():
        folded = {index: asyncio.Event() for index in range(1, 5)}
        gates = SimpleNamespace(
            await_majority=lambda index, port: folded[index].wait() if port is slow else asyncio.sleep(0),
            ask_any=lambda *_: turns(),
        )
        settings = SimpleNamespace(machines=range(machines))
        bell = Bell()
        pace = Pace(SimpleNamespace(configured=True, settings=settings, gates=gates), bell)
        running = asyncio.create_task(pace.run())
        for index in folded:
            assert pace.has_room
            pace.sending(quarter)
            pace.sent(quarter, index)
            await turns()

        for reopen in folded[1].set, lambda: pace.sent(quarter, None):
            waiting = asyncio.create_task(bell.wait(lambda: pace.has_room, 3600))
            await turns()
            assert not waiting.done()
            reopen()
            await turns()
            assert waiting.done()
            pace.sending(quarter)
        running.cancel()

    asyncio.run(scene())
