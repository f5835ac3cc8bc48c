"""A network that can be cut without privileges: every link between two machines runs through a proxy.

A cut holds bytes back, as a real partition does to TCP. Nothing is refused and nothing is closed, so each
side must notice by itself, and what was held arrives late when the link heals.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import permutations
from typing import Self

from msgspec.structs import replace

from galewatch.bench.ports import free_ports
from galewatch.cluster.config import Cluster, Port

CHUNK_BYTES = 256 * 1024
Direction = tuple[str, str]
"""From one machine to another, whichever of them opened the connection."""


class Network:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        directions = list(permutations((machine.name for machine in cluster.machines), 2))
        stride = max(Port) + 1
        first = free_ports(len(directions) * stride)
        self._ports = {direction: first + index * stride for index, direction in enumerate(directions)}
        self._flowing = {direction: asyncio.Event() for direction in directions}
        self._cuts: Counter[Direction] = Counter()
        self._servers: list[asyncio.Server] = []
        self._relays: dict[asyncio.Task[None], Direction] = {}

    async def __aenter__(self) -> Self:
        for direction, first in self._ports.items():
            self._flowing[direction].set()
            for offset in Port:
                accept = partial(self._accept, direction, offset)
                self._servers.append(await asyncio.start_server(accept, "127.0.0.1", first + offset))
        return self

    async def __aexit__(self, *_: object) -> None:
        for server in self._servers:
            server.close()
        for relay in self._relays:
            relay.cancel()
        await asyncio.gather(*self._relays, return_exceptions=True)

    def seen_from(self, name: str) -> Cluster:
        """The cluster's settings for one machine, with its own proxy in place of each peer."""
        machines = [
            machine if machine.name == name else replace(machine, port=self._ports[name, machine.name])
            for machine in self._cluster.machines
        ]
        return replace(self._cluster, machines=machines)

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
        self, direction: Direction, offset: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        relay = asyncio.create_task(self._relay(direction, offset, reader, writer))
        self._relays[relay] = direction
        relay.add_done_callback(self._relays.pop)

    async def _relay(
        self, direction: Direction, offset: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        source, destination = direction
        machine = self._cluster.machine(destination)
        with contextlib.closing(writer):
            await self._flowing[direction].wait()
            try:
                far_reader, far_writer = await asyncio.open_connection(machine.host, machine.port + offset)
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
