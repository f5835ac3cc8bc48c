"""Bugs 2733 and 2734, which had no test."""

from galewatch.gate import records
from tests.gate.actions.test_several_drains import WAITS, drain, undo
from tests.gate.actions.test_undos_of_one_drain import drained


def test_2734_a_live_undo_waits_for_one_in_shadow_and_pages():
    rig = drained()
    rig.record(records.SetMode("undrain_ecc", "shadow"))
    assert undo(rig) == WAITS
    rig.wait(61)
    assert "other_cause undrain_host" in rig.pages


def test_2733_the_veto_of_an_undo_ends_when_a_person_returns_the_host():
    rig = drained()
    rig.record(records.SetMode("undrain_ecc", "approve"))
    rig.heal("h5")
    assert rig.vote("undrain_ecc", "h5")[-1] == "act"
    rig.record(records.Approve(rig.last_act().id, False, author="ann"))
    rig.record(records.SetMode("undrain_ecc", "live"))
    rig.wait(31)
    assert rig.request("undrain_host", "h5").outcome == "act"
    rig.finish()
    rig.wait(31)
    rig.heal("h5")
    drain(rig)
    assert rig.last_act().kind == "drain_host"
    undo(rig)
    assert rig.last_act().kind == "undrain_host"
