"""One machine's clock is wrong, and the other four are right."""

import asyncio
import json
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from galewatch.evidence.frames.frame import pack_frame
from galewatch.gateway.api import promql, telemetry
from galewatch.gateway.http.http import BACKEND, INTAKE
from galewatch.ingest.scrape_dates import Element, Query
from galewatch.log.entries import Kind, Stored
from tests.gate.pods import BAD, GOOD, SCRAPE_S, Web
from tests.gateway.test_telemetry_routes import gateway
from tests.ingest.decoding import attributes
from tests.log.stage import Stage

HOSTS = 0, 1, 2
SLOW_S = 60


def known(bug, value):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=bug))


def store_in(web, app):
    async def store_rows(_sender, rows, batch, _size):
        first = web.head + 1
        web.append(Kind.EVENTS, pack_frame([rows]), batch.count)
        return Stored(first, batch.count)

    app[BACKEND].names.index, app[INTAKE].store_rows = web.index(), store_rows


@pytest.mark.parametrize("slow_s", [0, known("bug 2201: it is dated by the gateway's own clock", SLOW_S)])
def test_2201_an_undated_notice_follows_one_that_was_answered_before_it(slow_s, monkeypatch):
    async def deploy(version, behind_s):
        monkeypatch.setattr(telemetry, "time", SimpleNamespace(time=lambda: web.time - behind_s), False)
        notice = {"eventName": "deploy", "body": {"stringValue": version}}
        records = [notice | {"attributes": attributes(service="web")}]
        body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": records}]}]})
        async with gateway() as client:
            store_in(web, client.app)
            headers = {"Content-Type": "application/json"}
            (await client.post("/v1/logs", data=body, headers=headers)).raise_for_status()

    web = Web()
    web.scrape(good=HOSTS)
    asyncio.run(deploy("v2", 0))
    web.scrape(good=HOSTS)
    asyncio.run(deploy("v3", slow_s))
    web.scrape(bad=HOSTS)
    assert web.proposed == ("v3", "v2")


@pytest.mark.parametrize("slow_s", [0, known("bug 2202: they are dated by the leader's own clock", SLOW_S)])
def test_2202_a_querys_answers_count_against_the_version_that_was_running(slow_s, monkeypatch):
    """Only a query whose scrapes cannot be dated, like this one, takes the time of asking."""
    query = Query('{__name__=~"errors.*"}', SCRAPE_S, 120, SCRAPE_S / 2)

    async def answer(value):
        async def send_query(*_):
            return [Element({"service": "web", "host": f"h{one}"}, (web.time, str(value))) for one in HOSTS]

        monkeypatch.setattr(promql, "send_query", send_query)
        monkeypatch.setattr(promql, "credentials", mock.Mock())
        async with gateway() as client:
            store_in(web, client.app)
            backend = client.app[BACKEND]
            backend.catch_up = mock.AsyncMock()
            backend.head_index = mock.AsyncMock()
            monkeypatch.setattr(type(backend.settings.controls), "setting", mock.Mock())
            backend.gates = SimpleNamespace(ask_any=mock.AsyncMock(return_value={}))
            queries = promql.Queries(backend, client.app[INTAKE])
            queries._queries = lambda: {"error_rate": query}
            for _ in range(int(SLOW_S / SCRAPE_S) + 5):
                web.wait(SCRAPE_S)
                if web.proposed:
                    return
                await queries._ask_and_store("error_rate", query, promql.Turn(0), promql.SlowScrapes())

    web = Web()
    monkeypatch.setattr(
        promql, "time", SimpleNamespace(time=lambda: web.time - slow_s, monotonic=time.monotonic)
    )
    asyncio.run(answer(GOOD))
    for version, value in ("v2", GOOD), ("v3", BAD):
        web.deploy(version)
        asyncio.run(answer(value))
    assert web.proposed == ("v3", "v2")


@pytest.mark.parametrize("role", [1, known("bug 2203: log time keeps the pace of the leader's clock", 0)])
def test_2203_one_clock_that_runs_fast_does_not_move_log_time_forwards(role):
    stage = Stage.running()
    clock, began = stage.members[stage.cast[role]].state.clock, stage.now
    clock.monotonic = lambda: stage.now + (stage.now - began) / 2
    clock.time = lambda: stage.wall + (stage.now - began) / 2
    stage.run(20)
    assert stage.converge()[-1].time - stage.wall < 1
