"""What deciders and the commons must get right between them, within one round."""

from itertools import permutations
from unittest import mock

import pytest

from galewatch.gate import lockstep, records
from galewatch.gate.division import decider_of
from galewatch.gate.parts.commons import CommonsPart
from galewatch.log.entries import Kind
from galewatch.policy.parse import default_policy_text
from galewatch.policy.world import Need
from tests.gate.rig import WORKERS, Rig

DECIDERS = 8
HOSTS = "h1", "h12", "h27"
"""They are in different racks, and share no service."""


@pytest.fixture
def rig(monkeypatch):
    """The fleet's budget allows one drain."""
    assert len({decider_of(host, DECIDERS) for host in HOSTS}) == len(HOSTS)
    monkeypatch.setattr("galewatch.gate.gate.usual_deciders", lambda: DECIDERS)
    return Rig(default_policy_text().replace(b"share: 0.15", b"share: 0.025"))


def vote_in_one_round(rig, hosts):
    for worker in WORKERS:
        proposals = [rig.proposal(Need("drain_host", host), True) for host in hosts]
        report = records.Report(
            worker, "s", rig.gate.memory.roster.workers[worker].seq + 1, rig.head, [], proposals
        )
        rig.take(rig.gate.apply([rig.entry(Kind.RECORD, records.pack_record(report))]))
    rig.wait(0.01)


def exchanges_in(do):
    with mock.patch.object(CommonsPart, "receive", autospec=True, side_effect=CommonsPart.receive) as receive:
        do()
    return sum(isinstance(call.args[2], lockstep.Asking) for call in receive.call_args_list) // DECIDERS


def test_needs_that_were_all_clear_get_only_the_room_that_there_is(rig):
    rig.fail(*HOSTS)
    rig.wait(0.01)
    assert rig.gate.view.counts.open_slots == len(HOSTS)
    vote_in_one_round(rig, HOSTS)
    assert sorted(decision.outcome for decision in rig.decisions) == ["act", "blocked", "blocked"]
    assert [decision.number for decision in rig.decisions] == [1, 2, 3]


def test_a_need_acts_in_the_very_round_in_which_another_decider_frees_its_budget(rig):
    first, second, _ = HOSTS
    rig.fail(first, second)
    assert rig.vote("drain_host", first) == ["act"]
    assert rig.vote("drain_host", second, "yyyyy") == ["fleet_budget"]
    answer = rig.record(records.Approve(rig.last_act().id, False, author="ann"))
    last = rig.decisions[-1]
    assert (last.outcome, last.subject, last.position) == ("act", second, answer.position)


@pytest.mark.parametrize("hosts", list(permutations(HOSTS)), ids="-".join)
def test_needs_get_their_turns_by_how_long_they_have_waited_whichever_decider_has_them(rig, hosts):
    rig.fail(*hosts)
    assert rig.vote("drain_host", hosts[0]) == ["act"]
    for host in hosts[1:]:
        assert rig.vote("drain_host", host, "yyyyy") == ["fleet_budget"]
    for host in hosts[1:]:
        rig.record(records.Approve(rig.last_act().id, False, author="ann"))
        assert rig.last_act().need.target == host


def test_a_round_has_one_exchange_if_nobody_asks_and_two_if_nobody_is_woken(rig):
    assert exchanges_in(lambda: rig.wait(0.01)) == 1
    rig.fail(*HOSTS)
    assert exchanges_in(lambda: vote_in_one_round(rig, HOSTS)) == 2
    assert exchanges_in(lambda: rig.wait(0.01)) == 1, "needs that wait cost nothing"


def test_two_claims_of_one_round_have_one_winner(rig):
    rig.fail(HOSTS[0])
    rig.vote("drain_host", HOSTS[0])
    act, actuator = rig.last_act(), rig.gate.memory.controls.setting("actuator")
    rig.record(records.Steps([records.Claim(act.id, 1, executor, 0, actuator=actuator) for executor in "ba"]))
    assert (act.state, act.claimant) == ("claimed", "b")


def test_a_request_that_is_sent_twice_is_decided_once(rig):
    request = records.Request("drain_host", HOSTS[0], rig.head, key="once", author="ann")
    assert rig.record(request) == rig.record(request)
    assert [decision.outcome for decision in rig.decisions] == ["act"]
    assert rig.request("drain_host", HOSTS[1]).rule == "fleet_budget"
