"""A cluster of real log processes on loopback. Run as a script, it is one of those processes."""

import asyncio
import json
import logging
import os
import secrets
import signal
import subprocess
import sys
from functools import partial
from pathlib import Path

import msgspec
import uvloop

from galewatch.cluster.config import Cluster, LocalMachine, Machine, Port
from galewatch.errors import Unavailable
from galewatch.log.client import LogClient
from galewatch.log.entries import BatchStored, FrameBatch, Kind
from galewatch.log.ledger.basis import Basis
from galewatch.log.ledger.joined import MAY_JOIN
from galewatch.log.server.process import serve
from galewatch.log.settings import LogSettings
from galewatch_lab.bench.ports import BLOCK, free_ports
from tests.log.stage import matching_marks, record


def _ports():
    """From blocks that are claimed, so that no other test takes a port before its member has bound it."""
    while True:
        first = free_ports(BLOCK)
        yield from range(first, first + BLOCK - len(Port), len(Port))


_PORTS = _ports()


def free_machine(name, zone, holds_log=True):
    return Machine(name, "127.0.0.1", next(_PORTS), zone, holds_log)


async def eventually(condition, timeout_s=60):
    async with asyncio.timeout(timeout_s):
        while True:
            try:
                if result := await condition():
                    return result
            except Unavailable:
                pass
            await asyncio.sleep(0.02)


class Producer:
    """Sends numbered batches until each is acknowledged, and later checks the log against those answers."""

    def __init__(self, client, name):
        self.client, self.name, self.stored = client, name, []

    async def send(self, count):
        for _ in range(count):
            seq = len(self.stored) + 1
            batches = [FrameBatch(3, self.name, seq, seq)]
            send = partial(self.client.append, Kind.EVENTS, b"%d" % seq, batches, resend=True)
            self.stored += (await eventually(send)).verdicts

    async def check(self):
        head, log = await eventually(self.client.barrier), []
        while len(log) < head.index:
            log += await eventually(partial(self.client.entries, len(log) + 1, wait_s=1))
        ours = [entry for entry in log if entry.count and [b.producer for b in entry.batches] == [self.name]]
        assert [BatchStored(entry.first, entry.count) for entry in ours] == self.stored
        assert [int(entry.payload) for entry in ours] == list(range(1, len(ours) + 1))
        for entry in ours[::7]:
            assert await eventually(partial(self.client.entries_at, entry.first + 1, 2)) == [entry]


class Processes:
    def __init__(self, folder, size=5, archive=None, **settings):
        self.folder = folder
        # A test that makes segments small wants them read from their files, however young they are.
        self.settings = (
            {"tail_s": 0} if settings.keys() & {"segment_entries", "segment_bytes"} else {}
        ) | settings
        self.names = [f"n{number + 1}" for number in range(size)]
        machines = [free_machine(name, zone) for zone, name in enumerate(self.names)]
        machines.append(free_machine("outside", 0, holds_log=False))
        # Another test may take the port of a member that this one has killed, and must not pass for it.
        self.configure(Cluster(1, secrets.token_hex(8), machines, "token", "secret", False, archive=archive))
        self.running = {}
        self.clients = {}

    def configure(self, cluster):
        self.cluster = cluster
        (self.folder / "cluster.json").write_bytes(msgspec.json.encode(cluster))

    async def __aenter__(self):
        for name in self.names:
            self.start(name)
        return self

    async def __aexit__(self, *_):
        for client in self.clients.values():
            client.close()
        for name in list(self.running):
            self.stop(name)

    def start(self, name):
        source = str(Path(sys.modules["galewatch"].__file__).parents[1])
        command = [sys.executable, __file__, self.folder, name, json.dumps(self.settings)]
        paths = os.pathsep.join([source, str(Path(__file__).parents[2])])
        self.running[name] = subprocess.Popen(command, env=os.environ | {"PYTHONPATH": paths})

    def stop(self, name, how=signal.SIGKILL):
        process = self.running.pop(name)
        process.send_signal(how)
        return process.wait()

    def data(self, name):
        return self.folder / "data" / name / "log"

    def client(self, name="outside"):
        if name not in self.clients:
            self.clients[name] = LogClient(LocalMachine.load(self.folder, name))
        return self.clients[name]

    async def settled(self):
        """Waits until every running member is ready and lacks nothing, and returns their leader."""

        async def leader():
            statuses = [await self.client(name).status() for name in self.running]
            leaders = {status.leader for status in statuses}
            content = all(status.ready and not status.waiting_for for status in statuses)
            return content and len(leaders) == 1 and leaders <= set(self.running) and leaders.pop()

        return await eventually(leader)

    async def allow_joining(self):
        """Stands in for gates of this release, and waits until the log joins records."""
        client = self.client()

        async def is_allowed():
            for mark in matching_marks():
                await client.append(Kind.MARK, mark, resend=True)
            return any(entry.payload == MAY_JOIN for entry in await client.entries(1))

        await eventually(is_allowed)
        await eventually(partial(client.append, Kind.RECORD, record("report", 0), resend=True))

    async def basis(self):
        head = await eventually(self.client().barrier)
        return Basis(head.latest.generation, head.index)


if __name__ == "__main__":
    folder, name, settings = sys.argv[1:]
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {name} %(message)s")
    uvloop.run(serve(LocalMachine.load(Path(folder), name), LogSettings(**json.loads(settings))))
