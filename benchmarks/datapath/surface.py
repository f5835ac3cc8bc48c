"""Times everything but the main job, on a local cluster of five machines, and checks the answers.

    taskset -c 0-15 python benchmarks/datapath/surface.py [CASE ...] [--scale 1]

Each case prints a line of `name=value` pairs. `cores` is the CPU that all the cluster's processes used.
"""

import argparse
import asyncio
import contextlib
import os
import random
import secrets
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import msgspec
import numpy as np
import uvloop
from traffic import Traffic, check, follow, send

from galewatch.client import Client
from galewatch_lab.bench.local import LocalCluster, not_ready
from galewatch_lab.bench.usage import measure
from galewatch_lab.fleet.inventory import Fleet

PROCESSES = 4
LEAD_IN_S = 2.0
FOLLOWERS = 200
DECISIONS_PER_S = 20

TRAFFIC = {
    "lone": Traffic(producers=1, batch=1),
    "singles": Traffic(producers=400, batch=1),
    "producers": Traffic(producers=5000, batch=12, every_s=1.0),
    "plain": Traffic(producers=20, batch=2000),
    "text": Traffic(producers=20, batch=2000, worded=True),
    "hot": Traffic(producers=20, batch=2000, hot=(0, 0.015)),
    "hot-failing": Traffic(producers=20, batch=2000, hot=(0.06, 0.6)),
    "hot-flapping": Traffic(producers=20, batch=2000, hot=(0, 0.1)),
}
CASES = ["help", "idle", *TRAFFIC, "read", "followers", "restart"]
"""`archived` runs only if named, since it gives the cluster an archive, which changes the other cases."""


