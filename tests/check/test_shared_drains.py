"""A host is drained twice over. The real gate and the checker must agree on what keeps each undo."""

import pytest
from msgspec.structs import replace

from galewatch.gate import records
from galewatch.gate.decider import rules
from galewatch.gate.decider.effects import Effects
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Condition, Kind, Premise, Signal, Threshold
from tests.check.test_stories import Story

POLICY = replace(
    REFERENCE,
    signals=REFERENCE.signals | {name: Signal("host") for name in ("heat", "fan")},
    conditions=REFERENCE.conditions
    | {name: Condition(name, Threshold(above=5), Threshold(below=1)) for name in ("heat", "fan")},
    actions=REFERENCE.actions
    | {
        "cool": Kind("host", [Premise("heat", "firing")]),
        "uncool": Kind(
            "host",
            [Premise("heat", "clear"), Premise("fan", "firing")],
            undoes="cool",
            unless=REFERENCE.actions["drain_host"].unless,
        ),
    },
)
CHECKS = {
    "premise": "OTHER_CAUSE",
    "fact": "OTHER_CAUSE",
    "approval": "OTHER_CAUSE",
    "hold": "HELD",
    "veto": "ADMISSIBLE",
    "expiry": "ADMISSIBLE",
}


def report(story, seconds, **values):
    for _ in range(seconds // 2):
        for signal, value in values.items():
            story.samples(signal, value, 1, {"host": "h7"})
        story.wait(2 - 0.1 * len(values))


def kept_by(obstacle):
    """Both symptoms have gone, and only this has kept `uncool` for over a minute."""
    story = Story(POLICY)
    report(story, 80, hw_errors=20, heat=9)
    if obstacle in ("approval", "veto", "expiry"):
        story.order(records.SetMode("uncool", "approve", 5 if obstacle == "expiry" else 600))
    elif obstacle == "hold":
        story.order(records.Hold("host", "h7", True, "uncool"))
    elif obstacle == "fact":
        story.samples("burn_in", 1, 1, {"host": "h7"})
    if obstacle in ("veto", "expiry"):
        story.order(records.Hold("host", "h7", True))
        report(story, 10, hw_errors=0, heat=0, fan=9)
        story.order(records.Hold("host", "h7", False))
        act = story.until("uncool", "pending")
        if obstacle == "veto":
            story.order(records.Approve(act.id, False, author="ada"))
        story.wait(6)
        story.order(records.SetMode("uncool", "live"))
    report(story, 10, hw_errors=0, heat=9 * (obstacle == "approval"), fan=9 * (obstacle != "premise"))
    report(story, 90, hw_errors=0, heat=0, fan=9 * (obstacle != "premise"))
    return story


@pytest.mark.parametrize("obstacle", CHECKS)
def test_both_undos_wait_and_then_run(obstacle):
    story = kept_by(obstacle)
    assert sorted(act.kind for act in story.actions.values() if act.state == "done") == ["cool", "drain_host"]
    story.samples("burn_in", 0, 1, {"host": "h7"})
    story.order(records.Hold("host", "h7", False, "uncool"))
    story.order(records.SetMode("uncool", "live"))
    report(story, 70, hw_errors=0, heat=0, fan=9)
    assert sorted(kind for kind, _ in story.taken()) == ["cool", "drain_host", "uncool", "undrain_host"]


@pytest.mark.parametrize("obstacle", CHECKS)
def test_a_gate_that_does_not_wait_is_caught(obstacle, monkeypatch):
    if CHECKS[obstacle] == "OTHER_CAUSE":
        monkeypatch.setattr(Effects, "_still_in_force", lambda *_: None)
    else:
        monkeypatch.setattr(rules, "hold_on_other_undo", lambda *_: None)
    story = kept_by(obstacle)
    assert CHECKS[obstacle] in {one.check for one in judge(story.record()).violations}
