"""Rollbacks and throttles, and how the two get along."""

import json
from dataclasses import replace

import pytest

from galewatch.actuators.base import Outcome
from galewatch.actuators.kubernetes.templates import Template
from tests.actuators.kubernetes.scene import (
    abort,
    action,
    deploy,
    execute,
    finish_rollout,
    image,
    pod,
    pods,
    quota,
    reply,
    roll_back,
    serve_v2,
    settle,
    start_pods,
    tend,
)
from tests.programs import eventually


def test_a_rollback_restores_the_named_version_and_ends_when_it_is_serving(plane, name):
    deploy(plane, name, "v1", "v2", "v3", replicas=1)
    rollback = replace(roll_back(name, "v3", "v1"), known_bad=("v2",))

    assert execute(plane, rollback) == Outcome.RUNNING
    assert image(plane, name).endswith(":v1")
    assert settle(plane, rollback) == Outcome.RUNNING

    finish_rollout(plane, name, rollback)
    assert len(plane.get("replicasets", "-n", name)["items"]) == 3


def test_a_rollback_that_a_person_undoes_is_overruled_and_is_not_repeated(plane, name):
    deploy(plane, name, "v1", "v2")
    rollback = roll_back(name, "v2", "v1")
    execute(plane, rollback)
    plane.kubectl("rollout", "status", "deployment/web", "-n", name)
    plane.kubectl("rollout", "undo", "deployment/web", "-n", name)

    assert "galewatch.io/action" not in plane.get("deployment/web", "-n", name)["metadata"]["annotations"]
    assert [settle(plane, rollback), execute(plane, rollback)] == [Outcome.OVERRULED] * 2
    assert image(plane, name).endswith(":v2")


def test_a_rollback_is_refused_unless_both_versions_are_as_decided(plane, name):
    deploy(plane, name, "v1", "v2")
    for params in [{"from": "v3", "to": "v1"}, {"from": "v2", "to": "v0"}, {}]:
        assert execute(plane, action("rollback_deploy", f"{name}/web", **params)) == Outcome.REFUSED
    assert image(plane, name).endswith(":v2")


def test_a_throttled_tenant_keeps_its_pods_but_cannot_add_more(plane, name):
    def add_pod():
        return plane.try_kubectl("create", "--filename=-", stdin=json.dumps(pod(name, "extra")))

    plane.create(pod(name, "web"))
    assert execute(plane, action("throttle_tenant", name)) == Outcome.DONE
    eventually(lambda: plane.get("quota/galewatch-throttle", "-n", name)["status"].get("used"), "the quota")
    assert "exceeded quota" in add_pod().stderr

    assert execute(plane, action("unthrottle_tenant", name)) == Outcome.DONE
    eventually(lambda: add_pod().returncode == 0, "the quota to lift")
    assert set(pods(plane, name)) == {"web", "extra"}


@pytest.mark.parametrize("deleted", [False, True])
def test_a_rollback_does_not_skip_a_revision_that_was_not_seen_to_fail(plane, name, deleted):
    deploy(plane, name, "v1", "v2", "v3")
    if deleted:
        sets = plane.get("replicasets", "-n", name)["items"]
        (v2,) = [each["metadata"]["name"] for each in sets if "web:v2" in json.dumps(each["spec"])]
        plane.kubectl("delete", "replicaset", v2, "-n", name)

    refusal = reply(plane, "execute", roll_back(name, "v3", "v1"))
    assert (refusal.outcome, "skip revision 2" in refusal.note) == (Outcome.REFUSED, True)
    assert image(plane, name).endswith(":v3")


def test_a_rollback_passes_a_restart_of_the_bad_version(plane, name):
    deploy(plane, name, "v1", "v2")
    plane.kubectl("rollout", "restart", "deployment/web", "-n", name)
    plane.kubectl("rollout", "status", "deployment/web", "-n", name)

    assert execute(plane, roll_back(name, "v2", "v1")) == Outcome.RUNNING
    assert image(plane, name).endswith(":v1")


def test_a_version_that_was_put_back_is_left_alone_until_a_person_asks_again(plane, name):
    deploy(plane, name, "v1", "v2")
    first = roll_back(name, "v2", "v1")
    execute(plane, first)
    finish_rollout(plane, name, first)
    plane.kubectl("set", "image", "deployment/web", "*=registry.test:5000/web:v2", "-n", name)
    plane.kubectl("rollout", "status", "deployment/web", "-n", name)

    assert execute(plane, roll_back(name, "v2", "v1")) == Outcome.OVERRULED
    assert image(plane, name).endswith(":v2")
    assert execute(plane, roll_back(name, "v2", "v1")) == Outcome.RUNNING
    assert image(plane, name).endswith(":v1")


def test_a_rollback_that_a_person_pauses_is_overruled(plane, name):
    deploy(plane, name, "v1", "v2", replicas=1)
    rollback = roll_back(name, "v2", "v1")
    execute(plane, rollback)
    plane.kubectl("rollout", "pause", "deployment/web", "-n", name)

    assert settle(plane, rollback) == Outcome.OVERRULED


