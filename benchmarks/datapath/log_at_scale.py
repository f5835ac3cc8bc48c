"""Five log processes with TLS, under a storm's writes. Each is read as its gate would read it.

    PYTHONPATH=. python benchmarks/datapath/log_at_scale.py [--scale 10] [--seconds 10]

Frames are random bytes of a real frame's size, and nothing folds them. Each writer stands for a gateway.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import random
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop

from galewatch.cluster.config import INSTANCE, LocalMachine
from galewatch.cluster.folder import prepare_certificates
from galewatch.errors import Unavailable
from galewatch.log.client import LogClient
from galewatch.log.entries import FrameBatch, Kind
from galewatch.log.ledger.basis import Basis
from galewatch.log.ledger.orders import FORMAT
from galewatch.node.children import _ENVIRONMENT, _ROLE_ENVIRONMENTS
from tests.log.processes import Processes

FRAMES_PER_S, PATCHES_PER_S = 200, 123
"""At the scale of 1."""
FRAME_EVENTS, EVENT_BYTES, WRITERS = 3000, 6, 10
DEPARTURE_S = 0.012
"""A gateway of a large cluster sends what it has gathered at most this often."""
PATCH = FORMAT + msgspec.msgpack.encode({"type": "change", "patch": bytes(250)})


async def write(client, start, options):
    async def send(due, *entry):
        try:
            await client.append(*entry, resend=True, basis=basis)
        except Unavailable:
            waits_s.append(np.inf)
        else:
            waits_s.append(time.monotonic() - due)

    waits_s, rng, seq, due = [], random.Random(), 0, start
    frame, per_s = rng.randbytes(FRAME_EVENTS * EVENT_BYTES), FRAMES_PER_S + PATCHES_PER_S
    await client.connect()
    head = await client.barrier()
    basis = Basis(head.latest.generation, head.index)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(check(client, start, options))
        while (due := due + rng.expovariate(options.scale * per_s / WRITERS)) < start + options.seconds:
            if due > time.monotonic():
                await asyncio.sleep(max(due - time.monotonic(), DEPARTURE_S))
            if rng.random() < PATCHES_PER_S / per_s:
                tasks.create_task(send(due, Kind.RECORD, PATCH))
            else:
                batch = FrameBatch(FRAME_EVENTS, str(os.getpid()), seq := seq + 1, seq)
                tasks.create_task(send(due, Kind.EVENTS, frame, [batch]))
    return waits_s


async def check(client, start, options):
    """As an executor does before each of a storm's actions."""
    await asyncio.sleep(start - time.monotonic())
    while time.monotonic() < start + options.seconds:
        await client.barrier()


async def read(client, start, options):
    index = 1
    while time.monotonic() < start + options.seconds:
        index += len(await client.entries(index, wait_s=0.1))
    return []


def run(job, folder, name, start, options):
    return uvloop.run(job(LogClient(LocalMachine.load(folder, name)), start, options))


async def main(options, folder):
    os.environ.update(_ENVIRONMENT | _ROLE_ENVIRONMENTS["log"] | {INSTANCE: folder.name})
    cluster = Processes(folder, **options.settings)
    cluster.configure(msgspec.structs.replace(cluster.cluster, tls=True))
    prepare_certificates(folder, cluster.cluster)
    jobs = [(write, "outside")] * WRITERS + [(read, name) for name in cluster.names]
    async with cluster:
        leader = await cluster.settled()
        print(f"the leader is process {cluster.running[leader].pid}", flush=True)
        members, start = [psutil.Process(one.pid) for one in cluster.running.values()], time.monotonic() + 4
        before = np.array([sum(member.cpu_times()[:2]) for member in members])
        with ProcessPoolExecutor(len(jobs), multiprocessing.get_context("spawn")) as pool:
            running = [pool.submit(run, job, folder, name, start, options) for job, name in jobs]
            waits_s = np.concatenate([one.result() for one in running])
        cores = np.sort([sum(member.cpu_times()[:2]) for member in members] - before)[::-1] / options.seconds
        p50, p99 = 1000 * np.percentile(waits_s, [50, 99], method="nearest")
        print(
            f"{len(waits_s) / options.seconds:.0f} writes/s, {np.isinf(waits_s).sum()} refused, "
            f"p50 {p50:.0f} ms, p99 {p99:.0f} ms, cores {cores.round(2)}, "
            f"{max(member.memory_info().rss for member in members) >> 20} MB, load {os.getloadavg()[0]:.0f}"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--settings", type=json.loads, default={}, help="""such as '{"round_s": 0.01}'""")
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(main(parser.parse_args(), Path(scratch)))
