"""A host is drained twice over. Either undo would return it, so each waits for whatever keeps the other."""

import pytest

from galewatch.gate import records
from galewatch.gate.gate import Gate
from tests.gate.actions.test_several_drains import WAITS, drain, ecc, undo
from tests.gate.rig import Rig, policy_with
from tests.runbooks.test_items import Fleet
from tests.runbooks.test_outcomes import FAULTY, WHEN
from tests.runbooks.test_prospects import why

CLEAR = "{condition: ecc, is: clear}"
HELD = "operator"
ALSO = "held: it would also do the work of undrain_ecc, which"


def drained(premises=CLEAR, more="", is_taken=True):
    """The ECC errors have gone."""
    rig = Rig(
        policy_with(
            signals=["ecc: {of: host}", "tested: {of: host}"],
            conditions=[
                f"{one}: {{signal: {one}, fires: {{above: 5}}, clears: {{below: 1}}}}"
                for one in ("ecc", "tested")
            ],
            actions=[
                "drain_ecc: {target: host, when: [{condition: ecc, is: firing}]}",
                f"undrain_ecc: {{target: host, undoes: drain_ecc, when: [{premises}]{more}}}",
            ],
        )
    )
    drain(rig)
    if is_taken:
        ecc(rig, 9, 9, 9)
        rig.do("drain_ecc", "h5")
        rig.wait(31)
    ecc(rig, 0, 0, 0)
    return rig


def hold(rig, held=True, target="h5", **more):
    order = records.Hold("host", target, held, "undrain_ecc", author="ann", reason="new DIMM", **more)
    assert rig.record(order).error is None


def goes_ahead(rig):
    return rig.vote("undrain_host", "h5")[-1] == "act"


def test_it_waits_for_the_other_undos_premises_and_a_person_is_told():
    rig = drained(f"{CLEAR}, {{condition: tested, is: firing}}")
    assert undo(rig) == WAITS
    assert "the premises of its undrain_ecc do not hold" in why(rig, "undrain_host", "h5")
    rig.wait(61)
    assert "other_cause undrain_host" in rig.pages
    rig.send("tested", 9, 9, 9, host="h5")
    assert goes_ahead(rig) and "other_cause undrain_host" not in rig.pages


def test_it_waits_for_a_fact_that_keeps_the_other_undo():
    rig = drained(more=", unless: [{fact: burn_in, equals: 1, because: it is under test}]")
    rig.send("burn_in", 1, host="h5")
    assert undo(rig) == WAITS
    rig.send("burn_in", 0, host="h5")
    assert goes_ahead(rig)


def test_it_waits_for_the_other_undos_approval():
    rig = drained()
    rig.record(records.SetMode("undrain_ecc", "approve"))
    assert undo(rig) == WAITS
    rig.vote("undrain_ecc", "h5")
    rig.record(records.Approve(rig.last_act().id, True))
    rig.finish()
    rig.wait(31)
    assert goes_ahead(rig)


def test_two_undos_that_need_approval_do_not_wait_for_each_other():
    rig = drained()
    for kind in "undrain_ecc", "undrain_host":
        rig.record(records.SetMode(kind, "approve"))
    assert undo(rig) == "act"


def test_the_undo_of_a_drain_that_is_not_in_force_keeps_nothing():
    rig = drained(f"{CLEAR}, {{condition: tested, is: firing}}", is_taken=False)
    hold(rig)
    rig.record(records.SetMode("undrain_ecc", "approve"))
    assert undo(rig) == "act"


@pytest.mark.parametrize("whom", [{}, {"target": "", "select": ("id=h5",)}], ids=["by name", "by selector"])
def test_a_hold_on_the_other_undo_holds_it_and_pages_nobody(whom):
    hold(rig := drained(), **whom)
    assert undo(rig) == HELD
    assert why(rig, "undrain_host", "h5") == f"{ALSO} ann holds back: new DIMM"
    rig.gate = Gate(rig.gate.checkpoint())
    rig.wait(61)
    assert not rig.pages
    hold(rig, False, **whom)
    assert goes_ahead(rig)


