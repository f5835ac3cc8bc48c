"""The Kubernetes actuator against a real API server, with kubectl playing the people."""

import asyncio
import base64
import itertools
import json
from dataclasses import replace
from datetime import timedelta

import pytest

from galewatch.actuators.base import Attempt, Outcome
from galewatch.actuators.kubernetes import api, changes
from galewatch.actuators.kubernetes.api import Api
from galewatch.actuators.open import open_actuator
from tests.kubernetes import control_plane
from tests.programs import eventually

fences = itertools.count(1)


@pytest.fixture(scope="module")
def plane(tmp_path_factory):
    with control_plane(tmp_path_factory.mktemp("kubernetes")) as plane:
        yield plane


@pytest.fixture
def name(plane):
    """The name of a node and a namespace that only this test uses."""
    name = f"test-{next(fences)}"
    plane.create_node(name)
    plane.kubectl("create", "namespace", name)
    return name


def action(kind, target, **params):
    fence = next(fences)
    return Attempt(f"action/{fence}", 1, fence, kind, target, params)


async def ask(plane, verb, attempt):
    """Each call gets a new actuator, as if the last machine had died."""
    actuator = open_actuator(plane.actuator_url)
    try:
        return await getattr(actuator, verb)(attempt)
    finally:
        await actuator.close()


def execute(plane, attempt):
    return asyncio.run(ask(plane, "execute", attempt))


def settle(plane, attempt):
    return asyncio.run(ask(plane, "settle", attempt))


def drained(plane, node):
    drain = action("drain_host", node)
    assert execute(plane, drain) == Outcome.RUNNING
    assert settle(plane, drain) == Outcome.DONE
    return drain


def pod(namespace, name, owner="StatefulSet", grace_s=0):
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


def test_a_drain_cordons_evicts_what_can_move_and_waits_for_it_to_go(plane, name):
    plane.create(pod(name, "web", grace_s=600), pod(name, "agent", "DaemonSet"), pod(name, "loose", None))
    drain = action("drain_host", name)

    assert execute(plane, drain) == Outcome.RUNNING
    assert plane.is_cordoned(name)
    assert [settle(plane, drain), settle(plane, drain)] == [Outcome.RUNNING] * 2
    assert [each for each, metadata in pods(plane, name).items() if "deletionTimestamp" in metadata] == [
        "web"
    ]

    plane.kubectl("delete", "pod/web", "-n", name, "--force")  # What its kubelet would do.
    assert settle(plane, drain) == Outcome.DONE
    assert execute(plane, action("undrain_host", name)) == Outcome.DONE
    assert not plane.is_cordoned(name)


def test_a_drain_waits_for_a_disruption_budget(plane, name):
    plane.create(pod(name, "db"), pod(name, "web"))
    mark_ready(plane, name, "db")
    plane.kubectl("create", "pdb", "db", "-n", name, "--selector=app=db", "--min-available=1")
    drain = action("drain_host", name)
    execute(plane, drain)

    assert [settle(plane, drain), settle(plane, drain)] == [Outcome.RUNNING] * 2
    assert list(pods(plane, name)) == ["db"]

    plane.kubectl("delete", "pdb/db", "-n", name)
    eventually(lambda: settle(plane, drain) == Outcome.DONE, "the drain")
    assert not pods(plane, name)


def test_a_drain_does_not_wait_for_ever_on_a_dead_kubelet(plane, name, monkeypatch):
    monkeypatch.setattr(changes, "DELETION_PATIENCE", timedelta(seconds=1))
    monkeypatch.setattr(api, "PAGE_SIZE", 1)
    plane.create(*[pod(name, f"web-{number}", grace_s=1) for number in range(3)])
    drain = action("drain_host", name)
    execute(plane, drain)

    eventually(lambda: settle(plane, drain) == Outcome.DONE, "the drain")
    assert ["deletionTimestamp" in metadata for metadata in pods(plane, name).values()] == [True] * 3


def test_a_kubeconfig_may_hold_a_client_certificate(plane, name, monkeypatch):
    key = base64.b64encode((plane.folder / "accounts.key").read_bytes()).decode()
    plane.write_config(
        plane.folder / "certified", {"client-certificate": "client.crt", "client-key-data": key}
    )
    monkeypatch.setattr(plane, "actuator_url", f"kubernetes://{plane.folder}/certified")

    drained(plane, name)
    assert plane.is_cordoned(name)


def test_a_drain_stops_when_a_person_uncordons(plane, name):
    plane.create(pod(name, "web"))
    drain = action("drain_host", name)
    execute(plane, drain)
    plane.kubectl("uncordon", name)

    assert settle(plane, drain) == Outcome.FAILED
    assert list(pods(plane, name)) == ["web"]
    assert not plane.is_cordoned(name)


def test_a_cordon_that_a_person_made_first_is_never_lifted(plane, name):
    plane.kubectl("cordon", name)
    drained(plane, name)

    assert execute(plane, action("undrain_host", name)) == Outcome.REFUSED
    assert plane.is_cordoned(name)


