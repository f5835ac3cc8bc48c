"""In a large fleet, workers start and load slowly. That must never itself move groups, or they never settle.

The roster is the real one. The workers are models, each of which takes its turn at its zone's feeder.
"""

import random
from dataclasses import dataclass

import pytest

from galewatch.cluster.config import ZONES
from galewatch.cluster.workers import machine_of
from galewatch.gate.dealer.dealer import PLACE_EVERY_S
from galewatch.gate.records import Enlist, Join, Report
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.roster import GONE_AFTER_S, LOADING_S_MAX, STUCK_AFTER_S, Roster
from tests.scale.test_roster import machine

GROUPS, MACHINES, CREW = [f"g{number}" for number in range(840)], 25, 7
SERVICES = 1_200_000
FAIR = len(GROUPS) // ((MACHINES // ZONES - 1) * CREW)
OPENING_S, LOADING_S = 4, 25
"""For a fair share: in the feeder, which takes one worker at a time, and then in the worker."""


@dataclass
class Process:
    starts_at: float
    session: str = ""
    seq: int = 0
    groups: frozenset = frozenset()
    loaded_at: float = 0
    silent_until: float = 0


class Cluster:
    def __init__(self, seed):
        self.roster, self.clock, self.rng = Roster(), Clock(steady=100), random.Random(seed)
        self.roster.enlist(Enlist([machine(number) for number in range(MACHINES)]), self.clock)
        self.processes, self.down, self.crashing = {}, set(), set()
        self.feeders_free_at, self.loads, self.sessions = [0] * ZONES, [], 0

    def run(self, seconds):
        for _ in range(seconds):
            self.clock.steady += 1
            for name in list(self.roster.workers):
                self._step(name)
            if self.roster.give_up_on_silent(self.clock, SERVICES) or self.clock.steady % PLACE_EVERY_S == 0:
                self.roster.place(GROUPS, self.clock)

    def _step(self, name):
        """A machine's first process starts the others once it has joined."""
        now, worker, first = (
            self.clock.steady,
            self.roster.workers[name],
            self.processes.get(machine_of(name)),
        )
        if machine_of(name) in self.down or (worker.number and not (first and first.session)):
            return
        process = self.processes.setdefault(name, Process(now + self.rng.randint(1, 8)))
        if now < max(process.starts_at, process.silent_until):
            return
        if not process.session or worker.session != process.session:
            self.sessions += 1
            process.session = str(self.sessions)
            self.roster.join(Join(name, process.session, 1 if worker.machine.holds_log else CREW), self.clock)
        is_placed = sum(bool(mate.groups) for mate in self.roster.crew(machine_of(name))) > 1
        if worker.groups.keys() != process.groups and (is_placed or not worker.groups):
            self._load(process, worker)
        is_loading = now < process.loaded_at or worker.groups.keys() != process.groups
        process.seq += 1
        report = Report(name, process.session, process.seq, 0 if is_loading else 1, is_loading=is_loading)
        self.roster.hear(report, self.clock)
        if is_loading and self.rng.random() < 0.1:  # Its loading thread holds the interpreter.
            process.silent_until = now + self.rng.randint(2, 6)
        if is_loading and name in self.crashing and self.rng.random() < 0.2:
            del self.processes[name]

    def _load(self, process, worker):
        process.groups, process.loaded_at = frozenset(worker.groups), 0
        if size := len(worker.groups) / FAIR:
            zone = worker.machine.zone
            self.feeders_free_at[zone] = max(self.feeders_free_at[zone], self.clock.steady) + OPENING_S * size
            process.loaded_at = self.feeders_free_at[zone] + LOADING_S * size
            self.loads.append(size)

    def kill(self, *machines):
        self.down.update(machines)
        self.processes = {
            name: kept for name, kept in self.processes.items() if machine_of(name) not in machines
        }
        self.loads = []

    def fewest_votes(self):
        voting = [self.roster.workers[name] for name in self.roster.sessions(self.clock)]
        return min(sum(group in worker.groups for worker in voting) for group in GROUPS)


def started(seed):
    (cluster := Cluster(seed)).run(180)
    return cluster


@pytest.mark.parametrize("seed", range(5))
def test_3460_at_a_first_start_each_worker_loads_its_fair_share_once(seed):
    cluster = started(seed)
    assert (cluster.fewest_votes(), cluster.loads) == (ZONES, [1] * (MACHINES - ZONES) * CREW)


@pytest.mark.parametrize("gates_start_s", [0, 10, 60])
@pytest.mark.parametrize("seed", range(2))
def test_a_restart_of_every_machine_moves_no_group(seed, gates_start_s):
    cluster = started(seed)
    placements = cluster.roster.placements
    cluster.kill(*(listed.name for listed in cluster.roster.machines))
    cluster.run(gates_start_s)
    cluster.down.clear()
    cluster.run(180)
    assert (cluster.fewest_votes(), cluster.roster.placements) == (ZONES, placements)


@pytest.mark.parametrize("seed", range(3))
def test_machines_that_die_and_return_cost_each_worker_of_their_zones_one_load_each_time(seed):
    cluster, fewest = started(seed), ZONES
    cluster.kill("n5", "n6")
    for _ in range(40):
        cluster.run(10)
        fewest = min(fewest, cluster.fewest_votes())
    assert (fewest, cluster.fewest_votes(), len(cluster.loads)) == (ZONES - 2, ZONES, 2 * 3 * CREW)
    cluster.down, cluster.loads, fewest = set(), [], ZONES
    for _ in range(40):
        cluster.run(10)
        fewest = min(fewest, cluster.fewest_votes())
    assert (fewest, cluster.fewest_votes(), len(cluster.loads)) == (ZONES - 1, ZONES, 2 * 4 * CREW)


def test_a_worker_that_crashes_whenever_it_loads_loses_its_groups_though_it_says_that_it_is_loading():
    cluster = started(0)
    cluster.crashing.add("n5#1")
    del cluster.processes["n5#1"]
    cluster.run(int(STUCK_AFTER_S + 3 * GONE_AFTER_S))
    assert not cluster.roster.workers["n5#1"].groups


def test_a_zone_whose_feeder_fails_keeps_its_groups_off_its_member():
    cluster = started(0)
    placements = cluster.roster.placements
    for _ in range(int(LOADING_S_MAX)):
        for name in cluster.processes:
            if (worker := cluster.roster.workers[name]).groups and not worker.machine.zone:
                cluster.processes[name] = Process(0)
        cluster.run(1)
    assert cluster.roster.placements == placements


def test_a_worker_whose_session_was_ended_is_heard_until_its_gate_can_tell_it():
    cluster = started(0)
    worker, process = cluster.roster.workers["n5"], cluster.processes["n5"]
    worker.session = None
    cluster.clock.steady += GONE_AFTER_S
    assert cluster.roster.hear(Report("n5", process.session, process.seq + 1, 1), cluster.clock) is None
    assert worker.is_heard(cluster.clock) and not worker.is_voting(cluster.clock)
