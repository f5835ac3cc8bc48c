"""A gateway's chores wake together."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch.gateway.backend import backend


@pytest.mark.parametrize(("now", "wakes_at"), [(7.0, 7.5), (7.01, 7.5), (7.4, 7.5), (7.499, 8.0)])
def test_a_chore_sleeps_until_the_next_beat_even_if_its_timer_was_early(monkeypatch, now, wakes_at):
    slept = []

    async def sleep(seconds):
        slept.append(seconds)

    loop = SimpleNamespace(time=lambda: now)
    monkeypatch.setattr(backend, "asyncio", SimpleNamespace(get_running_loop=lambda: loop, sleep=sleep))
    asyncio.run(backend.next_beat(0.5))
    assert slept == [pytest.approx(wakes_at - now)]
