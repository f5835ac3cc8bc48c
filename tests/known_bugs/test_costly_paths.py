"""Input that takes a slower or larger path. Each test shows the path, and does not measure its cost."""

import contextlib

from msgspec.structs import replace

from galewatch.errors import Unavailable
from galewatch.evidence.event import Event
from galewatch.evidence.frames import listed_rows
from galewatch.evidence.frames.opened import OpenedRun
from galewatch.evidence.frames.planning import RowPlanner
from galewatch.gate import records
from galewatch.policy.slices.audience import ByPartition
from galewatch.policy.slices.cutter import Cutter
from galewatch.replica.server.feeding import shares
from galewatch_lab.check.policy import REFERENCE
from galewatch_lab.check.promises import Findings
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.replay.independence import is_divisible
from tests.check.scene import Scene
from tests.known_bugs.staging import with_control
from tests.native.test_calm_rows import SLOTS, START, TABLES, Folded
from tests.policy.test_naming import entry_of, index_of
from tests.policy.test_topology import founded
from tests.scale import test_feeder


@with_control("late_s", 0, 30, "3713: a row that is late cannot take the small form")
def test_3713_healthy_series_take_no_full_rows(late_s):
    folded = Folded(TABLES["an instance's"], has_calm_rows=True)
    for step in range(4):
        ts = START + 40.0 * step
        samples = [(1 + step * SLOTS + slot, slot, ts, 0.1, 0, 0, 0, 0) for slot in range(SLOTS)]
        folded.fold(samples, ts + late_s)
    assert folded.table.native.used < SLOTS


@with_control("pod", None, "unlisted", "3400: a frame lists its special rows only if they are few")
def test_3400_a_frame_is_routed_without_being_opened(pod, monkeypatch):
    monkeypatch.setattr(listed_rows, "LISTED_SERIES_MIN", 0)
    world = founded(30)
    host = world.topology["s0"].hosts[0]
    events = [Event(1.0 + number, "error_rate", "s0", host, value=0, instance=pod) for number in range(2000)]
    planner = RowPlanner(Cutter(world, ByPartition({0: range(64)})), sends_frames=False)
    planner.begin(run := OpenedRun.read([entry_of(index_of(world).rows(events))]))
    planner.finish()
    assert not run.frames[0].opening


@with_control("moved_max", 5000, 1, "3712: a worker that gains many services opens a new share")
def test_3712_a_worker_keeps_its_share_when_it_takes_over_anothers_groups(moved_max, monkeypatch):
    monkeypatch.setattr(shares, "MOVED_SERVICES_MAX", moved_max)
    scene, caught_up = test_feeder.Scene(), []

    async def script():
        worker = await scene.subscribe("b")
        scene.rig.record(records.Enlist(without=["a"]))
        with contextlib.suppress(Unavailable):
            caught_up.append(await scene.catch_up(worker))

    scene.play(script)
    assert caught_up


@with_control("has_undo", True, False, "3980: a host's action with no undo ties its subject to the others")
def test_3980_the_checker_shares_a_replay_among_processes(has_undo):
    actions = {name: kind for name, kind in REFERENCE.actions.items() if has_undo or name != "undrain_host"}
    assert is_divisible(Log(Scene(policy=replace(REFERENCE, actions=actions)).record(), 1, Findings()))
