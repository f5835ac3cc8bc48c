"""A throttle keeps a namespace from growing and lets rollouts through, though others take its room."""

import json
import time
from contextlib import contextmanager

import pytest

from galewatch.actuators.base import Outcome, Withheld
from tests.actuators.kubernetes.scene import abort, action, execute, pod, quota, roll_back, settle, tend
from tests.kubelet import images_of, pods_in, running_pods, serving, workload
from tests.kubernetes import RBAC
from tests.programs import eventually


def start(plane, namespace, replicas, kind="Deployment", grace_s=0, **spec):
    manifest = workload(namespace, "web", "web:v1", replicas, kind)
    manifest["spec"] = manifest["spec"] | spec
    manifest["spec"]["template"]["spec"]["terminationGracePeriodSeconds"] = grace_s
    if kind == "DaemonSet":
        del manifest["spec"]["replicas"]
        manifest["spec"]["template"]["spec"] |= {
            "nodeSelector": {"kubernetes.io/hostname": namespace},
            "tolerations": [{"operator": "Exists"}],
        }
    plane.create(manifest)
    with running_pods(plane, namespace, [namespace]):
        plane.kubectl("rollout", "status", f"{kind}/web", "-n", namespace, "--timeout=60s")
        eventually(lambda: len(serving(plane, namespace)) == replicas, "the pods")


def throttled(plane, namespace):
    throttle = action("throttle_tenant", namespace)
    assert execute(plane, throttle) == Outcome.DONE
    eventually(lambda: quota(plane, namespace)["status"].get("used"), "the quota")
    return throttle


def limit(plane, namespace):
    return int(quota(plane, namespace)["spec"]["hard"]["pods"])


def annotations(plane, namespace):
    return quota(plane, namespace)["metadata"]["annotations"]


def release(plane, namespace, kind="deployment"):
    plane.kubectl("set", "image", f"{kind}/web", "app=web:v2", "-n", namespace)


def web(plane, namespace):
    return [images_of(one) for one in pods_in(plane, namespace) if images_of(one).startswith("web:")]


def add_task(plane, namespace, name="task", *options, **spec):
    manifest = json.dumps(pod(namespace, name, None, **spec))
    return plane.try_kubectl("create", "--filename=-", *options, stdin=manifest)


def refusal(plane, namespace):
    """Of a pod that is never stored."""
    return add_task(plane, namespace, "probe", "--dry-run=server").stderr


def refuse_the_workloads_pods(plane, namespace):
    plane.kubectl("create", "quota", "own", "--hard=requests.cpu=1", "-n", namespace)
    eventually(lambda: "must specify" in refusal(plane, namespace), "the tenant's own quota")


@contextmanager
def without_the_policy(plane):
    plane.kubectl("delete", "validatingadmissionpolicybinding/galewatch-throttle")
    try:
        yield
    finally:
        plane.kubectl("apply", "--filename", RBAC)


def test_pods_that_are_stuck_ending_leave_no_room(plane, name):
    plane.create(pod(name, "web"), pod(name, "stuck", grace_s=1))
    plane.kubectl("delete", "pod/stuck", "-n", name, "--wait=false")
    throttled(plane, name)
    assert limit(plane, name) == 1


@pytest.mark.parametrize("for_a_rollback", [False, True])
def test_a_rollout_that_cannot_use_its_room_is_not_lent_more_and_more(plane, name, for_a_rollback):
    start(plane, name, 1)
    if for_a_rollback:
        with running_pods(plane, name, [name]):
            release(plane, name)
            eventually(lambda: web(plane, name) == ["web:v2"], "v2")
    throttle = throttled(plane, name)
    plane.kubectl("label", "namespace", name, "pod-security.kubernetes.io/enforce=restricted")
    eventually(
        lambda: "PodSecurity" in plane.try_kubectl("run", "x", "--image=x", "-n", name).stderr, "refusals"
    )
    if for_a_rollback:
        execute(plane, rollback := roll_back(name, "v2", "v1"))
    else:
        release(plane, name)
    eventually(lambda: "ReplicaFailure" in json.dumps(plane.get("deployment/web", "-n", name)), "a refusal")

    safe = {"runAsNonRoot": True, "allowPrivilegeEscalation": False, "capabilities": {"drop": ["ALL"]}}
    safe["seccompProfile"] = {"type": "RuntimeDefault"}
    containers = [{"name": "a", "image": "a", "securityContext": safe}]
    with without_the_policy(plane):
        eventually(lambda: tend(plane, throttle) or limit(plane, name) == 2, "the first loan")
        eventually(lambda: not add_task(plane, name, containers=containers).returncode, "the first theft")
        for number in range(8):
            if for_a_rollback:
                settle(plane, rollback)
            tend(plane, throttle, beside=rollback if for_a_rollback else None)
            eventually(lambda: (now := quota(plane, name))["status"].get("hard") == now["spec"]["hard"], "it")
            add_task(plane, name, f"task-{number}", containers=containers)
    assert 2 <= len(pods_in(plane, name)) <= 4


