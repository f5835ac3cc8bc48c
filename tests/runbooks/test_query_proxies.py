"""Queries that reach a real Prometheus through a proxy, or through a balancer before an HA pair."""

import asyncio
from itertools import count

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from galewatch.actuators.http import Caller
from galewatch.gateway.api.promql import fetch
from galewatch.ingest.scrape_dates import Query
from tests.runbooks.asking import POLICY, START, serving, states

LONG = "max by (host) (" + " + ".join(f'left{{job!="{n}{"x" * 60}"}}' for n in range(12)) + ")"


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    """`left` and `right` each see one series every 30 s. It is bad twice, and later for long."""
    scrapes = [0] * 5 + [50] * 2 + [0] * 5 + [50] * 5
    left = [one for value in scrapes for one in (value, None)]
    history = {'left{host="h0"}': left, 'right{host="h0"}': [None, *left]}
    history |= {'disk{host="h0",id="ended"}': [50] * 11, 'disk{host="h0",id="live"}': [1] * 30}
    with serving(tmp_path_factory.mktemp("prometheus"), history) as ask:
        yield ask


def through_proxy(ask, methods, text=LONG, now=START + 155):
    """aiohttp takes a URL of 8 KiB, as nginx does."""
    query = Query(text, 15, 120, None)

    async def answer(request):
        if request.method not in methods:
            return web.Response(status=403)
        result = ask({**request.query, **await request.post()}["query"])
        body = {"status": "success", "data": {"resultType": "vector", "result": result}}
        return web.Response(body=msgspec.json.encode(body))

    async def scenario():
        async with RawTestServer(answer) as proxy:
            elements = await fetch(caller := Caller(), proxy.make_url("/"), query)
            await caller.close()
            return elements

    (one,) = query.measurements(asyncio.run(scenario()), now)
    return one.value, one.ts - START


@pytest.mark.parametrize("methods", [["GET", "POST"], ["GET"]])
def test_a_long_query_passes_a_proxy_with_its_dates(ask, methods):
    assert through_proxy(lambda text: ask(text, START + 155), methods) == (600, 150)


@pytest.mark.parametrize("now", [155, 305])
def test_a_query_that_nearly_fills_a_url_passes_and_no_ended_series_gets_a_new_date(ask, now):
    text = "max by (host) (" + " + ".join(f'disk{{job!="{n}{"x" * 300}"}}' for n in range(22)) + ")"
    assert through_proxy(lambda one: ask(one, START + now), ["GET"], text, START + now) == (1100, 150)


@pytest.mark.parametrize("requests", range(1, 14))
def test_a_scrape_that_is_stored_between_two_pieces_gives_no_value_anothers_date(ask, requests):
    asked = count()
    found = through_proxy(lambda text: ask(text, START + (149 if next(asked) < requests else 155)), ["GET"])
    assert found in [(0, 120), (600, 150)]


@pytest.mark.parametrize("rule", ["", "samples: 3, out_of: 6,"])
def test_two_bad_scrapes_of_a_pair_make_no_run_but_three_do(ask, rule):
    turns = count()

    def balanced(text, ts):
        return ask(text.replace("left", "right") if next(turns) % 2 else text, ts)

    policy = POLICY.replace("fires:", f"{rule} fires:") + "scrape_interval_s: 30\n"
    assert states(balanced, "max by (host) (left)", 480, policy=policy).index("firing") == 28
