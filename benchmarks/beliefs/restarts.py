"""How soon a machine is ready again, under ordinary load: `python -m benchmarks.beliefs.restarts FOLDER`.

The log reaches 10 million entries by the load alone, and 100 million with healthy latency samples added.
On the way, every machine is wiped in turn, and a `burn_in` from the log's start must still prevent a drain.
"""

import asyncio
import os
import shutil
import time
from pathlib import Path

import numpy as np
import typer

from galewatch.client import Client, Producer
from galewatch_lab.bench.load import Load
from galewatch_lab.bench.local import LocalCluster, not_ready
from galewatch_lab.check.api import Host
from galewatch_lab.check.record import Run, start_record
from galewatch_lab.fleet.script import Script
from galewatch_lab.fleet.target import MockTarget
from galewatch_lab.fleet.workload import Workload

FILL_BATCH, FILLERS = 4000, 3
SETTLE_S = 12
"""After a machine is ready, so that it has a checkpoint of its own again."""
UNDER_TEST, CONTROL = "under-test", "control"


async def head(client: Client) -> int:
    return (await client.call("GET", "/v1/head"))["position"]


async def seconds_to_ready(cluster: LocalCluster, names: list[str]) -> float:
    began = time.monotonic()
    for name in names:
        cluster.start(name)
    while await not_ready(cluster.client, names):
        await asyncio.sleep(0.05)
    return time.monotonic() - began


async def time_restarts(cluster: LocalCluster, client: Client) -> None:
    for disk in "own", "empty":
        position, times = await head(client), []
        for name in cluster.names:
            cluster.kill(name)
            if disk == "empty":
                shutil.rmtree(cluster.folder / "data" / name)
            times.append(round(await seconds_to_ready(cluster, [name]), 1))
            await asyncio.sleep(SETTLE_S)
        print(
            f"from {position:,}, {disk} disk: ready in {times} s; load {os.getloadavg()[0]:.0f}", flush=True
        )


async def time_rebuild(cluster: LocalCluster, client: Client) -> None:
    position = await head(client)
    for name in cluster.names:
        cluster.kill(name)
        for role in "gate", "replicas":
            shutil.rmtree(cluster.folder / "data" / name / role)
    seconds = await seconds_to_ready(cluster, cluster.names)
    rate = position / seconds
    print(f"no checkpoint anywhere: {position:,} in {seconds:.1f} s, {rate:,.0f} a second", flush=True)
    await asyncio.sleep(SETTLE_S)


async def try_the_look_alike(client: Client, stated: int) -> None:
    after = (await client.status("n1"))["decisions"]
    faults = [
        {"ts": time.time(), "signal": "hw_errors", "host": h, "value": 99} for h in (UNDER_TEST, CONTROL)
    ]
    sent, waiting = await Producer(client).send(faults * 3), {UNDER_TEST, CONTROL}
    async for decision in client.follow(after):
        if decision["subject"] in waiting:
            waiting.remove(decision["subject"])
            outcome = f"{decision['subject']}: {decision['outcome']}, {decision['reason']}"
            print(f"{sent.first - stated:,} entries after the burn_in, {outcome}", flush=True)
        if not waiting:
            return


async def fill(client: Client, series: np.ndarray, position: int) -> None:
    producer, rng = Producer(client), np.random.default_rng()
    latest = 0
    while latest < position:
        chosen, values = rng.choice(series, FILL_BATCH), rng.integers(15, 280, FILL_BATCH)
        latest = (await producer.send_columns(chosen, round(time.time(), 3), values)).first


async def measure(folder: Path) -> None:
    workload, record = Workload(duration_s=1800), folder / "record"
    inventory, cluster = Script(workload).fleet.inventory(), LocalCluster(folder / "cluster")
    inventory.hosts.extend(Host(name, name) for name in (UNDER_TEST, CONTROL))
    start_record(record, Run(1, inventory, "settles", cluster.names))
    async with MockTarget(record) as target, cluster:
        await cluster.init(inventory, target.url)
        await cluster.start_all()
        async with Client(cluster.client) as client, Load(workload, cluster.client, record) as load:
            burn_in = {"ts": time.time(), "signal": "burn_in", "host": UNDER_TEST, "value": 1}
            stated = (await Producer(client).send([burn_in])).first
            sending = asyncio.create_task(load.run(time.time() + 1))
            while await head(client) < stated + 10_000_000:
                await asyncio.sleep(1)
            await time_restarts(cluster, client)
            await try_the_look_alike(client, stated)
            await time_rebuild(cluster, client)
            names = [
                {"signal": "latency_ms", "service": s.id, "host": s.hosts[0]} for s in inventory.services
            ]
            series = np.array(await client.series(names))
            await asyncio.gather(*(fill(client, series, 100_000_000) for _ in range(FILLERS)))
            await asyncio.sleep(SETTLE_S)
            await time_restarts(cluster, client)
            sending.cancel()


def main(folder: Path) -> None:
    asyncio.run(measure(folder))


if __name__ == "__main__":
    typer.run(main)
