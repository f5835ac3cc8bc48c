"""Failing instances and hosts that leave the inventory, as the real gate and the checker read them."""

from unittest import mock

import pytest
from msgspec.structs import replace

from galewatch.gate import records
from galewatch_lab.check import api
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Kind
from tests.check.rehearsed import rehearse
from tests.check.scene import INVENTORY, Scene
from tests.check.test_stories import Story

ON_ERRORS = [replace(REFERENCE.actions["rollback_deploy"].when[0], on_more_than=0.4)]
PAIR = INVENTORY.services[1]


def place(story, *hosts):
    story.change(api.Patch(services=[replace(PAIR, hosts=[*hosts, *PAIR.hosts])]))
    story.wait(1)


def vetoed(**labels):
    """The drain of h0, where `pair` fails and `web` is well."""
    story = Story(replace(REFERENCE, actions={"drain_host": Kind("host", ON_ERRORS)}, rules={}))
    place(story, "h0")
    story.order(records.SetMode("drain_host", "approve", 600))
    story.errors(0.0)
    errors_of_pair(story, 0.1, **labels)
    story.order(records.Approve(story.until("drain_host", "pending").id, False))
    story.order(records.SetMode("drain_host", "live"))
    return story


def errors_of_pair(story, value, host="h0", count=3, **labels):
    story.samples("error_rate", value, count, {"service": "pair", "host": host, "labels": labels or None})


def test_the_removal_of_the_failing_instance_is_no_recovery():
    place(story := vetoed())
    story.errors(0.1, hosts=["h0"])
    story.hardware(5, 25)
    assert story.taken() == []


def test_a_host_that_left_under_a_veto_recovers_once_it_is_back():
    assert judge(rehearse(7109, rivals=True).record()).violations == []


def after_a_return(healthy):
    place(story := vetoed(path="a"))
    if healthy == "a neighbour":
        story.errors(0.0)
        story.wait(15)
    place(story, "h0")
    for _ in range(3):
        story.errors(0.0)
        errors_of_pair(story, 0.0, path="a" if healthy == "the series that fired" else "b")
        story.wait(15)
    for _ in range(90):
        errors_of_pair(story, 0.1, count=1, path="a")
        story.wait(0.9)
    return story


@pytest.mark.parametrize("healthy", ["a neighbour", "another series", "the series that fired"])
def test_no_sample_ends_a_veto_once_its_failing_instance_has_left(healthy):
    assert after_a_return(healthy).taken() == []


@pytest.mark.parametrize(
    ("leaver", "leaves", "is_lifted"),
    [
        ("the failing instance", "before the drain", True),
        ("the failing instance", "before the veto", False),
        ("the failing instance", "under the veto", False),
        ("a healthy instance", "under the veto", True),
    ],
)
def test_a_recovery_ends_a_veto_only_if_no_failing_instance_has_left(leaver, leaves, is_lifted):
    """A drain after that recovery is faulted if the veto stands, and its absence is if it does not."""

    def broken(is_drained_again):
        undo = Kind("host", [replace(ON_ERRORS[0], state="clear")], undoes="drain_host")
        actions = {"drain_host": Kind("host", [replace(ON_ERRORS[0], on_more_than=0)]), "undrain_host": undo}
        scene = Scene(policy=replace(REFERENCE, actions=actions, rules={}))

        def read(service, value):
            scene.send(*[{"signal": "error_rate", "service": service, "host": "h0", "value": value}] * 3)

        scene.patch(services=[replace(PAIR, hosts=["h0", *PAIR.hosts])])
        read("pair", 0.1 * (leaver == "the failing instance"))
        read("web", 0.1)
        steps = [
            lambda: scene.act("drain_host", "h0"),
            lambda: scene.act("undrain_host", "h0", operator=True),
        ]
        place = ["before the drain", "before the veto", "under the veto"].index(leaves)
        steps.insert(place, lambda: scene.patch(services=[PAIR]))
        for step in steps:
            step()
        read("web", 0.0)
        read("web", 0.1)
        if is_drained_again:
            scene.act("drain_host", "h0")
        scene.wait(20)
        return scene.judge().broken.keys() & {"ADMISSIBLE", "NEED_MET"}

    assert (broken(True), broken(False)) == ((set(), {"NEED_MET"}) if is_lifted else ({"ADMISSIBLE"}, set()))


