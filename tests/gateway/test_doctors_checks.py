"""What counts for each of `doctor`'s checks."""

import asyncio
import json
import socket

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from galewatch.evidence.conditions.heard import last_heard, merged
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.executor import probes
from galewatch.gate.state.page import Page
from galewatch.gateway.api.doctor import checks
from galewatch.gateway.backend.unmatched import UnmatchedView
from galewatch.log.ledger.tokens import Grant
from tests.runbooks.gateway import ROUTES, Gateway
from tests.runbooks.site import policy_of
from tests.runbooks.test_queries import answer

POLICY = """
signals:
  beat: {of: host}
  raid: {of: host, metric: md_disks, where: [state=failed]}
  errors: {of: host, metric: errors_total, rate_s: 60}
  kills: {of: host, metric: log, pattern: Out of memory, within_s: 300}
  free: {of: host, query: avail / size}
  burn_in: {of: host, role: fact}
conditions:
  quiet: {signal: beat, silent_for_s: 60}
  full: {signal: free, fires: {below: 0.05}, clears: {above: 0.2}}
"""


def arrived(gateway):
    return {signal for signal, ts in last_heard(gateway.observations.tables).items() if ts}


@pytest.mark.parametrize("route", ROUTES)
def test_a_signal_arrives_with_what_it_reads_and_stays_so_through_a_silence_and_a_restart(route):
    gateway = Gateway(POLICY)
    gateway.sample(route, "md_disks", 2, state="active")
    for name in "raid", "errors", "free":
        gateway.sample(route, name, 1)
    answer(gateway)
    answer(gateway, failure="no answer")
    answer(gateway, proc="NaN")
    assert arrived(gateway) == set()
    gateway.sample(route, "beat", 0)
    gateway.sample(route, "md_disks", 0, state="failed")
    gateway.sample(route, "errors_total", 7)
    gateway.log("lines", "all is well")
    answer(gateway, var=0.5)
    for _ in range(3):
        assert arrived(gateway) == {"beat", "raid", "errors", "kills", "free"}
        gateway.expire(10 * 86400)
        gateway.restart()


def test_an_alert_is_an_arrival_and_an_edited_signal_must_arrive_anew():
    gateway = Gateway(POLICY)
    gateway.send("beat", 1, host="h0", variant=variant(Origin.ALERT, {"alertname": "Beat"}))
    gateway.sample("lines", "md_disks", 0, state="failed")
    gateway.edit(policy_of(POLICY.replace("state=failed", "state=faild")))
    assert arrived(gateway) == {"beat"}


def test_one_shard_that_has_heard_a_signal_is_enough():
    assert merged([{"a": 5, "b": None, "c": None}, {}, {"a": None, "b": 7, "c": None}]) == {
        "a": 5,
        "b": 7,
        "c": None,
    }


@pytest.mark.parametrize(
    ("fields", "is_ok"),
    [
        ({}, True),
        ({"where": ["team=~.*"]}, True),
        ({"where": ["team=~.+"]}, False),
        ({"gets": "notices"}, False),
    ],
)
def test_a_receiver_stands_in_for_a_pager_only_if_it_gets_every_page(fields, is_ok):
    setting = json.dumps({"type": "slack", "url": "http://chat.example"} | fields)
    assert checks.paging({"receiver.chat": setting})["ok"] == is_ok


@pytest.mark.parametrize(("days", "is_ok"), [(None, True), (7.1, True), (6.9, False), (-1, False)])
def test_a_token_counts_from_a_week_before_it_expires_until_it_is_revoked(days, is_ok):
    grant = Grant("bot", "", ["send"], expires=days and 1e9 + days * 86400)
    assert checks.tokens([grant], 1e9, with_names=True)["ok"] == is_ok


@pytest.mark.parametrize(
    ("probed", "is_ok"),
    [
        ({"n1": {"actuator": None}, "n2": None}, True),
        ({"n1": {"actuator": None}, "n2": {"actuator": "refused"}}, False),
        ({"n2": None}, False),
    ],
)
def test_an_actuator_must_answer_every_machine_that_tried_it_and_some_must_have(probed, is_ok):
    found = checks.actuators(policy_of(POLICY), {"actuator": "http://hook.example"}, probed)
    assert (found["ok"], "n2" in found["detail"]) == (is_ok, True)


@pytest.mark.parametrize("status", [200, 404, 405, 501, 301, 401, 502, 503])
def test_a_probe_posts_nothing_and_repeats_no_secret(tmp_path, status):
    async def handle(request):
        methods.add(request.method)
        return web.Response(status=status, text=f"{request.url} {request.headers['Authorization']}")

    async def probe():
        async with RawTestServer(handle) as server:
            url = f"http://:hunter2@127.0.0.1:{server.port}/?key=hunter2"
            return await probes.probe_all(tmp_path, {"actuator": url, "prometheus": url})

    methods = set()
    found = asyncio.run(probe())
    assert (found["actuator"] is None) == (status in (200, 404, 405, 501))
    assert found["prometheus"] and "hunter2" not in str(found) and methods == {"OPTIONS", "GET"}


def test_kubernetes_is_named_if_it_hangs_or_its_kubeconfig_is_missing(tmp_path, monkeypatch):
    def probe():
        return asyncio.run(probes.probe_all(tmp_path, {"actuator": f"kubernetes://{path}"}))["actuator"]

    path = tmp_path / "kubeconfig"
    monkeypatch.setattr(probes, "PROBE_PATIENCE_S", 60)
    assert "No such file" in probe()
    with socket.create_server(("127.0.0.1", 0)) as hung:
        config = {
            "current-context": "c",
            "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u"}}],
            "clusters": [{"name": "c", "cluster": {"server": f"https://127.0.0.1:{hung.getsockname()[1]}"}}],
            "users": [{"name": "u", "user": {"token": "t"}}],
        }
        path.write_text(json.dumps(config))
        monkeypatch.setattr(probes, "PROBE_PATIENCE_S", 0.5)
        assert "no answer within" in probe()


@pytest.mark.parametrize("status", [401, 403])
def test_doctor_reports_a_password_that_is_refused(tmp_path, status):
    async def refuse(_):
        return web.Response(status=status)

    async def probe():
        async with RawTestServer(refuse) as server:
            return await probes.probe_all(tmp_path, {"actuator": f"http://:wrong@127.0.0.1:{server.port}/"})

    assert asyncio.run(probe())["actuator"]


def test_a_query_that_has_begun_to_fail_and_a_second_cluster_are_problems_with_their_cures():
    policy, strays = (
        policy_of("signals: {free: {of: host, query: free}}\nconditions: {}"),
        UnmatchedView(0, 0, []),
    )
    assert checks.signals(policy, {"free": 1.0}, strays, {"free": ""}, 1000)["ok"]
    failing = checks.signals(policy, {"free": 1.0}, strays, {"free": "Let your proxy pass a POST."}, 1000)
    assert not failing["ok"] and "pass a POST" in failing["detail"]
    mixed = checks.signals(
        policy, {"free": 999.0}, strays, {}, 1000, [Page("two_clusters", "Set match", {}, 0)]
    )
    assert not mixed["ok"] and "Set match" in mixed["detail"]
