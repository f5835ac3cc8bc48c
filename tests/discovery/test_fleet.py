"""What Kubernetes's objects, in whatever order they come, make of the inventory."""

import itertools
from datetime import UTC, datetime

import msgspec
import pytest

from galewatch.actuators.kubernetes.rollback import LAST_ROLLBACK_LABEL, rollback_label
from galewatch.discovery.guard import LossGuard
from galewatch.discovery.kubernetes.fleet import REINSTALLED_WITHIN_S, KubernetesFleet
from galewatch.discovery.kubernetes.labels import LabelKeys
from galewatch.discovery.kubernetes.objects import Node, Object, PodObject, RevisionObject, WorkloadObject
from galewatch.discovery.kubernetes.pods import SUCCESSOR_WAIT_S
from galewatch.discovery.source import Deploy
from galewatch.discovery.table import InventoryTable
from galewatch.policy.inventory import Instance, Patch, Rollout, Update, parse_inventory, parse_patch
from tests.kubelet import workload

SHAPES = {
    "Node": Node,
    "Namespace": Object,
    "Pod": PodObject,
    "Deployment": WorkloadObject,
    "StatefulSet": WorkloadObject,
}
WEB = "shop/web"
START = 1000.0


def stamp(time):
    return datetime.fromtimestamp(time, UTC)


def ready(truth):
    return {"conditions": [{"type": "Ready", "status": str(truth)}]}


def template(image, labels=None, annotations=None, first=(), **container):
    found = workload("shop", "web", image, 1)["spec"]["template"]
    found["metadata"] = {"labels": {"app": "web"} | (labels or {}), "annotations": annotations or {}}
    found["spec"]["containers"] = [*first, found["spec"]["containers"][0] | container]
    return found


class Scene:
    """`shop/web` has pods a, b and c of revision 1, each on the node of its name."""

    def __init__(self, first=None, kind="Deployment"):
        self.kind, self.now, self.logged = kind, START, InventoryTable()
        self.fleet, self.objects, self.revisions = KubernetesFleet(LabelKeys()), {}, itertools.count(1)
        self.spec, self.metadata, self.status = {"replicas": 3}, {}, {}
        self.put("Namespace", {"metadata": {"name": "shop"}})
        for name in "abcdef":
            self.node(name)
        self.deploy(first or template("web:v1"))
        for name in "abc":
            self.pod(name, 1)
        self.find()

    def put(self, kind, body, is_news=True):
        found = msgspec.json.decode(msgspec.json.encode(body), type=SHAPES.get(kind, RevisionObject))
        self.objects[kind, found.key] = body
        self.fleet.put(kind, found, self.now, is_news)

    def remove(self, kind, key):
        del self.objects[kind, key]
        self.fleet.remove(kind, key)

    def fail_over(self):
        self.fleet = KubernetesFleet(LabelKeys())
        for (kind, _), body in reversed(list(self.objects.items())):
            self.put(kind, body, is_news=False)

    def node(self, name, is_ready=True, address="", **metadata):
        status = ready(is_ready) | {"addresses": [{"address": address}]}
        self.put("Node", {"metadata": {"name": name, **metadata}, "status": status})

    def edit(self, **spec):
        self.spec |= spec
        self.put(
            self.kind,
            {
                "metadata": {"name": "web", "namespace": "shop"} | self.metadata,
                "spec": self.spec,
                "status": self.status,
            },
        )

    def deploy(self, new):
        """As a person, and then the controller, would."""
        fields = {"f:spec": {"f:template": {"f:spec": {}}}}
        self.metadata["managedFields"] = [{"time": stamp(int(self.now)), "fieldsV1": fields}]
        self.edit(template=new)
        number = next(self.revisions)
        owner = {"kind": self.kind, "name": "web", "controller": True}
        metadata = {"name": f"web-{number}", "namespace": "shop", "ownerReferences": [owner]}
        if self.kind == "StatefulSet":
            data = {"spec": {"template": new | {"$patch": "replace"}}}
            self.put("ControllerRevision", {"metadata": metadata, "revision": number, "data": data})
        elif not self.spec.get("paused"):
            metadata["annotations"] = {"deployment.kubernetes.io/revision": str(number)}
            labels = new["metadata"]["labels"] | {"pod-template-hash": str(number)}
            hashed = new | {"metadata": new["metadata"] | {"labels": labels}}
            self.put("ReplicaSet", {"metadata": metadata, "spec": {"template": hashed}})

    def pod(self, name, revision, is_ready=True, node=None, ip="", pulled="", **metadata):
        labels = {"pod-template-hash": str(revision), "controller-revision-hash": f"web-{revision}"}
        kind, owner = ("ReplicaSet", f"web-{revision}") if self.kind == "Deployment" else (self.kind, "web")
        metadata |= {"name": name, "namespace": "shop", "labels": labels}
        metadata["ownerReferences"] = [{"kind": kind, "name": owner, "controller": True}]
        spec = {"nodeName": node or name, "containers": [{"ports": [{"containerPort": 8080}]}]}
        containers = [{"name": "app", "imageID": pulled and f"mirror-{name}.test/web@sha256:{pulled}"}]
        status = ready(is_ready) | {"podIP": ip, "containerStatuses": containers}
        self.put("Pod", {"metadata": metadata, "spec": spec, "status": status})

    def delete(self, name):
        self.remove("Pod", f"shop/{name}")

    def find(self, after_s=0.0):
        """Logs what has changed, as a follower would, and returns the deploy if there was one."""
        self.now += after_s
        found = self.fleet.find(self.logged, self.now)
        self.patch = parse_patch(msgspec.json.encode(self.logged.patch_to(found.fleet, found.changed)))
        self.logged.apply(self.patch)
        assert self.logged.patch_to(found.fleet) == Patch()
        parse_inventory(msgspec.json.encode(self.logged.inventory()))
        return found.deploys.get(WEB)

    def service(self, after_s=0.0):
        self.find(after_s)
        return self.logged.services[WEB]

    def running(self):
        self.find()
        return {one.id[5:]: one.version for one in self.logged.instances[WEB].values()}


