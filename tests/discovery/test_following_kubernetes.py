"""Five real machines follow a real API server and its controllers, with no inventory file or deploy hook."""

import asyncio
import itertools
import time

import pytest

from galewatch.actuators.base import Outcome
from galewatch.actuators.kubernetes.api import Api, ApiError
from galewatch.actuators.kubernetes.mark import Mark
from galewatch.discovery.open import open_source, read_once
from galewatch.discovery.source import NOTHING
from galewatch.policy.inventory import Host, Service, Tenant
from tests.cluster import running_cluster
from tests.discovery.scene import (
    follower,
    galewatch,
    listed,
    logged,
    pods_in,
    repeating,
    scheduling,
    troubles,
    workload,
)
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
        if len(bad) != 3 or sorted(pod["spec"]["nodeName"] for pod in bad) != instances:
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
    # If the killed machine had claimed the rollback, another first voids that attempt, and changes no image.
    writes = [(Mark.on(each).state, image_of(each["spec"]["template"])) for each in plane.agent_writes("web")]
    rest = itertools.dropwhile(lambda write: write == (Outcome.VOID, "web:v2"), writes)
    assert {image for _, image in rest} == {"web:v1"}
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


def test_the_last_real_host_is_not_drained_while_a_pod_awaits_its_successor(plane, cluster):
    def service():
        return listed(cluster, "services").get("pair/web", {"hosts": []})

    plane.kubectl("create", "namespace", "pair")
    plane.create(workload("pair", "web", "web:v1", replicas=2))
    plane.create_node("pair-1")
    plane.create_node("pair-2")
    with scheduling(plane, "pair", ["pair-1", "pair-2"]):
        eventually(lambda: service()["hosts"] == ["pair-1", "pair-2"], "both instances")
    (pod,) = (pod for pod in pods_in(plane, "pair") if pod["spec"]["nodeName"] == "pair-1")
    plane.call("DELETE", f"api/v1/namespaces/pair/pods/{pod['metadata']['name']}")
    eventually(lambda: service().get("gone") == ["pair-1"], "the mark")

    fault = {"signal": "hw_errors", "host": "pair-2", "value": 50}
    cluster.send([{"ts": time.time() + n / 1000, **fault} for n in range(3)])
    decisions = eventually(
        lambda: [each for each in cluster.decisions() if each["subject"] == "pair-2"], "a decision"
    )
    assert (decisions[0]["outcome"], decisions[0]["rule"]) == ("blocked", "last_host")


def test_labels_give_racks_groups_and_tenants(plane):
    labels = {"topology.kubernetes.io/zone": "east", "row": "7"}
    plane.call("POST", "api/v1/nodes", {"metadata": {"name": "labelled", "labels": labels}})
    addresses = [{"type": "InternalIP", "address": "10.0.0.9"}, {"type": "Hostname", "address": "labelled"}]
    plane.call("PATCH", "api/v1/nodes/labelled/status", {"status": {"addresses": addresses}})
    plane.call("POST", "api/v1/namespaces", {"metadata": {"name": "data", "labels": {"customer": "acme"}}})
    labels, needs = (
        {"app.kubernetes.io/part-of": "storage", "team": "blue"},
        {"galewatch.io/depends-on": "disk, a/b"},
    )
    plane.create(workload("data", "db", "db:12", 1, "StatefulSet", labels=labels, annotations=needs))
    with scheduling(plane, "data", ["labelled"]):
        eventually(lambda: any("podIP" in pod["status"] for pod in pods_in(plane, "data")), "the pod")

    aliases = dict.fromkeys(["data/db-0", "10.1.0.1:8080"], "labelled")
    for query, rack, group, tenant in [
        ("", "east", "storage", "data"),
        ("?rack=absent,row&group=team&tenant=customer", "7", "blue", "acme"),
    ]:
        found = asyncio.run(read_once(plane.actuator_url + query, None))
        assert Tenant(tenant, by_label=bool(query)) in found.tenants
        assert Host("labelled", rack, ("10.0.0.9",)) in found.hosts
        assert (
            Service("data/db", group, tenant, ("labelled",), "12", ("data/disk", "a/b"), aliases)
            in found.services
        )


def test_tenants_by_label_are_refused_with_the_kubernetes_actuator(plane, cluster, tmp_path):
    url, by_label = plane.actuator_url, f"{plane.actuator_url}?tenant=customer"
    for words in [
        ("init", tmp_path / "new", "--nodes", 5, "--actuator", url, "--from", by_label),
        ("settings", "set", "inventory", by_label, "-c", cluster.folder),
    ]:
        done = galewatch(*words)
        assert done.returncode and "take tenant= out" in done.stderr
    assert not (tmp_path / "new").exists()


def test_what_happened_while_a_watch_expired_is_found(plane, monkeypatch):
    watch, refusals = Api.watch, []

    async def too_late(api, path, version, hear, **selectors):
        if path.endswith("nodes") and not refusals:
            plane.call("DELETE", "api/v1/nodes/doomed")
            plane.call("POST", "api/v1/nodes", {"metadata": {"name": "unseen"}})
            version = "1"
        try:
            await watch(api, path, version, hear, **selectors)
        except ApiError as error:
            refusals.append(error.status)
            raise

    async def hosts_once_it_has_noticed():
        source, hosts = open_source(plane.actuator_url, None), set()
        async with asyncio.timeout(60):
            while "unseen" not in hosts:
                hosts = {host.id for host in (await source.read(NOTHING, None)).inventory.hosts}
        await source.close()
        return hosts

    plane.create_node("doomed")
    with plane.outage():
        pass  # A server that has just started remembers no earlier version.
    monkeypatch.setattr(Api, "watch", too_late)
    assert "doomed" not in asyncio.run(hosts_once_it_has_noticed())
    assert refusals == [410]


def test_an_outage_is_a_trouble_that_removes_nothing_and_ends_by_itself(plane, cluster):
    plane.create_node("early")
    eventually(lambda: "early" in listed(cluster, "hosts"), "it to be followed")
    hosts = listed(cluster, "hosts")
    with plane.outage():
        summary = eventually(lambda: troubles(cluster).get("discovery_stalled"), "the trouble")
        assert "no answer from the API server" in summary
        assert listed(cluster, "hosts") == hosts
    plane.create_node("late")

    eventually(lambda: "late" in listed(cluster, "hosts"), "the new node")
    eventually(lambda: "discovery_stalled" not in troubles(cluster), "the trouble to end")
