"""Asks the same process on many machines at once."""

import asyncio
import contextlib
from collections.abc import Iterable

from galewatch.cluster.config import Machine, Port, Site
from galewatch.errors import InvalidInput, Unavailable
from galewatch.wire.link import Link
from galewatch.wire.methods import Method, Rep, Req

PATIENCE_S = 1.0


class Fanout:
    def __init__(self, site: Site, port: Port) -> None:
        self._site, self._port = site, port
        self._links: dict[Machine, Link] = {}

    async def ask(
        self, machines: Iterable[Machine], method: Method[Req, Rep], request: Req
    ) -> dict[str, Rep]:
        """The answers of those that gave one in time, by name."""
        answers: dict[str, Rep] = {}

        async def ask_one(machine: Machine) -> None:
            if machine not in self._links:
                self._links[machine] = Link(self._site, self._site.locate(machine), self._port)
            with contextlib.suppress(Unavailable, InvalidInput):
                answers[machine.name] = await self._links[machine].call(method, request, PATIENCE_S)

        await asyncio.gather(*map(ask_one, machines))
        return answers

    def close(self) -> None:
        for link in self._links.values():
            link.close()
