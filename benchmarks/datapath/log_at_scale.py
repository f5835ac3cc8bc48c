"""Five log processes with TLS, under the writes and reads of a large cluster.

    PYTHONPATH=. python benchmarks/datapath/log_at_scale.py [--scale 100] [--storm] [--seconds 5]

Payloads are random bytes of the sizes in a recorded log, and nothing folds them. Every gateway, worker,
executor, gate and feeder has connections of its own. The leader gets cores to itself.
"""

import argparse
import asyncio
import itertools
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
from galewatch.log import passes
from galewatch.log.client import LogClient
from galewatch.log.entries import FrameBatch, Kind
from galewatch.node.children import _ENVIRONMENT, _ROLE_ENVIRONMENTS
from tests.log.processes import Processes, free_machine
from tests.log.stage import record

# These are at the scale of 1, or for each action.
EVENTS_PER_S, PATCHES_PER_S, GATEWAYS, WORKERS, EXECUTORS = 60_000, 100, 0.5, 2.25, 0.5
ACTIONS_PER_S, STORM_ACTIONS_PER_S, STORM_BURST = 6, 120, 2
REPORT_BYTES, MARK_BYTES, STEP_BYTES = 1200, 1000, 270
EVENT_BYTES, PATCH_BYTES = 6, 250
ROUND_S, QUIET_REPORT_GAP_S, HEAD_GAP_S = 0.04, 0.2, 0.2
ROLES = "gateway", "worker", "executor", "gate", "feeder"
OUTSIDERS = 35
NOISE = random.randbytes(8 << 20)


class Load:
    """One process's share of the clients. The methods that are named for a role play that role."""

    def __init__(self, options, basis, start):
        self.options, self.basis, self.start = options, basis, start
        self.end, self.waits_s, self.read_lags_s = start + options.seconds, [], []
        self.actions_per_s = options.scale * (STORM_ACTIONS_PER_S if options.storm else ACTIONS_PER_S)

    async def run(self, folder, roles):
        clients = [LogClient(LocalMachine.load(folder, machine)) for _, machine in roles]
        for client in clients:
            await client.append(Kind.RECORD, record("join", 0), resend=True)
            await client.barrier()
        async with asyncio.TaskGroup() as self.tasks:
            for (role, _), client in zip(roles, clients, strict=True):
                self.tasks.create_task(getattr(self, role)(client))
        return self.waits_s, self.read_lags_s

    async def beats(self, gap_s):
        due = self.start + random.random() * gap_s
        while due < self.end:
            await asyncio.sleep(due - time.monotonic())
            yield due
            due += gap_s

    async def write(self, client, due, *entry, basis=None):
        try:
            await client.append(*entry, resend=True, basis=basis)
        except Unavailable:
            self.waits_s.append(np.inf)
        else:
            self.waits_s.append(time.monotonic() - due)

    async def gateway(self, client):
        burst = STORM_BURST if self.options.storm else 1  # It makes batches larger, and no more frequent.
        events = EVENTS_PER_S / GATEWAYS * ROUND_S * burst
        frame, patch = NOISE[: int(events * EVENT_BYTES)], record("change", NOISE[:PATCH_BYTES])
        batch_events, gateways = self.options.batch_events * burst, GATEWAYS * self.options.scale
        in_frame = round(events / batch_events)
        count = max(in_frame, round(self.options.producers / gateways))
        producers = [f"{id(client)}-{os.getpid()}-{number}" for number in range(count)]
        turns = ((producer, seq) for seq in itertools.count(1) for producer in producers)
        self.tasks.create_task(self.ask_for_heads(client, HEAD_GAP_S))
        async for due in self.beats(ROUND_S):
            numbered = itertools.islice(turns, in_frame)
            batches = [FrameBatch(batch_events, producer, seq, seq) for producer, seq in numbered]
            self.tasks.create_task(self.write(client, due, Kind.EVENTS, frame, batches, basis=self.basis))
            for _ in range(round(PATCHES_PER_S / GATEWAYS * ROUND_S)):
                self.tasks.create_task(self.write(client, due, Kind.RECORD, patch, basis=self.basis))

    async def worker(self, client):
        gap_s = self.options.report_gap_s or (ROUND_S if self.options.storm else QUIET_REPORT_GAP_S)
        await self.write_often(client, "report", gap_s, REPORT_BYTES / WORKERS / self.options.scale)

    async def executor(self, client):
        gap_s = ROUND_S if self.options.storm else QUIET_REPORT_GAP_S
        self.tasks.create_task(self.ask_for_heads(client, gap_s))
        await self.write_often(client, "steps", gap_s, STEP_BYTES / EXECUTORS / self.options.scale)

    async def write_often(self, client, record_type, gap_s, bytes_an_action):
        payload = record(record_type, NOISE[: int(self.actions_per_s * gap_s * bytes_an_action)])
        async for due in self.beats(gap_s):
            self.tasks.create_task(self.write(client, due, Kind.RECORD, payload))

    async def ask_for_heads(self, client, gap_s):
        async for _ in self.beats(gap_s):
            try:
                await client.barrier()
            except Unavailable:
                self.waits_s.append(np.inf)

    async def gate(self, client):
        mark = msgspec.msgpack.encode(["filler", NOISE[: int(self.actions_per_s * ROUND_S * MARK_BYTES / 5)]])
        self.tasks.create_task(self.feeder(client))
        async for due in self.beats(ROUND_S):
            self.tasks.create_task(self.write(client, due, Kind.MARK, mark))

    async def feeder(self, client):
        index = 0
        while time.monotonic() < self.end:
            if entries := await passes.read_after(client, index):
                index = entries[-1].index
                if time.monotonic() > self.start:
                    self.read_lags_s.append(time.time() - entries[-1].time)


