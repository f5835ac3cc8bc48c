"""A healthy target costs shards and arbiter nothing, and lost statuses are worked out again."""

import msgspec

from galewatch.gate import records
from galewatch.gate.checkpoint import decode
from galewatch.gate.gate import Gate
from galewatch.gate.shard.state import ShardState
from galewatch.policy.world import Need


def is_idle(gate):
    return not (gate.shard.watches or gate.decider.state.cases)


def test_hosts_that_join_get_no_watch_or_case(rig):
    rig.patch(hosts=[{"id": f"new{number}", "rack": "r"} for number in range(500)])
    rig.wait(1)
    assert is_idle(rig.gate)


def test_an_undo_is_followed_only_while_there_is_something_to_undo(rig):
    rig.fail("h1", "h2")
    rig.do("drain_host", "h1")
    rig.heal("h1")
    rig.heal("h2")
    rig.wait(31)
    assert list(rig.gate.decider.state.cases) == [Need("undrain_host", "h1")]
    rig.do("undrain_host", "h1")

    def stay_well(minutes):
        for _ in range(minutes):
            rig.wait(61)
            rig.heal("h1")
            rig.heal("h2")
        rig.wait(0.1)

    stay_well(2)
    assert not rig.gate.decider.state.cases
    # A need that has recovered is watched until any action on it must have been judged.
    assert set(rig.gate.shard.watches) == {Need("drain_host", "h1"), Need("drain_host", "h2")}
    stay_well(9)
    assert is_idle(rig.gate)


def without_statuses(gate):
    """As an upgrade leaves it."""
    saved, replace = decode(gate.checkpoint()), msgspec.structs.replace
    shard = ShardState(gate.observations.save(), dict(gate.shard.dismissals))
    return Gate(b"".join(replace(saved, partition=shard, arbiter=replace(saved.arbiter, cases={})).capture()))


def test_a_gate_that_lost_its_levels_works_them_out_again(rig):
    rig.fail("h1")
    rig.do("drain_host", "h1")
    rig.heal("h1")
    rig.fail("h9")
    rig.wait(31)
    statuses = {need: case.status for need, case in rig.gate.decider.state.cases.items()}
    rig.gate = without_statuses(rig.gate)
    rig.gate.take_over()
    rig.wait(0.1)
    assert rig.gate.decider.cases.open == statuses.keys() == {("undrain_host", "h1"), ("drain_host", "h9")}
    assert all(rig.gate.decider.cases[need].status.symptoms == its.symptoms for need, its in statuses.items())


def test_a_dismissal_outlives_the_votes_that_made_it(rig):
    def vote(letters, second=""):
        return rig.vote("rollback_deploy", "s4", letters, params={"from": "v2", "to": "v1"}, second=second)

    second = min(set(rig.gate.world.groups) - {rig.gate.world.owner(Need("rollback_deploy", "s4"))})
    rig.bad_deploy("s4", "v2")
    vote(".....")
    assert vote("nnnnn") == ["no_action"]
    rig.gate = without_statuses(rig.gate)
    rig.gate.take_over()
    vote(".....")
    assert "act" not in vote("yyyyy") + vote("yy", second)
    assert vote("..y", second)[-1] == "act"


def test_a_gate_that_is_not_deciding_opens_no_slot_and_forgets_nothing(rig):
    rig.gate.decides_after = 10**9
    rig.fail("h1")
    rig.record(records.Hold("host", "h2", True))
    rig.fail("h2")
    assert rig.vote("drain_host", "h1") == []
    assert not (rig.decisions or rig.gate.decider.cases.open)
    rig.gate.decides_after = 0
    rig.wait(0.1)
    assert rig.gate.decider.cases.open == {("drain_host", "h1")}  # The votes from before count for nothing.
    assert rig.vote("drain_host", "h1") == ["act"]
    assert rig.outcomes("drain_host", "h2") == ["hold"]
