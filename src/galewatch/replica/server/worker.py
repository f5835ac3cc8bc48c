"""The replicas' process: one zone's replica of each group placed on this machine.

A session joins, takes the gate's world and its fold of the evidence, and then follows the gate's feed and
reports. Edits come in that feed. Any gap in it ends the session, and the next one starts afresh. On a machine
without a log member, the feed's events come from a member's feeder.

The log's rounds drive it. Each update from the gate gets one pass, and at most one report follows before the
next. Otherwise it wakes only when a call ends, when a peer asks, to compare, or to say that it is alive.
"""

import asyncio
import dataclasses
import itertools
import logging
import secrets
import time
from collections import deque
from typing import NoReturn

from msgspec.structs import replace

from galewatch.bell import Bell
from galewatch.cluster.config import Port, Site
from galewatch.errors import Unavailable
from galewatch.gate import api as gate_api
from galewatch.gate.client import GateClient
from galewatch.gate.dealer.opening import read_opening
from galewatch.gate.records import Join, Report
from galewatch.gate.state.clock import LAG_S_MAX
from galewatch.gate.support import VOTE_LASTS_S
from galewatch.log.client import LogClient
from galewatch.replica import api
from galewatch.replica.beliefs.texts import read_texts
from galewatch.replica.models.bounds import Abstention
from galewatch.replica.models.choice import Reasoners
from galewatch.replica.reasoner import Question, Seat
from galewatch.replica.repair import exchange
from galewatch.replica.repair.deltas import Outcome
from galewatch.replica.repair.divergence import Comparison, View
from galewatch.replica.server.feeder import Feeder
from galewatch.replica.server.peers import Peers
from galewatch.replica.server.subscriber import Subscriber
from galewatch.replica.voting.options import options_of
from galewatch.replica.voting.stances import REPORT_IDLE_S, Stances
from galewatch.trouble import Trouble
from galewatch.wire.rpc import Server

log = logging.getLogger(__name__)

COMPARE_EVERY_S, CATCH_UP_EVERY_S = 5.0, 0.25
BEHIND_AFTER_S = LAG_S_MAX + REPORT_IDLE_S
"""A worker whose feed has not brought its own report back in so long is not voting."""
TRANSFER_S = 30.0
RESEND_GAP_S = 0.01
AFTER_FAILURE_S = 2.0
"""Before a replica asks a failing reasoner the same question again."""
REPORT_GAP_S = 0.002
"""For each machine, so that all workers together append at most 500 reports a second."""


async def serve(site: Site) -> None:
    await Worker(site, Reasoners(site)).run()


