"""Galewatch leaves alone what others have marked or manage, and what is in another cluster."""

import json
import random
from dataclasses import replace

import pytest

from galewatch.actuators.base import BLOCKED, Outcome
from galewatch.actuators.kubernetes.api import ApiError
from tests.actuators.kubernetes.fake import READY, FakeServer
from tests.actuators.kubernetes.scene import action, drained, execute, pod, pods, reply, settle
from tests.programs import eventually

MARKS = [
    ({}, False),
    ({"cluster-autoscaler.kubernetes.io/safe-to-evict": "true"}, False),
    ({"cluster-autoscaler.kubernetes.io/safe-to-evict": "false"}, True),
    ({"karpenter.sh/do-not-disrupt": "true"}, True),
    ({"karpenter.sh/do-not-disrupt": "false"}, False),
    ({"karpenter.sh/do-not-evict": "true"}, True),
]
"""A pod's annotations, and whether they say to leave it."""
STRATEGIES = [
    ({"type": "Recreate"}, True),
    ({"rollingUpdate": {"maxSurge": 0, "maxUnavailable": 1}}, True),
    ({"rollingUpdate": {"maxSurge": 0, "maxUnavailable": "10%"}}, True),
    ({"rollingUpdate": {"maxSurge": "25%", "maxUnavailable": "25%"}}, True),
    ({"rollingUpdate": {"maxSurge": "25%", "maxUnavailable": "10%"}}, False),
    ({"rollingUpdate": {"maxSurge": 1, "maxUnavailable": 0}}, False),
]
"""A Deployment's strategy, and whether it stops one of four pods before a replacement is ready."""


@pytest.mark.parametrize("seed", range(60))
def test_a_drain_evicts_exactly_the_pods_that_nobody_has_marked(seed):
    draw, server = random.Random(seed), FakeServer("a", "b")
    server.add_set("db", "b", *"aaaa")
    marks = {f"db-{number}": draw.choice(MARKS) for number in range(1, 5)}
    for name, (annotations, _) in marks.items():
        server.edit("pods", name)["metadata"]["annotations"] = annotations
    leave = draw.choice([None, None, "person", "param"])
    params = {"ignore_do_not_disrupt": "yes"} if leave == "param" else {}
    drain = replace(action("drain_host", "a", **params), by_person=leave == "person")
    for verb in "execute", "settle", "settle":
        answer = server.ask(verb, drain)

    kept = {name for name, (_, is_marked) in marks.items() if is_marked and not leave}
    assert set(server.evicted) == marks.keys() - kept
    assert answer.note.startswith(BLOCKED) if kept else answer.outcome == Outcome.DONE


