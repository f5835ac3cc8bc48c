"""Placement, healing and fencing, on the roster alone."""

from types import SimpleNamespace

import numpy as np

from galewatch.cluster.config import ZONES, Machine
from galewatch.gate.records import Enlist, Join, Report
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.roster import GONE_AFTER_S, TURN_S_MAX, Roster
from galewatch.gate.support import is_seconded
from galewatch.policy.slices.slice import Slice
from galewatch.replica.voting.load import LoadMeter
from tests.replica import outages

GROUPS = [f"g{number:03}" for number in range(120)]


def machine(number):
    return Machine(f"n{number}", "127.0.0.1", 7100 + 20 * number, number % ZONES, number < ZONES)


class Scene:
    """Workers that rejoin and vote only when told to."""

    def __init__(self, machines):
        self.roster, self.clock, self.sessions = Roster(), Clock(steady=100), 0
        self.roster.enlist(Enlist([machine(number) for number in range(machines)]), self.clock)
        self.down = set()
        self.settle()

    def report(self, name, prefix=1, loads=None):
        worker = self.roster.workers[name]
        if worker.session is None:
            self.sessions += 1
            self.roster.join(Join(name, str(self.sessions)), self.clock)
        self.roster.hear(Report(name, worker.session, worker.seq + 1, prefix, loads=loads or {}), self.clock)

    def step(self, seconds=5, loading=()):
        self.clock.steady += seconds
        for name in self.roster.workers.keys() - self.down:
            self.report(name, prefix=0 if name in loading else 1)
        self.roster.place(GROUPS, self.clock)
        for zone in range(ZONES):
            assert sorted(group for groups in self.zone(zone).values() for group in groups) == GROUPS

    def settle(self):
        for _ in range(12):
            self.step()

    def zone(self, zone):
        return {name: set(w.groups) for name, w in self.roster.workers.items() if w.machine.zone == zone}

    def sizes(self, zone):
        return {name: len(groups) for name, groups in self.zone(zone).items()}

    def fewest_votes(self):
        voting = [self.roster.workers[name] for name in self.roster.sessions(self.clock)]
        return min(sum(group in worker.groups for worker in voting) for group in GROUPS)


def test_log_members_reason_only_where_nobody_else_can():
    scene = Scene(12)
    assert scene.sizes(0) == {"n0": 0, "n5": 60, "n10": 60}
    assert scene.sizes(2) == {"n2": 0, "n7": 120}
    scene.down = {"n7"}
    scene.settle()
    assert scene.sizes(2) == {"n2": 120, "n7": 0}


def test_hot_groups_that_share_a_worker_are_spread():
    scene = Scene(20)
    hot = sorted(scene.zone(0)["n5"])[:6]
    scene.report("n5", loads=dict.fromkeys(GROUPS, 10) | dict.fromkeys(hot, 5000))
    scene.settle()
    assert [len(groups & set(hot)) for groups in scene.zone(0).values()] == [0, 2, 2, 2]


def test_no_group_moves_because_one_worker_is_first_to_report_its_loads():
    scene = Scene(20)
    placements = scene.roster.placements
    for name, worker in scene.roster.workers.items():
        scene.report(name, loads=dict.fromkeys(worker.groups, 100))
        scene.step()
    assert scene.roster.placements == placements


def test_a_group_s_load_is_the_same_in_a_storm_and_is_not_told_from_a_few_events():
    world, told = outages.Scene().world, []
    series = world.series["error_rate"][world.topology.live("instance")]
    for count in 100, 6100, 61_000:
        meter = LoadMeter()
        meter.take(Slice.whole(world), {"g"}, 1000.0, 0)
        meter.count(SimpleNamespace(series=np.resize(series, count)))
        told.append(meter.take(Slice.whole(world), {"g"}, 1060.0, 2 * count))
    assert told == [{}, {"g": 500_000}, {"g": 500_000}]


def test_a_placement_that_is_in_order_is_checked_without_looking_at_any_group():
    class Unread(list):
        def __iter__(self):
            raise AssertionError("the groups were looked at one by one")

    scene = Scene(20)
    scene.report("n5", loads=dict.fromkeys(scene.zone(0)["n5"], 0) | {min(scene.zone(0)["n5"]): 10**6})
    scene.settle()
    placements = scene.roster.placements
    scene.roster.place(Unread(GROUPS), scene.clock)
    assert scene.roster.placements == placements