def test_a_recreation_that_had_stopped_its_pods_gets_them_back(plane, name):
    start(plane, name, 3, grace_s=300, strategy={"type": "Recreate"})
    release(plane, name)
    eventually(
        lambda: not plane.get("deployment/web", "-n", name)["status"].get("replicas"), "the old pods to end"
    )
    throttle = throttled(plane, name)
    assert annotations(plane, name)["galewatch.io/sizes"] == "web=3"

    with running_pods(plane, name, [name]):
        eventually(lambda: tend(plane, throttle) or web(plane, name) == ["web:v2"] * 3, "the new pods")


def test_a_controller_is_woken_though_it_changed_while_room_was_lent(plane, name):
    def look():
        changes = ["annotate", "replicasets", "--all", "--overwrite", f"at={time.time()}", "-n", name]

        async def change_before_the_first_write(_):
            if changes:
                plane.kubectl(*changes)
                changes.clear()

        assert tend(plane, throttle, change_before_the_first_write) is None
        return "galewatch.io/woken" in json.dumps(plane.get("replicasets", "-n", name))

    start(plane, name, 1)
    throttle = throttled(plane, name)
    refuse_the_workloads_pods(plane, name)
    release(plane, name)
    eventually(lambda: "ReplicaFailure" in json.dumps(plane.get("deployment/web", "-n", name)), "a refusal")

    eventually(look, "the annotation")
    plane.kubectl("delete", "quota/own", "-n", name)
    eventually(lambda: "web:v2" in web(plane, name), "the new pod")


def test_no_other_pod_gets_the_room_that_was_lent_nor_that_of_the_pod_that_was_replaced(plane, name):
    start(plane, name, 1)
    throttle = throttled(plane, name)
    refuse_the_workloads_pods(plane, name)
    release(plane, name)
    eventually(lambda: tend(plane, throttle) or limit(plane, name) == 2, "the loan")
    eventually(lambda: "lent to a rollout" in refusal(plane, name), "the policy")

    plane.kubectl("delete", "quota/own", "-n", name)
    with running_pods(plane, name, [name]):
        eventually(lambda: web(plane, name) == ["web:v2"], "the update")
    eventually(lambda: quota(plane, name)["status"].get("used") == {"pods": "1"}, "the old pod's room")
    assert (limit(plane, name), "lent to a rollout" in add_task(plane, name).stderr) == (2, True)


@pytest.mark.parametrize("room", ["a pod ends", "50", "1Ki"])
def test_a_loan_keeps_no_pod_from_room_that_was_not_lent(plane, name, room):
    start(plane, name, 1)
    add_task(plane, name, "old")
    throttle = throttled(plane, name)
    release(plane, name)
    eventually(lambda: tend(plane, throttle) or len(web(plane, name)) == 2, "the new pod")
    eventually(lambda: "lent to a rollout" in refusal(plane, name), "the policy")

    if room == "a pod ends":
        with running_pods(plane, name, [name]):
            eventually(lambda: web(plane, name) == ["web:v2"], "the update")
        plane.kubectl("delete", "pod/old", "-n", name)
    else:
        hard = json.dumps({"spec": {"hard": {"pods": room}}})
        plane.kubectl("patch", "quota/galewatch-throttle", "-n", name, "-p", hard)
    eventually(lambda: not add_task(plane, name).returncode, "the room")
    with running_pods(plane, name, [name]):
        eventually(lambda: tend(plane, throttle) or "lent-to" not in str(annotations(plane, name)), "the end")
    assert quota(plane, name)["spec"]["hard"] == {"pods": "2" if room == "a pod ends" else room}


@pytest.mark.parametrize("is_from_0_6_0", [False, True])
def test_a_daemonset_gets_room_for_its_surge(plane, name, is_from_0_6_0):
    start(
        plane,
        name,
        1,
        "DaemonSet",
        updateStrategy={"rollingUpdate": {"maxSurge": "10%", "maxUnavailable": 0}},
    )
    throttle = throttled(plane, name)
    if is_from_0_6_0:  # It recorded only the other kinds.
        plane.kubectl("annotate", "quota", "--all", "--overwrite", "galewatch.io/sizes=db=1", "-n", name)
    release(plane, name, "daemonset")

    with running_pods(plane, name, [name]):
        eventually(lambda: tend(plane, throttle) or web(plane, name) == ["web:v2"], "the update")
    eventually(lambda: tend(plane, throttle) or limit(plane, name) == 1, "the old limit")


