"""What people see of sites."""

import asyncio
import json

import pytest

from galewatch.executor import probes
from tests.cluster import running_cluster, small_inventory
from tests.operations.browser import browser, console  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def cluster(tmp_path):
    with running_cluster(tmp_path) as running:
        yield running


def test_the_console_shows_each_site(console, cluster, tmp_path):
    (file := tmp_path / "east.json").write_text(json.dumps(small_inventory(12)))
    for name, value in ("east", json.dumps({"inventory": str(file)})), ("west", "{}"), ("west", None):
        cluster.json("POST", "/v1/settings", {"name": f"site.{name}", "value": value})
    console.sign_in(cluster.access["token"])
    console.shows("#health", "n2 is ready")
    console.click("#machines", "n1")
    console.shows("#sites", "12 hosts, 12 services")
    assert console.state("#sites .badge", "unset") == "down"
    assert console.texts("#sites strong")[0] == "west"


def test_a_webhook_that_many_sites_share_is_probed_once(monkeypatch, tmp_path):
    async def probe(_folder, _name, setting, _source):
        probed.append(setting)
        return f"{setting} is down"

    probed = []
    monkeypatch.setattr(probes, "_probe", probe)
    sites = {name: {"inventory": f"kubernetes:///{name}", "actuator": "http://shared"} for name in "abc"}
    found = asyncio.run(probes.probe_sites(tmp_path, sites))
    assert probed == ["http://shared"]
    assert found == {name: {"actuator": "http://shared is down"} for name in "abc"}
