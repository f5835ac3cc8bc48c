"""A gateway goes by the three quickest zones that are up, and asks no more of them than it must."""

import asyncio
import math
from collections import Counter

import pytest

from galewatch.gate import api
from galewatch.gateway.intake.progress import FoldWatcher, Progress
from galewatch.replica.api import ABSORBED
from galewatch.wire.rpc import NotSent
from tests.gateway.intake.model import SkippingSelector, on_virtual_time
from tests.gateway.intake.test_shares import StuckGates

DOWN, HUNG = None, math.inf


class Zones(StuckGates):
    """An entry's index is the time at which it was stored. Each zone folds it after its own delay."""

    def __init__(self, delays_s):
        super().__init__()
        self.clock, self.delays_s, self.calls = SkippingSelector(), delays_s, Counter()

    async def _call(self, zone, method, entry, timeout_s):
        self.calls[zone] += 1
        if self.delays_s[zone] is DOWN:
            raise NotSent("refused")
        if method is api.STATUS:
            return api.GateStatus(open_slots=7)
        await asyncio.sleep(min(timeout_s, wait_s := entry[0] + self.delays_s[zone] - self.clock.now))
        if wait_s > timeout_s:
            raise NotSent("it has not greeted")
        return 1.0

    def probe(self, count, then=()):
        """Returns each probe's delay, and the decisions owed. After the first, the delays are `then`."""

        async def scene():
            running, found = asyncio.create_task((watcher := FoldWatcher(self)).run()), []
            for _ in range(count):
                await asyncio.sleep(0.5)
                index = self.clock.now
                while (progress := await watcher.ask([(index, self.clock.now - index)])).log_index < index:
                    pass
                found.append((round(self.clock.now - index, 1), progress.decisions_owed))
                self.delays_s = then or self.delays_s
            running.cancel()
            return found

        return on_virtual_time(self.clock, scene())


@pytest.mark.parametrize(
    ("delays_s", "expected"),
    [
        ([0.1, 0.2, 0.3, 0.1, 0.1], (0.3, 0)),
        ([HUNG, HUNG, 0.1, 0.2, 0.3], (0.3, 0)),
        ([0.1, 0.1, 3, 5, HUNG], (3, 7)),
        ([DOWN, DOWN, 0.1, 0.2, 0.3], (0.3, 0)),
        ([DOWN, DOWN, DOWN, 0.2, 0.3], (0.3, 0)),
        ([DOWN] * 5, (0, 0)),
    ],
)
def test_the_delay_is_that_of_a_majority(delays_s, expected):
    assert Zones(delays_s).probe(4)[-1] == expected


def test_two_zones_are_not_asked_while_the_others_are_quick():
    (zones := Zones([0.1] * 5)).probe(10)
    assert zones.calls == {0: 20, 1: 20, 2: 20}


def test_zones_that_were_all_down_are_awaited_again_once_they_are_up():
    assert Zones([DOWN] * 5).probe(4, then=[0.3] * 5)[-1] == (0.3, 0)


def test_a_feeder_that_does_not_answer_shows_no_time_to_spare():
    class IdleGatesWithNoFeeders(Zones):
        async def _call(self, zone, method, entry, timeout_s):
            if method is ABSORBED:
                raise NotSent("refused")
            return 0.1

    async def scene():
        running = asyncio.create_task((watcher := FoldWatcher(zones)).run())
        await asyncio.sleep(0.5)
        progress = await watcher.ask([(1, 0.0)])
        running.cancel()
        return progress

    zones = IdleGatesWithNoFeeders([0] * 5)
    assert on_virtual_time(zones.clock, scene()) == Progress(1, 0, busy_share=1.0)
