"""The whole cluster takes only as many facts and deploy notices as its gates fold with time to spare."""

import asyncio
import contextlib
import random

import numpy as np
import pytest

from galewatch.errors import Unavailable
from galewatch.evidence.frames.frame import Detail, Rows
from galewatch.gateway.intake import costs
from galewatch.gateway.intake.admission import Admission
from galewatch.gateway.intake.costs import CostEstimator
from galewatch.gateway.intake.intake import Intake
from galewatch.log.entries import FrameBatch
from galewatch.log.raft import ration
from galewatch.log.requests import Declined
from tests.gateway.intake.test_shares import FLOOD, MODEST, StuckGates, store
from tests.log.stage import Stage


@pytest.fixture(autouse=True)
def one_period(monkeypatch):
    monkeypatch.setattr("galewatch.gateway.intake.shares.PERIOD_S", 1e12)


class Leader:
    """Its clock stands still, and it notes the waits that it would ask for."""

    def __init__(self):
        self.ration, self.waits = ration.StatementRation(), []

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
            intakes[-1].resize(0, 5, 1)
        running = [asyncio.create_task(intake.run()) for intake in intakes]
        await scene(leader, intakes)
        for task in running:
            task.cancel()

    asyncio.run(asyncio.wait_for(run(), 60))


def test_one_gateways_flood_of_notices_holds_back_the_others_and_no_facts_or_modest_senders():
    async def scene(leader, intakes):
        for intake in intakes:
            intake._backend.let_go.set()
        await store(intakes[0], FLOOD, 110_000, "deploy")
        for count, intake in zip((20_000, 500), intakes[1:], strict=False):
            with pytest.raises(Unavailable, match="facts and deploy notices"):
                await store(intake, FLOOD, count, "deploy")
        await store(intakes[0], MODEST, 10, "deploy")
        await store(intakes[3], FLOOD, 10_000, "burn_in")
        assert leader.waits == [0, 0]

    on_five_gateways(scene)


def test_the_copies_of_a_batch_at_five_gateways_share_one_turn():
    details = [Detail(row, "v2", key=("deploy", "s1", None, None)) for row in range(1200)]
    rows = Rows(np.ones(1200, np.int64), np.zeros(1200), np.zeros(1200), details, 1)

    async def scene(leader, intakes):
        for intake in intakes:
            intake._backend.let_go.set()
        leader.ration.book({"deploy": (ration.CREDIT_S + 0.3) * ration.SHARES["deploy"]}, 0)
        for seq in 1, 2, 3:
            for intake in intakes:
                await intake.store_rows(FLOOD, rows, FrameBatch(1200, "file", seq, 7), 1000)
        assert leader.waits == pytest.approx([0.5] * 5 + [0.7] * 5 + [0.9] * 5)

    on_five_gateways(scene)


def test_a_turn_is_not_kept_for_a_copy_that_comes_much_later():
    book, later = ration.StatementRation().book, ration.REMEMBERED_S + 1
    work_s = {"deploy": 7.5 * ration.SHARES["deploy"]}
    assert book(work_s, 0, key="a") == book(work_s, later, key="b") == 0
    assert book(work_s, later, key="a") == pytest.approx(7.5)


def test_a_request_asks_again_after_its_wait():
    waits, keys = [0.001, 0.001, 0], set()

    async def book(work_s, key):
        keys.add(key)
        return waits.pop(0)

    async def scene(leader, intakes):
        intakes[0]._backend.log.book = book
        await store(intakes[0], FLOOD, 2000, "deploy")
        assert not waits

    on_five_gateways(scene)
    assert len(keys - {None}) == 1


def test_a_scrape_of_10_000_hosts_facts_does_not_wait_for_gates_that_are_behind():
    async def scene(leader, intakes):
        await asyncio.gather(*(store(intakes[n % 5], FLOOD, 1000, "burn_in") for n in range(10)))
        await store(intakes[0], FLOOD + 10, 10, "burn_in")
        assert not any(leader.waits)

    on_five_gateways(scene)


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize(("account", "slower", "behind_s"), [("fact", 4, 5.6), ("deploy", 3, 6.3)])
def test_whatever_is_booked_a_gate_that_is_much_slower_than_estimated_is_soon_idle_again(
    account, slower, behind_s, seed
):
    draw, book, now, turns = random.Random(seed), ration.StatementRation().book, 0.0, []
    largest_s = draw.choice([0.01, 0.3, 2.5])
    while now < 300:
        now, work_s = now + draw.expovariate(50), draw.uniform(0, largest_s)
        if not isinstance(wait_s := book({account: work_s}, now), Declined):
            turns.append((now + wait_s, work_s))
    busy_until = 0.0
    for at, work_s in turns:
        assert busy_until - at <= behind_s
        busy_until = max(busy_until, at) + slower * work_s
    assert sum(work_s for _, work_s in turns) >= 300 * ration.SHARES[account] / 2


