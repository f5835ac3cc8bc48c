"""Real intakes on a virtual clock, against a model of the gates."""

import asyncio
import random
import selectors
from bisect import bisect_right
from collections import Counter
from types import SimpleNamespace
from unittest import mock

from galewatch.errors import Unavailable
from galewatch.gate import api
from galewatch.gateway.intake import departures, intake, progress
from galewatch.idleness import RECENT_S
from galewatch.log.entries import Appended, BatchStored, Head
from galewatch.replica.api import ABSORBED
from tests.gateway.intake.test_shares import StuckGates, store

END_S, SETTLED_S = 60, 20


class SkippingSelector(selectors.SelectSelector):
    """Moves a clock on instead of waiting."""

    now = 0.0

    def select(self, timeout=None):
        self.now += timeout + 1e-6
        assert self.now < 3600, "the scene never ends"
        return []


def on_virtual_time(clock, scene):
    virtual = SimpleNamespace(monotonic=lambda: clock.now)
    with (
        mock.patch.object(intake, "time", virtual),
        mock.patch.object(departures, "time", virtual),
        mock.patch.object(progress, "time", virtual),
        asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(clock)) as runner,
    ):
        runner.get_loop().time = lambda: clock.now
        return runner.run(scene)


class Cluster(StuckGates):
    """Its gates fold `capacity` events a second, and nothing during `pause`.

    An entry's index is the time at which they will have passed it, less its way to them.
    """

    only_workers_lag = False
    pauses_are_work = True
    """As a collection of garbage is. A stage that is stopped while it waits counts the pause as idle."""
    round_trip_s = 0.0
    """What each call to a gate or a feeder takes, even if the entry was folded long ago."""

    def __init__(self, capacity, pause=(0, 0), gateways=5, series=0, transit_s=0.1):
        super().__init__()
        self.clock, self.capacity, self.pause = SkippingSelector(), capacity, pause
        self.gateways, self.series, self.transit_s = gateways, series, transit_s
        self.done_at, self.position, self.calls = 0.0, 0, Counter()
        self.rests = [(-60.0, 0.0, 60.0)]
        """The start and the end of each time that the gates were idle, and the total by its end."""
        self.lags, self.taken, self.refused, self.waits = [], Counter(), [], []

    def fold_s(self, count):
        return count / self.capacity

    def start_of_next_fold(self):
        start = max(self.done_at, self.clock.now)
        return self.pause[1] if self.pause[0] <= start < self.pause[1] else start

    async def _append(self, kind, payload, batches, **_):
        self.rest_until(self.clock.now if self.pauses_are_work else self.start_of_next_fold())
        self.done_at = self.start_of_next_fold() + sum(self.fold_s(batch.count) for batch in batches)
        self.lags.append((self.clock.now, self.done_at + self.transit_s - self.clock.now))
        return Appended(self.done_at, self.verdicts(batches))

    def rest_until(self, end):
        if end > self.done_at:
            self.rests.append((self.done_at, end, self.rests[-1][2] + end - self.done_at))

    def idle_s_by(self, time):
        _, end, total_s = self.rests[max(0, bisect_right(self.rests, (time,)) - 1)]
        return total_s - max(0, end - time) + max(0, time - self.done_at)

    def busy_share(self, span_s):
        now = self.clock.now
        spans_s = RECENT_S, min(30, max(span_s, RECENT_S))
        return max(1 - (self.idle_s_by(now) - self.idle_s_by(now - each)) / each for each in spans_s)

    def verdicts(self, batches):
        self.position += sum(batch.count for batch in batches)
        return [BatchStored(self.position, batch.count) for batch in batches]

    async def _barrier(self):
        return Head(self.start_of_next_fold(), self.position)

    async def _call(self, zone, method, entry, timeout_s):
        self.calls[zone] += 1
        if self.round_trip_s:
            await asyncio.sleep(self.round_trip_s)
        if method is api.STATUS:
            return api.GateStatus()
        if self.only_workers_lag and method is not ABSORBED:
            return 0.0
        index, age_s = entry
        await asyncio.sleep(min(api.WAIT_S, wait_s := max(0, index + self.transit_s - self.clock.now)))
        if wait_s > api.WAIT_S:
            raise Unavailable(api.BEHIND)
        return self.busy_share(age_s + wait_s)

    def new_gateway(self, number):
        """Those after the first five ask the gateway of their zone's member."""
        machine = SimpleNamespace(holds_log=number < 5, zone=number % 5)
        backend = SimpleNamespace(**vars(self), local_machine=SimpleNamespace(number=0, machine=machine))
        if number >= 5:
            member = SimpleNamespace(
                call=lambda _, probes, __: self.intakes[number % 5].watcher.answer(probes)
            )
            backend.gates = SimpleNamespace(beside_gates=lambda port: [member])
        (gateway := intake.Intake(backend)).resize(self.series, self.gateways, 1)
        gateway._departures._watchful_until = float("inf")  # A nap would stop every gateway's clock.
        gateway._departures.stay_awake = _ignore
        self.running.append(asyncio.create_task(gateway.run()))
        return gateway

    async def _send(self, gateway, sender, size):
        sent_at = self.clock.now
        try:
            stored = await store(gateway, sender, size, self.signal)
            self.taken[sender] += stored.count
        except Unavailable:
            self.refused.append((self.clock.now, sender))
        self.waits.append((sender, self.clock.now - sent_at))

    async def keep_sending(self, gateway, sender, size, per_s, until, since=0):
        draw = random.Random(sender)
        await asyncio.sleep(since)
        async with asyncio.TaskGroup() as requests:
            while self.clock.now < until:
                await asyncio.sleep(draw.uniform(0, 2 / per_s))
                requests.create_task(self._send(gateway, sender, size))

    def run(self, senders, signal=None):
        """Each sender has the size of its batches, how many it sends a second, until when, and from when."""

        async def scene():
            self.running = []
            self.intakes = [self.new_gateway(number) for number in range(self.gateways)]
            gateway_of = [self.intakes[number % self.gateways] for number in range(len(senders))]
            await asyncio.gather(
                *(self.keep_sending(gateway_of[n], n, *plan) for n, plan in enumerate(senders))
            )
            assert not any(task.done() for task in self.running)

        self.signal = signal
        with (
            mock.patch.object(intake, "pack_frame", _ignore),
            mock.patch.object(self, "unmatched", NOTHING_UNMATCHED),
        ):
            on_virtual_time(self.clock, scene())
        return self

    def worst_lag(self, since=0):
        return max(lag for time, lag in self.lags if time >= since)

    def stale_until(self):
        return max((time + lag for time, lag in self.lags if lag > 2), default=0)

    def longest_wait(self, senders=None):
        return max(wait_s for sender, wait_s in self.waits if senders is None or sender in senders)


def _ignore(*_):
    pass


NOTHING_UNMATCHED = SimpleNamespace(count_matched=_ignore, suspect=_ignore, suspect_packed=_ignore, ignored=0)
