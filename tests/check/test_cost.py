"""The checker's work grows no faster than the record. Work is counted in calls, not in seconds."""

import cProfile
from unittest import mock

import pytest

from galewatch_lab.check.api import Instance, Service
from galewatch_lab.check.evidence.deploys import Deploys
from galewatch_lab.check.judge import judge
from tests.check.rehearsed import rehearse
from tests.check.scene import Scene, edited

WEB = "h0", "h1", "h2"


def calls_to_judge(scene):
    record = scene.record(10_000)
    with cProfile.Profile() as profile:
        judge(record)
    return sum(entry.callcount for entry in profile.getstats())


def after_a_version_that_cannot_be_judged(scene):
    scene.deploy("v2")
    scene.send(*({"service": "web", "host": host, "signal": "error_rate", "value": 0.1} for host in WEB))
    scene.deploy("v3")


def with_a_silent_new_host(scene):
    scene.deploy("v2")
    scene.move(*WEB, "h5")


@pytest.mark.parametrize("doubt", [after_a_version_that_cannot_be_judged, with_a_silent_new_host])
def test_a_busy_service_whose_rollback_is_in_doubt_costs_the_same_for_each_sample(doubt):
    def calls(batches):
        scene = Scene()
        scene.errors(*WEB, value=0.0)
        doubt(scene)
        for _ in range(batches):
            scene.errors(*WEB)
        return calls_to_judge(scene)

    assert calls(120) < 4.5 * calls(30)


def test_a_budget_with_a_window_does_not_read_every_past_action_at_each_review():
    def calls(rollbacks):
        scene = Scene(policy=edited("rules", "rollback_budget", within_s=3600, at_least=2))
        for _ in range(rollbacks):
            scene.act("rollback_deploy", "web", {"from": "v2", "to": "v1"}, operator=True)
        before = calls_to_judge(scene)
        for _ in range(20):
            scene.act("drain_host", "h7", operator=True)
        return calls_to_judge(scene) - before

    assert calls(200) < 1.2 * calls(20)


def test_a_rollback_in_doubt_is_not_read_afresh_for_each_batch():
    scene = Scene()
    scene.errors(*WEB, value=0.0)
    after_a_version_that_cannot_be_judged(scene)
    for _ in range(100):
        scene.errors(*WEB)
    with mock.patch.object(Deploys, "_read", autospec=True, side_effect=Deploys._read) as read:
        scene.judge()
    assert 0 < read.call_count < 10


@pytest.mark.parametrize(
    ("seed", "options"),
    [(0, "instances"), (1, "instances labels"), (2, "holes backlogs"), (8, "instances holes")],
)
def test_a_reading_that_is_kept_is_the_one_that_would_be_read_afresh(seed, options):
    kept, agreements = Deploys.proposals, []

    def compared(deploys, kind, service, time):
        readings = kept(deploys, kind, service, time)
        agreements.append(readings == list(deploys._read(kind, service, time)))
        return readings

    record = rehearse(seed, 200, **dict.fromkeys(options.split(), True)).record()
    with mock.patch.object(Deploys, "proposals", compared):
        judge(record)
    assert agreements and all(agreements)


def test_a_leavers_late_samples_do_not_have_its_whole_history_folded_again():
    def calls(history, late):
        scene = Scene()
        scene.deploy("v2")
        for _ in range(history):
            scene.errors("h2")
        scene.wait(2)
        scene.move("h0", "h1")
        scene.deploy("v3")
        for _ in range(late):
            scene.errors("h2", age=scene.time - left_at(scene) + 1)
            scene.errors("h0", "h1")
        return calls_to_judge(scene)

    def left_at(scene):
        return next(entry["time"] for entry in scene.entries if entry["type"] == "change")

    assert calls(200, 30) - calls(200, 10) < 1.2 * (calls(20, 30) - calls(20, 10))


def test_versions_from_before_a_rollback_are_not_read_again():
    def calls(rollbacks, deploys):
        scene = Scene()
        for number in range(rollbacks):
            scene.deploy(f"old{number}")
            scene.act("rollback_deploy", "web", {"from": f"old{number}", "to": "v1"}, operator=True)
        for _ in range(deploys):
            scene.deploy("v2", age=0.005)
            scene.errors(*WEB)
        return calls_to_judge(scene)

    assert calls(40, 30) - calls(40, 10) < 1.2 * (calls(4, 30) - calls(4, 10))


@pytest.mark.parametrize("lag_s", [0, 5])
def test_a_rollout_in_doubt_is_not_read_afresh_for_each_sample(lag_s):
    """Its instances are replaced all the while. One came just before v3, and speaks only after it."""

    def listed(*pods):
        instances = [Instance(name, host, version) for name, host, version in pods]
        return [
            Service("web", "g1", "t", sorted({each.host for each in instances}), "v1", instances=instances)
        ]

    def report(pods, values):
        events = ({"instance": name, "host": host, "value": values[v]} for name, host, v in pods * 3)
        scene.send(*({"service": "web", "signal": "error_rate"} | each for each in events), age=lag_s)

    scene, pods = Scene(), [("a", "h0", "v2"), ("b", "h1", "v3"), ("c", "h2", "v3")]
    scene.deploy("v2", age=lag_s)
    scene.wait(20)
    scene.patch(services=listed(pods[0], ("brief", "h3", "v2"), ("briefer", "h4", "v2")))
    for name, host in ("brief", "h3"), ("briefer", "h4"):
        scene.send({"service": "web", "signal": "error_rate", "instance": name, "host": host, "value": 0.1})
    scene.deploy("v3", age=-0.01)
    scene.patch(services=listed(*pods))
    scene.wait(lag_s + 1)
    for _ in range(4):
        scene.patch(services=listed(*pods))
        for _ in range(25):
            report(pods, {"v2": 0.0, "v3": 0.1})
    with mock.patch.object(Deploys, "_read", autospec=True, side_effect=Deploys._read) as read:
        scene.judge()
    assert 0 < read.call_count < 20
