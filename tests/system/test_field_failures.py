"""Failures that other remediation systems have had, on real processes.

The numbers are those of the table in docs/testing.md. The rest are in tests/replay.
"""

import json
import time
from datetime import UTC, datetime

import pytest

from galewatch.policy.parse import default_policy_text
from tests.cluster import running_cluster, samples, small_inventory
from tests.operations.stage import faulty, healthy, running_target
from tests.programs import eventually

OUTAGE_S = 60


@pytest.fixture(scope="module")
def target():
    with running_target() as running:
        yield running


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, target):
    """The default policy, with an action on an alert, and a hold-down of 1 s to make a flap quick."""
    folder = tmp_path_factory.mktemp("field")
    policy = default_policy_text().decode().replace("seconds: 30", "seconds: 1")
    for section, line in (
        ("signals", "FanStopped: {of: host}"),
        (
            "conditions",
            "stopped: {signal: FanStopped, fires: {above: 0.5}, clears: {below: 0.5}, samples: 1}",
        ),
        ("actions", "cap_power: {target: host, when: [{condition: stopped, is: firing}]}"),
        (
            "actions",
            "uncap_power: {target: host, undoes: cap_power, when: [{condition: stopped, is: clear}]}",
        ),
    ):
        policy = policy.replace(f"{section}:\n", f"{section}:\n  {line}\n")
    (folder / "policy.yaml").write_text(policy)
    options = {
        "inventory": small_inventory(60),
        "actuator": target.url,
        "extra": ["--policy", folder / "policy.yaml"],
    }
    with running_cluster(folder, **options) as running:
        eventually(lambda: running.json("GET", "/v1/controls")["actuator"], "an executor to connect")
        yield running


@pytest.fixture(autouse=True)
def _whole_again(cluster, target):
    yield
    target.proceed.set()
    target.proceed.clear()
    for name in set(cluster.names) - set(cluster.running):
        cluster.start(name)
    cluster.wait_ready()


def claimant(cluster, decision):
    """The machine whose executor was first to claim a decision's action."""
    log = cluster.lines(f"/v1/log?from={decision['position']}&limit=100000")
    claim = next(
        line for line in log if line["type"] == "claim" and line["action"] == decision["action"]["id"]
    )
    return claim["incarnation"].split("/")[0]


def acts_on(cluster, host):
    return [d["kind"] for d in cluster.decisions() if (d["subject"], d["outcome"]) == (host, "act")]


def test_1_an_action_has_one_effect_though_the_leader_and_its_sender_die_before_the_answer(cluster, target):
    target.stalls.add("h0")
    cluster.send(faulty("h0"))
    eventually(lambda: target.kinds("h0"), "the drain to take effect")
    decision = cluster.decided("drain_host", "h0")
    for name in {cluster.find_leader(), claimant(cluster, decision)}:
        cluster.kill(name)
    assert cluster.ended(decision) == "done"
    assert [order["kind"] for order in target.arrived if order["target"] == "h0"] == ["drain_host"]
    assert acts_on(cluster, "h0") == ["drain_host"]


def test_2_an_alert_from_two_senders_after_an_outage_is_one_incident(cluster, target):
    alert = {
        "status": "firing",
        "labels": {"alertname": "FanStopped", "host": "h10"},
        "startsAt": datetime.now(UTC).isoformat(),
        "endsAt": "0001-01-01T00:00:00Z",
        "fingerprint": "6b1d",
    }

    def notify(how, sender, machine):
        body = {"version": "4", "status": "firing", "externalURL": f"http://{sender}", "alerts": [alert]}
        return how("POST", "/v1/alerts", body, on=machine)[0]

    twins = ("am-0", "n1"), ("am-1", "n2")
    with cluster.paused("log", "n3", "n4", "n5"):
        until = time.monotonic() + OUTAGE_S
        while time.monotonic() < until:
            assert [notify(cluster.http, *twin) for twin in twins] == [503, 503]
            time.sleep(1)
    assert [notify(cluster.ask, *twin) for twin in twins] == [200, 200]
    assert cluster.ended(cluster.decided("cap_power", "h10")) == "done"
    assert [notify(cluster.ask, *twin) for twin in twins] == [200, 200]
    cluster.send(faulty("h15"))  # A later incident, to show that the repeats have been judged.
    assert cluster.ended(cluster.decided("drain_host", "h15")) == "done"
    assert acts_on(cluster, "h10") == target.kinds("h10") == ["cap_power"]


def test_3_a_frozen_executor_s_late_write_is_rejected(cluster, target):
    target.delays.add("h20")
    cluster.send(faulty("h20"))
    late = eventually(lambda: next((o for o in target.arrived if o["target"] == "h20"), None), "the drain")
    drain = cluster.decided("drain_host", "h20")
    with cluster.paused("executor", claimant(cluster, drain)):
        assert cluster.ended(drain) == "done"
        cluster.send(healthy("h20"))
        assert cluster.ended(cluster.decided("undrain_host", "h20")) == "done"
        target.proceed.set()
    assert eventually(lambda: target.rejected, "the late write") == [late]
    assert target.kinds("h20") == ["drain_host", "undrain_host"]
    assert late["fence"] < target.effects[-1]["fence"]
    assert cluster.ended(drain) == "done"


def test_4_a_machine_20_000_entries_behind_neither_proposes_nor_reads_backwards(cluster, target):
    cluster.send(samples("burn_in", 1, 1, host="h30") + faulty("h30"))
    cluster.decided("drain_host", "h30", "no_action")
    cluster.kill("n5")
    # A replica that reasoned as it caught up would see a faulty host whose burn-in has ended, and drain it.
    cluster.send(healthy("h30")[:2] + samples("burn_in", 0, 1, host="h30") + healthy("h30")[:1])
    cluster.send(faulty("h35"))
    missed = cluster.decided("drain_host", "h35")
    cluster.send(samples("hw_errors", 0, 20_000, host="h31"))
    head = cluster.json("GET", "/v1/head")["position"]
    cluster.start("n5")

    def reads_the_head():
        status, text = cluster.http("GET", f"/v1/decisions?after={missed['number'] - 1}&limit=1", on="n5")
        assert status in (0, 503) or json.loads(text) == missed
        return status == 200

    def reports():
        log = cluster.lines(f"/v1/log?from={head + 1}&limit=100000")
        return [line for line in log if line["type"] == "report" and line["worker"] == "n5"]

    eventually(reads_the_head, "n5 to answer")
    eventually(lambda: any(report["prefix"] for report in reports()), "n5 to vote")
    for report in reports():
        assert report["prefix"] == 0 or report["prefix"] >= head
        assert all(proposal["reasoned_at"] >= head for proposal in report.get("proposals", []))
    assert target.kinds("h30") == []


def test_9_a_flapping_host_gets_three_drains_across_a_failover_and_then_a_page(cluster, target):
    for flap in range(3):
        for events, count in (faulty, 2 * flap + 1), (healthy, 2 * flap + 2):
            cluster.send(events("h40"))  # Dated now: no action is taken again on samples from before it.
            eventually(lambda count=count: len(target.kinds("h40")) == count, "the next action")
        if flap == 1:
            cluster.kill(cluster.find_leader())
    cluster.send(faulty("h40"))

    def pages():
        return [page for page in cluster.json("GET", "/v1/overview")["pages"] if "h40" in page["summary"]]

    (page,) = eventually(pages, "a page")
    assert page["summary"] == "drain_host of h40 is blocked: h40 has had drain_host 3 times in 3600 s"
    assert target.kinds("h40") == ["drain_host", "undrain_host"] * 3
