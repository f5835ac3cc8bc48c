"""A stage is idle only while it sleeps in a wait for work."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch import idleness
from galewatch.idleness import IdleClock, IdleHistory


def history_of(*stretches):
    """Each stretch has its seconds, and the share of them that was idle."""
    history, now, idle_s = IdleHistory(), 0.0, 0.0
    for length_s, idle_share in stretches:
        for _ in range(round(length_s * 100)):
            now, idle_s = now + 0.01, idle_s + 0.01 * idle_share
            history.add((now, idle_s))
    return history


@pytest.mark.parametrize(
    ("stretches", "span_s", "expected"),
    [
        ([], 1, 1),
        ([(100, 0.7)], 0.1, 0.3),
        ([(100, 0.7)], 1000, 0.3),
        ([(10, 1), (9, 0), (1, 1)], 10, 0.9),
        ([(20, 1), (1, 0)], 20, 1),
    ],
)
def test_the_busy_share_is_that_of_the_span_or_of_the_last_second(stretches, span_s, expected):
    assert history_of(*stretches).busy_share(span_s) == pytest.approx(expected, abs=0.03)


def test_neither_work_between_waits_nor_other_tasks_work_during_one_is_idle(monkeypatch):
    async def pass_time(wall_s, computing_s):
        times.wall_s, times.computed_s = times.wall_s + wall_s, times.computed_s + computing_s

    async def scene():
        await clock.wait(pass_time(0.5, 0.2))
        await pass_time(0.5, 0.1)  # Its machine lost the rest.

    times, clock = SimpleNamespace(wall_s=0.0, computed_s=0.0), IdleClock()
    fake = SimpleNamespace(monotonic=lambda: times.wall_s, thread_time=lambda: times.computed_s)
    monkeypatch.setattr(idleness, "time", fake)
    asyncio.run(scene())
    assert clock.busy_share(1) == pytest.approx(0.7)
