"""Providers and reasoners that are within their rights, and telemetry that imitates a chat template."""

import asyncio
import contextlib
import json
import sys
import time
from email.utils import formatdate
from types import SimpleNamespace

import pytest
import uvloop

from galewatch.cluster.config import ModelSettings
from galewatch.notifier import Notifier
from galewatch.policy.world import Need
from galewatch.replica.models import setting
from galewatch.replica.models.bounds import BoundedReasoner
from galewatch.replica.models.budget import Meter
from galewatch.replica.models.prompt import prompt_for
from galewatch.replica.reasoner import Conclusion, Seat
from galewatch.replica.server import worker
from tests.models.provider import running_provider
from tests.models.scene import NO_DISK, machine, outcome_of, question, setting_for
from tests.programs import PATIENCE_S

YES = Conclusion(True, {}, "yes", [])


@pytest.mark.parametrize(
    "marker", ["[SYSTEM_PROMPT]", "[/TOOL_RESULTS]", "[|endofturn|]", "[gMASK]", "\\[INST]"]
)
def test_no_bracketed_marker_reaches_the_model(marker):
    text = f'it said "{marker}" and {marker}'
    data = prompt_for(question(texts=(text,))).data
    assert marker.lstrip("\\") not in data and json.loads(data)["recent_text"] == [text]


@pytest.mark.parametrize(
    "spelt", [str, lambda s: f"{s}.5", lambda s: formatdate(time.time() + s, usegmt=True)]
)
def test_a_long_retry_after_is_kept_and_is_a_trouble(spelt):
    reasoners = machine()
    with running_provider() as provider:
        provider.answer = lambda body: (429, b"", [("Retry-After", spelt(7200))])

        async def scene():
            return await outcome_of(reasoners.open(setting_for(provider.url)))

        assert 7000 < asyncio.run(scene()).retry_after_s < 7201
    assert [trouble.key for trouble in reasoners.troubles] == ["reasoner_failing"]


@pytest.mark.parametrize("when", ["loading", "reasoning"])
def test_a_reasoner_that_calls_exit_abstains(when, monkeypatch):
    async def reason(_):
        raise SystemExit(1)

    def make(_):
        return SimpleNamespace(reason=reason) if when == "reasoning" else sys.exit(1)

    async def scene():
        return await outcome_of(machine().open(setting_for("python:x")))

    monkeypatch.setattr(setting, "entry_point", lambda _: SimpleNamespace(load=lambda: make))
    assert asyncio.run(scene()).outcome == "failed"


def bounded(open_model, timeout_s=0.05):
    return BoundedReasoner(
        ModelSettings("python:x", timeout_s=timeout_s), open_model, Meter(NO_DISK / "spent")
    )


def test_a_reasoner_that_loads_for_longer_than_a_call_may_take_is_loaded_once():
    async def scene():
        loads, loaded = [], asyncio.Event()

        async def load():
            loads.append(1)
            await loaded.wait()
            return SimpleNamespace(answer=lambda *_: asyncio.sleep(0, YES))

        reasoner = bounded(load)
        assert [(await outcome_of(reasoner)).outcome for _ in range(2)] == ["late", "late"]
        loaded.set()
        while not isinstance(await outcome_of(reasoner), Conclusion):
            pass
        return len(loads)

    assert asyncio.run(scene()) == 1


@pytest.mark.parametrize("outcome", ["late", "failed"])
def test_an_answer_after_the_timeout_or_a_cancellation_of_its_own_is_an_abstention(outcome):
    async def answer(*_):
        if outcome == "failed":
            raise asyncio.CancelledError
        try:
            await asyncio.Event().wait()
        except asyncio.CancelledError:
            return YES

    reasoner = bounded(lambda: asyncio.sleep(0, SimpleNamespace(answer=answer)), 0.5)
    assert getattr(asyncio.run(outcome_of(reasoner)), "outcome", "a vote") == outcome


