"""When the leader sleeps between writes."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch.log.server import wakeup_batcher


@pytest.mark.parametrize(
    ("idle_s", "event", "expected"),
    [
        (1.0, None, [wakeup_batcher.NAP_S] * 2),
        (0.003, None, [0.003] * 2),
        (0.0, None, []),
        (1.0, wakeup_batcher.WakeupBatcher.on_output, [wakeup_batcher.NAP_S]),
        (1.0, wakeup_batcher.WakeupBatcher.on_urgency, []),
    ],
)
def test_it_naps_once_a_turn_and_only_while_nothing_waits_for_it(monkeypatch, idle_s, event, expected):
    slept, napper = [], wakeup_batcher.WakeupBatcher(lambda: idle_s)
    monkeypatch.setattr(wakeup_batcher, "time", SimpleNamespace(monotonic=lambda: 0.0, sleep=slept.append))

    async def two_turns():
        if event:
            event(napper)
        for _ in range(2):
            napper.on_queued()
            napper.on_queued()
            await asyncio.sleep(0)

    asyncio.run(two_turns())
    assert slept == expected
