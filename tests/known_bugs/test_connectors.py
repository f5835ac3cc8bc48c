"""What sources, senders and reasoners are known to get wrong."""

import asyncio
import contextlib
import json
import sys
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from galewatch.actuators.kubernetes import api
from galewatch.actuators.kubernetes.plugin import Plugin
from galewatch.discovery.guard import Guard
from galewatch.discovery.kubernetes.labels import LabelKeys
from galewatch.discovery.kubernetes.source import KubernetesSource
from galewatch.discovery.source import SourceFailed
from galewatch.discovery.table import Table
from galewatch.errors import InvalidInput
from galewatch.policy.inventory import Host, Inventory
from galewatch.replica.models import setting
from tests.ingest.decoding import POLICY, attributes, decode_logs
from tests.models.scene import machine, outcome_of, setting_for


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def api_server(node, version, watches):
    """Like a real one, it takes a watch from a version in its future, and says nothing."""

    async def answer(request):
        if "watch" in request.query:
            watches.append(request.path)
            return web.Response()
        nodes = [{"metadata": {"name": node, "resourceVersion": version}}]
        items = nodes if request.path.endswith("/nodes") else []
        return web.json_response({"metadata": {"resourceVersion": version}, "items": items})

    app = web.Application()
    app.router.add_get("/{path:.*}", answer)
    return TestServer(app)


@known("bug 470: a watch goes on from the old cluster's version, so the new one is never listed")
def test_470_the_inventory_follows_a_kubeconfig_to_another_cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(api, "LOGIN_LIFETIME_S", 0)
    path, watches = tmp_path / "kubeconfig", []

    def use(server):
        config = {
            "current-context": "c",
            "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u"}}],
            "clusters": [{"name": "c", "cluster": {"server": str(server.make_url(""))}}],
            "users": [{"name": "u", "user": {"token": "t"}}],
        }
        path.write_text(json.dumps(config))

    async def scene():
        async with api_server("old", "900", []) as old, api_server("new", "100", watches) as new:
            use(old)
            source = KubernetesSource(path, LabelKeys())
            hosts = set((await source.read(Table(), None)).fleet.hosts)
            if hosts != {"old"}:
                pytest.fail("the first cluster was not read")
            use(new)
            while hosts != {"new"} and watches.count("/api/v1/nodes") < 5:
                with contextlib.suppress(SourceFailed):
                    hosts = set((await source.read(Table(), None)).fleet.hosts)
            await source.close()
            return hosts

    assert asyncio.run(scene()) == {"new"}


@known("bug 471: a host that a held-back list lacks stays ready, and so widens the budgets")
def test_471_hosts_that_are_held_back_widen_no_budget():
    def fleet(size):
        return Table(Inventory([Host(f"h{n}", "r") for n in range(size)], [], []))

    admitted = Guard().admit(fleet(20), fleet(80), (), 0)
    assert sum(host.ready for host in admitted.hosts.values()) == 20


@known("bug 473: an exit in a task that the reasoner began passes through the event loop")
def test_473_a_reasoner_that_calls_exit_in_a_task_abstains(monkeypatch):
    async def look_up():
        sys.exit(1)

    async def reason(_):
        await asyncio.gather(look_up())

    async def scene():
        return (await outcome_of(machine().open(setting_for("python:x")))).outcome

    point = SimpleNamespace(load=lambda: lambda _: SimpleNamespace(reason=reason))
    monkeypatch.setattr(setting, "entry_point", lambda _: point)
    try:
        outcome = asyncio.run(scene())
    except SystemExit:
        outcome = "the loop ended"
    assert outcome == "failed"


@known("bug 474: nothing checks that a deploy notice has a version")
def test_474_the_sender_of_a_deploy_notice_with_no_version_is_told():
    record = {"eventName": "deploy", "attributes": attributes(service="s", version="v2")}
    body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]}).encode()
    with contextlib.suppress(InvalidInput):
        assert decode_logs(body, POLICY, as_json=True, now=1).complaint


@known("bug 475: a null is not taken for a field that was left out")
def test_475_a_credential_plugin_may_print_null_fields(tmp_path):
    printed = json.dumps({"status": {"token": "t", "clientCertificateData": None}})
    plugin = Plugin("echo", "client.authentication.k8s.io/v1", [printed])
    try:
        found = asyncio.run(plugin.credentials(tmp_path))
    except ValueError as error:
        found = error
    assert found == {"token": "t"}
