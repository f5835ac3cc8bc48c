"""Grows a cluster under load from 5 machines to 15 and back, as docs/operations.md says.

    python -m benchmarks.faults.grow_cluster [--to 15] [--scale 1] [--storms 0]

Machines come five at a time, each from its own bundle, and then leave in turn. Nothing is restarted.
Exits with 1 if a promise is broken, or a decision takes over 15 s.
"""

import asyncio
import json
import time
from functools import partial
from pathlib import Path

from benchmarks.faults.under_load import options, recorded, run
from galewatch.cluster.config import PORTS_PER_MACHINE, ZONES
from galewatch_lab.bench.limits import within
from galewatch_lab.bench.local import READY_WITHIN_S, LocalCluster
from galewatch_lab.bench.ports import free_ports
from galewatch_lab.bench.run import Layout
from galewatch_lab.bench.scenarios import Plan

BEFORE_S, GROWN_S = 20.0, 10.0


async def grow_and_shrink(size: int, _: Plan, cluster: LocalCluster, record: Path, start: float) -> None:
    async def machine(*words: str | Path) -> str:
        return await cluster.command("machine", *words, "--cluster", cluster.folder)

    async def until_they_vote(names: list[str]) -> None:
        with recorded(record, start, f"wait until {names[0]} to {names[-1]} vote"):
            async with within(READY_WITHIN_S, "giving the machines their groups"):
                while {*names} - {
                    one["machine"]["name"]
                    for one in json.loads(await machine("list", "--json"))
                    if one["groups"] and one["voting"]
                }:
                    await asyncio.sleep(1)
            await cluster.ready()

    names = [f"n{number + 1}" for number in range(ZONES, size)]
    first_port = free_ports(len(names) * PORTS_PER_MACHINE)
    await asyncio.sleep(start + BEFORE_S - time.time())
    for index, name in enumerate(names):
        with recorded(record, start, "add", joins=name):
            await machine("add", f"{name}=127.0.0.1:{first_port + index * PORTS_PER_MACHINE}")
            await machine("bundle", name, bundle := cluster.folder.with_name(name))
            cluster.start(name, bundle)
        if (index + 1) % ZONES == 0 or name == names[-1]:
            await until_they_vote(names[: index + 1])
    await asyncio.sleep(GROWN_S)
    for name in reversed(names):
        with recorded(record, start, "remove", name, leaves=name):
            await machine("remove", name)
            await cluster.stop(name)
    await until_they_vote(cluster.names)


if __name__ == "__main__":
    parser = options(__doc__, duration_s=160)
    parser.add_argument("--to", type=int, default=15, help="How many machines at the most.")
    given = parser.parse_args()
    run(given, Layout(), partial(grow_and_shrink, given.to))