def test_nothing_is_lent_without_a_permit(plane, name):
    async def refuse(_):
        asked.append(True)
        raise Withheld("stopped")

    start(plane, name, 1)
    throttle, asked = throttled(plane, name), []
    release(plane, name)
    eventually(lambda: tend(plane, throttle, refuse) or asked, "a loan to be due")
    assert limit(plane, name) == 1


def test_a_limit_that_a_person_set_during_a_loan_stays(plane, name):
    start(plane, name, 1)
    throttle = throttled(plane, name)
    release(plane, name)
    eventually(lambda: tend(plane, throttle) or limit(plane, name) == 2, "the loan")
    hard = {"pods": "50", "services": "5"}
    plane.kubectl("patch", "quota/galewatch-throttle", "-n", name, "-p", json.dumps({"spec": {"hard": hard}}))

    with running_pods(plane, name, [name]):
        eventually(
            lambda: tend(plane, throttle) or "throttled-at" not in json.dumps(quota(plane, name)), "the end"
        )
    assert quota(plane, name)["spec"] == {"hard": hard}


def scale(plane, namespace, replicas):
    plane.kubectl("scale", "deployment/web", f"--replicas={replicas}", "-n", namespace)
    eventually(lambda: sum(asked_for(plane, namespace)) == replicas, "the scaling")


def asked_for(plane, namespace):
    return [each["spec"]["replicas"] for each in plane.get("replicasets", "-n", namespace)["items"]]


def test_a_release_is_lent_the_surge_of_the_size_that_was_throttled(plane, name):
    start(plane, name, 3)
    throttle = throttled(plane, name)
    scale(plane, name, 120)
    release(plane, name)

    eventually(lambda: sum(asked_for(plane, name)) == 150, "the surge")
    eventually(lambda: tend(plane, throttle) or limit(plane, name) > 3, "the loan")
    assert limit(plane, name) == 4


def test_only_the_throttles_tending_writes_its_quota_for_a_rollback(plane, name):
    start(plane, name, 1)
    with running_pods(plane, name, [name]):
        release(plane, name)
        eventually(lambda: web(plane, name) == ["web:v2"], "v2")
    throttle = throttled(plane, name)
    scale(plane, name, 3)
    execute(plane, rollback := roll_back(name, "v2", "v1"))
    eventually(lambda: sum(asked_for(plane, name)) == 4, "the surge")

    assert (settle(plane, rollback), limit(plane, name)) == (Outcome.RUNNING, 1)
    eventually(
        lambda: tend(plane, throttle, beside=rollback) or limit(plane, name) >= 4, "room beyond its size"
    )
    lent = limit(plane, name)
    assert (abort(plane, rollback), limit(plane, name)) == (Outcome.FAILED, lent)


def test_a_rollback_that_the_log_no_longer_has_under_way_gets_no_room_beyond_its_size(plane, name):
    start(plane, name, 1)
    with running_pods(plane, name, [name]):
        release(plane, name)
        eventually(lambda: web(plane, name) == ["web:v2"], "v2")
        assert execute(plane, roll_back(name, "v2", "v1")) == Outcome.RUNNING  # Its label stays so.
        eventually(lambda: web(plane, name) == ["web:v1"], "v1")
    eventually(lambda: sum(asked_for(plane, name)) == 1, "the rollout's end")
    throttle = throttled(plane, name)
    assert (annotations(plane, name)["galewatch.io/sizes"], limit(plane, name)) == ("web=1", 1)
    scale(plane, name, 30)

    assert (tend(plane, throttle), limit(plane, name)) == (None, 1)


def test_a_stalled_rollout_leaves_other_pods_their_own_room(plane, name, monkeypatch):
    monkeypatch.setattr("galewatch.actuators.kubernetes.throttle.STALLED_S", 3600)
    start(plane, name, 1)
    add_task(plane, name, "first")
    throttle = throttled(plane, name)
    release(plane, name)  # No kubelet runs, so its new pod is never ready.
    eventually(lambda: tend(plane, throttle) or len(web(plane, name)) == 2, "the new pod")
    plane.kubectl("delete", "pod/first", "-n", name)
    eventually(lambda: quota(plane, name)["status"].get("used", {}).get("pods") == "2", "the quota's count")
    tend(plane, throttle)
    assert all(refusal(plane, name) for _ in range(5)), "it has not stalled yet"
    monkeypatch.setattr("galewatch.actuators.kubernetes.throttle.STALLED_S", 1)

    eventually(lambda: tend(plane, throttle) or not add_task(plane, name, "second").returncode, "room")
    assert "exceeded quota" in add_task(plane, name, "third").stderr
