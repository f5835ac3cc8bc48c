"""Real Alertmanagers send the example's alerts to a real cluster, and receive its pages."""

import json
import time
import urllib.request
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from pathlib import Path
from types import SimpleNamespace

import pytest
import yaml

from tests.cluster import running_cluster, webhook
from tests.monitoring import alertmanager, fetch, node_exporter, prometheus, report
from tests.programs import eventually

EXAMPLE = Path(__file__).parents[2] / "examples/alertmanager"
RESOLVED_FOR_S, UNKNOWN_AFTER_S = 3, 8


def post(address, path, body):
    headers = {"Content-Type": "application/json"}
    fetch(urllib.request.Request(f"http://{address}/api/v2/{path}", json.dumps(body).encode(), headers))


def stamp(seconds=0):
    return (datetime.now(UTC) + timedelta(seconds=seconds)).isoformat()


def alert(host, started, name="DiskFailing", ended=None, **labels):
    return {"labels": {"alertname": name, "host": host, **labels}, "startsAt": started, "endsAt": ended}


class Stack(SimpleNamespace):
    def example(self, name, folder, machine):
        """One of the example's files, pointed at a machine."""
        folder.mkdir()
        (folder / "token").write_text(self.cluster.access["token"])
        url = self.cluster.access["urls"][machine]
        return yaml.safe_load((EXAMPLE / name).read_text().replace("http://127.0.0.1:7100", url))

    def alertmanager(self, folder, machine, **webhook):
        config = self.example("alertmanager.yml", folder, machine)
        config["route"] |= {"repeat_interval": "1s", "group_by": ["host"]}
        config["receivers"][0]["webhook_configs"][0] |= webhook
        return alertmanager(folder, config)

    def values(self, host):
        events = [entry.get("event", {}) for entry in self.cluster.lines("/v1/log?limit=100000")]
        return [e["value"] for e in events if (e.get("signal"), e.get("host")) == ("disk_alert", host)]

    def actions(self, host):
        return [d["kind"] for d in self.cluster.decisions() if (d["subject"], d["outcome"]) == (host, "act")]

    def pages(self, word=""):
        return [page for page in json.loads(fetch(f"http://{self.pager}/api/v2/alerts")) if word in str(page)]

    def live(self, host, seconds):
        for _ in range(2 * seconds):
            self.cluster.send([{"ts": time.time(), "signal": "alive", "host": host, "value": 1}])
            time.sleep(0.5)


@pytest.fixture(scope="module")
def stack(tmp_path_factory):
    folder, policy = tmp_path_factory.mktemp("alerts"), yaml.safe_load((EXAMPLE / "policy.yaml").read_text())
    policy |= {"resolved_for_s": RESOLVED_FOR_S, "unknown_after_s": UNKNOWN_AFTER_S}
    policy["rules"]["hold_down"]["seconds"] = 1
    (folder / "policy.yaml").write_text(yaml.safe_dump(policy))
    with ExitStack() as running:
        silent = {"route": {"receiver": "nobody"}, "receivers": [{"name": "nobody"}]}
        stack = Stack(pager=running.enter_context(alertmanager(folder / "pager", silent)))
        extra = ["--policy", folder / "policy.yaml", "--pager", f"http://{stack.pager}/api/v2/alerts"]
        target = running.enter_context(webhook())
        stack.cluster = running.enter_context(running_cluster(folder, actuator=target.url, extra=extra))
        # They do not know of each other, as in a partition.
        stack.peers = [
            running.enter_context(stack.alertmanager(folder / name, name)) for name in ("n1", "n2")
        ]
        yield stack


def test_two_peers_make_one_drain_which_lasts_until_every_disk_has_recovered(stack):
    started = stamp()

    def tell(disk, **end):
        for peer in stack.peers:
            post(peer, "alerts", [alert("h1", started, disk=disk, **end)])

    tell("sda")
    tell("sdb")
    assert stack.cluster.ended(stack.cluster.decided("drain_host", "h1")) == "done"
    tell("sda", ended=stamp())
    eventually(lambda: stack.values("h1").count(0) >= 2, "both peers' notifications")
    stack.live("h1", RESOLVED_FOR_S + 2)
    assert stack.actions("h1") == ["drain_host"]

    tell("sdb", ended=stamp())
    eventually(lambda: stack.live("h1", 1) or len(stack.actions("h1")) > 1, "the undrain")
    assert stack.actions("h1") == ["drain_host", "undrain_host"]


