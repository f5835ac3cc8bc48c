"""The gate process: reads committed entries, applies them, and serves the result."""

import asyncio
import logging
import shutil
import sqlite3
import sys
from functools import partial
from typing import NoReturn

import msgspec

from galewatch.bell import Bell
from galewatch.cluster.config import Port, Site
from galewatch.errors import Unavailable
from galewatch.evidence import passes
from galewatch.evidence.samples import Samples
from galewatch.gate import api
from galewatch.gate.client import GateClient
from galewatch.gate.gate import Output
from galewatch.gate.memory import Answer, Retracted
from galewatch.gate.overview import overview
from galewatch.gate.records import RULES
from galewatch.gate.server.checkpointer import Diverged, Keeper, Outrun
from galewatch.gate.server.dispatch import Dispatcher
from galewatch.gate.server.feed import Feeds
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry
from galewatch.policy.world import World
from galewatch.wire.rpc import Server

log = logging.getLogger(__name__)

BREATH_S = 0.001
"""Between passes over a backlog. A request or a read of the log takes several turns of the loop, and must
not wait out another pass at each."""
ROUND_GAP_S = 0.002
"""Between rounds of updates, for each feed. So a gate answers at most 500 pulls a second in all."""
UNPACKED_EVENTS_MAX = 1_000_000
"""The gate applies no more until so many have been packed for the feeds."""
SWITCH_INTERVAL_S = 0.0003
"""A pass on another thread needs the interpreter for a moment between long steps that do not."""


async def serve(site: Site) -> NoReturn:
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    log_client = LogClient(site)
    gates = GateClient(site, log_client)
    while True:
        try:
            keeper = Keeper(site, gates)
            while True:
                await keeper.borrow_if_behind()
                try:
                    # A task of its own: after a failed task group, Python 3.11.2's timeouts cancel theirs.
                    await asyncio.create_task(GateServer(site, log_client, keeper).run())
                except* Outrun as outrun:
                    log.info("starting over: %s", outrun.exceptions[0])
        except* (sqlite3.DatabaseError, Diverged) as errors:
            log.error("rebuilding the gate from its peers and the log: %s", errors.exceptions[0])
            shutil.rmtree(site.data / "gate")
            await asyncio.sleep(1)