@pytest.fixture
def scene():
    return Scene()


@pytest.fixture(params=["Deployment", "StatefulSet"])
def either(request):
    return Scene(kind=request.param)


# Instances


def test_each_pod_is_an_instance_with_its_own_version_readiness_and_end(either):
    either.deploy(template("web:v2"))
    either.pod("d", 2, is_ready=False, node="b", ip="fd00::7")
    either.pod("a", 1, deletionTimestamp="2027-01-01T00:00:00Z")

    assert either.running() == {"b": "v1", "c": "v1", "d": "v2"}
    assert either.logged.instances[WEB]["shop/d"] == Instance("shop/d", "b", "v2", False, ("[fd00::7]:8080",))


def test_one_pods_change_logs_that_pod_alone(scene):
    scene.pod("b", 1, is_ready=False)
    scene.edit(replicas=2)
    scene.delete("c")
    scene.find()
    assert scene.patch == Patch(updates=[Update(WEB, (Instance("shop/b", "b", "v1", False),), ("shop/c",))])


def listed(scene, after_s=0.0):
    """Capitals are ready."""
    scene.find(after_s)
    return "".join(
        sorted(
            one.id[5:].upper() if one.ready else one.id[5:] for one in scene.logged.instances[WEB].values()
        )
    )


def test_each_pod_that_ends_is_unready_at_once_and_leaves_as_its_successor_joins(scene):
    scene.delete("b")
    assert listed(scene) == "ACb"
    scene.delete("a")
    assert listed(scene, 1) == "Cab"
    scene.pod("d", 1)
    assert listed(scene, 1) == "CDa"
    scene.pod("e", 1)
    assert listed(scene, 1) == "CDE"


def test_a_pod_that_gets_no_successor_does_not_wait_for_ever(scene):
    scene.delete("a")
    assert [listed(scene, after_s) for after_s in (0, SUCCESSOR_WAIT_S - 1, 1)] == ["BCa", "BCa", "BC"]


def test_a_statefulsets_pod_is_its_own_successor():
    scene = Scene(kind="StatefulSet")
    scene.delete("a")
    scene.delete("b")
    assert listed(scene) == "Cab"
    scene.pod("b", 1, node="f")
    assert listed(scene) == "BCa"


