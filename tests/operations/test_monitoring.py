"""Metrics, logs, and the files under deploy/."""

import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.operations.stage import faulty, ok
from tests.programs import debian, eventually

DEPLOY = Path(__file__).parents[2] / "deploy"


def promtool(*words, text=None):
    ran = subprocess.run([debian("prometheus") / "usr/bin/promtool", *words], input=text, capture_output=True)
    assert ran.returncode == 0, ran.stdout + ran.stderr


def scrape(cluster, on="n2"):
    status, page = cluster.ask("GET", "/metrics", on=on)
    assert status == 200
    families = text_string_to_metric_families(page.decode())
    return {(s.name, *sorted(s.labels.values())): s.value for family in families for s in family.samples}


def test_metrics_follow_what_happens(cluster):
    before = scrape(cluster)
    cluster.send(faulty("h130"), on="n2")
    assert cluster.ended(cluster.decided("drain_host", "h130")) == "done"
    cluster.ask("GET", "/no/such/page", on="n2")
    drains = "galewatch_decisions_total", "act", "drain_host"
    after = eventually(lambda: (now := scrape(cluster))[drains] > before[drains] and now, "the count to rise")
    assert after["galewatch_events_stored_total",] == before["galewatch_events_stored_total",] + 3
    assert after["galewatch_in_force", "drain_host"] > before["galewatch_in_force", "drain_host"]
    assert after["galewatch_http_request_seconds_count", "404", "other"] >= 1


def test_a_machine_without_a_quorum_still_reports(cluster):
    with cluster.paused("log", "n3", "n4", "n5"):
        eventually(lambda: scrape(cluster)["galewatch_ready",] == 0, "n2 to say that it is not ready")
    cluster.wait_ready()


def test_prometheus_accepts_the_metrics_and_the_alerts_that_name_them(cluster):
    scrape(cluster)
    promtool("check", "metrics", text=cluster.ask("GET", "/metrics", on="n2")[1])
    promtool("check", "rules", DEPLOY / "alerts.yml")
    promtool("test", "rules", Path(__file__).with_name("alerts_test.yml"))
    named = set(re.findall(r"galewatch_\w+", (DEPLOY / "alerts.yml").read_text()))
    assert named - {key[0] for key in scrape(cluster)} == set()


def test_logs_are_json_lines_and_an_order_cannot_forge_one(cluster):
    reason = 'a\n{"level": "error"}'
    cluster.json("POST", "/v1/hold", {"target": "h140", "reason": reason}, on="n3")
    ok(cluster, "release", "h140")
    lines = [json.loads(line) for line in cluster.folder.with_name("n3.log").read_text().splitlines()]
    (said,) = [line for line in lines if line.get("order", {}).get("reason") == reason]
    assert [said[name] for name in ("machine", "role", "level")] == ["n3", "gateway", "info"]


def test_systemd_accepts_the_unit(tmp_path):
    analyze = shutil.which("systemd-analyze") or pytest.skip("this test needs systemd-analyze")
    unit = tmp_path / "galewatch@n1.service"
    text = (DEPLOY / "galewatch@.service").read_text()
    unit.write_text(text.replace("/opt/galewatch/bin/galewatch", f"{sys.executable} -m galewatch"))
    ran = subprocess.run([analyze, "verify", unit], capture_output=True, text=True)
    assert (ran.returncode, ran.stderr) == (0, "")
