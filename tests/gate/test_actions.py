"""An action's life after its commit."""

import random

import pytest

from galewatch.gate import records
from galewatch.gate.gate import Gate


@pytest.fixture
def act(rig):
    rig.fail("h5")
    rig.vote("drain_host", "h5", watches=["burn_in"])
    return rig.last_act()


def test_the_first_claim_wins(rig, act):
    rig.claim(act, "first")
    rig.claim(act, "second")
    assert (act.state, act.claimant) == ("claimed", "first")


@pytest.mark.parametrize("signal", ["hw_errors", "burn_in"])
def test_a_claim_cancels_when_the_evidence_has_turned_and_starts_no_hold_down(rig, act, signal):
    rig.send(signal, 0.5, 0.5, 0.5, host="h5")
    rig.claim(act)
    assert act.state == "cancelled"
    assert rig.request("drain_host", "h5").outcome == "act"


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
    assert f"unknown {act.id}" in rig.gate.memory.totals.pages


def test_decisions_do_not_depend_on_chunks_or_checkpoints(rig):
    rng = random.Random(1)
    for _ in range(600):
        host, live = f"h{rng.randrange(8)}", list(rig.gate.actions.live.values())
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

    other, entries = Gate(), list(rig.entries)
    while entries:
        count = rng.randint(1, 30)
        other.apply(entries[:count])
        other, entries = Gate(other.checkpoint()), entries[count:]
    assert other.memory.totals == rig.gate.memory.totals


def test_a_policy_that_changes_under_a_pending_action_cancels_it_or_is_refused(rig, act):
    rig.bad_deploy("s20", "v2")
    rig.vote("rollback_deploy", "s20", params={"from": "v2", "to": "v1"})
    rollback = rig.last_act()
    policy = """
format: 1
signals: {error_rate: {of: instance}, burn_in: {of: tenant, role: fact}}
conditions: {errors: {signal: error_rate, fires: {above: 1}, clears: {below: 0}}}
actions:
  rollback_deploy: {target: service, when: [{condition: errors, is: clear}]}
  drain_host: {target: %s, when: [{condition: errors, is: clear}]}
  undrain_host: {target: %s, undoes: drain_host, when: [{condition: errors, is: firing}]}
"""
    rig.configure((policy % ("service", "service")).encode())
    assert "in force on the host h5" in list(rig.gate.memory.answers.values())[-1].message
    rig.configure((policy % ("host", "host")).encode())
    rig.claim(rollback)
    rig.claim(act)
    assert (rollback.state, act.state) == ("cancelled", "claimed")


def test_a_page_is_kept_until_it_is_delivered(rig, act):
    rig.claim(act)
    rig.result(act, "failed")
    rig.wait(7200)
    assert "failed drain_host h5" in rig.gate.memory.totals.pages
    rig.record(records.Paged(["failed drain_host h5"]))
    rig.wait(60)
    assert "failed drain_host h5" not in rig.gate.memory.totals.pages