def test_an_update_that_changes_nothing_logs_nothing(scene):
    scene.pod("a", 1, resourceVersion="9")
    scene.node("a")
    scene.edit()
    scene.find()
    assert scene.patch == Patch()


def test_a_pod_may_be_heard_of_before_its_node_and_its_revision(scene):
    scene.pod("z", 2)
    assert "z" not in scene.running()
    scene.node("z")
    assert scene.running()["z"] is None
    scene.deploy(template("web:v2"))
    assert scene.running()["z"] == "v2"


def test_a_deleted_node_takes_its_instances_and_a_deleted_workload_its_service(scene):
    scene.remove("Node", "a")
    assert (sorted(scene.running()), scene.patch.remove.hosts) == (["b", "c"], ["a"])
    scene.remove("Deployment", WEB)
    scene.find()
    assert scene.logged.services == {}


def test_a_statefulset_yields_its_name_to_a_deployment(scene):
    scene.put("StatefulSet", workload("shop", "web", "web:v9", 1, "StatefulSet"))
    assert scene.service().version == "v1"
    scene.remove("Deployment", WEB)
    assert (scene.service().version, scene.running()) == ("v9", {})


@pytest.mark.parametrize(
    "data", [7, {"spec": {"template": {}}}, {"spec": {"template": {"spec": {"containers": [1]}}}}]
)
def test_a_revision_that_holds_no_template_is_passed_over(data):
    scene = Scene(kind="StatefulSet")
    scene.put("ControllerRevision", scene.objects["ControllerRevision", "shop/web-1"] | {"data": data})
    assert scene.running() == dict.fromkeys("abc")


@pytest.mark.parametrize(
    ("replicas", "status", "held"),
    [(3, {}, "3 of 3 instances"), (0, {}, None), (3, {"observedGeneration": 2}, None)],
)
def test_a_list_without_pods_is_doubted_unless_their_workload_says_that_it_has_none(
    scene, replicas, status, held
):
    for pod in "abc":
        scene.delete(pod)
    scene.status = status
    scene.edit(replicas=replicas)
    scene.fail_over()

    guard = LossGuard()
    guard.admit(scene.fleet.find(scene.logged, scene.now).fleet, scene.logged, (), scene.now)
    assert guard.held == held


# Hosts and protection


def test_a_node_that_is_not_ready_yields_its_address_to_one_that_is(scene):
    def hosts():
        scene.find()
        return [(scene.logged.hosts[name].ready, scene.logged.hosts[name].aliases) for name in "ab"]

    scene.node("a", address="10.0.0.1")
    scene.node("b", address="10.0.0.1")
    assert hosts() == [(True, ()), (True, ())]
    scene.node("a", "Unknown", "10.0.0.1")
    assert hosts() == [(False, ()), (True, ("10.0.0.1",))]


def test_the_control_plane_the_system_and_whatever_says_so_are_protected(scene):
    def says(word):
        return {"galewatch.io/protected": word}

    control_plane = {"node-role.kubernetes.io/control-plane": ""}
    scene.node("a", labels=control_plane)
    scene.node("b", labels=says("true"))
    scene.node("c", labels=control_plane | says("false"))
    for name, labels in ("kube-system", {}), ("bank", says("")):
        scene.put("Namespace", {"metadata": {"name": name, "labels": labels}})
        scene.put("Deployment", workload(name, "app", "app:v1", 1))
    scene.put("Deployment", workload("shop", "till", "till:v1", 1, labels=says("true")))
    scene.deploy(template("web:v1", says("true")))
    scene.find()

    found = scene.logged.inventory()
    protected = {one.id for one in (*found.hosts, *found.tenants, *found.services) if one.protected}
    assert protected == {"a", "b", "kube-system", "kube-system/app", "bank", "bank/app", "shop/till", WEB}


# Versions

FIXED = {"app.kubernetes.io/version": "1.16.0"}
PROXY = [{"name": "proxy", "image": "proxy:2.1"}]