def test_an_alert_that_fires_again_with_its_first_start_keeps_the_host_drained(stack):
    started = stamp(-3600)
    post(stack.peers[0], "alerts", [alert("h2", started, ended=stamp(3))])  # Prometheus then loses touch.
    stack.cluster.decided("drain_host", "h2")
    eventually(lambda: 0 in stack.values("h2"), "Alertmanager to give it up for resolved")
    post(stack.peers[0], "alerts", [alert("h2", started)])
    eventually(lambda: stack.values("h2")[-1] == 1, "the alert to fire again")

    stack.live("h2", RESOLVED_FOR_S + 2)
    assert stack.actions("h2") == ["drain_host"]


def test_a_silence_leaves_the_host_drained_and_pages(stack):
    post(stack.peers[0], "alerts", [alert("h11", stamp())])
    stack.cluster.decided("drain_host", "h11")
    matchers = [{"name": "host", "value": "h11", "isRegex": False}]
    silence = {
        "matchers": matchers,
        "startsAt": stamp(),
        "endsAt": stamp(600),
        "createdBy": "ada",
        "comment": "noisy",
    }
    post(stack.peers[0], "silences", silence)

    (page, *_) = eventually(lambda: stack.live("h11", 1) or stack.pages("h11"), "a page")
    assert (page["labels"]["alertname"].split()[0], stack.actions("h11")) == ("GalewatchPage", ["drain_host"])


def test_a_notification_that_was_cut_short_pages(stack, tmp_path):
    with stack.alertmanager(tmp_path / "short", "n3", max_alerts=1) as address:
        post(address, "alerts", [alert("h39", stamp(), name) for name in ("A", "B", "C")])
        eventually(lambda: stack.pages("max_alerts"), "a page")


def test_a_host_that_dies_resolves_its_alert_and_is_undrained_only_once_it_is_back(stack, tmp_path):
    config, targets = stack.example("prometheus.yml", tmp_path / "server", "n4"), tmp_path / "targets.json"
    rule = {"alert": "DiskFailing", "expr": "disk_errors > 0"}
    (tmp_path / "rules.yml").write_text(yaml.safe_dump({"groups": [{"name": "disks", "rules": [rule]}]}))
    config["remote_write"][0]["queue_config"] = {"batch_send_deadline": "100ms"}
    config |= {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(tmp_path / "rules.yml")],
        "alerting": {"alertmanagers": [{"static_configs": [{"targets": stack.peers}]}]},
        "scrape_configs": [{"job_name": "hosts", "file_sd_configs": [{"files": [str(targets)]}]}],
    }

    def boot(running, errors):
        address = running.enter_context(node_exporter(tmp_path / "host"))
        report(tmp_path / "host", f"disk_errors {errors}\nnode_time_seconds 1")
        targets.write_text(json.dumps([{"targets": [address], "labels": {"host": "h21"}}]))

    with prometheus(tmp_path / "server", config), ExitStack() as host:
        boot(host, 5)
        stack.cluster.decided("drain_host", "h21")
        host.close()
        eventually(lambda: stack.values("h21").count(0) >= 2, "the alert to resolve")
        time.sleep(RESOLVED_FOR_S + 3)
        assert stack.actions("h21") == ["drain_host"]

        boot(host, 0)
        stack.cluster.decided("undrain_host", "h21")


def test_a_spent_budget_pages(stack):
    """It comes last, since it leaves no budget for any other drain."""
    in_force = stack.cluster.json("GET", "/v1/policy")
    policy = yaml.safe_load(in_force["text"])
    policy["rules"]["fleet_budget"] |= {"share": 0, "at_least": 0}
    stack.cluster.json("PUT", f"/v1/policy?replaces={in_force['version']}", yaml.safe_dump(policy).encode())

    post(stack.peers[0], "alerts", [alert("h35", stamp())])
    assert stack.cluster.decided("drain_host", "h35", "blocked")["rule"] == "fleet_budget"
    (page,) = eventually(lambda: stack.pages("fleet_budget"), "a page")
    assert page["labels"]["alertname"].startswith("GalewatchPage fleet_budget ")
    assert "fleet_budget" in json.dumps(page["annotations"])
    assert stack.actions("h35") == []
