"""Points the few ways in which the product's processes reach the world at the simulated one.

Sockets, timers and threads go through the event loop, and need nothing here. What is left is the clock,
chance, aiohttp's own dialling, child processes, and the log's disk.
 Seals stay real files, in a scratch folder.
"""

import asyncio
import contextlib
import logging
import random
from collections import UserDict
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest import mock

import aiohttp
from aiohttp.client_proto import ResponseHandler

from galewatch.cluster.config import LocalMachine
from galewatch.log.raft.member import Member, Work
from galewatch.node.children import label
from galewatch.wire.connection import Connection
from galewatch_lab.simulation.audit import Audit
from galewatch_lab.simulation.disk import SimulatedDisk
from galewatch_lab.simulation.process import current
from galewatch_lab.simulation.timeline import Timeline


class _Connector(aiohttp.BaseConnector):
    def __init__(self, ssl: object = None, resolver: object = None, **options: Any) -> None:
        super().__init__(**options)

    async def _create_connection(self, req: aiohttp.ClientRequest, *unused: object) -> ResponseHandler:
        try:
            _, protocol = await self._loop.create_connection(self._factory, req.url.host or "", req.port or 0)
        except ConnectionRefusedError as error:
            raise aiohttp.ClientConnectorError(req.connection_key, error) from error
        return protocol


class _PerProcess(UserDict[str, Any]):
    def __init__(self) -> None:
        pass

    def __getattr__(self, name: str) -> dict[str, Any]:
        if name != "data":
            raise AttributeError(name)
        return current().globals


async def _oversee(role: str, local_machine: LocalMachine, *_watching: object) -> None:
    """The host starts processes. A supervisor adds more of a role, and may end one for good."""
    supervisor, is_added = current(), local_machine.number or role == "cache"
    program = supervisor.host.programs.get("machine" if role == "cache" else role)  # It serves any role.
    role = label(role, local_machine.number)
    if is_added and program:
        supervisor.host.add(role, program)
    try:
        await asyncio.Future[None]()
    finally:
        if supervisor.alive:
            supervisor.host.programs.pop(role)
            supervisor.timeline.after(0, supervisor.host.kill, role)


async def _no_local_socket(*_: object, **__: object) -> object:
    return SimpleNamespace(close=lambda: None)


@contextlib.contextmanager
def sandbox(timeline: Timeline, audit: Audit) -> Iterator[None]:
    seed = random.Random.seed

    class AuditedMember(Member):
        def __init__(self, *arguments: Any) -> None:
            super().__init__(*arguments)
            host = current().host
            host.member, self.state.clock = self, host  # The same time, when read from another process too.

        def take_work(self) -> Work:
            work = super().take_work()
            if current().alive and not current().host.outsider:
                audit.inspect(current().host, self)
            return work

    def open_folder(path: Path) -> SimulatedDisk:
        path.mkdir(parents=True, exist_ok=True)
        return current().host.disk if path.name == "log" else current().host.witness

    def seed_from_timeline(rng: random.Random, given: Any = None) -> None:
        seed(rng, timeline.rng.getrandbits(64) if given is None else given)

    stand_ins = {
        "time.time": lambda: current().host.time(),
        "time.monotonic": lambda: current().time(),
        "time.sleep": lambda duration_s: current().sleep(duration_s),
        "aiohttp.connector.monotonic": lambda: current().time(),
        "secrets.token_bytes": timeline.rng.randbytes,
        "random.Random.seed": seed_from_timeline,
        "aiohttp.TCPConnector": _Connector,
        "random.SystemRandom": random.Random,
        "os.fsync": lambda _: None,
        "os.nice": lambda _: 0,
        "asyncio.start_unix_server": _no_local_socket,
        "galewatch.node.children.run": _oversee,
        "galewatch.wire.instances._live": _PerProcess(),
        "galewatch.wire.local._is_offered": lambda *_: False,
        "galewatch.frame_cache.store.KEPT_S": 1.0,  # Readers then also miss, and few real files are open.
        "galewatch.evidence.frames.listed_rows.LISTED_SERIES_MIN": 0,
        "gc.freeze": lambda: None,
        "sys.setswitchinterval": lambda _: None,
        "galewatch.log.server.process.Folder": open_folder,
        "galewatch.log.server.process.DiskThread": lambda _: SimpleNamespace(run=current().in_thread),
        "galewatch.log.server.process.Member": AuditedMember,
    }
    with contextlib.ExitStack() as stack:
        for name, stand_in in stand_ins.items():
            stack.enter_context(mock.patch(name, stand_in))
        # A server that stops closes a set of connections, in an order that must not come from addresses.
        stack.enter_context(mock.patch.object(Connection, "__hash__", lambda one: one.transport.serial))
        stack.callback(random.setstate, random.getstate())
        random.seed(timeline.rng.getrandbits(64))
        yield


@contextlib.contextmanager
def narrating(timeline: Timeline) -> Iterator[None]:
    """The product's own messages go to the trace, if there is one."""

    class Narrator(logging.Handler):
        def emit(self, record: logging.LogRecord) -> None:
            timeline.note(f"{asyncio.events._get_running_loop()}: {self.format(record)}")

    level = logging.INFO if timeline.trace else logging.CRITICAL
    root, before = logging.getLogger(), logging.getLogger().level
    root.setLevel(level)
    try:
        with mock.patch.object(root, "handlers", [Narrator()]):
            yield
    finally:
        root.setLevel(before)
