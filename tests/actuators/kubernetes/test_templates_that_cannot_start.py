"""No serving pod is given up for a template that names something which is gone."""

import json

import pytest

from galewatch.actuators.base import Outcome
from galewatch.actuators.kubernetes.references import PLAIN_CONTAINER_FIELDS, PLAIN_POD_FIELDS
from tests.actuators.kubernetes.scene import action, mark_ready, pods, reply, roll_back
from tests.kubelet import images_of, workload
from tests.kubernetes import AGENT, RBAC
from tests.programs import eventually

CLAIM = {"accessModes": ["ReadWriteOnce"], "resources": {"requests": {"storage": "1Gi"}}}
NEEDS = {
    "ConfigMap": ({"volumes": [{"name": "v", "configMap": {"name": "old"}}]}, {}),
    "Secret": (
        {"volumes": [{"name": "v", "secret": {"secretName": "old", "items": [{"key": "k", "path": "k"}]}}]},
        {"stringData": {"k": "hunter2"}},
    ),
    "PersistentVolumeClaim": (
        {"volumes": [{"name": "v", "persistentVolumeClaim": {"claimName": "old"}}]},
        {"spec": CLAIM},
    ),
    "ServiceAccount": ({"serviceAccountName": "old"}, {}),
    "PriorityClass": ({"priorityClassName": "old"}, {"apiVersion": "scheduling.k8s.io/v1", "value": 1}),
    "RuntimeClass": ({"runtimeClassName": "old"}, {"apiVersion": "node.k8s.io/v1", "handler": "runsc"}),
}
"""By kind: what a pod's spec says to need one, and the rest of such an object."""
DEVICES = {"devices": {"requests": [{"name": "gpu", "exactly": {"deviceClassName": "gpu"}}]}}
SCRATCH = {"volumeClaimTemplate": {"spec": CLAIM | {"storageClassName": "old"}}}
MORE_NEEDS = {
    "ResourceClaimTemplate": (
        {"resourceClaims": [{"name": "gpu", "resourceClaimTemplateName": "old"}]},
        {"apiVersion": "resource.k8s.io/v1", "spec": {"spec": DEVICES}},
    ),
    "ResourceClaim": (
        {"resourceClaims": [{"name": "gpu", "resourceClaimName": "old"}]},
        {"apiVersion": "resource.k8s.io/v1", "spec": DEVICES},
    ),
    "Secret": ({"volumes": [{"name": "v", "azureFile": {"secretName": "old", "shareName": "files"}}]}, {}),
    "StorageClass": (
        {"volumes": [{"name": "v", "ephemeral": SCRATCH}]},
        {"apiVersion": "storage.k8s.io/v1", "provisioner": "example.com/disks"},
    ),
}
OLD_SECRET = NEEDS["Secret"][0]
KINDS = "Deployment", "StatefulSet"


def may_read_secrets(plane, namespace):
    return (
        plane.try_kubectl("auth", "can-i", "get", "secrets", "-n", namespace, "--as", AGENT).returncode == 0
    )


def let_read_secrets(plane, namespace):
    plane.kubectl("apply", "-n", namespace, "-f", RBAC.with_name("read-secrets.yaml"))
    eventually(lambda: may_read_secrets(plane, namespace), "the right")


def serve(plane, namespace, version):
    """Waits for a pod of that version, and makes it ready."""

    def names():
        found = plane.get("pods", "-n", namespace)["items"]
        return [pod["metadata"]["name"] for pod in found if images_of(pod) == f"web:{version}"]

    mark_ready(plane, namespace, eventually(names, "a pod")[0])


def replace_v1(plane, namespace, kind, old, new):
    """The one pod of v1 is stopped for one of v2, which is not yet ready."""
    deploy(plane, namespace, kind, "v1", old)
    serve(plane, namespace, "v1")
    before = {pod["uid"] for pod in pods(plane, namespace).values()}
    deploy(plane, namespace, kind, "v2", new)
    eventually(lambda: {pod["uid"] for pod in pods(plane, namespace).values()} - before, "a pod of v2")


