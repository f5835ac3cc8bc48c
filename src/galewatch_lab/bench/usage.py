"""What a cluster's processes cost: CPU time, memory and disk."""

import asyncio
import contextlib
import os
import statistics
import time
import timeit
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

import msgspec
import psutil

from galewatch_lab.bench.local import LocalCluster

SAMPLE_S = 0.5
TIMER_S = 0.02
BUSY_WINDOW_S = 10.0
"""As long as a storm."""
ROLES = ("log", "gate", "replicas", "executor", "gateway")
"""Each of a machine's processes has one of these words on its command line."""
_CHILD = "galewatch.node"
"""The module that a machine's processes run. Its first argument is their role."""

Processes = Callable[[], Iterator[tuple[str, str, psutil.Process]]]
"""Lists those to be measured, each with its machine's name and its role."""


class Peak(msgspec.Struct):
    """The most that one kind of process used. CPU time is taken over any `BUSY_WINDOW_S`."""

    processes: int = 0
    cores: float = 0.0
    """Of all those processes together."""
    thread_share: float = 0.0
    """The share of a core that one thread used."""
    rss_bytes: int = 0
    """Of one process."""
    waiting_share: float = 0.0
    """The share of time in which one process's main thread had work, and no core."""


class Usage(msgspec.Struct):
    cpu_s: dict[str, float] = {}
    """User and system time over all machines, by role."""
    rss_bytes: dict[str, int] = {}
    """The most that each machine's processes held at once."""
    disk_bytes: int | None = None
    """The largest data folder, at the end."""
    peaks: dict[str, Peak] = {}
    """By role."""
    gauge_s: float | None = None
    load_average: float = 0.0
    """The host's highest, over a minute."""

    @property
    def peak_rss_bytes(self) -> int:
        return max(self.rss_bytes.values(), default=0)


def combined(parts: Sequence[Usage]) -> Usage:
    """Of machines that were measured apart. It has the worst gauge and load average."""
    whole = Usage(
        gauge_s=max((part.gauge_s for part in parts if part.gauge_s), default=None),
        load_average=max(part.load_average for part in parts),
    )
    for part in parts:
        whole.rss_bytes |= part.rss_bytes
        for role, peak in part.peaks.items():
            whole.cpu_s[role] = whole.cpu_s.get(role, 0) + part.cpu_s[role]
            rest = whole.peaks.get(role, Peak())
            whole.peaks[role] = Peak(
                rest.processes + peak.processes,
                rest.cores + peak.cores,
                max(rest.thread_share, peak.thread_share),
                max(rest.rss_bytes, peak.rss_bytes),
                max(rest.waiting_share, peak.waiting_share),
            )
    return whole


def gauge() -> float:
    """How fast this host's cores are: up to 0.07 s on ordinary ones, and 0.03 s on fast ones."""
    return statistics.median(timeit.repeat("sum(i*i for i in range(10**6))", number=1, repeat=15))


async def timer_delays(start: float, end: float) -> list[float]:
    """How late a timer rings between two Unix times: the control for a claim that something else was late."""
    await asyncio.sleep(start - time.time())
    delays_s = []
    while (due := time.time() + TIMER_S) < end:
        await asyncio.sleep(TIMER_S)
        delays_s.append(round(max(0, time.time() - due), 4))
    return delays_s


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
    """Samples processes. One that is killed keeps what its last sample showed."""

    def __init__(self, processes: Processes, window_s: float) -> None:
        self.usage = Usage()
        self._processes = processes
        self._spent: dict[psutil.Process, float] = {}
        self._rates: dict[int | str | psutil.Process, _Rate] = defaultdict(lambda: _Rate(window_s))
        """CPU time by thread and by role, and waiting by process."""
        self._is_first = True
        """The first sample counts no CPU time, since start-up is not part of the run."""

    def sample(self) -> None:
        usage, counts, rss = self.usage, Counter[str](), Counter[str]()
        for machine, role, process in self._processes():
            with contextlib.suppress(psutil.Error):
                rss[machine] += self._sample(process, role)
                counts[role] += 1
        usage.rss_bytes = dict(Counter(usage.rss_bytes) | rss)
        for role, count in counts.items():
            peak = usage.peaks[role]
            peak.processes = max(peak.processes, count)
            peak.cores = max(peak.cores, self._rates[role].read(usage.cpu_s[role]))
        usage.load_average = max(usage.load_average, os.getloadavg()[0])
        self._is_first = False

    def _sample(self, process: psutil.Process, role: str) -> int:
        """Returns the bytes that it holds."""
        times, threads, rss = process.cpu_times(), process.threads(), process.memory_info().rss
        total, peak = times.user + times.system, self.usage.peaks.setdefault(role, Peak())
        since_last = 0 if self._is_first else total - self._spent.get(process, 0)
        self.usage.cpu_s[role] = self.usage.cpu_s.get(role, 0) + since_last
        self._spent[process] = total
        peak.rss_bytes = max(peak.rss_bytes, rss)
        peak.waiting_share = max(peak.waiting_share, self._rates[process].read(_waited_s(process)))
        for thread in threads:
            share = self._rates[thread.id].read(thread.user_time + thread.system_time)
            peak.thread_share = max(peak.thread_share, share)
        return rss


def _waited_s(process: psutil.Process) -> float:
    """Only Linux tells."""
    with contextlib.suppress(OSError):
        return int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1]) / 1e9
    return 0.0


async def measure_processes(processes: Processes, start: float, end: float) -> Usage:
    """Sample between two Unix times."""
    meter = _Meter(processes, min(BUSY_WINDOW_S, (end - start) / 2))
    await asyncio.sleep(start - time.time())
    while True:
        await asyncio.to_thread(meter.sample)
        if (left_s := end - time.time()) <= 0:
            return meter.usage
        await asyncio.sleep(min(SAMPLE_S, left_s))


async def measure(cluster: LocalCluster, start: float, end: float) -> Usage:
    return await measure_processes(
        lambda: of_machines({name: cluster.pid(name) for name in cluster.running}), start, end
    )


def of_machines(pids: Mapping[str, int]) -> Iterator[tuple[str, str, psutil.Process]]:
    """Each machine's first process, and all that descend from it. The host's processes are listed once."""
    children: dict[int, list[psutil.Process]] = defaultdict(list)
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            children[process.ppid()].append(process)
    for machine, pid in pids.items():
        family: list[psutil.Process] = []
        with contextlib.suppress(psutil.Error):
            family.append(psutil.Process(pid))
        for process in family:
            family += children[process.pid]
            with contextlib.suppress(psutil.Error):
                yield machine, "node" if process.pid == pid else role_of(process), process


def disk_bytes(cluster: LocalCluster) -> int:
    """Call this once the machines have stopped."""
    return max(
        sum(path.stat().st_size for path in (cluster.folder / "data" / name).rglob("*") if path.is_file())
        for name in cluster.names
    )


def role_of(process: psutil.Process) -> str:
    if not (words := process.cmdline()):  # It is exiting.
        raise psutil.NoSuchProcess(process.pid)
    return words[words.index(_CHILD) + 1] if _CHILD in words else "other"
