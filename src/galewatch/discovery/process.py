"""The discovery process. Each log member runs one while there is a source, and one of them follows it."""

import asyncio
import contextlib
import logging
import secrets
import time
from functools import partial
from typing import NoReturn

from galewatch.actuators import credentials
from galewatch.cluster.config import LocalMachine, Port
from galewatch.discovery import api
from galewatch.discovery.follower import SourceFollower
from galewatch.discovery.open import open_source
from galewatch.discovery.turns import FollowerTurns
from galewatch.errors import Unavailable
from galewatch.gate import api as gate_api
from galewatch.gate.client import GateClient
from galewatch.gate.records import Follow
from galewatch.log.client import LogClient
from galewatch.trouble import Trouble
from galewatch.watchdog import pulse
from galewatch.wire.fanout import Fanout
from galewatch.wire.rpc import Server

log = logging.getLogger(__name__)

ASK_EVERY_S = 0.5
GIVE_WAY_S = 15.0
"""A follower that has failed for this long lets the next machine try. The fault may be its own."""
BUSY_GIVE_WAY_S = 300.0
"""The same, if its source says that it is busy. The next machine would only add to the load."""
TROUBLE_AFTER_S = 30.0
UNNOTICED_S_MAX = 15.0
"""So much of the time before a hang was noticed counts towards that. The rest lets the next machine try."""
SLOW_STEP_S, HUNG_STEP_S = 50.0, 180.0
"""A step that takes so long is a trouble, and then ends the turn. A large cluster is slow to list."""


async def serve(local_machine: LocalMachine) -> None:
    await DiscoveryServer(local_machine).run()


class DiscoveryServer:
    def __init__(self, local_machine: LocalMachine) -> None:
        self._local_machine, self._name = local_machine, local_machine.machine.name
        self._log = LogClient(local_machine)
        self._gates = GateClient(local_machine, self._log)
        self._peers = Fanout(local_machine, Port.DISCOVERY)
        self._settings: gate_api.ClusterSettings
        self._turns = FollowerTurns(self._name, time.monotonic())
        self._follower: SourceFollower | None = None
        self._failure: tuple[float, str] | None = None
        """Of this machine's turns. It stands until some machine's turn succeeds."""

    async def run(self) -> None:
        self._settings = await self._next_settings(None)
        self._turns = FollowerTurns(self._name, time.monotonic())
        server = Server(self._local_machine)
        server.on(api.STATUS, self._status)
        server.on(api.ACCEPT, self._accept)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(server.serve(Port.DISCOVERY))
            pulse.vital(tasks.create_task(self._keep_settings()))
            pulse.vital()
            while True:
                await self._follow(await self._stand_by(), tasks)

    async def _keep_settings(self) -> NoReturn:
        while True:
            self._settings = await self._next_settings(self._settings)

    async def _next_settings(self, old: gate_api.ClusterSettings | None) -> gate_api.ClusterSettings:
        while True:
            try:
                known = (old.index, old.version) if old else ((await self._log.barrier()).index, -1)
                if settings := await self._gates.ask_any(gate_api.SETTINGS, gate_api.Known(*known)):
                    return settings
            except Unavailable:
                await asyncio.sleep(ASK_EVERY_S)

    async def _stand_by(self) -> Follow:
        """Returns once the log has given this machine a turn."""
        session = secrets.token_hex(8)
        while True:
            controls, asked_at = self._settings.controls, time.monotonic()
            if controls.follower and controls.follower.session == session:
                return controls.follower
            members = [machine for machine in self._settings.machines if machine.holds_log]
            self._turns.see(controls.follower, asked_at)
            statuses = await self._peers.ask(members, api.STATUS, None)
            self._turns.hear(filter(None, (status.heard for status in statuses.values())), asked_at)
            if (heard := self._turns.heard(asked_at)) and heard.is_current and heard.age_s < GIVE_WAY_S:
                self._failure = None
            source = controls.setting("inventory")
            if source and self._turns.is_due([machine.name for machine in members], asked_at):
                with contextlib.suppress(Unavailable):
                    await self._gates.append(Follow(self._name, session, source, controls.following))
            await asyncio.sleep(ASK_EVERY_S)

    async def _follow(self, turn: Follow, tasks: asyncio.TaskGroup) -> None:
        """Returns once the log names another follower, or this one gives way."""
        log.info("%s now follows %s", self._name, credentials.address_of(turn.source))
        self._turns.see(turn, time.monotonic())
        url = partial(credentials.resolve, self._local_machine.folder, turn.source)
        now = self._log.clock.time
        follower = self._follower = SourceFollower(
            turn.session, self._settings.controls.source_notes, self._log, self._gates, now
        )
        task = tasks.create_task(
            follower.run(partial(open_source, turn.source, url, now=now), lambda: self._settings.version)
        )
        while self._settings.controls.following == turn.session:
            if (step_s := time.monotonic() - follower.stepped_at) > SLOW_STEP_S:
                follower.is_current = False
                self._failure = self._failure or (
                    follower.stepped_at,
                    "a reading of its source has not ended",
                )
                if step_s > HUNG_STEP_S:
                    break
            elif follower.is_current:
                self._failure = None
            elif failure := follower.failure:
                since = failure[0] - min(follower.unnoticed_s, UNNOTICED_S_MAX)
                self._failure = self._failure[0] if self._failure else since, failure[1]
                if time.monotonic() - failure[0] > (
                    BUSY_GIVE_WAY_S if follower.source_is_busy else GIVE_WAY_S
                ):
                    break
            await asyncio.sleep(ASK_EVERY_S)
        task.cancel()
        self._follower = None
        self._turns = FollowerTurns(self._name, time.monotonic())  # The others go first.

    async def _status(self, _: None) -> api.DiscoveryStatus:
        now, follower, troubles = time.monotonic(), self._follower, []
        if self._failure and now - self._failure[0] > TROUBLE_AFTER_S:
            summary = (
                f"The inventory is not being followed, so moves and deploys go unseen: {self._failure[1]}"
            )
            troubles.append(Trouble("discovery_stalled", summary))
        if follower and follower.guard.held:
            summary = (
                f"The inventory's source no longer lists {follower.guard.held}. They are kept for now."
                f" {follower.guard.advice}"
            )
            troubles.append(Trouble("inventory_held", summary))
        heard = api.Heard(follower.session, 0, follower.is_current) if follower else self._turns.heard(now)
        return api.DiscoveryStatus(heard, troubles)

    async def _accept(self, acceptance: api.LossAcceptance) -> str:
        if self._follower is None:
            raise Unavailable(f"{self._name} does not follow the inventory's source just now")
        return await self._follower.accept(acceptance)
