"""Producers whose bodies crawl in together are each sent on to another machine, and only seldom."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch.errors import Unavailable
from galewatch.gateway.intake import crowding as module
from galewatch.gateway.intake.crowding import Crowding


def refusals(arrival_s, seconds=100):
    """Each sends a batch a second, and comes back here whatever it is told."""
    crowding, found = Crowding(), []
    for second in range(seconds):
        for producer, its_s in arrival_s.items():
            try:
                crowding.admit(producer, second)
                crowding.arrived(producer, second, second + its_s(second))
            except Unavailable:
                found.append((producer, second))
    return found


def slow(second):
    return 0.6


def test_slow_producers_are_refused_soon_and_then_once_a_minute():
    found = refusals({"a": slow, "b": slow, "quick": lambda _: 0.01, None: slow})
    assert found == [("a", 3), ("b", 3), ("a", 63), ("b", 63)]


def test_a_lone_slow_producer_is_sent_on_too():
    assert refusals({"a": slow}) == [("a", 3), ("a", 63)]
    assert refusals({"a": lambda second: 0.6 * (second >= 50)}) == [("a", 53)]


@pytest.mark.parametrize(
    "arrival_s",
    [
        {"a": slow, "b": lambda _: 0.01, None: slow},
        dict.fromkeys("ab", lambda second: 0.6 * (second % 3 > 0)),
    ],
    ids=["one sender's own link", "now and then"],
)
def test_what_does_not_point_to_this_machine_refuses_nobody(arrival_s):
    assert not refusals(arrival_s)


@pytest.mark.parametrize(
    ("probes_s", "is_starved"),
    [([0.2] * 5, True), ([0.2] * 4, False), ([5, 0], False), ([0.2] * 9 + [0], False)],
)
def test_a_machine_that_keeps_stalling_refuses_once_whoever_it_kept_waiting(
    probes_s, is_starved, monkeypatch
):
    async def scene():
        async def ask():
            if not left:
                probed.set()
                await asyncio.Event().wait()
            clock.now += left.pop(0)

        crowding, left, probed, refused = Crowding(), list(probes_s), asyncio.Event(), []
        watching = asyncio.create_task(crowding.watch_for_stalls(ask))
        while not probed.is_set():
            await asyncio.sleep(0)
            crowding.answered("waited", 0.5)
            crowding.answered("quick", 0.01)
        for producer in "waited", "waited", "quick", None:
            try:
                crowding.admit(producer, 0)
            except Unavailable:
                refused.append(producer)
        watching.cancel()
        return refused

    monkeypatch.setattr(module, "time", clock := SimpleNamespace(now=0, monotonic=lambda: clock.now))
    monkeypatch.setattr(module, "PROBE_GAP_S", 0)
    monkeypatch.setattr(module, "REST_S", 0)
    assert asyncio.run(scene()) == ["waited"] * is_starved
