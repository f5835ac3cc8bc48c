"""Five gateways send one query, on a clock that jumps. The log is a list, and Prometheus a function."""

import asyncio
import contextlib
import json
from itertools import cycle, pairwise
from types import SimpleNamespace
from unittest import mock
from unittest.mock import AsyncMock

import pytest
from yarl import URL

from galewatch.actuators import http
from galewatch.actuators.http import HttpResponse
from galewatch.errors import Unavailable
from galewatch.evidence.answers import ANSWERED, Answered
from galewatch.gate.records import Setting
from galewatch.gate.state.controls import Controls
from galewatch.gateway.api import promql
from galewatch.ingest.directory import Directory
from galewatch.ingest.scrape_dates import NOW, TAG, Measurement, Query
from galewatch.ingest.series import SeriesReader
from galewatch.log.ledger.basis import Lack, Outdated
from tests.runbooks.site import START, policy_of

POLICY = policy_of("signals: {errors: {of: host, query: errors}}\nconditions: {}")
MEMBERS = [SimpleNamespace(name=f"n{number}", holds_log=True) for number in range(1, 6)]
LEADER, SECRET = "n3", "dummy0secret"


class Cluster:
    def __init__(self, monkeypatch):
        self.now, self.asked, self.stored, self.pages, self.answers = 0.0, [], [], {}, {}
        self.cut, self.hung, self.refused, self.warnings = set(), set(), set(), []
        self.declines = iter(())
        """For each append: whether a site was set just before it."""
        self.result = [{"metric": {"host": "h1"}, "value": [0, "50"]}]
        monkeypatch.setattr(promql, "Caller", lambda **_: AsyncMock(call=self._prometheus))
        monkeypatch.setattr(promql.credentials, "resolve", lambda name, _: URL(f"http://{name}?key={SECRET}"))
        monkeypatch.setattr(promql, "reader_of", lambda _: SeriesReader(POLICY, Directory()))
        monkeypatch.setattr(promql, "store", self._store)
        monkeypatch.setattr(asyncio, "to_thread", AsyncMock(side_effect=lambda work, *given: work(*given)))

    async def _prometheus(self, _, url):
        self.asked.append((self.now, url.host))
        await asyncio.sleep(60 if url.host in self.cut else 1)
        data = {"resultType": "vector", "result": self.result}
        body = {"status": "success", "data": data, "warnings": [one.format(url) for one in self.warnings]}
        return HttpResponse(200, json.dumps(body).encode(), 0, url)

    async def _store(self, backend, _intake, _channel, _sender, collected):
        if backend.local_machine.machine.name in self.refused:
            raise Unavailable("the intake is full")
        if next(self.declines, False):
            raise Outdated(Lack.POLICY)
        self.stored.append((self.now, collected.series[-1].text))
        self.pages.update(collected.notices)
        if collected.value[-1] == ANSWERED:
            self.answers = {"errors": Answered(collected.ts[-1])}

    def _backend(self, machine):
        async def latest(*_):
            while machine.name in self.hung:
                await asyncio.sleep(1)
            return self.answers

        async def status():
            return SimpleNamespace(leader=LEADER)

        return SimpleNamespace(
            local_machine=SimpleNamespace(machine=machine, folder=machine.name),
            settings=SimpleNamespace(
                policy=POLICY,
                machines=MEMBERS,
                controls=Controls(settings={"prometheus": Setting("prometheus", "set")}),
            ),
            log=SimpleNamespace(status=status, clock=SimpleNamespace(time=lambda: START + self.now)),
            gates=SimpleNamespace(ask_any=latest),
            names=SimpleNamespace(load_directory=latest),
            warn=AsyncMock(side_effect=self.pages.__setitem__),
            **dict.fromkeys(["until_ready", "catch_up", "head_index"], latest),
        )

    def run(self, seconds, steps=()):
        """`steps` says what happens at which second."""

        async def run():
            asyncio.get_running_loop().time = lambda: self.now
            running = asyncio.gather(
                *(promql.PromqlPoller(self._backend(one), mock.Mock()).run() for one in MEMBERS)
            )
            while self.now < seconds:
                self.now += 0.25
                dict(steps).get(self.now, int)()
                for _ in range(10):
                    await asyncio.sleep(0)
            running.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await running

        with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner:
            runner.run(run())

    def answered(self, since):
        return [at for at, text in self.stored if at > since and "failed" not in text]


