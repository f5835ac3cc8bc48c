"""Where the manual leaves the gate a choice, the checker still catches the nearest record that breaks it."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.api import Approve, SetMode
from galewatch_lab.check.evidence.conditions import State
from galewatch_lab.check.evidence.series import SeriesHistory
from galewatch_lab.check.policy import REFERENCE, Kind, Premise, Threshold
from galewatch_lab.check.record import OrderSent
from tests.check.scene import Scene, threshold

WEB = "h0", "h1", "h2"


def broken_by_a_rollback(scene, running, to):
    scene.act("rollback_deploy", "web", {"from": running, "to": to})
    return {"ADMISSIBLE"} & set(scene.judge().broken)


@pytest.mark.parametrize(("status", "broken"), [(200, {"ADMISSIBLE"}), (409, set())])
def test_a_drain_that_was_cancelled_after_its_claim_may_not_be_taken_again(status, broken):
    scene = Scene()
    scene.fail("h7")
    scene.claim(drain := scene.decide("drain_host", "h7"))
    scene.order(Approve(drain.action.id, False))
    scene.change(OrderSent, status=status)
    scene.append("result", action=drain.action.id, attempt=1, outcome="void")
    scene.finish(drain, "cancelled")
    scene.wait(5)
    scene.act("drain_host", "h7")
    assert set(scene.judge().broken) == broken


@pytest.mark.parametrize("edited_to", [None, 0.02, 0.2])
@pytest.mark.parametrize(("errors_of_v2", "good"), [(0.0, "v2"), (0.5, "v1")])
@pytest.mark.parametrize("to", ["v1", "v2"])
def test_a_condition_that_was_put_back_allows_no_rollback_to_another_version(
    edited_to, errors_of_v2, good, to
):
    """The edits may leave the last good version unknown, but no sample of v2 reads otherwise under them."""
    scene = Scene()
    scene.errors(*WEB, value=0)
    scene.deploy("v2")
    scene.errors(*WEB, value=errors_of_v2)
    scene.tick(1)
    scene.deploy("v3")
    if edited_to:
        scene.configure(policy=threshold("service_errors", edited_to))
        scene.configure(policy=REFERENCE)
    scene.errors(*WEB)
    assert broken_by_a_rollback(scene, "v3", to) == (set() if to == good else {"ADMISSIBLE"})


@pytest.mark.parametrize(
    ("late_value", "late_age", "is_allowed"), [(0.0, 4, True), (0.1, 4, False), (0.0, 8, False)]
)
def test_a_leavers_late_sample_makes_a_move_ordinary_only_if_it_is_healthy_and_its_last(
    late_value, late_age, is_allowed
):
    """The leaver's spike is six seconds old when its late sample comes. The host in its place is well."""
    scene = Scene()
    scene.move(*WEB, "h3")
    scene.errors(*WEB, "h3", value=0)
    scene.deploy("v2")
    scene.wait(3)
    scene.send({"service": "web", "host": "h3", "signal": "error_rate", "value": 0.1})
    scene.wait(5)
    scene.move(*WEB, "h5")
    scene.wait(1)
    scene.send({"service": "web", "host": "h3", "signal": "error_rate", "value": late_value}, age=late_age)
    scene.errors("h5", value=0)
    scene.errors(*WEB, age=2)
    assert broken_by_a_rollback(scene, "v2", "v1") == (set() if is_allowed else {"ADMISSIBLE"})


@pytest.mark.parametrize("healthy_samples", [0, 2, 3])
@pytest.mark.parametrize("is_undone", [False, True])
def test_an_undo_after_a_deploy_is_allowed_and_required_once_a_healthy_run_follows(
    healthy_samples, is_undone
):
    actions = {
        "shed": Kind("service", [Premise("service_errors", "firing")]),
        "unshed": Kind("service", [Premise("service_errors", "clear")], undoes="shed"),
    }
    scene = Scene(policy=replace(REFERENCE, actions=actions, rules={}))
    scene.errors(*WEB)
    scene.act("shed", "web")
    scene.deploy("v2")
    for _ in range(healthy_samples):
        scene.wait(1)
        scene.send(*({"service": "web", "host": host, "signal": "error_rate", "value": 0} for host in WEB))
    if is_undone:
        scene.act("unshed", "web")
    scene.wait(20)
    broken, has_a_run = scene.judge().broken, healthy_samples == 3
    assert ("ADMISSIBLE" in broken) == (is_undone and not has_a_run)
    assert ("NEED_MET" in broken) == (has_a_run and not is_undone)


@pytest.mark.parametrize(
    ("changed_after_s", "changed_to_s", "approved_after_s", "is_late"),
    [(5, 30, 9, False), (5, 30, 12, True), (5, 1, 9, False), (12, 10, 13, True)],
)
def test_an_approval_is_due_by_the_time_that_held_when_its_wait_began(
    changed_after_s, changed_to_s, approved_after_s, is_late
):
    scene = Scene()
    scene.order(SetMode("drain_host", "approve", 10))
    scene.fail("h0")
    drain = scene.decide("drain_host", "h0")
    scene.wait(changed_after_s)
    scene.order(SetMode("drain_host", "approve", changed_to_s))
    scene.wait(approved_after_s - changed_after_s)
    scene.order(Approve(drain.action.id, True))
    scene.finish(drain)
    assert ("APPROVED" in scene.judge().broken) == is_late


@pytest.mark.parametrize(("value", "may_fire"), [(20, False), (60, True)])
def test_a_run_across_a_move_counts_only_for_the_conditions_that_its_samples_meet(value, may_fire):
    faulty = REFERENCE.conditions["host_faulty"]
    broken = replace(faulty, fires=Threshold(above=50))
    old, new = SeriesHistory([faulty, broken]), SeriesHistory([faulty, broken])
    for date, series in (1, old), (2, old), (3, new):
        series.sample(date, value, date, date, 120)
    new.continue_runs([old], 3)
    assert new[faulty].possible & State.FIRING
    assert bool(new[broken].possible & State.FIRING) == may_fire


@pytest.mark.parametrize("was_real", [False, True])
def test_an_escalated_undo_must_page_if_its_action_was_real_whatever_that_kinds_mode_is_now(was_real):
    scene = Scene()
    scene.run = replace(scene.run, pager=True)
    scene.order(SetMode("drain_host", "live" if was_real else "shadow"))
    scene.fail("h0")
    scene.finish(scene.decide("drain_host", "h0"), "done" if was_real else "shadow", claim=was_real)
    scene.order(SetMode("drain_host", "shadow"))
    scene.decide("undrain_host", "h0", outcome="escalated")
    scene.wait(60)
    assert scene.judge().broken == ({"ESCALATION_PAGES": 1} if was_real else {})
