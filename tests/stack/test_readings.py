"""Backlogs, restarts and unknown intervals, sent by remote write to one real cluster."""

import time

import pytest

from tests.cluster import running_cluster, webhook
from tests.discovery.test_following_files import ok
from tests.ingest.decoding import STALE, write_request
from tests.programs import eventually

POLICY = """
format: 1
signals:
  heat: {of: host}
  errors: {of: host, metric: errors_total, rate_s: 4}
conditions:
  hot: {signal: heat, fires: {above: 10}, clears: {below: 1}}
  failing: {signal: errors, fires: {above: 10}, clears: {below: 1}}
actions:
  drain_host: {target: host, when: [{condition: hot, is: firing}]}
  undrain_host: {target: host, undoes: drain_host, when: [{condition: hot, is: clear}]}
  replace_disk: {target: host, when: [{condition: failing, is: firing}]}
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("readings")
    (folder / "policy.yaml").write_text(POLICY)
    extra = ["--policy", folder / "policy.yaml"]
    with webhook() as target, running_cluster(folder, actuator=target.url, extra=extra) as cluster:
        yield cluster


def write(cluster, metric, ts, labels=None, **by_host):
    labels = {"job": "node"} | (labels or {})
    series = [(metric, labels | {"instance": host}, [value]) for host, value in by_host.items()]
    assert cluster.ask("POST", "/api/v1/write", write_request(*series, start=ts), on="n1")[0] == 204


def warnings(cluster):
    return [warning["key"] for warning in cluster.status("n1")["warnings"]]


def status_and_doctor_ask_for_the_interval_until_it_is_set(cluster, tmp_path):
    def signals():
        return str(
            [check for check in cluster.json("GET", "/v1/doctor")["checks"] if "signals" in check.values()]
        )

    write(cluster, "heat", time.time(), h0=0)
    eventually(lambda: "no_scrape_interval" in warnings(cluster), "the warning")
    assert "scrape_interval_s" in signals() and "Send `up`" in signals()
    (edited := tmp_path / "edited.yaml").write_text(f"{POLICY}scrape_interval_s: 1\n")
    ok(cluster, "policy", "apply", edited, "--yes")
    eventually(lambda: "no_scrape_interval" not in warnings(cluster), "the warning to end")


def a_backlog_drains_only_the_host_that_still_fails(cluster):
    """h1 failed from 80 s to 30 s before the sender came back, and h21 has failed ever since. The replay
    stalls for 20 s before it reaches h1's recovery."""
    back = time.time()
    for ago_s in range(80, -31, -5):
        write(cluster, "heat", back - ago_s, h1=50 * (ago_s > 30), h21=50)
        time.sleep(20 if ago_s == 40 else 0.4)
    cluster.decided("drain_host", "h21")
    assert "h1" not in [decision["subject"] for decision in cluster.decisions()]


def a_counter_that_restarts_between_all_scrapes_has_its_true_rate(cluster):
    now = time.time()
    for turn in range(10):
        write(cluster, "errors_total", now - 9 + turn, h31=20 - turn / 100)
    cluster.decided("replace_disk", "h31")


def a_restarted_containers_series_takes_the_place_of_the_last(cluster):
    def live(life, *values):
        labels = {"pod": "cart-0", "container": "app", "id": f"/kubepods/{life}", "name": life}
        for value in values:
            write(cluster, "heat", time.time(), labels, h11=value)
            time.sleep(1)

    live("first", 50, 50, 50)
    assert cluster.ended(cluster.decided("drain_host", "h11")) == "done"
    live("first", STALE)
    live("second", 0, 0, 0)
    cluster.decided("undrain_host", "h11")


def test_only_true_readings_lead_to_actions(cluster, tmp_path):
    status_and_doctor_ask_for_the_interval_until_it_is_set(cluster, tmp_path)
    a_backlog_drains_only_the_host_that_still_fails(cluster)
    a_counter_that_restarts_between_all_scrapes_has_its_true_rate(cluster)
    a_restarted_containers_series_takes_the_place_of_the_last(cluster)
