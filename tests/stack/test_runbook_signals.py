"""Signals that a real Prometheus writes or answers, from a real node exporter with its own labels."""

import json
from contextlib import ExitStack

import pytest

from tests.cluster import running_cluster, samples, webhook
from tests.discovery.scene import galewatch, logged
from tests.monitoring import node_exporter, prometheus, report
from tests.programs import eventually

POLICY = """
format: 1
unknown_after_s: 15
scrape_interval_s: 1
signals:
  unit_failed: {of: host, metric: node_systemd_unit_state, where: [state=failed, name=~app-.*]}
  unit_active: {of: host, metric: node_systemd_unit_state, where: [state=active]}
  nic_errors: {of: host, metric: node_network_receive_errs_total, rate_s: 5}
  disk_free: {of: host, query: node_filesystem_avail_bytes / node_filesystem_size_bytes + 0, every_s: 1}
conditions:
  unit_down: {signal: unit_failed, fires: {above: 0.5}, clears: {below: 0.5},
              overrides: [{select: [id=h1], fires: {above: 0.75}}]}
  nic_bad: {signal: nic_errors, fires: {above: 10}, clears: {below: 1}}
  faulty: {any: [unit_down, nic_bad]}
  disk_full: {signal: disk_free, fires: {below: 0.05}, clears: {above: 0.2}}
actions:
  drain: {target: host, when: [{condition: faulty, is: firing}]}
  undrain: {target: host, undoes: drain, when: [{condition: faulty, is: clear}]}
  stop_writes: {target: host, stays_in_service: true, when: [{condition: disk_full, is: firing}]}
  allow_writes: {target: host, undoes: stop_writes, when: [{condition: disk_full, is: clear}]}
"""
PAGE = """
node_systemd_unit_state{{name="app-a",state="failed"}} {failed}
node_systemd_unit_state{{name="app-a",state="active"}} 1
node_systemd_unit_state{{name="cron",state="failed"}} 1
node_network_receive_errs_total{{device="eth0"}} {errors}
node_filesystem_avail_bytes{{mountpoint="/var"}} {free}
node_filesystem_size_bytes{{mountpoint="/var"}} 100
node_filesystem_avail_bytes{{mountpoint="/proc"}} 0
node_filesystem_size_bytes{{mountpoint="/proc"}} 0
"""


class Stack:
    def __init__(self, folder, running):
        (folder / "policy.yaml").write_text(POLICY)
        self.folder, self.target = folder, running.enter_context(webhook())
        extra = ["--policy", folder / "policy.yaml"]
        self.cluster = cluster = running.enter_context(
            running_cluster(folder, actuator=self.target.url, extra=extra)
        )
        cluster.usual = next(name for name in cluster.running if name != cluster.find_leader())
        targets = []
        for host in "h1", "h2", "h3":
            targets.append(
                {"targets": [running.enter_context(node_exporter(folder / host))], "labels": {"node": host}}
            )
            self.exports(host)
        access = cluster.access
        write = {"url": access["urls"][cluster.usual] + "/api/v1/write", "bearer_token": access["token"]}
        config = {
            "global": {"scrape_interval": "1s"},
            "scrape_configs": [{"job_name": "node", "static_configs": targets}],
            "remote_write": [write | {"queue_config": {"batch_send_deadline": "200ms"}}],
        }
        self.server = running.enter_context(ExitStack())
        address = self.server.enter_context(prometheus(folder / "server", config))
        cluster.json("POST", "/v1/settings", {"name": "prometheus", "value": f"http://{address}"})

    def exports(self, host, failed=0, errors=10**6, free=50):
        report(self.folder / host, PAGE.format(failed=failed, errors=errors, free=free))

    def ran(self, host):
        return [one["kind"] for one in self.target.executed if one["target"] == host]

    def events(self, signal):
        return [one["event"] for one in logged(self.cluster, "event") if one["event"]["signal"] == signal]


@pytest.fixture(scope="module")
def stack(tmp_path_factory):
    with ExitStack() as running:
        yield Stack(tmp_path_factory.mktemp("runbooks"), running)


def test_a_failed_unit_drains_its_host_and_the_log_and_why_show_its_labels(stack):
    eventually(lambda: len(stack.events("unit_failed")) > 12, "healthy samples")
    stack.exports("h1", failed=1)
    drain = stack.cluster.decided("drain", "h1")
    assert {(one["labels"]["name"], one["labels"]["state"]) for one in stack.events("unit_failed")} == {
        ("app-a", "failed")
    }
    units, counters = stack.cluster.json("GET", f"/v1/decisions/{drain['number']}/why")["evidence"]
    assert [one["labels"]["name"] for one in units["series"]] == ["app-a"]
    assert units["fires"]["above"] == 0.75
    assert [one["labels"]["device"] for one in counters["series"]] == ["eth0"]
    shown = galewatch("why", drain["number"], "-c", stack.cluster.folder)
    assert "app-a" in shown.stdout, shown.stderr
    assert stack.ran("h2") == stack.ran("h3") == []


def test_a_rising_counter_drains_its_host_until_it_rests(stack):
    totals = iter(range(10**6, 10**9, 1000))
    eventually(lambda: stack.exports("h2", errors=next(totals)) or stack.ran("h2"), "the drain")
    eventually(lambda: stack.ran("h2") == ["drain", "undrain"], "the undrain")


def test_a_sender_is_told_only_of_its_own_events(stack):
    events = samples("node_systemd_unit_state", 1, host="h9", labels={"name": "app-b", "state": "failed"})
    stored = stack.cluster.send(events)
    assert stored["count"] == len(events)
    assert [one["event"] for one in stack.cluster.lines(f"/v1/log?from={stored['first']}&limit=3")] == events
    stack.cluster.decided("drain", "h9")


def test_a_policy_is_tested_by_labels_that_were_stored_before_its_window(stack):
    (stack.folder / "other.yaml").write_text(POLICY.replace("state=failed", "state=active"))
    tried = galewatch(
        "policy", "test", stack.folder / "other.yaml", "--last", 8, "--json", "-c", stack.cluster.folder
    )
    assert ("drain", "h3") in {
        (one["kind"], one["target"]) for one in json.loads(tried.stdout)["differences"]
    }


def test_a_query_is_answered_after_a_failover_and_a_dead_prometheus_undoes_nothing(stack):
    stack.exports("h3", free=2)
    eventually(lambda: stack.ran("h3") == ["stop_writes"], "the action")
    leader = stack.cluster.find_leader()
    stack.cluster.usual = next(name for name in stack.cluster.running if name != leader)
    stack.cluster.kill(leader)
    stack.exports("h3", free=50)
    eventually(lambda: stack.ran("h3")[-1] == "allow_writes", "its undo")
    stack.exports("h3", free=2)
    eventually(lambda: stack.ran("h3")[-1] == "stop_writes", "the action again")
    stack.server.close()
    eventually(lambda: "query disk_free" in {one["key"] for one in logged(stack.cluster, "warn")}, "the page")
    assert stack.ran("h3") == ["stop_writes", "allow_writes", "stop_writes"]
