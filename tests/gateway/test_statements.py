"""The whole cluster takes only as many facts and deploy notices as its gates fold with time to spare."""

import asyncio
import random
from types import SimpleNamespace

import numpy as np
import pytest

from galewatch.errors import Unavailable
from galewatch.evidence.frame import Detail, Rows
from galewatch.gateway import statements
from galewatch.gateway.intake import Intake
from galewatch.gateway.statements import Statements
from galewatch.log import ration
from galewatch.log.basis import Outdated
from galewatch.log.entries import Batch
from galewatch.log.requests import Declined
from tests.gateway.test_shares import FLOOD, MODEST, StuckGates, store
from tests.log.stage import Stage


@pytest.fixture(autouse=True)
def one_period(monkeypatch):
    monkeypatch.setattr("galewatch.gateway.shares.PERIOD_S", 1e12)


class Leader:
    """Its clock stands still, and it notes the waits that it would ask for."""

    def __init__(self):
        self.ration, self.waits = ration.Ration(), []

    async def book(self, work_s, key=None):
        if isinstance(wait_s := self.ration.book(work_s, 0, key=key), Declined):
            raise Unavailable(wait_s.reason)
        self.waits.append(wait_s)
        return 0


def on_five_gateways(scene):
    """Their gates never fold anything."""

    async def run():
        leader, intakes = Leader(), []
        for _ in range(5):
            (backend := StuckGates()).log.book = leader.book
            intakes.append(Intake(backend))
        running = [asyncio.create_task(intake.run()) for intake in intakes]
        await scene(leader, intakes)
        for task in running:
            task.cancel()

    asyncio.run(asyncio.wait_for(run(), 60))


def test_one_gateways_flood_of_notices_holds_back_the_others_and_no_facts_or_modest_senders():
    async def scene(leader, intakes):
        await store(intakes[0], FLOOD, 20_000, "deploy")
        for count, intake in zip((20_000, 400), intakes[1:], strict=False):
            with pytest.raises(Unavailable, match="facts and deploy notices"):
                await store(intake, FLOOD, count, "deploy")
        await store(intakes[0], MODEST, 10, "deploy")
        await store(intakes[3], FLOOD, 10_000, "burn_in")
        assert leader.waits == [0, 0]

    on_five_gateways(scene)


def test_the_copies_of_a_batch_at_five_gateways_share_one_turn():
    details = [Detail(row, "v2", key=("deploy", "s1", None, None)) for row in range(400)]
    rows = Rows(np.ones(400, np.int64), np.zeros(400), np.zeros(400), details, 1)

    async def scene(leader, intakes):
        leader.ration.book({"deploy": 0.4}, 0)
        for seq in 1, 2, 3:
            for intake in intakes:
                await intake.store_rows(FLOOD, rows, Batch(400, "file", seq, 7), 1000)
        assert leader.waits == pytest.approx([0.5] * 5 + [0.7] * 5 + [0.9] * 5)

    on_five_gateways(scene)


def test_a_turn_is_not_kept_for_a_copy_that_comes_much_later():
    book, later = ration.Ration().book, ration.REMEMBERED_S + 1
    assert book({"deploy": 0.4}, 0, key="a") == book({"deploy": 0.4}, later, key="b") == 0
    assert book({"deploy": 0.4}, later, key="a") == pytest.approx(0.5)


def test_an_overrun_counts_once():
    book = ration.Ration().book
    for _ in range(5):
        book({"deploy": 1}, 0, is_spent=True, key="a+1")
    assert book({"deploy": 1}, 0) == pytest.approx((1 - ration.BURST_S) / ration.SHARE)


def test_a_scrape_of_10_000_hosts_facts_does_not_wait_for_gates_that_are_behind():
    async def scene(leader, intakes):
        await asyncio.gather(*(store(intakes[n % 5], FLOOD, 1000, "burn_in") for n in range(10)))
        await store(intakes[0], FLOOD + 10, 10, "burn_in")
        assert not any(leader.waits)

    on_five_gateways(scene)


@pytest.mark.parametrize("seed", range(20))
def test_whatever_is_booked_a_gate_four_times_slower_than_estimated_is_soon_idle_again(seed):
    draw, book, now, turns = random.Random(seed), ration.Ration().book, 0.0, []
    largest_s = draw.choice([0.01, 0.3, 2.5])
    while now < 300:
        now, work_s = now + draw.expovariate(50), draw.uniform(0, largest_s)
        if not isinstance(wait_s := book({"fact": work_s}, now), Declined):
            turns.append((now + wait_s, work_s))
    busy_until = 0.0
    for at, work_s in turns:
        assert busy_until - at <= 4 * ration.BURST_S
        busy_until = max(busy_until, at) + 4 * work_s
    assert sum(work_s for _, work_s in turns) >= 300 * ration.SHARE / 2


def test_facts_cost_more_as_their_series_gain_variants():
    signals, estimate = StuckGates().settings.policy.signals, Statements(StuckGates()).estimate

    def work_s(labels):
        details = [Detail(row, key=("burn_in", None, "h1", None)) for row in range(len(labels))]
        columns = np.ones(len(labels), np.int64), np.zeros(len(labels)), np.zeros(len(labels))
        return estimate(Rows(*columns, details, 1, variants=np.array(labels) << 16), signals)[1]["fact"]

    alone = work_s([1] * 64)
    assert work_s([1] * 64) == alone
    work_s(list(range(64)))
    assert work_s([1] * 64) > 4 * alone


def test_a_request_that_must_be_made_anew_books_once():
    async def scene():
        taking = Statements(SimpleNamespace(log=(leader := Leader())))
        work_s = {"deploy": 1000 * statements.WORK_S["deploy"]}
        with pytest.raises(Outdated):
            async with taking.turn(FLOOD, work_s, 5):
                raise Outdated("the policy has changed")
        for bookings in 1, 2:
            async with taking.turn(FLOOD, work_s, 5):
                assert len(leader.waits) == bookings

    asyncio.run(scene())


@pytest.mark.parametrize(("work_s", "took_s", "overrun_s"), [(2, 1, 0), (2, 5, 3), (2, 60, 6), (0.1, 60, 0)])
def test_a_large_request_pays_for_what_slow_gates_took_over_it(work_s, took_s, overrun_s, monkeypatch):
    clock, spent = SimpleNamespace(now=0.0), []
    monkeypatch.setattr(statements, "time", SimpleNamespace(monotonic=lambda: clock.now))

    async def await_majority(*_):
        clock.now = min(clock.now + 1, took_s)

    async def book(work_s, is_spent=False, key=None):
        spent.append(work_s["fact"] * is_spent)
        return 0

    async def scene():
        (backend := StuckGates()).log.book, backend.gates.await_majority = book, await_majority
        running = asyncio.create_task((taking := Statements(backend)).run())
        async with taking.turn(FLOOD, {"fact": work_s}, 5):
            pass
        await asyncio.sleep(0)
        running.cancel()

    asyncio.run(scene())
    assert sum(spent) == overrun_s


def test_only_the_leader_books():
    stage = Stage.running()
    leader, follower, *_ = (stage.members[name] for name in stage.cast)
    assert not follower.book({"fact": 60}).overloaded
    assert leader.book({"fact": 60}) == 0
    assert leader.book({"fact": 60}).overloaded
    assert leader.book({"fact": 60}, is_spent=True) > 60