@pytest.mark.parametrize("when_cancelled", [lambda: YES, lambda: 1 / 0])
@pytest.mark.parametrize("is_asked_again", [False, True])
def test_a_call_that_outlives_its_cancellation_concludes_nothing(when_cancelled, is_asked_again, monkeypatch):
    async def reason(asked):
        try:
            return await asyncio.sleep(3600 if asked is first else 0.05, YES)
        except asyncio.CancelledError:
            return when_cancelled()

    async def scene():
        one = worker.Worker.__new__(worker.Worker)
        one._calls, one._calls_made, one._notifier, one._reasoner_failure = {}, 0, Notifier(), None
        one._reasoner, one._stances = SimpleNamespace(reason=reason), stances
        async with asyncio.TaskGroup() as one._tasks:
            for asked in first, second:
                stances.calls = {first.seat: asked}
                one._end_pass()
                await asyncio.sleep(0)

    monkeypatch.setattr(worker, "AFTER_FAILURE_S", 0)
    first, second, concluded = question(), question("later") if is_asked_again else None, []
    stances = SimpleNamespace(sampled_at=lambda _: [], conclude=lambda asked, _: concluded.append(asked))
    stances.beliefs = SimpleNamespace(surroundings=SimpleNamespace(wants_summaries=False))
    asyncio.run(scene())
    assert concluded == [second] * is_asked_again


async def in_a_group(work):
    async with asyncio.TaskGroup() as group:
        group.create_task(work)


async def two_deep(work):
    await asyncio.create_task(in_a_group(work))


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
@pytest.mark.parametrize("start", [asyncio.gather, lambda work: asyncio.wait_for(work, 60), two_deep])
def test_a_reasoner_that_calls_exit_in_a_task_abstains_and_other_tasks_still_can(start, run, monkeypatch):
    async def leave(code):
        sys.exit(code)

    async def reason(_):
        asyncio.create_task(leave("never started")).cancel()
        await start(leave("the reasoner's"))

    async def scene():
        outcomes.append((await outcome_of(machine().open(setting_for("python:x")))).outcome)
        await asyncio.gather(leave("the worker's"))

    outcomes, point = [], SimpleNamespace(load=lambda: lambda _: SimpleNamespace(reason=reason))
    monkeypatch.setattr(setting, "entry_point", lambda _: point)
    with pytest.raises(SystemExit, match="the worker's"):
        run(scene())
    assert outcomes == ["failed"]


def test_calls_that_ignore_their_cancellation_are_late_give_their_turns_back_and_do_not_pile_up(monkeypatch):
    async def reason(asked):
        begun.append(asked.need.target)
        while asked.need.target == "stuck" and not over.is_set():
            with contextlib.suppress(asyncio.CancelledError):
                await over.wait()
        return YES

    async def ask(reasoner, host):
        asking = asyncio.create_task(outcome_of(reasoner, question(seat=Seat(Need("drain_host", host)))))
        await asyncio.wait([asking], timeout=PATIENCE_S)
        return getattr(asking.result(), "outcome", "a vote")

    async def scene():
        reasoner = (reasoners := machine()).open(setting_for("python:x", calls_at_once=1, timeout_s=1))
        try:
            while "stuck" not in begun:  # Loading may outlast a call.
                assert await ask(reasoner, "stuck") == "late"
            assert await ask(reasoner, "stuck") == "late"
            assert [trouble.key for trouble in reasoners.troubles] == ["reasoner_failing"]
            while await ask(reasoner, "well") != "a vote":  # A busy host may make it late.
                pass
            assert begun.count("stuck") == 1
        finally:
            over.set()

    begun, over = [], asyncio.Event()
    point = SimpleNamespace(load=lambda: lambda _: SimpleNamespace(reason=reason))
    monkeypatch.setattr(setting, "entry_point", lambda _: point)
    asyncio.run(asyncio.wait_for(scene(), 2 * PATIENCE_S))
