"""Small forms of random histories on which the checker once misjudged the gate."""

from unittest import mock

import pytest
from msgspec.structs import replace

from galewatch.gate import records
from galewatch_lab.check import api
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Kind, Premise
from tests.check.scene import Scene
from tests.check.test_absences import ON_ERRORS, errors_of_pair, place
from tests.check.test_stories import WEB, Story

DISK = {"host": "h7", "labels": {"disk": "b"}}


def test_a_veto_ends_although_another_series_has_had_a_retraction():
    story = Story(replace(REFERENCE, rules={}))
    story.samples("hw_errors", 0, 4, {"host": "h7"})
    last = story.position
    story.samples("hw_errors", 20, 3, DISK)
    story.until("drain_host", "done")
    story.request("undrain_host", "h7")
    story.until("undrain_host", "done")
    story.retract("hw_errors", {"host": "h7"}, last, last)
    story.samples("hw_errors", 0, 3, DISK)
    story.samples("hw_errors", 20, 3, DISK)
    assert [kind for kind, _ in story.taken()] == ["drain_host", "undrain_host", "drain_host"]


@pytest.mark.parametrize(
    ("healthy", "is_retracted", "is_kept"), [(3, False, True), (2, False, False), (3, True, False)]
)
def test_beside_a_retraction_a_veto_still_lasts_until_a_true_recovery(healthy, is_retracted, is_kept):
    def disk(*values):
        scene.send(*({"signal": "hw_errors", "value": value, **DISK} for value in values))

    scene = Scene(policy=replace(REFERENCE, rules={}))
    disk(20, 20, 20)
    scene.act("drain_host", "h7")
    scene.act("undrain_host", "h7", operator=True)
    scene.hardware("h7", 0, 0, 0, 0)
    scene.retract("hw_errors", "h7", scene.head)
    first = scene.head + 1
    disk(*[0] * healthy)
    if is_retracted:
        scene.retract("hw_errors", "h7", first)
    disk(20, 20, 20)
    scene.act("drain_host", "h7")
    assert list(scene.judge().broken) == ["ADMISSIBLE"] * (not is_kept)


def drained_and_rebooted(has_neighbour=False):
    reboot = Kind("host", ON_ERRORS, settles_s=5)
    story = Story(replace(REFERENCE, actions=REFERENCE.actions | {"reboot": reboot}, rules={}))
    story.change(api.Patch(hosts=[api.Host("new", "r0")]))
    place(story, "new")
    if has_neighbour:
        story.change(api.Patch(services=[api.Service("idle", "g1", "t", ["new", "h1"], "v1")]))
        neighbour_is_well(story, 30)
    story.samples("hw_errors", 20, 3, {"host": "new"})
    story.until("drain_host", "done")
    errors_of_pair(story, 0.1, "new")
    story.until("reboot", "done")
    return story


def neighbour_is_well(story, count):
    story.samples("error_rate", 0, count, {"service": "idle", "host": "new"})


def cool(story):
    story.samples("hw_errors", 0, 3, {"host": "new"})
    story.hardware(5, 90)
    return story


def after_two_reboots():
    story = drained_and_rebooted()
    story.wait(6)
    errors_of_pair(story, 0.1, "new")
    story.until("reboot", "claimed")
    story.wait(10)
    place(story)
    return cool(story)


def test_an_emptied_host_must_have_come_back_from_its_last_reboot():
    assert [kind for kind, _ in after_two_reboots().taken()] == ["drain_host", "reboot", "reboot"]


def beside_a_neighbour(reports_again):
    story = drained_and_rebooted(has_neighbour=True)
    story.wait(10)
    place(story)
    story.wait(15)
    neighbour_is_well(story, 3 * reports_again)
    story.wait(15)
    return cool(story)


@pytest.mark.parametrize("reports_again", [False, True])
def test_once_the_failing_instance_has_left_a_neighbour_must_show_that_the_host_is_back(reports_again):
    assert (("undrain_host", "new") in beside_a_neighbour(reports_again).taken()) == reports_again


@pytest.mark.parametrize(
    ("rule", "answer", "tell", "check"),
    [
        ("effects.Effects._is_hidden_by", True, after_two_reboots, "OTHER_CAUSE"),
        (
            "aftermath.aftercare.Aftercare._may_be_down",
            False,
            lambda: beside_a_neighbour(False),
            "OTHER_CAUSE",
        ),
        ("aftermath.aftercare.Aftercare._is_spent", False, lambda: beside_a_neighbour(True), "NEED_MET"),
    ],
)
def test_a_gate_that_undrains_too_soon_or_never_is_caught(rule, answer, tell, check):
    with mock.patch(f"galewatch.gate.decider.{rule}", return_value=answer):
        assert check in judge(tell().record()).broken


@pytest.mark.parametrize(("bad_samples", "taken"), [(0, [("rollback_deploy", "v1")]), (2, [])])
def test_a_version_that_failed_on_another_condition_has_no_benefit_of_a_doubt(bad_samples, taken):
    """Its errors were all bad, and too few to fire."""
    on_latency = Kind("service", [Premise("service_slow", "firing")], reverts_deploy_within_s=900)
    story = Story(replace(REFERENCE, actions=REFERENCE.actions | {"rollback_slow": on_latency}))
    story.order(records.Hold("service", "web", True, "rollback_slow"))
    story.samples("latency_ms", 9000, 3, *({"service": "web", "host": host} for host in WEB))
    story.errors(0.1 * bool(bad_samples), bad_samples or 3)
    story.deploy("v2")
    story.samples("latency_ms", 1, 3, *({"service": "web", "host": host} for host in WEB))
    story.errors(0.1)
    assert story.taken() == taken
    assert bool(bad_samples) == any(each.rule == "unless" for each in story.decisions)
