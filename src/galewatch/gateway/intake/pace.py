"""How fast one gateway may append evidence.

Gateways can take evidence several times faster than a gate folds it. A gate that is 2 s behind feeds its
replicas too late for any vote to be fresh, so an overload would stop every decision. Instead each gateway has
a window of events that a majority of the gates have yet to fold, or of the feeders to deal. The surplus then
waits with its senders, and decisions go on at the rate that the gates can keep.
"""

import asyncio
from typing import NoReturn

from galewatch.bell import Bell
from galewatch.cluster.config import ZONES, Port
from galewatch.errors import Unavailable
from galewatch.gate import api
from galewatch.gateway.backend.backend import Backend, next_beat

UNFOLDED_EVENTS_MAX = 1_500_000
"""Shared among all gateways. It takes a gate half a second in a storm. A wait at the sender delays a decision
once. A wait before the gate delays its votes as well, and calls more replicas and executors to work."""
FRAME_GAP_S = 0.0015
"""For each machine beyond five, so that the leader sees under 700 frames a second however many there are."""
LAG_PROBE_EVERY_S = 0.25


class Pace:
    def __init__(self, backend: Backend, bell: Bell) -> None:
        """It rings `bell` when a frame has ended, or there may be room for another."""
        self._backend = backend
        self._bell = bell
        self._unfolded = self._unwatched = self._index = 0
        self.gate_lags = False
        """Whether this machine's gate is more than a second behind."""

    @property
    def frame_gap_s(self) -> float:
        return FRAME_GAP_S * (self.machines - ZONES)

    @property
    def has_room(self) -> bool:
        return self._unfolded < self._window

    def sending(self, events: int) -> None:
        self._unfolded += events

    def sent(self, events: int, index: int | None) -> None:
        """`index` is None if the append failed."""
        if index is None:
            self._unfolded -= events
        else:
            self._unwatched, self._index = self._unwatched + events, max(self._index, index)
        self._bell.ring()

    async def run(self) -> None:
        await asyncio.gather(self._keep_reopening(), self._watch_lag())

    @property
    def machines(self) -> int:
        return len(self._backend.settings.machines) if self._backend.configured else ZONES

    @property
    def _window(self) -> int:
        return UNFOLDED_EVENTS_MAX // self.machines

    async def _keep_reopening(self) -> None:
        """Each quarter of the window is watched on its own, so that it slides."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                if await self._bell.wait(lambda: self._unwatched >= self._window // 4, 60):
                    tasks.create_task(self._reopen(self._unwatched, self._index))
                    self._unwatched = 0

    async def _reopen(self, events: int, index: int) -> None:
        await self._backend.gates.await_majority(index, Port.GATE)
        if self.machines > ZONES:
            await self._backend.gates.await_majority(index, Port.REPLICAS)
        self._unfolded -= events
        self._bell.ring()

    async def _watch_lag(self) -> NoReturn:
        reached = 0
        while True:
            await next_beat(LAG_PROBE_EVERY_S)
            if (index := self._index) > reached:
                try:
                    await self._backend.gates.ask_any(api.REACH, index)
                    reached, self.gate_lags = index, False
                except Unavailable:
                    self.gate_lags = True
