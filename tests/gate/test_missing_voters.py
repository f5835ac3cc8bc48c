"""Needs are decided though some workers give no answer, or are lost, or the whole cluster was down."""

import pytest

from galewatch.cluster.config import Machine
from galewatch.gate import records
from galewatch.policy.world import Need
from tests.gate.rig import WORKERS

DRAIN = "drain_host", "h5"
REASONING = [f"r{zone}" for zone in range(5)]


def answer_each_round(rig, seconds, *rounds):
    """All five keep reporting. The letters of a round are said once, and the last for every later one."""
    answered = None
    rig.vote(*DRAIN, ".....")
    for _ in range(2 * seconds):
        poll = rig.gate.shard.poll(Need(*DRAIN))
        is_asked, answered = poll.round != answered, poll.round
        rig.vote(*DRAIN, rounds[min(poll.round, len(rounds) - 1)] if is_asked else ".....")
        rig.wait(0.5)
    return rig.outcomes(*DRAIN)


@pytest.mark.parametrize(
    ("rounds", "outcomes"),
    [
        (["nnn.."], ["no_action"]),
        (["nny..", "yyy.."], ["act"]),
        (["nnyy.", "yyyy."], ["act"]),
        (["nn..."], []),
    ],
)
def test_replicas_that_live_and_never_answer_hold_up_no_round(rig, rounds, outcomes):
    rig.fail("h5")
    assert answer_each_round(rig, 10, *rounds) == outcomes


def test_three_noes_uphold_a_dismissal_with_no_escalation(rig):
    rig.fail("h5")
    for _ in range(9):
        answer_each_round(rig, 10, "nnn..")
        rig.fail("h5")
    assert set(rig.outcomes(*DRAIN)) == {"no_action"}


def hear(rig, seconds, names):
    for _ in range(2 * seconds):
        for name in names:
            if rig.gate.memory.roster.workers[name].session is None:
                rig.record(records.Join(name, "s"))
            rig.report(name)
        rig.wait(0.5)


def placed_on(rig):
    return sorted(name for name, worker in rig.gate.memory.roster.workers.items() if worker.groups)


@pytest.fixture
def ten(rig):
    rig.record(
        records.Enlist([Machine(name, "localhost", 2, zone, False) for zone, name in enumerate(REASONING)])
    )
    hear(rig, 32, WORKERS + REASONING)
    assert placed_on(rig) == REASONING
    return rig


@pytest.mark.parametrize(("lost", "moved"), [(2, 0), (3, 3), (5, 5)])
def test_groups_move_at_once_and_for_good_if_most_zones_lose_them(ten, lost, moved):
    for seconds in 6, 10:
        hear(ten, seconds, WORKERS + REASONING[lost:])
        assert placed_on(ten) == WORKERS[:moved] + REASONING[moved:]


def test_a_pause_of_the_log_moves_no_group(ten):
    before = ten.gate.memory.roster.placements
    ten.wait(8)
    hear(ten, 1, WORKERS)
    hear(ten, 10, WORKERS + REASONING)
    assert ten.gate.memory.roster.placements == before


@pytest.mark.parametrize(("votes", "outcomes"), [("yy", ["act"]), ("..", ["escalated"])])
def test_a_slot_is_not_escalated_for_the_time_that_the_cluster_was_down(rig, votes, outcomes):
    rig.fail("h5")
    rig.wait(1)
    rig.term += 1
    rig.wait(30)
    hear(rig, 9, WORKERS)
    assert rig.outcomes(*DRAIN) == []
    rig.vote(*DRAIN, votes)
    rig.wait(1.1)
    assert rig.outcomes(*DRAIN) == outcomes
