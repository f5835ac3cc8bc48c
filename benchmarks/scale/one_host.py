"""A storm on many machines' processes, all on this host, over TLS. It checks every answer.

    python benchmarks/scale/one_host.py FOLDER [--machines 15] [--scale 10] [--seed 1] [--fault leader]

With `--flood RATE` it runs the throughput scenario instead. Besides the benchmark's figures, it prints the
cores that each kind of process used in the storm, or in the flood's first ten seconds.
Ten times Northgale needs about 24 cores and 30 GB.
"""

import argparse
import asyncio
import contextlib
import statistics
import time
from collections import defaultdict
from pathlib import Path

import msgspec
import psutil
import uvloop

from galewatch.cli.lab.bench import bench_report
from galewatch.cluster.config import PORTS_PER_MACHINE, ZONES, ReasonerSettings, load_cluster
from galewatch.cluster.folder import write_cluster
from galewatch.lab.bench.local import LocalCluster
from galewatch.lab.bench.ports import free_ports
from galewatch.lab.bench.run import TargetMode, run_remote
from galewatch.lab.bench.scenarios import PEAK_S, Scenario, kill_for_good, make_plan
from galewatch.lab.bench.sender import Share
from galewatch.lab.fleet.inventory import Fleet

STORM_S = 10.0


def cpu_seconds(cluster):
    """By machine and role: all threads' time, and the main thread's."""
    spent = {}
    for name in cluster.running:
        for process in psutil.Process(cluster.pid(name)).children():
            with contextlib.suppress(psutil.Error):
                threads = {thread.id: thread.user_time + thread.system_time for thread in process.threads()}
                spent[name, process.cmdline()[4]] = sum(threads.values()), threads[process.pid]
    return spent


async def watch_storm(cluster, record, start, fault):
    await asyncio.sleep(start - time.time())
    before = await asyncio.to_thread(cpu_seconds, cluster)
    await asyncio.sleep(start + PEAK_S - time.time())
    if fault:
        leader = await cluster.leader()
        zone = cluster.names[cluster.names.index(leader) :: ZONES]
        for name in zone if fault == "zone" else [leader]:
            kill_for_good(cluster, record, name)
    await asyncio.sleep(start + STORM_S - time.time())
    used = defaultdict(list)
    for (name, role), after in (await asyncio.to_thread(cpu_seconds, cluster)).items():
        where = "member" if cluster.names.index(name) < ZONES else "other"
        used[where, role].append([(b - a) / STORM_S for a, b in zip(before[name, role], after, strict=True)])
    return used


async def run(options):
    reasoner = ReasonerSettings(error=0.05, seed=options.seed)
    plan = make_plan(
        Scenario.THROUGHPUT if options.flood else Scenario.STORM,
        seed=options.seed,
        scale=options.scale,
        reasoner=None,
        duration_s=options.duration,
        events_per_s=options.flood,
    )
    port = free_ports(options.machines * PORTS_PER_MACHINE + 1)
    cluster = LocalCluster(options.folder / "cluster")
    cluster.names = [f"n{number + 1}" for number in range(options.machines)]
    nodes = [f"{name}=127.0.0.1:{port + 1 + PORTS_PER_MACHINE * at}" for at, name in enumerate(cluster.names)]
    async with cluster:
        await cluster.init(
            Fleet.of(plan.workload).inventory(),
            f"http://127.0.0.1:{port}",
            reasoner,
            [word for node in nodes for word in ("--node", node)],
        )
        write_cluster(cluster.folder, msgspec.structs.replace(load_cluster(cluster.folder), tls=True))
        await cluster.start_all()
        start = time.time() + 3 + 1.2 * options.scale
        storm_start = start + sum(burst.start_s for burst in plan.workload.bursts)
        print(f"The storm starts at {storm_start:.1f}.", flush=True)
        used, _ = await asyncio.gather(
            watch_storm(cluster, options.folder / "record", storm_start, options.fault),
            run_remote(
                plan,
                options.folder,
                TargetMode(port=port),
                plan.load_processes(1) + 2,
                print,
                client=cluster.client,
                shard=Share(0, 1),
                start=start,
                avoid_members=options.machines > 2 * ZONES,
            ),
        )
    return used


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--machines", type=int, default=15)
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=30)
    parser.add_argument("--fault", choices=["leader", "zone"], help="What to kill in the storm.")
    parser.add_argument("--flood", type=float, metavar="RATE", help="Events a second.")
    parser.add_argument("--no-check", action="store_true", help="Leave that to `galewatch bench-report`.")
    options = parser.parse_args()
    options.folder = options.folder.resolve()
    for (where, role), shares in sorted(uvloop.run(run(options)).items()):
        whole, main_thread = zip(*shares, strict=True)
        print(
            f"{where} {role}: median {statistics.median(whole):.2f} cores, most {max(whole):.2f}; "
            f"main thread {statistics.median(main_thread):.2f}",
            flush=True,
        )
    if not options.no_check:
        bench_report(options.folder / "record", options.folder / "figures.json")


if __name__ == "__main__":
    main()
