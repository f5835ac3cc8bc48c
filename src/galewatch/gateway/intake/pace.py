"""How fast one gateway may append evidence.

Gateways can take evidence several times faster than a gate folds it. A gate that is 2 s behind feeds its
replicas too late for any vote to be fresh, so an overload would stop every decision. Instead each gateway has
a window of events that a majority of the gates have yet to fold, or of the feeders to deal. The surplus then
waits with its senders, and decisions go on at the rate that the gates can keep.

The window is counted in cost: facts, deploy notices and patches weigh as much as the samples that a gate
could have folded instead. It is as wide as the gates have lately been fast, so it grows with their shards.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Iterator
from typing import NoReturn

from galewatch.bell import Bell
from galewatch.cluster.config import ZONES, Port
from galewatch.errors import Unavailable
from galewatch.gate import api
from galewatch.gateway.backend.backend import Backend, next_beat

UNFOLDED_EVENTS_MAX = 1_500_000
"""Shared among all gateways. A gate of one process takes half a second over it in a storm."""
UNFOLDED_S = 0.5
"""For faster gates. A wait at the sender delays a decision once. A wait before the gate delays its votes as
well, and calls more replicas and executors to work."""
MEASURED_S = 1.0
PATCH_WEIGHT, PATCH_BYTE_WEIGHT = 1000, 2
FRAME_GAP_S = 0.0015
"""For each machine beyond five, so that the leader sees under 700 frames a second however many there are."""
LAG_PROBE_EVERY_S = 0.25


class Pace:
    def __init__(self, backend: Backend, bell: Bell) -> None:
        """It rings `bell` when a frame has ended, or there may be room for another."""
        self._backend = backend
        self._bell = bell
        self._unfolded = self._unwatched = self._index = 0
        self._patches_weight = 0
        self._folded = deque[tuple[float, int]]()
        """When the gates were lately seen to have folded some of this gateway's events, and how many."""
        self.gateways = 1
        """On this machine."""
        self.gate_lags = False
        """Whether this machine's gate is more than a second behind."""

    @property
    def frame_gap_s(self) -> float:
        return FRAME_GAP_S * (self.machines - ZONES)

    @property
    def has_room(self) -> bool:
        """Patches take half of the window at most, so that a flood of them cannot shut out evidence."""
        window = self._window
        return self._unfolded + min(self._patches_weight, window // 2) < window

    @contextlib.contextmanager
    def patch(self, size: int) -> Iterator[None]:
        """The block ends when a gate has answered the patch."""
        self._patches_weight += (weight := PATCH_WEIGHT + PATCH_BYTE_WEIGHT * size)
        try:
            yield
        finally:
            was_full = not self.has_room
            self._patches_weight -= weight
            if was_full:
                self._bell.ring()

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
        while self._folded and self._folded[0][0] < time.monotonic() - MEASURED_S:
            self._folded.popleft()
        lately = sum(events for _, events in self._folded)
        return max(self._least_window, int(lately * UNFOLDED_S / MEASURED_S))

    @property
    def _least_window(self) -> int:
        return UNFOLDED_EVENTS_MAX // (self.machines * self.gateways)

    async def _keep_reopening(self) -> None:
        """Each quarter of the least window is watched on its own, so that it slides."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                if await self._bell.wait(lambda: self._unwatched >= self._least_window // 4, 60):
                    tasks.create_task(self._reopen(self._unwatched, self._index))
                    self._unwatched = 0

    async def _reopen(self, events: int, index: int) -> None:
        await self._backend.gates.await_majority(index, Port.GATE)
        await self._backend.gates.await_majority(index, Port.REPLICAS)
        self._unfolded -= events
        self._folded.append((time.monotonic(), events))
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
