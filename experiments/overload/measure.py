"""Offers a cluster on a few cores a multiple of what it can take, kills its leader, and judges the record.

    PYTHONPATH=src python experiments/overload/measure.py RECORD --cores 28 29 30 31

The fleet's usual load, with its incidents, runs throughout. A flood of healthy `latency_ms` samples comes on
top of it twice: first with a fixed number of requests in flight, to find the capacity, then open-loop.
"""

import argparse
import asyncio
import contextlib
import itertools
import multiprocessing
import os
import re
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
import psutil
from galewatch.bench.load import Load
from galewatch.bench.local import LocalCluster
from galewatch.bench.usage import ROLES
from galewatch.chaos.run import Plan
from galewatch.check.api import Inventory, batch_digest
from galewatch.check.judge import judge
from galewatch.check.observe import Observer
from galewatch.check.record import Answer, Batch, Fault, Record, write_seen
from galewatch.cli.lab.check import conclude
from galewatch.fleet.workload import Workload

from galewatch.client.access import Access
from galewatch.cluster.config import ReasonerSettings

BATCH_EVENTS = 5000
FLOODERS = 4
IN_FLIGHT_EACH = 15
TIMEOUT_S = 10.0
PROBE = (20, 35)
FLOOD_FROM_S = 60
KILL_AFTER_S, DOWN_S, CALM_S = 20, 10, 70


class Flood:
    """One process's share. Each batch is tried once, on the next machine in turn, with no producer."""

    def __init__(self, client: Path, inventory: Inventory, name: str) -> None:
        self._access, self._name = Access.load(client), name
        self._series = [(s.id, host) for s in inventory.services for host in s.hosts][:BATCH_EVENTS]
        self._machines = itertools.cycle(self._access.urls)
        self._rendered = (0, b"", 0)
        self.batches: list[Batch] = []

    async def run(self, start: float, end: float, events_per_s: float | None) -> None:
        await asyncio.sleep(start - time.time())
        async with self._access.session(TIMEOUT_S) as session, asyncio.TaskGroup() as tasks:
            if events_per_s is None:
                for _ in range(IN_FLIGHT_EACH):
                    tasks.create_task(self._keep_posting(session, end))
                return
            for due in np.arange(start, end, BATCH_EVENTS / events_per_s).tolist():
                await asyncio.sleep(due - time.time())
                tasks.create_task(self._post(session, due))

    async def _keep_posting(self, session: aiohttp.ClientSession, end: float) -> None:
        while time.time() < end:
            await self._post(session, time.time())

    async def _post(self, session: aiohttp.ClientSession, due: float) -> None:
        if self._rendered[0] != (ts := int(time.time())):
            body = msgspec.json.Encoder().encode_lines(
                {"ts": ts, "service": service, "host": host, "signal": "latency_ms", "value": 80}
                for service, host in self._series
            )
            self._rendered = (ts, body, batch_digest(body))
        _, body, digest = self._rendered
        machine, invoked, status, stored = next(self._machines), time.time(), 0, {}
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with session.post(f"{self._access.urls[machine]}/v1/events", data=body) as response:
                stored, status = await response.json(), response.status
        answer = Answer(machine, invoked, time.time(), status, stored.get("first", 0), stored.get("count", 0))
        self.batches.append(
            Batch(f"{self._name}-{len(self.batches)}", 1, due, BATCH_EVENTS, digest, [answer])
        )


def flood(client: Path, inventory: Inventory, name: str, *when: float) -> list[Batch]:
    share = Flood(client, inventory, name)
    asyncio.run(share.run(*when))
    return share.batches


@contextlib.contextmanager
def pinned(cores: list[int]) -> Iterator[None]:
    """Processes started in the block stay on these cores."""
    usual = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    yield
    os.sched_setaffinity(0, usual)


def resident_mb(cluster: LocalCluster, name: str) -> float:
    total = 0
    first = psutil.Process(cluster.pid(name))
    for process in [first, *first.children(recursive=True)]:
        with contextlib.suppress(psutil.Error):
            total += process.memory_info().rss
    return total / 1e6


def peaks_mb(cluster: LocalCluster, name: str) -> dict[str, int]:
    return {
        role: int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{child.pid}/status").read_text())[0]) // 1000
        for child in psutil.Process(cluster.pid(name)).children()
        for role in ROLES
        if role in child.cmdline()
    }


