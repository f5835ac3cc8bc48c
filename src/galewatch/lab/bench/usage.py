"""What a local cluster's processes cost: CPU time, memory and disk."""

import asyncio
import contextlib
import time

import msgspec
import psutil

from galewatch.lab.bench.local import LocalCluster

SAMPLE_S = 0.5
ROLES = ("log", "gate", "replicas", "executor", "gateway")
"""Each of a machine's processes has one of these words on its command line."""


class Usage(msgspec.Struct):
    cpu_s: dict[str, float] = {}
    """User and system time over all machines, by role."""
    peak_rss_bytes: int = 0
    """The most that one machine's processes held at once."""
    disk_bytes: int = 0
    """The largest data folder, at the end."""


async def measure(cluster: LocalCluster, start: float, end: float) -> Usage:
    """Sample between two Unix times. A process that is killed keeps what its last sample showed."""
    usage = Usage()
    spent: dict[psutil.Process, float] = {}
    roles: dict[psutil.Process, str] = {}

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
