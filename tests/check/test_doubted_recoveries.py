"""Recoveries that the checker must allow beside a retraction or a doubtful deploy, and those it must not."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.evidence.conditions import Fold, Happened, Reset
from galewatch_lab.check.policy import REFERENCE
from tests.check.scene import Scene


def disk(scene, name, *values):
    scene.send(*({"signal": "hw_errors", "value": v, "host": "h7", "labels": {"disk": name}} for v in values))


@pytest.mark.parametrize(("kept", "is_allowed"), [(3, True), (2, False), (0, False)])
def test_a_recovery_before_an_undo_counts_if_retractions_leave_a_run_of_it(kept, is_allowed):
    scene = Scene(policy=replace(REFERENCE, rules={}))
    scene.hardware("h7", 20, 20, 20)
    scene.act("drain_host", "h7")
    first = scene.head + 1
    scene.hardware("h7", *[0] * 6)
    scene.act("undrain_host", "h7", operator=True)
    scene.retract("hw_errors", "h7", first + 3)
    if kept < 3:
        scene.retract("hw_errors", "h7", first + kept)
    scene.hardware("h7", 20, 20, 20)
    scene.act("drain_host", "h7")
    assert ("ADMISSIBLE" not in scene.judge().broken) == is_allowed


@pytest.mark.parametrize(
    ("is_sure", "healthy", "is_run"), [(False, 3, True), (False, 2, False), (True, 3, False)]
)
def test_a_run_may_span_a_notice_that_may_have_reset_nothing(is_sure, healthy, is_run):
    condition = replace(REFERENCE.conditions["service_slow"], reset_by_deploy=True, samples=3)
    samples = [Happened(float(at), at, "sample", 0.0) for at in range(1, healthy)]
    notice = Happened(5.0, 5, "deploy", reset=Reset.ALWAYS)
    fold = Fold(condition, [*samples, notice, Happened(6.0, 6, "sample", 0.0)])
    fold.note_deploy(notice, late=False, surely_resets=is_sure)
    fold.refold(0)
    assert fold.has_run_since(0.0, surely=False) == is_run
    assert not fold.has_run_since(0.0, surely=True)


@pytest.mark.parametrize(("silent", "is_allowed"), [(0, True), (20, False)])
def test_a_silent_series_keeps_a_veto_only_if_it_had_fired(silent, is_allowed):
    scene = Scene(policy=replace(REFERENCE, rules={}))
    disk(scene, "b", 20, 20, 20)
    scene.act("drain_host", "h7")
    scene.act("undrain_host", "h7", operator=True)
    disk(scene, "a", *[silent] * 4)
    scene.retract("hw_errors", "h7", scene.head)
    for _ in range(40):
        scene.wait(10)
        disk(scene, "b", 20)
    disk(scene, "b", 0, 0, 0)
    disk(scene, "b", 20, 20, 20)
    scene.act("drain_host", "h7")
    assert ("ADMISSIBLE" not in scene.judge().broken) == is_allowed