async def run(options: argparse.Namespace) -> tuple[float, list[tuple[float, float, int]]]:
    """Returns when the load began, and samples of time, the largest machine's memory and machines ready."""
    duration_s = FLOOD_FROM_S + options.flood_s + CALM_S
    workload = Workload(options.seed, 1.0, duration_s)
    plan = Plan(options.record, options.seed, 1.0, duration_s, 1.0, settles=True, orders=False)
    cluster = LocalCluster(options.record / "machines" / "init")
    inventory = plan.begin(cluster.names, pager=False)
    samples: list[tuple[float, float, int]] = []
    pool = ProcessPoolExecutor(FLOODERS, multiprocessing.get_context("spawn"))

    async def offer(name: str, since: float, until: float, events_per_s: float | None) -> list[Batch]:
        share = events_per_s and events_per_s / FLOODERS
        jobs = [
            pool.submit(flood, cluster.client, inventory, f"{name}-{number}", since, until, share)
            for number in range(FLOODERS)
        ]
        batches = [batch for job in jobs for batch in await asyncio.wrap_future(job)]
        write_seen(options.record, name, batches)
        return batches

    async def overload(start: float) -> None:
        since, until = start + PROBE[0], start + PROBE[1]
        answers = [batch.answers[0] for batch in await offer("probe", since, until, None)]
        extra = sum(answer.count for answer in answers if answer.returned <= until) / (until - since)
        capacity = extra + workload.event_rate
        print(f"capacity {capacity:,.0f} events/s", flush=True)
        since = start + FLOOD_FROM_S
        await offer("flood", since, since + options.flood_s, options.factor * capacity - workload.event_rate)

    async def fail_over(start: float, observer: Observer) -> None:
        await asyncio.sleep(start + FLOOD_FROM_S + KILL_AFTER_S - time.time())
        # An overloaded machine takes seconds to give its status, so go by the latest ones.
        leader = statistics.mode(view.leader for view in observer.statuses.values() if view and view.leader)
        killed = time.time()
        cluster.kill(leader)
        await asyncio.sleep(DOWN_S)
        with pinned(options.cores):
            cluster.start(leader)
        write_seen(options.record, "faults", [Fault("kill", killed, time.time(), [leader])])

    async def watch(start: float, observer: Observer) -> None:
        while time.time() < start + duration_s:
            memory = max(resident_mb(cluster, name) for name in cluster.running)
            ready = sum(view.ready for view in observer.statuses.values() if view)
            samples.append((time.time(), memory, ready))
            await asyncio.sleep(1)
        for name in cluster.running:
            print(f"{name} peak MB: {peaks_mb(cluster, name)}", flush=True)

    async with plan.target() as target, cluster:
        await cluster.init(inventory, target.url, ReasonerSettings(error=0.05, seed=options.seed))
        with pinned(options.cores):
            for name in cluster.names:
                cluster.start(name)
        await cluster.ready()
        async with (
            Load(workload, cluster.client, options.record, processes=2) as load,
            Observer(cluster.client, options.record) as observer,
        ):
            start = time.time() + 1
            await asyncio.gather(
                load.run(start), overload(start), fail_over(start, observer), watch(start, observer)
            )
            pool.shutdown()
            await observer.collect()
    return start, samples


def report(record: Record, start: float, samples: list[tuple[float, float, int]]) -> None:
    verdict = judge(record, workers=6)
    batches = record.all(Batch)
    stored = [(b, min(a.returned for a in b.answers if a.status == 200)) for b in batches if _stored(b)]
    print("from s  offered/s  stored/s  fleet ack max s  decision p99 s  largest machine MB  fewest ready")
    for since in np.arange(start, samples[-1][0] - 1, 5).tolist():

        def within(when: float, since: float = since) -> bool:
            return since <= when < since + 5

        acks = [
            at - b.scheduled for b, at in stored if within(b.scheduled) and b.producer.startswith("fleet")
        ]
        waits = [need.time_to_decision for need in verdict.required if within(need.since)]
        seen = [sample for sample in samples if within(sample[0])]
        print(
            f"{since - start:6.0f} {sum(b.count for b in batches if within(b.scheduled)) / 5:10,.0f}"
            f" {sum(b.count for b, at in stored if within(at)) / 5:9,.0f} {max(acks, default=np.nan):16.2f}"
            f" {np.quantile(waits or [np.nan], 0.99, method='higher'):15.1f}"
            f" {max((s[1] for s in seen), default=np.nan):19.0f} {min((s[2] for s in seen), default=0):13}"
        )
    conclude(verdict, False)


def _stored(batch: Batch) -> bool:
    return any(answer.status == 200 for answer in batch.answers)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--cores", type=int, nargs="+", required=True, help="for all five machines")
    parser.add_argument("--factor", type=float, default=3.0)
    parser.add_argument("--flood-s", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    start, samples = asyncio.run(run(options))
    report(Record.load(options.record), start, samples)


if __name__ == "__main__":
    main()
