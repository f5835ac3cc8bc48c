"""Rollbacks of StatefulSets, whose controller leaves some pods as they are."""

import json

from galewatch.actuators.base import Outcome
from galewatch.actuators.kubernetes.api import Api
from tests.actuators.kubernetes.scene import abort, execute, reply, roll_back, settle
from tests.actuators.kubernetes.test_last_pod import set_ready
from tests.kubelet import images_of, pods_in, running_pods, workload
from tests.programs import eventually


def versions(plane, namespace):
    return [images_of(pod).removeprefix("web:") for pod in pods_in(plane, namespace)]


def status(plane, namespace):
    found = plane.get("statefulset/web", "-n", namespace)
    return (
        found["status"]
        if found["status"].get("observedGeneration") == found["metadata"]["generation"]
        else {}
    )


def release(plane, namespace, strategy, wanted):
    """Three pods of v1, then as many of v2 as the strategy allows. No kubelet runs afterwards."""

    def has_settled(expected):
        now = status(plane, namespace)
        is_recorded = len(set(expected)) > 1 or now.get("currentRevision") == now.get("updateRevision")
        return versions(plane, namespace) == expected and now.get("availableReplicas") == 3 and is_recorded

    manifest = workload(namespace, "web", "web:v1", 3, "StatefulSet")
    manifest["spec"]["updateStrategy"] = strategy
    manifest["spec"]["template"]["spec"]["terminationGracePeriodSeconds"] = 300
    with running_pods(plane, namespace, [namespace], ending_s=0.3):
        plane.create(manifest)
        eventually(lambda: has_settled(["v1"] * 3), "v1")
        plane.kubectl("set", "image", "statefulset/web", "app=web:v2", "-n", namespace)
        eventually(lambda: has_settled(wanted), "v2")


def begin(plane, namespace):
    rollback = roll_back(namespace, "v2", "v1")
    assert execute(plane, rollback) == Outcome.RUNNING
    eventually(lambda: status(plane, namespace), "the controller")
    return rollback


def finish(plane, namespace, rollback):
    with running_pods(plane, namespace, [namespace], ending_s=1):
        eventually(lambda: settle(plane, rollback) == Outcome.DONE, "the rollback")
        assert versions(plane, namespace) == ["v1"] * 3


def test_a_pod_that_would_come_back_on_the_bad_version_is_not_evicted(plane, name):
    release(plane, name, {"type": "RollingUpdate"}, ["v2"] * 3)
    set_ready(plane, name, "web-0", False)
    eventually(lambda: status(plane, name).get("readyReplicas") == 2, "the controller")
    rollback = begin(plane, name)

    note = reply(plane, "settle", rollback).note
    assert (note.startswith("blocked: web-0 is not ready"), plane.evictions(name)) == (True, [])
    set_ready(plane, name, "web-0")
    finish(plane, name, rollback)


def test_broken_pods_are_evicted_once_each_from_the_highest_and_one_at_a_time(plane, name):
    release(plane, name, {"type": "RollingUpdate"}, ["v2"] * 3)
    for number in range(3):
        set_ready(plane, name, f"web-{number}", False)
    eventually(lambda: not status(plane, name).get("readyReplicas"), "the controller")
    rollback = begin(plane, name)

    assert [settle(plane, rollback) for _ in range(3)] == [Outcome.RUNNING] * 3
    assert plane.evictions(name) == ["web-2"]
    finish(plane, name, rollback)
    assert plane.evictions(name) == ["web-2", "web-1", "web-0"]


def test_an_evicted_pod_that_outlives_its_grace_period_holds_the_rollback_up(plane, name):
    release(plane, name, {"type": "RollingUpdate"}, ["v2"] * 3)
    set_ready(plane, name, "web-2", False)
    eventually(lambda: status(plane, name).get("readyReplicas") == 2, "the controller")
    rollback = begin(plane, name)
    eventually(lambda: settle(plane, rollback) and plane.evictions(name), "the eviction")
    assert not reply(plane, "settle", rollback).note.startswith("blocked: ")

    plane.kubectl("delete", "pod/web-2", "--grace-period=1", "--wait=false", "-n", name)
    eventually(lambda: reply(plane, "settle", rollback).note.startswith("blocked: web-2 was"), "the note")


def test_a_status_that_is_older_than_the_pods_does_not_end_the_rollback(plane, name, monkeypatch):
    async def without_a_pod(*arguments, items=Api.items, **options):
        """As if it had just been deleted, and the controller had yet to say so."""
        return [each for each in await items(*arguments, **options) if each["metadata"]["name"] != "web-0"]

    def is_restored():
        now = status(plane, name)
        return now.get("updatedReplicas") == now.get("availableReplicas") == 3

    release(plane, name, {"type": "RollingUpdate"}, ["v2"] * 3)
    rollback = begin(plane, name)
    with running_pods(plane, name, [name]):
        eventually(is_restored, "v1")
    monkeypatch.setattr(Api, "items", without_a_pod)

    assert settle(plane, rollback) == Outcome.RUNNING
    monkeypatch.undo()
    finish(plane, name, rollback)


def test_a_canarys_rollback_is_done_only_when_its_pods_are_replaced(plane, name):
    release(plane, name, {"rollingUpdate": {"partition": 2}}, ["v1", "v1", "v2"])
    rollback = begin(plane, name)

    assert settle(plane, rollback) == Outcome.RUNNING
    finish(plane, name, rollback)


def test_a_partition_that_keeps_pods_on_the_bad_version_holds_the_rollback_up(plane, name):
    release(plane, name, {"rollingUpdate": {"partition": 0}}, ["v2"] * 3)
    patch = {"spec": {"updateStrategy": {"rollingUpdate": {"partition": 3}}}}
    plane.kubectl("patch", "statefulset/web", "-n", name, "-p", json.dumps(patch))
    rollback = begin(plane, name)

    assert reply(plane, "settle", rollback).note.startswith("blocked: the partition keeps web-2")
    assert (abort(plane, rollback), plane.evictions(name)) == (Outcome.FAILED, [])
