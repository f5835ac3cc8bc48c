"""The replicas' process: one zone's replica of each group placed on this machine.

A session joins, rebuilds its beliefs in silence, and then follows the gate's feed and reports. Any gap in
the feed ends the session, and the next one closes the gap before it says anything: from the log if it is
short, and otherwise from the gate's own fold. On a machine without a log member, the feed's events come from
a member's feeder.
"""

import asyncio
import itertools
import logging
import secrets
from collections.abc import Callable
from typing import NoReturn

import msgspec
import zstandard

from galewatch.bell import Bell
from galewatch.cluster.config import Port, Site
from galewatch.errors import Unavailable
from galewatch.gate import api as gate_api
from galewatch.gate.client import GateClient
from galewatch.gate.records import Join, Report
from galewatch.gate.support import VOTE_LASTS_S
from galewatch.log.client import LogClient
from galewatch.policy.world import World
from galewatch.replica import api
from galewatch.replica.deltas import Outcome
from galewatch.replica.divergence import Comparison, View
from galewatch.replica.feeder import Feeder
from galewatch.replica.memory import Memory
from galewatch.replica.peers import Peers
from galewatch.replica.reasoner import Question, Reasoner, Seat, open_reasoner
from galewatch.replica.stances import REPORT_IDLE_S, Stances
from galewatch.replica.subscriber import Subscriber
from galewatch.trouble import Trouble
from galewatch.wire.rpc import Server

log = logging.getLogger(__name__)

COMPARE_EVERY_S = 5.0
TRANSFER_S = 30.0
REPLAY_POSITIONS_MAX = 1_000_000
"""Further behind than this, starting again from the gate's fold is quicker than reading the log."""
REPLAY_BYTES_MAX = 1 << 20
RESEND_GAP_S = 0.01
AFTER_FAILURE_S = 2.0
"""Before a replica asks a failing reasoner the same question again."""
REPORT_GAP_S = 0.002
"""For each machine, so that all workers together append at most 500 reports a second."""


async def serve(site: Site) -> None:
    await Worker(site, open_reasoner).run()


