"""Five real machines drain a node that a disruption budget holds, and something ends that drain."""

import pytest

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


def test_a_persons_uncordon_ends_the_drain(plane, cluster):
    drain = held_drain(plane, cluster, "h0")
    plane.kubectl("uncordon", "h0")

    assert_ended_for_good(plane, cluster, drain, ".overruled")
    assert not plane.is_cordoned("h0")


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