def test_a_rollback_fails_at_its_progress_deadline(plane, name):
    deploy(plane, name, "v1", "v2", replicas=1)
    plane.kubectl("patch", "deployment/web", "-n", name, "-p", '{"spec": {"progressDeadlineSeconds": 2}}')
    rollback = roll_back(name, "v2", "v1")
    execute(plane, rollback)

    eventually(lambda: settle(plane, rollback) == Outcome.FAILED, "the deadline")
    assert "progress deadline" in reply(plane, "settle", rollback).note


@pytest.mark.parametrize("aborted", [False, True])
def test_our_throttle_makes_room_for_our_rollback_and_then_takes_it_back(plane, name, aborted):
    serve_v2(plane, name)
    execute(plane, throttle := action("throttle_tenant", name))
    eventually(lambda: quota(plane, name)["status"].get("used") == {"pods": "1"}, "the quota")
    rollback = roll_back(name, "v2", "v1")
    execute(plane, rollback)

    eventually(lambda: tend(plane, throttle) or len(pods(plane, name)) == 2, "the new pod")
    assert quota(plane, name)["spec"] == {"hard": {"pods": "2"}}
    if aborted:
        assert abort(plane, rollback) == Outcome.FAILED
        eventually(lambda: start_pods(plane, name) or len(pods(plane, name)) == 1, "the rollout")
    else:
        finish_rollout(plane, name, rollback)
    eventually(lambda: tend(plane, throttle) or quota(plane, name)["spec"] == {"hard": {"pods": "1"}}, "it")
    assert image(plane, name).endswith(":v1")


def test_a_rollback_does_not_bring_back_a_throttle_that_was_lifted_meanwhile(plane, name):
    serve_v2(plane, name)
    execute(plane, throttle := action("throttle_tenant", name))
    eventually(lambda: quota(plane, name)["status"].get("used"), "the quota")
    rollback = roll_back(name, "v2", "v1")
    execute(plane, rollback)
    eventually(lambda: tend(plane, throttle) or len(pods(plane, name)) == 2, "the new pod")

    execute(plane, action("unthrottle_tenant", name))
    finish_rollout(plane, name, rollback)
    tend(plane, throttle)
    assert quota(plane, name)["spec"] == {}


def observed_status(plane, name):
    """Empty until the controller has seen the newest spec. It may make ReplicaSets before any status."""
    deployment = plane.get("deployment/web", "-n", name)
    is_observed = deployment["status"].get("observedGeneration") == deployment["metadata"]["generation"]
    return deployment["status"] if is_observed else {}


def test_a_stall_of_the_bad_deploy_does_not_fail_its_rollback(plane, name):
    def set_deadline(seconds):
        patch = json.dumps({"spec": {"progressDeadlineSeconds": seconds}})
        plane.kubectl("patch", "deployment/web", "-n", name, "-p", patch)

    def status():
        return observed_status(plane, name)

    def counts():
        return [(now := status()).get("replicas"), now.get("updatedReplicas")]

    with plane.controllers_paused():
        plane.kubectl("create", "deployment", "web", "-n", name, "--image", "registry.test:5000/web:v1")
        assert status() == {}
    eventually(lambda: counts() == [1, 1], "v1's pod")
    plane.kubectl("set", "image", "deployment/web", "*=registry.test:5000/web:v2", "-n", name)
    eventually(
        lambda: counts() == [2, 1], "v2's pod"
    )  # Counted later, it would be progress, and end the stall.
    set_deadline(1)
    eventually(lambda: "ProgressDeadlineExceeded" in str(status()), "the stall")
    rollback = roll_back(name, "v2", "v1")
    with plane.controllers_paused():
        set_deadline(600)
        assert [execute(plane, rollback), settle(plane, rollback)] == [Outcome.RUNNING] * 2

    assert "ProgressDeadlineExceeded" in str(eventually(status, "the controller"))
    assert settle(plane, rollback) == Outcome.RUNNING
    finish_rollout(plane, name, rollback)


@pytest.mark.parametrize("good", ["v1", "v1@bbbb"])
def test_a_rollback_goes_only_to_what_a_tag_holds_now(plane, name, good):
    deploy(plane, name, "v1")
    first = Template.of(plane.get("deployment/web", "-n", name)["spec"]["template"])
    templates = first.after_push({"v1": first.digest}, "bbbb", {"aaaa"}, {"bbbb"})
    plane.kubectl("set", "image", "deployment/web", "*=registry.test:5000/web:v2", "-n", name)
    eventually(lambda: len(plane.get("replicasets", "-n", name)["items"]) == 2, "the revision")

    rollback = replace(
        roll_back(name, "v2", good), templates=templates, known_bad=("v1@bbbb",) * (good == "v1")
    )
    answer = reply(plane, "execute", rollback)
    if good == "v1":
        assert (answer.outcome, "pushed again" in answer.note) == (Outcome.REFUSED, True)
    assert image(plane, name).endswith(":v2" if good == "v1" else ":v1")
