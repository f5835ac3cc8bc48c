"""What Kubernetes's objects, in whatever order they come, make of the inventory."""

from datetime import UTC, datetime

import msgspec
import pytest

from galewatch.discovery.guard import Guard
from galewatch.discovery.kubernetes.fleet import Fleet
from galewatch.discovery.kubernetes.labels import LabelKeys
from galewatch.discovery.kubernetes.objects import Node, Object, Pod, Workload
from galewatch.discovery.kubernetes.succession import WAIT_S
from galewatch.discovery.source import NOTHING, Deploy
from galewatch.ingest.subjects import Directory, Subjects
from galewatch.policy.inventory import parse_inventory
from galewatch.policy.schema import Labels
from tests.discovery.scene import workload


class Scene:
    """`shop/web` has three replicas, on a, b and c, and was listed a while ago."""

    def __init__(self):
        self.fleet, self.guard, self.logged, self.now = Fleet(LabelKeys()), Guard(), NOTHING, 1000.0
        self.put("Namespace", Object, {"metadata": {"name": "shop"}})
        for name in "abcdef":
            self.node(name)
        self.deploy("v1")
        for name in "abc":
            self.pod(name)
        self.hosts()
        self.hosts(after_s=WAIT_S)

    def put(self, kind, shape, body):
        self.fleet.put(kind, msgspec.json.decode(msgspec.json.encode(body), type=shape), self.now)

    def node(self, name):
        self.put("Node", Node, {"metadata": {"name": name}})

    def deploy(self, version, replicas=3, edits=(("kubectl", 500),), kind="Deployment", **spec):
        containers = {'k:{"name":"app"}': {"f:image": {}}}
        fields = {"f:spec": {"f:template": {"f:spec": {"f:containers": containers}}}}
        managed = [
            {"manager": by, "time": datetime.fromtimestamp(at, UTC), "fieldsV1": fields} for by, at in edits
        ]
        body = workload("shop", "web", f"web:{version}", replicas, managedFields=managed)
        body["spec"] |= spec
        self.put(kind, Workload, body)

    def pod(self, node, ip="", **metadata):
        metadata |= {"name": f"web-77-{node}", "namespace": "shop", "labels": {"pod-template-hash": "77"}}
        metadata["ownerReferences"] = [{"kind": "ReplicaSet", "name": "web-77", "controller": True}]
        spec = {"nodeName": node, "containers": [{"name": "app", "ports": [{"containerPort": 8080}]}]}
        self.put("Pod", Pod, {"metadata": metadata, "spec": spec, "status": {"podIP": ip}})

    def delete(self, node):
        self.fleet.remove("Pod", f"shop/web-77-{node}")

    def find(self, after_s=0.0):
        self.now += after_s
        found = self.fleet.find(self.logged, self.now)
        self.logged = parse_inventory(msgspec.json.encode(self.guard.admit(found, self.logged, self.now)))
        return found

    def hosts(self, after_s=0.0):
        self.find(after_s)
        return "".join(self.logged.services[0].hosts)


@pytest.fixture
def scene():
    return Scene()


def test_a_pod_that_ends_leaves_with_the_joining_of_its_successor(scene):
    scene.pod("a", deletionTimestamp="2027-01-01T00:00:00Z")
    assert scene.hosts() == "abc"
    assert scene.logged.services[0].aliases["shop/web-77-a"] == "a"
    scene.pod("d")
    assert scene.hosts(after_s=5) == "bcd"


def test_a_pod_that_waits_for_its_successor_is_marked_as_gone_at_once(scene):
    scene.delete("a")
    scene.delete("b")
    assert (scene.hosts(), scene.logged.services[0].gone) == ("abc", ("a", "b"))
    scene.pod("d")
    assert (scene.hosts(), scene.logged.services[0].gone) == ("bcd", ("b",))
    scene.pod("b")
    assert (scene.hosts(), scene.logged.services[0].gone) == ("bcd", ())


def test_a_loss_that_is_held_back_is_marked_as_gone_and_hides_no_new_host(scene):
    scene.deploy("v1", replicas=6)
    for node in "def":
        scene.pod(node)
    assert scene.hosts() == "abcdef"
    for node in "abcdef":
        scene.delete(node)
    scene.deploy("v1", replicas=1)
    scene.node("g")
    scene.pod("g")
    scene.fleet.note_listing()
    assert (scene.hosts(), scene.logged.services[0].gone) == ("abcdeg", tuple("abcde"))
    assert scene.guard.held == "5 of 6 instances"


