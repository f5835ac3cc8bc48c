"""Needs are decided though some workers give no answer, or are lost, or the whole cluster was down."""

import pytest

from galewatch.cluster.config import Machine
from galewatch.gate import records
from galewatch.gate.timers import NEVER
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


def start_loading(rig, names):
    for name in names:
        rig.record(records.Join(name, "restarted"))
        rig.record(records.Report(name, "restarted", 1, prefix=0, is_loading=True))


@pytest.mark.parametrize("loading", [1, 4])
def test_3700_groups_move_at_once_from_machines_that_died_while_they_loaded(ten, loading):
    lost = max(3, loading)
    start_loading(ten, REASONING[:loading])
    hear(ten, 6, WORKERS + REASONING[lost:])
    assert placed_on(ten) == WORKERS[:lost] + REASONING[lost:]


def test_3700_groups_move_at_once_if_only_the_members_return_from_an_outage(ten):
    ten.wait(2)
    start_loading(ten, WORKERS)
    for name in WORKERS:
        ten.record(records.Join(name, "s"))
    hear(ten, 6, WORKERS)
    assert placed_on(ten) == WORKERS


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


@pytest.mark.parametrize("dismissal", ["nnn..", "nnnnn"])
@pytest.mark.parametrize(("review", "acts"), [("yyy..", True), ("yy...", False), ("yyyn.", False)])
def test_three_zones_overturn_a_dismissal_if_no_other_answers(rig, dismissal, review, acts):
    rig.fail("h5")
    assert answer_each_round(rig, 10, dismissal) == ["no_action"]
    while rig.gate.shard.dismissals[Need(*DRAIN)].review_at < NEVER:
        rig.fail("h5")
        hear(rig, 1, WORKERS)
    for second in "", *rig.gate.world.deciders(Need(*DRAIN))[1:]:
        rig.vote(*DRAIN, review, second=second)
    hear(rig, 7, WORKERS)
    assert rig.outcomes(*DRAIN) == ["no_action"]
    hear(rig, 2, WORKERS)
    assert rig.outcomes(*DRAIN) == ["no_action", *["act"] * acts]


def crash_loop(rig, seconds, names):
    """They vote only while they have no group."""
    for _ in range(seconds):
        looping = [name for name in names if rig.gate.memory.roster.workers[name].groups]
        for name in looping:
            rig.record(records.Join(name, "s"))
            rig.record(records.Join(name, "next"))
        for name in set(names).difference(looping):
            rig.record(records.Join(name, "s"))
        hear(rig, 1, [name for name in WORKERS + REASONING if name not in looping])


def test_a_worker_that_joins_and_never_votes_loses_its_groups_for_a_while(ten):
    crash_loop(ten, 55, ["r0"])
    assert placed_on(ten) == REASONING
    crash_loop(ten, 15, ["r0"])
    placements = ten.gate.memory.roster.placements
    crash_loop(ten, 580, ["r0"])
    assert (placed_on(ten), ten.gate.memory.roster.placements) == (WORKERS[:1] + REASONING[1:], placements)
    hear(ten, 30, WORKERS + REASONING)
    assert placed_on(ten) == REASONING


def test_a_worker_that_was_stuck_takes_over_from_one_that_dies(ten):
    crash_loop(ten, 70, ["r0"])
    assert "r0" not in placed_on(ten)
    hear(ten, 30, WORKERS[1:] + REASONING)
    assert placed_on(ten) == REASONING


def test_the_electorate_follows_workers_that_fall_silent_and_return(rig):
    for names in WORKERS, WORKERS[:3], WORKERS[:4]:
        hear(rig, 2, names)
        assert rig.gate.shard.eligible_voters(Need(*DRAIN)).owners_alive == len(names)