def test_a_worker_that_stays_down_loses_its_groups_and_its_vote():
    scene = Scene(15)
    session, kept = scene.roster.workers["n5"].session, scene.zone(0)
    scene.down = {"n5"}
    scene.step(GONE_AFTER_S - 1)
    assert scene.zone(0) == kept
    scene.step()
    assert scene.sizes(0) == {"n0": 0, "n5": 0, "n10": 120}
    assert scene.roster.hear(Report("n5", session, 10**6, prefix=9), scene.clock) is None


def test_a_zone_that_is_cut_off_keeps_its_placement():
    scene = Scene(15)
    kept, scene.down = scene.zone(0), {"n0", "n5", "n10"}
    scene.settle()
    assert scene.zone(0) == kept


def test_a_new_machine_gets_nothing_until_it_is_heard():
    scene = Scene(10)
    scene.roster.enlist(Enlist([machine(10)]), scene.clock)
    scene.down = {"n10"}
    scene.step(0)
    assert scene.sizes(0)["n10"] == 0
    scene.down = set()
    scene.step()
    assert scene.sizes(0) == {"n0": 0, "n5": 60, "n10": 60}


def test_growing_every_zone_at_once_costs_a_group_one_vote_at_a_time():
    scene = Scene(10)
    scene.roster.enlist(Enlist([machine(number) for number in range(10, 15)]), scene.clock)
    for _ in range(ZONES):
        scene.step()
        assert scene.fewest_votes() == 4
    assert all(sorted(scene.sizes(zone).values()) == [0, 60, 60] for zone in range(ZONES))


def test_a_worker_that_never_finishes_loading_delays_other_zones_for_a_bounded_time():
    scene = Scene(10)
    scene.roster.enlist(Enlist([machine(10), machine(11)]), scene.clock)
    scene.step()
    scene.step(TURN_S_MAX - 1, loading={"n10"})
    assert scene.sizes(1)["n11"] == 0
    scene.step(loading={"n10"})
    assert scene.sizes(1)["n11"] == 60


def resize(scene, name, crew):
    scene.sessions += 1
    scene.roster.join(Join(name, str(scene.sessions), crew), scene.clock)


def test_a_machine_s_workers_share_its_zone_s_groups_as_soon_as_its_first_says_how_many_there_are():
    scene = Scene(11)
    resize(scene, "n5", 3)
    scene.settle()
    assert scene.sizes(0) == {"n0": 0, "n5": 30, "n5#1": 30, "n5#2": 30, "n10": 30}
    assert len(scene.roster.groups_on("n5")) == 90 and len(scene.roster.machines) == 11
    resize(scene, "n6", 2)
    assert scene.sizes(1) == {"n1": 0, "n6": 60, "n6#1": 60}
    resize(scene, "n6", 1)
    assert scene.sizes(1) == {"n1": 0, "n6": 120}


def test_a_member_s_first_process_reasons_only_if_its_other_workers_cannot():
    scene = Scene(5)
    resize(scene, "n0", 3)
    assert scene.sizes(0) == {"n0": 0, "n0#1": 60, "n0#2": 60}
    scene.down = {"n0#1", "n0#2"}
    scene.settle()
    assert scene.sizes(0) == {"n0": 120, "n0#1": 0, "n0#2": 0}


def test_a_machine_takes_all_its_workers_with_it_and_only_its_first_can_add_any():
    scene = Scene(6)
    resize(scene, "n5", 2)
    resize(scene, "n5#1", 5)
    resize(scene, "n5#4", 0)
    assert list(scene.sizes(0)) == ["n0", "n5", "n5#1"]
    scene.roster.enlist(Enlist(without=["n5"]), scene.clock)
    assert list(scene.sizes(0)) == ["n0"]


def test_the_next_zone_waits_for_a_worker_that_votes_but_is_still_loading_its_new_groups():
    scene = Scene(10)
    scene.roster.enlist(Enlist([machine(10), machine(11)]), scene.clock)
    scene.step()
    for name in "n5", "n10":
        scene.report(name)
    worker = scene.roster.workers["n10"]
    scene.roster.hear(Report("n10", worker.session, worker.seq + 1, 1, is_loading=True), scene.clock)
    scene.roster.place(GROUPS, scene.clock)
    assert (scene.sizes(0)["n10"], scene.sizes(1)["n11"]) == (60, 0)
    scene.step()
    assert scene.sizes(1)["n11"] == 60


def test_two_workers_of_one_machine_cannot_second_each_other():
    def votes(*workers):
        return [SimpleNamespace(worker=name) for name in workers]

    assert not is_seconded(votes("n5", "n5#1", "n5#2"))
    assert is_seconded(votes("n5#1", "n6#1"))
