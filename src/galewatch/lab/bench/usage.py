"""What a local cluster's processes cost: CPU time, memory and disk."""

import asyncio
import contextlib
import statistics
import time
import timeit
from collections import defaultdict, deque

import msgspec
import psutil

from galewatch.lab.bench.local import LocalCluster

SAMPLE_S = 0.5
BUSY_WINDOW_S = 10.0
"""As long as a storm."""
ROLES = ("log", "gate", "replicas", "executor", "gateway")
"""Each of a machine's processes has one of these words on its command line."""


class Usage(msgspec.Struct):
    cpu_s: dict[str, float] = {}
    """User and system time over all machines, by role."""
    peak_rss_bytes: int = 0
    """The most that one machine's processes held at once."""
    disk_bytes: int = 0
    """The largest data folder, at the end."""
    busiest_share: float = 0.0
    """The most of a core that one thread used, over any `BUSY_WINDOW_S`."""
    busiest_role: str = ""
    gauge_s: float | None = None


def gauge() -> float:
    """How fast this host's cores are: up to 0.07 s on ordinary ones, and 0.03 s on fast ones."""
    return statistics.median(timeit.repeat("sum(i*i for i in range(10**6))", number=1, repeat=15))


async def measure(cluster: LocalCluster, start: float, end: float) -> Usage:
    """Sample between two Unix times. A process that is killed keeps what its last sample showed."""
    usage = Usage()
    spent: dict[psutil.Process, float] = {}
    roles: dict[psutil.Process, str] = {}
    threads: dict[int, deque[tuple[float, float]]] = defaultdict(deque)
    window_s = min(BUSY_WINDOW_S, (end - start) / 2)

    def watch_threads(process: psutil.Process, role: str) -> None:
        for thread in process.threads():
            readings, now, total = threads[thread.id], time.monotonic(), thread.user_time + thread.system_time
            readings.append((now, total))
            while now - readings[0][0] >= window_s:
                then, earlier = readings.popleft()
                if (share := (total - earlier) / (now - then)) > usage.busiest_share:
                    usage.busiest_share, usage.busiest_role = share, role

    def sample() -> None:
        for pid in [cluster.pid(name) for name in cluster.running]:
            rss = 0
            with contextlib.suppress(psutil.Error):
                root = psutil.Process(pid)
                for process in [root, *root.children(recursive=True)]:
                    times = process.cpu_times()
                    if process not in roles:
                        roles[process] = "node" if process == root else _role(process)
                    role, total = roles[process], times.user + times.system
                    usage.cpu_s[role] = usage.cpu_s.get(role, 0) + total - spent.get(process, 0)
                    spent[process] = total
                    rss += process.memory_info().rss
                    watch_threads(process, role)
            usage.peak_rss_bytes = max(usage.peak_rss_bytes, rss)

    await asyncio.sleep(start - time.time())
    await asyncio.to_thread(sample)
    usage.cpu_s = {}  # Start-up is not part of the run.
    while (left_s := end - time.time()) > 0:
        await asyncio.sleep(min(SAMPLE_S, left_s))
        await asyncio.to_thread(sample)
    return usage


def disk_bytes(cluster: LocalCluster) -> int:
    """Call this once the machines have stopped."""
    return max(
        sum(path.stat().st_size for path in (cluster.folder / "data" / name).rglob("*") if path.is_file())
        for name in cluster.names
    )


def _role(process: psutil.Process) -> str:
    return next((word for word in process.cmdline() if word in ROLES), "other")
