"""Lineage, retraction and repair, through the commands and HTTP of five real machines."""

import json
import os
import subprocess
import sys

import pytest

from tests.cluster import running_cluster, samples, webhook
from tests.programs import eventually


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with (
        webhook() as target,
        running_cluster(tmp_path_factory.mktemp("beliefs"), actuator=target.url) as cluster,
    ):
        yield cluster


def galewatch(cluster, *words):
    command = [sys.executable, "-m", "galewatch", *map(str, words), "-c", cluster.folder]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def retract(cluster, signal, first, **fields):
    return cluster.json("POST", "/v1/retractions", {"signal": signal, "first": first, **fields})


def test_why_shows_the_samples_the_checks_and_each_lineage(cluster):
    cluster.send(samples("deploy", None, 1, service="s5", text="[red]v2\x1b"))
    for host in "h5", "h6":
        sent = cluster.send(
            samples("error_rate", 0.001, 2, service="s5", host=host)
            + samples("error_rate", 0.5, service="s5", host=host)
        )
    number = cluster.decided("rollback_deploy", "s5")["number"]
    why = json.loads(galewatch(cluster, "why", number, "--json"))
    errors, deploy = why["evidence"]
    assert errors["premise"]["since"] == sent["first"] + 4
    assert [[sample["leads"] for sample in one["samples"]] for one in errors["series"]] == [
        *[["clear"] * 2 + ["firing"] * 3] * 2,
        [],
    ]
    assert deploy["series"][0]["samples"][0]["text"] == "[red]v2\x1b"
    assert {"fresh", "supported", "hold_down"} <= {c["name"] for c in why["checks"] if c["passed"]}
    for vote in why["votes"]:
        assert {"deploy", "error_rate"} == {reason["signal"] for reason in vote["lineage"]}
        (logged,) = cluster.lines(f"/v1/log?from={vote['position']}&limit=1")
        assert vote["trace"] and "grounds" not in logged
        assert vote["trace"] in [one["trace"] for one in logged["proposals"] if one["lineage"]]
    text = galewatch(cluster, "why", number)
    assert "[red]v2" in text and "\x1b" not in text and why["votes"][0]["replica"] in text


def test_retracting_a_fact_reopens_the_decision_that_relied_on_it(cluster):
    lie = cluster.send(samples("burn_in", 1, 1, host="h10"))["first"]
    cluster.send(samples("hw_errors", 50, host="h10"))
    held_back = cluster.decided("drain_host", "h10", "no_action")
    done = json.loads(galewatch(cluster, "retract", "burn_in", "--host", "h10", "--first", lie, "--json"))
    assert done["decisions"] == [held_back]
    assert cluster.decided("drain_host", "h10")["prefix"] >= done["position"]
    assert cluster.json("GET", f"/v1/retractions/{done['position']}") == done
    assert done["position"] in [one["position"] for one in cluster.json("GET", "/v1/retractions")]


def test_a_fact_in_doubt_holds_the_action_back_until_it_is_stated_again(cluster):
    events = [event for value in [0, 1] * 8 for event in samples("burn_in", value, 1, host="h35")]
    first = cluster.send(events + samples("hw_errors", 50, host="h35"))["first"]
    cluster.decided("drain_host", "h35", "no_action")
    retract(cluster, "burn_in", first + 1, host="h35")
    cluster.send(samples("hw_errors", 50, host="h25"))
    cluster.decided("drain_host", "h25")  # So the replicas are voting again.
    stated = cluster.send(samples("burn_in", 0, 1, host="h35"))["first"]
    assert cluster.decided("drain_host", "h35")["position"] > stated


def test_retracted_samples_list_their_decision_and_support_nothing_more(cluster):
    first = cluster.send(samples("hw_errors", 0, 1, host="h20") + samples("hw_errors", 50, host="h20"))[
        "first"
    ]
    drain = cluster.decided("drain_host", "h20")
    assert retract(cluster, "hw_errors", first, last=first, host="h20")["decisions"] == []
    assert retract(cluster, "hw_errors", first + 1, last=first + 1, host="h20")["decisions"] == [drain]
    (shown,) = cluster.json("GET", f"/v1/decisions/{drain['number']}/why")["evidence"][0]["series"]
    assert [sample["retracted"] for sample in shown["samples"]] == [True, True, False, False]

    first = cluster.send(samples("quota_used", 2, 2, tenant="t1"))["first"]
    retract(cluster, "quota_used", first, tenant="t1")
    last = cluster.send(samples("quota_used", 2, tenant="t1"))["first"] + 2
    assert cluster.decided("throttle_tenant", "t1")["premises"][0]["since"] == last


@pytest.mark.parametrize(
    ("body", "cause"),
    [
        ({"signal": "smoke", "host": "h1"}, "not one of the policy's signals"),
        ({"signal": "deploy", "service": "s1"}, "cannot be retracted"),
        ({"signal": "hw_errors"}, "needs a host"),
        ({"signal": "hw_errors", "host": "h1", "tenant": "t1"}, "no other subject"),
        ({"signal": "error_rate", "service": "s1", "host": "h30"}, "has no series"),
        ({"signal": "hw_errors", "host": "h1", "last": 10**15}, "not a range of the log"),
    ],
)
def test_a_bad_retraction_is_refused_with_its_cause(cluster, body, cause):
    status, text = cluster.ask("POST", "/v1/retractions", {"first": 1, **body})
    assert status == 400 and cause in json.loads(text)["message"]


FORGETFUL = """
import pathlib, sys
if "replicas" in sys.orig_argv and pathlib.Path(__file__).with_name("forget").exists():
    from galewatch.evidence.observations import Observations
    restore = Observations.restore
    Observations.restore = lambda seen, saved: (saved.facts.clear(), restore(seen, saved))
"""


def test_a_majority_that_lost_a_fact_is_repaired_by_the_rest(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(FORGETFUL)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with running_cluster(tmp_path) as cluster:
        cluster.send(samples("burn_in", 1, 1, host="h30"))
        (tmp_path / "forget").touch()
        for name in "n2", "n3", "n4":
            cluster.kill(name)
            cluster.start(name)
            eventually(lambda name=name: cluster.status(name)["ready"], f"{name} to be ready")
            eventually(lambda name=name: cluster.status(name)["replicas"]["grafts"] == 1, "a graft")
        assert cluster.status("n1")["replicas"]["grafts"] == 0


def test_a_worker_beside_a_hung_gate_is_not_taken_to_be_voting(cluster):
    def voting():
        return {
            one["name"] for one in cluster.json("GET", "/v1/overview", on="n1")["machines"] if one["voting"]
        }

    with cluster.paused("gate", "n5"):
        eventually(lambda: voting() == {"n1", "n2", "n3", "n4"}, "n5 to cease voting")
    eventually(lambda: len(voting()) == 5, "n5 to vote again")
