"""An action that fails on a target where one of its kind is in force takes nothing from that one."""

import pytest

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.view.overview import overview
from galewatch.policy.parse import default_policy_text
from tests.gate.rig import Rig


def test_a_drain_stays_in_force_after_a_second_has_failed_and_been_resolved():
    declared = b"  drain_host:\n    params: {grace_s: {value: 300}}\n"
    rig = Rig(default_policy_text().replace(b"  drain_host:\n", declared))
    rig.request("drain_host", "h5")
    rig.finish()
    rig.request("drain_host", "h5", params={"grace_s": 0}, override_hold_down=True)
    rig.claim(second := rig.last_act())
    rig.result(second, "failed")
    rig.record(records.Resolve(second.id, "failed"))
    assert rig.request("undrain_host", "h5", override_hold_down=True).outcome == "act"


def half_undrained():
    rig = Rig()
    rig.fail("h5")
    rig.do("drain_host", "h5")
    drain = rig.last_act()
    rig.wait(31)
    rig.heal("h5")
    rig.vote("undrain_host", "h5")
    rig.claim(undo := rig.last_act())
    rig.result(undo, "failed")
    rig.gate = Gate(rig.gate.checkpoint())
    rig.wait(31)
    return rig, drain, undo


def half_done(rig):
    return [force.half_done for force in overview(rig.gate.view).in_force]


def test_a_host_that_fails_after_half_an_undrain_is_drained_again_once():
    rig, _, _ = half_undrained()
    assert half_done(rig) == [True]
    rig.fail("h5")
    assert rig.vote("drain_host", "h5") == ["act", "act"]
    rig.finish()
    rig.wait(31)
    rig.fail("h5")
    assert (rig.vote("drain_host", "h5"), half_done(rig)) == (["act", "act"], [False])


def test_a_host_that_stays_well_after_half_an_undrain_is_undrained_again():
    rig, _, _ = half_undrained()
    rig.heal("h5")
    rig.do("undrain_host", "h5")
    assert half_done(rig) == []


@pytest.mark.parametrize(
    ("which", "state", "left"),
    [("undo", "done", []), ("undo", "failed", [False]), ("drain", "done", [False]), ("drain", "failed", [])],
)
def test_half_an_undrain_is_resolved_under_either_id(which, state, left):
    rig, drain, undo = half_undrained()
    order = records.Resolve(undo.id if which == "undo" else drain.id, state)
    assert (rig.record(order).error, half_done(rig)) == (None, left)
    assert rig.record(order).error == "conflict"


@pytest.mark.parametrize(("second", "left"), [("drain_host", []), ("undrain_host", [True])])
def test_a_person_who_overrules_a_second_drain_has_undone_the_first(second, left):
    rig = Rig()
    rig.request("drain_host", "h5")
    rig.claim(first := rig.last_act())
    rig.result(first, "failed")
    rig.request(second, "h5", override_hold_down=True)
    rig.claim(act := rig.last_act())
    rig.result(act, "overruled")
    assert (half_done(rig), bool(overview(rig.gate.view).budgets)) == (left, bool(left))


def test_a_persons_drain_is_not_undone_after_they_cancelled_its_undrain():
    rig = Rig()
    rig.heal("h5")
    rig.request("drain_host", "h5")
    rig.finish()
    rig.wait(31)
    rig.request("undrain_host", "h5")
    rig.claim(undo := rig.last_act())
    rig.record(records.Approve(undo.id, False, author="ann"))
    rig.result(undo, "failed")
    rig.wait(31)
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    if rig.live:
        rig.finish()
    rig.wait(31)
    rig.heal("h5")
    rig.vote("undrain_host", "h5")
    assert not rig.live
