"""Five real machines follow a real API server and its controllers, with no inventory file or deploy hook."""

import asyncio
import itertools
import time

import pytest

from galewatch.actuators.base import Outcome
from galewatch.actuators.kubernetes.api import Api, ApiError
from galewatch.actuators.kubernetes.mark import AttemptMark
from galewatch.discovery.open import open_source, read_once
from galewatch.discovery.table import InventoryTable
from galewatch.policy.inventory import Host, Instance, Tenant
from tests.cluster import running_cluster, samples
from tests.discovery.scene import (
    follower,
    galewatch,
    listed,
    logged,
    troubles,
)
from tests.kubelet import images_of, pods_in, repeating, running_pods, serving, workload
from tests.kubernetes import control_plane
from tests.programs import eventually

NODES = [f"node-{n:02}" for n in range(24)]


@pytest.fixture(scope="module")
def plane(tmp_path_factory):
    with control_plane(tmp_path_factory.mktemp("kubernetes")) as plane:
        for name in NODES:
            plane.create_node(name)
        yield plane


@pytest.fixture(scope="module")
def cluster(plane, tmp_path_factory):
    folder, url = tmp_path_factory.mktemp("galewatch"), plane.actuator_url
    with running_cluster(folder, actuator=url, extra=["--from", url]) as cluster:
        yield cluster


def is_in_step(plane, cluster, namespace, version, count=3):
    pods = {f"{namespace}/{pod['metadata']['name']}" for pod in pods_in(plane, namespace)}
    service = listed(cluster, "services").get(f"{namespace}/web", {})
    running = {
        one["id"]: (one.get("version"), one.get("ready", True)) for one in service.get("instances", ())
    }
    return (
        len(pods) == count
        and service.get("version") == version
        and running == dict.fromkeys(pods, (version, True))
    )


def deploys(cluster, service):
    events = (entry["event"] for entry in logged(cluster, "event"))
    return {(e["text"], e["ts"]) for e in events if (e["signal"], e.get("service")) == ("deploy", service)}


def report(plane, cluster, namespace):
    """Each pod that serves sends a sample. Those of an image with `bad` in its name fail."""
    sample = {"ts": time.time(), "signal": "error_rate", "service": f"{namespace}/web"}
    events = [
        sample
        | {"instance": f"{namespace}/{pod['metadata']['name']}", "value": 0.5 * ("bad" in images_of(pod))}
        for pod in serving(plane, namespace)
    ]
    if events:
        cluster.send(events)


def test_a_bad_image_is_rolled_back_once_while_its_pods_move_and_the_follower_dies(plane, cluster):
    reports = {}

    def report_and_kill():
        """One bad pod at a time reports, just enough to fire, and dies. So no two ever fire together."""
        if not is_in_step(plane, cluster, "shop", "bad"):
            return
        names = [pod["metadata"]["name"] for pod in pods_in(plane, "shop")]
        name = min(names, key=lambda name: reports.setdefault(name, len(reports)))
        cluster.send(samples("error_rate", 0.5, service="shop/web", instance=f"shop/{name}"), on=survivor)
        plane.call("DELETE", f"api/v1/namespaces/shop/pods/{name}")

    plane.kubectl("create", "namespace", "shop")
    plane.create(workload("shop", "web", "web:v1", replicas=3))
    with running_pods(plane, "shop", NODES, unbound_s=0.6):
        eventually(lambda: is_in_step(plane, cluster, "shop", "v1"), "v1 in the inventory")
        first = eventually(lambda: follower(cluster), "a follower")
        survivor = next(name for name in cluster.running if name != first)
        before = time.time()
        plane.kubectl("set", "image", "deployment/web", "app=web:bad", "-n", "shop")
        after = time.time()
        cluster.kill(first)
        eventually(lambda: is_in_step(plane, cluster, "shop", "bad"), "the deploy in the inventory")
        assert follower(cluster) != first
        with repeating(report_and_kill, 0.2):
            rollback = cluster.decided("rollback_deploy", "shop/web")
        assert rollback["action"]["params"] == {"from": "bad", "to": "v1"}

        cluster.kill(second := follower(cluster))
        assert cluster.ended(rollback) == "done"
        eventually(lambda: is_in_step(plane, cluster, "shop", "v1"), "v1 in the inventory again")

    # If the first follower died between its notice and its patch, the second has sent that notice again.
    noticed = deploys(cluster, "shop/web")
    assert {version for version, _ in noticed} == {"bad"} and len(noticed) <= 2
    assert int(before) <= min(ts for _, ts in noticed) <= after
    assert [each for each in cluster.decisions() if each["outcome"] == "act"] == [rollback]
    # If the killed machine had claimed the rollback, another first voids that attempt, and changes no image.
    writes = [
        (AttemptMark.on(each).state, images_of(each["spec"]["template"]))
        for each in plane.agent_writes("web")
    ]
    rest = itertools.dropwhile(lambda write: write == (Outcome.VOID, "web:bad"), writes)
    assert {image for _, image in rest} == {"web:v1"}
    annotations = plane.get("deployment/web", "-n", "shop")["metadata"]["annotations"]
    assert annotations["deployment.kubernetes.io/revision"] == "3"
    for name in first, second:
        cluster.start(name)
    cluster.wait_ready()

    # The template's ReplicaSet is the old one, and this is a new deploy all the same.
    again = time.time()
    plane.kubectl("set", "image", "deployment/web", "app=web:bad", "-n", "shop")
    eventually(lambda: len(deploys(cluster, "shop/web")) == len(noticed) + 1, "the second deploy")
    assert max(deploys(cluster, "shop/web"))[1] >= int(again)


