"""Gathers what is wrong with this machine, from each of its processes."""

import contextlib
import time

from galewatch.cluster.config import LocalMachine, Port
from galewatch.discovery import api as discovery_api
from galewatch.errors import Unavailable
from galewatch.executor.absent_members import AbsentMembers
from galewatch.gate import api
from galewatch.gate.client import GateClient
from galewatch.log.client import LogClient
from galewatch.replica import api as replica_api
from galewatch.trouble import Trouble
from galewatch.wire.machine import MachineClient
from galewatch.wire.rpc import Link

OUTAGE_S = 60.0
"""A restart or an election ends well within this."""

_NO_QUORUM = Trouble("no_quorum", "It reaches no majority of the log. If none does, nothing is decided.")
_LOG_SILENT = Trouble("log_silent", "Its log process does not answer.")
_GATE_SILENT = Trouble("gate_silent", "Its gate process does not answer.")
_WORKER_SILENT = Trouble("worker_silent", "Its replicas process does not answer.")
_SUPERVISOR_SILENT = Trouble(
    "supervisor_silent", "Its supervisor does not answer, so nothing there is restarted."
)
_DISCOVERY_SILENT = Trouble("discovery_silent", "Its discovery process does not answer.")


class MachineHealth:
    def __init__(self, local_machine: LocalMachine, log: LogClient, gates: GateClient) -> None:
        self._local_machine, self._log, self._gates = local_machine, log, gates
        self._supervisor = MachineClient(local_machine)
        self._replicas = Link(local_machine, local_machine.machine, Port.REPLICAS)
        self._discovery = Link(local_machine, local_machine.machine, Port.DISCOVERY)
        self._absent_members = AbsentMembers(local_machine, log)
        self._outages: dict[Trouble, float] = {}

    async def troubles(self, discovers: bool) -> list[Trouble]:
        machine = await self._supervisor.status()
        found = machine.troubles + machine.unpaged
        silent = {_SUPERVISOR_SILENT} if self._supervisor.is_silent else set()
        try:
            found += (await self._replicas.call(replica_api.STATUS, 0, api.WAIT_S)).troubles
        except Unavailable:
            silent.add(_WORKER_SILENT)
        # Without a log of its own, it would be told another machine's troubles.
        outages = {_LOG_SILENT} if self._local_machine.machine.holds_log else set()
        if outages:
            with contextlib.suppress(Unavailable):
                status = await self._log.status()
                found += status.troubles
                outages = {_GATE_SILENT if status.leader else _NO_QUORUM}  # A gate cannot start without one.
            with contextlib.suppress(Unavailable):
                found += (await self._gates.ask(api.STATUS, None)).troubles
                outages.discard(_GATE_SILENT)
            found += await self._absent_members.troubles(has_quorum=not outages & {_LOG_SILENT, _NO_QUORUM})
        else:
            try:
                await self._log.barrier()
            except Unavailable:
                outages = {_NO_QUORUM}
        try:
            if discovers:
                found += (await self._discovery.call(discovery_api.STATUS, None, api.WAIT_S)).troubles
        except Unavailable:
            outages = outages or {_DISCOVERY_SILENT}  # It needs the log and the gate to start.
        now = time.monotonic()
        self._outages = {
            outage: self._outages.get(outage, now) for outage in sorted(outages | silent, key=str)
        }
        return found + [outage for outage, since in self._outages.items() if now - since >= OUTAGE_S]