class Surface:
    def __init__(
        self, cluster: LocalCluster, client: Client, fleet: Fleet, seconds: float, pool: ProcessPoolExecutor
    ) -> None:
        self._pool = pool
        self._cluster, self._client, self._fleet, self._seconds = cluster, client, fleet, seconds

    async def help(self) -> None:
        def timed(*arguments: object) -> float:
            began = time.perf_counter()
            subprocess.run([sys.executable, "-m", "galewatch", *arguments], check=True, capture_output=True)
            return time.perf_counter() - began

        _say(
            "help",
            help_s=statistics.median(timed("--help") for _ in range(3)),
            status_s=statistics.median(timed("status", "-c", self._cluster.folder) for _ in range(3)),
        )

    async def idle(self) -> None:
        usage = await measure(self._cluster, time.time() + 1, time.time() + 1 + self._seconds)
        by_role = {role: spent / self._seconds for role, spent in usage.cpu_s.items() if role != "node"}
        _say("idle", cores=sum(by_role.values()), **by_role, rss_mb=usage.peak_rss_bytes >> 20)

    async def load(self, name: str, quietly: bool = False) -> None:
        traffic, start, loop = TRAFFIC[name], time.time() + LEAD_IN_S, asyncio.get_running_loop()
        shares = [range(n, traffic.producers, PROCESSES) for n in range(min(PROCESSES, traffic.producers))]
        job, disk_before = (self._cluster.client, self._fleet, traffic), self._log_bytes()
        usage, *sent = await asyncio.gather(
            measure(self._cluster, start, start + self._seconds),
            *(loop.run_in_executor(self._pool, send, *job, mine, start, self._seconds) for mine in shares),
        )
        behind = len(await not_ready(self._cluster.client, self._cluster.names))
        _, _, counts, due, acknowledged = np.concatenate([part.acks for part in sent]).T
        events = counts[acknowledged <= start + self._seconds].sum()
        figures = {
            "per_s": int(events / self._seconds),
            "p99_ms": 1000 * np.quantile(acknowledged - due, 0.99),
            "cpu_s_per_m": sum(usage.cpu_s.values()) / events * 1e6,
            "gateway": usage.cpu_s["gateway"] / events * 1e6,
            "bytes": (self._log_bytes() - disk_before) / counts.sum(),
            "behind": behind,
        }
        if not quietly:
            _say(name, **figures)
        await self._cluster.ready()
        await check(self._client, traffic, sent)

    async def read(self) -> None:
        """Needs a case before it to have filled the log."""
        head = (await self._client.call("GET", "/v1/head"))["position"]
        await self._time_reads("read tail", lambda limit: head - limit + 1)
        await self._time_reads("read far", lambda _: random.randint(1, head // 2))
        await self._time_reads("read cold", lambda _: random.randint(1, head // 2), cold=True)

    async def archived(self) -> None:
        """Sends text until every machine has moved a segment to the archive, then reads that one."""
        logs = [self._cluster.folder / "data" / name / "log" for name in self._cluster.names]
        async with asyncio.timeout(600):
            while not all(markers := [min(log.glob("*.archived"), default=None) for log in logs]):
                await self.load("text", quietly=True)
        first, last = map(int, markers[0].stem.split("-")[2:])
        await self._time_reads("read archived", lambda n: random.randint(first, last - n), cold=True)

    async def _time_reads(self, case: str, choose: Callable[[int], int], cold: bool = False) -> None:
        figures = {}
        for limit, tries in (1, 50), (1000, 30), (100_000, 5):
            times = []
            for _ in range(tries):
                if cold:
                    self._uncache_segments()
                first, began = choose(limit), time.perf_counter()
                page = await self._client.request(
                    "GET", "/v1/log", query={"from": first, "limit": limit}, expect_s=10
                )
                times.append(time.perf_counter() - began)
                positions = [entry["position"] for entry in msgspec.json.Decoder().decode_lines(page)]
                assert positions == list(range(first, first + limit))
            figures[f"{limit}_ms"] = 1000 * statistics.median(times)
        _say(case, **figures)

    def _uncache_segments(self) -> None:
        """Drops them from this kernel's page cache. A virtual machine's host may still have them."""
        for path in self._cluster.folder.parent.rglob("*.segment"):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    async def followers(self) -> None:
        """From sending an operator's action until each follower has its decision."""
        after = len(await self._client.decisions(limit=100_000))
        hosts = random.choices(self._fleet.hosts, k=int(self._seconds * DECISIONS_PER_S))
        start, asked = time.time() + LEAD_IN_S, {}

        async def act(number: int, host: int) -> None:
            await asyncio.sleep(start + number / DECISIONS_PER_S - time.time())
            began = time.time()
            asked[(await self._client.act("undrain_host", self._fleet.names[host]))["number"]] = began

        job, loop = (self._cluster.client, FOLLOWERS // PROCESSES, after), asyncio.get_running_loop()
        usage, _, *parts = await asyncio.gather(
            measure(self._cluster, start, start + self._seconds),
            asyncio.gather(*(act(*each) for each in enumerate(hosts))),
            *(
                loop.run_in_executor(self._pool, follow, *job, start + self._seconds + 1)
                for _ in range(PROCESSES)
            ),
        )
        views = [view for part in parts for view in part]
        wanted, delays = await self._client.decisions(after, max(asked) - after), []
        for view in views:
            assert [decision for decision, _ in view[: len(wanted)]] == wanted, "a follower's history differs"
            delays += [at - asked[d["number"]] for d, at in view if d["number"] in asked]
        p50_ms, p99_ms = 1000 * np.quantile(delays, [0.5, 0.99])
        _say("followers", p50_ms=p50_ms, p99_ms=p99_ms, cores=sum(usage.cpu_s.values()) / self._seconds)

    async def restart(self) -> None:
        head = (await self._client.call("GET", "/v1/head"))["position"]
        for name in self._cluster.names:
            self._cluster.kill(name)
        began = time.time()
        await self._cluster.start_all()
        _say("restart", ready_s=time.time() - began, positions=head)
        assert (await self._client.call("GET", "/v1/head"))["position"] >= head

    def _log_bytes(self) -> int:
        return sum(path.stat().st_size for path in (self._cluster.folder / "data/n1/log").rglob("*"))


def _say(case: str, **figures: float) -> None:
    pairs = (
        f"{name}={value if isinstance(value, int) else round(value, 2)}" for name, value in figures.items()
    )
    print(case, *pairs, flush=True)


async def main(options: argparse.Namespace, folder: Path, pool: ProcessPoolExecutor) -> None:
    fleet = Fleet(options.scale, options.seed)
    inventory, archive = fleet.inventory(), folder / "archive"
    archive.mkdir()
    async with LocalCluster(folder / "cluster") as cluster:
        began = time.time()
        await cluster.init(inventory, None, extra=[f"--archive={archive}"] * ("archived" in options.cases))
        started = time.time()
        await cluster.start_all()
        ready_s = time.time() - started
        _say(
            "start", seed=options.seed, services=len(fleet.services), init_s=started - began, ready_s=ready_s
        )
        async with Client(cluster.client) as client:
            surface = Surface(cluster, client, fleet, options.seconds, pool)
            for case in options.cases:
                await (surface.load(case) if case in TRAFFIC else getattr(surface, case)())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "cases", nargs="*", default=CASES, metavar="CASE", help=", ".join([*CASES, "archived"])
    )
    parser.add_argument("--scale", type=float, default=1, help="1 is 40,000 services")
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    with (
        tempfile.TemporaryDirectory(dir=".") as scratch,
        ProcessPoolExecutor(PROCESSES, get_context("spawn")) as workers,
    ):
        uvloop.run(main(parser.parse_args(), Path(scratch).resolve(), workers))