def test_a_stock_helm_chart_is_rolled_back_past_a_release_that_never_ran_and_then_fixed(plane, cluster):
    def release(tag):
        options = f"--set=image.tag={tag},replicaCount=3"
        plane.helm(4, "upgrade", "--install", "web", plane.stock_chart(), "-n", "helm", options)

    def versions():
        return [version for version, _ in sorted(deploys(cluster, "helm/web"), key=lambda one: one[1])]

    plane.kubectl("create", "namespace", "helm")
    with running_pods(plane, "helm", NODES), repeating(lambda: report(plane, cluster, "helm"), 0.3):
        release("good")
        eventually(lambda: is_in_step(plane, cluster, "helm", "1.16.0"), "the first release")
        release("missing")
        eventually(versions, "the second release")
        release("bad")
        rollback = cluster.decided("rollback_deploy", "helm/web")
        assert rollback["action"]["params"] == {"from": versions()[1], "to": "1.16.0"}
        assert cluster.ended(rollback) == "done"
        assert {images_of(pod) for pod in serving(plane, "helm")} == {"nginx:good"}

        release("fix")
        eventually(lambda: len(versions()) == 3, "the fix")
        eventually(lambda: is_in_step(plane, cluster, "helm", versions()[2]), "its pods")
    assert len(set(versions())) == 3


@pytest.mark.parametrize("other", ["ended", "unready"])
def test_the_last_pod_that_serves_is_not_evicted(plane, cluster, other):
    def serving_hosts():
        instances = listed(cluster, "services").get(f"{other}/web", {}).get("instances", ())
        return sorted(one["host"] for one in instances if one.get("ready", True))

    nodes = [f"{other}-1", f"{other}-2"]
    plane.kubectl("create", "namespace", other)
    plane.create(workload(other, "web", "web:v1", replicas=2))
    for node in nodes:
        plane.create_node(node)
    with running_pods(plane, other, nodes):
        eventually(lambda: serving_hosts() == nodes, "both instances")
    (pod,) = (pod for pod in pods_in(plane, other) if pod["spec"]["nodeName"] == nodes[0])
    path = f"api/v1/namespaces/{other}/pods/{pod['metadata']['name']}"
    if other == "ended":
        plane.call("DELETE", path)
    else:
        plane.call("PATCH", f"{path}/status", {"status": {"conditions": []}})
    eventually(lambda: serving_hosts() == nodes[1:], "the change")

    cluster.send(samples("hw_errors", 50, host=nodes[1]))
    decisions = eventually(
        lambda: [each for each in cluster.decisions() if each["subject"] == nodes[1]], "a decision"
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
    with running_pods(plane, "data", ["labelled"]):
        eventually(lambda: any("podIP" in pod["status"] for pod in pods_in(plane, "data")), "the pod")

    (pod,) = pods_in(plane, "data")
    cluster = {"galewatch.io/cluster": plane.get("namespace/kube-system")["metadata"]["uid"]}
    instance = Instance("data/db-0", "labelled", "12", aliases=(f"{pod['status']['podIP']}:8080",))
    for query, rack, group, tenant in [
        ("", "east", "storage", "data"),
        ("?rack=absent,row&group=team&tenant=customer", "7", "blue", "acme"),
    ]:
        found = asyncio.run(read_once(plane.actuator_url + query, None))
        labels = {"customer": "acme", "kubernetes.io/metadata.name": "data"} | cluster
        assert Tenant(tenant, by_label=bool(query), labels=labels) in found.tenants
        labels = {"topology.kubernetes.io/zone": "east", "row": "7"} | cluster
        assert Host("labelled", rack, ("10.0.0.9",), ready=False, labels=labels) in found.hosts
        (db,) = (service for service in found.services if service.id == "data/db")
        assert (db.group, db.tenant, db.depends_on) == (group, tenant, ("data/disk", "a/b"))
        assert (db.version, db.instances, db.labels["team"]) == ("12", (instance,), "blue")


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

    async def too_late(api, path, version, *callbacks, **selectors):
        if path.endswith("nodes") and not refusals:
            plane.call("DELETE", "api/v1/nodes/doomed")
            plane.call("POST", "api/v1/nodes", {"metadata": {"name": "unseen"}})
            version = "1"
        try:
            await watch(api, path, version, *callbacks, **selectors)
        except ApiError as error:
            refusals.append(error.status)
            raise

    async def hosts_once_it_has_noticed():
        source, hosts = open_source(plane.actuator_url, None), set()
        async with asyncio.timeout(60):
            while "unseen" not in hosts:
                hosts = set((await source.read(InventoryTable(), None)).fleet.hosts)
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
