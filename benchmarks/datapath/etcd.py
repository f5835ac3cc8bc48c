"""Five etcd members on loopback, with 500 events packed in each value, driven over gRPC.

etcd keeps its defaults, so it syncs every write. Only its space quota is raised. Clients talk to the leader
directly, which is its quickest way.
"""

import asyncio
import contextlib
import itertools
import random
import signal
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from multiprocessing import get_context
from pathlib import Path

import grpc
import numpy as np
import psutil
import uvloop

from galewatch_lab.bench.ports import free_ports
from galewatch_lab.fleet.feed import Feed
from galewatch_lab.fleet.script import Script
from galewatch_lab.fleet.workload import Workload

MEMBERS = 5
EVENTS_PER_VALUE = 500
PATIENCE_S = 0.2
"""When the leader is struck, a silent member is left after this long, as Galewatch's benchmark does."""


@dataclass(frozen=True)
class Puts:
    """The scheduled and the acknowledged time of each put, and what the servers spent."""

    scheduled: np.ndarray
    acknowledged: np.ndarray
    seconds: float
    cpu_s: float
    disk_bytes: int

    @property
    def events(self) -> int:
        return len(self.acknowledged) * EVENTS_PER_VALUE

    def ack_ms(self, quantile: float) -> float:
        return 1000 * float(np.quantile(self.acknowledged - self.scheduled, quantile))

    @property
    def gap_s(self) -> float:
        return float(np.diff(np.sort(self.acknowledged)).max())


def measure(
    program: str,
    folder: Path,
    seconds: float,
    *,
    processes: int,
    in_flight: int,
    events_per_s: float | None = None,
    strike: signal.Signals | None = None,
) -> Puts:
    """Flat out unless a rate is given. `strike` is sent to the leader a third of the way in."""
    with (
        _members(program, folder) as members,
        ProcessPoolExecutor(processes, get_context("spawn")) as pool,
    ):
        leader = _leader(list(members))
        ports = [leader, *(port for port in members if strike and port != leader)]
        writers = processes * in_flight
        every_s = writers * EVENTS_PER_VALUE / events_per_s if events_per_s else 0
        start = time.time() + 4
        jobs = [
            pool.submit(_drive, ports, range(n, writers, processes), writers, every_s, start, seconds)
            for n in range(processes)
        ]
        time.sleep(start - time.time())
        before = _cpu_s(members)
        if strike:
            time.sleep(seconds / 3)
            members[leader].send_signal(strike)
        time.sleep(start + seconds - time.time())
        cpu_s = _cpu_s(members) - before
        scheduled, acknowledged = np.concatenate([job.result() for job in jobs]).T
        disk_bytes = sum(path.stat().st_size for path in (folder / f"m{ports[-1]}").rglob("*"))
    in_time = acknowledged <= start + seconds
    return Puts(scheduled[in_time], acknowledged[in_time], seconds, cpu_s, disk_bytes)


@contextlib.contextmanager
def _members(program: str, folder: Path) -> Iterator[dict[int, psutil.Popen]]:
    first = free_ports(2 * MEMBERS)
    ports = range(first, first + 2 * MEMBERS, 2)
    cluster = ",".join(f"m{port}=http://127.0.0.1:{port + 1}" for port in ports)
    members = {}
    try:
        for port in ports:
            client, peer = f"http://127.0.0.1:{port}", f"http://127.0.0.1:{port + 1}"
            options = {
                "name": f"m{port}",
                "data-dir": folder / f"m{port}",
                "listen-client-urls": client,
                "advertise-client-urls": client,
                "listen-peer-urls": peer,
                "initial-advertise-peer-urls": peer,
                "initial-cluster": cluster,
                "quota-backend-bytes": 16 << 30,
            }
            command = [program, *(f"--{name}={value}" for name, value in options.items())]
            members[port] = psutil.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        yield members
    finally:
        for member in members.values():
            member.kill()
            member.wait()


def _leader(ports: list[int]) -> int:
    for port in itertools.islice(itertools.cycle(ports), 600):
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as page:
            if b"\netcd_server_is_leader 1" in page.read():
                return port
        time.sleep(0.05)
    raise RuntimeError("etcd elected no leader in 30 s")


def _cpu_s(members: dict[int, psutil.Popen]) -> float:
    return sum(sum(member.cpu_times()[:2]) for member in members.values())


def _drive(ports: list[int], mine: range, writers: int, every_s: float, start: float, seconds: float) -> list:
    script = Script(Workload(mine.start, scale=0.05, duration_s=10))
    feed = Feed(script, np.ones(len(script.fleet.names), np.bool_), 0)
    rows, endings, beats = feed.take(10)
    lines = feed.render(rows, endings, start + beats).splitlines(keepends=True)
    cuts = range(0, len(lines) - EVENTS_PER_VALUE, EVENTS_PER_VALUE)
    values = [b"".join(lines[cut : cut + EVENTS_PER_VALUE]) for cut in cuts]
    times = []

    async def write(number: int, channels: list[grpc.aio.Channel]) -> None:
        puts, at = [channel.unary_unary("/etcdserverpb.KV/Put") for channel in channels], 0
        for seq in itertools.count():
            scheduled = start + (seq + number / writers) * every_s if every_s else max(start, time.time())
            await asyncio.sleep(scheduled - time.time())
            if time.time() >= start + seconds:
                break
            key, value = b"%04d/%09d" % (number, seq), random.choice(values)
            while True:
                try:
                    await puts[at](_field(1, key) + _field(2, value), timeout=PATIENCE_S if puts[1:] else 30)
                    break
                except grpc.aio.AioRpcError:
                    if not puts[1:]:
                        raise
                    at = (at + 1) % len(puts)
                    await asyncio.sleep(0.01)
            times.append((scheduled, time.time()))
        found = await channels[at].unary_unary("/etcdserverpb.KV/Range")(_field(1, key), timeout=30)
        assert value in found, "etcd did not return the last value that it acknowledged"

    async def write_all() -> None:
        channels = [grpc.aio.insecure_channel(f"127.0.0.1:{port}") for port in ports]
        await asyncio.gather(*(channel.channel_ready() for channel in channels))
        await asyncio.gather(*(write(number, channels) for number in mine))

    uvloop.run(write_all())
    return times


def _field(number: int, content: bytes) -> bytes:
    """One length-delimited protobuf field. A put is two of them, which saves generating etcd's stubs."""
    head, length = bytearray([number << 3 | 2]), len(content)
    while length >= 128:
        head.append(length & 127 | 128)
        length >>= 7
    return bytes([*head, length]) + content
