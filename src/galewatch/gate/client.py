"""The way to the gates, one on each log member."""

import contextlib
import time

from galewatch.cluster.config import Machine, Port, Site
from galewatch.errors import Unavailable
from galewatch.gate import records
from galewatch.gate.api import WAIT_S
from galewatch.log.client import LogClient
from galewatch.log.entries import Appended, Kind
from galewatch.wire.methods import Rep, Req
from galewatch.wire.rpc import Link, Method, NotSent

_MEMBERS_FRESH_S = 5.0


class GateClient:
    def __init__(self, site: Site, log: LogClient) -> None:
        self._site, self._log = site, log
        self._links: dict[Machine, Link] = {}
        self._members = site.cluster.log_machines
        self._members_checked = time.monotonic()

    async def append(self, record: records.Record, *, resend: bool = True) -> Appended:
        return await self._log.append(Kind.RECORD, records.pack_record(record), resend=resend)

    async def ask(self, method: Method[Req, Rep], request: Req, timeout_s: float = WAIT_S + 1) -> Rep:
        """Asks this zone's gate."""
        try:
            return await self._link(self._nearest_first()[0]).call(method, request, timeout_s)
        except NotSent:
            await self._check_members()
            raise

    async def ask_any(self, method: Method[Req, Rep], request: Req, timeout_s: float = WAIT_S + 1) -> Rep:
        """Asks this zone's gate or, if that is down, another."""
        with contextlib.suppress(NotSent):
            return await self.ask(method, request, timeout_s)
        for link in self.peers():
            with contextlib.suppress(NotSent):
                return await link.call(method, request, timeout_s)
        raise Unavailable("no gate can be reached")

    def peers(self) -> list[Link]:
        return [self._link(machine) for machine in self._nearest_first()[1:]]

    def _nearest_first(self) -> list[Machine]:
        here = self._site.machine
        return sorted(
            self._members, key=lambda m: (m.name != here.name, (m.zone - here.zone) % len(self._members))
        )

    def _link(self, machine: Machine) -> Link:
        if machine not in self._links:
            self._links[machine] = Link(self._site, machine, Port.GATE)
        return self._links[machine]

    async def _check_members(self) -> None:
        """A gate that cannot be reached may have been replaced."""
        if time.monotonic() - self._members_checked > _MEMBERS_FRESH_S:
            self._members_checked = time.monotonic()
            with contextlib.suppress(Unavailable):
                self._members = [self._site.locate(machine) for machine in await self._log.members()]