def run(folder, roles, *arguments):
    os.nice(10)  # The members share these cores, and on machines of their own they would not wait for one.
    return uvloop.run(Load(*arguments).run(folder, roles))


def usage(process):
    """Returns its CPU seconds, and those of its main thread."""
    main = next(thread for thread in process.threads() if thread.id == process.pid)
    return sum(process.cpu_times()[:2]), main.user_time + main.system_time


async def main(options, folder):
    os.environ.update(_ENVIRONMENT | _ROLE_ENVIRONMENTS["log"] | {INSTANCE: folder.name})
    own_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, own_cores[options.leader_cores :])
    cluster = Processes(folder, **options.settings)
    outsiders = [free_machine(f"w{number}", number % 5, holds_log=False) for number in range(OUTSIDERS)]
    machines = cluster.cluster.machines + outsiders
    cluster.configure(msgspec.structs.replace(cluster.cluster, tls=True, machines=machines))
    prepare_certificates(folder, cluster.cluster)
    roles = [(role, name) for role in ("gate", "feeder") for name in cluster.names]
    for role, count in ("gateway", GATEWAYS), ("worker", WORKERS), ("executor", EXECUTORS):
        roles += [
            (role, outsiders[number % OUTSIDERS].name) for number in range(round(count * options.scale))
        ]
    roles = [(role, machine) for role, machine in roles if role in options.roles]
    async with cluster:
        leader = await cluster.settled()
        if not options.unjoined:
            await cluster.allow_joining()
        basis = await cluster.basis()
        names = sorted(cluster.names, key=lambda name: name != leader)
        members, start = [psutil.Process(cluster.running[name].pid) for name in names], time.monotonic() + 8
        for thread in members[0].threads():
            os.sched_setaffinity(thread.id, own_cores[: options.leader_cores])
        print(f"the leader is process {members[0].pid}", flush=True)
        with ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn")) as pool:
            shares = [roles[number :: options.processes] for number in range(options.processes)]
            running = [pool.submit(run, folder, share, options, basis, start) for share in shares]
            await asyncio.sleep(start - time.monotonic())
            before = np.array(list(map(usage, members)))
            waits_s, lags_s = map(np.concatenate, zip(*[share.result() for share in running], strict=True))
        after = np.array(list(map(usage, members)))
        cores, main_threads = ((after - before) / options.seconds).round(2).T
        stored = sum(path.stat().st_size for path in cluster.data(leader).glob("0*"))
        p50, p99 = 1000 * np.percentile(waits_s, [50, 99], method="nearest")
        print(
            f"{len(waits_s) / options.seconds:.0f} writes/s, {stored / options.seconds / 1e6:.0f} MB/s, "
            f"{np.isinf(waits_s).sum()} refused, p50 {p50:.0f} ms, p99 {p99:.0f} ms, "
            f"read after {1000 * np.median(lags_s):.0f} ms, cores {cores}, main threads {main_threads}, "
            f"the leader {'stayed' if await cluster.settled() == leader else 'changed'}, "
            f"{max(member.memory_info().rss for member in members) >> 20} MB, load {os.getloadavg()[0]:.0f}"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=100)
    parser.add_argument(
        "--storm", action="store_true", help="twice the events, and 120 actions a second a scale"
    )
    parser.add_argument("--roles", nargs="+", choices=ROLES, default=ROLES, help="play only these")
    parser.add_argument("--unjoined", action="store_true", help="as in the middle of an upgrade")
    parser.add_argument("--batch-events", type=int, default=300, help="as in galewatch bench")
    parser.add_argument("--producers", type=int, default=1000, help="that take turns to send the batches")
    parser.add_argument("--leader-cores", type=int, default=1, help="that no other process runs on")
    parser.add_argument("--report-gap-s", type=float, help="between one worker's reports")
    parser.add_argument("--processes", type=int, default=4, help="that play the roles")
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--settings", type=json.loads, default={}, help="""such as '{"round_s": 0.01}'""")
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(main(parser.parse_args(), Path(scratch)))
