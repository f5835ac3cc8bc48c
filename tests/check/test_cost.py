"""The checker's work grows no faster than the record. Work is counted in calls, not in seconds."""

import cProfile
from unittest import mock

import pytest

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
