"""Past its capacity a cluster refuses work, and its gates stay close enough to the log for votes to be fresh.

Real intakes run on simulated time, against a model of the gates.
"""

import asyncio
import math
import random
import selectors
from collections import Counter
from types import SimpleNamespace
from unittest import mock

import pytest

from galewatch.errors import Unavailable
from galewatch.gate.api import WAIT_S
from galewatch.gate.state.clock import LAG_S_MAX
from galewatch.gateway.api import configuration
from galewatch.gateway.intake import admission, intake, pace, statements
from galewatch.log.entries import Appended, BatchStored
from galewatch.replica import api
from galewatch.replica.server.feeder import Feeder
from tests.gateway.intake.test_shares import StuckGates, store

END_S, SETTLED_S = 60, 20


class Skipping(selectors.SelectSelector):
    """Moves a clock on instead of waiting."""

    now = 0.0

    def select(self, timeout=None):
        self.now += timeout + 1e-6
        return []


class Cluster(StuckGates):
    """Its gates fold `capacity` events a second, and nothing during `pause`. An entry's index is the time at
    which they will have passed it."""

    only_workers_lag = False
    local_machine = SimpleNamespace(machine=SimpleNamespace(holds_log=False))

    def __init__(self, clock, capacity, pause=(0, 0)):
        super().__init__()
        self.clock, self.capacity, self.pause = clock, capacity, pause
        self.gates = SimpleNamespace(await_majority=self._reach, ask_any=lambda *_: asyncio.sleep(0))
        self.done_at, self.lags, self.taken, self.refused = 0.0, [], Counter(), []

    async def _append(self, kind, payload, batches, **_):
        self.done_at = await self.head_index() + sum(batch.count for batch in batches) / self.capacity
        self.lags.append((self.clock.now, self.done_at - self.clock.now))
        return Appended(self.done_at, [BatchStored(1, batch.count) for batch in batches])

    async def head_index(self):
        start = max(self.done_at, self.clock.now + 0.1)
        return self.pause[1] if self.pause[0] <= start < self.pause[1] else start

    async def _reach(self, index, port, method=None):
        if method is api.ABSORBED or not self.only_workers_lag:
            await asyncio.sleep(min(WAIT_S, index - self.clock.now))

    def run(self, senders, signal=None):
        """Each sender has the size of its batches, how many it sends a second, and until when."""

        async def send(gateway, sender, size):
            try:
                stored = await store(gateway, sender, size, signal)
                self.taken[sender] += stored.count
            except Unavailable:
                self.refused.append((self.clock.now, sender))

        async def keep_sending(gateway, sender, size, per_s, until):
            rng = random.Random(sender)
            async with asyncio.TaskGroup() as requests:
                while self.clock.now < until:
                    await asyncio.sleep(rng.uniform(0, 2 / per_s))
                    requests.create_task(send(gateway, sender, size))

        async def scene():
            gateways = [intake.Intake(self) for _ in range(5)]
            self.running = [asyncio.create_task(one.run()) for one in gateways]
            await asyncio.gather(*(keep_sending(gateways[n % 5], n, *its) for n, its in enumerate(senders)))
            assert not any(task.done() for task in self.running)

        with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(self.clock)) as runner:
            runner.get_loop().time = lambda: self.clock.now
            runner.run(scene())
        return self

    def worst_lag(self, since=0):
        return max(lag for time, lag in self.lags if time >= since)


@pytest.fixture
def clock(monkeypatch):
    clock = Skipping()
    for module in admission, intake, pace, statements:
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: clock.now))
    return clock


