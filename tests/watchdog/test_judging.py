"""What counts as a hang, on made-up histories. No time passes."""

import asyncio
import random

import pytest

from galewatch.watchdog import pulse
from galewatch.watchdog.watch import LOOK_EVERY_S, Activity, MissedBeats

LIMITS = pulse.Limits(blocked_s=15, cpu_s=60)


def until_judged(states):
    """Returns the states up to the verdict, and that verdict."""
    silence, cpu_s, reads = MissedBeats(Activity(0)), 0.0, 0
    for looks, state in enumerate(states, 1):
        cpu_s += {"computing": LOOK_EVERY_S, "throttled": LOOK_EVERY_S / 8}.get(state, 0)
        reads += state == "reading"
        disk_waits = frozenset([(1, reads)] if state in ("reading", "on a dead disk") else [])
        if hang := silence.judge(Activity(cpu_s, state in ("computing", "starved"), disk_waits), LIMITS):
            return states[:looks], hang
    return states, None


@pytest.mark.parametrize("seed", range(50))
def test_only_time_that_a_process_spends_itself_counts_against_it(seed):
    rng, kinds = random.Random(seed), ["computing", "throttled", "starved", "reading", "blocked"]
    states, hang = until_judged(rng.choices(kinds, [rng.random() ** 4 for _ in kinds], k=2000))
    cpu_s = (states.count("computing") + states.count("throttled") / 8) * LOOK_EVERY_S
    blocked_s = 1 + states.count("blocked") * LOOK_EVERY_S
    assert cpu_s < LIMITS.cpu_s + LOOK_EVERY_S and blocked_s <= LIMITS.blocked_s
    assert bool(hang) == (cpu_s >= LIMITS.cpu_s or blocked_s == LIMITS.blocked_s)
    assert not hang or hang.has_spun == (cpu_s >= LIMITS.cpu_s)


def test_a_disk_that_has_stopped_answering_is_no_excuse():
    assert until_judged(["reading"] * 1000)[1] is None
    assert until_judged(["reading"] + ["on a dead disk"] * 30)[1].cause == "has not run for 15 s"


@pytest.mark.parametrize(
    ("fate", "is_dead"),
    [("wakes", False), ("returns", False), ("is cancelled", False), ("sleeps", True), ("is let down", True)],
)
def test_a_vital_task_is_dead_if_it_never_wakes_or_ends_unasked(fate, is_dead):
    async def job():
        while await awaited[-1]:
            pass

    async def scenario():
        awaited.append(asyncio.Future())
        (tasks := pulse.VitalTasks()).add(task := asyncio.create_task(job()))
        for beat in range(1000):
            await asyncio.sleep(0)
            if dead := tasks.find_dead():
                return dead
            if beat % 120 or task.done():
                continue
            if fate in ("wakes", "returns"):
                awaited[-1].set_result(fate == "wakes")
                awaited.append(asyncio.Future())
            elif fate != "sleeps":
                (task if fate == "is cancelled" else awaited[-1]).cancel()
        return ""

    awaited = []
    assert asyncio.run(scenario()).endswith(".job") == is_dead
