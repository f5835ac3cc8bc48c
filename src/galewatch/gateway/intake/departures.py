"""When a gateway of a large cluster writes to the log, and when it sleeps.

Frames leave on a grid whose gap grows with the number of gateways, so that the leader sees about a thousand
of them a second. A request therefore gains nothing by being read at once. And a process that wakes for each
request finds its caches cold, which costs several times what the request does. So the whole event loop naps
between a few points of that grid, and then serves all that has come. Patches leave together at each point.
See journal/cheap-gateways.md.
"""

import asyncio
import math
import time
from typing import NoReturn

from galewatch.cluster.config import ZONES
from galewatch.notifier import Notifier

GAP_FOR_EACH_GATEWAY_S = 0.001
"""For each beyond five. Five gateways have no grid, and take no naps."""
NAP_S_MAX = 0.02
TURNS_BEFORE_A_NAP = 4
"""A request or a reply takes a few turns of the loop to pass through."""
WATCHFUL_S = 0.2
_SHORTEST_NAP_S = 0.001


class Departures:
    def __init__(self) -> None:
        self._gap_s = self._watchful_until = 0.0
        self._frames: list[asyncio.Future[None]] = []
        self._patches: list[asyncio.Future[None]] = []
        self._notifier = Notifier()

    def resize(self, gateways: int) -> None:
        self._gap_s = GAP_FOR_EACH_GATEWAY_S * (gateways - ZONES)

    def stay_awake(self) -> None:
        """A hurried patch waits for no departure, and its sender would lose three naps on every one."""
        self._watchful_until = time.monotonic() + WATCHFUL_S

    async def next(self) -> None:
        await self._wait_among(self._frames)

    async def before_the_next_nap(self) -> None:
        """For a patch. Its answer has many waits, and its sender may await each answer."""
        await self._wait_among(self._patches)

    async def _wait_among(self, waiting: list[asyncio.Future[None]]) -> None:
        if self._gap_s > 0:
            waiting.append(departure := asyncio.get_running_loop().create_future())
            self._notifier.notify()
            await departure

    async def run(self) -> NoReturn:
        while True:
            if not await self._notifier.wait(lambda: self._frames or self._patches, 60):
                continue
            if (gap_s := self._gap_s) > 0:
                await self._pass_time(
                    (time.monotonic() // gap_s + 1) * gap_s, gap_s / math.ceil(gap_s / NAP_S_MAX)
                )
            _let_go(self._frames)
            _let_go(self._patches)

    async def _pass_time(self, until: float, period_s: float) -> None:
        """A gateway that is busy for over half of the time has warm caches, and no time to lose."""
        is_busy = False
        while (woke_at := time.monotonic()) < until - _SHORTEST_NAP_S:
            await _turn_the_loop()
            if self._patches:
                _let_go(self._patches)
                await _turn_the_loop()
            now = time.monotonic()
            nap_s = min(until - now, period_s - now % period_s)
            if is_busy := is_busy or now < self._watchful_until or now - woke_at > period_s / 2:
                await asyncio.sleep(max(nap_s, _SHORTEST_NAP_S))
            elif nap_s > 0:
                time.sleep(nap_s)
        await _turn_the_loop()


def _let_go(waiting: list[asyncio.Future[None]]) -> None:
    for departure in waiting:
        if not departure.done():
            departure.set_result(None)
    waiting.clear()


async def _turn_the_loop() -> None:
    for _ in range(TURNS_BEFORE_A_NAP):
        await asyncio.sleep(0)
