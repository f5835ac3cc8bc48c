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
from galewatch.gate.records import Connect, Paged, Record
from galewatch.log.client import LogClient

log = logging.getLogger(__name__)

STEP_GAP_S = 0.01
STEP_EVERY_S = 0.1
PAGE_EVERY_S = 1.0


async def serve(site: Site) -> None:
    await ExecutorServer(site).run()


class ExecutorServer:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._gates = GateClient(site, LogClient(site))
        self._core = Executor(site.machine.name, secrets.token_hex(8))
        self._tasks = asyncio.TaskGroup()
        self._bell, self._news = Bell(), False
        self._pages: dict[str, tuple[Page, float]] = {}

    async def run(self) -> None:
        async with self._tasks:
            self._tasks.create_task(self._follow())
            self._tasks.create_task(self._keep_paging())
            if self._site.cluster.actuator:
                self._tasks.create_task(self._keep_stepping(open_actuator(self._site.cluster.actuator)))

    async def _follow(self) -> NoReturn:
        index = 0
        while True:
            try:
                work = await self._gates.ask(api.WORK, index)
            except Unavailable:
                await asyncio.sleep(0.2)
                continue
            index, now = work.index, time.monotonic()
            self._core.see(work, now)
            if work.pages is not None:
                self._pages = {page.key: self._pages.get(page.key, (page, now)) for page in work.pages}
            if self._site.cluster.actuator and not work.connected:
                await self._append(Connect())
            self._tell()
            await asyncio.sleep(STEP_GAP_S)

    def _tell(self) -> None:
        self._news = True
        self._bell.ring()

    async def _keep_stepping(self, actuator: Actuator) -> NoReturn:
        while True:
            await self._bell.wait(lambda: self._news, api.WAIT_S if self._core.idle else STEP_EVERY_S)
            self._news = False
            records, calls = self._core.step(time.monotonic())
            for record in records:
                self._tasks.create_task(self._append(record))
            for call in calls:
                self._tasks.create_task(self._call(actuator, call))
            await asyncio.sleep(STEP_GAP_S)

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
        while True:
            await asyncio.sleep(PAGE_EVERY_S)
            delivered = []
            for page, first_seen in list(self._pages.values()):
                its_turn = time.monotonic() - first_seen >= self._core.turn_s(page.key) * 10
                if its_turn and page.key in self._pages:
                    if receiver and not await receiver.page(pager.Page(page.key, page.summary, page.details)):
                        break
                    log.warning("page: %s", page.summary)
                    delivered.append(page.key)
            if delivered:
                await self._append(Paged(delivered))
