"""An action's life after its commit."""

import random

import pytest

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.state.actions import ATTEMPTS_MAX
from galewatch.log.entries import Kind
from galewatch.policy.parse import default_policy_text
from tests.cluster import small_inventory
from tests.gate.rig import ACTUATOR, refolded


@pytest.fixture
def act(rig):
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    return rig.last_act()


def test_the_first_claim_wins(rig, act):
    rig.claim(act, "first")
    rig.claim(act, "second")
    assert (act.state, act.claimant) == ("claimed", "first")


@pytest.mark.parametrize(
    ("steps", "state", "attempt"),
    [
        (["void"], "pending", 2),
        (["unsent"], "pending", 1),
        (["refused"], "failed", 1),
        (["take over", "refused"], "claimed", 1),
        (["take over", "refused", "void"], "pending", 2),
        (["take over", "refused", "unknown"], "failed", 1),
        (["take over", "unknown"], "unknown", 1),
        (["take over", "unknown", "done"], "done", 1),
        (["take over", "unknown", "unsent"], "pending", 1),
        (["started", "void"], "unknown", 1),
        (["started", "take over", "void", "void"], "unknown", 1),
        (["started", "void", "done"], "done", 1),
    ],
)
def test_only_void_allows_another_attempt(rig, act, steps, state, attempt):
    rig.claim(act)
    for step in steps:
        if step == "take over":
            rig.claim(act, "other", to_settle=True)
        else:
            rig.result(act, step, "other" if step in ("void", "unknown") else "e")
    assert (act.state, act.attempt) == (state, attempt)


def test_an_unknown_outcome_blocks_whatever_conflicts(rig, act):
    rig.claim(act)
    rig.result(act, "unknown")
    rig.wait(100)
    rig.heal("h5")
    rig.bad_deploy("s4", "v2")
    assert rig.request("undrain_host", "h5").rule == "unfinished"
    assert rig.request("rollback_deploy", "s4").rule == "rollback_or_drain"
    assert f"unknown {act.id}" in rig.pages


def test_decisions_do_not_depend_on_chunks_or_checkpoints(rig):
    rng = random.Random(1)
    for _ in range(600):
        host, live = f"h{rng.randrange(8)}", list(rig.live.values())
        rig.send("hw_errors", *rng.choices([0, 5, 50], [5, 1, 5], k=1) * rng.randint(1, 4), host=host)
        rig.send("hw_errors", 50, 0, host=f"h{len(rig.entries) % 12}", age_s=500)
        if rng.random() < 0.4:
            rig.vote(rng.choice(["drain_host", "undrain_host"]), host, "".join(rng.choices("yyn.", k=5)))
        if live and rng.random() < 0.3:
            rig.claim(live[0])
            rig.result(live[0], rng.choice(["done", "done", "void", "failed"]))
        if rng.random() < 0.2:
            rig.wait(rng.choice([0.1, 1, 20, 130]))
    assert {d.outcome for d in rig.decisions} == {"act", "blocked", "no_action", "escalated"}

    assert refolded(rig.entries, lambda: rng.randint(1, 30)) == rig.gate.checkpoint()


@pytest.mark.parametrize(("signal", "value"), [("hw_errors", 0), ("burn_in", 1)])
def test_a_claim_cancels_when_the_evidence_has_turned_and_starts_no_hold_down(rig, act, signal, value):
    rig.send(signal, value, value, value, host="h5")
    rig.claim(act)
    assert act.state == "cancelled"
    assert rig.request("drain_host", "h5").outcome == "act"


def test_only_the_present_actuator_is_claimed_for_and_the_attempt_stays_with_it(rig, act):
    rig.claim(act, actuator="http://staging")
    assert act.state == "pending"
    rig.claim(act)
    rig.record(records.Setting("actuator", "http://new"))
    assert (act.state, act.actuator) == ("claimed", ACTUATOR)
    rig.result(act, "void")
    rig.claim(act)
    assert act.state == "pending"
    rig.claim(act, actuator="http://new")
    assert (act.attempt, act.actuator) == (2, "http://new")


ABORTS = {
    "stop": lambda rig, act: rig.record(records.Stop(True)),
    "hold": lambda rig, act: rig.record(records.Hold("host", "h5", True)),
    "cancel": lambda rig, act: rig.record(records.Approve(act.id, False)),
    "recovery": lambda rig, act: (rig.heal("h5"), rig.wait(0)),
    "deadline": lambda rig, act: rig.wait(601),
    "removal": lambda rig, act: rig.configure(inventory=small_inventory(5)),
}