@pytest.mark.parametrize("kind", ["Deployment", "StatefulSet"])
@pytest.mark.parametrize(
    ("old", "new", "name"),
    [
        (template("web:v1", FIXED), template("web:v2", FIXED), "1.16.0"),
        (template("web:main@sha256:aa"), template("web:main@sha256:bb"), "main"),
        (template("web:v1", first=PROXY), template("web:v2", first=PROXY), "2.1"),
        (template("web:v1"), template("web:v1", env=[{"name": "POOL", "value": "0"}]), "v1"),
        (template("web:v1"), template("web:v1", annotations={"checksum/config": "7"}), "v1"),
        (template("web:v1", {"version": "stable"}), template("web:v1", {"version": "canary"}), "v1"),
    ],
)
def test_any_change_of_the_template_is_a_deploy_with_a_name_of_its_own(kind, old, new, name):
    scene = Scene(old, kind)
    assert scene.service().version == name
    scene.now += 50
    scene.deploy(new)
    scene.pod("d", 2)

    version, ts = scene.find()
    assert version.startswith(f"{name}+") and ts == START + 50
    assert scene.running() == {"a": name, "b": name, "c": name, "d": version}


def test_a_restart_is_no_deploy_and_its_pods_keep_the_version(either):
    either.deploy(template("web:v1", annotations={"kubectl.kubernetes.io/restartedAt": "now"}))
    either.pod("d", 2)
    assert (either.find(), set(either.running().values())) == (None, {"v1"})


def test_names_outlive_a_failover_and_the_pruning_of_the_first_revision():
    scene, names = Scene(template("web:v1", FIXED)), []
    for image in "web:v2", "web:v3":
        scene.deploy(template(image, FIXED))
        names.append(scene.find(10).version)
    for pod, revision in zip("abc", (2, 3, 3), strict=True):
        scene.pod(pod, revision)
    scene.remove("ReplicaSet", "shop/web-1")
    assert scene.running() == {"a": names[0], "b": names[1], "c": names[1]}

    scene.fail_over()
    assert (scene.find(), scene.patch) == (None, Patch())
    scene.deploy(template("web:v1", FIXED))
    assert scene.find(10).version == "1.16.0"


def test_the_version_that_0_5_0_logged_keeps_its_name_although_older_templates_share_it():
    scene = Scene(template("web:v1", FIXED))
    scene.deploy(template("web:v2", FIXED))
    scene.pod("c", 2)
    scene.logged = InventoryTable(scene.logged.inventory())
    scene.logged.instances.clear()
    scene.logged.services[WEB] = msgspec.structs.replace(
        scene.logged.services[WEB], hosts=tuple("abc"), instances=None, templates={}
    )
    scene.fail_over()

    assert (scene.find(), scene.service().version) == (None, "1.16.0")
    assert scene.running()["c"] == "1.16.0" != scene.running()["a"]


def test_a_deploy_that_nobody_watched_is_dated_by_the_server_and_makes_no_progress_when_found(either):
    either.now += 100.5
    either.deploy(template("web:v2"))
    for pod in "abc":
        either.pod(pod, 2)
    either.now += 5000
    either.fail_over()

    assert either.find() == Deploy("v2", START + 100)
    assert either.service().rollout == Rollout(START + 100, complete=True)


def test_the_agents_rollback_is_no_deploy_but_the_next_change_is(either):
    either.deploy(template("web:v2"))
    either.find()
    either.metadata["labels"] = {LAST_ROLLBACK_LABEL: rollback_label("v2", "v1", 2)}
    either.deploy(template("web:v1"))
    assert (either.find(5), either.service().version, either.service().rollout) == (None, "v1", None)

    either.deploy(template("web:v2"))
    assert either.find() == Deploy("v2", START + 5)


def test_a_paused_deployment_is_deployed_when_it_is_resumed(scene):
    scene.edit(paused=True)
    scene.deploy(template("web:v2", env=[]))
    assert (scene.find(), scene.service().version) == (None, "v1")
    scene.deploy(template("web:v2"))
    scene.now = 9000
    scene.edit(paused=False)
    assert scene.find() == Deploy("v2", 9000)


