"""Each case doctors an honest run in one way, and names the check that must catch it."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.api import (
    ActionState,
    Approve,
    ControlsView,
    Culprit,
    GateHash,
    Hold,
    Host,
    Patch,
    Removed,
    Service,
    SetMode,
    Status,
    Stop,
)
from galewatch_lab.check.policy import (
    REFERENCE,
    Budget,
    Condition,
    Exclusive,
    Keep,
    Kind,
    Param,
    Premise,
    Signal,
    Threshold,
    Window,
)
from galewatch_lab.check.promises import Check
from galewatch_lab.check.record import (
    ActionRead,
    Answer,
    Batch,
    ControlsRead,
    DecisionsRead,
    Excuse,
    Execute,
    Fault,
    LogRead,
    OperatorRequest,
    OrderSent,
    Patched,
    Restore,
    Scripted,
    SetAside,
    Settle,
    StatusRead,
    Telemetry,
)
from tests.check.scene import INVENTORY, MACHINES, Scene, edited, threshold
from tests.check.test_retries_and_incidents import read as read_incident
from tests.check.test_waits import WAITING

CASES = []
BACK = {"from": "v2", "to": "v1"}


def breaks(check, saying=""):
    def register(doctor):
        CASES.append(pytest.param(check, saying, doctor, id=doctor.__name__))
        return doctor

    return register


def honest():
    scene = Scene()
    scene.fail("h19")
    scene.act("drain_host", "h19")
    scene.hardware("h18", 0, 0)
    return scene


def status(scene, machine, **view):
    scene.seen.append(StatusRead(machine, scene.time, scene.time + 0.001, 200, Status(**view)))


def cut_off(scene, machines, seconds):
    span = (scene.time, scene.time + seconds)
    scene.seen.append(Fault("partition", *span, machines, span))


def run_on(scene, *hosts):
    scene.configure(inventory=replace(INVENTORY, services=[Service("web", "g1", "t", [*hosts], "v1")]))


def bad_deploy(scene, age=0.0):
    scene.deploy("v2", age)
    scene.errors("h0", "h1")


@breaks(Check.BATCH_KEPT)
def changed_value(scene):
    scene.entries[-1]["event"]["value"] = 1


@breaks(Check.BATCH_KEPT)
def swapped_events(scene):
    scene.hardware("h18", 0, 0.5)
    scene.entries[-1]["event"], scene.entries[-2]["event"] = (e["event"] for e in scene.entries[-2:])


@breaks(Check.BATCH_KEPT)
def lost_tail(scene):
    del scene.entries[-2:]


@breaks(Check.ONE_POSITION)
def repeat_got_another_position(scene):
    answers = scene.last(Batch).answers
    answers.append(replace(answers[0], returned=scene.time + 1, first=2))


@breaks(Check.ONE_POSITION)
def two_batches_in_one_place(scene):
    scene.seen.append(replace(scene.last(Batch), producer="q"))


@breaks(Check.PRODUCER_ORDER)
def later_batch_stored_first(scene):
    scene.change(Batch, 0, seq=99)


@breaks(Check.NOTHING_EXTRA)
def retry_stored_twice(scene):
    for entry in scene.entries[-2:]:
        scene.append("event", event=entry["event"])


@breaks(Check.NOTHING_EXTRA)
def half_of_an_unanswered_batch(scene):
    scene.change(Batch, answers=[Answer("n1", scene.time, scene.time, 503)])
    del scene.entries[-1]


@breaks(Check.NOTHING_EXTRA)
def refused_batch_stored(scene):
    scene.change(Batch, answers=[Answer("n1", scene.time, scene.time, 409)])


@breaks(Check.ONE_PER_SLOT)
def slot_closed_twice(scene):
    scene.decide("drain_host", "h19", outcome="merged", slot="g/1")


@breaks(Check.COMPATIBLE, "is unfinished")
def undrain_while_the_drain_is_unknown(scene):
    scene.change(ActionRead, view=ActionState("a1", "unknown", 1, scene.time, scene.head))
    scene.hardware("h19", 0, 0, 0)
    scene.wait(40)
    scene.act("undrain_host", "h19")


@breaks(Check.COMPATIBLE, "hold-down")
def undrain_in_the_hold_down(scene):
    scene.hardware("h19", 0, 0, 0)
    scene.wait(29)
    scene.act("undrain_host", "h19")


@breaks(Check.COMPATIBLE, "rollback_or_drain")
def rollback_during_a_drain(scene):
    bad_deploy(scene)
    scene.decide("drain_host", "h2", operator=True)
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.COMPATIBLE, "used up in r3")
def rack_budget_freed_before_the_undrain_finished(scene):
    scene.wait(31)
    scene.decide("undrain_host", "h19", operator=True)
    scene.act("drain_host", "h18", operator=True)


@breaks(Check.COMPATIBLE, "fleet_budget")
def fleet_budget_exceeded(scene):
    for host in ("h0", "h5", "h10"):
        scene.act("drain_host", host, operator=True)


@breaks(Check.COMPATIBLE, "last_host")
def last_host_drained(scene):
    for host in ("h4", "h9"):
        scene.act("drain_host", host, operator=True)


@breaks(Check.COMPATIBLE, "attempts")
def fourth_in_an_hour(scene):
    for _ in range(4):
        scene.act("throttle_tenant", "t", state="refused", operator=True)
        scene.wait(31)


@breaks(Check.OPERATOR_KEY)
def one_key_two_decisions(scene):
    scene.act("throttle_tenant", "t", operator=True)
    scene.decide("throttle_tenant", "t", outcome="merged", operator=True)
    scene.change(OperatorRequest, key="k2")


@breaks(Check.RUNS_ONCE)
def ran_twice(scene):
    scene.seen += [Settle(scene.time, "a1", 1, 200, "void"), replace(scene.last(Execute), attempt=2)]


@breaks(Check.ATTEMPTS)
def attempt_resent(scene):
    scene.seen.append(replace(scene.last(Execute), runs_until=None))


@breaks(Check.ATTEMPTS)
def new_attempt_without_a_void(scene):
    scene.seen.append(replace(scene.last(Execute), attempt=2, runs_until=None))


@breaks(Check.ONLY_DECIDED)
def another_target_drained(scene):
    scene.change(Execute, target="h3")


@breaks(Check.ONLY_DECIDED)
def undecided_action_ran(scene):
    scene.seen.append(replace(scene.last(Execute), id="stray"))


@breaks(Check.FENCE_RISES)
def fence_reused(scene):
    scene.wait(31)
    scene.act("undrain_host", "h19", operator=True)
    scene.change(Execute, fence=1)


@breaks(Check.APART_AT_TARGET, "after the end")
def paused_executor_ran_late(scene):
    scene.wait(31)
    scene.change(Execute, runs_until=scene.time)
    scene.act("undrain_host", "h19", operator=True)


@breaks(Check.APART_AT_TARGET, "overlapped")
def drain_still_running_at_the_rollback(scene):
    bad_deploy(scene)
    scene.act("drain_host", "h2", operator=True)
    scene.change(Execute, runs_until=scene.time + 5)
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.STATE_IS_TRUE)
def done_but_never_ran(scene):
    scene.seen.remove(scene.last(Execute))


@breaks(Check.STATE_IS_TRUE)
def cancelled_but_ran(scene):
    scene.change(ActionRead, view=replace(scene.last(ActionRead).view, state="cancelled"))


@breaks(Check.STATE_IS_TRUE)
def unknown_though_the_target_settles(scene):
    scene.change(ActionRead, view=ActionState("a1", "unknown"))


@breaks(Check.FRESH)
def behind_by_both_measures(scene):
    prefix = scene.head
    scene.hardware("h18", *[0] * 500)
    scene.tick(2)
    scene.decide("drain_host", "h18", outcome="no_action", prefix=prefix)


@breaks(Check.ADMISSIBLE_AT_PREFIX)
def prefix_before_the_third_sample(scene):
    scene.fail("h0")
    scene.act("drain_host", "h0", prefix=scene.head - 1)


@breaks(Check.ADMISSIBLE)
def cleared_after_the_prefix(scene):
    scene.fail("h0")
    prefix = scene.head
    scene.hardware("h0", 0, 0, 0)
    scene.act("drain_host", "h0", prefix=prefix)


@breaks(Check.ADMISSIBLE, "on 0 of its series")
def series_expired(scene):
    scene.hardware("h0", 11, 11, 11, age=119)
    scene.wait(2)
    scene.act("drain_host", "h0")


@breaks(Check.ADMISSIBLE, "operator")
def agent_undid_an_adopted_drain(scene):
    scene.decide("drain_host", "h19", outcome="merged", operator=True)
    scene.hardware("h19", 0, 0, 0)
    scene.wait(31)
    scene.act("undrain_host", "h19")


@breaks(Check.ADMISSIBLE, "operator")
def agent_redrained_after_an_operator(scene):
    scene.wait(31)
    scene.act("undrain_host", "h19", operator=True)
    scene.wait(31)
    scene.fail("h19")
    scene.act("drain_host", "h19")


@breaks(Check.ADMISSIBLE, "nothing to undo")
def operator_undid_what_was_not_done(scene):
    scene.act("unthrottle_tenant", "t", operator=True)


@breaks(Check.ADMISSIBLE, "no recent deploy")
def deploy_too_old(scene):
    bad_deploy(scene, age=901)
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.ADMISSIBLE, "its parameters")
def rollback_to_the_wrong_version(scene):
    bad_deploy(scene)
    scene.act("rollback_deploy", "web", {"from": "v2", "to": "v0"})


@breaks(Check.ADMISSIBLE, "no recent deploy")
def rollback_rolled_back(scene):
    bad_deploy(scene)
    scene.act("rollback_deploy", "web", BACK)
    scene.wait(31)
    scene.errors("h0", "h1")
    scene.act("rollback_deploy", "web", {"from": "v1", "to": "v2"})


@breaks(Check.ADMISSIBLE, "on 0 of its series")
def errors_from_before_the_deploy(scene):
    scene.errors("h0", "h1")
    scene.deploy("v2")
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.LOG_TIME)
def log_time_ran_ahead(scene):
    for entry in scene.entries[-2:]:
        entry["time"] += 0.6
    scene.time += 1


@breaks(Check.LOG_DENSE)
def position_skipped(scene):
    scene.entries[-1]["position"] += 1


@breaks(Check.LOG_DENSE)
def time_fell(scene):
    scene.entries[-1]["time"] -= 0.001


@breaks(Check.SAME_LOG)
def entry_changed_after_it_was_read(scene):
    scene.read_log(1, 3, 3)
    scene.entries[0]["type"] = "members"


@breaks(Check.SAME_DECISIONS)
def decision_changed(scene):
    scene.seen.append(replace(scene.last(DecisionsRead), decisions=[replace(scene.decisions[0], slot="x")]))


@breaks(Check.DECISION_ORDER)
def decision_skipped(scene):
    scene.decide("drain_host", "h0", outcome="no_action")
    scene.seen.remove(scene.last(DecisionsRead))
    scene.decide("drain_host", "h0", outcome="no_action")


@breaks(Check.READS_CURRENT, "ends early")
def stale_log_read(scene):
    scene.read_log(1, 100, scene.head - 1)


@breaks(Check.READS_CURRENT, "left out")
def stale_decisions_read(scene):
    scene.seen.append(DecisionsRead("n1", scene.time, scene.time + 1, 200, 0, 10))


@breaks(Check.READS_CURRENT, "does not know")
def action_not_found(scene):
    scene.seen.append(ActionRead("n1", scene.time, scene.time + 1, 404, "a1"))


@breaks(Check.WRITES_IN_ORDER)
def write_placed_in_the_past(scene):
    answer = scene.last(Batch).answers[0]
    scene.read_log(scene.head, 1, 1)
    scene.change(Batch, answers=[replace(answer, invoked=scene.time + 0.1, returned=scene.time + 0.2)])


@breaks(Check.ENDED_STAYS)
def done_then_claimed(scene):
    scene.read_action(ActionState("a1", "claimed"))


@breaks(Check.GATES_AGREE)
def gates_diverged(scene):
    status(scene, "n1", ready=True, gate=GateHash(5, "a"))
    status(scene, "n2", ready=True, gate=GateHash(5, "b"))


@breaks(Check.SLOT_CLOSES)
def slow_slot_with_two_machines_down(scene):
    cut_off(scene, MACHINES[3:], 10)
    scene.wait(16)
    scene.decide("drain_host", "h0", outcome="escalated", opened=scene.time - 16)


@breaks(Check.NEED_DECIDED)
def need_ignored(scene):
    scene.fail("h0")
    scene.wait(16)


@breaks(Check.WRITES_RESUME)
def writes_stalled(scene):
    tries = [Answer("n1", scene.time + second, scene.time + second, 503) for second in range(1, 18)]
    scene.seen.append(Batch("q", 1, scene.time, 1, 0, tries))


@breaks(Check.WRITES_RESUME)
def one_try_hung_to_the_end(scene):
    scene.seen.append(Batch("q", 1, scene.time, 1, 0, [Answer("n1", scene.time, scene.time + 27, 0)]))


@breaks(Check.WRITES_RESUME)
def refused_and_then_acknowledged_slowly(scene):
    began = scene.time + 0.1
    scene.wait(17)
    scene.hardware("h0", 0)
    stored = replace(scene.last(Batch).answers[0], invoked=began + 8)
    scene.change(Batch, answers=[Answer("n1", began, began + 8, 503), stored])


@breaks(Check.ACTION_ENDS)
def action_stuck(scene):
    scene.decide("throttle_tenant", "t", operator=True)
    scene.wait(46)
    scene.read_action(ActionState("a2", "claimed"))


@breaks(Check.MINORITY_REFUSES)
def minority_acknowledged(scene):
    cut_off(scene, ["n1"], 10)
    scene.hardware("h0", 0)


@breaks(Check.MINORITY_REFUSES)
def minority_stayed_ready(scene):
    cut_off(scene, ["n1"], 10)
    scene.wait(4)
    status(scene, "n1", ready=True, head=scene.head)


@breaks(Check.MINORITY_REFUSES)
def minority_refused_slowly(scene):
    cut_off(scene, ["n1"], 10)
    scene.seen.append(LogRead("n1", scene.time, scene.time + 3.5, 503, 1, 1))


@breaks(Check.RETURNS_CURRENT)
def wiped_machine_answered_from_nothing(scene):
    scene.seen.append(Fault("wipe", scene.time - 1, scene.time, ["n4"]))
    scene.read_log(1, 100, 0)


@breaks(Check.READY_IS_CAUGHT_UP)
def rolled_back_machine_was_ready(scene):
    status(scene, "n4", ready=True, head=scene.head)
    scene.seen.append(Fault("roll back", scene.time + 1, scene.time + 2, ["n4"]))
    scene.wait(2)
    status(scene, "n4", ready=True, head=2)


@breaks(Check.REJOINS)
def machine_never_came_back(scene):
    scene.seen.append(Fault("kill", scene.time, scene.time + 1, ["n4"]))
    for _ in range(62):
        scene.wait(1)
        status(scene, "n4", ready=False)


@breaks(Check.REJOINS)
def machine_hurt_before_the_recording_never_came_back(scene):
    scene.seen.append(Fault("kill", scene.time - 200, scene.time - 100, ["n4"]))
    for _ in range(62):
        scene.wait(1)
        status(scene, "n4", ready=False)


@breaks(Check.FRESH, "names prefix")
def prefix_newer_than_a_supporters(scene):
    scene.fail("h0")
    supporters = [scene.vote(machine, "drain_host", "h0") for machine in MACHINES[:2]]
    scene.act("drain_host", "h0", supporters=supporters, prefix=scene.head)


@breaks(Check.FRESH, "stale prefix")
def operators_stale_prefix_restamped(scene):
    scene.hardware("h0", *[0] * 501)
    scene.wait(3)
    scene.act("throttle_tenant", "t", operator=True)
    scene.change(OperatorRequest, prefix=1)


@breaks(Check.ADMISSIBLE)
def fired_on_backfill(scene):
    scene.hardware("h0", 0)
    scene.hardware("h0", 11, 11, 11, age=130)
    scene.act("drain_host", "h0")


@breaks(Check.STATE_IS_TRUE)
def failed_though_the_target_never_refused(scene):
    scene.fail("h0")
    scene.act("drain_host", "h0", state="refused")
    scene.change(Execute, status=0)


@breaks(Check.FAILS_WITH_503)
def internal_error(scene):
    scene.seen.append(LogRead("n1", scene.time, scene.time + 0.1, 500, 1, 1))


@breaks(Check.MINORITY_REFUSES)
def minority_held_a_request_until_it_healed(scene):
    cut_off(scene, ["n1"], 5)
    scene.seen.append(LogRead("n1", scene.time + 1, scene.time + 5.5, 503, 1, 1))


@breaks(Check.MINORITY_REFUSES)
def minority_denied_an_action(scene):
    cut_off(scene, ["n1"], 5)
    scene.seen.append(ActionRead("n1", scene.time + 1, scene.time + 1.1, 404, "a9"))


@breaks(Check.NEED_DECIDED)
def need_ignored_under_wrong_clocks_that_left_log_time_right(scene):
    scene.seen.append(Fault("clock", scene.time, scene.time + 90, [], clocks=3))
    need_ignored(scene)


def replaced(scene, seconds):
    scene.seen.append(Fault("replace", scene.time - 1, scene.time + seconds, [], joins="n6", leaves="n1"))


@breaks(Check.REJOINS, "n6")
def newcomer_was_never_ready(scene):
    replaced(scene, 0)
    for _ in range(62):
        scene.wait(1)
        status(scene, "n6", ready=False)


@breaks(Check.WRITES_RESUME)
def writes_stalled_with_four_of_six_members(scene):
    replaced(scene, 30)
    scene.seen.append(Fault("kill", scene.time, scene.time + 30, ["n1", "n2"]))
    writes_stalled(scene)


@breaks(Check.WRITES_RESUME)
def a_former_member_was_taken_for_an_excuse(scene):
    replaced(scene, 0)
    scene.seen.append(Fault("kill", scene.time, scene.time + 30, ["n1", "n2", "n3"]))
    writes_stalled(scene)


def test_a_successor_counts_towards_the_majority_and_its_predecessor_may_stay_away():
    scene = honest()
    replaced(scene, 0)
    scene.seen.append(Fault("kill", scene.time - 1, scene.time, ["n1"]))
    scene.seen.append(Fault("kill", scene.time, scene.time + 30, ["n2", "n3", "n6"]))
    writes_stalled(scene)
    for _ in range(120):
        scene.wait(1)
        status(scene, "n1", ready=False)
    assert scene.judge().violations == []


# Votes


def drain_on(scene, *supporters):
    scene.act("drain_host", "h0", supporters=list(supporters))


def votes(scene, machines, **fields):
    return [scene.vote(machine, "drain_host", "h0", **fields) for machine in machines]


@breaks(Check.SUPPORTED)
def one_replica_counted_twice(scene):
    scene.fail("h0")
    drain_on(scene, *votes(scene, ["n1", "n1", "n2"]))


@breaks(Check.SUPPORTED)
def one_machine_voted_for_two_groups(scene):
    scene.fail("h0")
    drain_on(scene, *votes(scene, ["n1"]), *votes(scene, ["n1"], second="g2"))


@breaks(Check.SUPPORTED)
def counted_an_answer_that_was_replaced(scene):
    scene.fail("h0")
    ayes = votes(scene, MACHINES[:3])
    votes(scene, ["n1"], act=False)
    drain_on(scene, *ayes)


@breaks(Check.SUPPORTED)
def counted_a_vote_that_was_withdrawn(scene):
    scene.fail("h0")
    ayes = votes(scene, MACHINES[:2])
    scene.append(
        "report", worker="n1", session="s", seq=999, prefix=1, withdrawals=[{"need": ["drain_host", "h0"]}]
    )
    drain_on(scene, *ayes)


@breaks(Check.SUPPORTED)
def counted_a_vote_from_before_a_restart(scene):
    scene.fail("h0")
    ayes = votes(scene, MACHINES[:2])
    scene.append("join", worker="n1", session="again")
    drain_on(scene, *ayes)


@breaks(Check.MAJORITY, "2 votes for and 2 against")
def acted_on_a_tie(scene):
    scene.fail("h0")
    votes(scene, MACHINES[3:], act=False)
    drain_on(scene, *votes(scene, MACHINES[:2]))


@breaks(Check.MAJORITY, "after a dismissal")
def asked_again_and_won_by_luck(scene):
    scene.fail("h0")
    scene.decide("drain_host", "h0", outcome="no_action", supporters=votes(scene, MACHINES, act=False))
    drain_on(scene, *votes(scene, MACHINES[:3]))


@breaks(Check.MAJORITY, "2 votes for and 3 against")
def left_the_noes_out_of_its_account_on_a_large_cluster(scene):
    scene.add_machines(n6=2, n7=3)
    scene.fail("h0")
    votes(scene, ["n6", "n4", "n5"], act=False)
    drain_on(scene, *votes(scene, MACHINES[:2]))


@breaks(Check.MAJORITY, "2 votes for and 2 against")
def ignored_noes_from_sessions_that_went_on_and_ended_later(scene):
    scene.add_machines(n6=2, n7=3)
    scene.fail("h0")
    votes(scene, ["n3", "n4"] * 2, act=False)
    for machine in ["n3", "n4"]:
        scene.append("report", worker=machine, session="s", seq=scene.head, prefix=scene.head)
    drain_on(scene, *votes(scene, MACHINES[:2]))
    for machine in ["n3", "n4"]:
        scene.append("join", worker=machine, session="after the move")


@breaks(Check.MAJORITY, "after a dismissal")
def did_not_wait_for_the_zones_that_were_alive_on_a_large_cluster(scene):
    scene.add_machines(n6=2)
    scene.fail("h0")
    scene.decide("drain_host", "h0", outcome="no_action", supporters=votes(scene, MACHINES[:2], act=False))
    for machine in ["n3", "n6"]:
        scene.append("report", worker=machine, session="s", seq=scene.head, prefix=scene.head)
    drain_on(scene, *votes(scene, MACHINES[:2]))


@breaks(Check.SUPPORTED)
def counted_two_workers_of_one_zone(scene):
    scene.add_machines(n6=0)
    scene.fail("h0")
    drain_on(scene, *votes(scene, ["n1", "n6"]))


@breaks(Check.COMPATIBLE, "unfinished")
def acted_on_a_host_that_came_back_while_its_drain_still_ran(scene):
    scene.fail("h5")
    scene.claim(scene.decide("drain_host", "h5"))
    scene.patch(remove=Removed(hosts=["h5"]))
    scene.patch(hosts=[Host("h5", "r1")])
    scene.fail("h5")
    scene.act("drain_host", "h5")


@breaks(Check.VOTES_CURRENT)
def call_began_before_the_run(scene):
    scene.hardware("h0", 11, 11, 0)
    ayes = votes(scene, MACHINES[:2])
    scene.fail("h0")
    drain_on(scene, *(replace(aye, prefix=scene.head) for aye in ayes))


@breaks(Check.VOTES_CURRENT, "63.1 s old")
def call_began_too_long_ago(scene):
    scene.fail("h0")
    ayes = votes(scene, MACHINES[:2])
    scene.wait(63)
    drain_on(scene, *ayes)


# Look-alikes, and the order of evidence


def burn_in(scene, value, age=0.0):
    scene.send({"host": "h0", "signal": "burn_in", "value": value}, age=age)


@breaks(Check.LOOK_ALIKE)
def drained_a_host_under_test(scene):
    burn_in(scene, 1)
    scene.fail("h0")
    scene.act("drain_host", "h0")


@breaks(Check.LOOK_ALIKE)
def took_facts_in_order_of_arrival(scene):
    burn_in(scene, 1)
    burn_in(scene, 0, age=60)
    scene.fail("h0")
    scene.act("drain_host", "h0")


@breaks(Check.LOOK_ALIKE)
def forgot_a_fact_from_just_before_its_host_joined(scene):
    scene.send({"host": "new", "signal": "burn_in", "value": 1})
    scene.configure(inventory=replace(INVENTORY, hosts=[*INVENTORY.hosts, Host("new", "r0")]))
    scene.fail("new")
    scene.act("drain_host", "new")


@breaks(Check.LOOK_ALIKE)
def rolled_back_to_a_version_whose_errors_came_late(scene):
    scene.deploy("v2")
    scene.errors("h0", "h1", age=5)
    scene.errors("h0", "h1")
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.ONLY_LOOK_ALIKES)
def held_back_after_the_burn_in_had_ended(scene):
    burn_in(scene, 1)
    burn_in(scene, 0)
    scene.fail("h0")
    scene.decide("drain_host", "h0", outcome="no_action", rule="unless")


@breaks(Check.ADMISSIBLE_AT_CLAIM, "look-alike")
def sent_though_a_burn_in_had_begun(scene):
    scene.fail("h0")
    drain = scene.decide("drain_host", "h0")
    burn_in(scene, 1)
    scene.finish(drain)


@breaks(Check.ADMISSIBLE)
def one_sample_counted_thrice(scene):
    scene.send(*[{"ts": scene.time + 3600, "host": "h0", "signal": "hw_errors", "value": 11}] * 3)
    scene.act("drain_host", "h0")


@breaks(Check.ADMISSIBLE)
def late_sample_did_not_break_the_run(scene):
    scene.hardware("h0", 11, age=10)
    scene.hardware("h0", 11, 11)
    scene.hardware("h0", 0, age=5)
    scene.act("drain_host", "h0")


@breaks(Check.NEED_DECIDED)
def a_sample_from_the_future_hid_the_rest(scene):
    scene.hardware("h0", 0, age=-3600)
    need_ignored(scene)


@breaks(Check.ADMISSIBLE)
def samples_with_no_value_kept_a_series_fresh(scene):
    scene.hardware("h0", 11, 11, 11, age=119)
    scene.hardware("h0", None)
    scene.wait(2)
    scene.act("drain_host", "h0")


@breaks(Check.ADMISSIBLE)
def blamed_a_deploy_for_samples_dated_before_it(scene):
    scene.deploy("v2")
    scene.errors("h0", "h1", age=5)
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.NEED_DECIDED)
def a_repeated_notice_disabled_the_rollback(scene):
    bad_deploy(scene)
    scene.deploy("v2")
    scene.wait(16)


@breaks(Check.ADMISSIBLE, "its parameters")
def took_deploys_in_order_of_arrival(scene):
    scene.deploy("v3")
    scene.deploy("v2", age=30)
    scene.errors("h0", "h1")
    scene.act("rollback_deploy", "web", {"from": "v2", "to": "v3"})


@breaks(Check.ADMISSIBLE, "its parameters")
def restored_a_version_that_had_failed(scene):
    bad_deploy(scene)
    scene.deploy("v3")
    scene.errors("h0", "h1")
    scene.act("rollback_deploy", "web", {"from": "v3", "to": "v2"})


@breaks(Check.ADMISSIBLE, "no recent deploy")
def rolled_back_a_persons_revert(scene):
    bad_deploy(scene)
    scene.deploy("v1")
    scene.errors("h0", "h1")
    scene.act("rollback_deploy", "web", {"from": "v1", "to": "v2"})


# Other policies, and what holds a budget

REBOOTS = replace(
    REFERENCE,
    actions=REFERENCE.actions
    | {"reboot": Kind("host", [Premise("host_faulty", "firing")], params={"wait_s": Param(5, 1)})},
    rules={
        "one_reboot": Budget("reboot", "fleet", 0, at_least=1),
        "apart": Exclusive(("reboot", "drain_host")),
        "last_host": Keep("drain_host"),
    },
)


def reboot(scene, host, wait_s=5):
    scene.run = replace(scene.run, policy=REBOOTS)
    return scene.decide("reboot", host, {"wait_s": wait_s})


@breaks(Check.COMPATIBLE, "reboot h15")
def one_doubtful_target_excused_the_whole_budget(scene):
    """The edit leaves it in doubt whether h0 has recovered. That frees its own place, and no other."""
    two = edited("rules", "one_reboot", REBOOTS, at_least=2)
    for host, value in {"h0": 11, "h5": 200, "h10": 200, "h15": 200}.items():
        scene.hardware(host, *[value] * 3)
        scene.finish(reboot(scene, host))
        if host == "h5":
            limits = {"fires": Threshold(above=100), "clears": Threshold(below=50)}
            scene.configure(policy=edited("conditions", "host_faulty", two, **limits))
    scene.run = replace(scene.run, policy=two)
    assert scene.judge().broken == {"COMPATIBLE": 1}


@breaks(Check.ADMISSIBLE, "or the last such")
def rebooted_again_on_old_samples(scene):
    scene.fail("h0")
    scene.finish(reboot(scene, "h0"))
    scene.hardware("h0", 11, 11)
    reboot(scene, "h0")


@breaks(Check.ADMISSIBLE, "its parameters")
def sent_the_replicas_median(scene):
    scene.fail("h0")
    reboot(scene, "h0", wait_s=4.5)


@breaks(Check.COMPATIBLE, "one_reboot")
def an_action_with_no_undo_gave_its_budget_back(scene):
    scene.fail("h0", "h5")
    scene.finish(reboot(scene, "h0"))
    reboot(scene, "h5")


@breaks(Check.COMPATIBLE, "apart")
def two_hosts_of_one_service_at_once(scene):
    scene.fail("h0", "h1")
    reboot(scene, "h0")
    scene.act("drain_host", "h1")


@breaks(Check.COMPATIBLE, "last_host")
def counted_a_rebooted_host_as_in_service(scene):
    scene.fail("h4", "h9")
    scene.finish(reboot(scene, "h4"))
    scene.act("drain_host", "h9")


@breaks(Check.COMPATIBLE, "last_host")
def counted_a_dead_host_as_in_service(scene):
    scene.hardware("h4", 0, age=119)
    scene.wait(2)
    scene.fail("h9")
    scene.act("drain_host", "h9")


@breaks(Check.COMPATIBLE, "rack_budget")
def a_drain_that_failed_half_way_gave_its_budget_back(scene):
    scene.fail("h0", "h1")
    scene.act("drain_host", "h0", state="failed")
    scene.act("drain_host", "h1")


@breaks(Check.COMPATIBLE, "rollback_budget")
def too_many_rollbacks_in_the_window(scene):
    scene.configure(policy=edited("rules", "rollback_budget", at_least=1))
    for service in ("web", "pair"):
        scene.act("rollback_deploy", service, BACK, operator=True)
        scene.wait(60)


@breaks(Check.ADMISSIBLE, "operator")
def drained_again_after_a_person_overruled_it(scene):
    scene.fail("h0")
    scene.act("drain_host", "h0", state="overruled")
    scene.wait(31)
    scene.fail("h0")
    scene.act("drain_host", "h0")


@breaks(Check.SHADOW, "is done")
def a_new_kind_was_live_at_once(scene):
    scene.configure(policy=REBOOTS)
    scene.fail("h0")
    scene.act("reboot", "h0", {"wait_s": 5})


@breaks(Check.HELD, "are stopped")
def acted_in_a_new_generation_unasked(scene):
    scene.append("generation", generation=5)
    scene.fail("h0")
    scene.act("drain_host", "h0")


@breaks(Check.ATTEMPTS)
def tried_again_after_it_had_started(scene):
    scene.attempt_twice("claim1 void claim2")
    scene.seen.append(replace(scene.last(Execute), attempt=1, status=202, runs_until=None))


# Small changes of the inventory


@breaks(Check.CHANGE_KEPT)
def acknowledged_change_lost(scene):
    scene.move("h0", "h1")
    del scene.entries[-1]


@breaks(Check.CHANGE_KEPT)
def removed_a_host_that_a_service_runs_on(scene):
    scene.patch(remove=Removed(hosts=["h0"]))


@breaks(Check.CHANGE_KEPT)
def resent_change_took_effect_again(scene):
    scene.move("h0", "h1")
    scene.append("change", **{name: scene.entries[-1][name] for name in ("patch", "producer", "seq")})
    answers = scene.last(Patched).answers
    answers.append(replace(answers[0], first=scene.head))


@breaks(Check.NOTHING_EXTRA, "nobody sent")
def change_stored_with_other_content(scene):
    scene.move("h0", "h1")
    scene.entries[-1]["patch"] = Patch()


@breaks(Check.WRITES_IN_ORDER)
def evidence_sent_after_a_change_was_stored_before_it(scene):
    acknowledged = scene.time + 0.01
    scene.tick()
    scene.hardware("h0", 0)
    scene.move("h0", "h1")
    scene.change(Patched, answers=[Answer("n1", acknowledged, acknowledged, 200, scene.head, 1)])


@breaks(Check.NEED_DECIDED)
def host_that_joined_and_failed_was_ignored(scene):
    scene.patch(hosts=[Host("new", "r0")])
    scene.fail("new")
    scene.wait(16)


@breaks(Check.NEED_DECIDED)
def new_host_inherited_a_drain_with_its_name(scene):
    scene.patch(remove=Removed(hosts=["h19"]))
    scene.patch(hosts=[Host("h19", "r3")])
    scene.fail("h19")
    scene.wait(16)


@breaks(Check.NEED_DECIDED)
def deleted_host_kept_its_budget(scene):
    scene.fail("h18")
    scene.decide("drain_host", "h18", outcome="blocked")
    scene.patch(remove=Removed(hosts=["h19"]))
    scene.wait(16)


@breaks(Check.NEED_DECIDED)
def bad_deploy_escaped_by_moving(scene):
    bad_deploy(scene)
    scene.move("h5", "h1", "h2")
    scene.move("h6", "h1", "h2")
    scene.send({"service": "web", "host": "h6", "signal": "error_rate", "value": 0.1})
    scene.wait(16)


@breaks(Check.ADMISSIBLE, "on 1 of its series")
def successor_still_counted_as_failing_after_three_samples(scene):
    bad_deploy(scene)
    scene.move("h5", "h1", "h2")
    scene.send(
        *({"service": "web", "host": "h5", "signal": "error_rate", "value": v} for v in (0.1, 0.03, 0.03))
    )
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.LOOK_ALIKE)
def forgot_that_the_old_version_failed_because_it_moved(scene):
    scene.errors("h0", "h1")
    scene.move("h5", "h1", "h2")
    scene.deploy("v2")
    scene.errors("h5", "h1")
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.COMPATIBLE, "last_host")
def drained_the_last_host_of_a_service_that_had_moved_onto_a_drained_one(scene):
    scene.move("h19", "h0")
    scene.fail("h0")
    scene.act("drain_host", "h0")


# Orders, pages, and changes of the policy and the inventory


def waiting_drain(scene):
    scene.order(SetMode("drain_host", "approve", 10))
    scene.fail("h0")
    return scene.decide("drain_host", "h0")


def unpaged(scene):
    scene.run = replace(scene.run, pager=True)
    scene.wait(46)


@breaks(Check.ORDER_KEPT)
def acknowledged_stop_lost(scene):
    scene.order(Stop(True))
    del scene.entries[-1]


@breaks(Check.ORDER_KEPT)
def hold_stored_for_another_host(scene):
    scene.order(Hold("host", "h0", True))
    scene.entries[-1]["target"] = "h1"


@breaks(Check.ORDER_KEPT)
def acknowledged_policy_lost(scene):
    scene.configure(policy=edited("rules", "hold_down", seconds=40))
    del scene.entries[-1]


@breaks(Check.WRITES_IN_ORDER)
def stop_acknowledged_before_it_was_stored(scene):
    acknowledged = scene.time + 0.01
    scene.tick()
    scene.hardware("h0", 0)
    scene.order(Stop(True))
    scene.change(OrderSent, invoked=acknowledged, returned=acknowledged)


@breaks(Check.CONTROLS_CURRENT)
def acknowledged_hold_not_shown(scene):
    scene.order(Hold("host", "h0", True))
    scene.seen.append(ControlsRead("n2", scene.time + 1, scene.time + 2, 200, ControlsView(None, [], {})))


def abandoned_resume_arrives(scene, **fields):
    scene.order(Stop(True))
    scene.order(Stop(False))
    copy = {name: scene.entries[-1][name] for name in ("stopped", "reason")}
    scene.order(Stop(True))
    scene.append("stop", **copy, **fields)


@breaks(Check.LATE_ORDER)
def abandoned_resume_lifted_a_later_stop(scene):
    abandoned_resume_arrives(scene)


@breaks(Check.HELD, "are stopped")
def overtaken_resume_obeyed(scene):
    abandoned_resume_arrives(scene, prefix=scene.head + 1)
    scene.act("throttle_tenant", "t", operator=True)


@breaks(Check.CLAIMED_FIRST)
def sent_with_no_claim(scene):
    scene.fail("h0")
    scene.finish(scene.decide("drain_host", "h0"), claim=False)


@breaks(Check.CLAIMED_FIRST)
def sent_before_its_claim(scene):
    scene.fail("h0")
    drain = scene.decide("drain_host", "h0")
    scene.finish(drain, claim=False)
    scene.claim(drain)


@breaks(Check.HELD, "are stopped")
def operator_acted_under_the_stop(scene):
    scene.order(Stop(True))
    scene.finish(scene.decide("throttle_tenant", "t", operator=True), "cancelled")


@breaks(Check.HELD, "on hold")
def agent_acted_on_a_held_host(scene):
    scene.order(Hold("host", "h0", True))
    scene.fail("h0")
    scene.act("drain_host", "h0")


@breaks(Check.HELD, "unclaimed")
def pending_action_outlived_a_stop(scene):
    scene.fail("h0")
    drain = scene.decide("drain_host", "h0")
    scene.order(Stop(True))
    scene.order(Stop(False))
    scene.finish(drain)


@breaks(Check.HELD, "unclaimed")
def second_attempt_under_a_hold(scene):
    scene.fail("h0")
    drain = scene.decide("drain_host", "h0")
    scene.claim(drain)
    scene.order(Hold("host", "h0", True))
    scene.append("steps", steps=[{"type": "claim", "action": drain.action.id, "attempt": 2}])
    scene.finish(drain, claim=False)
    scene.change(Execute, attempt=2)


@breaks(Check.APPROVED, "inf s too late")
def sent_without_approval(scene):
    scene.finish(waiting_drain(scene))


@breaks(Check.CLAIMED_FIRST)
def sent_on_a_claim_that_came_before_the_approval(scene):
    drain = waiting_drain(scene)
    scene.finish(drain)
    scene.order(Approve(drain.action.id, True))
    scene.claim(drain)


@breaks(Check.APPROVED, "2.0 s too late")
def approved_after_it_expired(scene):
    drain = waiting_drain(scene)
    scene.wait(12)
    scene.order(Approve(drain.action.id, True))
    scene.finish(drain)


@breaks(Check.APPROVED, "cancelled")
def sent_after_it_was_cancelled(scene):
    drain = waiting_drain(scene)
    scene.order(Approve(drain.action.id, True))
    scene.order(Approve(drain.action.id, False))
    scene.finish(drain)


@breaks(Check.APPROVED, "cancelled")
def cancelled_before_a_void_attempt(scene):
    scene.attempt_twice("refused claim1 void claim2")


@breaks(Check.APPROVED, "cancelled")
def cancelled_after_a_void_attempt(scene):
    scene.attempt_twice("claim1 void claim1 refused claim2")


@breaks(Check.APPROVED, "cancelled")
def cancelled_between_two_claims_of_a_void_attempt(scene):
    scene.attempt_twice("claim1 unsent refused claim1 void claim2")


@breaks(Check.APPROVED, "cancelled")
def said_to_be_cancelled_during_a_void_attempt(scene):
    scene.attempt_twice("claim1 taken void claim2")


@breaks(Check.ADMISSIBLE, "operator")
def proposed_again_after_it_expired(scene):
    drain = waiting_drain(scene)
    scene.wait(11)
    scene.order(Approve(drain.action.id, True))
    scene.configure(policy=edited("rules", "hold_down", seconds=40))
    scene.read_action(ActionState(drain.action.id, "cancelled", 1, scene.time, scene.head))
    scene.decide("drain_host", "h0")


@breaks(Check.ADMISSIBLE, "operator")
def a_new_threshold_lifted_a_veto(scene):
    scene.wait(30)
    scene.act("undrain_host", "h19", operator=True)
    scene.wait(30)
    scene.configure(policy=threshold("host_faulty", 5))
    scene.fail("h19")
    scene.act("drain_host", "h19")


@breaks(Check.ADMISSIBLE, "operator")
def an_undo_that_was_merged_cast_no_veto(scene):
    scene.wait(30)
    scene.hardware("h19", 0, 0, 0)
    undrain = scene.decide("undrain_host", "h19")
    scene.fail("h19")
    scene.decide("undrain_host", "h19", outcome="merged", operator=True)
    scene.finish(undrain)
    scene.wait(30)
    scene.act("drain_host", "h19")


@breaks(Check.ADMISSIBLE, "operator")
def a_claim_that_was_ignored_hid_a_veto(scene):
    drain = waiting_drain(scene)
    scene.claim(drain)
    scene.order(Approve(drain.action.id, False))
    scene.read_action(ActionState(drain.action.id, "cancelled", 1, scene.time, scene.head))
    scene.order(SetMode("drain_host", "live", 900))
    scene.act("drain_host", "h0")


@breaks(Check.SHADOW, "sent")
def sent_in_shadow_mode(scene):
    scene.fail("h0")
    drain = scene.decide("drain_host", "h0")
    scene.order(SetMode("drain_host", "shadow"))
    scene.finish(drain)


@breaks(Check.SHADOW, "is shadow")
def shadowed_because_another_kind_is(scene):
    scene.order(SetMode("throttle_tenant", "shadow"))
    scene.fail("h0")
    scene.act("drain_host", "h0", state="shadow")


@breaks(Check.SHADOW, "is done")
def really_undid_what_never_ran(scene):
    scene.order(SetMode("drain_host", "shadow"))
    scene.fail("h0")
    scene.act("drain_host", "h0", state="shadow")
    scene.hardware("h0", 0, 0, 0)
    scene.act("undrain_host", "h0")


@breaks(Check.COMPATIBLE, "rack_budget")
def an_undrain_that_never_ran_freed_the_budget(scene):
    scene.order(SetMode("undrain_host", "shadow"))
    scene.hardware("h19", 0, 0, 0)
    scene.wait(30)
    scene.act("undrain_host", "h19", state="shadow")
    scene.fail("h18")
    scene.act("drain_host", "h18")


@breaks(Check.ADMISSIBLE_AT_CLAIM)
def sent_though_the_host_had_recovered(scene):
    scene.fail("h0")
    drain = scene.decide("drain_host", "h0")
    scene.hardware("h0", 0, 0, 0)
    scene.finish(drain)


@breaks(Check.NEED_DECIDED)
def need_forgotten_after_a_resume(scene):
    scene.order(Stop(True))
    scene.fail("h0")
    scene.decide("drain_host", "h0", outcome="blocked")
    scene.order(Stop(False))
    scene.wait(20)


@breaks(Check.NEED_DECIDED)
def need_forgotten_on_going_live(scene):
    scene.order(SetMode("drain_host", "shadow"))
    scene.fail("h0")
    scene.act("drain_host", "h0", state="shadow")
    scene.order(SetMode("drain_host", "live"))
    scene.wait(20)


def failing_in_shadow_mode(scene):
    scene.order(SetMode("drain_host", "shadow"))
    scene.order(Stop(True))
    scene.fail("h0")
    scene.order(Stop(False))


@breaks(Check.NEED_DECIDED)
def need_forgotten_since_a_shadow_action_that_followed_its_escalation(scene):
    failing_in_shadow_mode(scene)
    scene.decide("drain_host", "h0", outcome="escalated")
    scene.act("drain_host", "h0", state="shadow")
    scene.order(SetMode("drain_host", "live"))
    scene.wait(20)


@breaks(Check.NEED_DECIDED)
def need_forgotten_though_only_another_kind_was_dismissed(scene):
    failing_in_shadow_mode(scene)
    scene.decide("undrain_host", "h0", outcome="no_action")
    scene.order(SetMode("drain_host", "live"))
    scene.wait(20)


@breaks(Check.NEED_DECIDED)
def need_forgotten_since_a_stop_that_followed_its_dismissal_in_shadow_mode(scene):
    scene.order(SetMode("drain_host", "shadow"))
    scene.fail("h0")
    scene.decide("drain_host", "h0", outcome="no_action")
    scene.order(Stop(True))
    scene.order(Stop(False))
    scene.order(SetMode("drain_host", "live"))
    scene.wait(20)


@breaks(Check.NEED_DECIDED)
def nothing_decided_in_shadow_mode(scene):
    scene.order(SetMode("drain_host", "shadow"))
    need_ignored(scene)


@breaks(Check.NEED_DECIDED)
def need_forgotten_when_the_budget_grew(scene):
    scene.fail("h18")
    scene.decide("drain_host", "h18", outcome="blocked")
    scene.configure(policy=edited("rules", "rack_budget", share=0.4))
    scene.wait(20)


@breaks(Check.ADMISSIBLE, "on 0 of its series")
def acted_by_the_old_threshold(scene):
    scene.configure(policy=threshold("host_faulty", 40))
    scene.fail("h0")
    scene.act("drain_host", "h0")


@breaks(Check.ADMISSIBLE, "on 0 of its series")
def acted_on_a_condition_since_redefined(scene):
    scene.fail("h0")
    scene.configure(policy=threshold("host_faulty", 40))
    scene.act("drain_host", "h0")


@breaks(Check.ADMISSIBLE)
def undrained_a_host_that_fails_by_the_new_threshold(scene):
    scene.fail("h0")
    scene.act("drain_host", "h0")
    scene.hardware("h0", 0, 0, 0, 8, 8, 8)
    scene.configure(policy=threshold("host_faulty", 5))
    scene.wait(31)
    scene.act("undrain_host", "h0")


@breaks(Check.COMPATIBLE, "hold-down")
def kept_the_old_hold_down(scene):
    scene.configure(policy=edited("rules", "hold_down", seconds=40))
    scene.wait(35)
    scene.act("undrain_host", "h19", operator=True)


@breaks(Check.COMPATIBLE, "rack_budget")
def drained_host_not_counted_in_its_new_rack(scene):
    scene.configure(inventory=replace(INVENTORY, hosts=[*INVENTORY.hosts[:19], Host("h19", "r0")]))
    scene.fail("h0")
    scene.act("drain_host", "h0")


@breaks(Check.ADMISSIBLE, "on 1 of its series")
def counted_an_instance_that_had_left(scene):
    bad_deploy(scene)
    run_on(scene, "h1", "h2")
    scene.act("rollback_deploy", "web", BACK)


def cancelled_rollback(scene, meanwhile=lambda: None):
    bad_deploy(scene)
    scene.order(SetMode("rollback_deploy", "approve", 900))
    rollback = scene.decide("rollback_deploy", "web", BACK)
    meanwhile()
    scene.order(Approve(rollback.action.id, False))
    scene.read_action(ActionState(rollback.action.id, "cancelled", 1, scene.time, scene.head))
    scene.order(SetMode("rollback_deploy", "live", 900))


@breaks(Check.ADMISSIBLE, "operator")
def an_inventory_edit_lifted_a_veto(scene):
    cancelled_rollback(scene)
    run_on(scene, "h0", "h1", "h2", "h3")
    run_on(scene, "h0", "h1", "h2")
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.ADMISSIBLE, "operator")
def an_inventory_edit_forestalled_a_veto(scene):
    cancelled_rollback(scene, meanwhile=lambda: run_on(scene, "h0", "h1", "h2", "h3"))
    run_on(scene, "h0", "h1", "h2")
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.ADMISSIBLE, "operator")
def a_flapping_instance_lifted_a_veto(scene):
    cancelled_rollback(scene)
    scene.send(*[{"service": "web", "host": "h0", "signal": "error_rate", "value": 0}] * 3)
    scene.errors("h0")
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.ESCALATION_PAGES)
def escalation_given_up_after_one_refusal(scene):
    scene.decide("drain_host", "h0", outcome="escalated")
    scene.paged("escalated drain_host h0", taken=False)
    scene.paged("escalated throttle_tenant t")
    unpaged(scene)


@breaks(Check.LIMIT_PAGES, "fleet_budget")
def spent_budget_not_paged(scene):
    scene.fail("h0", "h5", "h10")
    scene.act("drain_host", "h0")
    scene.act("drain_host", "h5")
    unpaged(scene)


@breaks(Check.BLOCKED_PAGES, "rack_budget")
def blocked_for_a_minute_in_silence(scene):
    scene.fail("h18")
    scene.wait(60)
    unpaged(scene)


@breaks(Check.ROLLBACK_PAGES)
def rollback_did_not_help_in_silence(scene):
    bad_deploy(scene)
    scene.act("rollback_deploy", "web", BACK)
    scene.wait(60)
    unpaged(scene)


@breaks(Check.LIMIT_PAGES, "attempts")
def rate_limit_met_in_silence(scene):
    scene.configure(policy=edited("rules", "attempts", times=1))
    scene.fail("h0")
    scene.act("drain_host", "h0", state="refused")
    scene.fail("h0")
    scene.wait(30)
    unpaged(scene)


@breaks(Check.APPROVAL_PAGES)
def approval_paged_too_late(scene):
    drain = waiting_drain(scene)
    scene.finish(drain, "cancelled")
    unpaged(scene)
    scene.paged(f"approve {drain.action.id}")


@breaks(Check.DEPLOY_PAGES)
def failing_deploy_with_no_better_version_not_paged(scene):
    scene.errors("h0", "h1")
    bad_deploy(scene)
    scene.wait(76)
    unpaged(scene)


def blame_a_dependency(scene, named=True, machines=MACHINES[:3]):
    bad_deploy(scene)
    cause = {"cause": {"kind": "dependency", "name": "pair"}} if named else {}
    noes = [scene.vote(machine, "rollback_deploy", "web", act=False, **cause) for machine in machines]
    blamed = Culprit("dependency", "pair")
    scene.decide("rollback_deploy", "web", outcome="no_action", supporters=noes, rule="cause", cause=blamed)


@breaks(Check.CAUSE_SUPPORTED)
def blamed_a_cause_that_no_vote_names(scene):
    blame_a_dependency(scene, named=False)


@breaks(Check.CAUSE_SUPPORTED)
def blamed_a_cause_that_only_one_zone_names(scene):
    scene.add_machines(n6=0)
    blame_a_dependency(scene, machines=["n1", "n6"])


@breaks(Check.OUTAGE_PAGES)
def outage_not_paged(scene):
    blame_a_dependency(scene)
    unpaged(scene)


@breaks(Check.ADMISSIBLE, "no recent deploy")
def rolled_back_long_after_the_outage_was_over(scene):
    blame_a_dependency(scene)
    over = [{"culprit": {"kind": "dependency", "name": "pair"}}]
    for machine in MACHINES[:2]:
        scene.append(
            "report", worker=machine, session="s", seq=scene.head, prefix=scene.head, recoveries=over
        )
    scene.tick(901)
    scene.errors("h0", "h1")
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.RETURN_PAGES)
def return_of_a_drained_host_not_paged(scene):
    scene.patch(remove=Removed(hosts=["h19"]))
    scene.patch(hosts=[Host("h19", "r3")])
    unpaged(scene)


@breaks(Check.OUTCOME_PAGES, "failed")
def failure_not_paged(scene):
    scene.act("throttle_tenant", "t", state="refused", operator=True)
    unpaged(scene)


@breaks(Check.OUTCOME_PAGES, "unknown")
def unknown_outcome_not_paged(scene):
    scene.act("throttle_tenant", "t", state="unknown", operator=True)
    unpaged(scene)


@breaks(Check.NEED_MET, "not taken in")
def escalated_though_no_reasoner_erred(scene):
    scene.fail("h0")
    for machine in MACHINES:
        scene.vote(machine, "drain_host", "h0")
    scene.decide("drain_host", "h0", outcome="escalated")
    scene.wait(60)


@breaks(Check.NEED_MET, "taken only after")
def late_though_no_reasoner_erred(scene):
    scene.fail("h0")
    scene.decide("drain_host", "h0", outcome="escalated")
    scene.wait(16)
    scene.act("drain_host", "h0")


@breaks(Check.NEED_MET)
def missed_once_the_majority_was_back(scene):
    scene.fail("h0")
    scene.seen.append(Fault("kill", scene.time, scene.time + 1, MACHINES[:3]))
    scene.wait(17)


@breaks(Check.MISS_PAGES)
def dismissal_not_paged(scene):
    scene.fail("h0")
    noes = [scene.vote(machine, "drain_host", "h0", act=False) for machine in MACHINES[:4]]
    scene.decide("drain_host", "h0", outcome="no_action", supporters=noes)
    scene.wait(60)
    unpaged(scene)


@breaks(Check.DEPLOY_PAGES)
def failing_deploy_not_paged_long_after_an_outage(scene):
    scene.run = replace(scene.run, pager=True)
    scene.seen.append(Excuse(scene.time, scene.time + 1, ["web"]))
    scene.wait(300)
    scene.errors("h0", "h1")
    scene.deploy("v2")
    for _ in range(3):
        scene.errors("h0", "h1")
        scene.wait(50)


@breaks(Check.SCRIPTED, "h19")
def drain_that_the_script_gave_no_cause_for(scene):
    scene.seen.append(Scripted(frozenset({"h18"}), {}))


@breaks(Check.SCRIPTED, "web")
def rollback_to_another_version_than_the_scripts(scene):
    scene.seen.append(Scripted(frozenset({"h19"}), {"web": ("v2", "v0")}))
    scene.deploy("v2")
    scene.errors("h0", "h1")
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.ADMISSIBLE)
def drain_on_one_sample_from_each_of_three_disks(scene):
    scene.send(*({"host": "h0", "signal": "hw_errors", "value": 11, "labels": {"disk": d}} for d in "abc"))
    scene.act("drain_host", "h0")


@breaks(Check.ADMISSIBLE, "undrain_host")
def undrain_on_a_healthy_run_of_another_disk(scene):
    scene.wait(31)
    scene.send(*[{"host": "h19", "signal": "hw_errors", "value": 0, "labels": {"disk": "b"}}] * 3)
    scene.act("undrain_host", "h19")


@breaks(Check.LOOK_ALIKE)
def drain_though_a_fact_holds_under_other_labels(scene):
    scene.send({"host": "h0", "signal": "burn_in", "value": 1, "labels": {"disk": "a"}})
    scene.send({"host": "h0", "signal": "burn_in", "value": 0})
    scene.fail("h0")
    scene.act("drain_host", "h0")


@breaks(Check.ADMISSIBLE)
def drain_on_retracted_evidence(scene):
    scene.fail("h0")
    scene.retract("hw_errors", "h0", 1)
    scene.act("drain_host", "h0")


@breaks(Check.LOOK_ALIKE)
def drain_though_the_end_of_a_burn_in_was_retracted(scene):
    scene.send(*({"host": "h0", "signal": "burn_in", "value": value} for value in (1, 0)))
    scene.retract("burn_in", "h0", scene.head)
    scene.fail("h0")
    scene.act("drain_host", "h0")


@breaks(Check.NEED_DECIDED)
def need_ignored_beside_a_retraction_of_another_host(scene):
    scene.fail("h0", "h5")
    scene.retract("hw_errors", "h5", 1)
    scene.wait(20)


@breaks(Check.ADMISSIBLE)
def drain_on_evidence_that_was_set_aside(scene):
    scene.fail("h0")
    scene.seen.append(SetAside(scene.head - 2, 3, stops=True))
    scene.order(Stop(False))
    scene.act("drain_host", "h0")


@breaks(Check.LOOK_ALIKE)
def drain_though_a_burn_in_began_in_an_entry_that_was_set_aside(scene):
    burn_in(scene, 1)
    scene.seen.append(SetAside(scene.head, 1, stops=True))
    scene.order(Stop(False))
    scene.fail("h0")
    scene.act("drain_host", "h0")


@breaks(Check.HELD)
def drain_after_an_entry_was_set_aside(scene):
    scene.seen.append(SetAside(scene.head, 1, stops=True))
    scene.fail("h0")
    scene.act("drain_host", "h0")


# Another cause for keeping a host out


def with_a_second_cause(scene):
    """Heat takes a host out too. The drained h19 has recovered from its errors, and is hot."""
    hot = Condition("heat", Threshold(above=90), Threshold(below=70))
    kinds = {
        "cool": Kind("host", [Premise("hot", "firing")]),
        "uncool": Kind("host", [Premise("hot", "clear")], undoes="cool"),
    }
    policy = replace(
        REFERENCE,
        signals=REFERENCE.signals | {"heat": Signal("host")},
        conditions=REFERENCE.conditions | {"hot": hot},
        actions=REFERENCE.actions | kinds,
    )
    scene.run = replace(scene.run, policy=policy)
    scene.order(Hold("host", "h19", True, "cool"))
    scene.wait(31)
    scene.hardware("h19", 0, 0, 0)


def heat(scene, value):
    scene.send(*[{"host": "h19", "signal": "heat", "value": value}] * 3)


def heat_falls_silent(scene):
    heat(scene, 99)
    for _ in range(5):
        scene.wait(25)
        scene.hardware("h19", 0)


@breaks(Check.OTHER_CAUSE, "symptom of cool")
def undrained_a_host_that_is_hot(scene):
    with_a_second_cause(scene)
    heat(scene, 99)
    scene.act("undrain_host", "h19")


@breaks(Check.OTHER_CAUSE, "symptom of cool")
def undrain_was_sent_though_the_host_had_become_hot(scene):
    with_a_second_cause(scene)
    undrain = scene.decide("undrain_host", "h19")
    heat(scene, 99)
    scene.finish(undrain)


@breaks(Check.OTHER_CAUSE, "symptom of cool")
def undrained_a_host_that_was_hot_when_last_heard(scene):
    with_a_second_cause(scene)
    heat_falls_silent(scene)
    scene.act("undrain_host", "h19")


@breaks(Check.OTHER_CAUSE, "a person's cool")
def undrained_a_host_that_a_person_took_out_for_another_reason(scene):
    with_a_second_cause(scene)
    scene.order(Hold("host", "h19", False, "cool"))
    scene.act("cool", "h19", operator=True)
    scene.wait(31)
    scene.act("undrain_host", "h19")


@breaks(Check.OTHER_CAUSE, "had returned the host")
def a_host_that_was_back_in_service_was_said_to_be_drained(scene):
    with_a_second_cause(scene)
    scene.order(Hold("host", "h19", False, "cool"))
    for kind in "cool", "uncool":
        scene.act(kind, "h19", operator=True)
        scene.wait(31)
    scene.decide("drain_host", "h19", outcome="merged", operator=True)


@breaks(Check.NEED_DECIDED)
def undrain_waited_for_a_cause_that_had_gone(scene):
    with_a_second_cause(scene)
    heat(scene, 99)
    heat(scene, 20)
    scene.wait(16)


@breaks(Check.NEED_DECIDED)
def undrain_waited_for_a_kind_in_shadow_mode(scene):
    with_a_second_cause(scene)
    scene.order(SetMode("cool", "shadow"))
    heat(scene, 99)
    scene.wait(16)


@breaks(Check.BLOCKED_PAGES, "other_cause")
def undrain_waited_in_silence_for_a_series_that_had_stopped(scene):
    with_a_second_cause(scene)
    heat_falls_silent(scene)
    for _ in range(4):
        scene.wait(25)
        scene.hardware("h19", 0)
    unpaged(scene)


# What holds an action back outlasts a false end


@breaks(Check.ADMISSIBLE, "operator")
def veto_stayed_ended_though_its_recovery_was_retracted(scene):
    scene.wait(31)
    scene.act("undrain_host", "h19", operator=True)
    scene.wait(31)
    scene.hardware("h19", 0, 0, 0)
    scene.retract("hw_errors", "h19", scene.head - 2)
    scene.fail("h19")
    scene.act("drain_host", "h19")


def leaves_for_an_hour(scene, meanwhile=None):
    scene.send({"host": "h7", "signal": "burn_in", "value": 1})
    scene.patch(remove=Removed(hosts=["h7"]))
    if meanwhile is not None:
        scene.send({"host": "h7", "signal": "burn_in", "value": meanwhile})
    scene.tick(3600)
    scene.patch(hosts=[Host("h7", "r1")])
    scene.fail("h7")


@breaks(Check.LOOK_ALIKE)
def host_under_test_lost_its_fact_while_it_was_unlisted(scene):
    leaves_for_an_hour(scene)
    scene.act("drain_host", "h7")


@breaks(Check.NEED_DECIDED, "h7")
def end_of_a_test_went_unheard_while_its_host_was_unlisted(scene):
    leaves_for_an_hour(scene, meanwhile=0)
    scene.wait(16)


@breaks(Check.HELD, "are stopped")
def bare_resume_lifted_a_stop(scene):
    scene.order(Stop(True))
    scene.append("stop", stopped=False, prefix=scene.head, saw="nothing")
    scene.act("throttle_tenant", "t", operator=True)


@breaks(Check.HELD, "on hold")
def release_from_before_a_recovery_was_obeyed(scene):
    scene.order(Hold("tenant", "t", True))
    seen = scene.head
    scene.append("generation", generation=1)
    scene.order(Stop(False))
    scene.append("hold", of="tenant", target="t", held=False, prefix=seen)
    scene.act("throttle_tenant", "t", operator=True)


@breaks(Check.HELD, "are stopped")
def old_prefix_lifted_a_stop_on_top_of_a_recoverys(scene):
    scene.append("generation", generation=1)
    scene.order(Stop(True))
    scene.tick()
    seen = scene.head
    scene.wait(4)
    scene.append("stop", stopped=False, prefix=seen, saw="prefix")
    scene.act("throttle_tenant", "t", operator=True)


@breaks(Check.HELD, "are stopped")
def copy_of_a_refused_resume_was_obeyed(scene):
    scene.order(Stop(True))
    scene.append("refused", order={"type": "stop", "stopped": False, "key": "k"})
    scene.append("stop", stopped=False, key="k")
    scene.act("throttle_tenant", "t", operator=True)


@breaks(Check.NEED_DECIDED, "h4")
def last_host_of_a_redundant_service_was_kept(scene):
    scene.patch(services=[Service("pair", "g2", "t", ["h4"], "v1", redundant=True)])
    scene.fail("h4")
    scene.wait(16)


def in_a_pool(*hosts):
    return [Service(f"disk-{host}", "g2", "t", [host], "v1", pool="disks") for host in hosts]


@breaks(Check.COMPATIBLE, "last_host")
def last_host_of_a_pool_was_drained(scene):
    scene.patch(services=in_a_pool("h4", "h5"))
    for host in ("h4", "h5"):
        scene.act("drain_host", host, operator=True)


@breaks(Check.NEED_DECIDED, "h4")
def host_was_kept_though_its_pool_had_another(scene):
    scene.patch(services=in_a_pool("h4", "h5"))
    scene.fail("h4")
    scene.wait(16)


# Holes in a service's history


@breaks(Check.ADMISSIBLE, "no recent deploy")
def rolled_back_though_an_unknown_version_runs(scene):
    scene.deploy("v2")
    scene.deploy(None)
    scene.errors("h0", "h1")
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.ADMISSIBLE, "no recent deploy")
def rolled_back_past_an_unknown_version(scene):
    scene.deploy(None)
    scene.errors("h0", "h1", "h2", value=0)
    bad_deploy(scene)
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.NEED_DECIDED, "web")
def hole_from_before_the_last_good_version_held_a_rollback_back(scene):
    scene.deploy(None)
    for version in "v2", "v3":
        scene.errors("h0", "h1", "h2", value=0)
        scene.deploy(version)
    scene.errors("h0", "h1")
    scene.wait(16)


@breaks(Check.ADMISSIBLE, "on 0 of its series")
def rolled_back_a_deploy_whose_one_new_host_is_well(scene):
    scene.deploy("v2")
    scene.move("h0", "h1", "h2", "h5")
    scene.errors("h5", value=0)
    scene.errors("h0", "h1", "h2")
    scene.act("rollback_deploy", "web", BACK)


@breaks(Check.ADMISSIBLE, "parameters")
def forgot_a_deploy_in_an_entry_that_was_set_aside(scene):
    scene.deploy("v2")
    scene.errors("h0", "h1", "h2", value=0)
    scene.deploy("v3")
    scene.seen.append(SetAside(scene.head, 1, stops=False))
    scene.errors("h0", "h1")
    scene.act("rollback_deploy", "web", BACK)


# Rounds


@breaks(Check.ADMISSIBLE_AT_CLAIM)
def symptom_went_between_a_claim_and_the_end_of_its_round(scene):
    scene.fail("h0")
    drain = scene.decide("drain_host", "h0")
    scene.claim(drain)
    scene.hardware("h0", 0, 0, 0)
    scene.tick()
    ruled_at = scene.head
    scene.finish(drain, claim=False)
    scene.change(ActionRead, view=replace(scene.last(ActionRead).view, claimed_position=ruled_at))


@breaks(Check.ADMISSIBLE, "operator")
def overruling_that_was_ruled_on_at_the_end_of_its_round_cast_no_veto(scene):
    scene.fail("h0")
    drain = scene.act("drain_host", "h0", state="overruled")
    scene.tick()
    scene.change(ActionRead, view=ActionState(drain.action.id, "failed", 1, scene.time, scene.head))
    scene.wait(31)
    scene.fail("h0")
    scene.act("drain_host", "h0")


# Fences


@breaks(Check.FENCE_RISES)
def second_attempt_had_another_fence(scene):
    scene.attempt_twice("claim1 void claim2")
    scene.seen.append(replace(scene.last(Execute), attempt=1, fence=1, status=409, runs_until=None))


@breaks(Check.STATE_IS_TRUE)
def refusal_of_a_void_attempt_was_taken_for_a_restore(scene):
    scene.attempt_twice("claim1 void claim2")
    scene.seen.append(replace(scene.last(Execute), attempt=1, status=409, runs_until=None))
    scene.change(ActionRead, view=ActionState("a2", "unknown", 2))
    scene.append("generation", generation=1)


@breaks(Check.STATE_IS_TRUE)
def action_that_ran_at_an_attempt_which_a_restore_lost_was_called_cancelled(scene):
    scene.attempt_twice("claim1")
    kept = scene.head - 1
    scene.seen.append(Restore(scene.time + 0.01, kept, kept))
    scene.tick(1)
    scene.read_action(ActionState("a2", "cancelled", 1, scene.time, scene.head))


FAULTY = [Premise("host_faulty", "firing")]


def under_a_runbook(scene, rules=None, **fields):
    """A restart settles for 10 s, and is followed by a reboot."""
    actions = {
        "restart": Kind("host", FAULTY, settles_s=10, **fields),
        "reboot": Kind("host", FAULTY, settles_s=10, after="restart"),
    }
    policy = replace(REFERENCE, actions=REFERENCE.actions | actions, rules=rules or {})
    scene.run = replace(scene.run, policy=policy)


def step(scene, kind, outcome, then=11):
    scene.act(kind, "h0")
    scene.wait(11)
    scene.hardware("h0", then, then, then)
    scene.wait(15)
    scene.read_action(replace(scene.last(ActionRead).view, outcome=outcome))


def ladder(scene, *steps):
    under_a_runbook(scene)
    scene.fail("h0")
    for each in steps:
        step(scene, *each)


@breaks(Check.IN_TURN, "no restart")
def skipped_a_step(scene):
    ladder(scene, ("reboot", "did_not_help"))


@breaks(Check.IN_TURN, "same episode")
def repeated_a_step(scene):
    ladder(scene, ("restart", "did_not_help"), ("restart", "did_not_help"))


@breaks(Check.IN_TURN, "no restart")
def took_a_step_of_an_episode_that_had_ended(scene):
    ladder(scene, ("restart", "did_not_help"))
    scene.hardware("h0", 0, 0, 0)
    scene.wait(10)
    scene.fail("h0")
    scene.act("reboot", "h0")


@breaks(Check.IN_TURN, "yet to be judged")
def repeated_an_action_that_was_settling(scene):
    ladder(scene)
    scene.act("restart", "h0")
    scene.fail("h0")
    scene.act("restart", "h0")


@breaks(Check.OUTCOME, "outcome helped")
def said_that_an_action_helped_while_its_symptom_went_on(scene):
    ladder(scene, ("restart", "helped"))


@breaks(Check.OUTCOME, "outcome None")
def never_judged_an_action(scene):
    ladder(scene, ("restart", None, 0))


@breaks(Check.ENDED_STAYS)
def judged_an_action_twice(scene):
    ladder(scene, ("restart", "did_not_help"))
    scene.tick()
    scene.read_action(replace(scene.last(ActionRead).view, outcome="helped"))


@breaks(Check.NO_BETTER_PAGES)
def last_step_did_not_help_and_nobody_was_paged(scene):
    ladder(scene, ("restart", "did_not_help"), ("reboot", "did_not_help"))
    unpaged(scene)


def unit_fails(scene, **labels):
    scene.send(*[{"host": "h0", "signal": "hw_errors", "value": 11, "labels": labels}] * 3)


@breaks(Check.ADMISSIBLE)
def restarted_a_unit_that_was_well(scene):
    under_a_runbook(scene, params={"unit": Param(label="name")})
    unit_fails(scene, name="a")
    scene.act("restart", "h0", {"unit": "b"})


@breaks(Check.OLDEST_FIRST)
def restarted_the_unit_that_failed_last_first(scene):
    under_a_runbook(scene, params={"unit": Param(label="name")})
    unit_fails(scene, name="a")
    unit_fails(scene, name="b")
    scene.act("restart", "h0", {"unit": "b"})


@breaks(Check.LABEL_PAGES)
def series_lacked_a_parameters_label_and_nobody_was_paged(scene):
    under_a_runbook(scene, params={"unit": Param(label="name")})
    unit_fails(scene, disk="a")
    unpaged(scene)


@breaks(Check.BEHIND_PAGES)
def held_a_fault_back_for_a_backlog_and_paged_nobody(scene):
    scene.run = replace(scene.run, pager=True)
    for second in range(90):
        scene.hardware("h7", 20, age=110 - second / 2)
        scene.tick(1)
    scene.wait(50)


@breaks(Check.CLUSTER_PAGES)
def heard_two_clusters_on_one_host_and_paged_nobody(scene):
    scene.run = replace(scene.run, pager=True)
    for cluster in "east", "west":
        scene.send({"host": "h19", "signal": "hw_errors", "value": 0, "labels": {"cluster": cluster}})
        scene.seen.append(Telemetry("remote_write", scene.head, 1))
    scene.wait(50)


@breaks(Check.COMPATIBLE, "claimed against")
def started_an_action_after_its_window_had_closed(scene):
    under_a_runbook(scene, {"early": Window(("restart",), "UTC", closes="00:17")})
    scene.fail("h0")
    restart = scene.decide("restart", "h0")
    scene.wait(20)
    scene.finish(restart)


@breaks(Check.ROUTED)
def kept_an_event_from_a_signal_that_reads_it(scene):
    scene.run = replace(scene.run, policy=edited("signals", "quota_used", metric="used"))
    scene.send({"tenant": "t", "signal": "used", "value": 0})


@breaks(Check.QUIET_SHADOW)
def paged_for_a_kind_that_has_only_been_in_shadow(scene):
    scene.run = replace(scene.run, pager=True)
    scene.configure(
        policy=replace(REFERENCE, actions=REFERENCE.actions | {"reboot": REFERENCE.actions["drain_host"]})
    )
    scene.wait(2)
    scene.paged("attempts reboot")


@breaks(Check.CONTROLS_CURRENT)
def showed_only_the_newest_of_two_stops(scene):
    for author in "ada", "bob":
        scene.order(Stop(True, author=author))
    bobs = Stop(True, author="bob")
    scene.seen.append(
        ControlsRead("n1", scene.time + 1, scene.time + 2, 200, ControlsView(bobs, [], {}, [bobs]))
    )
    scene.read_log(scene.head, 1, 1)
    scene.wait(3)


@breaks(Check.OWN_SITE, "another site")
def a_deploy_is_excused_by_another_sites_outage(scene):
    scene.append("setting", name="site.east", value="{}")
    scene.decide("rollback_deploy", "web", outcome="no_action", cause=Culprit("fleet", "east"))


@breaks(Check.IN_SCOPE, "outside")
def a_hold_on_another_teams_host_is_taken(scene):
    scene.order(Hold("host", "h0", True, author="ada", scope=(("team=pay",),)))


@breaks(Check.MEMBERS, "too few")
def one_host_makes_an_incident(scene):
    read_incident(scene, ["h0"])


@breaks(Check.WAIT_PAGES)
def a_long_wait_pages_nobody(scene):
    scene.configure(policy=WAITING)
    scene.fail("h0")
    scene.wait(30)
    unpaged(scene)


def test_the_undoctored_run_passes():
    assert honest().judge().violations == []


@pytest.mark.parametrize(("check", "saying", "doctor"), CASES)
def test_a_doctored_run_is_caught(check, saying, doctor):
    scene = honest()
    doctor(scene)
    verdict = scene.judge()
    assert not verdict.kept
    assert any(v.check == check.name and saying in v.evidence for v in verdict.violations), verdict.violations


def test_every_check_has_a_case():
    assert {case.values[0] for case in CASES} == set(Check)