@pytest.mark.parametrize("is_claimed", [False, True])
def test_such_a_hold_cancels_or_aborts_it(is_claimed):
    rig = drained()
    assert undo(rig) == "act"
    act = rig.last_act()
    if is_claimed:
        rig.claim(act)
    hold(rig)
    assert act.state == ("claimed" if is_claimed else "cancelled")
    assert "undrain_ecc is held back on h5 by ann" in (act.abort if is_claimed else act.note)


def test_such_a_hold_binds_no_person():
    hold(rig := drained())
    assert rig.request("undrain_host", "h5").outcome == "act"


@pytest.mark.parametrize("has_expired", [False, True])
def test_a_veto_of_the_other_undo_holds_it_and_pages_if_it_is_nobodys_wish(has_expired):
    rig = drained()
    rig.record(records.SetMode("undrain_ecc", "approve", 5))
    rig.heal("h5")
    assert rig.vote("undrain_ecc", "h5")[-1] == "act"
    if has_expired:
        rig.wait(6)
    else:
        rig.record(records.Approve(rig.last_act().id, False, author="ann"))
    rig.record(records.SetMode("undrain_ecc", "live"))
    assert not goes_ahead(rig)
    assert why(rig, "undrain_host", "h5").startswith(ALSO)
    assert list(rig.pages) == ["unapproved undrain_ecc"] * has_expired
    hold(rig, False)
    assert goes_ahead(rig) and not rig.pages


def test_an_expired_approval_pages_although_only_the_other_undo_is_called_for():
    rig = drained(f"{CLEAR}, {{condition: tested, is: firing}}")
    rig.send("tested", 9, 9, 9, host="h5")
    rig.record(records.SetMode("undrain_ecc", "approve", 5))
    rig.heal("h5")
    assert rig.vote("undrain_ecc", "h5")[-1] == "act"
    rig.wait(6)
    rig.send("tested", 0, 0, 0, host="h5")
    assert not goes_ahead(rig) and list(rig.pages) == ["unapproved undrain_ecc"]


def test_one_items_undo_waits_for_the_premises_of_anothers():
    site = Fleet(
        text=FAULTY.removeprefix("format: 1")
        .replace("hw_errors", "failed")
        .replace("actions:", "  warm: {signal: failed, fires: {above: 0.3}, clears: {below: 0.2}}\nactions:")
        + f"  drain: {{{WHEN}, verb: drain_host, params: {{unit: {{label: name}}}}}}\n"
        + "  undrain: {target: host, undoes: drain, when: [{condition: warm, is: clear}]}"
    )
    site.units(20, a=50, b=50)
    site.units(20, a=0, b=0.5)
    assert [act.kind for act in site.actions.values()] == ["drain"] * 2
    site.units(20, a=0, b=0)
    assert [act.kind for act in site.actions.values()] == ["drain"] * 2 + ["undrain"] * 2


def test_a_live_undo_waits_for_one_in_shadow_and_pages():
    """Bug 2734."""
    rig = drained()
    rig.record(records.SetMode("undrain_ecc", "shadow"))
    assert undo(rig) == WAITS
    rig.wait(61)
    assert "other_cause undrain_host" in rig.pages


def test_the_veto_of_an_undo_ends_when_a_person_returns_the_host_with_another():
    """Bug 2733."""
    rig = drained()
    rig.record(records.SetMode("undrain_ecc", "approve"))
    rig.heal("h5")
    assert rig.vote("undrain_ecc", "h5")[-1] == "act"
    rig.record(records.Approve(rig.last_act().id, False, author="ann"))
    rig.record(records.SetMode("undrain_ecc", "live"))
    rig.wait(31)
    assert rig.request("undrain_host", "h5").outcome == "act"
    rig.finish()
    assert "undrain_ecc" not in [hold.kind for hold in rig.gate.memory.controls.all_holds]
