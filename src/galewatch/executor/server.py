"""The executor's process: drives `Executor` against the gate and the actuators, and runs the paging."""

import asyncio
import contextlib
import logging
import secrets
import time
from typing import NoReturn

from galewatch.actuators import api as executor_api
from galewatch.actuators.base import Outcome, Reply
from galewatch.bell import Bell
from galewatch.cluster.config import Port, Site
from galewatch.errors import Unavailable
from galewatch.executor.core import Call, Executor
from galewatch.executor.health import Health
from galewatch.executor.paging import Paging
from galewatch.executor.settings import Settings
from galewatch.executor.targets import Targets
from galewatch.executor.tending import keep_tending
from galewatch.gate import api, work
from galewatch.gate.client import GateClient
from galewatch.gate.records import Claim, Result, Steps
from galewatch.log.client import LogClient
from galewatch.trouble import Trouble
from galewatch.wire.rpc import Server

log = logging.getLogger(__name__)

STEP_GAP_S = 0.004
"""For each machine, so that all executors together append at most 250 records a second."""
STEP_EVERY_S = 0.1
RETRY_S = 0.2


async def serve(site: Site) -> None:
    await ExecutorServer(site).run()


class ExecutorServer:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._log = LogClient(site)
        self._gates = GateClient(site, self._log)
        self._core = Executor(site.machine, secrets.token_hex(8))
        self._tasks = asyncio.TaskGroup()
        self._targets = Targets(site.folder, self._tasks)
        self._settings = Settings(site, self._log)
        self._health = Health(site, self._log, self._gates)
        self._paging = Paging(site, self._log, self._gates, self._settings)
        self._index = 0
        """How far the gate had applied the log when it last told us of our actions."""
        self._bell, self._news = Bell(), False
        self._gap_s = STEP_GAP_S
        self._posted = Bell()
        self._outbox: dict[str, Claim | Result] = {}

    async def run(self) -> None:
        server = Server(self._site)
        server.on(executor_api.TROUBLES, self._tell_troubles)
        server.on(executor_api.CREDENTIALS, self._settings.give_credentials)
        server.on(executor_api.KEEP_CREDENTIALS, self._settings.keep_credentials)
        async with self._tasks:
            for job in (
                server.serve(Port.EXECUTOR),
                self._follow(),
                self._keep_stepping(),
                self._keep_posting(),
                keep_tending(self._log, self._gates, self._settings, self._targets, self._core.turn),
                self._settings.keep_applied(),
                self._paging.follow_gate(self._core.turn),
                self._paging.follow_machine(self._troubles),
                self._paging.watch_peers(),
                self._paging.keep_sending(self._tasks),
            ):
                self._tasks.create_task(job)

    async def _follow(self) -> NoReturn:
        """It starts from the head, so that a gate that is catching up cannot bring back old settings."""
        head = None
        while True:
            try:
                if not self._index:
                    head = head or await self._log.barrier()
                    await self._gates.ask(api.REACH, head.index)
                wanted = work.WorkWanted(self._site.machine.name, self._index, self._core.actions)
                told = await self._gates.ask(work.WORK, wanted)
            except Unavailable:
                await asyncio.sleep(RETRY_S)
                continue
            self._index, self._gap_s = told.index, STEP_GAP_S * max(told.machines, 1)
            self._core.see(told, time.monotonic())
            self._settings.see(told)
            self._targets.keep(self._core.actuators, self._settings.actuator)
            self._paging.paged_index = told.paged_index
            self._tell()
            await asyncio.sleep(self._gap_s)

    def _tell(self) -> None:
        self._news = True
        self._bell.ring()

    async def _keep_stepping(self) -> NoReturn:
        while True:
            await self._bell.wait(lambda: self._news, STEP_EVERY_S if self._core.actions else api.WAIT_S)
            self._news = False
            records, calls = self._core.step(time.monotonic(), self._targets.usable)
            self._outbox.update({record.action: record for record in records})
            self._posted.ring()
            for call in calls:
                self._tasks.create_task(self._call(call))
            await asyncio.sleep(self._gap_s)

    async def _keep_posting(self) -> NoReturn:
        """One entry at a time, and at the gate's pace: records sent again must not bury a gate that lags."""
        while True:
            if await self._posted.wait(lambda: self._outbox, api.WAIT_S):
                steps, self._outbox = list(self._outbox.values()), {}
                with contextlib.suppress(Unavailable):
                    appended = await self._gates.append(Steps(steps) if len(steps) > 1 else steps[0])
                    await self._gates.ask(api.REACH, appended.index)

    async def _call(self, call: Call) -> None:
        # Settling can carry an action forward, as it does a drain, so it too must not outrun a stop.
        may_call = (call.verb == "abort" or await self._has_seen_every_stop()) and self._core.still_wants(
            call
        )
        reply = await self._targets.call(call) if may_call else Reply(Outcome.UNSENT)
        if call.verb == "execute":
            attempt = call.attempt
            what = f"{attempt.kind} {attempt.target} ({attempt.id}, attempt {attempt.attempt})"
            log.info("%s: %s %s", what, reply.outcome, reply.note)
        self._core.learn(call, reply, time.monotonic())
        self._tell()

    async def _has_seen_every_stop(self) -> bool:
        """A stop is acknowledged once it is in the log, however far behind this machine's gate is."""
        try:
            head = await self._log.barrier()
        except Unavailable:
            return False
        return await self._bell.wait(lambda: self._index >= head.stop_index, 2 * api.WAIT_S)

    async def _troubles(self) -> list[Trouble]:
        of_others = await self._health.troubles(self._settings.discovers)
        return [*of_others, *self._targets.troubles(), *self._paging.troubles]

    async def _tell_troubles(self, _: None) -> executor_api.Troubles:
        return self._paging.trouble_pages.told