def test_a_cordon_that_a_person_made_again_is_never_lifted(plane, name):
    drained(plane, name)
    plane.kubectl("uncordon", name)
    plane.kubectl("cordon", name)

    assert execute(plane, action("undrain_host", name)) == Outcome.REFUSED
    assert plane.is_cordoned(name)


def test_our_cordon_is_lifted_on_a_node_whose_fields_the_server_does_not_track(plane):
    plane.create({"apiVersion": "v1", "kind": "Node", "metadata": {"name": "bare"}})
    drained(plane, "bare")

    assert "managedFields" not in plane.get("node/bare", "--show-managed-fields")["metadata"]
    assert execute(plane, action("undrain_host", "bare")) == Outcome.DONE
    assert not plane.is_cordoned("bare")


@pytest.mark.parametrize("kind", ["drain_host", "throttle_tenant"])
def test_a_void_attempt_never_runs_but_the_next_may(plane, name, kind):
    first = action(kind, name)

    assert settle(plane, first) == Outcome.VOID
    assert execute(plane, first) == Outcome.REFUSED
    assert not plane.is_cordoned(name)
    assert not any(each["spec"] for each in plane.get("quota", "-n", name)["items"])

    second = replace(first, attempt=2)
    assert execute(plane, second) in (Outcome.RUNNING, Outcome.DONE)
    assert (settle(plane, first), settle(plane, second)) == (Outcome.VOID, Outcome.DONE)


def freeze_next_write(monkeypatch, meanwhile):
    """Pause the next writer between its read and its write, until `meanwhile` has run."""

    async def late_write(*arguments):
        monkeypatch.undo()
        await asyncio.to_thread(meanwhile)
        await Api.write(*arguments)

    monkeypatch.setattr(Api, "write", late_write)


def test_an_executor_frozen_after_its_check_cannot_overwrite_a_newer_decision(plane, name, monkeypatch):
    drain = action("drain_host", name)
    freeze_next_write(monkeypatch, lambda: execute(plane, action("undrain_host", name)))

    assert execute(plane, drain) == Outcome.REFUSED
    assert not plane.is_cordoned(name)
    assert settle(plane, drain) == Outcome.CANNOT_SETTLE


def test_an_executor_frozen_after_its_check_loses_to_a_void(plane, name, monkeypatch):
    drain = action("drain_host", name)
    freeze_next_write(monkeypatch, lambda: settle(plane, drain))

    assert execute(plane, drain) == Outcome.REFUSED
    assert not plane.is_cordoned(name)


def test_a_settle_that_races_the_attempt_does_not_call_it_void(plane, name, monkeypatch):
    drain = action("drain_host", name)
    freeze_next_write(monkeypatch, lambda: execute(plane, drain))

    assert settle(plane, drain) == Outcome.DONE
    assert plane.is_cordoned(name)


def test_an_unrelated_change_between_read_and_write_is_kept(plane, name, monkeypatch):
    freeze_next_write(monkeypatch, lambda: plane.kubectl("label", "node", name, "team=storage"))

    assert execute(plane, action("drain_host", name)) == Outcome.RUNNING
    assert plane.get("node", name)["metadata"]["labels"]["team"] == "storage"


def test_a_rollback_restores_the_named_version_and_ends_when_it_is_serving(plane, name):
    deploy(plane, name, "v1", "v2", "v3", replicas=1)
    rollback = action("rollback_deploy", f"{name}/web", **{"from": "v3", "to": "v1"})

    assert execute(plane, rollback) == Outcome.RUNNING
    assert image(plane, name).endswith(":v1")
    assert settle(plane, rollback) == Outcome.RUNNING

    def serving():
        for each in pods(plane, name):
            mark_ready(plane, name, each)
        return settle(plane, rollback) == Outcome.DONE

    eventually(serving, "the rollout")
    assert len(plane.get("replicasets", "-n", name)["items"]) == 3


def test_a_rollback_that_a_person_undoes_has_failed_and_is_not_repeated(plane, name):
    deploy(plane, name, "v1", "v2")
    rollback = action("rollback_deploy", f"{name}/web", **{"from": "v2", "to": "v1"})
    execute(plane, rollback)
    plane.kubectl("rollout", "status", "deployment/web", "-n", name)
    plane.kubectl("rollout", "undo", "deployment/web", "-n", name)

    assert "galewatch.io/action" not in plane.get("deployment/web", "-n", name)["metadata"]["annotations"]
    assert settle(plane, rollback) == Outcome.FAILED
    assert execute(plane, rollback) == Outcome.REFUSED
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


@pytest.mark.parametrize("kind", ["drain_host", "rollback_deploy", "throttle_tenant", "reboot_host"])
def test_empty_wildcard_and_missing_targets_are_refused(plane, kind):
    for target in ["", "*", "/", "default/", "..", "a/../b", "a?labelSelector=", "missing"]:
        assert execute(plane, action(kind, target)) == Outcome.REFUSED


def test_an_attempt_on_a_deleted_node_cannot_be_settled(plane, name):
    drain = action("drain_host", name)
    execute(plane, drain)
    plane.kubectl("delete", "node", name)

    assert settle(plane, drain) == Outcome.CANNOT_SETTLE
