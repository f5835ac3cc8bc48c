"""What ends a veto, and what only seems to."""

import pytest

from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.log.entries import Kind
from tests.gate.rig import Rig, policy_with
from tests.gate.test_partitions import without_statuses

SPARE = {"id": "spare", "rack": "r0"}


def is_vetoed(rig):
    rig.wait(0)
    return bool(rig.gate.memory.controls.holds)


def cancel_drain(rig, host, after_s=0):
    rig.fail(host)
    rig.vote("drain_host", host)
    rig.wait(after_s)
    rig.record(records.Approve(rig.last_act().id, False, author="ann"))


def halt(rig):
    for _ in range(3):
        rig.take(rig.gate.set_aside(rig.entry(Kind.EVENTS, b"not a frame", 3)))
    assert rig.gate.memory.controls.is_halted


@pytest.mark.parametrize(
    ("healthy", "age_s", "stands"), [(3, 0, False), (0, 0, True), (1, 0, True), (3, 12, True)]
)
def test_only_a_whole_new_healthy_run_ends_it_while_the_gates_are_halted(rig, healthy, age_s, stands):
    cancel_drain(rig, "h5", after_s=13)
    halt(rig)
    if healthy:
        rig.send("hw_errors", *[0] * healthy, host="h5", age_s=age_s)
    rig.gate = Gate(rig.gate.checkpoint())
    rig.fail("h5")
    rig.record(records.Stop(False))
    assert is_vetoed(rig) == stands


@pytest.mark.parametrize("heals", [False, True])
def test_a_recovery_while_the_gates_are_halted_ends_a_dismissal_too(rig, heals):
    rig.fail("h5")
    rig.vote("drain_host", "h5", ".....")
    rig.vote("drain_host", "h5", "nnnnn")
    assert rig.gate.shard.dismissals
    halt(rig)
    if heals:
        rig.heal("h5")
    rig.fail("h5")
    rig.record(records.Stop(False))
    assert bool(rig.gate.shard.dismissals) != heals


def test_healthy_samples_from_before_it_do_not_end_it(rig):
    cancel_drain(rig, "h5", after_s=13)
    rig.send("hw_errors", 0, 0, 0, host="h5", age_s=12)
    assert is_vetoed(rig)
    rig.send("hw_errors", 50, 50, 50, host="h5", age_s=9)
    assert rig.vote("drain_host", "h5")[-1] == "operator"


def test_a_recovery_that_began_before_it_ends_it_once_newer_samples_agree(rig):
    cancel_drain(rig, "h5", after_s=13)
    rig.send("hw_errors", 0, 0, 0, host="h5", age_s=12)
    rig.wait(2)
    assert is_vetoed(rig)
    rig.heal("h5")
    rig.wait(2)
    assert not is_vetoed(rig)


def test_a_service_with_no_instances_has_not_recovered():
    rig = Rig(
        policy_with(actions=["restart: {target: service, when: [{condition: service_errors, is: firing}]}"])
    )
    hosts = rig.gate.world.topology["s4"].hosts
    rig.errors("s4")
    rig.vote("restart", "s4")
    rig.record(records.Approve(rig.last_act().id, False, author="ann"))
    rig.move("s4")
    for _ in range(3):
        rig.wait(2)
    rig.move("s4", *hosts)
    rig.wait(11)
    assert is_vetoed(rig)
    rig.errors("s4")
    assert rig.vote("restart", "s4")[-1] == "operator"


def test_a_host_that_was_away_does_not_end_it_by_a_healthy_run(rig):
    rig.patch(hosts=[SPARE])
    cancel_drain(rig, "spare")
    rig.patch(remove={"hosts": ["spare"]})
    rig.wait(100)
    rig.patch(hosts=[SPARE])
    rig.gate = Gate(rig.gate.checkpoint())
    rig.wait(11)
    assert is_vetoed(rig)
    rig.heal("spare")
    rig.wait(11)
    assert is_vetoed(rig)


def test_it_is_forgotten_a_month_after_its_host_left(rig):
    rig.patch(hosts=[SPARE])
    cancel_drain(rig, "spare")
    rig.wait(20 * 86_400)
    rig.patch(remove={"hosts": ["spare"]})
    rig.wait(29 * 86_400)
    assert is_vetoed(rig)
    rig.wait(2 * 86_400)
    assert not is_vetoed(rig)


def leave_unapproved(rig):
    rig.patch(hosts=[SPARE])
    rig.record(records.SetMode("drain_host", "approve", 5))
    rig.fail("spare")
    rig.vote("drain_host", "spare")
    rig.wait(6)


def test_one_that_nobody_ordered_pages_while_the_symptom_lasts(rig):
    leave_unapproved(rig)
    assert list(rig.pages) == ["unapproved drain_host"]
    rig.heal("spare")
    assert not (is_vetoed(rig) or rig.pages)


def test_one_that_nobody_ordered_leaves_with_its_host(rig):
    leave_unapproved(rig)
    rig.patch(remove={"hosts": ["spare"]})
    assert not (is_vetoed(rig) or rig.pages)


def test_an_upgrade_does_not_take_a_silent_host_for_healthy(rig):
    rig.patch(hosts=[SPARE])
    cancel_drain(rig, "spare")
    rig.wait(130)
    rig.gate = without_statuses(rig.gate)
    rig.gate.take_over()
    assert is_vetoed(rig)
    rig.heal("spare")
    rig.wait(2)
    assert not is_vetoed(rig)


