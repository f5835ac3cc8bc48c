"""How fast one gateway may append evidence.

Gateways can take evidence several times faster than a gate folds it. A gate that is 2 s behind feeds its
replicas too late for any vote to be fresh, so an overload would stop every decision. Instead each gateway has
a window of events that a majority of the gates have yet to fold, or of the feeders to deal. The surplus then
waits with its senders, and decisions go on at the rate that the gates can keep.

The window is wide while the gates keep up, so that a storm enters at once. In an overload each gateway scales
its own by the delay that it measures, so none needs to know the gates' speed, or how many others are busy.
"""

import asyncio
import math
import time
from typing import NamedTuple, NoReturn

from galewatch.bell import Bell
from galewatch.cluster.config import ZONES, Port
from galewatch.errors import Unavailable
from galewatch.gate import api
from galewatch.gateway.backend.backend import Backend, next_beat

WIDE_EVENTS = 300_000
"""For each shard of a gate. A shard takes a tenth of a second over so many in a storm."""
NARROW_EVENTS = WIDE_EVENTS // 16
"""The least, likewise. It lets ordinary traffic through when something else makes the gates late."""
DELAY_S = 0.45
"""What an overload settles at. A wait at the sender delays a decision once. A wait before the gate delays its
votes as well, and calls more replicas and executors to work."""
LATE_S = 0.6
"""While a frame has been unfolded for longer, the window is at its narrowest."""
CALM_S = 2.0
"""An overload is over when the window has been neither full nor late for so long."""
WATCH_EVERY_S = 0.1
"""At most, since each watch is a call to every gate and every feeder."""
FRAME_GAP_S = 0.001
"""For each gateway beyond five, so that the leader sees about 1,000 frames a second at most."""
LAG_PROBE_EVERY_S = 0.25


class Watch(NamedTuple):
    """Some frames that are in the log. All but `events` is about the last of them."""

    stored_at: float
    log_index: int
    events: int
    backlog: int
    """How many of this gateway's events were unfolded."""


class Window:
    """Facts and deploy notices count as the samples that a gate could have folded instead."""

    def __init__(self) -> None:
        self.shards = 1
        self._unfolded = 0
        self._unwatched, self._watches = Watch(0.0, 0, 0, 0), list[Watch]()
        self._measured, self._pressed_at = 0, -math.inf

    def has_room(self, now: float) -> bool:
        is_late = self._watches and now - self._watches[0].stored_at > LATE_S
        return self._unfolded < (NARROW_EVENTS * self.shards if is_late else self._width(now))

    def _width(self, now: float) -> int:
        return self._measured if now - self._pressed_at < CALM_S else WIDE_EVENTS * self.shards

    def sending(self, events: int) -> None:
        self._unfolded += events

    def sent(self, events: int, index: int | None, now: float) -> None:
        """`index` is None if the append failed."""
        if index is None:
            self._unfolded -= events
        else:
            last = self._unwatched
            self._unwatched = Watch(now, max(last.log_index, index), last.events + events, self._unfolded)

    @property
    def log_index(self) -> int:
        return self._unwatched.log_index

    @property
    def needs_watch(self) -> bool:
        return self._unwatched.events >= NARROW_EVENTS * self.shards

    def watch(self) -> Watch:
        self._watches.append(watch := self._unwatched)
        self._unwatched = watch._replace(events=0)
        return watch

    def folded(self, watch: Watch, now: float) -> None:
        self._watches.remove(watch)
        self._unfolded -= watch.events
        delay_s, width = now - watch.stored_at, self._width(watch.stored_at)
        if delay_s > DELAY_S or watch.backlog >= width:
            fitting = int(watch.backlog * DELAY_S / max(delay_s, DELAY_S / 2))
            self._measured, self._pressed_at = max(NARROW_EVENTS * self.shards, fitting), now


class Pace:
    def __init__(self, backend: Backend, bell: Bell) -> None:
        """It rings `bell` when a frame has ended, or there may be room for another."""
        self._backend = backend
        self._bell = bell
        self.window = Window()
        self.gateways = 1
        """On this machine."""
        self._departure: asyncio.Event | None = None
        self.gate_lags = False
        """Whether this machine's gate is more than a second behind."""

    @property
    def machines(self) -> int:
        return len(self._backend.settings.machines) if self._backend.configured else ZONES

    async def departure(self) -> None:
        """In a large cluster, frames and patches leave together, so that the leader wakes once for all."""
        if (gap_s := FRAME_GAP_S * (self.machines * self.gateways - ZONES)) > 0:
            if self._departure is None or self._departure.is_set():
                self._departure, loop = asyncio.Event(), asyncio.get_running_loop()
                loop.call_later(gap_s - loop.time() % gap_s, self._departure.set)
            await self._departure.wait()

    @property
    def has_room(self) -> bool:
        return self.window.has_room(time.monotonic())

    def sent(self, events: int, index: int | None) -> None:
        self.window.sent(events, index, time.monotonic())
        self._bell.ring()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_lag())
            while True:
                if await self._bell.wait(lambda: self.window.needs_watch, 60):
                    tasks.create_task(self._reopen(self.window.watch()))
                    await asyncio.sleep(WATCH_EVERY_S)

    async def _reopen(self, watch: Watch) -> None:
        await_majority, ports = self._backend.gates.await_majority, (Port.GATE, Port.REPLICAS)
        await asyncio.gather(*(await_majority(watch.log_index, port) for port in ports))
        self.window.folded(watch, time.monotonic())
        self._bell.ring()

    async def _watch_lag(self) -> NoReturn:
        reached = 0
        while True:
            await next_beat(LAG_PROBE_EVERY_S)
            if (index := self.window.log_index) > reached:
                try:
                    await self._backend.gates.ask_any(api.REACH, index)
                    reached, self.gate_lags = index, False
                except Unavailable:
                    self.gate_lags = True
