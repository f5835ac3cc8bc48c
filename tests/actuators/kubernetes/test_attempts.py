"""At most once: races, refused writes, deleted targets, and objects that the last release left."""

import asyncio
import json
from dataclasses import replace

import pytest
import xxhash

from galewatch.actuators.base import Attempt, Outcome
from galewatch.actuators.kubernetes import api
from galewatch.actuators.kubernetes.api import Api
from galewatch.gate.view.overview import overview
from tests.actuators.kubernetes.scene import (
    abort,
    action,
    execute,
    finish_rollout,
    pod,
    quota,
    reply,
    serve_v2,
    settle,
    tend,
)
from tests.executor.test_core import Scene, answers
from tests.programs import eventually


@pytest.mark.parametrize("kind", ["drain_host", "throttle_tenant"])
def test_a_void_attempt_never_runs_but_the_next_may(plane, name, kind):
    first = action(kind, name)

    assert settle(plane, first) == Outcome.VOID
    assert execute(plane, first) == Outcome.REFUSED
    assert not plane.is_closed(name)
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
    assert not plane.is_closed(name)
    assert settle(plane, drain) == Outcome.CANNOT_SETTLE


def test_an_executor_frozen_after_its_check_loses_to_a_void(plane, name, monkeypatch):
    drain = action("drain_host", name)
    freeze_next_write(monkeypatch, lambda: settle(plane, drain))

    assert execute(plane, drain) == Outcome.REFUSED
    assert not plane.is_closed(name)


def test_a_settle_that_races_the_attempt_does_not_call_it_void(plane, name, monkeypatch):
    drain = action("drain_host", name)
    freeze_next_write(monkeypatch, lambda: execute(plane, drain))

    assert settle(plane, drain) == Outcome.DONE
    assert plane.is_closed(name)


def test_an_unrelated_change_between_read_and_write_is_kept(plane, name, monkeypatch):
    freeze_next_write(monkeypatch, lambda: plane.kubectl("label", "node", name, "team=storage"))

    assert execute(plane, action("drain_host", name)) == Outcome.RUNNING
    assert plane.get("node", name)["metadata"]["labels"]["team"] == "storage"


@pytest.mark.parametrize("kind", ["drain_host", "rollback_deploy", "throttle_tenant", "reboot_host"])
def test_empty_wildcard_and_missing_targets_are_refused(plane, kind):
    for target in ["", "*", "/", "default/", "..", "a/../b", "a?labelSelector=", "missing"]:
        assert execute(plane, action(kind, target)) == Outcome.REFUSED


@pytest.mark.parametrize(
    ("kind", "undo"), [("drain_host", "undrain_host"), ("throttle_tenant", "unthrottle_tenant")]
)
def test_an_undo_ends_cleanly_once_its_target_is_deleted(plane, name, kind, undo):
    execute(plane, action(kind, name))
    plane.kubectl("delete", "node", name)
    plane.kubectl("delete", "quota", "--all", "-n", name)
    plane.kubectl("delete", "namespace", name, "--wait=false")

    assert execute(plane, action(undo, name)) == Outcome.DONE
    assert settle(plane, action(undo, "missing")) == Outcome.DONE


def test_an_abort_that_comes_first_voids_the_attempt(plane, name):
    drain = action("drain_host", name)

    assert [abort(plane, drain), execute(plane, drain)] == [Outcome.VOID, Outcome.REFUSED]
    assert not plane.is_closed(name)


# Release 0.4.0 had small fences, and kept no list of pods.
OLD_ID = "0123abcd-17"


def old_attempt(kind, target, **params):
    return Attempt(OLD_ID, 1, 17, kind, target, params)


def leave_as_0_4_0(plane, *what, state, spec, annotations=None):
    mark = f"v1.17.1.{xxhash.xxh32_hexdigest(OLD_ID.encode())}.{state}"
    metadata = {"labels": {"galewatch.io/attempt": mark}, "annotations": annotations or {}}
    patch = json.dumps({"metadata": metadata, "spec": spec})
    plane.kubectl("patch", *what, "--field-manager=galewatch", "-p", patch)


def test_a_drain_begun_by_0_4_0_is_finished_and_undone(plane, name):
    plane.create(pod(name, "web"))
    ours = {"galewatch.io/cordoned-by": OLD_ID}
    leave_as_0_4_0(plane, "node", name, state="running", spec={"unschedulable": True}, annotations=ours)

    eventually(lambda: settle(plane, old_attempt("drain_host", name)) == Outcome.DONE, "the drain")
    assert execute(plane, action("undrain_host", name)) == Outcome.DONE
    assert (plane.evictions(name), plane.is_closed(name)) == (["web"], False)


def test_a_rollback_that_0_4_0_wedged_under_its_throttle_is_finished_and_the_throttle_undone(plane, name):
    serve_v2(plane, name)
    plane.kubectl("create", "quota", "galewatch-throttle", "-n", name)
    leave_as_0_4_0(plane, "quota/galewatch-throttle", "-n", name, state="done", spec={"hard": {"pods": "1"}})
    eventually(lambda: quota(plane, name)["status"].get("used"), "the quota")
    v1 = {"template": {"spec": {"containers": [{"name": "web", "image": "registry.test:5000/web:v1"}]}}}
    leave_as_0_4_0(plane, "deployment/web", "-n", name, state="running", spec=v1)

    throttle = old_attempt("throttle_tenant", name)
    eventually(lambda: tend(plane, throttle) or quota(plane, name)["spec"]["hard"]["pods"] == "2", "a loan")
    finish_rollout(plane, name, old_attempt("rollback_deploy", f"{name}/web", **{"from": "v2", "to": "v1"}))
    assert settle(plane, throttle) == Outcome.DONE
    assert execute(plane, action("unthrottle_tenant", name)) == Outcome.DONE
    assert quota(plane, name)["spec"] == {}


@pytest.mark.parametrize("status", [429, 503])
def test_a_write_that_a_busy_server_turns_away_is_tried_again(plane, name, monkeypatch, status):
    async def turned_away(self, *_):
        monkeypatch.undo()
        self.may_have_written = True
        raise api.ApiError(status, b"", wait_s=7)

    monkeypatch.setattr(Api, "write", turned_away)
    drain = action("drain_host", name)

    answer = reply(plane, "execute", drain)
    assert [answer.outcome, answer.wait_s, settle(plane, drain)] == [Outcome.LOST, 7, Outcome.VOID]
    assert execute(plane, replace(drain, attempt=2)) == Outcome.RUNNING


def test_an_aborted_drain_whose_taint_was_made_but_answered_502_is_in_force(plane, name, monkeypatch):
    async def made_but_502(*arguments):
        monkeypatch.undo()
        await Api.write(*arguments)
        raise api.ApiError(502, b"")

    monkeypatch.setattr(Api, "write", made_but_502)
    drain = action("drain_host", name)
    outcomes = execute(plane, drain), abort(plane, drain)
    assert overview(Scene().run(answers(*outcomes), 10).rig.gate.view).in_force


def test_a_write_that_is_sent_twice_is_made_once_and_not_called_refused(plane, name, monkeypatch):
    async def twice(*arguments):
        monkeypatch.undo()
        await Api.write(*arguments)
        await Api.write(*arguments)

    monkeypatch.setattr(Api, "write", twice)

    assert execute(plane, action("drain_host", name)) == Outcome.RUNNING
    assert len(plane.agent_writes(name)) == 1
