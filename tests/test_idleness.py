"""A stage is idle only while it sleeps in a wait for work."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch import idleness
from galewatch.gateway.intake.window import BUSY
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


class Machine:
    """Stands in for the clocks and the loop's timers."""

    def __init__(self, monkeypatch):
        self.wall_s = self.computed_s = 0.0
        self.alarm, self.alarms_set = None, 0
        clocks = SimpleNamespace(monotonic=lambda: self.wall_s, thread_time=lambda: self.computed_s)
        monkeypatch.setattr(idleness, "time", clocks)
        monkeypatch.setattr(idleness, "asyncio", SimpleNamespace(get_running_loop=lambda: self))

    def call_later(self, gap_s, ring):
        self.alarm, self.alarms_set = (self.wall_s + gap_s, ring), self.alarms_set + 1
        return SimpleNamespace(cancel=lambda: setattr(self, "alarm", None))

    async def pass_time(self, wall_s, computing_s=0.0, slice_s=0.001):
        """Its thread gets the processor once in each slice."""
        for _ in range(slices := round(wall_s / slice_s)):
            self.wall_s, self.computed_s = self.wall_s + slice_s, self.computed_s + computing_s / slices
            if self.alarm and self.alarm[0] <= self.wall_s:
                self.alarm[1]()


def test_neither_work_between_waits_nor_other_tasks_work_during_one_is_idle(monkeypatch):
    async def scene():
        await clock.wait(machine.pass_time(0.5, 0.2))
        await machine.pass_time(0.5, 0.1)  # Its machine lost the rest.

    machine, clock = Machine(monkeypatch), IdleClock()
    asyncio.run(scene())
    assert clock.busy_share(1) == pytest.approx(0.7)


@pytest.mark.parametrize("wait_s", [0.4, 0.8, 1.6])
@pytest.mark.parametrize("is_throttled", [False, True])
def test_a_wait_that_is_drawn_out_for_want_of_the_processor_is_not_idle(monkeypatch, wait_s, is_throttled):
    async def scene():
        for _ in range(10):
            await clock.wait(machine.pass_time(wait_s, wait_s / 40, 0.4 if is_throttled else 0.001))

    machine, clock = Machine(monkeypatch), IdleClock()
    asyncio.run(scene())
    assert clock.busy_share(4) >= BUSY if is_throttled else clock.busy_share(4) < 0.05


def test_a_long_wait_sets_few_alarms_and_leaves_none(monkeypatch):
    machine, clock = Machine(monkeypatch), IdleClock()
    asyncio.run(clock.wait(machine.pass_time(60)))
    assert machine.alarms_set < 25 and machine.alarm is None