@pytest.mark.parametrize("healthy", [3, 1, 0])
def test_no_run_of_a_host_that_has_returned_ends_it_while_the_gates_are_halted(rig, healthy):
    rig.patch(hosts=[SPARE])
    cancel_drain(rig, "spare")
    halt(rig)
    rig.patch(remove={"hosts": ["spare"]})
    rig.patch(hosts=[SPARE])
    rig.wait(1)
    if healthy:
        rig.send("hw_errors", *[0] * healthy, host="spare")
    rig.wait(2)
    rig.fail("spare")
    rig.record(records.Stop(False))
    assert is_vetoed(rig)


@pytest.mark.parametrize(("healthy", "stands"), [(3, False), (2, True)])
def test_a_veto_that_went_unwatched_in_a_halt_ends_by_a_run_in_the_evidence_or_pages(rig, healthy, stands):
    rig.patch(hosts=[SPARE])
    cancel_drain(rig, "spare")
    halt(rig)
    rig.take(rig.gate.set_aside(rig.entry(Kind.EVENTS, b"not a frame", 3)))
    rig.wait(1)
    rig.send("hw_errors", *[0] * healthy, host="spare")
    rig.wait(2)
    rig.fail("spare")
    rig.record(records.Stop(False))
    assert is_vetoed(rig) == ("unwatched drain_host spare" in rig.pages) == stands


# Recoveries that are retracted


def readings(rig, value, times):
    """Sends h5's samples a second apart. Returns the retraction of just those, to be ordered later."""
    rig.wait(1)
    first = rig.head + 1
    for number in range(times):
        if number:
            rig.wait(1)
        rig.send("hw_errors", value, host="h5")
    return records.Retract("hw_errors", {"host": "h5"}, Retraction([], first, rig.head, rig.time))


@pytest.mark.parametrize("false_samples", [3, 20])
@pytest.mark.parametrize("bad_samples_since", [0, 2, 10])
def test_it_stands_again_when_its_recovery_is_retracted_until_a_true_one(
    rig, false_samples, bad_samples_since
):
    cancel_drain(rig, "h5")
    false = readings(rig, 0, false_samples)
    if bad_samples_since:
        readings(rig, 50, bad_samples_since)
        assert not is_vetoed(rig)
        rig.gate = Gate(rig.gate.checkpoint())
    rig.record(false)
    assert [hold.author for hold in rig.gate.memory.controls.all_holds] == ["ann"]
    readings(rig, 50, 3)
    assert rig.vote("drain_host", "h5")[-1] == "operator"
    readings(rig, 0, 3)
    assert not is_vetoed(rig)


def test_a_restored_veto_cancels_the_action_that_the_false_recovery_let_through(rig):
    cancel_drain(rig, "h5")
    false = readings(rig, 0, 3)
    readings(rig, 50, 3)
    assert rig.vote("drain_host", "h5")[-1] == "act"
    rig.record(false)
    assert rig.last_act().state == "cancelled"


def test_it_stays_ended_until_no_healthy_run_is_left(rig):
    cancel_drain(rig, "h5")
    bad, first, second = readings(rig, 50, 3), readings(rig, 0, 4), readings(rig, 0, 4)
    readings(rig, 50, 8)
    for retraction in bad, first:
        rig.record(retraction)
        assert not is_vetoed(rig)
    rig.record(second)
    assert is_vetoed(rig)


def test_retracting_a_later_fault_restores_nothing(rig):
    cancel_drain(rig, "h5")
    readings(rig, 0, 3)
    rig.record(readings(rig, 50, 8))
    assert not is_vetoed(rig)


def test_one_that_a_person_released_is_not_restored(rig):
    cancel_drain(rig, "h5")
    rig.record(records.Hold("host", "h5", False, "drain_host"))
    rig.record(readings(rig, 0, 3))
    assert not is_vetoed(rig)


def test_a_persons_undo_after_a_false_recovery_is_a_veto_once_that_is_retracted(rig):
    rig.fail("h5")
    rig.do("drain_host", "h5")
    rig.wait(31)
    false = readings(rig, 0, 3)
    rig.request("undrain_host", "h5")
    rig.finish()
    assert not is_vetoed(rig)
    rig.record(false)
    assert is_vetoed(rig)


def test_it_is_restored_while_the_gates_are_halted_too(rig):
    cancel_drain(rig, "h5")
    halt(rig)
    rig.record(readings(rig, 0, 3))
    readings(rig, 50, 3)
    rig.record(records.Stop(False))
    assert is_vetoed(rig)


def test_a_deploy_that_resets_its_condition_does_not_end_it_until_a_healthy_run():
    rig = Rig(
        policy_with(actions=["restart: {target: service, when: [{condition: service_errors, is: firing}]}"])
    )
    instances = len(rig.gate.world.topology["s4"].hosts)
    rig.errors("s4", instances=instances)
    rig.vote("restart", "s4")
    rig.record(records.Approve(rig.last_act().id, False, author="ann"))
    for version, value, stands in ("v2", 0.5, True), ("v3", 0, False):
        rig.wait(1)
        rig.send("deploy", None, service="s4", text=version)
        assert is_vetoed(rig)
        rig.wait(1)
        rig.errors("s4", value, instances)
        rig.wait(2)
        assert is_vetoed(rig) == stands


def test_a_healthy_run_ends_it_while_another_condition_on_the_same_signal_fires():
    rig = Rig(
        policy_with(conditions=["any_errors: {signal: hw_errors, fires: {above: 0}, clears: {below: 0}}"])
    )
    cancel_drain(rig, "h5")
    assert is_vetoed(rig)
    rig.send("hw_errors", 0.5, 0.5, 0.5, host="h5")
    assert not is_vetoed(rig)
