"""In a large fleet, workers start and load slowly. That must never itself move groups, or they never settle.

The roster is the real one. The workers are models, each of which takes its turn at its zone's feeder.
"""

import math
import random
from dataclasses import dataclass

import pytest

from galewatch.cluster.config import ZONES
from galewatch.cluster.workers import machine_of
from galewatch.gate.dealer.dealer import PLACE_EVERY_S
from galewatch.gate.records import Enlist, Join, Report, pack_record, unpack_record
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.roster import GONE_AFTER_S, LOADING_S_MAX, STUCK_AFTER_S, Roster
from galewatch.node.vouching import Voucher
from tests.scale.test_roster import machine

GROUPS, MACHINES, CREW = [f"g{number}" for number in range(840)], 25, 7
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
    progress: int = 0


class Cluster:
    def __init__(self, seed):
        self.roster, self.clock, self.rng = Roster(), Clock(position=2, steady=100), random.Random(seed)
        self.roster.enlist(Enlist([machine(number) for number in range(MACHINES)]), self.clock)
        self.processes, self.down, self.crashing = {}, set(), set()
        self.frozen, self.stuck, self.cut_off, self.behind = set(), set(), set(), set()
        """Workers that do not run, that get no further, that reach no gate, and that never catch up."""
        self.are_gates_behind = False
        self.feeders_free_at, self.loads, self.sessions = [0] * ZONES, [], 0

    def run(self, seconds):
        for _ in range(seconds):
            self.clock.steady += 1
            for name in list(self.roster.workers):
                self._step(name)
            if self.roster.give_up_on_silent(self.clock) or self.clock.steady % PLACE_EVERY_S == 0:
                self.roster.place(GROUPS, self.clock)

    def _step(self, name):
        """A machine's first process starts the others once it has joined."""
        now, worker, first = (
            self.clock.steady,
            self.roster.workers[name],
            self.processes.get(machine_of(name)),
        )
        has_no_process = machine_of(name) in self.down or (worker.number and not (first and first.session))
        if has_no_process or name in self.frozen:
            return
        process = self.processes.setdefault(name, Process(now + self.rng.randint(1, 8)))
        if now < max(process.starts_at, process.silent_until) and name not in self.cut_off:
            self.roster.hear(unpack_record(pack_record(Voucher(name))), self.clock)
            return
        if name in self.cut_off:
            process.seq += 1
            report = Report(name, process.session, process.seq, 0, is_loading=True, is_cut_off=True)
            self.roster.hear(report, self.clock)
            return
        if not process.session or worker.session != process.session:
            self.sessions += 1
            process.session = str(self.sessions)
            self.roster.join(Join(name, process.session, 1 if worker.machine.holds_log else CREW), self.clock)
        is_placed = sum(bool(mate.groups) for mate in self.roster.crew(machine_of(name))) > 1
        if worker.groups.keys() != process.groups and (is_placed or not worker.groups):
            self._load(process, worker)
        is_loading = now < process.loaded_at or worker.groups.keys() != process.groups
        is_still = bool(worker.groups) and (name in self.stuck or self.are_gates_behind)
        is_loading |= is_still
        process.seq, process.progress = process.seq + 1, process.progress + (not is_still)
        prefix = 0 if is_loading or (name in self.behind and worker.groups) else 1
        self.clock.position = 10_000 if self.are_gates_behind else 2
        report = Report(
            name, process.session, process.seq, prefix, is_loading=is_loading, progress=process.progress
        )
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


def restart_and_load(cluster, machines):
    cluster.kill(*machines)
    cluster.down.clear()
    cluster.run(12)


def groups_of(cluster, workers):
    return sum(len(cluster.roster.workers[name].groups) for name in workers)


def test_3701_machines_that_die_while_loading_in_most_zones_lose_their_groups_at_once():
    cluster, machines = started(0), [f"n{number}" for number in range(ZONES, MACHINES)]
    restart_and_load(cluster, machines)
    cluster.kill(*machines)
    cluster.run(5)
    assert not any(map(cluster.roster.groups_on, machines))


