"""Elections end however slow the disks are, and the leader that they choose stays."""

import random

import pytest

from galewatch.log.entries import Appended
from tests.log.slow_stage import SlowStage


def kill(stage):
    stage.kill(stage.leader)


def pause(stage):
    stage.frozen = {stage.leader}
    stage.run(1)
    stage.frozen = set()


def hand_over(stage):
    stage.members[stage.leader].hand_over()
    stage.run(0.5)


def restart_all(stage):
    stage.kill(*stage.names)
    stage.start(*stage.names)


def store_one(stage, within_s):
    requests = []

    def stored():
        if stage.leader and (not requests or requests[-1] in stage.answers):
            if requests and isinstance(stage.answers[requests[-1]], Appended):
                return True
            requests.append(stage.submit())
        return False

    stage.until(stored, within_s)


@pytest.mark.parametrize("fault", [kill, pause, hand_over, restart_all])
@pytest.mark.parametrize("slow_members", [2, 3, 5])
@pytest.mark.parametrize("sync_s", [0.1, 0.3, 0.8, 2.5])
def test_a_lost_leader_is_replaced_within_a_few_dozen_syncs_and_the_next_one_stays(
    fault, slow_members, sync_s
):
    for seed in range(3):
        rng = random.Random(seed)
        stage = SlowStage.running(segment_entries=10_000)
        stage.sync_s = {
            name: sync_s * rng.uniform(0.7, 1.3) for name in rng.sample(stage.names, slow_members)
        }
        stage.run(rng.uniform(8, 12) * sync_s)
        fault(stage)
        store_one(stage, within_s=2 + 35 * sync_s)
        stage.run(15 * sync_s)
        term = max(member.state.term for member in stage.members.values())
        for _ in range(3):
            store_one(stage, within_s=1 + 15 * sync_s)
        assert max(member.state.term for member in stage.members.values()) == term


def test_disks_that_have_been_stuck_do_not_slow_the_next_election():
    stage = SlowStage.running(segment_entries=10_000)
    stage.sync_s = dict.fromkeys(stage.names, 30)
    stage.run(1)
    stage.sync_s = {}
    stage.run(61)
    kill(stage)
    store_one(stage, within_s=1)
