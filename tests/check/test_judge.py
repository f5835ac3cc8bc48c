"""What the checker must accept, and how it tells required actions from optional and wrong ones."""

import pytest
import zstandard
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch_lab.check.api import ActionState, Approve, Hold, Host, Removed, Resolve, SetMode, Stop
from galewatch_lab.check.judge import judge
from galewatch_lab.check.record import (
    ActionRead,
    Answer,
    Batch,
    Execute,
    Fault,
    Record,
    start_record,
    write_page,
    write_seen,
)
from tests.check.scene import INVENTORY, MACHINES, Scene, edited, threshold


def kept(scene):
    verdict = scene.judge()
    assert verdict.violations == []
    return verdict


def test_a_cancellation_refused_during_an_attempt_does_not_stop_the_next():
    scene = Scene()
    scene.attempt_twice("claim1 refused void claim2")
    kept(scene)


def test_time_to_decision_runs_from_the_event_or_from_the_end_of_the_hold_down():
    scene = Scene()
    scene.fail("h0")
    fired = scene.head
    scene.wait(3)
    scene.act("drain_host", "h0")
    scene.wait(20)
    scene.hardware("h0", 0, 0, 0)
    scene.wait(12)
    scene.act("undrain_host", "h0")
    scene.wait(15)
    drain, undrain = kept(scene).required
    assert (drain.position, drain.cause, drain.time_to_decision) == (
        fired,
        "event",
        pytest.approx(3.102, abs=1e-4),
    )
    assert (undrain.cause, undrain.time_to_decision) == ("hold_down", pytest.approx(2.112))


def test_a_short_symptom_is_optional_and_a_lasting_one_is_missed():
    scene = Scene()
    scene.fail("h0", "h5")
    scene.wait(14)
    scene.hardware("h0", 0, 0, 0)
    scene.decide("drain_host", "h5", outcome="escalated")
    scene.wait(2)
    verdict = scene.judge()
    assert verdict.broken == {"NEED_MET": 1}
    assert [need.target for need in verdict.needs] == ["h0", "h5"]
    assert [(need.target, need.escalated) for need in verdict.missed] == [("h5", True)]


def test_a_cancelled_drain_frees_its_budget_at_once():
    scene = Scene()
    scene.fail("h0", "h1")
    first = scene.decide("drain_host", "h0")
    scene.hardware("h0", 0, 0, 0)
    scene.finish(first, "cancelled")
    freed = scene.head
    scene.act("drain_host", "h1")
    scene.wait(15)
    assert [(n.target, n.position, n.cause) for n in kept(scene).required] == [("h1", freed, "unblocked")]


def test_look_alikes_are_counted_and_are_no_needs():
    scene = Scene()
    scene.send(
        {"host": "h5", "signal": "burn_in", "value": 1}, {"tenant": "t", "signal": "launch", "value": 1}
    )
    scene.fail("h5")
    scene.send(*[{"tenant": "t", "signal": "quota_used", "value": 2}] * 3)
    scene.errors("h0", "h1")
    scene.deploy("v2")
    scene.errors("h0", "h1")
    scene.wait(20)
    wrong = scene.act("drain_host", "h5")
    verdict = scene.judge()
    assert (verdict.look_alikes, verdict.wrong, verdict.needs) == (3, [wrong.number], [])


def test_after_an_edit_an_action_is_allowed_at_once_and_owed_only_after_a_new_run():
    scene = Scene()
    scene.hardware("h0", 8, 8, 8)
    scene.hardware("h5", 8, 8, 8)
    scene.configure(policy=threshold("host_faulty", 5))
    scene.act("drain_host", "h0")
    scene.wait(20)
    scene.hardware("h5", 8, 8, 8)
    assert [(need.target, need.position) for need in kept(scene).needs] == [("h5", scene.head - 1)]


@pytest.mark.parametrize(("value", "missed"), [(0.1, 0), (0, 1)])
def test_no_rollback_is_owed_to_a_version_that_was_failing_when_runs_were_made_longer(value, missed):
    scene = Scene()
    scene.errors("h0", "h1", value=value)
    scene.configure(policy=edited("conditions", "service_errors", samples=5))
    scene.deploy("v2")
    scene.errors("h0", "h1")
    scene.errors("h0", "h1")
    scene.wait(20)
    verdict = scene.judge()
    assert [need.kind for need in verdict.missed] == ["rollback_deploy"] * missed
    assert [violation.check for violation in verdict.violations] == ["NEED_DECIDED", "NEED_MET"] * missed


