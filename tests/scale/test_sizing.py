"""How many processes a machine chooses, and that its supervisor runs so many."""

import asyncio
from pathlib import Path

import pytest

from galewatch.cluster import sizing
from galewatch.cluster.config import Cluster, LocalMachine, Machine, parse_processes
from galewatch.errors import InvalidInput
from galewatch.gate.api import Assignment
from galewatch.node import children
from galewatch.replica.server.worker_pool import WorkerPool
from tests.policy.test_topology import founded

NORTHGALE = 292_000


def local_machine_of(hosts, **fixed):
    machines = [Machine(f"n{n}", host, 7100 + 20 * n, n % 5, n < 5) for n, host in enumerate(hosts)]
    return LocalMachine(Path(), Cluster(1, "c", machines, "t", "s", False), machines[0], Path(), fixed=fixed)


def test_a_small_fleet_keeps_one_of_each_however_many_cores_there_are():
    assert sizing.choose(int(1.25 * NORTHGALE), 1, 64, True) == sizing.Processes(0, 1, 1)


def test_workers_follow_the_machine_s_share_of_the_fleet_as_far_as_its_cores_allow():
    assert sizing.choose(10 * NORTHGALE, 0.5, 16, False).workers == 4
    assert sizing.choose(10 * NORTHGALE, 0.5, 8, False).workers == 4
    assert sizing.choose(100 * NORTHGALE, 0.5, 8, False).workers == 5
    assert sizing.choose(10 * NORTHGALE, 1, 8, True).workers == 4
    assert sizing.choose(10 * NORTHGALE, 0, 8, True).workers == 1
    assert sizing.choose(10 * NORTHGALE, 1, 0.5, True) == sizing.Processes(0, 1, 1)


def test_a_member_leaves_three_cores_to_its_other_processes():
    assert sizing.choose(10 * NORTHGALE, 0, 8, True).shards == 5


def test_the_deciders_and_the_commons_get_half_of_a_members_cores():
    assert [sizing.choose(30 * NORTHGALE, 0, cores, True).deciders for cores in (4, 8, 32)] == [1, 3, 8]


def test_spare_slots_do_not_count_toward_a_fleet_s_size():
    world = founded(100)
    world.grow({"instance": 1000})
    assert world.live_series == world.topology.inventory().series_under(world.policy)


def test_running_workers_are_not_started_over_for_a_fleet_that_has_barely_grown(monkeypatch):
    monkeypatch.setattr(sizing, "usable_cores", lambda _: 32)
    crew, full = WorkerPool(local_machine_of(["a"] * 5)), 4 * sizing.SERIES_PER_WORKER
    crew._running = 5  # With the feeder.
    sizes = [
        crew.wanted(Assignment(1, [], 5, series, 1, 0, ""))
        for series in (full, full * 6 // 5, full * 13 // 10)
    ]
    assert sizes == [5, 5, 7]


def test_machines_on_one_host_share_its_cores():
    apart = sizing.usable_cores(local_machine_of([f"10.0.0.{n}" for n in range(5)]))
    assert sizing.usable_cores(local_machine_of([f"127.0.0.{n + 1}" for n in range(5)])) == apart / 5


def test_the_option_overrides_the_choice():
    local_machine = local_machine_of(["a"] * 5, **parse_processes("workers=3, gateways=2"))
    assert sizing.processes(local_machine, 100, 1) == sizing.Processes(0, 3, 2)


@pytest.mark.parametrize("text", ["worker=2", "workers=0", "workers=9", "workers", "gateways=two"])
def test_a_bad_option_is_refused(text):
    with pytest.raises(InvalidInput, match="--processes takes"):
        parse_processes(text)


def test_a_crew_starts_and_ends_processes_as_it_is_resized(monkeypatch):
    running, starts = set(), []

    async def run(_, local_machine, *watching):
        assert local_machine.number not in running
        running.add(local_machine.number)
        starts.append(local_machine.number)
        try:
            await asyncio.Event().wait()
        finally:
            running.remove(local_machine.number)

    async def main():
        crew = children.ChildGroup("replicas", local_machine_of(["a"] * 5))
        task = asyncio.create_task(crew.keep_running())
        for count in 1, 4, 2, 3:
            crew.resize(count)
            for _ in range(20):
                await asyncio.sleep(0)
            assert running == set(range(count))
        task.cancel()
        await asyncio.wait([task])

    monkeypatch.setattr(children, "run", run)
    asyncio.run(main())
    assert not running and starts == [0, 1, 2, 3, 2]
