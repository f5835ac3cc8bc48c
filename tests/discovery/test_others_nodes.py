"""Five real machines follow a real API server, in which other people and programs are at work too."""

import json
import time
from datetime import UTC, datetime

import pytest

from tests.actuators.kubernetes.scene import pod
from tests.cluster import running_cluster, samples, webhook
from tests.discovery.scene import galewatch, troubles
from tests.kubernetes import control_plane
from tests.programs import eventually

POLICY = """format: 1
signals:
  hw_errors: {of: host}
  node_ready: {of: host, metric: kubernetes_node_condition, where: [type=Ready]}
  deadlock: {of: host, metric: kubernetes_node_condition, where: [type=KernelDeadlock]}
conditions:
  faulty: {signal: hw_errors, fires: {above: 10}, clears: {below: 1}}
  node_down: {signal: node_ready, fires: {below: 0.5}, clears: {above: 0.5}, samples: 2}
  deadlocked: {signal: deadlock, fires: {above: 0.5}, clears: {below: 0.5}, samples: 2}
actions:
  drain_host: {target: host, when: [{condition: faulty, is: firing}]}
  fence:
    target: host
    select: [galewatch.io/taken-out=]
    when: [{condition: node_down, is: firing}]
    actuator: scripts
  reset: {target: host, when: [{condition: deadlocked, is: firing}], actuator: scripts}
rules:
  drains: {type: budget, action: drain_host, per: fleet, share: 1}
  fences: {type: budget, action: fence, per: fleet, share: 1, at_least: 9}
  resets: {type: budget, action: reset, per: fleet, share: 1, at_least: 9}
"""
NODES = "cordoned", "dead", "stale", "deadlocked", "stranding", "namesake"


@pytest.fixture(scope="module")
def plane(tmp_path_factory):
    with control_plane(tmp_path_factory.mktemp("east"), with_controllers=False) as plane:
        for name in NODES:
            plane.create_node(name)
        yield plane


@pytest.fixture(scope="module")
def scripts():
    with webhook() as scripts:
        yield scripts


@pytest.fixture(scope="module")
def cluster(plane, scripts, tmp_path_factory):
    """A pod is deleted first, on a node with no kubelet, so that its minute passes beside the other tests."""
    plane.kubectl("create", "namespace", "stranding")
    plane.create(pod("stranding", "db-0", grace_s=1))
    plane.kubectl("delete", "pod", "db-0", "-n", "stranding", "--wait=false")
    folder, url = tmp_path_factory.mktemp("galewatch"), plane.actuator_url
    (policy := folder / "policy.yaml").write_text(POLICY)
    with running_cluster(folder, actuator=url, extra=["--from", url, "--policy", policy]) as cluster:
        order(cluster, "settings", "set", "actuator.scripts", scripts.url)
        yield cluster


def order(cluster, *words):
    done = galewatch(*words, "-c", cluster.folder)
    assert done.returncode == 0, done.stderr


def report(plane, node, heard_s_ago=0, **statuses):
    heard = datetime.fromtimestamp(int(time.time() - heard_s_ago), UTC).isoformat()
    conditions = [
        {"type": kind, "status": status, "lastHeartbeatTime": heard} for kind, status in statuses.items()
    ]
    plane.call("PATCH", f"api/v1/nodes/{node}/status", {"status": {"conditions": conditions}})


def test_3016_and_3008_neither_a_cordoned_node_nor_an_old_condition_brings_an_action(plane, cluster, scripts):
    """The nodes that must be left alone fail first, so they would be acted on no later than the others."""
    plane.kubectl("cordon", "cordoned")
    report(plane, "cordoned", Ready="Unknown")
    report(plane, "stale", 17 * 86400, Ready="True", KernelDeadlock="True")
    report(plane, "dead", Ready="Unknown")
    report(plane, "deadlocked", Ready="True", KernelDeadlock="True")
    for kind, node in ("fence", "dead"), ("reset", "deadlocked"):
        assert cluster.ended(cluster.decided(kind, node)) == "done"
    assert {call["target"] for call in scripts.executed} == {"dead", "deadlocked"}


def test_3012_an_action_waits_while_the_actuator_serves_another_cluster(plane, cluster, tmp_path):
    def state():
        return cluster.json("GET", f"/v1/actions/{drain['action']['id']}")

    def summaries():
        return {page["key"]: page["summary"] for page in cluster.json("GET", "/v1/overview")["pages"]}

    with control_plane(tmp_path, with_controllers=False) as west:
        west.create_node("namesake")
        order(cluster, "settings", "set", "actuator", west.actuator_url)
        cluster.send(samples("hw_errors", 50, host="namesake"))
        drain = cluster.decided("drain_host", "namesake")
        eventually(lambda: "kubeconfig of one cluster" in state()["note"], "the action to be turned away")
        assert "kubeconfig of one cluster" in json.dumps(cluster.json("GET", "/v1/doctor"))
        assert "kubeconfig of one cluster" in eventually(lambda: summaries().get("unstarted"), "the page")
        assert not west.agent_writes("namesake")

        order(cluster, "settings", "set", "actuator", plane.actuator_url)
        assert cluster.ended(drain) == "done"
    assert plane.is_closed("namesake")


def test_3018_a_drain_is_done_and_pages_while_a_statefulsets_pod_stays_terminating(plane, cluster):
    cluster.send(samples("hw_errors", 50, host="stranding"))
    assert cluster.ended(cluster.decided("drain_host", "stranding")) == "done"
    assert "stranding/db-0 on stranding" in eventually(
        lambda: troubles(cluster).get("stranded_pods"), "the trouble"
    )

    plane.kubectl("delete", "pod", "db-0", "-n", "stranding", "--force")
    eventually(lambda: "stranded_pods" not in troubles(cluster), "the trouble to end")
