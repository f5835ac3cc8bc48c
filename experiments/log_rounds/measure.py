"""Five log processes alone: latency and CPU under open-loop load, and the gap when the leader fails.

    PYTHONPATH=src:. python experiments/log_rounds/measure.py --rate 225 --bytes 3000 --failovers 15

Every member is read 40 times a second, as its gate would. To run without either way of saving rounds, add
--settings '{"round_gap_s": 0, "unhurried_s": 0}'.
"""

import argparse
import asyncio
import json
import os
import random
import signal
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

from galewatch.errors import Unavailable
from galewatch.log.entries import Batch, Kind
from tests.log.processes import Processes, Producer

RECORDS_PER_S = 25


async def read_along(client):
    index = 1
    while True:
        index += len(await client.entries(index, wait_s=1))
        await asyncio.sleep(0.025)


async def load(cluster, options):
    def cpu_s():
        return sum(sum(psutil.Process(p.pid).cpu_times()[:2]) for p in cluster.running.values())

    async def send(*entry):
        sent = time.monotonic()
        try:
            await cluster.client().append(*entry, resend=False)
        except Unavailable as error:
            refusals.append(error)
        else:
            latencies.append(time.monotonic() - sent)

    readers = [asyncio.create_task(read_along(cluster.client(name))) for name in cluster.names]
    latencies, refusals, rng = [], [], random.Random(1)
    events, record = (Kind.EVENTS, rng.randbytes(options.bytes), [Batch(1)]), (Kind.RECORD, bytes(100))
    cpu_before, start = cpu_s(), time.monotonic()
    async with asyncio.TaskGroup() as group:
        due = start
        while (due := due + rng.expovariate(options.rate)) < start + options.seconds:
            if due > time.monotonic():
                await asyncio.sleep(due - time.monotonic())
            group.create_task(send(*(record if rng.random() < RECORDS_PER_S / options.rate else events)))
    elapsed_s = time.monotonic() - start
    p50, p99 = np.percentile(latencies, [50, 99]) * 1000
    print(f"{len(latencies) / elapsed_s:.0f} entries/s, p50 {p50:.1f} ms, p99 {p99:.1f} ms, ", end="")
    print(f"{len(refusals)} refused, ", end="")
    print(f"{(cpu_s() - cpu_before) / elapsed_s:.2f} cores, host load {os.getloadavg()[0]:.0f}")
    for reader in readers:
        reader.cancel()


async def fail_over(cluster, rounds):
    producer = Producer(cluster.client(), "p")
    for how in (signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM) if rounds else ():
        gaps = []
        for _ in range(rounds):
            leader = await cluster.settled()
            await producer.send(20)
            cluster.running[leader].send_signal(how)
            marks = [time.monotonic()]
            for _ in range(20):
                await producer.send(1)
                marks.append(time.monotonic())
            gaps.append(max(np.diff(marks)))
            cluster.stop(leader)
            cluster.start(leader)
        print(f"{how.name}: gap median {np.median(gaps):.2f} s, worst {max(gaps):.2f} s, of {rounds}")


async def main(options):
    with tempfile.TemporaryDirectory() as folder:
        async with Processes(Path(folder), **options.settings) as cluster:
            await cluster.settled()
            await load(cluster, options)
            await fail_over(cluster, options.failovers)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=225)
    parser.add_argument("--bytes", type=int, default=3000)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--failovers", type=int, default=0)
    parser.add_argument("--settings", type=json.loads, default={})
    uvloop.run(main(parser.parse_args()))