def deploy(plane, namespace, kind, version, pod, mounts=True):
    def revisions():
        return len(plane.get("replicasets,controllerrevisions", "-n", namespace)["items"])

    manifest, before = workload(namespace, "web", f"web:{version}", 1, kind), revisions()
    spec = manifest["spec"]["template"]["spec"]
    spec |= pod
    if mounts:
        spec["containers"][0]["volumeMounts"] = [
            {"name": volume["name"], "mountPath": f"/{volume['name']}"} for volume in pod.get("volumes", ())
        ]
    if kind == "Deployment":
        manifest["spec"]["strategy"] = {"rollingUpdate": {"maxSurge": 0, "maxUnavailable": 1}}
    plane.kubectl("replace" if before else "create", "--filename=-", stdin=json.dumps(manifest))
    eventually(lambda: revisions() > before, "a revision")


@pytest.mark.parametrize(
    ("kind", "needed", "need"),
    [(KINDS[turn % 2], *each) for turn, each in enumerate([*NEEDS.items(), *MORE_NEEDS.items()])],
)
def test_3015_a_rollback_is_refused_until_what_its_template_needs_is_back(plane, name, kind, needed, need):
    pod, rest = need
    let_read_secrets(plane, name)
    deploy(plane, name, kind, "v1", pod)
    deploy(plane, name, kind, "v2", {})
    refusal = reply(plane, "execute", roll_back(name, "v2", "v1"))
    assert refusal.outcome == Outcome.REFUSED and f"the {needed} old" in refusal.note
    assert images_of(plane.get(kind, "web", "-n", name)["spec"]["template"]) == "web:v2"

    plane.create({"apiVersion": "v1", "kind": needed, "metadata": {"name": "old", "namespace": name}} | rest)
    assert reply(plane, "execute", roll_back(name, "v2", "v1")).outcome == Outcome.RUNNING


def test_3015_a_restart_is_refused_if_a_key_has_gone_from_its_secret(plane, name):
    plane.kubectl("create", "secret", "generic", "old", "-n", name, "--from-literal=other=hunter2")
    let_read_secrets(plane, name)
    deploy(plane, name, "Deployment", "v1", OLD_SECRET)
    refusal = reply(plane, "execute", action("restart", f"{name}/web"))
    assert refusal.outcome == Outcome.REFUSED and "the key k of the Secret old" in refusal.note


@pytest.mark.parametrize("kind", KINDS)
def test_3160_no_secret_may_be_read_and_a_refusal_names_the_right_that_settles_it(plane, name, kind):
    plane.kubectl("create", "secret", "generic", "old", "-n", name, "--from-literal=k=hunter2")
    assert not may_read_secrets(plane, name)
    replace_v1(plane, name, kind, OLD_SECRET, {})
    serve(plane, name, "v2")
    refusal = reply(plane, "execute", roll_back(name, "v2", "v1"))
    assert refusal.outcome == Outcome.REFUSED
    assert "the Secret old" in refusal.note and "read-secrets.yaml" in refusal.note

    let_read_secrets(plane, name)
    assert not may_read_secrets(plane, "default")
    assert reply(plane, "execute", roll_back(name, "v2", "v1")).outcome == Outcome.RUNNING


@pytest.mark.parametrize("kind", KINDS)
def test_3161_a_rollback_that_stops_no_serving_pod_needs_no_right(plane, name, kind):
    replace_v1(plane, name, kind, OLD_SECRET, {})
    assert reply(plane, "execute", roll_back(name, "v2", "v1")).outcome == Outcome.RUNNING


