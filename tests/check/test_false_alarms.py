"""Stories of the real gate in which the checker once found a fault where there was none."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from galewatch.gate import records
from galewatch_lab.check import api
from galewatch_lab.check.evidence.conditions import Fold, State, of_variants
from galewatch_lab.check.evidence.stretch import Happened
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Budget, Condition, Kind, Premise, Signal, Threshold
from galewatch_lab.check.record import Record
from tests.check.test_stories import Story

RECORDS = Path(__file__).with_name("records")


def outcomes_with_no_violation(story, target):
    assert judge(story.record()).violations == []
    return [decision.outcome for decision in story.decisions if decision.subject == target]


def test_a_shadow_that_a_budget_blocks_is_not_required_once_a_doubt_ends():
    rules = {"seldom": Budget(action="drain_host", per="fleet", share=0, at_least=1, within_s=90)}
    story = Story(replace(REFERENCE, rules=rules))
    story.order(records.SetMode("drain_host", "shadow"))
    story.samples("hw_errors", 20, 3, {"host": "h17"})
    story.wait(5)
    story.hardware(20, 10)
    story.samples("hw_errors", 20, 1, {"host": "h7"})
    position = story.position
    story.hardware(20, 1)
    story.retract("hw_errors", {"host": "h7"}, position, position)
    story.hardware(20, 25)
    assert outcomes_with_no_violation(story, "h7") == ["blocked"]


@pytest.mark.parametrize(("unknown_after_s", "acts_from_s"), [(120, 58), (25, 49)])
def test_a_clear_series_that_lapses_may_be_forgotten_with_its_lag(unknown_after_s, acts_from_s):
    """The sender is 22 s late, and gains 2 s once."""
    story = Story(replace(REFERENCE, unknown_after_s=unknown_after_s))
    start = story.time
    dates = 3.11, 8.27, 9.4, 12.25, 15.38, 18.49, 21.34, 24.2, 27.38, 30.31, 33.2, 36.3
    for number, date in enumerate(dates):
        story.run_until(start + 25.5 + 3 * number)
        story.send([api.Event(start + date, "hw_errors", host="h7", value=50.0 * (number >= 6))])
    story.wait(5)
    assert outcomes_with_no_violation(story, "h7") == ["act"]
    assert acts_from_s < story.decisions[0].time - start < acts_from_s + 6


def test_lines_that_are_too_old_to_be_samples_count_in_later_windows():
    signals = {"kills": Signal("host", pattern="out of memory", within_s=60)}
    conditions = {"starved": Condition("kills", Threshold(above=5), Threshold(below=1))}
    actions = {"reboot": Kind("host", [Premise("starved", "firing")])}
    story = Story(
        replace(
            REFERENCE, signals=signals, conditions=conditions, actions=actions, rules={}, unknown_after_s=25
        )
    )
    story.send([api.Event(story.time, "kills", host="h7", text="fine")])
    story.wait(35)
    story.send([api.Event(story.time - 34 + n, "kills", host="h7", text="out of memory") for n in range(7)])
    for _ in range(5):
        story.wait(1)
        story.send([api.Event(story.time, "kills", host="h7", text="fine")])
    story.wait(4)
    assert outcomes_with_no_violation(story, "h7") == ["act"]


def test_a_rollback_in_shadow_takes_its_own_shadow_for_what_ran():
    """So errors that outlast the shadow are those of v1, which makes v3 a look-alike."""
    story = Story()
    story.order(records.SetMode("rollback_deploy", "shadow"))
    story.errors(0.0)
    story.deploy("v2")
    story.errors(0.1)
    story.until("rollback_deploy", "shadow")
    story.errors(0.1)
    story.deploy("v3")
    story.errors(0.1)
    story.wait(5)
    assert outcomes_with_no_violation(story, "web") == ["act", "no_action"]


def test_an_approval_that_a_hold_cancels_after_its_time_was_shortened_casts_no_veto():
    story = Story()
    story.order(records.SetMode("drain_host", "approve", 60))
    story.hardware(20, 6)
    story.order(records.SetMode("drain_host", "approve", 2))
    story.hardware(20, 4)
    story.order(records.Hold("host", "h7", True))
    story.hardware(20, 2)
    story.order(records.SetMode("drain_host", "live"))
    story.order(records.Hold("host", "h7", False))
    story.hardware(20, 10)
    assert outcomes_with_no_violation(story, "h7").count("act") == 2


def test_a_healthy_run_counts_though_another_series_of_the_subject_may_fire():
    condition, happened = (
        REFERENCE.conditions["host_faulty"],
        [Happened(t, t, "sample", 0) for t in (5, 6, 7)],
    )
    well, doubted = Fold(condition, happened), Fold(condition, [])
    well.refold(0)
    doubted.doubt(State.FIRING, 8)
    both = of_variants(condition, [well, doubted])
    assert both.shows_since(State.CLEAR, 5, surely=False)
    assert not both.shows_since(State.CLEAR, 6, surely=False)
    assert not both.shows_since(State.FIRING, 5, surely=False)


@pytest.mark.parametrize("name", sorted(path.name for path in RECORDS.glob("alarm-*.zip")))
def test_a_kept_record_breaks_no_check(name, tmp_path):
    """Each is the start of a random life, and is named for what the checker had wrong."""
    shutil.unpack_archive(RECORDS / name, tmp_path)
    assert judge(Record.load(tmp_path)).violations == []
