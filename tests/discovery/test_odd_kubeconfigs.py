"""Kubeconfigs that change, and plugins that print more than they need to."""

import asyncio
import contextlib
import json

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from galewatch.actuators.kubernetes import api
from galewatch.actuators.kubernetes.plugin import Plugin
from galewatch.discovery.kubernetes.labels import LabelKeys
from galewatch.discovery.kubernetes.source import KubernetesSource
from galewatch.discovery.source import SourceFailed
from galewatch.discovery.table import InventoryTable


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


def test_the_inventory_follows_a_kubeconfig_to_another_cluster(tmp_path, monkeypatch):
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
            hosts = set((await source.read(InventoryTable(), None)).fleet.hosts)
            if hosts != {"old"}:
                pytest.fail("the first cluster was not read")
            use(new)
            while hosts != {"new"} and watches.count("/api/v1/nodes") < 5:
                with contextlib.suppress(SourceFailed):
                    hosts = set((await source.read(InventoryTable(), None)).fleet.hosts)
            await source.close()
            return hosts

    assert asyncio.run(scene()) == {"new"}


def test_a_credential_plugin_may_print_null_fields(tmp_path):
    printed = json.dumps({"status": {"token": "t", "clientCertificateData": None}})
    plugin = Plugin("echo", "client.authentication.k8s.io/v1", [printed])
    try:
        found = asyncio.run(plugin.credentials(tmp_path))
    except ValueError as error:
        found = error
    assert found == {"token": "t"}
