"""The least that Python must do for the main job's data path. `roofline.py` runs it beside the real cluster.

Five processes take HTTP requests, parse and number their events, and hand them to the first process once a
round. That one writes and syncs each round, and sends it to the others. Two of those sync it, and the
requests are then answered. All five fold every round into a table. There is no election, recovery, token,
rule or vote. Parsing is the product's own, so this is the floor for today's parser.

    python benchmarks/skeleton.py [EVENTS_PER_S] [SECONDS]
"""

import asyncio
import contextlib
import multiprocessing
import os
import socket
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import psutil
import uvloop

from galewatch.evidence.frames.index import SeriesIndex
from galewatch.policy.inventory import Host, Inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World

MACHINES = 5
SERIES = 250_000
REQUESTS_PER_S = 200
ROUND_S = 0.04
"""The longest that keeps acknowledgements within 50 ms."""
_ROW = np.dtype([("series", "<i8"), ("ts", "<f8"), ("value", "<f8")])
_ANSWER = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}"


class Cost(NamedTuple):
    """CPU is in cores, over all five processes."""

    cores: float
    intake_cores: float
    """Of those, for reading and parsing requests."""
    commit_s: float
    """The median time of one round, from its write to a majority's sync."""
    ack_p99_s: float
    rss_bytes: int
    """Of one process."""


