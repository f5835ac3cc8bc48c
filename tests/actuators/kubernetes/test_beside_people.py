"""Workloads that people deploy, stop or roll back beside an action."""

from dataclasses import replace

import pytest

from galewatch.actuators.base import Outcome
from galewatch.actuators.kubernetes.api import ApiError
from galewatch.actuators.kubernetes.rollback import LAST_ROLLBACK_LABEL, rollback_label
from tests.actuators.kubernetes.fake import NOW
from tests.actuators.kubernetes.scene import action
from tests.actuators.kubernetes.test_delete_pod import server as server
from tests.actuators.kubernetes.test_own_objects import delete
from tests.discovery.test_fleet import template


def on_db(verb, **params):
    return replace(action(verb, "shop/db", **params), decided_at=NOW)


@pytest.mark.parametrize("edit", ["undo", "deploy"])
def test_2423_a_restart_ends_when_its_template_is_replaced(server, edit):
    assert server.ask("execute", restart := on_db("restart")).outcome == Outcome.RUNNING
    assert server.ask("settle", restart).outcome == Outcome.RUNNING
    pod = server.edit("statefulsets", "db")["spec"]["template"]
    if edit == "undo":
        del pod["metadata"]["annotations"]
    else:
        pod["spec"]["containers"][0]["image"] = "app:v2"
    assert server.ask("settle", restart).outcome != Outcome.RUNNING


@pytest.mark.parametrize("is_autoscaled", [False, True])
def test_2425_a_stopped_workload_is_not_scaled(server, is_autoscaled):
    server.edit("statefulsets", "db")["spec"]["replicas"] = 0
    if is_autoscaled:
        server.add_autoscaler("db", 4)
    assert server.ask("execute", on_db("scale", by=2, max=20)).outcome == Outcome.REFUSED


@pytest.mark.parametrize("earlier", ["v3", "v1"])
def test_2426_a_person_can_roll_a_version_back_again(server, earlier):
    workload = server.edit("statefulsets", "db")
    workload["metadata"]["labels"][LAST_ROLLBACK_LABEL] = rollback_label(earlier, "v0", 2)
    for number, pod in (3, template("app:v0")), (4, workload["spec"]["template"]):
        data = {"spec": {"template": pod}}
        server.add("controllerrevisions", f"db-{number}", owner=workload, revision=number, data=data)
    order = replace(on_db("rollback_deploy", **{"from": "v1", "to": "v0"}), by_person=True)
    assert server.ask("execute", order).outcome == Outcome.RUNNING


@pytest.mark.parametrize(("image", "outcome"), [("app:v1", Outcome.RUNNING), ("app:v2", Outcome.FAILED)])
def test_a_refused_eviction_waits_only_until_a_deploy(server, image, outcome):
    def refuse(_):
        raise ApiError(429, b"it would violate the disruption budget")

    server.evict = refuse
    server.ask("execute", attempt := delete())
    server.edit("statefulsets", "db")["spec"]["template"]["spec"]["containers"][0]["image"] = image
    assert server.ask("settle", attempt).outcome is outcome
