"""What people see of sites."""

import asyncio
import json

import pytest

from galewatch.client import BatchRejected, Client, Producer
from galewatch.executor import probes
from tests.cluster import running_cluster, samples, small_inventory
from tests.operations.browser import browser, console  # noqa: F401
from tests.programs import eventually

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


def test_what_a_site_or_a_match_turns_away_is_never_evidence_and_is_counted(cluster):
    async def send_before_and_after_the_site_is_set():
        async with Client(cluster.client) as client:
            producer, events = Producer(client, site="east"), samples("hw_errors", 0, host="h1")
            with pytest.raises(BatchRejected, match="no site") as refused:
                await producer.send(events)
            cluster.json("POST", "/v1/settings", {"name": "site.east", "value": "{}"})
            late_copy = f"/v1/events?site=east&producer={producer.name}&seq=1"
            assert cluster.ask("POST", late_copy, refused.value.batches[0].body)[0] == 409
            assert (await producer.send(events)).count == len(events)

    asyncio.run(send_before_and_after_the_site_is_set())
    cluster.json("POST", "/v1/settings", {"name": "match", "value": "cluster=prod"})

    def ignored():
        cluster.json("POST", "/v1/events", samples("hw_errors", 0, host="h1", labels={"cluster": "staging"}))
        return cluster.json("GET", "/v1/status")["unmatched"]["ignored"]

    assert eventually(ignored, "the match to be applied") == 3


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