class Worker:
    def __init__(self, site: Site, reasoners: Reasoners) -> None:
        self._site, self._name = site, site.machine.name
        self._reasoners, self._reasoner = reasoners, reasoners.open(None)
        self._reasoner_failure: str | None = None
        self._log = LogClient(site)
        self._gates = GateClient(site, self._log)
        self._peers = Peers(site, self._log, self._gates)
        self._tasks = asyncio.TaskGroup()
        self._bell, self._wants_summaries = Bell(), asyncio.Event()
        self._feeder = Feeder(self._log)
        self._stances = Stances(site.machine.zone)
        self._stances.on_edit = self._feeder.follow
        self._calls: dict[Seat, asyncio.Task[None]] = {}
        self._calls_made = 0
        self._report_gap_s = REPORT_GAP_S
        self._waiting_for: str | None = "its first session"

    async def run(self) -> None:
        server = Server(self._site)
        server.on(api.STATUS, self._status)
        server.on(api.COMPARE, self._compare)
        server.on(api.SUMMARIES, self._offer)
        async with self._tasks:
            self._tasks.create_task(self._feeder.run(server))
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
            tasks.create_task(self._keep_fetching())

    # Following

    async def _follow(self, session: gate_api.Session, tasks: asyncio.TaskGroup) -> NoReturn:
        self._waiting_for, stances = "its replicas to load their beliefs", self._stances
        assignment = await self._gates.ask(gate_api.ASSIGNMENT, session)
        self._peers.meet(assignment.machines)
        self._reasoner = self._reasoners.open(assignment.reasoner)
        stances.options = options_of(assignment.reasoner)
        stances.is_detailed = getattr(self._reasoner, "reads_text", False)
        self._report_gap_s = REPORT_GAP_S * len(assignment.machines)
        subscriber = None
        if session.remote and assignment.groups:
            wanted = api.Subscription(session.worker, session.session, assignment.others, session.index)
            subscriber = Subscriber(self._gates.beside_gates(Port.REPLICAS), wanted)
            session = replace(session, index=max(session.index, await subscriber.subscribe()))
        opening = read_opening(await self._gates.ask(gate_api.OPEN_FEED, session, TRANSFER_S))
        self._peers.begin_session(stances, opening.groups)
        stances.start_from(opening)
        del opening  # It is as large as the beliefs, and this call lasts for the whole session.
        if subscriber:
            subscriber.start_after(stances.index, stances.prefix)
            tasks.create_task(subscriber.go_home())
        self._waiting_for = "its replicas' beliefs to be checked against their peers'"
        if stances.groups:
            await self._peers.obey_retractions(stances)
            await self._peers.repair(stances)
        self._waiting_for = None
        while True:
            self._feeder.reached(stances.index)
            self._end_pass()
            update = await self._gates.ask(
                gate_api.PULL_FEED, replace(session, index=stances.index), TRANSFER_S
            )
            stances.absorb(update, await subscriber.events_to(update) if subscriber else None)

    # Reasoning and reporting

    def _end_pass(self) -> None:
        """Takes up whatever the stances now ask for: calls, other workers' summaries, and a report."""
        stances = self._stances
        calls, stances.calls = stances.calls, {}
        for seat, question in calls.items():
            if seat in self._calls:
                self._calls.pop(seat).cancel()
            if question is not None:
                self._calls_made += 1
                self._calls[seat] = self._tasks.create_task(self._reason(stances, question))
        if stances.beliefs.surroundings.wants_summaries:
            self._wants_summaries.set()
        self._bell.ring()

    async def _reason(self, stances: Stances, question: Question) -> None:
        """A call that fails, or outlasts any vote that it could give, is an abstention."""
        conclusion = None
        try:
            async with asyncio.timeout(VOTE_LASTS_S):
                conclusion = (await self._reasoner.reason(await self._with_texts(question))).bounded()
            self._reasoner_failure = None
        except Abstention:  # A model's bounds count it, and say when it is a trouble.
            await asyncio.sleep(AFTER_FAILURE_S)
        except Exception as error:
            if self._reasoner_failure is None:
                log.exception("the reasoner failed")
            self._reasoner_failure = repr(error)[:200]
            await asyncio.sleep(AFTER_FAILURE_S)
        # A reasoner may catch its cancellation, and the seat may have a newer call by then.
        if self._calls.get(question.seat) is asyncio.current_task():
            del self._calls[question.seat]
            stances.conclude(question, conclusion)
            self._end_pass()

    async def _with_texts(self, question: Question) -> Question:
        if not (positions := self._stances.sampled_at(question)):
            return question
        return dataclasses.replace(question, texts=await read_texts(self._log, positions))

    async def _keep_reporting(self, session: gate_api.Session) -> None:
        unseen = deque[tuple[int, float]]()
        """The index and the time of each report that the feed has yet to reach."""

        def voting() -> Stances | None:
            while unseen and unseen[0][0] <= self._stances.index:
                unseen.popleft()
            is_behind = unseen and time.monotonic() - unseen[0][1] > BEHIND_AFTER_S
            return None if self._waiting_for or is_behind else self._stances

        def is_due() -> bool:
            """A report opens a round of its own, so the next never waits for more than that."""
            return self._stances.urgent and self._stances.index > reported_in and voting() is not None

        reported_in = -1
        for seq in itertools.count(1):
            stances = voting()
            await self._bell.wait(is_due, stances.report_every_s if stances else REPORT_IDLE_S)
            stances, began = voting(), time.monotonic()
            reported_in = stances.index if stances else reported_in
            # While it catches up, or its gate hangs, a worker says only that it is alive.
            heading = session.worker, session.session, seq
            report = stances.report(*heading) if stances else Report(*heading, prefix=0)
            while True:
                try:
                    unseen.append(((await self._gates.append(report)).index, time.monotonic()))
                    break
                except Unavailable:
                    await asyncio.sleep(RESEND_GAP_S)
            if (early_s := began + self._report_gap_s - time.monotonic()) > 0:
                await asyncio.sleep(early_s)

    # Comparing

    async def _keep_comparing(self) -> NoReturn:
        def is_new() -> bool:
            return self._waiting_for is None and self._stances.beliefs.surroundings.is_new

        while True:
            await self._bell.wait(is_new, COMPARE_EVERY_S)
            if is_new():
                await self._peers.catch_up(self._stances)
                self._end_pass()
                await asyncio.sleep(CATCH_UP_EVERY_S)
            elif self._waiting_for is None and self._stances.groups:
                await self._peers.compare_with_next(self._stances)
                await self._peers.compare_summaries(self._stances)

    async def _keep_fetching(self) -> NoReturn:
        while True:
            await self._wants_summaries.wait()
            self._wants_summaries.clear()
            if self._waiting_for is None and self._stances.beliefs.surroundings.wants_summaries:
                await self._peers.fetch_wanted(self._stances)
                self._end_pass()

    async def _offer(self, series: bytes) -> exchange.Offer | None:
        """A worker that is starting may have summaries that a retraction has yet to reach."""
        return (
            None if self._waiting_for else exchange.offer(self._stances.beliefs, self._stances.prefix, series)
        )

    async def _compare(self, view: View) -> Comparison | None:
        await self._bell.wait(lambda: self._waiting_for or self._has_reached(view.prefix), 0.3)
        return self._peers.answer(self._stances, view)

    def _has_reached(self, position: int) -> bool:
        return self._stances.prefix >= position

    async def _status(self, position: int) -> api.WorkerStatus:
        await self._bell.wait(lambda: self._waiting_for or self._has_reached(position), 0.8)
        outcomes, failure = self._peers.outcomes, self._reasoner_failure
        return api.WorkerStatus(
            self._waiting_for,
            self._stances.prefix,
            len(self._stances.groups),
            self._calls_made,
            self._peers.distance,
            self._site.cluster.divergence_max,
            outcomes[Outcome.GRAFTED],
            outcomes[Outcome.REJECTED],
            [Trouble("reasoner_failing", f"its reasoner is failing: {failure}")]
            if failure
            else self._reasoners.troubles,
            dict(self._reasoners.meter.outcomes),
            dict(self._reasoners.meter.tokens),
        )
