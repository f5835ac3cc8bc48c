"""Queries that reach a real Prometheus through a proxy, or through a balancer before an HA pair."""

import asyncio
import contextlib
from itertools import count

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from galewatch.actuators.http import Caller
from galewatch.errors import InvalidInput
from galewatch.gateway.api.promql import fetch
from galewatch.ingest.scrape_dates import Query
from tests.runbooks.asking import POLICY, START, serving, states


def long_query(padding):
    return "max by (host) (" + " + ".join(f'left{{job!="{n}{"x" * padding}"}}' for n in range(12)) + ")"


SHORT, POSTED, IN_PIECES = "max by (host) (12 * left)", long_query(8), long_query(200)


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    """`left` and `right` each see one series every 30 s. It is bad twice, and later for long."""
    scrapes = [0] * 5 + [50] * 2 + [0] * 5 + [50] * 5
    left = [one for value in scrapes for one in (value, None)]
    history = {'left{host="h0"}': left, 'right{host="h0"}': [None, *left]}
    with serving(tmp_path_factory.mktemp("prometheus"), history) as ask:
        yield ask


def through_proxy(ask, methods, text):
    """The proxy takes a URL of 8 KiB, as nginx does, and a query of 16 KiB, as VictoriaMetrics does."""
    query, used = Query(text, 15, 120, None), []

    async def answer(request):
        used.append(request.method)
        assert (request.query["partial_response"], request.query["deny_partial_response"]) == ("false", "1")
        if request.method not in methods:
            return web.Response(status=403)
        if len(sent := {**request.query, **await request.post()}["query"]) > 16 << 10:
            return web.Response(status=422)
        body = {"status": "success", "data": {"resultType": "vector", "result": ask(sent)}}
        return web.Response(body=msgspec.json.encode(body))

    async def scenario():
        async with RawTestServer(answer) as proxy, aclosing_caller() as caller:
            return await fetch(caller, proxy.make_url("/"), query)

    (measured,) = query.measurements(asyncio.run(scenario()), START + 155)
    return (measured.value, measured.ts - START), used


@contextlib.asynccontextmanager
async def aclosing_caller():
    try:
        yield (caller := Caller())
    finally:
        await caller.close()


@pytest.mark.parametrize(("text", "method"), [(SHORT, "GET"), (POSTED, "POST")], ids=["short", "long"])
def test_a_query_and_its_dates_take_one_request_whose_method_goes_by_their_length(ask, text, method):
    assert through_proxy(lambda sent: ask(sent, START + 155), [method], text) == ((600, 150), [method])


def test_a_proxy_that_refuses_a_long_querys_post_is_named_with_the_cure(ask):
    with pytest.raises(InvalidInput, match=r"answered 403 to a POST\. Let your proxy pass a POST"):
        through_proxy(ask, ["GET"], POSTED)


@pytest.mark.parametrize("requests", range(1, 14))
def test_a_scrape_that_is_stored_between_two_pieces_gives_no_value_anothers_date(ask, requests):
    asked = count()

    def meanwhile_scraping(text):
        return ask(text, START + (149 if next(asked) < requests else 155))

    found, used = through_proxy(meanwhile_scraping, ["GET", "POST"], IN_PIECES)
    assert found in [(0, 120), (600, 150)] and len(used) > 1


@pytest.mark.parametrize("rule", ["", "samples: 3, out_of: 6,"])
def test_two_bad_scrapes_of_a_pair_make_no_run_but_three_do(ask, rule):
    turns = count()

    def balanced(text, ts):
        return ask(text.replace("left", "right") if next(turns) % 2 else text, ts)

    policy = POLICY.replace("fires:", f"{rule} fires:") + "scrape_interval_s: 30\n"
    assert states(balanced, "max by (host) (left)", 480, policy=policy).index("firing") == 28
