"""Workloads that change beside an action."""

from dataclasses import replace

import pytest

from galewatch.actuators.base import Outcome
from galewatch.actuators.kubernetes.rollback import LAST_ROLLBACK_LABEL, rollback_label
from tests.actuators.kubernetes.fake import NOW, FakeServer
from tests.actuators.kubernetes.scene import action
from tests.discovery.test_fleet import Scene, template
from tests.known_bugs.staging import given, with_control


@pytest.fixture
def server():
    server = FakeServer("a", "b")
    server.add_set("db", "a", "b")
    return server


def on_db(verb, **params):
    return replace(action(verb, "shop/db", **params), decided_at=NOW)


@with_control("edit", "undo", "deploy", "2423: a restart waits for a later deploy's rollout")
def test_2423_a_restart_ends_when_its_template_is_replaced(server, edit):
    given(server.ask("execute", restart := on_db("restart")).outcome == Outcome.RUNNING)
    pod = server.edit("statefulsets", "db")["spec"]["template"]
    if edit == "undo":
        del pod["metadata"]["annotations"]
    else:
        pod["spec"]["containers"][0]["image"] = "app:v2"
    assert server.ask("settle", restart).outcome != Outcome.RUNNING


@with_control("looks_between", True, False, "2424: discovery keeps only the newest template")
def test_2424_each_of_two_quick_edits_is_a_deploy(looks_between):
    scene = Scene()
    scene.deploy(template("web:v2"))
    deploys = [scene.find(0.02)] if looks_between else []
    scene.deploy(template("web:v3"))
    deploys += scene.find(0.1), scene.find(0.1)
    assert [one.version for one in deploys if one] == ["v2", "v3"]


@with_control("is_autoscaled", False, True, "2425: only the edited object's count is looked at")
def test_2425_a_stopped_workload_is_not_scaled(server, is_autoscaled):
    server.edit("statefulsets", "db")["spec"]["replicas"] = 0
    if is_autoscaled:
        server.add_autoscaler("db", 4)
    assert server.ask("execute", on_db("scale", by=2, max=20)).outcome == Outcome.REFUSED


@with_control("earlier", "v3", "v1", "2426: a person's rollback gives way as the agent's does")
def test_2426_a_person_can_roll_a_version_back_again(server, earlier):
    workload = server.edit("statefulsets", "db")
    workload["metadata"]["labels"][LAST_ROLLBACK_LABEL] = rollback_label(earlier, "v0", 2)
    for number, pod in (3, template("app:v0")), (4, workload["spec"]["template"]):
        data = {"spec": {"template": pod}}
        server.add("controllerrevisions", f"db-{number}", owner=workload, revision=number, data=data)
    order = replace(on_db("rollback_deploy", **{"from": "v1", "to": "v0"}), by_person=True)
    assert server.ask("execute", order).outcome == Outcome.RUNNING
