"""Failing instances and hosts that leave the inventory, as the real gate and the checker read them."""

from unittest import mock

import pytest
from msgspec.structs import replace

from galewatch.gate import records
from galewatch.lab.check import api
from galewatch.lab.check.judge import judge
from galewatch.lab.check.policy import REFERENCE, Kind
from tests.check.rehearsed import rehearse
from tests.check.scene import INVENTORY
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


@pytest.mark.parametrize(
    ("rule", "answer", "tell", "how", "check"),
    [
        ("arbiter.effects.Effects._is_hidden_by", True, after_a_reboot, False, "OTHER_CAUSE"),
        ("arbiter.effects.Effects._is_hidden_by", False, after_a_reboot, True, "NEED_MET"),
    ],
)
def test_a_gate_that_acts_too_soon_or_never_is_caught(rule, answer, tell, how, check):
    with mock.patch(f"galewatch.gate.{rule}", return_value=answer):
        assert check in judge(tell(how).record()).broken
