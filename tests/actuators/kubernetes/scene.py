"""Calls to the actuator, and the objects that it acts on. With no kubelet, the tests mark pods ready."""

import asyncio
import itertools
import json

from galewatch.actuators.base import ActionInForce, Attempt, Outcome
from galewatch.actuators.kubernetes.actuator import Kubernetes
from tests.programs import eventually

fences = itertools.count(1_799_000_000_000)  # Fences are milliseconds since 1970.


def action(kind, target, **params):
    fence = next(fences)
    return Attempt(f"an/action-{fence}", 1, fence, kind, target, params)


async def ask(plane, verb, *arguments):
    """Each call gets a new actuator, as if the last machine had died."""
    actuator = Kubernetes(plane.agent_config)
    try:
        return await getattr(actuator, verb)(*arguments)
    finally:
        await actuator.close()


def reply(plane, verb, *arguments):
    return asyncio.run(ask(plane, verb, *arguments))


def execute(plane, attempt):
    return reply(plane, "execute", attempt).outcome


def abort(plane, attempt):
    return reply(plane, "abort", attempt, "a person stopped it").outcome


def settle(plane, attempt):
    return reply(plane, "settle", attempt).outcome


async def allow(_):
    pass


def tend(plane, attempt, permit=allow, beside=None):
    """How someone has undone it, if anyone has. `beside` is a rollback that the log has under way."""
    rolling_back = frozenset([beside.target] if beside else [])
    standing = ActionInForce(attempt.id, attempt.kind, attempt.target, rolling_back=rolling_back)
    return reply(plane, "tend", [standing], permit).get(attempt.id)


def drained(plane, node):
    drain = action("drain_host", node)
    assert execute(plane, drain) == Outcome.RUNNING
    assert settle(plane, drain) == Outcome.DONE
    return drain


def pod(namespace, name, owner="StatefulSet", grace_s=0, **spec):
    owners = [{"apiVersion": "apps/v1", "kind": owner, "name": "owner", "uid": "1", "controller": True}]
    return {
        "apiVersion": "v1",
        "kind": "Pod",
        "metadata": {
            "name": name,
            "namespace": namespace,
            "labels": {"app": name},
            "ownerReferences": owners if owner else [],
        },
        "spec": {
            "nodeName": namespace,
            "terminationGracePeriodSeconds": grace_s,
            "containers": [{"name": "app", "image": "app:v1"}],
            **spec,
        },
    }


def pods(plane, namespace):
    return {
        each["metadata"]["name"]: each["metadata"] for each in plane.get("pods", "-n", namespace)["items"]
    }


def mark_ready(plane, namespace, name):
    status = {"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}
    plane.try_kubectl("patch", "pod", name, "-n", namespace, "--subresource=status", "-p", json.dumps(status))


def image(plane, namespace):
    return plane.get("deployment/web", "-n", namespace)["spec"]["template"]["spec"]["containers"][0]["image"]


def deploy(plane, namespace, *versions, replicas=0):
    for count, version in enumerate(versions, 1):
        tagged = f"registry.test:5000/web:{version}"
        if count == 1:
            plane.kubectl(
                "create", "deployment", "web", "-n", namespace, "--image", tagged, f"--replicas={replicas}"
            )
        else:
            plane.kubectl("set", "image", "deployment/web", f"*={tagged}", "-n", namespace)
        eventually(lambda n=count: len(plane.get("replicasets", "-n", namespace)["items"]) == n, "a revision")


def roll_back(namespace, bad, good):
    return action("rollback_deploy", f"{namespace}/web", **{"from": bad, "to": good})


def start_pods(plane, namespace):
    for each in pods(plane, namespace):
        mark_ready(plane, namespace, each)


def finish_rollout(plane, namespace, rollback):
    eventually(lambda: start_pods(plane, namespace) or settle(plane, rollback) == Outcome.DONE, "the rollout")


def serve_v2(plane, namespace):
    """One replica of v2, fully rolled out after v1."""

    def only_v2_serves():
        start_pods(plane, namespace)
        status = plane.get("deployment/web", "-n", namespace)["status"]
        counts = [status.get(each) for each in ("replicas", "updatedReplicas", "availableReplicas")]
        return counts == [1, 1, 1] and len(pods(plane, namespace)) == 1

    deploy(plane, namespace, "v1", "v2", replicas=1)
    eventually(only_v2_serves, "v2")


def quota(plane, namespace):
    return plane.get("quota/galewatch-throttle", "-n", namespace)


def held_by_a_budget(plane, namespace, name):
    plane.create(pod(namespace, name))
    mark_ready(plane, namespace, name)
    plane.kubectl("create", "pdb", name, "-n", namespace, f"--selector=app={name}", "--min-available=1")
