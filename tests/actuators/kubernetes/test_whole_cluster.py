"""Five real machines drain a node that a disruption budget holds, and something ends that drain."""

import pytest

from galewatch.policy.parse import default_policy_text
from tests.actuators.kubernetes.scene import held_by_a_budget, pod, pods
from tests.cluster import running_cluster, samples
from tests.programs import eventually


@pytest.fixture(scope="module")
def cluster(plane, tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("galewatch"), actuator=plane.actuator_url) as cluster:
        yield cluster


def held_drain(plane, cluster, host):
    plane.create_node(host)
    plane.kubectl("create", "namespace", host)
    held_by_a_budget(plane, host, "db")
    plane.create(pod(host, "web"))
    cluster.send(samples("hw_errors", 25, host=host))
    drain = cluster.decided("drain_host", host)
    eventually(lambda: list(pods(plane, host)) == ["db"], "the first eviction")
    return drain


def assert_ended_for_good(plane, cluster, drain, mark):
    host = drain["subject"]
    assert cluster.ended(drain) != "done"
    assert plane.get("node", host)["metadata"]["labels"]["galewatch.io/attempt"].endswith(mark)
    assert plane.evictions(host) == ["web"]


def test_a_persons_reopening_ends_the_drain(plane, cluster):
    drain = held_drain(plane, cluster, "h0")
    plane.reopen("h0")

    assert_ended_for_good(plane, cluster, drain, ".overruled")
    assert not plane.is_closed("h0")


def test_a_reopening_after_the_drain_frees_its_budget_and_vetoes(plane, cluster):
    def in_force():
        return [force["target"] for force in cluster.json("GET", "/v1/overview")["in_force"]]

    plane.create_node("h5")
    cluster.send(samples("hw_errors", 25, host="h5"))
    assert cluster.ended(cluster.decided("drain_host", "h5")) == "done"
    plane.reopen("h5")

    eventually(lambda: "h5" not in in_force(), "the reopening to be noticed")
    assert "h5" in [hold["target"] for hold in cluster.json("GET", "/v1/controls")["holds"]]
    assert not plane.is_closed("h5")


def test_a_recovery_ends_the_drain(plane, cluster):
    drain = held_drain(plane, cluster, "h10")
    cluster.send(samples("hw_errors", 0, host="h10"))

    assert_ended_for_good(plane, cluster, drain, ".failed")


def test_a_hold_ends_the_drain(plane, cluster):
    drain = held_drain(plane, cluster, "h20")
    cluster.json("POST", "/v1/hold", {"target": "h20"})

    assert_ended_for_good(plane, cluster, drain, ".failed")


def test_a_stop_ends_the_drain(plane, cluster):
    drain = held_drain(plane, cluster, "h30")
    cluster.json("POST", "/v1/stop", {"reason": "a drill"})

    assert_ended_for_good(plane, cluster, drain, ".failed")
    cluster.json("POST", "/v1/resume", {})


def test_the_deadline_ends_the_drain_and_a_recovery_undoes_it(plane, cluster):
    policy = default_policy_text().replace(b"  drain_host:\n", b"  drain_host:\n    timeout_s: 10\n")
    version = cluster.json("GET", "/v1/policy")["version"]
    cluster.json("PUT", f"/v1/policy?replaces={version}", policy.replace(b"seconds: 30", b"seconds: 1"))
    drain = held_drain(plane, cluster, "h35")

    assert_ended_for_good(plane, cluster, drain, ".failed")
    assert "passed its deadline" in cluster.json("GET", f"/v1/actions/{drain['action']['id']}")["note"]
    overview = cluster.json("GET", "/v1/overview")
    assert "failed drain_host h35" in [page["key"] for page in overview["pages"] if not page["resolved"]]
    assert [force["half_done"] for force in overview["in_force"] if force["target"] == "h35"] == [True]
    assert plane.is_closed("h35")

    cluster.send(samples("hw_errors", 0, host="h35"))
    assert cluster.ended(cluster.decided("undrain_host", "h35")) == "done"
    assert not plane.is_closed("h35")
