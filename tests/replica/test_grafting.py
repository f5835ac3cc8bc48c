"""Deltas are believed only as far as the log bears them out."""

import pytest
from msgspec.structs import replace

from galewatch.evidence.facts.facts import Fact
from galewatch.policy.parse import default_policy_text
from galewatch.policy.world import Need
from galewatch.replica.repair.deltas import Delta, GraftOutcome, graft
from galewatch.replica.repair.divergence import DELTAS_MAX
from tests.replica.scribe import Scribe, distance, held


def eventful():
    log = Scribe()
    log.say("burn_in", 0, 1, host="h0")
    log.say("launch", 1, tenant="t0")
    log.failing_deploy()
    log.say("hw_errors", 0, host="h5")
    return log


def test_replicas_weigh_and_cite_differently_at_no_distance():
    log = eventful()
    replicas = [log.replica(zone) for zone in range(5)]
    need = Need("rollback_deploy", "s0")
    lineages = [r.beliefs.weigher.reasons(r.beliefs.about(need)) for r in replicas]
    assert len({repr(lineage) for lineage in lineages}) == 5
    assert [distance(replicas[0], peer) for peer in replicas] == [0] * 5
    assert all(at < index for one in lineages for index, reason in enumerate(one) for at in reason.rests_on)


def test_a_grafted_fact_changed_where_the_peers_did():
    log = Scribe()
    _, mistake = log.say("burn_in", 1, 0, host="h0")
    at = log.retract("burn_in", mistake, mistake, host="h0")
    log.say("hw_errors", 0, host="h5")
    whole, forgetful = log.replica(), log.amnesiac()
    assert log.round(forgetful, whole).repaired == 1
    assert held(forgetful, "fact") == [1]
    assert (
        forgetful.beliefs.basis(Need("drain_host", "h0"))
        == whole.beliefs.basis(Need("drain_host", "h0"))
        == at
    )


def test_distance_is_taken_at_the_askers_prefix():
    log = eventful()
    behind = log.replica()
    log.say("burn_in", 0, host="h0")
    ahead = log.replica(1)
    assert distance(behind, ahead) == 0
    assert behind.compare(ahead.view()) is None


def test_a_graft_repairs_forgetting_in_the_receivers_own_weights_and_only_once():
    log = eventful()
    whole, forgetful = log.replica(), log.amnesiac()
    deltas = whole.compare(forgetful.view()).deltas
    assert log.round(forgetful, whole).repaired == 3
    assert distance(forgetful, whole) == 0
    need = Need("drain_host", "h0")
    assert (
        forgetful.beliefs.lasting(need) == log.replica(1).beliefs.lasting(need) != whole.beliefs.lasting(need)
    )
    assert forgetful.beliefs.observations.notices("s0") == whole.beliefs.observations.notices("s0")
    assert {graft(forgetful.beliefs, delta, log.excerpt(forgetful, delta), log.head) for delta in deltas} == {
        GraftOutcome.KEPT
    }


@pytest.mark.parametrize(
    "hosts", [("h1", "h2", "h3"), ("h0", "h1", "h2", "h3", "h4")], ids=["moved", "grown"]
)
def test_beliefs_about_a_service_are_still_repaired_after_the_inventory_changes_it(hosts):
    log = eventful()
    before, old = log.replica(), log.world.topology.inventory()
    changed, *others = old.services
    inventory = replace(old, services=[replace(changed, hosts=hosts), *others])
    log.edit(inventory=inventory)
    whole, forgetful = log.replica(), log.amnesiac()
    assert log.round(forgetful, whole).outcomes == {GraftOutcome.GRAFTED: 3}
    assert distance(forgetful, whole) == 0
    assert forgetful.beliefs.observations.notices("s0") == before.beliefs.observations.notices("s0")


def test_four_that_forgot_do_not_outvote_one_that_remembers():
    log = eventful()
    whole, others = log.replica(), [log.amnesiac(zone) for zone in range(1, 5)]
    for other in others:
        outcome = log.round(whole, other)
        assert (outcome.repaired, outcome.still_wrong) == (0, 0)
    for other in others:
        log.round(other, whole)
    assert [held(memory, "fact") for memory in [whole, *others]] == [[1]] * 5