def test_a_surge_pod_joins_with_the_leaving_of_the_one_it_replaces(scene):
    scene.pod("d")
    assert scene.hosts() == "abc"
    scene.delete("b")
    assert scene.hosts(after_s=5) == "acd"


def test_two_leavers_each_get_a_successor(scene):
    scene.delete("a")
    scene.delete("b")
    scene.pod("d")
    assert scene.hosts() == "bcd"
    scene.pod("e")
    assert scene.hosts() == "cde"


@pytest.mark.parametrize(
    ("change", "then"), [(lambda s: s.delete("a"), "bc"), (lambda s: s.pod("d"), "abcd")]
)
def test_nothing_waits_for_ever(scene, change, then):
    change(scene)
    assert scene.hosts() == scene.hosts(after_s=WAIT_S - 1) == "abc"
    assert scene.hosts(after_s=1) == then


def test_scaling_does_not_wait(scene):
    scene.deploy("v1", replicas=5)
    scene.pod("d")
    assert scene.hosts() == "abcd"
    scene.deploy("v1", replicas=2)
    scene.delete("a")
    assert scene.hosts() == "bcd"


def test_a_deleted_node_stays_until_its_instance_has_a_successor(scene):
    scene.fleet.remove("Node", "a")
    assert scene.hosts() == "abc"
    scene.pod("d")
    assert scene.hosts() == "bcd"
    assert "a" not in [host.id for host in scene.logged.hosts]


def test_a_pod_may_be_heard_of_before_its_node(scene):
    scene.deploy("v1", replicas=4)
    scene.pod("z")
    assert scene.hosts() == "abc"
    scene.node("z")
    assert scene.hosts() == "abcz"


@pytest.mark.parametrize("labels", [{"namespace": "shop", "pod": "web-77-b"}, {"instance": "[fd00::7]:8080"}])
def test_a_pods_telemetry_finds_its_instance(scene, labels):
    scene.pod("b", ip="fd00::7")
    directory = Directory()
    directory.update({}, {service.id: service.aliases for service in scene.find().inventory.services})
    assert Subjects(Labels(), directory).take("instance", labels) == ("shop/web", "b", None)


def test_an_update_that_changes_nothing_finds_nothing_new(scene):
    found = scene.find()
    scene.pod("a", resourceVersion="9")
    scene.node("a")
    scene.deploy("v1")
    assert scene.find() is found


def test_a_list_without_pods_is_held_back_even_after_they_have_waited(scene):
    for node in "abc":
        scene.delete(node)
    scene.fleet.note_listing()
    assert [scene.hosts(after_s) for after_s in (0, WAIT_S / 2, WAIT_S, WAIT_S)] == ["abc"] * 4
    assert scene.guard.held == "3 of 3 instances"


def test_a_deletion_that_is_watched_is_believed(scene):
    scene.fleet.remove("Deployment", "shop/web")
    scene.find()
    assert (scene.logged.services, scene.guard.held) == ([], None)


@pytest.mark.parametrize(
    ("edits", "deploy"),
    [
        ([("kubectl-set", 900)], Deploy("v2", 900)),
        ([("argocd", 950), ("kubectl-set", 900)], Deploy("v2", 900)),
        ([], Deploy("v2", 1000 + WAIT_S)),
        ([("galewatch", 900)], None),
    ],
)
def test_a_deploy_is_dated_by_whoever_first_set_its_version(scene, edits, deploy):
    scene.deploy("v2", edits=edits)
    assert scene.find().deploys.get("shop/web") == deploy
    assert scene.logged.services[0].version == "v2"


def test_a_paused_deployment_is_deployed_when_it_is_resumed(scene):
    scene.deploy("v2", paused=True)
    assert (scene.find().deploys, scene.logged.services[0].version) == ({}, "v1")
    scene.now = 9000
    scene.deploy("v2")
    scene.deploy("v2")
    assert scene.find().deploys == {"shop/web": Deploy("v2", 9000)}


def test_a_statefulset_yields_its_name_to_a_deployment_and_is_never_a_deploy(scene):
    scene.deploy("v9", kind="StatefulSet")
    assert scene.find().inventory.services[0].version == "v1"
    scene.fleet.remove("Deployment", "shop/web")
    assert (scene.find().deploys, scene.logged.services[0].version) == ({}, "v9")
