"""A premise that only guards an action says nothing of its symptom."""

import random

import pytest

from galewatch.gate import records
from tests.gate.rig import Rig

POLICY = b"""format: 1
signals: {hw_errors: {of: host}, busy: {of: host}}
conditions:
  faulty: {signal: hw_errors, fires: {above: 10}, clears: {below: 1}}
  busy: {signal: busy, fires: {above: 0.5}, clears: {below: 0.5}}
actions:
  fix: {target: host, when: [{condition: faulty, is: firing}, {condition: busy, is: clear}]}
"""
UNDO = b"""  unfix:
    {target: host, undoes: fix, when: [{condition: faulty, is: clear}, {condition: busy, is: clear}]}
"""
BUDGET = b"rules: {one: {type: budget, action: fix, per: fleet, share: 0, at_least: 1}}"


def busy(rig, value, host="h1"):
    rig.send("busy", value, value, value, host=host)
    rig.wait(2)


def decided(more):
    rig = Rig(POLICY + more)
    busy(rig, 0)
    rig.fail("h1")
    assert rig.vote("fix", "h1") == ["act"]
    return rig


def test_an_action_that_trips_its_guard_keeps_its_place_until_its_symptom_goes():
    rig = decided(BUDGET)
    rig.finish()
    busy(rig, 1)
    rig.fail("h11")
    assert rig.vote("fix", "h11") == ["one"]
    rig.heal("h1")
    assert rig.vote("fix", "h11") == ["one", "act"]


def test_a_guard_does_not_hide_that_an_action_did_not_help():
    rig = decided(BUDGET)
    rig.finish()
    for _ in range(4):
        busy(rig, 1)
        rig.fail("h1")
        rig.wait(20)
    assert "no better fix" in rig.pages


def test_a_guard_that_has_never_reported_does_not_hide_a_recovery():
    rig = Rig(POLICY + BUDGET)
    rig.fail("h1")
    rig.do("fix", "h1")
    rig.heal("h1")
    rig.fail("h11")
    assert rig.vote("fix", "h11") == ["act"]


def test_a_guard_cancels_an_action_that_has_not_started():
    rig = decided(UNDO)
    busy(rig, 1)
    assert (rig.last_act().state, rig.vote("fix", "h1")) == ("cancelled", ["act"])


def test_only_the_end_of_its_symptom_aborts_a_running_action():
    rig = decided(UNDO)
    rig.claim(act := rig.last_act())
    busy(rig, 1)
    assert not act.abort
    rig.heal("h1")
    rig.wait(0)
    assert act.abort == "its symptom has gone"


@pytest.mark.parametrize("before", [0, 1], ids=["cast before the guard fires", "cast while it fires"])
def test_a_guard_ends_no_veto(before):
    rig = decided(UNDO)
    rig.finish()
    busy(rig, before)
    rig.request("unfix", "h1")
    rig.finish()
    busy(rig, 1)
    busy(rig, 0)
    rig.fail("h1")
    assert rig.vote("fix", "h1")[-1] == "operator"


def test_an_undos_guard_ends_no_veto_of_the_undo():
    rig = decided(UNDO)
    rig.finish()
    rig.heal("h1")
    assert rig.vote("unfix", "h1") == ["act"]
    rig.record(records.Approve(rig.last_act().id, False, author="ann"))
    busy(rig, 1)
    busy(rig, 0)
    assert rig.vote("unfix", "h1")[-1] == "operator"


BOTH_FIRE = POLICY.replace(b"busy, is: clear", b"busy, is: firing")


def decided_on_both(more):
    rig = Rig(BOTH_FIRE + more)
    busy(rig, 1)
    rig.fail("h1")
    rig.do("fix", "h1")
    return rig


@pytest.mark.parametrize("seed", range(12))
def test_a_place_comes_back_once_all_conditions_that_fired_are_clear_together(seed):
    rng, rig, is_faulty, is_busy = random.Random(seed), decided_on_both(BUDGET), True, True
    while is_faulty or is_busy:
        busy(rig, 1, "h11")
        rig.fail("h11")
        assert "act" not in rig.vote("fix", "h11")
        is_faulty, is_busy = (not is_faulty, is_busy) if rng.random() < 0.5 else (is_faulty, not is_busy)
        (rig.fail if is_faulty else rig.heal)("h1")
        busy(rig, int(is_busy))
    assert rig.vote("fix", "h11")[-1] == "act"


def test_a_place_that_one_of_two_conditions_keeps_taken_is_paged():
    rig = decided_on_both(BUDGET)
    for _ in range(4):
        busy(rig, 0)
        rig.fail("h1")
        rig.wait(20)
    assert "no better fix" in rig.pages


def test_one_of_two_conditions_ends_no_veto():
    rig = decided_on_both(UNDO)
    rig.request("unfix", "h1")
    rig.finish()
    busy(rig, 0)
    busy(rig, 1)
    rig.fail("h1")
    assert rig.vote("fix", "h1")[-1] == "operator"
    busy(rig, 0)
    rig.heal("h1")
    busy(rig, 1)
    rig.fail("h1")
    assert rig.vote("fix", "h1")[-1] == "act"
