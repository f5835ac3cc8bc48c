"""The steps of docs/deploy.md, on a real control plane whose pods run as processes. The tests share one."""

import json
import re
import shutil
import subprocess
import sys
import time
from collections import Counter
from functools import partial
from urllib.parse import urlencode

import pytest
import yaml

from tests.cluster import samples
from tests.deploy.pods import ROOT, pods_as_processes
from tests.kubelet import running_pods, workload
from tests.kubernetes import control_plane
from tests.monitoring import fetch, prometheus
from tests.programs import eventually, running

CHART = ROOT / "deploy/chart"
PORT = 5400  # Each pod has an address to itself.
MEMBERS = [f"gw-member-{number}" for number in range(5)]
WORKERS = ["gw-worker-0", "gw-worker-1"]
FLEET = [f"host-{number}" for number in range(40)]
NODES = [f"{zone}{number}" for zone, size in {"a": 5, "b": 2, "c": 2}.items() for number in range(size)]
"""The ones that the scheduler may use. Zone a is large enough for all the members."""


def galewatch(*arguments):
    command = [sys.executable, "-m", "galewatch", *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


class Release:
    def __init__(self, plane, kubelet, folder):
        self.plane, self.kubelet, self.folder = plane, kubelet, folder
        self.token = json.loads((folder / "client.json").read_text())["token"]
        self.drained = []

    def kubectl(self, *arguments):
        return self.plane.kubectl("--namespace=ops", *arguments)

    def run(self, *arguments, on=MEMBERS[0]):
        return self.kubelet.pods[on].execute("galewatch", *arguments, GALEWATCH_TOKEN=self.token)

    def machines(self):
        return {one["machine"]["name"]: one for one in json.loads(self.run("machine", "list", "--json"))}

    def await_ready(self, names, unlike=()):
        def ready():
            pods = self.kubelet.pods.values()
            return {pod.name for pod in pods if pod.is_ready and not pod.is_ending and pod not in unlike}

        eventually(lambda: ready() >= set(names), f"{names} to be ready", 300)

    def send_errors(self, host, count, on=MEMBERS[0]):
        events = self.folder.parent / "events.jsonl"
        events.write_text("\n".join(map(json.dumps, samples("hw_errors", count, host=host))))
        self.run("send", events, on=on)

    def sees_a_drain(self, on=MEMBERS[0]):
        self.drained.append(host := FLEET[len(self.drained)])
        self.send_errors(host, 25, on)
        eventually(lambda: self.plane.is_closed(host), f"the drain of {host}", gap_s=0.5)


def add_nodes(plane):
    for name in FLEET:
        plane.create_node(name)
    for name in NODES:
        plane.create_node(name)
        labels = {"topology.kubernetes.io/zone": name[0]}
        room = {"cpu": "640" if name[0] == "a" else "16", "memory": "64Gi", "pods": "100"}
        plane.call(
            "PATCH", f"api/v1/nodes/{name}", {"metadata": {"labels": labels}, "spec": {"taints": None}}
        )
        plane.call("PATCH", f"api/v1/nodes/{name}/status", {"status": {"allocatable": room}})


def bind_claims(plane):
    """Does a provisioner's part, before the scheduler starts: a running one may overlook such a binding."""
    path = "api/v1/namespaces/ops/persistentvolumeclaims"
    (template,) = plane.get("statefulset/gw-worker", "-n", "ops")["spec"]["volumeClaimTemplates"]
    for name in WORKERS:
        plane.call("POST", path, template | {"metadata": {"name": f"data-{name}"}})
    eventually(lambda: len(plane.call("GET", path)["items"]) == 2 * len(MEMBERS) + len(WORKERS), "the claims")
    for claim in plane.call("GET", path)["items"]:
        name, spec = claim["metadata"]["name"], claim["spec"]
        volume = {"capacity": spec["resources"]["requests"], "accessModes": spec["accessModes"]}
        volume["hostPath"] = {"path": "/unused"}
        plane.call("POST", "api/v1/persistentvolumes", {"metadata": {"name": name}, "spec": volume})
        bound = {"annotations": {"pv.kubernetes.io/bind-completed": "yes"}}
        plane.call("PATCH", f"{path}/{name}", {"metadata": bound, "spec": {"volumeName": name}})


@pytest.fixture(scope="module")
def plane(tmp_path_factory):
    with control_plane(tmp_path_factory.mktemp("plane")) as plane:
        labels = {"pod-security.kubernetes.io/enforce": "restricted"}
        plane.call("POST", "api/v1/namespaces", {"metadata": {"name": "ops", "labels": labels}})
        yield plane


@pytest.fixture(scope="module")
def release(plane, tmp_path_factory):
    folder = tmp_path_factory.mktemp("pods")
    add_nodes(plane)
    plane.create(*(workload("default", name, "app:v1", 20) for name in ("web", "cart")))
    galewatch("init", folder / "dir", "--chart=ops/gw", f"--base-port={PORT}", "--reasoner-median=0.05")
    plane.kubectl(
        "apply", "--server-side", "-f-", stdin=galewatch("machine", "secrets", "-c", folder / "dir")
    )
    values = f"port={PORT},kubernetes.enabled=true,kubernetes.server=https://127.0.0.1:{plane.port}"
    plane.helm(4, "install", "gw", CHART, "-n", "ops", "--set", f"image.repository=galewatch,{values}")
    bind_claims(plane)
    options = f"--kubeconfig={plane.admin_config}", "--secure-port=0", "--leader-elect=false"
    with (
        running([plane.bin / "kube-scheduler", *options], folder / "scheduler.log"),
        running_pods(plane, "default", FLEET, every_s=1),
        pods_as_processes(plane, "ops", folder) as kubelet,
    ):
        release = Release(plane, kubelet, folder / "dir")
        release.await_ready(MEMBERS)
        for name in "inventory", "actuator":
            release.run("settings", "set", name, "kubernetes:///run/galewatch/kubeconfig")
        eventually(lambda: FLEET[-1] in release.run("inventory", "show"), "the fleet")
        yield release


@pytest.mark.parametrize("helm", [3, 4])
def test_the_api_server_accepts_the_charts_options(plane, helm):
    values = """image.repository=galewatch image.pullSecrets[0].name=registry kubernetes.enabled=true
        worker.autoscaling.maxReplicas=10 member.storageClass=fast member.nodeSelector.pool=ops
        member.tolerations[0].operator=Exists envFrom[0].secretRef.name=aws podAnnotations.team=sre
        serviceAccountAnnotations.role=archive priorityClassName=high"""
    for chosen in "image.repository=galewatch", ",".join(values.split()):
        plane.helm(helm, "lint", "--strict", CHART, "--set", chosen)
        rendered = plane.helm(helm, "template", "other", CHART, "-n", "ops", "--set", chosen)
        made = plane.kubectl(
            "create", "-n", "ops", "--dry-run=server", "--validate=strict", "-f-", stdin=rendered
        )
        assert ("horizontalpodautoscaler" in made) == ("clusterrole" in made) == ("," in chosen)


@pytest.mark.parametrize(
    ("value", "cause"), [("member.replicas=3", "replicas"), ("port=7100", "image.repository")]
)
def test_wrong_values_are_named(plane, value, cause):
    with pytest.raises(AssertionError, match=cause):
        plane.helm(4, "template", "other", CHART, "--set", value)


def test_no_zone_holds_a_majority_and_no_node_two_members(release):
    nodes = {release.kubelet.pods[name].spec["nodeName"] for name in MEMBERS}
    assert sorted(Counter(node[0] for node in nodes).values()) == [1, 2, 2]


def test_every_query_of_the_dashboard_finds_numbers(release, tmp_path):
    values = "image.repository=galewatch,podMonitor.secret=scrape"
    only = "--show-only=templates/podmonitor.yaml"
    monitor = yaml.safe_load(
        release.plane.helm(4, "template", "gw", CHART, "-n", "ops", "--set", values, only)
    )
    (endpoint,) = monitor["spec"]["podMetricsEndpoints"]
    wanted = monitor["spec"]["selector"]["matchLabels"].items()
    pods = [pod for pod in release.kubelet.pods.values() if wanted <= pod.labels.items()]
    job = {
        "job_name": pods[0].labels[monitor["spec"]["jobLabel"]],
        "scrape_interval": "2s",
        "scheme": endpoint["scheme"],
        "tls_config": {
            "ca_file": f"{release.folder}/ca.pem",
            "server_name": endpoint["tlsConfig"]["serverName"],
        },
        "authorization": {"credentials": release.run("token", "create", "scrape", "--role=read").strip()},
        "static_configs": [{"targets": [f"{pod.address}:{pod.ports[endpoint['port']]}" for pod in pods]}],
    }
    dashboard = json.loads((ROOT / "deploy/dashboard.json").read_text())
    with prometheus(tmp_path, {"scrape_configs": [job]}) as address:

        def series(query):
            """The labels of each that has had a number."""
            query = query.replace("$job", "galewatch").replace("$__rate_interval", "1m")
            span = {"query": query, "start": time.time() - 300, "end": time.time(), "step": 1}
            found = json.loads(fetch(f"http://{address}/api/v1/query_range?{urlencode(span)}"))["data"]
            return [one["metric"] for one in found["result"] if any(x != "NaN" for _, x in one["values"])]

        def series_under_traffic(query):
            """A gateway has a rate only after two requests, and each send may go to another."""
            if not (found := series(query)):
                release.send_errors(FLEET[-1], 0)
            return found

        eventually(lambda: len(series("count by (instance) (galewatch_decisions_total)")) == 5, "scrapes")
        release.sees_a_drain()
        metric, label = re.findall(r"\w+", dashboard["templating"]["list"][1]["query"])[1:]
        assert {one[label] for one in series(metric)} == {"galewatch"}
        # A histogram appears with its first value, so only a second gives it a rate.
        eventually(lambda: series('galewatch_slot_seconds_count{outcome="act"}'), "more scrapes")
        release.sees_a_drain()
        for target in (target for panel in dashboard["panels"] for target in panel["targets"]):
            for labels in eventually(partial(series_under_traffic, target["expr"]), target["expr"]):
                assert set(re.findall(r"{{(\w+)}}", target["legendFormat"])) <= set(labels), target


def test_workers_join_and_leave_by_themselves(release):
    def await_votes():
        def zones():
            busy = {name: one for name, one in release.machines().items() if one["voting"] and one["groups"]}
            return [busy[name]["machine"]["zone"] for name in WORKERS if name in busy]

        eventually(lambda: zones() == [0, 1], "the workers to vote")

    release.plane.helm(4, "upgrade", "gw", CHART, "-n", "ops", "--reuse-values", "--set", "worker.replicas=2")
    release.await_ready(WORKERS)
    await_votes()

    old = [release.kubelet.pods[name] for name in WORKERS]
    old[0].kill()
    release.kubectl("delete", "pod", "--wait=false", *WORKERS)
    release.await_ready(WORKERS, unlike=old)
    release.run("machine", "remove", WORKERS[1])  # As if its last pod's leave had come late.
    await_votes()
    release.run("stop", "--local", on=WORKERS[1])
    # On one host, a member could have taken that stop.
    assert re.search(rf'"author": ?"[^"]*{WORKERS[1]}', release.run("status", "--json"))
    release.run("resume", "--placed-by", f"the owner of {WORKERS[1]}")
    release.sees_a_drain(on=WORKERS[0])

    release.plane.helm(4, "upgrade", "gw", CHART, "-n", "ops", "--reuse-values", "--set", "worker.replicas=0")
    eventually(lambda: sorted(release.kubelet.pods) == MEMBERS, "the workers to end")
    assert sorted(release.machines()) == MEMBERS
    release.sees_a_drain()


def test_it_decides_after_each_member_restarts_at_a_new_address(release):
    old = [release.kubelet.pods[name] for name in MEMBERS]
    release.kubectl("rollout", "restart", "statefulset/gw-member")
    release.await_ready(MEMBERS, unlike=old)
    assert [pod.process.returncode for pod in old] == [0] * 5
    release.sees_a_drain()  # A cluster that took itself for a copy would have stopped.


def test_an_outage_fails_only_readiness_and_the_budget_allows_one_eviction(release):
    def evict(name):
        body = json.dumps({"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}})
        path = f"/api/v1/namespaces/ops/pods/{name}/eviction"
        return release.plane.try_kubectl("create", "--raw", path, "-f-", stdin=body)

    old = [release.kubelet.pods[name] for name in MEMBERS]
    release.kubelet.held_back = set(MEMBERS)
    eventually(lambda: evict(MEMBERS[4]).returncode == 0, "the first eviction")
    assert "disruption budget" in evict(MEMBERS[3]).stderr

    for pod in old[2:4]:
        pod.kill()
    release.kubectl("delete", "pod", "--wait=false", *MEMBERS[2:4])
    eventually(lambda: not old[0].passes("readiness"), "the loss of the quorum")
    assert old[0].passes("liveness") and old[0].passes("startup")

    # With one member still away, two disks that `fsGroup` had put in doubt would leave no quorum.
    release.kubelet.held_back = {MEMBERS[4]}
    release.await_ready(MEMBERS[:4], unlike=old[2:])
    release.sees_a_drain()
    release.kubelet.held_back = set()
    release.await_ready(MEMBERS)


def test_a_recovery_onto_empty_volumes_whose_pods_start_before_the_log_is_copied(release):
    kubelet, selector = release.kubelet, "--selector=app.kubernetes.io/instance=gw"
    folders = [kubelet.folder / f"data-{name}/galewatch" for name in MEMBERS]

    def end_pods():
        kubelet.held_back = set(MEMBERS)
        release.kubectl("delete", "pod", "--wait=false", selector)
        eventually(lambda: not kubelet.pods, "the pods to end")

    end_pods()
    galewatch("recover", release.folder, "--data", folders[0], "--yes")
    for folder in folders:
        shutil.rmtree(folder)
    secrets = galewatch("machine", "secrets", "-c", release.folder)
    release.plane.kubectl("apply", "--server-side", "-f-", stdin=secrets)
    kubelet.held_back = set()
    eventually(
        lambda: sum(pod.passes("startup") for pod in kubelet.pods.values()) == 5, "the pods to run", 300
    )
    for folder in folders:
        shutil.copytree(release.folder / "recovered", folder / "recovered")  # As `kubectl cp`.
    end_pods()
    kubelet.held_back = set()
    release.await_ready(MEMBERS)
    release.run("resume")
    release.sees_a_drain()