@pytest.mark.parametrize("seed", range(16))
def test_modest_senders_of_too_much_leave_votes_fresh_and_the_gates_busy(seed, clock):
    rng = random.Random(seed)
    signal, rate = rng.choice([(None, 60_000), (None, 150_000), ("burn_in", 1500)])
    count, capacity = rng.choice([5, 20, 50]), rate / rng.uniform(1.2, 4)
    cluster = Cluster(clock, capacity).run([(rate // 50, 50 / count, END_S)] * count, signal)
    assert cluster.worst_lag() < 10
    assert cluster.worst_lag(SETTLED_S) < LAG_S_MAX
    assert cluster.taken.total() > 0.9 * capacity * END_S


@pytest.mark.parametrize(
    ("signal", "rate", "capacity"),
    [(None, 600_000, 150_000), (None, 600_000, 100_000), ("burn_in", 5000, 1250)],
)
def test_a_storm_on_a_host_that_folds_a_fraction_of_it_soon_leaves_votes_fresh(signal, rate, capacity, clock):
    cluster = Cluster(clock, capacity).run([(rate // 50, 10, END_S)] * 5, signal)
    assert cluster.worst_lag(10) < LAG_S_MAX
    assert cluster.taken.total() > 0.9 * capacity * END_S
    assert clock.now < END_S + 5  # Nobody was left waiting.


def test_a_patch_is_refused_by_the_same_rule_before_it_is_stored(monkeypatch):
    async def scene():
        gateway = intake.Intake(StuckGates())
        monkeypatch.setattr(gateway.admission.limit, "per_s", lambda now: admission.LEAST_PER_S)
        app = {configuration.INTAKE: gateway, configuration.WAITING: mock.MagicMock()}
        request = SimpleNamespace(app=app, query={}, headers={}, remote="here")
        await configuration.patch_inventory(request)
        with pytest.raises(Unavailable, match="overloaded"):
            await configuration.patch_inventory(request)

    monkeypatch.setattr(configuration, "authorize_for_now", mock.AsyncMock(return_value="ann"))
    monkeypatch.setattr(configuration, "numbering", lambda request: (None, 0))
    monkeypatch.setattr(
        configuration, "read_body", mock.AsyncMock(return_value=b'{"tenants": [{"id": "t"}]}')
    )
    monkeypatch.setattr(configuration, "_order_change", order := mock.AsyncMock())
    order.return_value.position = 1
    asyncio.run(scene())
    assert order.await_count == 1


def test_workers_that_are_slower_than_their_gates_and_feeders_set_the_limit(clock):
    (cluster := Cluster(clock, 30_000)).only_workers_lag = True
    assert cluster.run([(1200, 10, END_S)] * 5).worst_lag(SETTLED_S) < LAG_S_MAX


def test_a_feeder_says_when_most_of_its_workers_have_come_back_for_more(monkeypatch):
    async def scene():
        feeder = Feeder(None, None)
        feeder._by_token = {token: mock.Mock(index=9) for token in ("a", "b", "c", "still loading")}
        for token in "abc":
            await feeder._pull(api.Pull(token, 1))
        for token in "ab":
            with pytest.raises(Unavailable, match="catching up"):
                await feeder._await_workers(5)
            await feeder._pull(api.Pull(token, 5))
        await feeder._await_workers(5)

    monkeypatch.setattr("galewatch.gate.api.WAIT_S", 0.001)
    asyncio.run(scene())


def test_a_small_sender_is_never_refused_for_a_large_one(clock):
    cluster = Cluster(clock, 50_000).run([(2000, 10, END_S)] * 5 + [(10, 5, END_S)] * 5)
    assert {sender for _, sender in cluster.refused} == set(range(5))


def test_two_long_folds_with_a_rest_between_them_set_no_limit():
    limit = admission.Limit()
    for sent_at, folded_at in (0, 3), (20, 24):
        limit.probes.append(admission.Probe(sent_at, 1, 0))
        limit.folded(folded_at)
    assert limit.per_s(24) == math.inf


def test_a_limit_outlasts_one_long_pass_but_not_gates_that_hang():
    limit = admission.Limit()
    limit.probes.extend(admission.Probe(sent_at, 1, 0) for sent_at in (0, 1, 2))
    limit.folded(2)
    limit.folded(4)
    assert limit.per_s(25) < limit.per_s(60) == math.inf


def test_refusals_end_with_the_overload(clock):
    cluster = Cluster(clock, 80_000).run([(3000, 10, SETTLED_S)] * 5 + [(1200, 10, END_S)] * 5)
    assert 0 < max(time for time, _ in cluster.refused) < SETTLED_S + 5


@pytest.mark.parametrize("pause_s", [0, 2, 5, 20, 1000])
def test_ordinary_load_is_taken_by_gates_that_pause_or_hang(pause_s, clock):
    assert not Cluster(clock, 150_000, (10, 10 + pause_s)).run([(1200, 10, END_S)] * 5).refused


class Scraped(Cluster):
    """From 40 s on, a gateway of its own gets the versions of 40,000 services every 15 s."""

    notice_s, scraping = 0.0, None

    async def _append(self, kind, payload, batches, **options):
        self.scraping = self.scraping or asyncio.create_task(self._scrape())
        notices = sum(batch.count for batch in batches if batch.count == 2000)
        self.done_at = await self.head_index() + notices * self.notice_s
        return await super()._append(kind, payload, batches, **options)

    async def _scrape(self):
        self.running.append(asyncio.create_task((gateway := intake.Intake(self)).run()))
        for due_at in 40, 55, 70:
            await asyncio.sleep(due_at - self.clock.now)
            for _ in range(20):
                await store(gateway, 99, 2000, "deploy")
                await asyncio.sleep(0.03)


@pytest.mark.parametrize("notice_s", [100e-6, 125e-6])
def test_a_scrape_of_every_version_is_taken_and_so_is_ordinary_load_beside_it(notice_s, clock, monkeypatch):
    monkeypatch.setattr(
        pace.InFlightWindow, "has_room", lambda *_: True
    )  # As if it came through many gateways.
    (cluster := Scraped(clock, 600_000)).notice_s = notice_s
    cluster.run([(1200, 10, 85)] * 5).scraping.result()
    assert cluster.worst_lag() > admission.LATE_S
    assert not cluster.refused


def test_ordinary_load_is_taken_by_gates_that_falter_while_they_catch_up():
    limit = (gateway := admission.Admission()).limit
    for now in range(40):
        gateway.take("sender", 12_000, now)
        limit.probes.append(admission.Probe(now, 1, gateway.taken))
    limit.folded(40)
    limit.folded(41.5)
    assert limit.per_s(41.5) < 12_000
    gateway.take("sender", 12_000, 41.5)
    with pytest.raises(Unavailable, match="overloaded"):
        gateway.take("storm", 200_000, 41.5)


class Slowed(Cluster):
    """After 40 s its gates fold half of the ordinary load."""

    async def head_index(self):
        self.capacity = 30_000 if self.clock.now > 40 else self.capacity
        return await super().head_index()


def test_gates_that_become_too_slow_for_the_usual_load_soon_have_fresh_votes_again(clock):
    cluster = Slowed(clock, 600_000).run([(1200, 10, 100)] * 5)
    assert cluster.worst_lag() < 10
    assert cluster.worst_lag(50) < LAG_S_MAX
