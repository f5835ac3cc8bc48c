"""A gateway's window closes when the gates or the feeders fall behind, and reopens as they catch up."""

import asyncio
from collections import deque
from types import SimpleNamespace
from unittest import mock

import pytest

from galewatch.cluster.config import Port
from galewatch.gateway.intake import pace as pacing
from galewatch.gateway.intake.intake import FRAME_EVENTS_MAX
from galewatch.gateway.intake.pace import WATCH_EVERY_S, WIDE_EVENTS, InFlightWindow, IntakePace
from galewatch.notifier import Notifier
from galewatch.replica.server.worker import Worker
from tests.wire.test_rpc import make_local_machine

STEP_S, STORM_AT_S, END_S = 0.02, 5, 25


async def turns():
    for _ in range(20):
        await asyncio.sleep(0)


@pytest.mark.parametrize("slow", [Port.GATE, Port.REPLICAS])
def test_the_window_slides(slow, monkeypatch):
    quarter = WIDE_EVENTS // 4
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: 0))
    monkeypatch.setattr(pacing, "WATCH_EVERY_S", 0)

    async def scene():
        folded = {index: asyncio.Event() for index in range(1, 5)}
        gates = SimpleNamespace(
            await_majority=lambda index, port, *_: folded[index].wait() if port is slow else asyncio.sleep(0),
            ask_any=lambda *_: turns(),
        )
        notifier = Notifier()
        pace = IntakePace(SimpleNamespace(gates=gates), notifier)
        running = asyncio.create_task(pace.run())
        for index in folded:
            assert pace.has_room
            pace.window.sending(quarter)
            pace.sent(quarter, index)
            await turns()

        for reopen in folded[1].set, lambda: pace.sent(quarter, None):
            waiting = asyncio.create_task(notifier.wait(lambda: pace.has_room, 3600))
            await turns()
            assert not waiting.done()
            reopen()
            await turns()
            assert waiting.done()
            pace.window.sending(quarter)
        running.cancel()

    asyncio.run(scene())


def test_gateways_wait_for_a_members_own_worker_while_it_follows_the_log(tmp_path):
    async def scene():
        worker = Worker(make_local_machine(tmp_path), mock.Mock())
        worker._stances = SimpleNamespace(index=1)
        await worker._feeder._reach(5)
        worker._is_following = True
        waiting = asyncio.create_task(worker._feeder._reach(5))
        await turns()
        assert not waiting.done()
        worker._stances.index = 5
        worker._notifier.notify()
        await waiting

    asyncio.run(scene())


def storm(gateways, shards, rate, capacity, transit_s=0.15, pause_s=0.0):
    """A model in which the load rises tenfold at once, to `rate`, and gates fold `capacity` events a second.
    They pause for `pause_s` every 2.7 s.

    For each step of the storm: how long events have waited at a gateway, and how far the gates are behind.
    Then the events that were folded in a second of it.
    """
    windows, waiting, watched_at = (
        [InFlightWindow() for _ in range(gateways)],
        [0] * gateways,
        [-1] * gateways,
    )
    frames, watches, waits, lags = deque(), [], [], []
    head = folded = before = 0
    for step in range(int(END_S / STEP_S)):
        now = step * STEP_S
        for n, window in enumerate(windows):
            window.shards = shards
            waiting[n] += int(rate * STEP_S / gateways / (1 if now >= STORM_AT_S else 10))
            if window.has_room(now):
                window.sending(events := min(waiting[n], FRAME_EVENTS_MAX))
                window.sent(events, head := head + events, now)
                waiting[n] -= events
                frames.append((head, now))
            if window.needs_watch and now >= watched_at[n] + WATCH_EVERY_S:
                watched_at[n] = now
                watches.append((window, window.watch()))
        arrived = max((end for end, at in frames if at <= now - transit_s), default=folded)
        folded = min(arrived, folded + capacity * STEP_S * (now % 2.7 >= pause_s))
        while frames and frames[0][0] <= folded:
            frames.popleft()
        for window, watch in [one for one in watches if one[1].log_index <= folded]:
            watches.remove((window, watch))
            window.folded(watch, now)
        if now < STORM_AT_S:
            before = folded
        else:
            waits.append(max(waiting) * gateways / rate)
            lags.append(now - frames[0][1] if frames else 0)
    return waits, lags, (folded - before) / (END_S - STORM_AT_S)


@pytest.mark.parametrize(
    ("gateways", "shards", "rate"), [(1, 1, 6e5), (2, 6, 6e6), (6, 6, 6e6), (30, 6, 6e6)]
)
def test_a_storm_that_the_gates_can_fold_does_not_wait(gateways, shards, rate):
    waits, _, _ = storm(gateways, shards, rate, 1.2 * rate, transit_s=0.3)
    assert max(waits) == 0


@pytest.mark.parametrize("gateways", [6, 20])
def test_a_slow_way_to_the_gates_and_their_pauses_cost_a_storm_no_throughput(gateways):
    waits, _, folded = storm(gateways, 6, 6e6, 8e6, transit_s=0.5, pause_s=0.4)
    assert max(waits) < 0.5 and folded > 0.95 * 6e6


overloads = pytest.mark.parametrize(
    ("gateways", "shards", "capacity"), [(1, 1, 3e5), (5, 1, 1e6), (5, 1, 5e6), (6, 6, 3e6), (30, 6, 8e6)]
)


@overloads
def test_twice_what_the_gates_can_fold_keeps_them_busy_and_under_two_seconds_behind(
    gateways, shards, capacity
):
    """The goal is closer, and is not met: `tests/known_bugs/test_overload.py` has its limits."""
    _, lags, folded = storm(gateways, shards, 2 * capacity, capacity)
    assert max(lags) < 1.8
    assert max(lags[len(lags) // 4 :]) < 1.1
    assert folded > 0.9 * capacity


def test_ordinary_traffic_passes_gates_that_are_late_for_another_reason():
    _, _, folded = storm(6, 6, 6e5, 8e6, transit_s=0.9)
    assert folded > 0.9 * 6e5
