"""The checker forbids an action while a sender is catching up, and requires it afterwards."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.api import Event
from galewatch_lab.check.evidence.conditions import Fold, State, Veil
from galewatch_lab.check.evidence.stretch import Happened
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE
from galewatch_lab.check.record import Batch
from tests.check.scene import Scene
from tests.check.test_stories import Story


def replay(scene, value, lag_s, gain_s, seconds):
    """Each second brings a sample that is `gain_s` less late than the last."""
    for second in range(seconds):
        scene.hardware("h7", value, age=max(0, lag_s - gain_s * second))
        scene.tick(0.99)


@pytest.mark.parametrize(
    ("lag_s", "gain_s", "seconds", "is_allowed"),
    [(100, 2, 30, False), (100, 2, 50, True), (60, 0, 10, False), (60, 0, 20, True), (10, 0, 5, True)],
)
def test_a_drain_waits_until_the_lag_has_stopped_shrinking(lag_s, gain_s, seconds, is_allowed):
    scene = Scene()
    replay(scene, 20, lag_s, gain_s, seconds)
    scene.act("drain_host", "h7")
    assert ("ADMISSIBLE" not in scene.judge().broken) == is_allowed


@pytest.mark.parametrize(("gain_s", "is_required"), [(0, True), (1, False)])
def test_a_sender_that_is_always_equally_late_still_gets_its_drain(gain_s, is_required):
    scene = Scene()
    replay(scene, 20, 70, gain_s, 45)
    assert ("NEED_MET" in scene.judge().broken) == is_required


@pytest.mark.parametrize(("seconds", "is_allowed"), [(10, False), (30, True)])
def test_a_recovery_in_a_backlog_lifts_no_drain_until_its_sender_has_caught_up(seconds, is_allowed):
    scene = Scene()
    scene.fail("h7")
    scene.act("drain_host", "h7")
    scene.wait(70)
    replay(scene, 0, 60, 2, seconds)
    scene.act("undrain_host", "h7")
    assert ("ADMISSIBLE" not in scene.judge().broken) == is_allowed


@pytest.mark.parametrize("page_entries", [1, 7, 1000])
def test_a_sender_that_was_already_late_while_healthy_waits_no_more(page_entries):
    """So the sieve must keep its healthy samples."""
    scene = Scene()
    replay(scene, 0, 60, 0, 40)
    replay(scene, 20, 60, 0, 3)
    scene.act("drain_host", "h7")
    assert scene.judge(page_entries).violations == []


def test_a_replay_that_stalls_is_still_behind():
    scene = Scene()
    replay(scene, 20, 70, 3, 10)
    scene.wait(30)
    scene.act("drain_host", "h7")
    assert "ADMISSIBLE" in scene.judge().broken


@pytest.mark.parametrize(("gain_s", "is_allowed"), [(0, False), (0.05, False), (2, True)])
def test_a_sender_that_was_in_time_is_behind_until_it_is_in_time_again(gain_s, is_allowed):
    scene = Scene()
    replay(scene, 0, 0, 0, 10)
    scene.wait(70)
    replay(scene, 20, 60, gain_s, 40)
    scene.act("drain_host", "h7")
    assert ("ADMISSIBLE" not in scene.judge().broken) == is_allowed


@pytest.mark.parametrize(("gain_s", "is_allowed"), [(0, False), (2, True)])
def test_a_sender_that_is_cut_off_again_as_it_catches_up_is_behind_until_it_is_back(gain_s, is_allowed):
    scene = Scene()
    replay(scene, 0, 0, 0, 10)
    scene.wait(30)
    replay(scene, 0, 25, 2, 4)
    scene.wait(50)
    replay(scene, 20, 60, gain_s, 40)
    scene.act("drain_host", "h7")
    assert ("ADMISSIBLE" not in scene.judge().broken) == is_allowed


def test_a_lag_that_wavers_around_the_limit_waits_only_once():
    scene = Scene()
    for step in range(12):
        scene.hardware("h7", 20, age=14.5 if step % 2 else 15.5)
        scene.tick(2)
    scene.hardware("h7", 20, age=15.5)
    scene.act("drain_host", "h7")
    assert "ADMISSIBLE" not in scene.judge().broken


@pytest.mark.parametrize(
    ("seconds", "is_paged", "is_broken"), [(90, False, True), (90, True, False), (50, False, False)]
)
def test_a_fault_that_a_backlog_holds_back_for_a_minute_owes_a_page(seconds, is_paged, is_broken):
    scene = Scene()
    scene.run = replace(scene.run, pager=True)
    replay(scene, 20, 110, 0.5, seconds)
    if is_paged:
        scene.paged("behind hw_errors")
    scene.wait(50)
    assert ("BEHIND_PAGES" in scene.judge().broken) == is_broken


def test_the_gate_pages_a_fault_that_a_backlog_holds_back():
    story = Story()
    for second in range(130):
        story.wait(1)
        story.send([Event(story.time - 110 + second / 2, "hw_errors", host="h7", value=20.0)])
    verdict = judge(story.record())
    assert (verdict.violations, verdict.judged["BEHIND_PAGES"]) == ([], 1)


@pytest.mark.parametrize(("age_s", "taken"), [(0, [("drain_host", "h7")]), (70, [])])
def test_a_sample_with_no_value_ends_the_wait_if_it_comes_in_time(age_s, taken):
    story = Story()
    for second in range(10):
        story.wait(1)
        story.send([Event(story.time - 100 + 3 * second, "hw_errors", host="h7", value=20.0)])
    story.send([Event(story.time - age_s, "hw_errors", host="h7")])
    assert story.taken() == taken


@pytest.mark.parametrize("pause_s", [10, 40])
def test_the_time_to_decision_includes_a_senders_backlog(pause_s):
    """A sender has a bad sample due every 3 s. After a pause it sends one a second, and so catches up."""
    scene = Scene()
    due = [scene.time + 3 * number for number in range(pause_s // 2)]
    scene.wait(pause_s)
    for time in due:
        scene.hardware("h7", 20, age=scene.time - time)
        scene.change(Batch, scheduled=time)
        scene.tick(0.99)
    decision = scene.act("drain_host", "h7")
    verdict = scene.judge()
    assert not verdict.violations and len(verdict.needs) == 1
    assert verdict.needs[0].time_to_decision == pytest.approx(decision.time - due[2], abs=0.1)


def test_a_fault_from_a_wait_that_may_have_ended_does_not_surely_hide_a_later_wait():
    happened = []
    fold = Fold(REFERENCE.conditions["host_faulty"], happened)

    def report(value, behind):
        for _ in range(3):
            happened.append(Happened(len(happened), len(happened) + 1, value=value))
            fold.refold(len(happened) - 1)
            fold.follow_wait(behind, len(happened))

    report(20, Veil.SURE)
    report(0, Veil.SURE)
    assert fold.possible == State.UNKNOWN
    report(0, Veil.POSSIBLE)
    report(0, Veil.SURE)
    assert fold.possible == State.UNKNOWN | State.CLEAR


@pytest.mark.parametrize("wait_at_first", [Veil.SURE, Veil.POSSIBLE])
def test_a_fault_that_lasts_into_a_sure_wait_hides_its_recovery(wait_at_first):
    happened = []
    fold = Fold(REFERENCE.conditions["host_faulty"], happened)
    for value, behind in [(20, wait_at_first)] * 3 + [(20, Veil.POSSIBLE)] + [(0, Veil.SURE)] * 3:
        happened.append(Happened(len(happened), len(happened) + 1, value=value))
        fold.refold(len(happened) - 1)
        fold.follow_wait(behind, len(happened))
    assert (fold.state, fold.possible) == (State.CLEAR, State.UNKNOWN)
