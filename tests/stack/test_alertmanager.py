"""Real Alertmanagers send the example's alerts to a real cluster, and receive its pages."""

import json
import urllib.request
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path

import yaml

from tests.cluster import running_cluster, webhook
from tests.monitoring import alertmanager, fetch
from tests.programs import eventually

EXAMPLE = Path(__file__).parents[2] / "examples/alertmanager"


def raise_alerts(address, *alerts):
    body, headers = json.dumps(alerts).encode(), {"Content-Type": "application/json"}
    fetch(urllib.request.Request(f"http://{address}/api/v2/alerts", body, headers))


def test_two_peers_make_one_drain_and_one_undrain_and_a_spent_budget_pages(tmp_path):
    policy = yaml.safe_load((EXAMPLE / "policy.yaml").read_text())
    policy["rules"]["hold_down"]["seconds"] = 1
    policy["rules"]["fleet_budget"]["share"] = 0.025  # One host of the forty.
    (tmp_path / "policy.yaml").write_text(yaml.safe_dump(policy))

    def alert(host, **end):
        return {"labels": {"alertname": "DiskFailing", "host": host}, "startsAt": started, **end}

    def values(host):
        events = [
            entry["event"] for entry in cluster.lines("/v1/log?limit=100000") if entry["type"] == "event"
        ]
        return [event["value"] for event in events if event["host"] == host]

    with ExitStack() as stack:
        silent = {"route": {"receiver": "nobody"}, "receivers": [{"name": "nobody"}]}
        pager = stack.enter_context(alertmanager(tmp_path / "pager", silent))
        target = stack.enter_context(webhook())
        extra = ["--policy", tmp_path / "policy.yaml", "--pager", f"http://{pager}/api/v2/alerts"]
        cluster = stack.enter_context(running_cluster(tmp_path, actuator=target.url, extra=extra))
        peers = []
        for name in ("n1", "n2"):  # They do not know of each other, as in a partition.
            (tmp_path / name).mkdir()
            (tmp_path / name / "token").write_text(cluster.access["token"])
            text = (EXAMPLE / "alertmanager.yml").read_text()
            config = yaml.safe_load(text.replace("http://127.0.0.1:7100", cluster.access["urls"][name]))
            peers.append(stack.enter_context(alertmanager(tmp_path / name, config)))

        started = datetime.now(UTC).isoformat()
        for peer in peers:
            raise_alerts(peer, alert("h1"))
        eventually(lambda: values("h1").count(1) >= 2, "both peers' notifications")
        assert cluster.ended(cluster.decided("drain_host", "h1")) == "done"

        raise_alerts(peers[0], alert("h15"))
        cluster.decided("drain_host", "h15", "blocked")
        (page,) = eventually(lambda: json.loads(fetch(f"http://{pager}/api/v2/alerts")), "a page")
        assert page["labels"]["alertname"] == "GalewatchPage"
        assert "fleet_budget" in json.dumps(page["annotations"])

        raise_alerts(peers[0], alert("h1", endsAt=datetime.now(UTC).isoformat()))
        assert cluster.ended(cluster.decided("undrain_host", "h1")) == "done"
        assert [call["kind"] for call in target.executed if call["target"] == "h1"] == [
            "drain_host",
            "undrain_host",
        ]
