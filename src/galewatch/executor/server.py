"""The executor's process: drives `Executor` against the gate and the actuator, and delivers pages."""

import asyncio
import contextlib
import logging
import secrets
import time
from typing import NoReturn

from galewatch.actuators import pager
from galewatch.actuators.base import Actuator
from galewatch.actuators.open import open_actuator
from galewatch.bell import Bell
from galewatch.cluster.config import Site
from galewatch.errors import Unavailable
from galewatch.executor.core import Call, Executor
from galewatch.gate import api
from galewatch.gate.client import GateClient
from galewatch.gate.decisions import Page
from galewatch.gate.records import Claim, Connect, Paged, Record, Result, Steps
from galewatch.log.client import LogClient

log = logging.getLogger(__name__)

STEP_GAP_S = 0.004
"""For each machine, so that all executors together append at most 250 records a second."""
STEP_EVERY_S = 0.1
PAGE_EVERY_S = 1.0
PAGE_TURNS, PAGE_TURNS_LAGGING = 10, 120
"""How many of an action's turns make one of a page's."""


async def serve(site: Site) -> None:
    await ExecutorServer(site).run()


class ExecutorServer:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._log = LogClient(site)
        self._gates = GateClient(site, self._log)
        self._core = Executor(site.machine, secrets.token_hex(8))
        self._tasks = asyncio.TaskGroup()
        self._bell, self._news = Bell(), False
        self._gap_s = STEP_GAP_S
        self._posted = Bell()
        self._outbox: dict[str, Claim | Result] = {}
        self._pages: dict[str, tuple[Page, float]] = {}

    async def run(self) -> None:
        async with self._tasks:
            self._tasks.create_task(self._follow())
            self._tasks.create_task(self._keep_paging())
            if self._site.cluster.actuator:
                self._tasks.create_task(self._keep_posting())
                self._tasks.create_task(self._keep_stepping(open_actuator(self._site.cluster.actuator)))

    async def _follow(self) -> NoReturn:
        index = 0
        while True:
            try:
                wanted = api.WorkWanted(self._site.machine.name, index, self._core.actions)
                work = await self._gates.ask(api.WORK, wanted)
            except Unavailable:
                await asyncio.sleep(0.2)
                continue
            index, now, self._gap_s = work.index, time.monotonic(), STEP_GAP_S * max(work.machines, 1)
            self._core.see(work, now)
            if work.pages is not None:
                self._pages = {page.key: self._pages.get(page.key, (page, now)) for page in work.pages}
            if self._site.cluster.actuator and not work.connected:
                await self._append(Connect())
            self._tell()
            await asyncio.sleep(self._gap_s)

    def _tell(self) -> None:
        self._news = True
        self._bell.ring()

    async def _keep_stepping(self, actuator: Actuator) -> NoReturn:
        while True:
            await self._bell.wait(lambda: self._news, STEP_EVERY_S if self._core.actions else api.WAIT_S)
            self._news = False
            records, calls = self._core.step(time.monotonic())
            self._outbox.update({record.action: record for record in records})
            self._posted.ring()
            for call in calls:
                self._tasks.create_task(self._call(actuator, call))
            await asyncio.sleep(self._gap_s)

    async def _keep_posting(self) -> NoReturn:
        """One entry at a time, and at the gate's pace: records sent again must not bury a gate that lags."""
        while True:
            if await self._posted.wait(lambda: self._outbox, api.WAIT_S):
                steps, self._outbox = list(self._outbox.values()), {}
                with contextlib.suppress(Unavailable):
                    appended = await self._gates.append(Steps(steps) if len(steps) > 1 else steps[0])
                    await self._gates.ask(api.REACH, appended.index)

    async def _append(self, record: Record) -> None:
        """The core sends a record again for as long as the gate's view shows that it is needed."""
        with contextlib.suppress(Unavailable):
            await self._gates.append(record)

    async def _call(self, actuator: Actuator, call: Call) -> None:
        attempt = call.attempt
        outcome = await (actuator.execute if call.verb == "execute" else actuator.settle)(attempt)
        if call.verb == "execute":
            log.info(
                "%s %s (%s, attempt %d): %s",
                attempt.kind,
                attempt.target,
                attempt.id,
                attempt.attempt,
                outcome,
            )
        self._core.learn(call, outcome, time.monotonic())
        self._tell()

    async def _keep_paging(self) -> NoReturn:
        """At least once: a page is marked as delivered only after its receiver has taken it."""
        receiver = pager.open_pager(self._site.cluster.pager) if self._site.cluster.pager else None
        sent: set[str] = set()
        while True:
            await asyncio.sleep(PAGE_EVERY_S)
            sent &= self._pages.keys()
            current = bool(self._pages) and await self._gate_is_current()
            for page, first_seen in list(self._pages.values()):
                # A gate that lags has not heard what the other zones have delivered.
                wait_s = self._core.turn_s(page.key) * (PAGE_TURNS if current else PAGE_TURNS_LAGGING)
                if (
                    time.monotonic() - first_seen >= wait_s
                    and page.key in self._pages
                    and page.key not in sent
                ):
                    if receiver and not await receiver.page(pager.Page(page.key, page.summary, page.details)):
                        break
                    log.warning("page: %s", page.summary)
                    sent.add(page.key)
            if sent:
                await self._append(Paged(sorted(sent)))

    async def _gate_is_current(self) -> bool:
        try:
            await self._gates.ask(api.REACH, (await self._log.barrier()).index)
        except Unavailable:
            return False
        return True
