"""Each state that `why TARGET` gives a kind of action, with its reason."""

import pytest

from galewatch.evidence.portrait import portray
from galewatch.gate import records
from galewatch.gate.view.prospects import explain
from galewatch.gateway.api.why_target import as_decided
from tests.gate.actions.test_several_drains import drain, ecc, two_drains, undo
from tests.gate.deploys.test_causes import Shop
from tests.gate.rig import Rig
from tests.runbooks.test_items import MASKS, UNIT, Fleet
from tests.runbooks.test_ladders import REBOOT, RESTART, taken
from tests.runbooks.test_outcomes import WHEN, go_on, rig_with

NOT_SHOWN = "the evidence does not show that host_faulty is firing"


def why(rig, kind, target="h1", of="host"):
    gate = rig.gate if isinstance(rig, Rig) else rig._gate
    before = gate.checkpoint()
    prospect = explain(gate.view, target, portray(gate.shards[0].observations, of, target)).prospects[kind]
    assert gate.checkpoint() == before
    found = as_decided(prospect, *[d for d in rig.decisions if (d.kind, d.subject) == (kind, target)][-1:])
    return ": ".join(filter(None, found.values()))


def test_a_drain_and_its_undo_from_start_to_end():
    rig = Rig()
    assert why(rig, "drain_host") == f"not_needed: {NOT_SHOWN}; host_faulty has had no samples"
    assert why(rig, "undrain_host") == "not_needed: no drain_host is in force"
    rig.fail("h1")
    assert why(rig, "drain_host") == "deciding: the replicas have yet to agree"
    rig.vote("drain_host", "h1", "y")
    assert why(rig, "drain_host") == "deciding: the replicas are being asked"
    rig.vote("drain_host", "h1")
    assert why(rig, "drain_host") == f"unfinished: {rig.last_act().id} is pending"
    rig.finish()
    assert why(rig, "drain_host") == f"in_force: {rig.last_act().id} has not been undone"
    rig.heal("h1")
    rig.vote("undrain_host", "h1")
    assert why(rig, "undrain_host") == f"blocked: hold_down: {rig.decisions[1].reason} (decision 2)"


def test_an_action_that_awaits_approval_says_so():
    rig = Rig()
    rig.record(records.SetMode("drain_host", "approve"))
    rig.fail("h1")
    rig.vote("drain_host", "h1")
    assert why(rig, "drain_host") == f"unfinished: {rig.last_act().id} awaits approval"


def test_not_selected():
    rig = rig_with(f"restart: {{{WHEN}, select: [role=db]}}")
    assert why(rig, "restart") == "not_selected: the target's labels do not match role=db"


def test_a_look_alike_comes_before_a_stop_and_that_before_a_hold():
    rig = Rig()
    rig.fail("h1")
    rig.record(records.Hold("host", "h1", True, author="ann", reason="cable swap"))
    assert why(rig, "drain_host") == "held: ann holds it back: cable swap"
    rig.record(records.Stop(True, author="bob"))
    assert why(rig, "drain_host") == "held: bob stopped all actions: no reason given"
    rig.send("burn_in", 1, host="h1")
    assert why(rig, "drain_host") == "look_alike: the host is under test"


def test_a_ladder_settles_and_waits_step_by_step():
    rig = rig_with(RESTART, REBOOT)
    waits = "waiting: it is taken only once restart has not helped"
    assert why(rig, "reboot") == waits
    taken(rig)
    go_on(rig, 4)
    assert why(rig, "restart") == "settling: the action of decision 1 has 6 s left to settle"
    assert why(rig, "reboot") == waits
    rig.wait(7)
    assert why(rig, "restart") == "settling: the action of decision 1 awaits a sample to be judged by"
    go_on(rig, 4)
    assert why(rig, "restart") == "tried: decision 1 took it in this episode, with the outcome did_not_help"
    assert why(rig, "reboot").startswith("deciding: ")
    taken(rig)
    go_on(rig, 14)
    assert why(rig, "reboot") == "tried: decision 2 took it in this episode, with the outcome did_not_help"
    rig.heal("h1")
    assert why(rig, "reboot") == "not_needed: the evidence does not show that bad is firing"


def test_a_step_does_not_promise_to_follow_an_unknown_outcome():
    rig = rig_with(RESTART, REBOOT)
    taken(rig)
    rig.wait(121)
    go_on(rig, 30)
    assert why(rig, "restart") == "tried: decision 1 took it in this episode, with the outcome unknown"
    assert why(rig, "reboot") == "waiting: its ladder has halted, since the outcome of restart is unknown"


def test_a_rollback_waits_for_the_cause_that_it_names():
    shop = Shop()
    shop.excuse("a0")
    said = why(shop, "rollback_deploy", "a0", "service")
    assert said == "waiting: the replicas put the errors down to the dependency db"


def test_an_undo_waits_for_another_kinds_symptom():
    rig = two_drains()
    drain(rig)
    ecc(rig, 9, 9, 9)
    undo(rig)
    reason = rig.decisions[1].reason
    assert (
        "ecc" in reason and why(rig, "undrain_host", "h5") == f"waiting: other_cause: {reason} (decision 2)"
    )


def test_a_persons_drain_is_not_the_agents_to_undo():
    rig = Rig()
    rig.request("drain_host", "h1")
    rig.finish()
    rig.heal("h1")
    assert why(rig, "undrain_host") == "not_needed: that is not the agent's to undo"


def test_a_series_without_the_label_is_not_said_to_be_under_decision():
    fleet = Fleet(f"restart: {{{UNIT}}}")
    fleet.report("failed", 20, h1=1)
    assert why(fleet, "restart") == "not_needed: no series with the label name calls for it"


def test_one_units_undo_is_needed_while_another_unit_still_fails():
    fleet = Fleet(*MASKS)
    fleet.units(30, a=1, b=1)
    fleet.order(records.Hold("host", "h1", True, author="ann", reason="wait"))
    fleet.units(10, a=0, b=1)
    assert why(fleet, "unmask") == "held: ann holds it back: wait"


def test_a_host_that_fell_silent_while_failing_does_not_read_like_a_healthy_one():
    rig = Rig()
    rig.record(records.Hold("host", "h1", True))
    rig.fail("h1")
    rig.wait(400)
    rig.heal("h2")
    rig.wait(1)
    assert why(rig, "drain_host", "h1").startswith(f"unknown: {NOT_SHOWN}; host_faulty cannot be judged")
    assert why(rig, "drain_host", "h2") == f"not_needed: {NOT_SHOWN}"


@pytest.mark.parametrize(("silent", "state"), [(1, "not_needed"), (2, "not_needed"), (3, "unknown")])
def test_silent_instances_leave_a_need_unknown_only_if_they_are_enough_to_call_for_it(silent, state):
    fleet = Fleet("restart: {target: service, when: [{condition: crashing, is: firing, on_more_than: 0.4}]}")
    fleet.place(**dict.fromkeys("abcde", "h1"))
    fleet.pods(5, **dict.fromkeys("abcde", 0))
    fleet.pods(130, **dict.fromkeys("abcde"[silent:], 0))
    assert why(fleet, "restart", "cart", "service").startswith(f"{state}: ")
