"""A frozen API server looks like a quiet one until a watch is overdue. That time counts too."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest
import yaml
from aiohttp import web
from aiohttp.test_utils import TestServer

from galewatch.actuators.kubernetes import api
from galewatch.discovery import candidate, follower
from galewatch.discovery.kubernetes import source
from galewatch.discovery.kubernetes.labels import LabelKeys
from galewatch.discovery.source import Found, SourceFailed
from galewatch.discovery.table import Changed, InventoryTable
from galewatch.executor.troubles import GRACE_S
from galewatch.gate.records import Follow
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.sites import SourceState
from tests.runbooks.site import policy_of

PROMISED_S = 60


def test_a_watch_that_hangs_is_no_sign_of_life_and_its_failure_is_dated_back(tmp_path, monkeypatch):
    monkeypatch.setattr(api, "WATCH_TIMEOUT_S", 0.5)
    monkeypatch.setattr(source, "OVERDUE_S", 0.25)

    async def answer(request):
        if "watch" in request.query:
            await asyncio.Event().wait()
        return web.json_response({"metadata": {"resourceVersion": "1"}, "items": []})

    async def follow():
        app = web.Application()
        app.router.add_get("/{path:.*}", answer)
        async with TestServer(app) as server:
            config = {
                "current-context": "c",
                "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u"}}],
                "clusters": [{"name": "c", "cluster": {"server": str(server.make_url(""))}}],
                "users": [{"name": "u", "user": {"token": "t"}}],
            }
            (tmp_path / "kubeconfig").write_text(yaml.safe_dump(config))
            frozen, answers = source.KubernetesSource(tmp_path / "kubeconfig", LabelKeys()), set()
            with pytest.raises(SourceFailed) as failure:
                while True:
                    answers.add((await frozen.read(InventoryTable(), None)).answered_at)
            await frozen.close()
        return answers, failure.value

    answers, failure = asyncio.run(follow())
    assert len(answers) <= 1 and failure.unnoticed_s > 0.25


def test_the_log_is_told_of_a_reading_only_if_the_source_has_answered_since_the_last(monkeypatch):
    monkeypatch.setattr(follower, "REPORT_EVERY_S", 0)

    async def reports():
        gates, counts = AsyncMock(), []
        one = follower.SourceFollower("session", b"", AsyncMock(), gates, reports := MagicMock())
        one._logged = SimpleNamespace(
            fleet=InventoryTable(), policy=None, version=0, read_at=time.monotonic(), is_compared=True
        )
        for has_answered in True, False, True:
            if has_answered:
                found = Found(InventoryTable(), Changed(), {}, time.monotonic())
            await one._step(AsyncMock(read=AsyncMock(return_value=found)), 0)
            counts.append(reports.add.call_count)
        return counts

    assert asyncio.run(reports()) == [1, 1, 2]


def take_a_turn(stand_in, monkeypatch):
    """Returns a candidate that has had its turn, with this stand-in as its follower."""
    monkeypatch.setattr(candidate, "SourceFollower", MagicMock(return_value=stand_in))
    turn, surroundings = Follow("n1", "session", "kubernetes:///kubeconfig", ""), MagicMock()
    surroundings.settings.controls = Controls(sources={"": SourceState((0, 0), turn)})
    taker = candidate.Candidate("", surroundings)

    async def follow():
        async with asyncio.TaskGroup() as tasks:
            await taker.follow(turn, tasks)

    asyncio.run(follow())
    return taker


def test_a_hang_is_a_trouble_in_time_for_a_page_within_a_minute(monkeypatch):
    unnoticed_s, clock = api.WATCH_TIMEOUT_S, SimpleNamespace(monotonic=lambda: now)
    hung = MagicMock(run=AsyncMock(), is_current=False, stepped_at=0, unnoticed_s=unnoticed_s)
    hung.source_is_busy = False
    hung.failure, now = (unnoticed_s, "timed out"), PROMISED_S - GRACE_S - 1
    monkeypatch.setattr(candidate, "time", clock)
    troubles = take_a_turn(hung, monkeypatch).troubles(now)
    assert [trouble.key for trouble in troubles] == ["discovery_stalled"]


def test_node_conditions_are_repeated_only_when_the_source_has_confirmed_them(monkeypatch):
    now = 0
    monkeypatch.setattr(follower, "time", SimpleNamespace(monotonic=lambda: now))
    policy = policy_of("signals: {kubernetes_node_condition: {of: host}}\nconditions: {}")
    one = follower.SourceFollower("session", b"", AsyncMock(), AsyncMock(), MagicMock(), lambda: now)
    one._logged = SimpleNamespace(
        fleet=InventoryTable(), policy=policy, version=0, read_at=0, is_compared=True
    )
    one._send = AsyncMock()
    for now in range(60):  # The node fails at 25 s, and the server freezes a second later.
        statuses = {"h1": {"Ready": str(now < 25)}}
        found = Found(InventoryTable(), Changed(), {}, 0, statuses, min(now - now % 10, 20))
        asyncio.run(one._step(AsyncMock(read=AsyncMock(return_value=found)), 0))

    sent = [(event.ts, event.value) for call in one._send.await_args_list for event in call.args[1]]
    assert sent == [(0, 1), (10, 1), (20, 1), (25, 0)]