class Worker:
    def __init__(self, site: Site, open_reasoner: Callable[[str | None], Reasoner]) -> None:
        self._site, self._name = site, site.machine.name
        self._open_reasoner, self._reasoner = open_reasoner, open_reasoner(None)
        self._reasoner_failure: str | None = None
        self._log = LogClient(site)
        self._gates = GateClient(site, self._log)
        self._peers = Peers(site, self._log, self._gates)
        self._tasks = asyncio.TaskGroup()
        self._bell = Bell()
        self._memory: Memory | None = None
        self._set_aside: list[int] = []
        self._stances: Stances | None = None
        self._calls: dict[Seat, asyncio.Task[None]] = {}
        self._calls_made = 0
        self._report_gap_s = REPORT_GAP_S
        self._waiting_for: str | None = "its first session"

    async def run(self) -> None:
        server = Server(self._site)
        server.on(api.STATUS, self._status)
        server.on(api.COMPARE, self._compare)
        feeder = Feeder(self._log, lambda: self._memory.world if self._memory else None)
        async with self._tasks:
            self._tasks.create_task(feeder.run(server))
            for job in server.serve(Port.REPLICAS), self._keep_in_session():
                self._tasks.create_task(job)

    async def _keep_in_session(self) -> NoReturn:
        while True:
            try:
                # A task group that fails leaves its task marked as being cancelled. Up to Python 3.11.2, the
                # next timeout in that task would end it in silence. So each session has a task of its own.
                await asyncio.create_task(self._run_session())
            except* Unavailable as errors:
                cause = f"a session with the gate ({errors.exceptions[0]})"
                if cause != self._waiting_for:
                    log.info("the replicas are waiting for %s", cause)
                self._waiting_for = cause
                await asyncio.sleep(0.2)

    async def _run_session(self) -> None:
        join = Join(self._name, secrets.token_hex(6))
        index, remote = (await self._gates.append(join)).index, not self._site.machine.holds_log
        session = gate_api.Session(join.worker, join.session, index, remote=remote)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_reporting(session))
            tasks.create_task(self._follow(session, tasks))
            tasks.create_task(self._keep_comparing())

    # Catching up

    async def _follow(self, session: gate_api.Session, tasks: asyncio.TaskGroup) -> NoReturn:
        memory = await self._take_assignment(session)
        self._waiting_for = "its replicas to read the log"
        stances = self._stances = self._stances or await self._first_stances(memory)
        index = max(session.index, memory.index)
        subscriber = self._subscriber(session, memory, index)
        if subscriber:
            index = max(index, await subscriber.subscribe())
        update = await self._gates.ask(
            gate_api.OPEN_FEED, msgspec.structs.replace(session, index=index), TRANSFER_S
        )
        await self._replay(memory, update.index)
        if subscriber:
            subscriber.start_after(update)
            tasks.create_task(subscriber.go_home())
        stances.resume(update)
        self._waiting_for = None
        while True:
            memory.index, memory.position, memory.time = update.index, update.position, update.time
            self._start_calls(stances)
            self._bell.ring()
            pull = msgspec.structs.replace(session, index=update.index)
            update = await self._gates.ask(gate_api.PULL_FEED, pull, TRANSFER_S)
            stances.absorb(update, await subscriber.events_to(update) if subscriber else None)

    def _subscriber(self, session: gate_api.Session, memory: Memory, index: int) -> Subscriber | None:
        if not (session.remote and memory.groups):
            return None
        version = memory.world.catalog.version
        wanted = api.Subscription(session.worker, session.session, version, memory.groups, index)
        return Subscriber(self._gates.beside_gates(Port.REPLICAS), wanted)

    async def _take_assignment(self, session: gate_api.Session) -> Memory:
        old, zone = self._memory, self._site.machine.zone
        asking = msgspec.structs.replace(session, version=old.world.catalog.version if old else -1)
        assignment = await self._gates.ask(gate_api.ASSIGNMENT, asking, TRANSFER_S)
        self._peers.meet(assignment.machines)
        self._reasoner = self._open_reasoner(assignment.reasoner)
        self._report_gap_s = REPORT_GAP_S * len(assignment.machines)
        if (
            old
            and not assignment.world
            and (assignment.groups, assignment.set_aside) == (old.groups, self._set_aside)
        ):
            head = await self._gates.ask(gate_api.STATUS, None)
            if head.position - old.position <= REPLAY_POSITIONS_MAX:
                return old
        self._waiting_for = "its replicas to load their beliefs"
        memory = Memory(
            old.world if old and not assignment.world else World.unpack(assignment.world),
            zone,
            assignment.groups,
        )
        packed = await self._gates.ask(
            gate_api.EVIDENCE, gate_api.EvidenceWanted(session, memory.wanted), TRANSFER_S
        )
        memory.start_from(msgspec.msgpack.decode(zstandard.decompress(packed), type=gate_api.Evidence))
        self._memory, self._set_aside = memory, assignment.set_aside
        self._abandon_stances()
        return memory

    async def _first_stances(self, memory: Memory) -> Stances:
        """Beliefs that are new, or were found wrong, are compared with every peer's before they are used."""
        self._waiting_for = "its replicas' beliefs to be checked against their peers'"
        if memory.groups:
            await self._peers.repair(memory)
        return Stances(self._site.machine.zone, memory.groups, memory.beliefs)

    def _abandon_stances(self) -> None:
        for call in self._calls.values():
            call.cancel()
        self._calls.clear()
        self._stances = None

    async def _replay(self, memory: Memory, to_index: int) -> None:
        """Up to the opening of a feed. An edit before that would have ended the session."""
        while memory.groups and memory.index < to_index:
            try:
                entries = await self._log.entries(memory.index + 1, gate_api.WAIT_S, REPLAY_BYTES_MAX)
            except Unavailable:
                self._memory = None  # The entries may be in an archive that is down. The gate's fold is not.
                raise
            if entries:
                memory.replay(entries[: to_index - memory.index])

    # Reasoning and reporting

    def _start_calls(self, stances: Stances) -> None:
        calls, stances.calls = stances.calls, {}
        for seat, question in calls.items():
            if seat in self._calls:
                self._calls.pop(seat).cancel()
            if question is not None:
                self._calls_made += 1
                self._calls[seat] = self._tasks.create_task(self._reason(stances, question))

    async def _reason(self, stances: Stances, question: Question) -> None:
        """A call that fails, or outlasts any vote that it could give, is an abstention."""
        conclusion = None
        try:
            async with asyncio.timeout(VOTE_LASTS_S):
                conclusion = (await self._reasoner.reason(question)).bounded()
            self._reasoner_failure = None
        except Exception as error:
            if self._reasoner_failure is None:
                log.exception("the reasoner failed")
            self._reasoner_failure = repr(error)[:200]
            await asyncio.sleep(AFTER_FAILURE_S)
        del self._calls[question.seat]
        stances.conclude(question, conclusion)
        self._bell.ring()

    async def _keep_reporting(self, session: gate_api.Session) -> None:
        def voting() -> Stances | None:
            return self._stances if self._waiting_for is None else None

        for seq in itertools.count(1):
            stances = voting()
            await self._bell.wait(
                lambda: (now := voting()) and now.urgent, stances.report_every_s if stances else REPORT_IDLE_S
            )
            stances = voting()
            # While it catches up, a worker says only that it is alive.
            heading = session.worker, session.session, seq
            report = stances.report(*heading) if stances else Report(*heading, prefix=0)
            while True:
                try:
                    await self._gates.append(report)
                    break
                except Unavailable:
                    await asyncio.sleep(RESEND_GAP_S)
            await asyncio.sleep(self._report_gap_s)

    # Comparing

    async def _keep_comparing(self) -> NoReturn:
        while True:
            await asyncio.sleep(COMPARE_EVERY_S)
            memory = self._memory if self._waiting_for is None else None
            if memory and memory.groups and await self._peers.compare_with_next(memory):
                # Any conclusion may rest on what was wrong. Ending the session takes back every vote.
                self._abandon_stances()
                raise Unavailable("their beliefs needed repair")

    async def _compare(self, view: View) -> Comparison | None:
        await self._bell.wait(lambda: self._waiting_for or self._has_reached(view.prefix), 0.3)
        return self._memory.compare(view) if self._memory else None

    def _has_reached(self, position: int) -> bool:
        return self._memory is not None and self._memory.position >= position

    async def _status(self, position: int) -> api.WorkerStatus:
        await self._bell.wait(lambda: self._waiting_for or self._has_reached(position), 0.8)
        memory = self._memory
        position, groups = (memory.position, len(memory.groups)) if memory else (0, 0)
        outcomes, failure = self._peers.outcomes, self._reasoner_failure
        return api.WorkerStatus(
            self._waiting_for,
            position,
            groups,
            self._calls_made,
            self._peers.distance,
            self._site.cluster.divergence_max,
            outcomes[Outcome.GRAFTED],
            outcomes[Outcome.REJECTED],
            [Trouble("reasoner_failing", f"its reasoner is failing: {failure}")] if failure else [],
        )
