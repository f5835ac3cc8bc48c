"""A network that can be cut without privileges: machines reach one another only through proxies.

Each machine listens at a loopback address that only it knows, and dials from there. Everyone else knows it
by the address of its proxy, which tells callers apart by where they dial from. So a machine that joins later
is cut like any other, although the rest learn its address from the log.

A cut holds bytes back, as a real partition does to TCP. Nothing is refused and nothing is closed, so each
side must notice by itself, and what was held arrives late when the link heals.
"""

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from functools import partial
from ipaddress import IPv4Address
from typing import Self

from galewatch.cluster.config import Port
from galewatch_lab.bench.ports import free_ports

CHUNK_BYTES = 256 * 1024
Direction = tuple[str, str]
"""From one machine to another, whichever of them opened the connection."""

_OWN, _PROXIES = IPv4Address("127.1.0.1"), IPv4Address("127.2.0.1")
_CLIENT = ""


class Network:
    def __init__(self) -> None:
        self.port = free_ports(len(Port))
        """Of every machine and every proxy."""
        self.hosts: dict[str, str] = {}
        """Where each machine itself listens."""
        self.proxies: dict[str, str] = {}
        self.client_called = asyncio.Event()
        """Set when a caller that is no machine reaches a proxy."""
        self._flowing: defaultdict[Direction, asyncio.Event] = defaultdict(_flowing)
        self._cuts: Counter[Direction] = Counter()
        self._servers: list[asyncio.Server] = []
        self._relays: dict[asyncio.Task[None], Direction] = {}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        for server in self._servers:
            server.close()
        for relay in self._relays:
            relay.cancel()
        await asyncio.gather(*self._relays, return_exceptions=True)

    async def attach(self, name: str) -> str:
        """Makes room for a machine, and returns the host that others know it by."""
        number = len(self.hosts)
        self.hosts[name] = str(_OWN + number)
        self.proxies[name] = proxy = str(_PROXIES + number)
        for port in (self.port + offset for offset in Port):
            self._servers.append(await asyncio.start_server(partial(self._accept, name, port), proxy, port))
        return proxy

    @contextlib.contextmanager
    def cut(self, directions: Sequence[Direction]) -> Iterator[None]:
        """Cuts may overlap. A direction flows again when the last one ends."""
        self._cuts.update(directions)
        for direction in directions:
            self._flowing[direction].clear()
        try:
            yield
        finally:
            self._cuts.subtract(directions)
            for direction in directions:
                if not self._cuts[direction]:
                    self._flowing[direction].set()

    def reset(self, directions: Sequence[Direction]) -> None:
        """Breaks the connections opened in these directions, and loses what they held."""
        for relay, direction in self._relays.items():
            if direction in directions:
                relay.cancel()

    def _accept(
        self, destination: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        if not (caller := writer.get_extra_info("peername")):
            return writer.close()
        source = next((name for name, host in self.hosts.items() if host == caller[0]), _CLIENT)
        if source == _CLIENT:
            self.client_called.set()
        relay = asyncio.create_task(self._relay((source, destination), port, reader, writer))
        self._relays[relay] = source, destination
        return relay.add_done_callback(self._relays.pop)

    async def _relay(
        self, direction: Direction, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        source, destination = direction
        with contextlib.closing(writer):
            await self._flowing[direction].wait()
            try:
                far_reader, far_writer = await asyncio.open_connection(self.hosts[destination], port)
            except OSError:
                return
            with contextlib.closing(far_writer):
                await asyncio.gather(
                    self._pump(direction, reader, far_writer),
                    self._pump((destination, source), far_reader, writer),
                )

    async def _pump(
        self, direction: Direction, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        flowing = self._flowing[direction]
        with contextlib.suppress(OSError):
            while chunk := await reader.read(CHUNK_BYTES):
                await flowing.wait()
                if writer.is_closing():
                    break
                writer.write(chunk)
                await writer.drain()
        await flowing.wait()
        writer.close()


def _flowing() -> asyncio.Event:
    event = asyncio.Event()
    event.set()
    return event
