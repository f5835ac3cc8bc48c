"""What is left of some bugs in rollbacks and queries."""

import asyncio

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from galewatch.actuators.base import Outcome
from galewatch.actuators.http import Caller
from galewatch.actuators.prometheus import TooLong, send_query
from galewatch.gateway.api.promql import fetch
from galewatch.ingest.queries import elements_of
from galewatch.ingest.scrape_dates import Query
from tests.actuators.kubernetes.test_beside_people import on_db
from tests.actuators.kubernetes.test_delete_pod import server as server
from tests.gate.orders.test_returned_services import vote
from tests.gate.rig import Rig, policy_with
from tests.known_bugs.staging import given, with_control
from tests.runbooks.asking import START, serving

NOW = START + 901


@with_control("is_deploy_first", False, True, "2423: only a later deploy ends a restart")
def test_2423_a_restart_holds_up_no_rollback(server, is_deploy_first):
    """The gate's `s4` stands for the StatefulSet, whose rollout never ends."""

    def deploy():
        server.edit("statefulsets", "db")["spec"]["template"]["spec"]["containers"][0]["image"] = "app:v2"
        rig.send("deploy", None, service="s4", text="v2")

    rig = Rig(
        policy_with(actions=["restart: {target: service, when: [{condition: service_slow, is: firing}]}"])
    )
    if is_deploy_first:
        deploy()
    for host in rig.gate.world.topology["s4"].hosts:
        rig.send("latency_ms", 900, 900, 900, service="s4", host=host)
    given(rig.vote("restart", "s4") == ["act"])
    rig.claim(act := rig.last_act())
    given(server.ask("execute", restart := on_db("restart")).outcome == Outcome.RUNNING)
    if not is_deploy_first:
        deploy()
    for _ in range(12):  # Longer than the hold-down that follows a restart.
        rig.wait(5)
        rig.errors("s4")
        if act.state != "done" and server.ask("settle", restart).outcome == Outcome.DONE:
            rig.result(act, "done")
    given(outcomes := vote(rig))
    assert "act" in outcomes


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    """A real Prometheus."""
    history = {f'errors{{host="{host}"}}': range(61) for host in ("h0", "h1")}
    with serving(tmp_path_factory.mktemp("prometheus"), history) as ask:
        yield ask


@with_control("selectors", 6, 16, "2422: the question about a join of ranges is longer than the query")
def test_2422_a_query_that_fits_a_url_passes_a_proxy_that_takes_only_get(ask, selectors):
    """aiohttp takes a URL of 8 KiB, as nginx does."""
    terms = " + ".join(f'rate(errors{{job!="{n}{"x" * 300}"}}[1m])' for n in range(selectors))
    query = Query(f"max by (host) ({terms})", 15, 120, None)

    async def answer(request):
        if request.method != "GET":
            return web.Response(status=403)
        data = {"resultType": "vector", "result": ask(request.query["query"], NOW)}
        return web.Response(body=msgspec.json.encode({"status": "success", "data": data}))

    async def scenario():
        async with RawTestServer(answer) as proxy:
            caller, url = Caller(), proxy.make_url("/")
            given(await send_query(caller, url, query.text, elements_of))
            try:
                return query.measurements(await fetch(caller, url, query), NOW)
            except TooLong:
                return []
            finally:
                await caller.close()

    assert {one.labels["host"] for one in asyncio.run(scenario())} == {"h0", "h1"}
