"""What a change of the inventory costs: instances of the full fleet move, each in a PATCH of its own.

    python benchmarks/changes.py [--rates 0 100 1000] [--seconds 20]

Healthy evidence arrives meanwhile at 60,000 events a second, so no decisions are made. The load is open-loop,
and a change's latency counts from when it was due.
"""

import argparse
import asyncio
import random
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np

from galewatch.client import Client, Producer
from galewatch.policy.inventory import Service
from galewatch_lab.bench.local import LocalCluster
from galewatch_lab.bench.usage import measure
from galewatch_lab.fleet.inventory import Fleet

EVENTS_PER_S, BATCH = 60_000, 2000
WARM_UP_S = 3


async def send_evidence(client, hosts, end):
    series = np.array(await client.series([{"signal": "hw_errors", "host": host} for host in hosts]))
    async with Producer(client) as producer:
        due = time.time()
        while (due := due + BATCH / EVENTS_PER_S) < end:
            await asyncio.sleep(due - time.time())
            series = np.roll(series, BATCH)
            await producer.send_columns(series[:BATCH], due, 0)


async def run(cluster, services, hosts, rate, seconds):
    draw, latencies = random.Random(rate), []

    async def move(number, due):
        service = services[number]
        while (host := draw.choice(hosts)) in service.hosts:
            pass
        services[number] = msgspec.structs.replace(service, hosts=(*service.hosts[1:], host))
        await changer.patch_inventory({"services": [services[number]]})
        if due > start + WARM_UP_S:
            latencies.append(time.time() - due)

    start = time.time() + 1
    end = start + WARM_UP_S + seconds
    async with (
        Client(cluster.client) as sender,
        Client(cluster.client) as changer,
        asyncio.TaskGroup() as tasks,
    ):
        tasks.create_task(send_evidence(sender, hosts, end))
        usage = tasks.create_task(measure(cluster, start + WARM_UP_S, end))
        for number in range(rate * (WARM_UP_S + seconds)):
            await asyncio.sleep((due := start + number / rate) - time.time())
            tasks.create_task(move(number % len(services), due))
    cores = {role: round(cpu_s / seconds, 2) for role, cpu_s in usage.result().cpu_s.items()}
    p50, p99 = np.percentile(latencies or [0], [50, 99]) * 1000
    print(f"{rate:5}/s  ack p50 {p50:.0f} ms, p99 {p99:.0f} ms  cores {sum(cores.values()):.2f} {cores}")


async def compare(rates, seconds):
    inventory = Fleet(scale=1, seed=1).inventory()
    with tempfile.TemporaryDirectory() as folder:
        async with LocalCluster(Path(folder) / "cluster") as cluster:
            await cluster.init(inventory, actuator=None)
            await cluster.start_all()
            services = msgspec.convert(inventory.services, list[Service], from_attributes=True)
            for rate in rates:
                await run(cluster, services, [host.id for host in inventory.hosts], rate, seconds)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rates", type=int, nargs="+", default=[0, 100, 1000], help="changes a second")
    parser.add_argument("--seconds", type=int, default=20)
    options = parser.parse_args()
    asyncio.run(compare(options.rates, options.seconds))
