"""A deploy clears a condition that has `reset_by_deploy`. That is no recovery, so no undo may rest on it."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.policy import REFERENCE, Kind, Premise
from tests.check.test_stories import WEB, Story

BAD, BETWEEN, HEALTHY = 0.1, 0.03, 0.0


@pytest.fixture
def story():
    """The service's load has just been shed, and the undo waits for the hold-down."""
    actions = {
        "shed": Kind("service", [Premise("service_errors", "firing")]),
        "unshed": Kind("service", [Premise("service_errors", "clear")], undoes="shed"),
    }
    story = Story(replace(REFERENCE, actions=actions, rules={"hold_down": REFERENCE.rules["hold_down"]}))
    story.errors(BAD)
    story.until("shed", "done")
    story.wait(1)
    return story


def kinds(story):
    return [action.kind for action in story.actions.values()]


@pytest.mark.parametrize("earliest_comes_last", [False, True])
def test_two_notices_of_one_deploy_undo_nothing_while_every_sample_is_bad(story, earliest_comes_last):
    """Three bad samples follow the earlier notice, but only one follows the later."""
    deployed = story.time
    if not earliest_comes_last:
        story.deploy("v2")
    story.errors(BAD, count=2)
    story.deploy("v2")
    if earliest_comes_last:
        story.deploy("v2", ago_s=story.time - deployed)
    story.errors(BAD, count=1)
    story.wait(60)
    assert kinds(story) == ["shed"]


@pytest.mark.parametrize(("value", "count"), [(BAD, 0), (BAD, 2), (BETWEEN, 5), (HEALTHY, 2)])
def test_an_undo_waits_for_a_whole_healthy_run_after_a_deploy(story, value, count):
    story.deploy("v2")
    story.errors(value, count)
    story.wait(45)
    assert kinds(story) == ["shed"]
    story.errors(HEALTHY)
    story.wait(5)
    assert kinds(story) == ["shed", "unshed"]


def test_a_deploy_voids_a_recovery_whose_undo_has_yet_to_be_decided(story):
    story.errors(HEALTHY)
    story.wait(1)
    story.deploy("v2")
    story.errors(BAD, count=2)
    story.wait(45)
    assert kinds(story) == ["shed"]
    story.errors(HEALTHY)
    story.wait(5)
    assert kinds(story) == ["shed", "unshed"]


def test_a_healthy_series_does_not_speak_for_another_that_was_reset(story):
    def route(name, value, count):
        subjects = ({"service": "web", "host": host, "labels": {"route": name}} for host in WEB)
        story.samples("error_rate", value, count, *subjects)

    route("cart", BAD, 3)
    story.deploy("v2")
    route("cart", BAD, 2)
    story.errors(HEALTHY)
    story.wait(45)
    assert kinds(story) == ["shed"]
    route("cart", HEALTHY, 3)
    story.wait(5)
    assert kinds(story) == ["shed", "unshed"]


def test_a_person_is_paged_if_no_whole_run_follows_the_deploy(story):
    story.deploy("v2")
    for _ in range(8):
        story.errors(BETWEEN, count=1)
        story.wait(10)
    assert kinds(story) == ["shed"]
    assert any("unsettled" in page.key for page in story.pages)
