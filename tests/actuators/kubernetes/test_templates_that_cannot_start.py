"""No serving pod is given up for a template that names something which is gone."""

import json

import pytest

from galewatch.actuators.base import Outcome
from tests.actuators.kubernetes.scene import action, reply, roll_back
from tests.kubelet import images_of, workload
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
}
"""By kind: what a pod's spec says to need one, and the rest of such an object."""


def deploy(plane, namespace, kind, version, pod):
    def revisions():
        return len(plane.get("replicasets,controllerrevisions", "-n", namespace)["items"])

    manifest, before = workload(namespace, "web", f"web:{version}", 1, kind), revisions()
    manifest["spec"]["template"]["spec"] |= pod
    plane.kubectl("replace" if before else "create", "--filename=-", stdin=json.dumps(manifest))
    eventually(lambda: revisions() > before, "a revision")


@pytest.mark.parametrize(
    ("kind", "needed"),
    list(zip(["Deployment", "StatefulSet"] * 2, NEEDS, strict=True)),
)
def test_3015_a_rollback_is_refused_until_what_its_template_needs_is_back(plane, name, kind, needed):
    pod, rest = NEEDS[needed]
    deploy(plane, name, kind, "v1", pod)
    deploy(plane, name, kind, "v2", {})
    refusal = reply(plane, "execute", roll_back(name, "v2", "v1"))
    assert refusal.outcome == Outcome.REFUSED and f"the {needed} old" in refusal.note
    assert images_of(plane.get(kind, "web", "-n", name)["spec"]["template"]) == "web:v2"

    plane.create({"apiVersion": "v1", "kind": needed, "metadata": {"name": "old", "namespace": name}} | rest)
    assert reply(plane, "execute", roll_back(name, "v2", "v1")).outcome == Outcome.RUNNING


def test_3015_a_restart_is_refused_if_a_key_has_gone_from_its_secret(plane, name):
    plane.kubectl("create", "secret", "generic", "old", "-n", name, "--from-literal=other=hunter2")
    deploy(plane, name, "Deployment", "v1", NEEDS["Secret"][0])
    refusal = reply(plane, "execute", action("restart", f"{name}/web"))
    assert refusal.outcome == Outcome.REFUSED and "the key k of the Secret old" in refusal.note
