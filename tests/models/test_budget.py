"""A machine's budget of tokens, in virtual time."""

import asyncio
import json
import random

import pytest

from galewatch.client.checks import machines
from galewatch.replica.models import bounds, budget, setting
from tests.known_bugs.staging import run_in_virtual_time
from tests.models.crowd import VIRTUAL_TIME, Crowd, Server, now
from tests.models.scene import outcome_of, setting_for
from tests.models.test_queueing import YES, about, bounded

INPUT, OUTPUT, OUTPUT_MAX = 340, 60, 1000


@pytest.fixture(autouse=True)
def virtual_time(monkeypatch):
    for module in bounds, budget:
        monkeypatch.setattr(module, "time", VIRTUAL_TIME)
    monkeypatch.setattr(budget.Kept, "save", lambda *_: asyncio.sleep(0))


def billed(tokens):
    async def answer(_, charge):
        charge.reserve(tokens - OUTPUT, OUTPUT_MAX)
        await asyncio.sleep(1)
        charge.settle(tokens - OUTPUT, OUTPUT)
        return YES

    return answer


def keys(reasoner):
    return [trouble.key for trouble in reasoner.troubles]


@pytest.mark.parametrize(
    ("series", "bound", "lasts"),
    [(292_000, {}, True), (100, {}, False), (292_000, {"tokens_per_hour": 2_000_000}, False)],
)
def test_the_default_follows_the_fleet_and_a_users_own_budget_does_not(series, bound, lasts):
    """The benchmark's fleet has so many series, and each of its machines spends up to 22 million an hour."""

    async def scene():
        reasoner = bounded(billed(22_000_000 // 360), **bound)
        reasoner._meter.fleet_series = series
        for _ in range(2 * 360):
            if await outcome_of(reasoner, about("h1")) != YES or reasoner.troubles:
                return False
            await asyncio.sleep(9)
        return True

    assert run_in_virtual_time(scene()) == lasts


def test_the_setting_tells_a_budget_of_two_million_from_none():
    texts = setting_for("http://x", tokens_per_hour=2_000_000), setting_for("http://x")
    logged = [json.loads(setting.check(text, "x")[0])["models"][0] for text in texts]
    assert [model.get("tokens_per_hour", "unset") for model in logged] == [2_000_000, "unset"]


@pytest.mark.parametrize(("answers", "output"), [(0, OUTPUT_MAX), (1, OUTPUT)])
def test_a_cancelled_call_is_charged_an_answer_as_long_as_the_others(answers, output):
    async def scene():
        reasoner = bounded(billed(INPUT + OUTPUT))
        for _ in range(answers):
            await reasoner.reason(about("h1"))
        call = asyncio.create_task(reasoner.reason(about("h2")))
        await asyncio.sleep(0.5)
        call.cancel()
        await asyncio.wait([call])
        return reasoner._meter.spent_in_the_last_hour - answers * (INPUT + OUTPUT)

    assert run_in_virtual_time(scene()) == INPUT + output


@pytest.mark.parametrize("seed", range(8))
def test_a_steady_spend_is_forecast_before_the_budget_ends_and_never_exceeds_it(seed):
    tokens_per_hour = round(1_200_000 * random.Random(seed).uniform(0.2, 0.95))

    async def scene():
        reasoner, warned_at = bounded(billed(2000), tokens_per_hour=tokens_per_hour), None
        while await outcome_of(reasoner, about("h1")) == YES:
            assert reasoner._meter.spent_in_the_last_hour <= tokens_per_hour
            if warned_at is None and keys(reasoner) == ["reasoner_budget_low"]:
                warned_at = now()
            await asyncio.sleep(5)
        assert warned_at is not None and now() - warned_at > min(25 * 60, now() / 2)

    run_in_virtual_time(scene())


def test_the_forecast_is_in_doctor_and_ends_with_the_spending_at_no_cost():
    async def scene():
        reasoner = bounded(billed(10_000), name="small", tokens_per_hour=100_000)
        for _ in range(5):
            await reasoner.reason(about("h1"))
        troubles = [{"summary": trouble.summary} for trouble in reasoner.troubles]
        detail = machines([{"node": "n1", "ready": True, "troubles": troubles}])["detail"]
        assert "small has spent 50,000 of its 100,000 tokens" in detail and "lasts 10 min" in detail
        await asyncio.sleep(11 * 60)
        assert (keys(reasoner), reasoner._meter.spent_in_the_last_hour) == ([], 50_000)

    run_in_virtual_time(scene())


def test_the_last_of_the_budget_goes_to_open_needs():
    async def calls_until_refused(reasoner, **fields):
        for made in range(1000):
            if await outcome_of(reasoner, about("h1", **fields)) != YES:
                return made
        raise AssertionError("no bound")

    async def scene():
        reasoner = bounded(billed(10_000), tokens_per_hour=1_005_000)
        assert [await calls_until_refused(reasoner, is_ahead=True) for _ in range(5)] == [81, 0, 0, 0, 0]
        assert "reasoner_budget" not in keys(reasoner)
        assert await calls_until_refused(reasoner) == 19

    run_in_virtual_time(scene())


def test_a_call_is_ahead_only_until_its_premises_hold():
    async def scene():
        crowd = Crowd(server := Server(8, 0), calls="moderate")
        crowd.reports("h3000", 2)
        await crowd.run(1)
        return {(asked.need.target, asked.is_ahead) for asked in server.asked}

    assert run_in_virtual_time(scene()) == {("h3000", True), ("h0", False)}