class _Machine:
    def __init__(self, number: int, folder: Path) -> None:
        self._number, self._file = number, os.open(folder / str(number), os.O_WRONLY | os.O_CREAT)
        inventory = Inventory([Host(f"h{n}", "r") for n in range(SERIES // 2)], [], [])
        world = World.of(parse_policy(default_policy_text()), inventory)
        self._index = SeriesIndex(world.catalog, world.policy.signals)
        self._table = np.zeros(world.catalog.size, [("ts", "<f8"), ("value", "<f8"), ("run", "<i8")])
        self._rows: list[bytes] = []
        self._unsent: list[asyncio.Transport] = []
        self.intake_s, self.commits_s = 0.0, list[float]()

    def take(self, body: bytes, sender: asyncio.Transport) -> None:
        parsed = self._index.rows_of_lines(body)
        self._rows.append(np.rec.fromarrays([parsed.series, parsed.ts, parsed.value], _ROW).tobytes())
        self._unsent.append(sender)

    def _hand_over(self) -> tuple[bytes, list[asyncio.Transport]]:
        handed, self._rows, self._unsent = (b"".join(self._rows), self._unsent), [], []
        return handed

    def _store(self, rows: bytes, *, sync: bool) -> None:
        os.write(self._file, rows)
        if sync:
            os.fdatasync(self._file)

    def _fold(self, rows: bytes) -> None:
        events, table = np.frombuffer(rows, _ROW), self._table
        table["ts"][series := events["series"]], table["value"][series] = events["ts"], events["value"]
        table["run"][series] = (table["run"][series] + 1) * (events["value"] > 10)

    async def lead(self, links: list["_Link"]) -> None:
        while True:
            rows, senders = self._hand_over()
            rows += b"".join([await link.receive() for link in links])
            began = time.monotonic()
            for link in links:
                link.send(rows)
            self._store(rows, sync=True)
            for link in links[:2]:
                await link.receive()
            self.commits_s.append(time.monotonic() - began)
            for link in links:
                link.send(b"")
            self._finish(rows, senders)
            await _next_round()

    async def follow(self, leader: "_Link") -> None:
        while True:
            own, senders = self._hand_over()
            leader.send(own)
            self._store(rows := await leader.receive(), sync=self._number <= 2)
            if self._number <= 2:
                leader.send(b"")
            await leader.receive()
            self._finish(rows, senders)
            await _next_round()

    def _finish(self, rows: bytes, senders: list[asyncio.Transport]) -> None:
        for sender in senders:
            sender.write(_ANSWER)
        self._fold(rows)


async def _next_round() -> None:
    await asyncio.sleep(ROUND_S - time.monotonic() % ROUND_S)


class _Link(NamedTuple):
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    def send(self, body: bytes) -> None:
        self.writer.write(len(body).to_bytes(4) + body)

    async def receive(self) -> bytes:
        return await self.reader.readexactly(int.from_bytes(await self.reader.readexactly(4)))


class _Http(asyncio.Protocol):
    def __init__(self, machine: _Machine) -> None:
        self._machine, self._buffer = machine, b""

    def connection_made(self, transport: asyncio.Transport) -> None:
        self._transport = transport

    def data_received(self, data: bytes) -> None:
        began = time.thread_time()
        self._buffer += data
        while (end := self._buffer.find(b"\r\n\r\n")) >= 0:
            stop = end + 4 + int(self._buffer[:end].rpartition(b"Content-Length: ")[2])
            if len(self._buffer) < stop:
                break
            self._machine.take(self._buffer[end + 4 : stop], self._transport)
            self._buffer = self._buffer[stop:]
        self._machine.intake_s += time.thread_time() - began


def _run_machine(number, folder, http, peers, control) -> None:
    async def serve() -> None:
        machine, loop = _Machine(number, folder), asyncio.get_running_loop()
        links = [_Link(*await asyncio.open_connection(sock=peer, limit=1 << 24)) for peer in peers]
        await loop.create_server(lambda: _Http(machine), sock=http)
        rounds = asyncio.create_task(machine.follow(links[0]) if number else machine.lead(links))
        control.send("ready")
        await asyncio.to_thread(control.recv)
        cpu_s, machine.intake_s = time.process_time(), 0.0
        await asyncio.to_thread(control.recv)
        rss = psutil.Process().memory_info().rss
        control.send((time.process_time() - cpu_s, machine.intake_s, machine.commits_s, rss))
        await asyncio.wait([rounds])

    uvloop.run(serve())


async def _load(ports: list[int], events_per_s: float, seconds: float) -> list[float]:
    """Open loop. Returns each request's time from when it was due."""
    rng, requests, waits = np.random.default_rng(1), [], []
    for _ in range(100):
        hosts = rng.integers(SERIES // 2, size=round(events_per_s / REQUESTS_PER_S)).tolist()
        events = ({"ts": time.time(), "host": f"h{n}", "signal": "hw_errors", "value": n % 7} for n in hosts)
        body = msgspec.json.Encoder().encode_lines(list(events))
        requests.append(b"POST /v1/events HTTP/1.1\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

    async def send_to(place: int) -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", ports[place])
        due = [began + n / REQUESTS_PER_S for n in range(place, int(seconds * REQUESTS_PER_S), MACHINES)]

        async def read_answers() -> None:
            for sent in due:
                await reader.readexactly(len(_ANSWER))
                waits.append(time.monotonic() - sent)

        answers = asyncio.create_task(read_answers())
        for number, at in enumerate(due):
            await asyncio.sleep(at - time.monotonic())
            writer.write(requests[(number * MACHINES + place) % len(requests)])
        await answers

    began = time.monotonic()
    await asyncio.gather(*map(send_to, range(MACHINES)))
    return waits


def _tcp_pair() -> tuple[socket.socket, socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return socket.create_connection(listener.getsockname()), listener.accept()[0]


def measure(events_per_s: float, seconds: float) -> Cost:
    context = multiprocessing.get_context("spawn")
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(MACHINES)]
    pairs, controls = [_tcp_pair() for _ in range(MACHINES - 1)], [context.Pipe() for _ in range(MACHINES)]
    peers = [[pair[0] for pair in pairs], *([pair[1]] for pair in pairs)]
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as processes:
        for number in range(MACHINES):
            given = number, Path(folder), listeners[number], peers[number], controls[number][1]
            (process := context.Process(target=_run_machine, args=given, daemon=True)).start()
            processes.callback(process.kill)
        for step in lambda control: control.recv(), lambda control: control.send("start"):
            for control, _ in controls:
                step(control)
        waits = uvloop.run(_load([one.getsockname()[1] for one in listeners], events_per_s, seconds))
        for control, _ in controls:
            control.send("stop")
        cpu_s, intake_s, commits_s, rss = zip(*(control.recv() for control, _ in controls), strict=True)
    ack_p99_s = float(np.percentile(waits, 99))
    return Cost(
        sum(cpu_s) / seconds, sum(intake_s) / seconds, statistics.median(commits_s[0]), ack_p99_s, max(rss)
    )


if __name__ == "__main__":
    print(measure(*(float(word) for word in sys.argv[1:] or (60_000, 10))))