def notices(services, version):
    details = [
        Detail(row, version, key=("deploy", f"s{one}", None, None)) for row, one in enumerate(services)
    ]
    return Rows(np.array(services) + 1, np.zeros(len(details)), np.zeros(len(details)), details, 1)


def priced(taking, rows):
    estimate = taking.estimate(rows, StuckGates().settings.policy.signals)
    taking.note_stored(estimate)
    return estimate.cost.statements_s


@pytest.mark.parametrize("size", [500, 2000, 40_000])
def test_a_scrape_of_40_000_unchanged_versions_every_15_s_never_waits(size):
    taking, book = CostEstimator(), ration.StatementRation().book
    bodies = [notices(range(first, first + size), "v1") for first in range(0, 40_000, size)]
    assert [priced(taking, rows) for rows in bodies] == (works := [priced(taking, rows) for rows in bodies])
    assert not any(book(work_s, 15.0 * scrape) for scrape in range(100) for work_s in works)


@pytest.mark.parametrize("size", [1000, 10_000, 50_000])
@pytest.mark.parametrize("account", ["fact", "deploy"])
def test_3000_of_the_dearest_statements_a_second_are_taken_after_a_burst_of_50_000(account, size):
    dearest_s = {"fact": 64 * costs.VARIANT_S, "deploy": costs.NEW_VERSION_S}[account]
    book, work_s = ration.StatementRation().book, {account: size * (costs.WORK_S[account] + dearest_s)}
    times = [0.0] * (50_000 // size) + [n * size / 3000 for n in range(1, 600 * 3000 // size)]
    assert not any(isinstance(book(work_s, time), Declined) for time in times)


@pytest.mark.parametrize(
    ("series", "account", "per_s", "is_taken"),
    [
        (260_000, "fact", 40_000, False),
        (1_200_000, "fact", 40_000, True),
        (260_000, "deploy", 30_000, False),
        (26_000_000, "deploy", 30_000, True),
        (260_000_000, "deploy", 200_000, False),
    ],
)
def test_the_ration_grows_with_the_fleet_as_far_as_its_shards_do(series, account, per_s, is_taken):
    admission, book = Admission(), ration.StatementRation().book
    admission.resize(series, gateways=5)
    each_s = {"fact": costs.WORK_S["fact"], "deploy": costs.WORK_S["deploy"] + costs.NEW_VERSION_S}[account]
    cost = costs.Cost(per_s, statements_s={account: per_s * each_s})
    turns = [book(admission.to_book(FLOOD, cost, second), second) for second in range(120)]
    assert (turns == [0] * 120) == is_taken


def test_a_new_version_costs_more_than_a_repeat_until_it_has_been_stored():
    async def scene(leader, intakes):
        async def cost_s(version):
            booked.clear()
            with contextlib.suppress(Unavailable):
                await intakes[0].store_rows(FLOOD, notices(range(1000), version), FrameBatch(1000), 1000)
            return booked[0]["deploy"]

        intakes[0]._backend.let_go.set()
        booked, book = [], leader.ration.book
        leader.ration.book = lambda work_s, *its, **more: booked.append(work_s) or book(work_s, *its, **more)
        repeat_s = await cost_s("v1")
        assert [await cost_s(version) for version in ("v1", "v2", "v2")] == [repeat_s, 2 * repeat_s, repeat_s]
        book({"deploy": 60}, 0)
        assert await cost_s("v3") == await cost_s("v3") == 2 * repeat_s

    on_five_gateways(scene)


def test_facts_cost_more_as_their_series_gain_variants():
    signals, estimate = StuckGates().settings.policy.signals, CostEstimator().estimate

    def work_s(labels):
        details = [Detail(row, key=("burn_in", None, "h1", None)) for row in range(len(labels))]
        columns = np.ones(len(labels), np.int64), np.zeros(len(labels)), np.zeros(len(labels))
        return estimate(
            Rows(*columns, details, 1, variants=np.array(labels) << 16), signals
        ).cost.statements_s["fact"]

    alone = work_s([1] * 64)
    assert work_s([1] * 64) == alone
    work_s(list(range(64)))
    assert work_s([1] * 64) > 4 * alone


def test_only_the_leader_books():
    stage = Stage.running()
    leader, follower, *_ = (stage.members[name] for name in stage.cast)
    assert not follower.book({"fact": 60}).overloaded
    assert leader.book({"fact": 60}) == 0
    assert leader.book({"fact": 60}).overloaded