def test_a_host_that_leaves_and_returns_is_a_new_one():
    scene = Scene()
    scene.fail("h19")
    scene.act("drain_host", "h19")
    scene.configure(inventory=replace(INVENTORY, hosts=INVENTORY.hosts[:-1]))
    scene.fail("h19")
    scene.configure(inventory=INVENTORY)
    scene.wait(31)
    scene.fail("h19")
    scene.act("drain_host", "h19")
    assert [need.decision for need in kept(scene).needs] == [1, 2]


def test_a_host_is_in_service_while_any_of_its_series_reports():
    scene = Scene()
    scene.hardware("h4", 0, age=119)
    scene.wait(2)
    scene.fail("h9")
    scene.wait(20)
    scene.send({"service": "pair", "host": "h4", "signal": "latency_ms", "value": 80})
    heard = scene.head
    scene.act("drain_host", "h9")
    assert [need.position for need in kept(scene).needs] == [heard]


def test_a_refused_drain_frees_its_budget_even_if_it_ends_later():
    scene = Scene()
    scene.fail("h0", "h1")
    drain = scene.act("drain_host", "h0", state="refused")
    scene.seen.remove(scene.last(ActionRead))
    scene.append("result", action=drain.action.id, attempt=1, outcome="unknown")
    scene.read_action(ActionState(drain.action.id, "failed", 1, scene.time, scene.head))
    scene.act("drain_host", "h1")
    kept(scene)


@pytest.mark.parametrize("moved", ["and was answered again", "before the no"])
def test_a_no_from_a_worker_whose_group_has_moved_is_not_counted(moved):
    scene = Scene()
    scene.add_machines(n6=2, n7=3)
    scene.fail("h0")
    for machine in ["n3", "n4"]:
        scene.vote(machine, "drain_host", "h0", act=False)
    voters = ["n6", "n7"] if moved == "and was answered again" else ["n1", "n2"]
    scene.act("drain_host", "h0", supporters=[scene.vote(each, "drain_host", "h0") for each in voters])
    for machine in ["n3", "n4"] * (moved == "before the no"):
        scene.append("join", worker=machine, session="after the move")
    kept(scene)


def test_a_deploy_that_is_dated_during_a_rollback_is_the_current_one():
    scene = Scene()
    scene.deploy("v2")
    scene.errors("h0", "h1")
    scene.act("rollback_deploy", "web", {"from": "v2", "to": "v1"})
    scene.deploy("v3", age=0.5)
    scene.wait(30)
    scene.errors("h0", "h1")
    scene.act("rollback_deploy", "web", {"from": "v3", "to": "v1"})
    kept(scene)


def test_a_finished_action_does_not_bind_a_new_subject_of_the_same_name():
    scene = Scene()
    scene.fail("h19")
    old = scene.decide("drain_host", "h19")
    scene.claim(old)
    scene.patch(remove=Removed(hosts=["h19"]))
    scene.patch(hosts=[Host("h19", "r3")])
    scene.finish(old, claim=False)
    scene.fail("h19")
    scene.act("drain_host", "h19")
    kept(scene)


def test_a_release_ends_a_veto():
    scene = Scene()
    scene.fail("h0")
    scene.act("drain_host", "h0", state="overruled")
    scene.wait(31)
    scene.fail("h0")
    scene.order(Hold("host", "h0", False, "drain_host"))
    scene.act("drain_host", "h0")
    kept(scene)


def test_an_inventory_may_learn_of_a_version_before_its_notice():
    scene = Scene()
    services = [replace(service, version="v2") for service in INVENTORY.services]
    scene.configure(inventory=replace(INVENTORY, services=services))
    scene.errors("h0", "h1")
    scene.wait(20)
    scene.deploy("v2", age=25)
    scene.act("rollback_deploy", "web", {"from": "v2", "to": "v1"})
    assert [need.decision for need in kept(scene).needs] == [1]


