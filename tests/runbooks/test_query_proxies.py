"""Queries that reach a real Prometheus through a proxy, or through a balancer before an HA pair."""

import asyncio
import contextlib
import random
from itertools import count
from pathlib import Path

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from galewatch.actuators.http import Caller
from galewatch.errors import InvalidInput
from galewatch.gateway.api.promql import fetch
from galewatch.ingest.scrape_dates import Query
from galewatch.policy.parse import parse_policy
from tests.runbooks.asking import POLICY, START, serving, states


def long_query(padding):
    return "max by (host) (" + " + ".join(f'left{{job!="{n}{"x" * padding}"}}' for n in range(12)) + ")"


SHORT, LONG, HUGE = "max by (host) (12 * left)", long_query(8), long_query(300)
RUNBOOKS = Path(__file__).parents[2] / "examples/runbooks"


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    """`left` and `right` each see one series every 30 s. It is bad twice, and later for long."""
    scrapes = [0] * 5 + [50] * 2 + [0] * 5 + [50] * 5
    left = [one for value in scrapes for one in (value, None)]
    history = {'left{host="h0"}': left, 'right{host="h0"}': [None, *left]}
    with serving(tmp_path_factory.mktemp("prometheus"), history) as ask:
        yield ask


def fetched(ask, methods, query):
    """The proxy takes a URL of 8 KiB, as nginx does, and a query of 16 KiB, as VictoriaMetrics does."""
    used = []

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
            base = proxy.make_url("/" + "tenant" * 99).with_query({"header.Authorization": "x" * 7000})
            return await fetch(caller, base, query)

    return query.measurements(asyncio.run(scenario()), START + 155), used


def through_proxy(ask, methods, text):
    (measured,), used = fetched(ask, methods, Query(text, 15, 120, None))
    return (measured.value, measured.ts - START), used


@contextlib.asynccontextmanager
async def aclosing_caller():
    try:
        yield (caller := Caller())
    finally:
        await caller.close()


def test_a_short_query_and_its_dates_take_one_get(ask):
    assert through_proxy(lambda sent: ask(sent, START + 155), ["GET"], SHORT) == ((600, 150), ["GET"])


@pytest.mark.parametrize(
    ("text", "methods"), [(LONG, ["GET"]), (HUGE, ["GET", "POST"])], ids=["long", "huge"]
)
def test_a_long_query_passes_a_proxy_with_its_dates(ask, text, methods):
    assert through_proxy(lambda sent: ask(sent, START + 155), methods, text)[0] == (600, 150)


@pytest.mark.parametrize("name", ["autoscaler-at-limit", "canary", "crash-loop"])
def test_the_longest_runbooks_pass_a_proxy_that_takes_only_get(ask, name):
    policy = parse_policy((RUNBOOKS / f"{name}.yaml").read_bytes())
    for match in (), ("cluster=production-eu-west-1",):
        (query,) = Query.all_of(policy, match).values()
        assert set(fetched(lambda sent: ask(sent, START + 155), ["GET"], query)[1]) == {"GET"}


def test_a_proxy_that_refuses_a_huge_querys_post_is_named_with_the_cure(ask):
    with pytest.raises(InvalidInput, match=r"answered 403 to a POST\. Let your proxy pass a POST"):
        through_proxy(lambda sent: ask(sent, START + 155), ["GET"], HUGE)


@pytest.mark.parametrize("text", [LONG, HUGE], ids=["long", "huge"])
@pytest.mark.parametrize("requests", range(1, 14))
def test_a_scrape_that_is_stored_between_two_pieces_gives_no_value_anothers_date(ask, text, requests):
    asked = count()

    def meanwhile_scraping(sent):
        return ask(sent, START + (149 if next(asked) < requests else 155))

    found, used = through_proxy(meanwhile_scraping, ["GET", "POST"], text)
    assert found in [(0, 120), (600, 150)] and len(used) > 1


@pytest.mark.parametrize("seed", [None, *range(8)])
def test_pieces_that_a_balancer_spreads_over_a_pair_give_one_servers_value_and_date(ask, seed):
    """With no seed, the servers take turns."""
    turns, rng = count(), random.Random(seed)

    def balanced(sent):
        is_right = next(turns) % 2 if seed is None else rng.random() < 0.5
        return ask(sent.replace("left{", "right{") if is_right else sent, START + 155)

    assert through_proxy(balanced, ["GET"], LONG)[0] in [(600, 150), (0, 135)]


@pytest.mark.parametrize("rule", ["", "samples: 3, out_of: 6,"])
def test_two_bad_scrapes_of_a_pair_make_no_run_but_three_do(ask, rule):
    turns = count()

    def balanced(text, ts):
        return ask(text.replace("left", "right") if next(turns) % 2 else text, ts)

    policy = POLICY.replace("fires:", f"{rule} fires:") + "scrape_interval_s: 30\n"
    assert states(balanced, "max by (host) (left)", 480, policy=policy).index("firing") == 28