def test_3161_the_old_versions_own_pods_are_not_stopped_by_its_rollback(plane, name):
    deploy(plane, name, "Deployment", "v1", OLD_SECRET)
    plane.kubectl("scale", "deployment/web", "-n", name, "--replicas=2")
    eventually(lambda: len(pods(plane, name)) == 2, "two pods")
    for pod in pods(plane, name):
        mark_ready(plane, name, pod)
    eventually(
        lambda: plane.get("deployment/web", "-n", name)["status"].get("availableReplicas") == 2, "both"
    )
    spec = {"volumes": None, "containers": [{"name": "app", "image": "web:v2"}]}
    plane.call(
        "PATCH", f"apis/apps/v1/namespaces/{name}/deployments/web", {"spec": {"template": {"spec": spec}}}
    )
    eventually(
        lambda: sorted(map(images_of, plane.get("pods", "-n", name)["items"])) == ["web:v1", "web:v2"],
        "the rollout to stall",
    )
    assert reply(plane, "execute", roll_back(name, "v2", "v1")).outcome == Outcome.RUNNING


def test_3161_a_secret_is_there_if_the_bad_version_needs_one_of_its_keys(plane, name):
    replace_v1(
        plane, name, "Deployment", {"volumes": [{"name": "v", "secret": {"secretName": "old"}}]}, OLD_SECRET
    )
    serve(plane, name, "v2")
    assert reply(plane, "execute", roll_back(name, "v2", "v1")).outcome == Outcome.RUNNING


def test_3162_no_serving_pod_is_stopped_for_a_template_whose_pull_secret_is_gone(plane, name):
    let_read_secrets(plane, name)
    replace_v1(plane, name, "Deployment", {"imagePullSecrets": [{"name": "old"}]}, {})
    serve(plane, name, "v2")
    refusal = reply(plane, "execute", roll_back(name, "v2", "v1"))
    assert refusal.outcome == Outcome.REFUSED and "the Secret old" in refusal.note

    plane.kubectl("create", "secret", "generic", "old", "-n", name)
    assert reply(plane, "execute", roll_back(name, "v2", "v1")).outcome == Outcome.RUNNING


@pytest.mark.parametrize(
    ("source", "words"),
    [
        ({"nfs": {"server": "old.example", "path": "/"}}, "whatever its nfs refers to"),
        (
            {"csi": {"driver": "secrets-store.csi.k8s.io", "volumeAttributes": {"secretProviderClass": "a"}}},
            "the SecretProviderClass a, which may",  # This cluster does not serve the kind.
        ),
    ],
)
def test_5080_no_serving_pod_is_stopped_for_what_cannot_be_looked_up(plane, name, source, words):
    replace_v1(plane, name, "Deployment", {"volumes": [{"name": "v"} | source]}, {})
    serve(plane, name, "v2")
    refusal = reply(plane, "execute", roll_back(name, "v2", "v1"))
    assert refusal.outcome == Outcome.REFUSED and words in refusal.note


@pytest.mark.parametrize(
    ("pod", "outcome"),
    [
        (NEEDS["ConfigMap"][0], Outcome.RUNNING),
        ({"imagePullSecrets": [{"name": "[]"}]}, Outcome.RUNNING),
        (NEEDS["PersistentVolumeClaim"][0], Outcome.REFUSED),
    ],
)
def test_5082_of_what_no_container_uses_only_a_claim_bars_a_rollback(plane, name, pod, outcome):
    deploy(plane, name, "Deployment", "v1", pod, mounts=False)
    deploy(plane, name, "Deployment", "v2", {})
    assert reply(plane, "execute", roll_back(name, "v2", "v1")).outcome == outcome


def test_5080_the_servers_schema_has_no_field_that_was_overlooked(plane):
    schemas = plane.call("GET", "openapi/v3/api/v1")["components"]["schemas"]
    pod, container = (
        set(schemas[f"io.k8s.api.core.v1.{one}"]["properties"]) for one in ("PodSpec", "Container")
    )
    assert container ^ PLAIN_CONTAINER_FIELDS == {"env", "envFrom"}
    assert pod ^ PLAIN_POD_FIELDS == {
        *("containers", "initContainers", "ephemeralContainers", "volumes", "imagePullSecrets", "nodeName"),
        *("serviceAccount", "serviceAccountName", "priorityClassName", "runtimeClassName", "resourceClaims"),
        "schedulerName",
    }
