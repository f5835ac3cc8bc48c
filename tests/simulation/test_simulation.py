import os
import subprocess
import sys
from collections import Counter

import pytest

from galewatch.actuators import wall_time
from galewatch_lab.simulation.run import Scope, simulate
from tests.simulation.plant import SOURCE

RARE_IN_THE_LOG = [
    "disk: a sync failed",
    "disk: a write found no space",
    "disk: an unsynced write was torn",
    "disk: crashed between two steps",
    "end: only a majority was healed",
    "fault: every disk full",
    "fault: every disk wiped in turn",
    "fault: whole machine rolled back",
    "log: a peer exposed a rollback",
    "log: a read came inside a round",
    "log: a rejoin started over",
    "log: a replacement finished",
    "log: a sealed segment was found damaged",
    "log: a snapshot was installed",
    "log: entries came through a peer",
    "log: uncommitted entries were overwritten",
    "log: writes shared a round",
    "network: duplicated",
]


def test_the_log_keeps_its_promises_and_the_rare_branches_run():
    outcomes = [simulate(Scope.LOG, seed) for seed in range(200)]
    assert {outcome.seed: outcome.failure for outcome in outcomes if outcome.failure} == {}
    marks = sum((Counter(outcome.marks) for outcome in outcomes), Counter())
    assert [branch for branch in RARE_IN_THE_LOG if not marks[branch]] == []


def test_joined_records_keep_their_places_and_answers():
    outcomes = [simulate(Scope.JOINING, seed) for seed in range(30)]
    assert {outcome.seed: outcome.failure for outcome in outcomes if outcome.failure} == {}
    marks = sum((Counter(outcome.marks) for outcome in outcomes), Counter())
    assert marks["log: records were joined"] and marks["log: uncommitted entries were overwritten"]
    assert marks["log: entries came from the follower that the leader named"]


def test_retention_deletes_what_is_old_and_no_more():
    outcomes = [simulate(Scope.RETENTION, seed) for seed in range(15)]
    assert {outcome.seed: outcome.failure for outcome in outcomes if outcome.failure} == {}
    marks = sum((Counter(outcome.marks) for outcome in outcomes), Counter())
    assert marks["retention: a member was wiped after deletions"] and marks["fault: most clocks ahead"]


@pytest.mark.parametrize("seed", range(2))
def test_the_system_keeps_its_promises(seed):
    outcome = simulate(Scope.SYSTEM, seed)
    assert outcome.failure is None
    assert outcome.marks["decision: act"] and outcome.marks["gate: states were compared"]
    assert wall_time.clock.get(None) is None, "a simulated executor's clock would mislead later tests"


def test_machines_change_while_they_crash():
    outcome = simulate(Scope.CHANGES, 0)
    assert outcome.failure is None
    assert sum(count for mark, count in outcome.marks.items() if mark.startswith("change: ")) >= 3


def test_a_lost_member_is_replaced_and_one_that_only_seems_lost_is_not():
    outcome = simulate(Scope.HEALING, 0)
    assert outcome.failure is None
    assert outcome.marks["healing: a machine changed its role"]


def test_the_inventory_follows_its_source_through_faults():
    outcome = simulate(Scope.DISCOVERY, 0)
    assert outcome.failure is None
    assert outcome.marks["inventory: discovery logged a change"]


@pytest.mark.parametrize("scope", [Scope.LOG, Scope.SYSTEM])
def test_a_seed_replays_exactly_in_another_process_with_other_hashes(scope):
    simulate(Scope.LOG, 1)  # An earlier run must leave nothing behind.
    story = []
    outcome = simulate(scope, 0, story.append)
    program = f"from galewatch_lab.simulation.run import *; print(simulate(Scope('{scope}'), 0).fingerprint)"
    environment = os.environ | {"PYTHONHASHSEED": "7", "PYTHONPATH": str(SOURCE)}
    replayed = subprocess.check_output([sys.executable, "-c", program], env=environment, text=True)
    assert replayed.strip() == outcome.fingerprint
    assert any("fault: " in line for line in story)


def test_seeds_differ():
    assert simulate(Scope.LOG, 1).fingerprint != simulate(Scope.LOG, 2).fingerprint
