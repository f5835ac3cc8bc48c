"""Queries whose answers are dated by the wrong scrapes, and workloads that change beside an action."""

import asyncio
from dataclasses import replace
from urllib.parse import urlencode

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from galewatch.actuators.base import Outcome
from galewatch.actuators.http import Caller
from galewatch.actuators.kubernetes.rollback import LAST_ROLLBACK_LABEL, rollback_label
from galewatch.actuators.prometheus import send_query
from galewatch.ingest.queries import decode_answer, elements_of
from galewatch.ingest.scrape_dates import Query
from tests.actuators.kubernetes.fake import NOW, FakeServer
from tests.actuators.kubernetes.scene import action
from tests.discovery.test_fleet import Scene, template
from tests.known_bugs.staging import given, with_control
from tests.monitoring import backfill, fetch, prometheus
from tests.runbooks.gateway import Gateway
from tests.runbooks.test_scrape_dates import POLICY, START


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    """The exporter `p0` dies after five minutes. `left` and `right` are two servers' views of one series."""
    samples = []
    for second in range(0, 600, 30):
        for n in 0, 1:
            samples.append((second, f'about{{pod="p{n}",node="h{n}"}} 1'))
            if n or second < 300:
                samples += (second, f'errors{{pod="p{n}"}} {second}'), (second, f'boot{{pod="p{n}"}} 1')
        for name, lag_s in ("left", 0), ("right", 15):
            samples.append((second + lag_s, f'{name}{{host="h0"}} {50 * (second in (150, 180))}'))
    folder = tmp_path_factory.mktemp("prometheus")
    backfill(folder, [f"{line} {START + second}" for second, line in sorted(samples)])
    with prometheus(folder, {}) as address:
        url = f"http://{address}/api/v1/query?"
        yield lambda text, ts: elements_of(fetch(url + urlencode({"query": text, "time": ts})))


def count_of_fresh(ask, text):
    query, ts = Query(text, 15, 120, None), START + 590
    return sum(one.ts > ts - 30 for one in query.measurements(ask(query.with_dates(), ts), ts))


@with_control("labels", "node, pod", "node", "2420: the other hosts' scrapes date a joined value")
def test_2420_a_dead_host_that_a_join_names_gives_no_reading(ask, labels):
    assert (
        count_of_fresh(ask, f"sum by ({labels}) (rate(errors[10m]) * on (pod) group_left (node) about)") == 1
    )


@with_control("guard", "", "unless (time() - boot < 600)", "2421: neither side of an `or` is needed")
def test_2421_an_or_whose_sides_have_both_ended_gives_no_reading(ask, guard):
    assert count_of_fresh(ask, f"(rate(errors[10m]) or 0 * boot) {guard}") == 1


@with_control("selectors", 2, 12, "2422: a query and its dates go in the URL")
def test_2422_a_query_passes_a_proxy_that_takes_urls_of_8_kib(selectors):
    terms = " + ".join(f'node_memory_{n}_bytes{{job="node"}}' for n in range(selectors))
    text = Query(f"max by (host) ({terms})", 15, 120, None).with_dates()

    async def answer(_):
        return web.Response(body=b"passed")

    async def scenario():
        async with RawTestServer(answer) as proxy:  # aiohttp's own limit is about nginx's.
            sending = send_query(caller := Caller(), proxy.make_url("/"), text, bytes)
            results = await asyncio.gather(sending, return_exceptions=True)
            await caller.close()
            return results

    assert asyncio.run(scenario()) == [b"passed"]


@with_control("other", "left", "right", "2428: a query ignores `scrape_interval_s`")
def test_2428_two_bad_scrapes_of_a_queried_pair_make_no_run(ask, other):
    query, states = Query("max by (host) (left)", 15, 120, 30), set()
    gateway = Gateway(POLICY % query.text + "scrape_interval_s: 30\n")
    shift = gateway.time - START
    for turn in range(20):
        now = START + 15 * turn + 5
        gateway.time, text = now + shift, query.with_dates().replace("left", other if turn % 2 else "left")
        measured = query.measurements(ask(text, now), now)
        for one in measured:
            one.ts += shift
        gateway.take(decode_answer("errors", measured, gateway.reader, gateway.time))
        states.add(gateway.states()["bad"])
    given("clear" in states)
    assert "firing" not in states


@pytest.fixture
def server():
    server = FakeServer("a", "b")
    server.add_set("db", "a", "b")
    return server


def on_db(verb, **params):
    return replace(action(verb, "shop/db", **params), decided_at=NOW)


@with_control("edit", "undo", "deploy", "2423: a restart waits for a later deploy's rollout")
def test_2423_a_restart_ends_when_its_template_is_replaced(server, edit):
    given(server.ask("execute", restart := on_db("restart")).outcome == Outcome.RUNNING)
    pod = server.edit("statefulsets", "db")["spec"]["template"]
    if edit == "undo":
        del pod["metadata"]["annotations"]
    else:
        pod["spec"]["containers"][0]["image"] = "app:v2"
    assert server.ask("settle", restart).outcome != Outcome.RUNNING


@with_control("looks_between", True, False, "2424: discovery keeps only the newest template")
def test_2424_each_of_two_quick_edits_is_a_deploy(looks_between):
    scene = Scene()
    scene.deploy(template("web:v2"))
    deploys = [scene.find(0.02)] if looks_between else []
    scene.deploy(template("web:v3"))
    deploys += scene.find(0.1), scene.find(0.1)
    assert [one.version for one in deploys if one] == ["v2", "v3"]


@with_control("is_autoscaled", False, True, "2425: only the edited object's count is looked at")
def test_2425_a_stopped_workload_is_not_scaled(server, is_autoscaled):
    server.edit("statefulsets", "db")["spec"]["replicas"] = 0
    if is_autoscaled:
        server.add_autoscaler("db", 4)
    assert server.ask("execute", on_db("scale", by=2, max=20)).outcome == Outcome.REFUSED


@with_control("earlier", "v3", "v1", "2426: a person's rollback gives way as the agent's does")
def test_2426_a_person_can_roll_a_version_back_again(server, earlier):
    workload = server.edit("statefulsets", "db")
    workload["metadata"]["labels"][LAST_ROLLBACK_LABEL] = rollback_label(earlier, "v0", 2)
    for number, pod in (3, template("app:v0")), (4, workload["spec"]["template"]):
        data = {"spec": {"template": pod}}
        server.add("controllerrevisions", f"db-{number}", owner=workload, revision=number, data=data)
    order = replace(on_db("rollback_deploy", **{"from": "v1", "to": "v0"}), by_person=True)
    assert server.ask("execute", order).outcome == Outcome.RUNNING
