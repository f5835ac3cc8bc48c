"""A model server that has more calls than it can work on, in virtual time."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from galewatch.cluster.config import ModelSettings
from galewatch.policy.world import Need
from galewatch.replica.models import bounds
from galewatch.replica.models.budget import Meter
from galewatch.replica.reasoner import Conclusion, Seat
from tests.known_bugs.staging import run_in_virtual_time
from tests.models.crowd import VIRTUAL_TIME, Crowd, Server, now
from tests.models.scene import NO_DISK, outcome_of, question

YES = Conclusion(True, {}, "yes", [])


@pytest.fixture(autouse=True)
def virtual_time(monkeypatch):
    monkeypatch.setattr(bounds, "time", VIRTUAL_TIME)


def bounded(answer, **settings):
    def opened():
        return asyncio.sleep(0, SimpleNamespace(answer=answer))

    return bounds.BoundedReasoner(
        ModelSettings("python:x", **settings), opened, Meter(NO_DISK / "spent", now)
    )


def about(host, **fields):
    return question(seat=Seat(Need("drain_host", host)), began=now(), **fields)


def median(waits_s):
    return waits_s[len(waits_s) // 2]


@pytest.mark.parametrize("seed", range(3))
def test_a_narrow_server_recovers_from_a_storm(seed):
    """It can answer 3.3 calls a second, and new needs take two of those."""

    async def scene():
        crowd = Crowd(server := Server(8, seed))
        await crowd.run(30)
        storm = crowd.fail(100)
        await crowd.run(60)
        calls = len(server.calls)
        in_the_backlog = await crowd.run(60)
        assert len(server.calls) - calls < 4 * 60
        while crowd.waits_s(crowd.failed_at)[-15] == float("inf") or crowd.waits_s(storm)[-1] == float("inf"):
            assert now() < 330
            await crowd.run(10)
        await crowd.run(60)
        afterwards = await crowd.run(30)
        await crowd.run(15)
        assert crowd.waits_s(in_the_backlog)[-4] < 15
        assert median(crowd.waits_s(afterwards)) < 4.5

    run_in_virtual_time(scene())


def test_reserves_stand_in_for_two_dead_zones_through_a_storm():
    async def scene():
        crowd = Crowd(Server(1000, 0), down=(0, 1))
        storm = crowd.fail(100) + await crowd.run(10)
        await crowd.run(15)
        assert crowd.waits_s(storm)[-5] < 15

    run_in_virtual_time(scene())


@pytest.mark.parametrize("seed", range(20))
def test_waiting_calls_go_in_one_order_whichever_came_first_and_whichever_left(seed):
    async def answer(asked, _):
        order.append(asked.need.target)
        return await asyncio.sleep(0.1, YES)

    async def scene():
        reasoner = bounded(answer, calls_at_once=1)
        first = asyncio.create_task(reasoner.reason(about("first")))
        await asyncio.sleep(0.01)
        calls = {
            host: asyncio.create_task(reasoner.reason(about(host, **fields[host])))
            for host in chance.sample(list(fields), len(fields))
        }
        await asyncio.sleep(0.01)
        for host in gone:
            calls[host].cancel()
        await asyncio.wait([first, *calls.values()])

    fields = {
        "in time": {"wanted_for_s": 5},
        "new a": {},
        "new b": {},
        "long overdue": {"wanted_for_s": 90},
        "overdue": {"wanted_for_s": 11},
        "reserve": {"extra": 1, "wanted_for_s": 3},
        "earlier reserve": {"extra": 1, "wanted_for_s": 30},
        "second group": {"extra": 5, "wanted_for_s": 90},
    }
    order, chance = [], random.Random(seed)
    gone = chance.sample(list(fields), seed % 6)
    run_in_virtual_time(scene())
    assert order == ["first", *(host for host in fields if host not in gone)]


def test_a_model_that_has_slowed_and_queues_nothing_gets_its_whole_window_back():
    async def answer(*_):
        nonlocal running
        running += 1
        try:
            return await asyncio.sleep(2 if now() < 10 else 14, YES)
        finally:
            running -= 1

    async def keep_asking(reasoner, host):
        while True:
            await outcome_of(reasoner, about(host, wanted_for_s=60))

    async def scene():
        reasoner = bounded(answer)
        async with asyncio.TaskGroup() as tasks:
            askers = [tasks.create_task(keep_asking(reasoner, f"h{number}")) for number in range(40)]
            for _ in range(300):
                await asyncio.sleep(1.001)
                windows.append(running)
            for asker in askers:
                asker.cancel()

    running, windows = 0, []
    run_in_virtual_time(scene())
    assert min(windows) < 8 and set(windows[-60:]) == {16}
