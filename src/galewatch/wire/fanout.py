"""Asks the same process on many machines at once."""

import asyncio
import contextlib
from collections.abc import Iterable

from galewatch.cluster import roster
from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.errors import InvalidInput, Unavailable
from galewatch.wire.link import Link
from galewatch.wire.methods import Method, Rep, Req

PATIENCE_S = 1.0


class Fanout:
    def __init__(self, local_machine: LocalMachine, port: Port) -> None:
        self._local_machine, self._port = local_machine, port
        self._links: dict[Machine, Link] = {}

    async def ask(
        self, machines: Iterable[Machine], method: Method[Req, Rep], request: Req
    ) -> dict[str, Rep]:
        """The answers of those that gave one in time, by name."""
        answers: dict[str, Rep] = {}

        async def ask_one(machine: Machine) -> None:
            place = machine if machine in self._links else roster.locate(self._local_machine, machine)
            if place not in self._links:
                self._links[place] = Link(self._local_machine, place, self._port)
            with contextlib.suppress(Unavailable, InvalidInput):
                answers[machine.name] = await self._links[place].call(method, request, PATIENCE_S)

        await asyncio.gather(*map(ask_one, machines))
        return answers

    def close(self) -> None:
        for link in self._links.values():
            link.close()
