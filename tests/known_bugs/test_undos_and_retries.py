"""Bugs 2300 to 2304: undos that come too soon or never, and steps that are stuck or skipped."""

import pytest

from galewatch.gate import records
from tests.gate.rig import Rig
from tests.runbooks.test_episodes import UNDRAIN, climb, edit, ladder, running
from tests.runbooks.test_items import Fleet
from tests.runbooks.test_outcomes import FAULTY, WHEN, rig_with


@pytest.mark.xfail(strict=True, reason="bug 2300")
def test_an_undrain_waits_for_an_item_whose_own_drain_is_blocked():
    site = Fleet(
        text=FAULTY.removeprefix("format: 1").replace("hw_errors", "failed")
        + f"  drain: {{{WHEN}, verb: drain_host, params: {{unit: {{label: name}}}}}}\n  {UNDRAIN}\n"
        + "rules: {once: {type: rate, actions: [drain], times: 1, per_s: 3600}}"
    )
    site.units(20, a=50, b=0)
    site.units(20, a=50, b=50)
    site.units(20, a=0, b=50)
    assert [act.kind for act in site.actions.values()] == ["drain"]


@pytest.mark.xfail(strict=True, reason="bug 2301")
def test_a_failed_drain_can_be_retried_in_the_place_that_it_has():
    rule = "rules: {daily: {type: budget, action: drain, per: fleet, share: 0, at_least: 1, within_s: 86400}}"
    rig = Rig(f"{FAULTY}  drain: {{{WHEN}, verb: drain_host}}\n{rule}".encode())
    rig.fail("h1")
    rig.result(running(rig, "drain"), "failed")
    assert not rig.request("drain", "h1").rule


@pytest.mark.xfail(strict=True, reason="bug 2302")
def test_an_undrain_does_not_wait_for_the_instances_that_its_drain_moved_away():
    text = FAULTY.replace("busy: {of: host}", "busy: {of: instance}")
    kinds = f"  drain: {{{WHEN}}}\n  {UNDRAIN}\n  restart: {{{WHEN.replace('bad', 'busy')}}}\n"
    rig = Rig((text + kinds).encode())
    rig.patch(hosts=[{"id": "new", "rack": "r0"}])
    service = min(rig.gate.world.targets["service"])
    rig.move(service, "new", "h1")
    rig.send("busy", 50, 50, 50, service=service, host="new")
    rig.do("restart", "new")
    rig.fail("new")
    rig.do("drain", "new")
    rig.move(service, "h1", "h2")
    rig.heal("new")
    assert rig.vote("undrain", "new")[-1] == "act"


@pytest.mark.xfail(strict=True, reason="bug 2303")
def test_a_ladder_goes_on_once_a_person_has_finished_a_drain_with_no_undo():
    rig = rig_with(f"drain: {{{WHEN}, verb: drain_host}}", f"reboot: {{{WHEN}, after: drain, settles_s: 10}}")
    rig.result(act := running(rig, "drain"), "failed")
    rig.record(records.Resolve(act.id, "done"))
    assert climb(rig) == ["drain", "reboot"]


@pytest.mark.xfail(strict=True, reason="bug 2304")
def test_no_step_follows_a_drain_that_an_edit_added_and_a_person_holds_back():
    rig = rig_with(*ladder("kick", "reboot"))
    climb(rig)
    assert edit(rig, *ladder("drain", "kick", "reboot", "fence")).error is None
    rig.record(records.Hold("host", "h1", True, "drain", author="ann"))
    for kind in "drain", "fence":
        rig.record(records.SetMode(kind, "live", prefix=rig.head))
    assert climb(rig) == ["kick", "reboot"]
