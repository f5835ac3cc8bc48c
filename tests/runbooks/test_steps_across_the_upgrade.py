"""What a person said of a ladder's step under 0.8.0 still holds after the upgrade."""

import pytest

from galewatch.gate import records
from galewatch_compat import steps
from tests.gate.rig import WORKERS
from tests.gate.upgrade.test_labels_after_an_upgrade import reopened
from tests.runbooks.test_episodes import climb, ladder, running
from tests.runbooks.test_outcomes import rig_with


def is_release(entry):
    return entry.holds_record and isinstance(records.unpack_record(entry.payload), records.Hold)


def upgrade(rig, monkeypatch):
    def as_0_8_0_stored_it(state):
        target = state["arbiter"]["targets"]["host:h1"]
        for outcome_check in target.get("trials", ()):
            del outcome_check[9:]
        for past in target["past"]:
            del past[7:]
        if not rig.gate.memory.controls.holds and any(map(is_release, rig.entries)):
            state["memory"]["controls"]["reused"] = {records.hold_name("host", "h1", "drain"): None}
        steps.drop_working_state(state)

    monkeypatch.setattr(steps, "upgrade", as_0_8_0_stored_it)
    reopened(rig)
    for name in WORKERS:
        rig.record(records.Join(name, "s"))


@pytest.mark.parametrize("upgrades_before", ["cancel", "result", "release", "resolve", None])
@pytest.mark.parametrize("releases", [False, True])
def test_a_cancelled_step_ends_its_ladder(monkeypatch, upgrades_before, releases):
    act = running(rig := rig_with(*ladder("drain", "reboot")), "drain")
    release = records.Hold("host", "h1", False, "drain", author="ann")
    story = {
        "cancel": lambda: rig.record(records.Approve(act.id, False, author="ann")).error,
        "result": lambda: rig.result(act, "failed") and None,
        "release": lambda: releases and rig.record(release).error,
        "resolve": lambda: rig.record(records.Resolve(act.id, "done")).error,
    }
    for name, error_of in story.items():
        if name == upgrades_before:
            upgrade(rig, monkeypatch)
        assert not error_of()
    assert climb(rig) == ["drain"]


@pytest.mark.parametrize("upgrades", ["while it runs", "while it settles", None])
def test_a_step_that_a_person_asked_for_is_not_repeated(monkeypatch, upgrades):
    act = running(rig := rig_with(*ladder("kick", "reboot")), "kick")
    assert rig.request("kick", "h1").outcome == "merged"
    if upgrades == "while it runs":
        upgrade(rig, monkeypatch)
    rig.result(act, "done")
    if upgrades == "while it settles":
        upgrade(rig, monkeypatch)
    assert climb(rig) == ["kick"]
