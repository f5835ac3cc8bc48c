"""A machine's gateways add up to one, whichever of them restarts or hangs."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from galewatch.gateway.api.status import read_status
from galewatch.gateway.backend import siblings
from galewatch.gateway.backend.scrapers import ScraperWarnings
from galewatch.gateway.backend.siblings import SiblingCounts, SiblingReport, Siblings
from galewatch.gateway.backend.unmatched import Example, Unmatched, UnmatchedView, joined
from tests.wire.test_rpc import make_local_machine


def report(number, started_at, count):
    return SiblingReport(number, started_at, {("n",): count}, UnmatchedView(0, 0, []))


async def status_at(gateway):
    well = mock.Mock(waiting_for=None, prefix=0, troubles=[], present=[], **{"committed.position": 0})
    well.expired.position = 0
    backend, answer = mock.Mock(siblings=gateway, is_unlisted=False), mock.AsyncMock(return_value=well)
    backend.log.status = backend.supervisor.status = backend.gates.ask = answer
    backend.executor.call = backend.replicas.call = answer
    backend.settings.controls = None
    return await read_status(backend)


def test_a_sum_never_falls_and_counts_nothing_that_an_earlier_first_gateway_showed():
    tally, sums = SiblingCounts(started_at=10), []
    for one in (1, 5, 700), (1, 5, 703), (2, 11, 20), (1, 12, 1), (1, 12, 2):
        tally.add(report(*one))
        sums.append(tally.counts.get(("n",), 0))
    assert sums == [0, 3, 23, 24, 25]


def test_a_series_that_came_to_two_gateways_is_one_example():
    views = [UnmatchedView(n, 1, [Example("errors", n, n, 2 * n, "api")]) for n in (3, 4)]
    assert joined(views, 7, True) == UnmatchedView(7, 1, [Example("errors", 7, 3, 8, "api")])
    assert joined(views, 7, False).examples == []


def test_a_machine_is_not_ready_while_its_first_gateway_hangs(tmp_path, monkeypatch):
    async def scenario():
        second, replies = (
            Siblings(make_local_machine(tmp_path), None, Unmatched(), ScraperWarnings()),
            asyncio.Queue(),
        )
        second._first = SimpleNamespace(call=lambda *_: replies.get())
        reporting, waits = asyncio.create_task(second.keep_reporting(dict)), []
        for is_answered in True, False, True:
            clock.now += 10
            if is_answered:
                second.is_informed.clear()
                replies.put_nowait([])
                await second.is_informed.wait()
            waits.append((await status_at(second)).waiting_for)
        reporting.cancel()
        return waits

    monkeypatch.setattr(siblings, "time", clock := SimpleNamespace(now=0, monotonic=lambda: clock.now))
    monkeypatch.setattr(siblings, "REPORT_EVERY_S", 0)
    assert asyncio.run(scenario()) == [None, "its first gateway to answer", None]


def test_a_silent_gateway_is_named_before_it_is_restarted(tmp_path):
    async def scenario():
        first = Siblings(make_local_machine(tmp_path), mock.AsyncMock(), Unmatched(), ScraperWarnings())
        await first._on_report(report(1, 0, 0))
        for _ in range(siblings.MISSED_REPORTS_MAX):
            await first.keep(2)
        return await status_at(first)

    assert "gateway #1" in repr(asyncio.run(scenario()))
