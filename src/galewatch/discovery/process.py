"""The discovery process. It stands by for some sites' sources, and follows those whose turn it has.

Each site has one candidate in every zone, so the sites are shared among the machines.
"""

import asyncio
import contextlib
import time
from typing import NoReturn

from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.discovery import api
from galewatch.discovery.candidate import ASK_EVERY_S, Candidate, Surroundings
from galewatch.discovery.reports import ReadReports
from galewatch.errors import Unavailable
from galewatch.gate import api as gate_api
from galewatch.gate.client import GateClient
from galewatch.gate.state.sites import machines_for
from galewatch.log.client import LogClient
from galewatch.watchdog import pulse
from galewatch.wire.fanout import Fanout
from galewatch.wire.rpc import Server

SETTINGS_GAP_S = 0.1
"""The settings of a thousand sites are large, and may change with every round."""


async def serve(local_machine: LocalMachine) -> None:
    await DiscoveryServer(local_machine).run()


class DiscoveryServer:
    def __init__(self, local_machine: LocalMachine) -> None:
        self._local_machine, self._name = local_machine, local_machine.machine.name
        self._log = LogClient(local_machine)
        self._gates = GateClient(local_machine, self._log)
        self._peers = Fanout(local_machine, Port.DISCOVERY)
        self._surroundings: Surroundings
        self._candidates: dict[str, Candidate] = {}
        """By site."""
        self._machines: list[Machine] = []
        self._orders: dict[str, list[str]] = {}
        """For each site, its candidates among `_machines` in the order of their turns."""

    async def run(self) -> None:
        settings, reports = await self._next_settings(None), ReadReports(self._gates)
        self._surroundings = Surroundings(self._local_machine, self._log, self._gates, reports, settings)
        server = Server(self._local_machine)
        server.on(api.STATUS, self._status)
        server.on(api.ACCEPT, self._accept)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(server.serve(Port.DISCOVERY))
            pulse.vital(tasks.create_task(self._keep_settings()))
            pulse.vital(tasks.create_task(reports.keep_sending()))
            pulse.vital()
            while True:
                await self._stand_by(tasks)
                await asyncio.sleep(ASK_EVERY_S)

    async def _keep_settings(self) -> NoReturn:
        while True:
            self._surroundings.settings = await self._next_settings(self._surroundings.settings)
            await asyncio.sleep(SETTINGS_GAP_S)

    async def _next_settings(self, old: gate_api.ClusterSettings | None) -> gate_api.ClusterSettings:
        while True:
            with contextlib.suppress(Unavailable):
                known = (old.index, old.version) if old else ((await self._log.barrier()).index, -1)
                if settings := await self._gates.ask_any(gate_api.SETTINGS, gate_api.Known(*known)):
                    return settings
                continue
            await asyncio.sleep(ASK_EVERY_S)

    async def _stand_by(self, tasks: asyncio.TaskGroup) -> None:
        """Begins the turns that the log has given this machine, and asks for those that are due."""
        self._choose_sites()
        asked_at = time.monotonic()
        for candidate in self._candidates.values():
            candidate.see_follower(asked_at, tasks)
        waiting = {site: candidate for site, candidate in self._candidates.items() if not candidate.has_turn}
        rivals = {name for site in waiting for name in self._orders.get(site, ())}
        machines = [machine for machine in self._machines if machine.name in rivals]
        heard: dict[str, list[api.Heard]] = {}
        for status in (await self._peers.ask(machines, api.STATUS, None)).values():
            for report in status.heard:
                heard.setdefault(report.session, []).append(report)
        for site, candidate in waiting.items():
            candidate.stand_by(heard, self._orders.get(site, []), asked_at, tasks)

    def _choose_sites(self) -> None:
        settings = self._surroundings.settings
        known = self._orders if settings.machines == self._machines else {}
        self._machines = settings.machines
        self._orders = {
            site: known.get(site) or machines_for(site, self._machines) for site in settings.controls.sources
        }
        self._candidates = {
            site: candidate
            for site, candidate in self._candidates.items()
            if candidate.has_turn or self._name in self._orders.get(site, ())
        }
        for site, order in self._orders.items():
            if self._name in order and site not in self._candidates:
                self._candidates[site] = Candidate(site, self._surroundings)

    async def _status(self, _: None) -> api.DiscoveryStatus:
        now, candidates = time.monotonic(), self._candidates.values()
        return api.DiscoveryStatus(
            [heard for candidate in candidates if (heard := candidate.heard(now))],
            [trouble for candidate in candidates for trouble in candidate.troubles(now)],
        )

    async def _accept(self, acceptance: api.LossAcceptance) -> str:
        candidate = self._candidates.get(acceptance.site)
        if not (candidate and candidate.follower):
            raise Unavailable(f"{self._name} does not follow the inventory's source just now")
        return await candidate.follower.accept(acceptance)