class GateServer:
    def __init__(self, site: Site, log_client: LogClient, keeper: Keeper) -> None:
        self._site, self._log, self._keeper, self._gate = site, log_client, keeper, keeper.gate
        self._bell, self._demand, self._demanded = Bell(), Bell(), 0
        self._feeds, self._dispatcher = Feeds(self._gate), Dispatcher(self._gate)
        self._ordered_index = self._gate.clock.index
        self._backlog = asyncio.Queue[tuple[list[Entry], World, asyncio.Future[Samples]]](2)
        self._fed = Bell()

    async def run(self) -> None:
        server, keeper = Server(self._site), self._keeper
        server.on(api.ASSIGNMENT, self._assignment)
        server.on(api.OPEN_FEED, self._open_feed)
        server.on(api.PULL_FEED, self._pull_feed)
        server.on(api.WORK, self._work)
        server.on(api.SETTINGS, self._settings)
        server.on(api.DECISIONS, self._decisions)
        server.on(api.ACTION, self._action)
        server.on(api.ANSWER, self._answer)
        server.on(api.OVERVIEW, self._overview)
        server.on(api.WORLD, self._world)
        server.on(api.SERIES, self._series)
        server.on(api.RETRACTIONS, self._retractions)
        server.on(api.REACH, self._reach)
        server.on(api.STATUS, self._status)
        server.on(api.CHECKPOINT, lambda _: asyncio.to_thread(keeper.sealed_checkpoint))
        server.on(api.ROWS, self._rows)
        server.on(api.DIGEST, self._digest)
        async with asyncio.TaskGroup() as tasks:
            for job in server.serve(Port.GATE), self._follow(), self._keep_applying(), self._keep_feeding():
                tasks.create_task(job)
            for job in (
                keeper.keep_saving(),
                keeper.history.keep_filling(),
                keeper.keep_comparing(),
                keeper.keep_looking_ahead(),
            ):
                tasks.create_task(job)

    async def _follow(self) -> NoReturn:
        index = self._gate.clock.index
        while True:
            entries = await passes.read_after(self._log, index)
            index += len(entries)
            world, events = self._gate.world, sum(entry.count for entry in entries)
            reading = passes.begin(partial(Samples.read, entries, world), events)
            await self._backlog.put((entries, world, reading))
            if passes.reached_the_tail(entries):
                await (asyncio.sleep(passes.LINGER_S) if passes.is_long(events) else self._linger(index))

    async def _linger(self, index: int) -> None:
        """Unless a request is waiting."""
        await self._demand.wait(lambda: self._demanded > index, passes.LINGER_S)

    async def _keep_applying(self) -> NoReturn:
        while True:
            entries, world, reading = await self._backlog.get()
            samples = await reading
            while self._feeds.unpacked > UNPACKED_EVENTS_MAX:
                await self._fed.wait(lambda: self._feeds.unpacked <= UNPACKED_EVENTS_MAX, api.WAIT_S)
            self._publish(self._gate.apply(entries, samples if world is self._gate.world else None))
            await asyncio.sleep(BREATH_S if self._backlog.qsize() else 0)

    async def _keep_feeding(self) -> NoReturn:
        feeds = self._feeds
        while True:
            await self._bell.wait(lambda: feeds.have_news, api.WAIT_S)
            events, updates = feeds.unpacked, feeds.cut()
            feeds.deliver(await passes.begin(updates, events))
            self._fed.ring()
            await asyncio.sleep(ROUND_GAP_S * len(feeds))

    def _publish(self, output: Output) -> None:
        index = self._gate.clock.index
        self._keeper.record(output)
        self._feeds.publish(output)
        self._dispatcher.publish(output)
        if output.ordered:
            self._ordered_index = index
        self._bell.ring()

    async def _reach(self, index: int) -> None:
        self._demanded = max(self._demanded, index)
        self._demand.ring()
        if not await self._bell.wait(lambda: self._gate.clock.index >= index, api.WAIT_S):
            raise Unavailable(f"{self._site.machine.name}'s gate is catching up with the log")

    # Workers

    async def _check(self, session: api.Session) -> None:
        await self._reach(session.index)
        if not self._gate.memory.roster.in_session(session.worker, session.session):
            raise Unavailable(f"{session.worker}'s session has ended")

    async def _assignment(self, session: api.Session) -> api.Assignment:
        await self._check(session)
        world, memory = self._gate.world, self._gate.memory
        workers = memory.roster.workers
        packed = world.packed if session.version != world.catalog.version else b""
        machines = [worker.machine for worker in workers.values()]
        groups = list(workers[session.worker].groups)
        return api.Assignment(world.catalog.version, packed, groups, machines, memory.refused_edits)

    async def _open_feed(self, session: api.Session) -> api.Update:
        await self._check(session)
        return self._feeds.open(session.worker, session.session, session.remote).collect()

    async def _pull_feed(self, session: api.Session) -> api.Update:
        feed = self._feeds.get(session.worker)
        if feed is not None:
            await self._fed.wait(lambda: feed.has_news, api.WAIT_S)
        if feed is None or feed.closed or (feed.session, feed.sent_index) != (session.session, session.index):
            raise Unavailable(f"{session.worker}'s feed was closed")
        return feed.collect()

    # Executors

    async def _work(self, wanted: api.WorkWanted) -> api.Work:
        await self._reach(wanted.after)
        await self._bell.wait(lambda: self._dispatcher.newest_index > wanted.after, api.WAIT_S)
        return self._dispatcher.work(wanted)

    # Gateways

    async def _settings(self, known: api.Known) -> api.Settings | None:
        await self._reach(known.index)
        outdated = known.version != self._gate.world.catalog.version
        if not await self._bell.wait(lambda: outdated or self._ordered_index > known.index, api.WAIT_S):
            return None
        world, memory = self._gate.world, self._gate.memory
        return api.Settings(
            self._gate.clock.index,
            memory.controls,
            [worker.machine for worker in memory.roster.workers.values()],
            world.catalog.version,
            world.policy,
            memory.policy_text,
            world.catalog if world.catalog.version != known.version else None,
            memory.rules,
        )

    async def _decisions(self, read: api.Read) -> api.Decisions:
        await self._reach(read.index)
        if read.wait_s:
            await self._bell.wait(lambda: self._gate.memory.totals.decisions > read.after, read.wait_s)
        total, index = self._gate.memory.totals.decisions, self._gate.clock.index
        return api.Decisions(await self._keeper.history.decisions(read), total, index)

    async def _action(self, lookup: api.Lookup) -> bytes | None:
        await self._reach(lookup.index)
        if act := self._gate.actions.live.get(f"{self._gate.memory.cluster}-{lookup.number}"):
            return msgspec.json.encode(act)
        rows = await self._keeper.history.rows(api.Read(lookup.index, lookup.number - 1, 1))
        return rows[0].action if rows else None

    async def _answer(self, lookup: api.Lookup) -> Answer | None:
        await self._reach(lookup.index)
        return self._gate.memory.answers.get(lookup.number)

    async def _overview(self, index: int) -> api.Overview:
        await self._reach(index)
        return overview(self._gate)

    async def _world(self, index: int) -> bytes:
        await self._reach(index)
        return self._gate.world.packed

    async def _series(self, about: api.About) -> list[int]:
        world = self._gate.world
        if about.signal not in world.policy.signals:
            raise Unavailable(
                f"{self._site.machine.name}'s gate does not know the signal {about.signal!r} yet"
            )
        each = [set(world.series_about(about.signal, of, name)) for of, name in about.subject.items()]
        return sorted(set.intersection(*each))

    async def _retractions(self, index: int) -> list[Retracted]:
        await self._reach(index)
        return self._gate.memory.retractions

    async def _status(self, _: None) -> api.GateStatus:
        clock, totals = self._gate.clock, self._gate.memory.totals
        complete, version = self._keeper.history.complete, self._gate.world.catalog.version
        return api.GateStatus(
            clock.index,
            clock.position,
            clock.time,
            totals.decisions,
            totals.digest,
            complete,
            version,
            self._keeper.saved_position,
            RULES,
        )

    # Other gates

    async def _rows(self, read: api.Read) -> list[api.Row]:
        await self._reach(read.index)
        return self._keeper.history.local_rows(read)

    async def _digest(self, number: int) -> str | None:
        return self._keeper.digest(number)
