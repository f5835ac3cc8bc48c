import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from galewatch.discovery.api import Acceptance
from galewatch.discovery.follower import Follower
from galewatch.discovery.source import Found
from galewatch.replica.models.bounds import Abstention
from galewatch.replica.reasoner import Conclusion
from tests.discovery.test_partial_targets import Following, nodes, target
from tests.models.provider import running_provider, vote
from tests.models.scene import machine, outcome_of, setting_for
from tests.models.test_models import logged, with_key
from tests.models.test_odd_reasoners import bounded

DB = target("db", "10.0.0.0:9187", service="db")
APPS = [target("app", f"10.0.0.{n}:80", service=f"app{n}") for n in range(1, 8)]


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("2210: labels are made from each list by itself")
def test_2210_a_late_job_changes_no_label(monkeypatch):
    following = Following(monkeypatch)
    web, db = target("node", "box1:9100", role="web"), target("db", "box1:9187", role="db")
    before = following.read([web, db]).hosts["box1"].labels
    assert following.read([web]).hosts["box1"].labels == before


@known("2211: an answer clears the failure, and leaves its pause")
def test_2211_a_long_pause_is_a_trouble_although_an_earlier_call_is_answered():
    async def scene():
        asked, limited = asyncio.Event(), asyncio.Event()

        async def answer(*_):
            if asked.is_set():
                raise Abstention("rate_limited", "it answers 429", 3600)
            asked.set()
            await limited.wait()
            return Conclusion(True, {}, "yes", [])

        reasoner = bounded(AsyncMock(return_value=SimpleNamespace(answer=answer)), timeout_s=20)
        first = asyncio.create_task(outcome_of(reasoner))
        await asked.wait()
        await outcome_of(reasoner)
        limited.set()
        await first
        return reasoner.troubles

    assert [trouble.key for trouble in asyncio.run(scene())] == ["reasoner_failing"]


@known("2212: a 429 does not count as a refusal")
def test_2212_a_replaced_key_is_read_after_a_429(tmp_path):
    async def scene():
        reasoner = machine(tmp_path).open(logged(tmp_path, setting_for(with_key(provider.url))))
        await outcome_of(reasoner)
        (tmp_path / "secrets" / "reasoner-1").write_text(with_key(provider.url, "rotated"))
        await outcome_of(reasoner)

    with running_provider() as provider:
        provider.answer = lambda body: vote() if provider.requests[-1]["key"] == "rotated" else (429, {})
        asyncio.run(scene())
    assert provider.requests[-1]["key"] == "rotated"


@known("2213: an acceptance removes all that the list lacks")
def test_2213_accepting_a_loss_of_hosts_removes_no_service(monkeypatch):
    following = Following(monkeypatch)
    for targets in [*nodes(), DB, APPS[0]], [*nodes(), APPS[0]], [*nodes(12), APPS[0]]:
        following.read(targets)
    one = Follower("session", b"", AsyncMock(), AsyncMock())
    one.guard, one.is_current = following.guard, True
    one._logged = SimpleNamespace(fleet=following.logged)
    one._found = Found(Following(monkeypatch).read(targets))
    said = asyncio.run(one.accept(Acceptance(author="admin", key="once", loss=one.guard.loss_name)))
    assert (said, "db" in following.logged.services) == ("8 of 20 hosts", True)


@known("2214: only a small loss makes a service unconfirmed")
def test_2214_a_service_that_is_lost_with_many_others_is_unconfirmed(monkeypatch):
    following = Following(monkeypatch)
    following.read([*nodes(), DB, *APPS])
    assert following.read(nodes()).services["db"].unconfirmed