@pytest.mark.parametrize("leaves", [False, True])
def test_no_recovery_ends_a_veto_once_its_target_has_left(leaves):
    scene = Scene(policy=replace(REFERENCE, rules={}))
    scene.fail("h19")
    scene.act("drain_host", "h19")
    scene.act("undrain_host", "h19", operator=True)
    if leaves:
        scene.patch(remove=api.Removed(hosts=["h19"]))
        scene.patch(hosts=[INVENTORY.hosts[19]])
    scene.hardware("h19", 0, 0, 0)
    scene.fail("h19")
    scene.act("drain_host", "h19")
    assert ("ADMISSIBLE" in scene.judge().broken) == leaves


def test_a_veto_that_came_after_its_failing_instance_had_left_outlasts_that_instances_return():
    """The symptom seemed gone when the person undid the drain, and the instance then came back unchanged."""
    undo = Kind("host", [replace(ON_ERRORS[0], state="clear")], undoes="drain_host")
    actions = {"drain_host": Kind("host", ON_ERRORS), "undrain_host": undo}
    story = Story(replace(REFERENCE, actions=actions, rules={}))
    story.order(records.Hold("host", "h0", True, "undrain_host"))
    place(story, "h0")
    story.errors(0.0)
    errors_of_pair(story, 0.1)
    story.until("drain_host", "done")
    place(story)
    story.errors(0.0)
    story.request("undrain_host", "h0")
    story.wait(5)
    place(story, "h0")
    for _ in range(30):
        errors_of_pair(story, 0.1, count=1)
        story.wait(0.9)
    assert story.taken() == [("drain_host", "h0"), ("undrain_host", "h0")]


def after_a_reboot(came_back):
    reboot = Kind("host", ON_ERRORS, settles_s=5)
    story = Story(replace(REFERENCE, actions=REFERENCE.actions | {"reboot": reboot}, rules={}))
    story.change(api.Patch(hosts=[api.Host("new", "r0")]))
    place(story, "new")
    story.samples("hw_errors", 20, 3, {"host": "new"})
    story.until("drain_host", "done")
    errors_of_pair(story, 0.1, "new")
    story.until("reboot", "done")
    story.order(records.Hold("host", "new", True, "reboot"))
    story.wait(10)
    errors_of_pair(story, 0.1, "new", came_back)
    place(story)
    story.samples("hw_errors", 0, 3, {"host": "new"})
    story.hardware(5, 90)
    return story


@pytest.mark.parametrize("came_back", [False, True])
def test_an_emptied_host_is_undrained_only_if_it_came_back_from_its_reboot(came_back):
    assert (("undrain_host", "new") in after_a_reboot(came_back).taken()) == came_back


@pytest.mark.parametrize("leaves", [False, True])
def test_a_healthy_instance_that_leaves_after_a_reboot_holds_up_no_undo(leaves):
    """The instance that stays goes on reporting, and a deploy ends its symptom."""
    reboot = Kind("host", ON_ERRORS)
    actions = {name: REFERENCE.actions[name] for name in ("drain_host", "undrain_host")}
    story = Story(replace(REFERENCE, actions=actions | {"reboot": reboot}, rules={}))
    place(story, "h0")
    errors_of_pair(story, 0.0)
    story.samples("hw_errors", 20, 3, {"host": "h0"})
    story.until("drain_host", "done")
    story.errors(0.1, hosts=["h0"])
    story.until("reboot", "done")
    story.order(records.Hold("host", "h0", True, "reboot"))
    errors_of_pair(story, 0.0)
    if leaves:
        place(story)
    for second in range(150):
        if second == 90:
            story.deploy("v2")
        story.errors(0.03, count=1, hosts=["h0"])
        story.samples("hw_errors", 20 * (second < 100), 1, {"host": "h0"})
        story.wait(0.8)
    assert ("undrain_host", "h0") in story.taken()


@pytest.mark.parametrize(
    ("rule", "answer", "tell", "how", "check"),
    [
        ("decider.effects.Effects._is_hidden_by", True, after_a_reboot, False, "OTHER_CAUSE"),
        ("decider.effects.Effects._is_hidden_by", False, after_a_reboot, True, "NEED_MET"),
    ],
)
def test_a_gate_that_acts_too_soon_or_never_is_caught(rule, answer, tell, how, check):
    with mock.patch(f"galewatch.gate.{rule}", return_value=answer):
        assert check in judge(tell(how).record()).broken
