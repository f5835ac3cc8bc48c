"""A real Prometheus and Alertmanager state a burn-in as an alert, and its exporter is away for a moment."""

import json
import time
from contextlib import ExitStack

import yaml

from galewatch.policy.parse import default_policy_text
from tests.cluster import running_cluster, webhook
from tests.monitoring import node_exporter, prometheus, report
from tests.programs import eventually
from tests.stack.test_alertmanager import Stack

RESOLVED_FOR_S = 20


def test_failed_scrapes_do_not_end_a_burn_in_and_its_end_does(tmp_path):
    policy = yaml.safe_load(default_policy_text())
    policy |= {"resolved_for_s": RESOLVED_FOR_S, "labels": {"signals": {"UnderTest": "burn_in"}}}
    (tmp_path / "policy.yaml").write_text(yaml.safe_dump(policy))
    rule = {"alert": "UnderTest", "expr": "testing > 0"}
    (tmp_path / "rules.yml").write_text(yaml.safe_dump({"groups": [{"name": "tests", "rules": [rule]}]}))
    exporter, targets = tmp_path / "host", tmp_path / "targets.json"

    with ExitStack() as running:
        target, extra = running.enter_context(webhook()), ["--policy", tmp_path / "policy.yaml"]
        cluster = running.enter_context(running_cluster(tmp_path, actuator=target.url, extra=extra))
        stack = Stack(cluster=cluster)
        peer = running.enter_context(stack.alertmanager(tmp_path / "peer", "n1"))
        address = running.enter_context(node_exporter(exporter))
        report(exporter, "testing 1")
        targets.write_text(json.dumps([{"targets": [address], "labels": {"host": "h1"}}]))
        job = {"job_name": "hosts", "file_sd_configs": [{"files": [str(targets)]}], "sample_limit": 10}
        config = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(tmp_path / "rules.yml")],
            "alerting": {"alertmanagers": [{"static_configs": [{"targets": [peer]}]}]},
            "scrape_configs": [job],
        } | stack.example("prometheus.yml", tmp_path / "server", "n2")
        running.enter_context(prometheus(tmp_path / "server", config))

        def notified(errors=50):
            """Sends a sample of the host too. Returns what the last notification said."""
            cluster.send([{"ts": time.time(), "signal": "hw_errors", "host": "h1", "value": errors}])
            events = [entry.get("event", {}) for entry in cluster.lines("/v1/log?limit=100000")]
            return [None, *(event["value"] for event in events if event.get("signal") == "burn_in")][-1]

        eventually(lambda: notified(errors=0) == 1, "the alert to fire")
        eventually(lambda: notified() and cluster.decisions(), "the look-alike")
        # A scrape that has too many samples fails as a whole.
        report(exporter, "\n".join(["testing 1", *(f"filler_{number} 1" for number in range(10))]))
        eventually(lambda: notified() == 0, "failed scrapes to resolve the alert")
        report(exporter, "testing 1")
        eventually(lambda: notified() == 1, "the alert to fire again")
        assert stack.actions("h1") == []

        report(exporter, "testing 0")
        eventually(lambda: notified() == 0 and stack.actions("h1"), "the drain")
        assert stack.actions("h1") == ["drain_host"]