@pytest.mark.parametrize("seed", range(80))
def test_a_rollback_goes_ahead_exactly_if_it_can_lose_no_pod_to_a_template_that_cannot_start(seed):
    draw, server = random.Random(seed), FakeServer()
    strategy, stops_first = draw.choice(STRATEGIES)
    needs = {
        "configmaps": {"configMap": {"name": "old"}},
        "secrets": {"projected": {"sources": [{"secret": {"name": "old"}}]}},
        "persistentvolumeclaims": {"persistentVolumeClaim": {"claimName": "old"}},
    }
    states = {plural: draw.choice(["there", "there", "there", "gone", "forbidden"]) for plural in needs}
    volumes = [{"name": plural, **source} for plural, source in needs.items()]
    volumes.append({"name": "spare", "configMap": {"name": "never", "optional": True}})
    mounts = [{"name": volume["name"]} for volume in volumes]
    volumes.append({"name": "unmounted", "configMap": {"name": "never"}})
    container = {"image": "web:v1", "volumeMounts": mounts, "env": [{"name": "A", "valueFrom": {}}]}
    good = {"metadata": {}, "spec": {"containers": [container], "volumes": volumes}}
    bad = {"metadata": {}, "spec": {"containers": [{"image": "web:v2"}]}}
    if has_new_field := draw.random() < 0.4:
        places = [good["spec"], container, container["env"][0]["valueFrom"], draw.choice(volumes[:-1])]
        draw.choice(places)["ofALaterKubernetes"] = {"name": "old"}
    if draw.random() < 0.3:
        good["spec"]["ofBothVersions"] = bad["spec"]["ofBothVersions"] = "same"
    spec = {"replicas": 4, "selector": {}, "strategy": strategy, "template": bad}
    web = server.add("deployments", "web", kind="Deployment", spec=spec)
    for number, template in enumerate([good, bad], 1):
        revision = server.add("replicasets", f"web-{number}", owner=web, spec={"template": template})
        revision["metadata"]["annotations"] = {"deployment.kubernetes.io/revision": str(number)}
        revision["metadata"]["labels"] = {"pod-template-hash": str(number)}
        is_ready = draw.random() < 0.75
        running = server.add(
            "pods", f"web-{number}-a", spec={}, status=READY if is_ready else {"phase": "Running"}
        )
        running["metadata"]["labels"] = revision["metadata"]["labels"]
    loses_a_pod = stops_first and is_ready  # Only the bad version's pod is replaced.
    for plural in (plural for plural, state in states.items() if state == "there"):
        server.add(plural, "old")

    async def forbid(method, path, deliver):
        if states.get(path.split("/")[-2]) == "forbidden" and path.endswith("/old"):
            raise ApiError(403, b"")
        return deliver()

    server.carry = forbid
    answer = server.ask("execute", action("rollback_deploy", "shop/web", **{"from": "v2", "to": "v1"}))
    is_unknown = has_new_field or "forbidden" in states.values()
    is_unsafe = "gone" in states.values() or (is_unknown and loses_a_pod)
    assert answer.outcome == (Outcome.REFUSED if is_unsafe else Outcome.RUNNING)
    assert ("volumes" in server.objects["deployments", "web"]["spec"]["template"]["spec"]) != is_unsafe


def test_3017_a_drain_waits_until_a_pods_mark_is_taken_off(plane, name):
    job = pod(name, "migrate", "Job", restartPolicy="Never")
    job["metadata"]["annotations"] = {"karpenter.sh/do-not-disrupt": "true"}
    plane.create(job, pod(name, "web"))
    execute(plane, drain := action("drain_host", name))
    eventually(lambda: "do-not-disrupt" in reply(plane, "settle", drain).note, "the drain to be held up")
    assert list(pods(plane, name)) == ["migrate"]

    plane.kubectl("annotate", "pod", "migrate", "-n", name, "karpenter.sh/do-not-disrupt-")
    eventually(lambda: settle(plane, drain) == Outcome.DONE, "the drain to end")


@pytest.mark.parametrize("labels", [{}, {"pool": "a"}], ids=["only taints", "a label too"])
def test_3028_an_undrain_hands_the_taints_back_to_whoever_applied_them(plane, name, labels):
    def apply(*values):
        taints = [{"key": "dedicated", "value": value, "effect": "NoSchedule"} for value in values]
        node = {"apiVersion": "v1", "kind": "Node", "metadata": {"name": name, "labels": labels}}
        manifest = json.dumps(node | {"spec": {"taints": taints} if taints else {}})
        force = ["--force-conflicts"] * (values == ("db",))  # The server has tainted the new node itself.
        plane.kubectl("apply", "--server-side", "--field-manager=infra", *force, "-f", "-", stdin=manifest)
        return [taint["value"] for taint in plane.get("node", name)["spec"].get("taints", ())]

    apply("db")
    for values in ["cache"], []:
        drained(plane, name)
        assert execute(plane, action("undrain_host", name)) == Outcome.DONE
        assert apply(*values) == values


@pytest.mark.parametrize(
    ("verb", "outcome"), [("execute", Outcome.UNSENT), ("settle", Outcome.CANNOT_SETTLE)]
)
def test_3012_an_attempt_for_another_cluster_writes_nothing(plane, name, verb, outcome):
    drain = action("drain_host", name)
    answer = reply(plane, verb, replace(drain, cluster="the-west"))
    assert answer.outcome == outcome and "the-west" in answer.note
    assert not plane.agent_writes(name)

    own = plane.get("namespace/kube-system")["metadata"]["uid"]
    assert execute(plane, replace(drain, cluster=own)) == Outcome.RUNNING
