"""Five log processes alone: latency and CPU under open-loop load, and the gap when the leader fails.

    PYTHONPATH=src:. python experiments/log_rounds/measure.py --rate 225 --bytes 3000 --failovers 15

Every member is read as its gate would, and a tenth of the writes are routine records. For another length of
round, add --settings '{"round_s": 0.01}'. The readers of 0.7.0 need --linger 0.025.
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

import msgspec
import numpy as np
import psutil
import uvloop

from galewatch.errors import Unavailable
from galewatch.log.entries import Batch, Kind
from galewatch.log.ledger.orders import FORMAT
from tests.log.processes import Processes, Producer

RECORDS_SHARE = 0.1
REPORT = FORMAT + msgspec.msgpack.encode({"type": "report", "votes": bytes(100)})


async def read_along(client, linger_s):
    index = 1
    while True:
        index += len(await client.entries(index, wait_s=1))
        await asyncio.sleep(linger_s)


async def load(cluster, options):
    def cpu_s():
        return np.array([sum(psutil.Process(p.pid).cpu_times()[:2]) for p in cluster.running.values()])

    async def send(*entry):
        sent = time.monotonic()
        try:
            await cluster.client().append(*entry, resend=False)
        except Unavailable as error:
            refusals.append(error)
        else:
            latencies.append(time.monotonic() - sent)

    readers = [
        asyncio.create_task(read_along(cluster.client(name), options.linger)) for name in cluster.names
    ]
    latencies, refusals, rng = [], [], random.Random(1)
    events, record = (Kind.EVENTS, rng.randbytes(options.bytes), [Batch(1)]), (Kind.RECORD, REPORT)
    cpu_before, start = cpu_s(), time.monotonic()
    async with asyncio.TaskGroup() as group:
        due = start
        while (due := due + rng.expovariate(options.rate)) < start + options.seconds:
            if due > time.monotonic():
                await asyncio.sleep(due - time.monotonic())
            group.create_task(send(*(record if rng.random() < RECORDS_SHARE else events)))
    elapsed_s = time.monotonic() - start
    p50, p99 = np.percentile(latencies, [50, 99]) * 1000
    print(f"{len(latencies) / elapsed_s:.0f} entries/s, p50 {p50:.1f} ms, p99 {p99:.1f} ms, ", end="")
    print(f"{len(refusals)} refused, ", end="")
    cores = np.sort(cpu_s() - cpu_before)[::-1] / elapsed_s
    print(f"{cores.sum():.3f} cores {cores.round(3)}, host load {os.getloadavg()[0]:.0f}")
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
    parser.add_argument("--linger", type=float, default=0)
    parser.add_argument("--failovers", type=int, default=0)
    parser.add_argument("--settings", type=json.loads, default={})
    uvloop.run(main(parser.parse_args()))