@pytest.mark.parametrize(
    "forged", [{"value": 0.0}, {"position": 0}, {"position": 3}, {"position": 10**9}, {"ts": 2e9}]
)
def test_a_fact_with_false_or_missing_evidence_is_rejected(forged):
    log = eventful()
    delta, receiver = Delta.of(log.replica().beliefs, log.series("burn_in", host="h0")), log.amnesiac()
    delta = replace(delta, facts=(Fact((replace(delta.statements[-1], **forged),)),))
    assert graft(receiver.beliefs, delta, log.excerpt(receiver, delta), log.head) is GraftOutcome.REJECTED
    assert not receiver.beliefs.observations.facts


def test_a_deploy_that_the_log_does_not_show_is_rejected():
    log = eventful()
    true, receiver = Delta.of(log.replica().beliefs, log.series("deploy", service="s0")), log.amnesiac()
    first, latest = true.notices
    for delta in (
        replace(true, notices=(first, replace(latest, version="v9"))),
        replace(true, notices=(first, replace(latest, ts=latest.ts + 1))),
        replace(true, notices=(first, replace(latest, position=1))),
        replace(true, notices=(latest, first)),
        replace(true, series=log.series("deploy", service="s1")),
    ):
        assert graft(receiver.beliefs, delta, log.excerpt(receiver, delta), log.head) is GraftOutcome.REJECTED
    assert graft(receiver.beliefs, true, log.excerpt(receiver, true), log.head) is GraftOutcome.GRAFTED


def test_retracted_evidence_does_not_come_back_from_a_peer_that_missed_the_retraction():
    log = eventful()
    stale = log.replica(1)
    log.retract("burn_in", 2, 2, host="h0")
    log.say("hw_errors", 0, host="h5")
    whole, stale.position = log.replica(), log.head
    assert log.round(whole, stale).outcomes == {GraftOutcome.REJECTED: 1}
    log.round(stale, whole)
    assert held(whole, "fact") == held(stale, "fact") == [0]


def test_a_belief_that_changed_by_itself_is_found_and_replaced():
    log = eventful()
    whole, damaged = log.replica(), log.replica(1)
    assert distance(damaged, whole) == 0
    facts, series = damaged.beliefs.observations.facts, log.series("burn_in", host="h0")
    facts[series] = (Fact((replace(facts[series][0].statements[-1], value=0.0),)),)
    facts[log.series("burn_in", host="h7")] = facts[series]
    assert log.round(damaged, whole).outcomes == {GraftOutcome.GRAFTED: 1, GraftOutcome.DROPPED: 1}
    assert (held(damaged, "fact"), held(damaged, "fact", target="h7")) == ([1], [])


def test_only_the_replica_that_is_wrong_is_past_the_bound():
    log = Scribe(hosts=DELTAS_MAX + 50)
    for host in log.world.targets["host"]:
        log.say("burn_in", 1, host=host)
    log.say("hw_errors", 0, host="h5")
    whole, forgetful = log.replica(), log.amnesiac()
    assert log.round(whole, forgetful).still_wrong == 0
    assert [log.round(forgetful, whole).still_wrong for _ in range(2)] == [50, 0]


def test_a_fact_from_before_its_host_joined_can_be_grafted():
    log = Scribe(hosts=8)
    log.say("burn_in", 1, host="h9")
    log.edit(inventory=Scribe(hosts=12).world.topology.inventory())
    forgetful = log.amnesiac()
    assert log.round(forgetful, log.replica()).repaired == 1
    assert held(forgetful, "fact", target="h9") == [1]


def test_notices_from_before_their_signal_was_renamed_can_be_grafted():
    log = Scribe()
    log.failing_deploy()
    log.edit(default_policy_text().replace(b"  deploy: {", b"  release: {"))
    forgetful = log.amnesiac()
    assert log.round(forgetful, log.replica()).repaired == 1
    assert [notice.version for notice in forgetful.beliefs.observations.notices("s0")][1:] == ["v2"]


def test_a_delta_has_no_rows_that_only_its_senders_policy_can_read():
    """Its receiver may be on the other side of an edit, and have tables of another shape."""
    log = eventful()
    inventory = log.replica().beliefs.world.topology.inventory()
    moved, *others = inventory.services
    log.edit(
        inventory=replace(inventory, services=[replace(moved, hosts=[*moved.hosts[1:], "h30"]), *others])
    )
    (period,) = Delta.of(log.replica().beliefs, log.series("deploy", service="s0")).ledger.departed
    assert period.unpacked().traces["service_errors"]