@pytest.mark.parametrize("cause", ABORTS)
@pytest.mark.parametrize(
    ("learnt", "state"), [("unsent", "cancelled"), ("void", "cancelled"), ("failed", "failed")]
)
def test_a_running_action_is_aborted_and_never_tried_again(rig, act, cause, learnt, state):
    rig.claim(act)
    assert not act.abort
    ABORTS[cause](rig, act)
    assert (act.state, bool(act.abort)) == ("claimed", True)
    rig.result(act, learnt)
    assert act.state == state


def test_a_rollback_is_not_aborted_for_ending_its_errors(rig):
    rig.bad_deploy("s4", "v2")
    rig.vote("rollback_deploy", "s4", params={"from": "v2", "to": "v1"})
    rig.claim(act := rig.last_act())
    rig.errors("s4", 0, instances=3)
    rig.wait(1)
    assert (act.state, act.abort) == ("claimed", "")


def test_an_action_that_never_ends_pages_and_can_be_resolved(rig, act):
    rig.claim(act)
    assert rig.record(records.Resolve(act.id, "failed")).error == "conflict"
    rig.wait(601)
    assert f"overdue {act.id}" in rig.pages
    assert rig.record(records.Resolve(act.id, "failed")).error is None
    assert (act.state, f"overdue {act.id}" in rig.pages) == ("failed", False)


def test_an_action_that_nobody_starts_pages_after_a_minute(rig, act):
    rig.wait(59)
    assert not rig.pages
    rig.wait(2)
    assert list(rig.pages) == ["unstarted"]
    rig.finish(act)
    assert not rig.pages


def test_a_request_for_approval_ends_with_its_evidence(rig):
    rig.record(records.SetMode("drain_host", "approve"))
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    rig.claim(act := rig.last_act())
    assert (act.state, list(rig.pages)) == ("pending", [f"approve {act.id}"])
    rig.heal("h5")
    assert rig.record(records.Approve(act.id, True)).error == "conflict"
    assert (act.state, rig.pages, rig.gate.memory.controls.holds) == ("cancelled", {}, {})


def test_a_new_generation_stops_and_never_sends_what_was_unfinished(rig, act):
    rig.record(generation := records.NewGeneration(7, "it was restored"))
    assert (act.state, act.settling, act.actuator, list(rig.pages)) == (
        "claimed",
        True,
        ACTUATOR,
        ["generation 7"],
    )
    rig.record(records.Stop(False))
    rig.record(generation)
    assert (rig.gate.memory.controls.stop, rig.pages) == (None, {})
    for outcome in "void", "refused", "unsent":
        rig.result(act, outcome, "other")
        assert (act.state, act.attempt, act.never_ran) == ("claimed", 1, None)
    rig.record(records.Result(act.id, ATTEMPTS_MAX, "other", "void"))
    assert act.state == "cancelled"


def test_an_action_has_no_more_attempts_than_a_recovered_log_asks_about(rig, act):
    for _ in range(ATTEMPTS_MAX):
        assert act.state == "pending"
        rig.claim(act)
        rig.result(act, "void")
    assert (act.state, act.note) == ("cancelled", "none of its 100 attempts ran")


def test_a_copy_of_the_log_gives_other_ids(rig):
    def next_action(era, later_s):
        rig.gate, rig.entries, rig.time = Gate(backup), list(entries), rig.time + later_s
        rig.append(Kind.TICK, era)
        assert rig.request("drain_host", "h5").outcome == "act"
        return rig.acts[rig.last_act().id]

    backup, entries = rig.gate.checkpoint(), list(rig.entries)
    lost, restored = next_action(b"abcd", 0), next_action(b"efgh", 1)
    assert lost.number == restored.number
    assert lost.id != restored.id


def test_a_policy_that_changes_under_a_pending_action_cancels_it_or_is_refused(rig, act):
    renamed = default_policy_text().replace(b"drain_host", b"evacuate")
    assert "is unfinished" in rig.configure(renamed).message
    rig.configure(default_policy_text().replace(b"above: 10}", b"above: 100}"))
    assert act.state == "cancelled"


@pytest.mark.parametrize("winner", ["the older", "a person"])
def test_a_need_that_is_woken_and_loses_its_place_to_another_is_not_decided_again(rig, winner):
    """The fleet's budget frees two places, and the two oldest in its queue share a rack with room for one."""
    drained = ["h10", "h15", "h20", "h25", "h30", "h6"]
    for host in drained:
        rig.fail(host)
        rig.do("drain_host", host)
    rig.fail("h0", "h3")
    for host in drained[:2]:
        rig.heal(host)
    rig.wait(31)
    for host in drained[:2]:
        rig.do("undrain_host", host)
    assert rig.gate.decider.cases.open == {("drain_host", "h0")}
    if winner == "a person":
        assert rig.request("drain_host", "h1").action
    assert rig.vote("drain_host", "h0") == ["fleet_budget"] + ["act"] * (winner == "the older")
    assert rig.vote("drain_host", "h3") == ["fleet_budget"]
