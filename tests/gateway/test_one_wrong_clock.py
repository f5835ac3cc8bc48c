"""One machine's clock is wrong, and the other four are right."""

import asyncio
import json
from types import SimpleNamespace
from unittest import mock

import pytest
from yarl import URL

from galewatch.evidence.frames.frame import pack_frame
from galewatch.gateway.api import promql
from galewatch.gateway.http.http import BACKEND, INTAKE
from galewatch.ingest.scrape_dates import Element, Query
from galewatch.log import client as log_client
from galewatch.log.api import FromLeader
from galewatch.log.entries import BatchStored, Head, Kind
from tests.gate.pods import BAD, GOOD, SCRAPE_S, Web
from tests.gateway.test_telemetry_routes import gateway
from tests.ingest.decoding import attributes

HOSTS = 0, 1, 2
SLOW_S = 60


async def set_clock(web, app, slow_s):
    """The machine's wall clock is that slow, and it has passed a barrier."""
    own = SimpleNamespace(time=lambda: web.time - slow_s, monotonic=lambda: web.time - 1e9)
    router = mock.AsyncMock()
    router.call.return_value = FromLeader(head=Head(0, 0), agreed_time=web.time)
    with mock.patch.multiple(log_client, time=own, Router=lambda _: router):
        app[BACKEND].log = log_client.LogClient(SimpleNamespace(machine=SimpleNamespace(name="n1")))
        await app[BACKEND].log.barrier()


def store_in(web, app):
    async def store_rows(_sender, rows, batch, _size):
        first = web.head + 1
        web.append(Kind.EVENTS, pack_frame([rows]), batch.count)
        return BatchStored(first, batch.count)

    app[BACKEND].names.index, app[INTAKE].store_rows = web.index(), store_rows


@pytest.mark.parametrize("slow_s", [0, SLOW_S])
def test_2201_an_undated_notice_follows_one_that_was_answered_before_it(slow_s):
    """If its hole were dated by the slow clock, it would lie before v2, and v3 would be rolled back."""

    async def deploy(version, behind_s):
        notice = {"eventName": "deploy", "body": {"stringValue": version}}
        records = [notice | {"attributes": attributes(service="web")}]
        body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": records}]}]})
        async with gateway() as client:
            store_in(web, client.app)
            await set_clock(web, client.app, behind_s)
            headers = {"Content-Type": "application/json"}
            (await client.post("/v1/logs", data=body, headers=headers)).raise_for_status()

    web = Web()
    web.scrape(good=HOSTS)
    for version in "v2", "v3":
        web.deploy(version)
        web.scrape(good=HOSTS)
    asyncio.run(deploy("v4", slow_s))
    web.scrape(bad=HOSTS, times=11)
    assert (web.proposed, web.decisions) == (None, [])
    assert "its notice had no time" in web.pages["deploy cannot tell"].summary


@pytest.mark.parametrize("slow_s", [0, SLOW_S])
def test_2202_a_querys_answers_count_against_the_version_that_was_running(slow_s, monkeypatch):
    """Only a query whose scrapes cannot be dated, like this one, takes the time of asking."""
    query = Query('{__name__=~"errors.*"}', SCRAPE_S, 120, SCRAPE_S / 2)

    async def answer(value):
        async def send_query(*_, **__):
            return [Element({"service": "web", "host": f"h{one}"}, (web.time, str(value))) for one in HOSTS]

        monkeypatch.setattr(promql, "send_query", send_query)
        monkeypatch.setattr(promql.credentials, "resolve", lambda *_: URL("http://127.0.0.1"))
        async with gateway() as client:
            store_in(web, client.app)
            await set_clock(web, client.app, slow_s)
            backend = client.app[BACKEND]
            backend.catch_up = mock.AsyncMock()
            backend.head_index = mock.AsyncMock()
            monkeypatch.setattr(
                type(backend.settings.controls), "setting", lambda _, name: {"prometheus": "set"}.get(name)
            )
            backend.gates = SimpleNamespace(ask_any=mock.AsyncMock(return_value={}))
            queries = promql.PromqlPoller(backend, client.app[INTAKE])
            monkeypatch.setattr(promql, "queries_of", lambda *_: {"error_rate": query})
            for _ in range(int(SLOW_S / SCRAPE_S) + 5):
                web.wait(SCRAPE_S)
                if web.proposed:
                    return
                await queries._ask_and_store("error_rate", query, promql.QueryTurn(0), promql.SlowScrapes())

    web = Web()
    asyncio.run(answer(GOOD))
    for version, value in ("v2", GOOD), ("v3", BAD):
        web.deploy(version)
        asyncio.run(answer(value))
    assert web.proposed == ("v3", "v2")