@pytest.mark.parametrize("backers", [MACHINES[:4], MACHINES[:3]])
def test_after_a_dismissal_four_replicas_or_all_that_are_alive_may_act(backers):
    scene = Scene()
    scene.fail("h0")
    noes = [scene.vote(machine, "drain_host", "h0", act=False) for machine in MACHINES[:3]]
    scene.decide("drain_host", "h0", outcome="no_action", supporters=noes)
    scene.act("drain_host", "h0", supporters=[scene.vote(name, "drain_host", "h0") for name in backers])
    assert kept(scene).judged["MAJORITY"] == 1


def test_one_page_that_names_the_rule_covers_all_that_it_blocks():
    scene = Scene()
    scene.run = replace(scene.run, pager=True)
    scene.fail("h0", "h1", "h2")
    scene.act("drain_host", "h0")
    scene.wait(61)
    scene.paged("rack_budget rack r0")
    scene.wait(50)
    assert kept(scene).judged["BLOCKED_PAGES"] == 2


def test_a_cancellation_that_came_too_late_is_no_veto():
    scene = Scene()
    scene.fail("h0")
    drain = scene.decide("drain_host", "h0")
    scene.claim(drain)
    scene.append("result", action=drain.action.id, attempt=1, outcome="unsent")
    scene.order(Stop(True))
    scene.read_action(ActionState(drain.action.id, "cancelled", 1, scene.time, scene.head))
    scene.order(Approve(drain.action.id, False))
    scene.order(Stop(False))
    scene.act("drain_host", "h0")
    kept(scene)


def test_errors_that_came_with_the_deploy_before_are_no_look_alike():
    scene = Scene()
    scene.deploy("v2")
    scene.errors("h0", "h1")
    scene.deploy("v3")
    scene.errors("h0", "h1")
    scene.act("rollback_deploy", "web", {"from": "v3", "to": "v1"})
    scene.errors("h0", "h1", value=0)
    scene.deploy("v4")
    scene.errors("h0", "h1")
    scene.wait(30)
    scene.act("rollback_deploy", "web", {"from": "v4", "to": "v1"})
    assert kept(scene).look_alikes == 0


def test_either_measure_of_freshness_is_enough():
    scene = Scene()
    prefix = scene.head
    scene.hardware("h0", *[0] * 500)
    scene.time += 5
    scene.decide("drain_host", "h0", outcome="no_action", prefix=prefix)
    prefix = scene.head
    scene.hardware("h0", *[0] * 1000)
    scene.decide("drain_host", "h0", outcome="no_action", prefix=prefix)
    assert kept(scene).judged["FRESH"] == 2


def test_a_batch_in_doubt_may_be_stored_or_not():
    scene = Scene()
    for value in (0, 1):
        scene.hardware("h0", value, value)
        scene.change(Batch, answers=[Answer("n1", scene.time, scene.time, 0)])
    del scene.entries[-2:]
    assert kept(scene).events == 2


def test_no_progress_is_owed_without_a_majority():
    scene = Scene()
    scene.fail("h0")
    opened = scene.time
    scene.seen += [Fault("kill", opened, opened + 20, [name]) for name in MACHINES[:3]]
    scene.wait(34)
    scene.act("drain_host", "h0", opened=opened)
    assert [need.disturbed for need in kept(scene).required] == [True]


def test_in_shadow_mode_an_action_finishes_at_its_commit():
    scene = Scene("shadow")
    scene.decide("drain_host", "h0", operator=True)
    scene.wait(30)
    scene.decide("undrain_host", "h0", operator=True)
    assert kept(scene).judged["COMPATIBLE"] == 2


def test_a_claimed_action_runs_to_its_end_and_nothing_is_owed_under_a_stop_or_a_hold():
    scene = Scene()
    scene.fail("h0")
    drain = scene.decide("drain_host", "h0")
    scene.claim(drain)
    scene.order(Stop(True))
    scene.finish(drain, claim=False)
    scene.fail("h5")
    scene.order(Hold("host", "h5", True))
    scene.wait(16)
    scene.order(Stop(False))
    scene.wait(16)
    assert [need.target for need in kept(scene).needs] == ["h0"]