@pytest.fixture
def cluster(monkeypatch):
    return Cluster(monkeypatch)


def test_only_the_leader_asks_while_all_is_well_and_a_hint_is_no_failure(cluster):
    cluster.warnings = ["PromQL info: metric might not be a counter"]
    cluster.run(140)
    assert [name for _, name in cluster.asked] == [LEADER] * 10 and len(cluster.answered(0)) == 10


@pytest.mark.parametrize("fault", ["cut", "hung", "refused"])
@pytest.mark.parametrize("victims", [[LEADER], [LEADER, "n1", "n2", "n4"]])
def test_one_other_member_takes_over_and_keeps_the_turn(cluster, fault, victims):
    its = getattr(cluster, fault)
    cluster.run(300, {31: lambda: its.update(victims), 200: its.clear})

    times = cluster.answered(31)
    assert times[0] < 31 + 40 and times[-1] > 280 and not cluster.pages
    assert all(14 < later - one < 40 for one, later in pairwise(times))
    assert len({name for at, name in cluster.asked if at > 90}) == 1
    assert all("failed" not in text for at, text in cluster.stored if at > 90)


def test_an_answer_whose_series_have_all_ended_pages_but_is_stored_as_empty_and_not_as_failed(cluster):
    cluster.result.append({"metric": {TAG: NOW}, "value": [0, str(START)]})
    cluster.run(20)
    assert {text for _, text in cluster.stored} == {"The answer has 0 series"}
    assert "no longer scrapes" in cluster.pages["query errors"]


def test_no_answer_is_lost_because_other_sites_are_being_set(cluster):
    cluster.declines = cycle([True, True, False])
    cluster.run(140)
    assert len(cluster.asked) == len(cluster.answered(0)) == 10


def test_a_store_that_never_answers_takes_no_connection_from_another(monkeypatch):
    monkeypatch.setattr(http, "CONNECTIONS_MAX", 2)

    async def run():
        connections = asyncio.Queue()

        async def answer(reader, writer):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(b"HTTP/1.1 204 No Content\r\n\r\n")
            writer.close()

        silent = await asyncio.start_server(lambda _, writer: connections.put_nowait(writer), "127.0.0.1", 0)
        sound = await asyncio.start_server(answer, "127.0.0.1", 0)
        urls = [URL(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}") for server in (silent, sound)]
        caller = promql.PromqlPoller(None, None)._caller
        async with silent, sound:
            hung = [asyncio.create_task(caller.call("GET", urls[0])) for _ in range(2)]
            writers = [await connections.get() for _ in hung]
            try:
                assert (await caller.call("GET", urls[1])).status == 204
            finally:
                for writer in writers:
                    writer.close()
                await asyncio.gather(*hung, return_exceptions=True)
                await caller.close()

    asyncio.run(run())


def test_answers_that_nobody_can_store_page(cluster):
    cluster.refused = {one.name for one in MEMBERS}
    cluster.run(150)
    assert "cannot be stored: the intake is full" in cluster.pages["query errors"]


@pytest.mark.parametrize("padding", [0, 150, 440])
def test_a_warning_that_repeats_the_url_leaves_no_part_of_its_secret(cluster, padding):
    cluster.warnings = ["x" * padding + " {} is partial"]
    cluster.run(150)
    told = cluster.pages["query errors"] + str(cluster.stored)
    assert "is partial" in told and SECRET[:4] not in told and SECRET[-4:] not in told


@pytest.mark.parametrize(("scrape_s", "gaps"), [(60, {0}), (100, {0}), (120, {0, 120}), (300, {0, 300})])
def test_scrapes_that_are_too_far_apart_for_a_run_are_noticed(scrape_s, gaps):
    slow, query = promql.SlowScrapes(), Query("errors", 15, 120, None)
    answers = [([Measurement({}, 1, now - now % scrape_s, 0)], now) for now in range(7, 900, 15)]
    assert {slow.gap_s(query, *one) for one in answers} == gaps
