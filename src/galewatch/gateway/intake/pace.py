"""How fast one gateway may append evidence.

Gateways can take evidence several times faster than a gate folds it. A gate that is 2 s behind feeds its
replicas too late for any vote to be fresh, so an overload would stop every decision. Instead each gateway has
a window of events that a majority of the gates have yet to fold, or of the feeders to deal. The surplus then
waits with its senders, and decisions go on at the rate that the gates can keep.

The window is wide while the gates keep up, so that a storm enters at once. In an overload it is what they
fold of this gateway's events in `DELAY_S`, at the best rate that they have lately shown. So no gateway needs
to know how many others are busy, and one long pass of a gate does not leave the gates idle afterwards.
"""

import asyncio
import math
import time
from collections import deque
from typing import NamedTuple, NoReturn

from galewatch.cluster.config import ZONES, Port
from galewatch.errors import Unavailable
from galewatch.gate import api
from galewatch.gateway.backend.backend import Backend, next_beat
from galewatch.notifier import Notifier
from galewatch.wire.rpc import Method

WIDE_EVENTS = 300_000
"""For each shard of a gate. A shard takes a tenth of a second over so many in a storm."""
NARROW_EVENTS = WIDE_EVENTS // 16
"""The least, likewise. It lets ordinary traffic through when something else makes the gates late."""
DELAY_S = 0.8
"""From the log to word of the fold, in an overload. A storm that the gates keep up with takes up to 0.6 s."""
BEST_OF_S = 2.0
ASKINGS_MAX = 3
"""A gate that is behind says so after a second. Those that hang must not close the window for ever."""
CALM_S = 2.0
"""An overload is over when no frame has been late for so long, and none has filled the window."""
WATCH_EVERY_S = 0.1
"""At most, since each watch is a call to every gate and every feeder."""
FRAME_GAP_S = 0.001
"""For each gateway beyond five, so that the leader sees about 1,000 frames a second at most."""
LAG_PROBE_EVERY_S = 0.25


class WatchedFrames(NamedTuple):
    """Some frames that are in the log. All but `events` is about the last of them."""

    stored_at: float
    log_index: int
    events: int
    backlog: int
    """How many of this gateway's events were unfolded."""


class InFlightWindow:
    """Facts and deploy notices count as the samples that a gate could have folded instead."""

    def __init__(self) -> None:
        self.shards = 1
        self._unfolded = 0
        self._unwatched, self._watches = WatchedFrames(0.0, 0, 0, 0), list[WatchedFrames]()
        self._pressed_at = -math.inf
        self._fitting = deque[tuple[float, int]]()
        """When frames were lately folded, and the window that would have taken `DELAY_S` at that rate."""

    def has_room(self, now: float) -> bool:
        return self._unfolded < self._width(now)

    def _width(self, now: float) -> int:
        is_late = self._watches and now - self._watches[0].stored_at > DELAY_S
        least = NARROW_EVENTS if is_late or now - self._pressed_at < CALM_S else WIDE_EVENTS
        return max([least * self.shards, *(width for _, width in self._fitting)])

    def sending(self, events: int) -> None:
        self._unfolded += events

    def sent(self, events: int, index: int | None, now: float) -> None:
        """`index` is None if the append failed."""
        if index is None:
            self._unfolded -= events
        else:
            last = self._unwatched
            self._unwatched = WatchedFrames(
                now, max(last.log_index, index), last.events + events, self._unfolded
            )

    @property
    def log_index(self) -> int:
        return self._unwatched.log_index

    @property
    def needs_watch(self) -> bool:
        return self._unwatched.events >= NARROW_EVENTS * self.shards // 2

    def watch(self) -> WatchedFrames:
        self._watches.append(watch := self._unwatched)
        self._unwatched = watch._replace(events=0)
        return watch

    def folded(self, watch: WatchedFrames, now: float) -> None:
        self._watches.remove(watch)
        self._unfolded -= watch.events
        if (delay_s := now - watch.stored_at) > DELAY_S or watch.backlog >= self._width(now):
            self._pressed_at = now
        self._fitting.append((now, int(watch.backlog * DELAY_S / max(delay_s, DELAY_S / 2))))
        while self._fitting[0][0] < now - BEST_OF_S:
            self._fitting.popleft()


async def is_folded(backend: Backend, index: int, of_feeders: Method[int, None] = api.REACH) -> bool:
    """Waits up to a second for most gates and feeders to pass this entry, unless they are down."""
    asked_at, await_most = time.monotonic(), backend.gates.await_majority
    await asyncio.gather(await_most(index, Port.GATE), await_most(index, Port.REPLICAS, of_feeders))
    return time.monotonic() - asked_at < 0.9 * api.WAIT_S


class IntakePace:
    def __init__(self, backend: Backend, notifier: Notifier) -> None:
        """It notifies `notifier` when a frame has ended, or there may be room for another."""
        self._backend = backend
        self._notifier = notifier
        self.window = InFlightWindow()
        self.gateways = 1
        """On this machine."""
        self._departure: asyncio.Event | None = None
        self.gate_lags = False
        """Whether this machine's gate is more than a second behind, and another more than two."""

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
        self._notifier.notify()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_lag())
            while True:
                if await self._notifier.wait(lambda: self.window.needs_watch, 60):
                    tasks.create_task(self._reopen(self.window.watch()))
                    await asyncio.sleep(WATCH_EVERY_S)

    async def _reopen(self, watch: WatchedFrames) -> None:
        for _ in range(ASKINGS_MAX):
            if await is_folded(self._backend, watch.log_index):
                break
        self.window.folded(watch, time.monotonic())
        self._notifier.notify()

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
