"""Five real machines follow a real API server and its controllers, with no inventory file or deploy hook."""

import time

import pytest

from tests.cluster import running_cluster
from tests.discovery.scene import follower, listed, logged, pods_in, repeating, scheduling, troubles, workload
from tests.kubernetes import control_plane
from tests.programs import eventually

NODES = [f"node-{n:02}" for n in range(24)]


@pytest.fixture(scope="module")
def plane(tmp_path_factory):
    with control_plane(tmp_path_factory.mktemp("kubernetes")) as plane:
        plane.create(*({"apiVersion": "v1", "kind": "Node", "metadata": {"name": name}} for name in NODES))
        yield plane


@pytest.fixture(scope="module")
def cluster(plane, tmp_path_factory):
    folder, url = tmp_path_factory.mktemp("galewatch"), plane.actuator_url
    with running_cluster(folder, actuator=url, extra=["--from", url]) as cluster:
        yield cluster


def image_of(pod_or_template):
    return pod_or_template["spec"]["containers"][0]["image"]


def is_in_step(plane, cluster, namespace, version):
    pods, service = pods_in(plane, namespace), listed(cluster, "services").get(f"{namespace}/web")
    nodes = sorted(pod["spec"].get("nodeName", "") for pod in pods if image_of(pod) == f"web:{version}")
    return len(pods) == 3 and service and (service["hosts"], service["version"]) == (nodes, version)


def deploys(cluster, service):
    events = (entry["event"] for entry in logged(cluster, "event"))
    return {(e["text"], e["ts"]) for e in events if (e["signal"], e.get("service")) == ("deploy", service)}


def test_a_bad_image_is_rolled_back_once_while_its_pods_move_and_the_follower_dies(plane, cluster):
    reports = {}

    def report_and_kill():
        """One bad pod at a time reports, just enough to fire, and dies. So no two ever fire together."""
        bad = [
            pod for pod in pods_in(plane, "shop") if image_of(pod) == "web:v2" and "nodeName" in pod["spec"]
        ]
        instances = listed(cluster, "services")["shop/web"]["hosts"]
        if sorted(pod["spec"]["nodeName"] for pod in bad) != instances:
            return
        pod = min(bad, key=lambda pod: reports.setdefault(pod["metadata"]["name"], len(reports)))
        sample = {
            "signal": "error_rate",
            "service": "shop/web",
            "host": pod["spec"]["nodeName"],
            "value": 0.5,
        }
        cluster.send([{"ts": time.time() + n / 1000, **sample} for n in range(3)], on=survivor)
        plane.call("DELETE", f"api/v1/namespaces/shop/pods/{pod['metadata']['name']}")

    plane.kubectl("create", "namespace", "shop")
    plane.create(workload("shop", "web", "web:v1", replicas=3))
    with scheduling(plane, "shop", NODES):
        eventually(lambda: is_in_step(plane, cluster, "shop", "v1"), "v1 in the inventory")
        first = eventually(lambda: follower(cluster), "a follower")
        survivor = next(name for name in cluster.running if name != first)
        before = time.time()
        plane.kubectl("set", "image", "deployment/web", "app=web:v2", "-n", "shop")
        after = time.time()
        cluster.kill(first)
        eventually(lambda: is_in_step(plane, cluster, "shop", "v2"), "v2 in the inventory")
        assert follower(cluster) != first
        with repeating(report_and_kill, 0.2):
            rollback = cluster.decided("rollback_deploy", "shop/web")
        assert rollback["action"]["params"] == {"from": "v2", "to": "v1"}

        cluster.kill(second := follower(cluster))
        assert cluster.ended(rollback) == "done"
        eventually(lambda: is_in_step(plane, cluster, "shop", "v1"), "v1 in the inventory again")

    ((version, ts),) = deploys(cluster, "shop/web")
    assert version == "v2" and int(before) <= ts <= after
    assert [each for each in cluster.decisions() if each["outcome"] == "act"] == [rollback]
    assert {image_of(each["spec"]["template"]) for each in plane.agent_writes("web")} == {"web:v1"}
    annotations = plane.get("deployment/web", "-n", "shop")["metadata"]["annotations"]
    assert annotations["deployment.kubernetes.io/revision"] == "3"
    for name in first, second:
        cluster.start(name)
    cluster.wait_ready()

    # The template's ReplicaSet is the old one, and this is a new deploy all the same.
    again = time.time()
    plane.kubectl("set", "image", "deployment/web", "app=web:v2", "-n", "shop")
    eventually(lambda: len(deploys(cluster, "shop/web")) == 2, "the second deploy")
    assert max(deploys(cluster, "shop/web"))[1] >= int(again)


def test_an_outage_is_a_trouble_that_removes_nothing_and_ends_by_itself(plane, cluster):
    eventually(lambda: follower(cluster), "a follower")
    hosts = listed(cluster, "hosts")
    with plane.outage():
        summary = eventually(lambda: troubles(cluster).get("discovery_stalled"), "the trouble")
        assert "no answer from the API server" in summary
        assert listed(cluster, "hosts") == hosts
    plane.create_node("late")

    eventually(lambda: "late" in listed(cluster, "hosts"), "the new node")
    eventually(lambda: "discovery_stalled" not in troubles(cluster), "the trouble to end")