def test_a_canary_that_is_paused_at_once_is_a_deploy(scene):
    scene.deploy(template("web:v2"))
    scene.edit(paused=True)
    assert scene.find().version == "v2"


# Progress


def begun(scene):
    """One pod of three is replaced, ten seconds in."""
    scene.deploy(template("web:v2"))
    scene.find()
    scene.pod("d", 2)
    scene.delete("a")
    assert scene.service(10).rollout == Rollout(START + 10)
    return scene


def test_a_rollout_progresses_until_it_first_completes(either):
    scene = begun(either)
    scene.fail_over()
    scene.find()
    for old, new in "be", "cf":
        scene.delete(old)
        scene.find(100)
        scene.pod(new, 2)
        assert scene.service(100).rollout == Rollout(scene.now, complete=new == "f")
    done = scene.service().rollout
    for is_ready in False, True:
        scene.pod("f", 2, is_ready)
        assert scene.service(1000).rollout == done


def test_scaling_and_restarts_are_not_progress(scene):
    steps = [
        lambda: scene.edit(replicas=6),
        lambda: (scene.pod("e", 2), scene.pod("f", 1), scene.pod("a", 1)),
        lambda: scene.edit(replicas=3),
        lambda: (scene.delete("e"), scene.delete("f"), scene.delete("a")),
        lambda: scene.edit(replicas=4),
        lambda: scene.pod("e", 2),
        lambda: scene.pod("d", 2, is_ready=False),
        lambda: scene.pod("d", 2),
    ]
    scene.status = {"conditions": [{"type": "Progressing", "reason": "ReplicaSetUpdated"}]}
    begun(scene)
    for step in steps:
        step()
        assert scene.service(100).rollout.progress == START + 10
    assert scene.service().rollout.stalled  # Although each step renewed Kubernetes's own deadline.


def test_a_paused_rollout_is_left_to_a_person_and_resuming_is_progress(scene):
    begun(scene).edit(paused=True)
    assert scene.service(5000).protected and not scene.service().rollout.stalled
    scene.edit(paused=False)
    assert not scene.service().protected
    assert (scene.find(), scene.service().rollout) == (None, Rollout(scene.now))


@pytest.mark.parametrize(("stalled_at", "is_stalled"), [(START + 600, True), (START - 1, False)])
def test_a_deployment_has_stalled_if_it_says_so_of_this_deploy(scene, stalled_at, is_stalled):
    scene.deploy(template("web:v2"))
    scene.find()
    scene.status = {
        "conditions": [
            {"type": "Progressing", "reason": "ProgressDeadlineExceeded", "lastUpdateTime": stamp(stalled_at)}
        ]
    }
    scene.edit()
    assert scene.service(600).rollout.stalled == is_stalled


@pytest.mark.parametrize(("partition", "is_stalled"), [(0, True), (2, False)])
def test_a_statefulset_stalls_by_the_clock_unless_its_partition_holds_it(partition, is_stalled):
    scene = begun(Scene(kind="StatefulSet"))
    scene.edit(updateStrategy={"rollingUpdate": {"partition": partition}})
    assert [scene.service(after_s).rollout.stalled for after_s in (599, 2)] == [False, is_stalled]


def test_a_deployment_that_kubernetes_takes_for_complete_stalls_by_the_clock(scene):
    scene.status = {"conditions": [{"type": "Progressing", "reason": "NewReplicaSetAvailable"}]}
    scene.spec["progressDeadlineSeconds"] = 40
    scene.deploy(template("web:v2"))
    assert [scene.service(after_s).rollout.stalled for after_s in (0, 39, 2)] == [False, False, True]


@pytest.mark.parametrize(("away_s", "versions"), [(1, ["", "v2"]), (REINSTALLED_WITHIN_S + 1, ["v2", "v2"])])
def test_a_workload_that_is_deleted_and_soon_back_is_a_deploy_with_nothing_to_go_back_to(
    scene, away_s, versions
):
    scene.remove("Deployment", WEB)
    scene.find()
    scene.now += away_s
    scene.deploy(template("web:v2"))

    assert [scene.service(after_s).version for after_s in (0, 1)] == versions
    assert (scene.service().rollout is None) == (versions[0] == "v2")
