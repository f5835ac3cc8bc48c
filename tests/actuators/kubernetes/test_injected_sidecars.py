"""A webhook may inject a container that mounts a volume which no container of the template does."""

import pytest

from galewatch.actuators.base import Outcome
from tests.actuators.kubernetes.fake import READY, FakeServer
from tests.actuators.kubernetes.scene import action

MOUNTS = {"volumeMounts": [{"name": "filters"}]}


def filters(config_map):
    return {"volumes": [{"name": "filters", "configMap": {"name": config_map}}]}


def outcome_of_rollback(server, good, bad, running):
    """Each is a part of a pod's spec: the old version's, the new one's, and that of the one serving pod."""
    templates = [
        {"metadata": {}, "spec": {"containers": [{"name": "app", "image": f"web:v{number}"}]} | pod}
        for number, pod in enumerate([good, bad], 1)
    ]
    spec = {"replicas": 1, "selector": {}, "strategy": {"type": "Recreate"}, "template": templates[1]}
    web = server.add("deployments", "web", kind="Deployment", spec=spec)
    for number, template in enumerate(templates, 1):
        revision = server.add("replicasets", f"web-{number}", owner=web, spec={"template": template})
        revision["metadata"]["annotations"] = {"deployment.kubernetes.io/revision": str(number)}
        revision["metadata"]["labels"] = {"pod-template-hash": str(number)}
    pod = server.add("pods", "web-2-a", spec=templates[1]["spec"] | running, status=READY)
    pod["metadata"]["labels"] = {"pod-template-hash": "2"}
    return server.ask("execute", action("rollback_deploy", "shop/web", **{"from": "v2", "to": "v1"})).outcome


@pytest.mark.parametrize("is_pruned", [False, True])
@pytest.mark.parametrize(
    ("bad", "running", "is_needed"),
    [
        (filters("new"), {"initContainers": [{"name": "proxy"} | MOUNTS]}, True),
        (filters("new"), {"containers": [{"name": "app"}, {"name": "proxy"} | MOUNTS]}, True),
        ({}, {"initContainers": [{"name": "proxy"}]}, True),
        (filters("old"), {"initContainers": [{"name": "proxy"}]}, False),
        (filters("new") | {"initContainers": [{"name": "of-v2"} | MOUNTS]}, {}, False),
        ({}, {}, False),
    ],
)
def test_5600_a_volume_that_an_injected_sidecar_may_mount_is_needed(bad, running, is_needed, is_pruned):
    server = FakeServer()
    if not is_pruned:
        server.add("configmaps", "old")
    outcome = outcome_of_rollback(server, filters("old"), bad, running)
    assert outcome == (Outcome.REFUSED if is_needed and is_pruned else Outcome.RUNNING)
