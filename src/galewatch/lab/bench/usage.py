"""What a local cluster's processes cost: CPU time, memory and disk."""

import asyncio
import contextlib
import os
import statistics
import time
import timeit
from collections import Counter, defaultdict, deque

import msgspec
import psutil

from galewatch.lab.bench.local import LocalCluster

SAMPLE_S = 0.5
BUSY_WINDOW_S = 10.0
"""As long as a storm."""
ROLES = ("log", "gate", "replicas", "executor", "gateway")
"""Each of a machine's processes has one of these words on its command line."""
_CHILD = "galewatch.node"
"""The module that a machine's processes run. Its first argument is their role."""


class Peak(msgspec.Struct):
    """The most that one kind of process used. CPU time is taken over any `BUSY_WINDOW_S`."""

    processes: int = 0
    cores: float = 0.0
    """Of all those processes together."""
    thread_share: float = 0.0
    """The share of a core that one thread used."""
    rss_bytes: int = 0
    """Of one process."""


class Usage(msgspec.Struct):
    cpu_s: dict[str, float] = {}
    """User and system time over all machines, by role."""
    peak_rss_bytes: int = 0
    """The most that one machine's processes held at once."""
    disk_bytes: int = 0
    """The largest data folder, at the end."""
    peaks: dict[str, Peak] = {}
    """By role."""
    gauge_s: float | None = None
    load_average: float | None = None
    """The host's highest, over a minute."""


def gauge() -> float:
    """How fast this host's cores are: up to 0.07 s on ordinary ones, and 0.03 s on fast ones."""
    return statistics.median(timeit.repeat("sum(i*i for i in range(10**6))", number=1, repeat=15))


class _Rate:
    """How fast a growing total rose over the latest window."""

    def __init__(self, window_s: float) -> None:
        self._window_s = window_s
        self._readings: deque[tuple[float, float]] = deque()

    def read(self, total: float) -> float:
        """Returns 0 unless a window ends here."""
        now, rate = time.monotonic(), 0.0
        self._readings.append((now, total))
        while now - self._readings[0][0] >= self._window_s:
            then, earlier = self._readings.popleft()
            rate = (total - earlier) / (now - then)
        return rate


class _Meter:
    """Samples the processes of some machines. One that is killed keeps what its last sample showed."""

    def __init__(self, window_s: float) -> None:
        self.usage = Usage()
        self._spent: dict[psutil.Process, float] = {}
        self._roles: dict[psutil.Process, str] = {}
        self._rates: dict[int | str, _Rate] = defaultdict(lambda: _Rate(window_s))
        """By thread, and by role."""
        self._is_first = True
        """The first sample counts no CPU time, since start-up is not part of the run."""

    def sample(self, machines: list[int]) -> None:
        usage, counts = self.usage, Counter[str]()
        for pid in machines:
            rss = 0
            for process in _family(pid):
                with contextlib.suppress(psutil.Error):
                    if process not in self._roles:
                        self._roles[process] = "node" if process.pid == pid else role_of(process)
                    rss += self._sample(process, self._roles[process])
                    counts[self._roles[process]] += 1
            usage.peak_rss_bytes = max(usage.peak_rss_bytes, rss)
        for role, count in counts.items():
            peak = usage.peaks[role]
            peak.processes = max(peak.processes, count)
            peak.cores = max(peak.cores, self._rates[role].read(usage.cpu_s[role]))
        usage.load_average = max(usage.load_average or 0, os.getloadavg()[0])
        self._is_first = False

    def _sample(self, process: psutil.Process, role: str) -> int:
        """Returns the bytes that it holds."""
        times, threads, rss = process.cpu_times(), process.threads(), process.memory_info().rss
        total, peak = times.user + times.system, self.usage.peaks.setdefault(role, Peak())
        since_last = 0 if self._is_first else total - self._spent.get(process, 0)
        self.usage.cpu_s[role] = self.usage.cpu_s.get(role, 0) + since_last
        self._spent[process] = total
        peak.rss_bytes = max(peak.rss_bytes, rss)
        for thread in threads:
            share = self._rates[thread.id].read(thread.user_time + thread.system_time)
            peak.thread_share = max(peak.thread_share, share)
        return rss


async def measure(cluster: LocalCluster, start: float, end: float) -> Usage:
    """Sample between two Unix times."""
    meter = _Meter(min(BUSY_WINDOW_S, (end - start) / 2))
    await asyncio.sleep(start - time.time())
    while True:
        await asyncio.to_thread(meter.sample, [cluster.pid(name) for name in cluster.running])
        if (left_s := end - time.time()) <= 0:
            return meter.usage
        await asyncio.sleep(min(SAMPLE_S, left_s))


def disk_bytes(cluster: LocalCluster) -> int:
    """Call this once the machines have stopped."""
    return max(
        sum(path.stat().st_size for path in (cluster.folder / "data" / name).rglob("*") if path.is_file())
        for name in cluster.names
    )


def role_of(process: psutil.Process) -> str:
    words = process.cmdline()
    return words[words.index(_CHILD) + 1] if _CHILD in words else "other"


def _family(pid: int) -> list[psutil.Process]:
    with contextlib.suppress(psutil.Error):
        root = psutil.Process(pid)
        return [root, *root.children(recursive=True)]
    return []
