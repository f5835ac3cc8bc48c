"""Which changes wait for which. The gap is made so long that no timer ends by itself."""

import asyncio

import pytest

from galewatch.gateway import bursts


@pytest.fixture
def turns(monkeypatch):
    monkeypatch.setattr(bursts, "GAP_S", 1000)
    monkeypatch.setattr(bursts, "NO_WAITING_S", 1000)
    return bursts.Bursts()


async def settle():
    for _ in range(5):
        await asyncio.sleep(0)


def test_the_first_goes_at_once_and_a_full_burst_goes_in_order(turns):
    gone = []

    async def change(number):
        await turns.turn()
        gone.append(number)

    async def scene():
        async with asyncio.TaskGroup() as tasks:
            for number in range(bursts.FULL):
                tasks.create_task(change(number))
            await settle()
            assert gone == [0]
            tasks.create_task(change(bursts.FULL))
            await settle()
            assert gone == list(range(bursts.FULL + 1))

    asyncio.run(scene())


def test_a_sender_that_awaits_each_answer_waits_only_once(turns, monkeypatch):
    async def scene():
        await turns.turn()
        monkeypatch.setattr(bursts, "GAP_S", 0.2)
        await turns.turn()
        monkeypatch.setattr(bursts, "GAP_S", 1000)
        third = asyncio.create_task(turns.turn())
        await settle()
        assert third.done()

    asyncio.run(scene())