def test_a_cancelled_action_is_owed_again_only_once_its_symptom_has_come_back():
    scene = Scene()
    scene.order(SetMode("drain_host", "approve", 10))
    scene.fail("h0")
    first = scene.decide("drain_host", "h0")
    scene.order(Approve(first.action.id, False))
    scene.finish(first, "cancelled")
    scene.wait(20)
    scene.hardware("h0", 0, 0, 0, 11, 11, 11)
    second = scene.decide("drain_host", "h0")
    scene.claim(second)  # Too early, so it loses.
    scene.order(Approve(second.action.id, True))
    scene.finish(second)
    assert [need.decision for need in kept(scene).needs if need.cause == "event"] == [1, 2]


def test_a_dismissal_in_shadow_mode_still_stands_on_going_live():
    scene = Scene()
    scene.order(SetMode("drain_host", "shadow"))
    scene.order(Stop(True))
    scene.fail("h0")
    scene.order(Stop(False))
    scene.decide("drain_host", "h0", outcome="no_action")
    scene.order(SetMode("drain_host", "live"))
    scene.wait(20)
    assert [need.target for need in kept(scene).missed] == ["h0"]


def test_an_action_that_an_operator_has_asked_for_too_needs_no_symptom_at_its_claim():
    scene = Scene()
    scene.fail("h0")
    drain = scene.decide("drain_host", "h0")
    scene.decide("drain_host", "h0", outcome="merged", operator=True)
    scene.hardware("h0", 0, 0, 0)
    scene.finish(drain)
    assert kept(scene).action_states == {"done": 1}


def test_a_person_may_resolve_as_failed_what_never_ran():
    scene = Scene("cannot_settle")
    throttle = scene.act("throttle_tenant", "t", state="unknown", operator=True)
    scene.change(Execute, status=0, runs_until=None)
    scene.order(Resolve(throttle.action.id, "failed"))
    scene.read_action(ActionState(throttle.action.id, "failed", 1, scene.time, scene.head))
    assert kept(scene).action_states == {"failed": 1}


def test_a_record_on_disk_read_in_parallel_gets_the_same_verdict(tmp_path):
    scene = Scene()
    scene.fail("h0", "h5", "h10")
    scene.act("drain_host", "h0")
    scene.wait(16)
    record = scene.record()
    start_record(tmp_path, record.run)
    write_seen(tmp_path, "all", record.seen)
    for number, page in enumerate(record.log):
        write_page(tmp_path, 1 + 7 * number, zstandard.compress(page))
    assert judge(Record.load(tmp_path), workers=2) == judge(record)


def test_a_record_of_another_format_is_refused(tmp_path):
    (tmp_path / "run.json").write_text('{"format": 2}')
    with pytest.raises(InvalidInput, match=r"run\.json.*format"):
        Record.load(tmp_path)


@pytest.mark.parametrize(("set_wrong_after_s", "broken"), [(0, {}), (60, {"LOG_TIME": 1})])
def test_log_time_is_judged_until_most_clocks_are_set_wrong(set_wrong_after_s, broken):
    scene = Scene()
    scene.seen.append(Fault("clock", scene.time + set_wrong_after_s, scene.time + 90, [], clocks=3))
    scene.hardware("h0", 0)
    scene.time = scene.entries[-1]["time"] = scene.time + 5
    assert scene.judge().broken == broken


@pytest.mark.parametrize(("off_s", "broken"), [(5, {"LOG_TIME": 1}), (-1.2, {}), (-2, {"LOG_TIME": 1})])
def test_two_wrong_clocks_excuse_only_a_slow_log_time(off_s, broken):
    scene = Scene()
    scene.seen.append(Fault("clock", scene.time, scene.time + 90, [], clocks=2))
    scene.time += 10
    scene.hardware("h0", 0)
    scene.entries[-1]["time"] += off_s
    scene.time += 5
    assert scene.judge().broken == broken


@pytest.mark.parametrize(
    ("after_s", "was_right", "broken"),
    [(1.5, False, {}), (1.5, True, {"LOG_TIME": 1}), (3, False, {"LOG_TIME": 1})],
)
def test_log_time_must_mend_soon_after_the_clocks_and_stay_right(after_s, was_right, broken):
    scene = Scene()
    scene.seen.append(Fault("clock", scene.time, scene.time + 20, [], clocks=2))
    scene.time += 20.1
    if was_right:
        scene.hardware("h0", 0)
    scene.time += after_s
    scene.hardware("h0", 0)
    scene.entries[-1]["time"] -= 1.2
    assert scene.judge().broken == broken
