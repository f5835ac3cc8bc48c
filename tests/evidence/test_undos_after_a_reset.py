"""A deploy clears a condition that has `reset_by_deploy`. That is no recovery, so no undo may rest on it."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.policy import REFERENCE, Kind, Premise
from tests.check.test_stories import WEB, Story
from tests.evidence.stage import Stage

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


@pytest.mark.parametrize("bad_after", [0, 2])
def test_a_series_that_was_reset_and_falls_silent_holds_the_undo_up_and_pages(story, bad_after):
    def route(name, value, count):
        subjects = ({"service": "web", "host": host, "labels": {"route": name}} for host in WEB)
        story.samples("error_rate", value, count, *subjects)

    route("cart", BAD, 3)
    story.deploy("v2")
    route("cart", BAD, bad_after)
    for _ in range(18):
        story.errors(HEALTHY, count=1)
        story.wait(10)
    assert kinds(story) == ["shed"]
    assert "lost error_rate" in [page.key for page in story.pages]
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


@pytest.mark.parametrize("samples_between", [2, 5, 20])
@pytest.mark.parametrize("bad_before_repeat", [3, 2])
def test_a_symptom_that_a_repeat_seemed_to_clear_holds_an_undo_up(bad_before_repeat, samples_between):
    """Three bad samples follow the deploy, and then some between the thresholds. Its notice comes last."""
    actions = {name: REFERENCE.actions[name] for name in ("drain_host", "undrain_host")} | {
        "evict": Kind("host", [Premise("service_errors", "firing"), Premise("service_slow", "clear")]),
        "readmit": Kind("host", [Premise("service_errors", "clear")], undoes="evict"),
    }
    story = Story(replace(REFERENCE, actions=actions, rules={}))
    story.samples("latency_ms", 900, 3, {"service": "web", "host": "h0"})
    story.samples("hw_errors", 50, 3, {"host": "h0"})
    story.until("drain_host", "done")
    deployed = story.time
    story.wait(1)
    story.errors(BAD, bad_before_repeat, ["h0"])
    story.deploy("v2")
    story.errors(BAD, 3 - bad_before_repeat, ["h0"])
    story.errors(BETWEEN, samples_between, ["h0"])
    story.deploy("v2", ago_s=story.time - deployed)
    story.samples("hw_errors", 0, 3, {"host": "h0"})
    story.wait(70)
    assert kinds(story) == ["drain_host"]
    assert any("other_cause" in page.key for page in story.pages)
    story.errors(HEALTHY, 3, ["h0"])
    story.wait(5)
    assert kinds(story) == ["drain_host", "undrain_host"]


@pytest.mark.parametrize("healthy_samples", [5, 20])
def test_a_late_first_notice_leaves_a_series_with_a_healthy_run_clear(healthy_samples):
    stage = Stage()
    stage.errors(BAD, BAD, BAD)
    deployed = stage.time
    stage.errors(BAD, BAD, BAD)
    stage.deploy("v2")
    stage.errors(*[HEALTHY] * healthy_samples, BETWEEN)
    stage.deploy("v2", ago_s=stage.time - deployed)
    assert stage.observations.reading(stage.series("error_rate"), "service_errors").state == "clear"
