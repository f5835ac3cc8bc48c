"""Steps that follow one another by `after`."""

import pytest

from galewatch.errors import InvalidInput
from galewatch.gate import records
from tests.gate.rig import refolded
from tests.runbooks.site import Site
from tests.runbooks.test_outcomes import FAULTY, WHEN, go_on, no_better, rig_with

RESTART = f"restart: {{{WHEN}, settles_s: 10}}"
REBOOT = f"reboot: {{{WHEN}, settles_s: 10, after: restart}}"


def taken(rig):
    """The kinds that have been taken, once the replicas have been for both."""
    for kind in "reboot", "restart":
        rig.vote(kind, "h1")
        if rig.live:
            rig.finish()
    return [one.kind for one in rig.decisions if one.action]


def test_each_step_is_taken_once_in_an_episode_and_only_the_last_pages():
    rig = rig_with(REBOOT, RESTART)
    assert taken(rig) == ["restart"]
    go_on(rig, 8)
    assert taken(rig) == ["restart"]
    go_on(rig, 6)
    assert (no_better(rig), taken(rig)) == ([], ["restart", "reboot"])
    go_on(rig, 70)
    assert (no_better(rig), taken(rig)) == (["no better reboot"], ["restart", "reboot"])
    rig.heal("h1")
    rig.wait(0)
    rig.fail("h1")
    assert taken(rig) == ["restart", "reboot", "restart"]
    assert refolded(rig.entries, lambda: 1) == rig.gate.checkpoint()


def test_a_symptom_that_goes_only_while_a_step_settles_begins_no_episode():
    rig = rig_with(RESTART, REBOOT)
    taken(rig)
    go_on(rig, 14)
    taken(rig)
    rig.heal("h1")
    rig.wait(0)
    go_on(rig, 20)
    assert (no_better(rig), taken(rig)) == (["no better reboot"], ["restart", "reboot"])


def test_an_unknown_outcome_halts_the_ladder_and_pages():
    rig = rig_with(RESTART, REBOOT)
    taken(rig)
    rig.wait(121)
    go_on(rig, 30)
    assert (no_better(rig), taken(rig)) == (["no better restart"], ["restart"])


def test_a_failed_step_admits_the_next_at_once():
    rig = rig_with(RESTART, REBOOT)
    rig.vote("restart", "h1")
    rig.claim(act := rig.last_act())
    rig.result(act, "failed")
    assert taken(rig) == ["restart", "reboot"]


def test_a_shadow_admits_nothing_and_is_taken_for_real_later():
    rig = rig_with(RESTART, REBOOT)
    rig.record(records.SetMode("restart", "shadow"))
    taken(rig)
    go_on(rig, 20)
    assert (taken(rig), rig.judged, no_better(rig)) == (["restart"], [], [])
    rig.record(records.SetMode("restart", "live"))
    assert taken(rig) == ["restart", "restart"]


def test_a_held_step_admits_nothing():
    rig = rig_with(RESTART, REBOOT)
    rig.record(records.Hold("host", "h1", True, "restart"))
    go_on(rig, 20)
    assert taken(rig) == []


@pytest.mark.parametrize(
    ("reboot", "mode"),
    [
        (REBOOT, "shadow"),
        (REBOOT.replace("bad", "busy"), "live"),
        (REBOOT[:-1] + ", select: [id=h2]}", "live"),
    ],
)
def test_a_step_pages_if_no_real_one_is_needed_after_it(reboot, mode):
    rig = rig_with(RESTART, reboot)
    rig.record(records.SetMode("reboot", mode))
    taken(rig)
    go_on(rig, 16)
    assert no_better(rig) == ["no better restart"]


def test_a_step_that_awaits_approval_is_cancelled_when_the_episode_ends():
    rig = rig_with(RESTART, REBOOT.replace("bad", "busy"))
    rig.record(records.SetMode("reboot", "approve"))
    rig.send("busy", 50, 50, 50, host="h1")
    rig.do("restart", "h1")
    go_on(rig, 14)
    assert rig.vote("reboot", "h1") == ["act"]
    rig.heal("h1")
    rig.wait(0)
    assert rig.last_act().state == "cancelled"


def test_real_replicas_climb_a_ladder_only_where_it_is_needed():
    site = Site(FAULTY.removeprefix("format: 1") + f"  {RESTART}\n  {REBOOT}")
    site.report("hw_errors", 8, h1=50, h2=50)
    site.report("hw_errors", 50, h1=50, h2=0)
    acted = site.acted()
    assert sorted(acted) == ["reboot h1", "restart h1", "restart h2"]
    assert 12 < acted["reboot h1"] - acted["restart h1"] < 18
    assert ([one.outcome for one in site.decisions], [one.key for one in site.pages]) == (
        ["act"] * 3,
        ["no better reboot"],
    )


@pytest.mark.parametrize(
    ("kinds", "cause"),
    [
        ([REBOOT], "not declared"),
        ([f"restart: {{{WHEN}, after: restart}}"], "cycle"),
        ([REBOOT, f"restart: {{{WHEN}, after: reboot}}"], "cycle"),
        ([RESTART, REBOOT, f"fence: {{{WHEN}, after: restart}}"], "fork"),
        ([RESTART, f"back: {{{WHEN}, undoes: restart, after: restart}}"], "undo"),
        ([RESTART, f"back: {{{WHEN}, undoes: restart}}", f"fence: {{{WHEN}, after: back}}"], "undo"),
        ([REBOOT, RESTART.replace("host", "tenant")], "on a tenant"),
    ],
)
def test_a_ladder_that_cannot_work_is_refused(kinds, cause):
    with pytest.raises(InvalidInput, match=rf"actions\.\w+\.after: .*{cause}"):
        rig_with(*kinds)