@pytest.mark.parametrize("fault", ["frozen", "cut_off"])
def test_3701_so_do_workers_that_are_lost_while_their_machines_are_heard(fault):
    cluster = started(0)
    holders = [name for name, worker in cluster.roster.workers.items() if "g0" in worker.groups]
    lost = sorted(holders, key=lambda name: cluster.roster.workers[name].machine.zone)[:3]
    for name in lost:
        cluster.processes[name].loaded_at = math.inf
    cluster.run(5)
    getattr(cluster, fault).update(lost)
    cluster.run(5)
    assert all(cluster.roster.workers[name].is_gone(cluster.clock) for name in lost)
    assert not groups_of(cluster, lost[:1]), "zones take turns, and the first must not wait"


def test_machines_that_return_late_from_an_outage_do_not_wait_for_the_members_to_load_their_groups():
    cluster, machines = started(0), [f"n{number}" for number in range(ZONES, MACHINES)]
    cluster.kill(*machines)
    cluster.run(10)
    assert not any(map(cluster.roster.groups_on, machines))
    for some in machines[:10], machines[10:]:
        cluster.down.difference_update(some)
        cluster.run(20)
        assert all(map(cluster.roster.groups_on, some))
    assert max(len(worker.groups) for worker in cluster.roster.workers.values()) <= 1.25 * FAIR


@pytest.mark.parametrize("machines", [1, 3, 4])
def test_3702_workers_that_get_no_further_lose_their_groups_after_a_minute(machines):
    cluster = started(0)
    names = [f"n{ZONES * number}" for number in range(1, machines + 1)]
    cluster.stuck.update(name for name in cluster.processes if machine_of(name) in names)
    cluster.run(int(STUCK_AFTER_S) - 5)
    assert groups_of(cluster, cluster.stuck) == machines * CREW * FAIR
    cluster.run(int(PLACE_EVERY_S) + 10)
    assert not groups_of(cluster, cluster.stuck)


def test_a_worker_that_loads_slowly_keeps_its_groups():
    cluster = started(0)
    cluster.processes["n5#1"].loaded_at = cluster.clock.steady + 5 * STUCK_AFTER_S
    cluster.run(int(6 * STUCK_AFTER_S))
    assert (groups_of(cluster, ["n5#1"]), cluster.fewest_votes()) == (FAIR, ZONES)


def test_workers_that_advance_and_never_catch_up_lose_their_groups():
    assert lose_groups_when_behind(machines=1)


def lose_groups_when_behind(machines):
    """They are so many of their zone's three."""
    cluster = started(0)
    cluster.kill("n20")
    cluster.run(300)
    names = [f"n{ZONES * number}" for number in range(1, machines + 1)]
    cluster.behind.update(name for name in cluster.processes if machine_of(name) in names)
    cluster.run(int(2 * STUCK_AFTER_S))
    return not groups_of(cluster, cluster.behind)


@pytest.mark.parametrize("are_cut_off", [False, True])
def test_no_worker_is_blamed_while_no_gate_is_current(are_cut_off):
    cluster = started(0)
    placements, cluster.are_gates_behind = cluster.roster.placements, True
    cluster.run(2)
    cluster.cut_off.update(name for name, w in cluster.roster.workers.items() if w.groups and are_cut_off)
    cluster.run(int(3 * STUCK_AFTER_S))
    cluster.are_gates_behind, cluster.cut_off = False, set()
    for process in cluster.processes.values():
        process.loaded_at = cluster.clock.steady + cluster.rng.uniform(0, 30)
    cluster.run(60)
    assert (cluster.fewest_votes(), cluster.roster.placements) == (ZONES, placements)


def test_a_zone_whose_feeder_fails_keeps_its_groups_off_its_member():
    cluster = started(0)
    placements = cluster.roster.placements
    for _ in range(int(LOADING_S_MAX)):
        for name, process in cluster.processes.items():
            if (worker := cluster.roster.workers[name]).groups and not worker.machine.zone:
                cluster.processes[name] = Process(0, progress=process.progress)
        cluster.run(1)
    assert cluster.roster.placements == placements


def test_a_worker_whose_session_was_ended_is_heard_until_its_gate_can_tell_it():
    cluster = started(0)
    worker, process = cluster.roster.workers["n5"], cluster.processes["n5"]
    worker.session = None
    cluster.clock.steady += GONE_AFTER_S
    assert cluster.roster.hear(Report("n5", process.session, process.seq + 1, 1), cluster.clock) is None
    assert worker.is_heard(cluster.clock) and not worker.is_voting(cluster.clock)
