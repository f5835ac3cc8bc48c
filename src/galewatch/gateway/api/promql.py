"""Sends the policy's PromQL queries to the `prometheus` setting, and stores the answers.

One member asks for all, so that Prometheus gets each query once: the one whose answer is the last in the log.
When no answer has come for too long, the others try too, one after another and the log's leader first.
Only liveness rests on that. If several ask, the fold still counts each scrape once.
"""

import asyncio
import contextlib
import logging
import math
from functools import partial
from itertools import chain
from typing import NoReturn

from yarl import URL

from galewatch.actuators import credentials
from galewatch.actuators.http import Caller, NoAnswer
from galewatch.actuators.prometheus import ask_together, in_pieces, send_query
from galewatch.errors import InvalidInput, Unavailable
from galewatch.evidence.answers import LATEST, Answered
from galewatch.gateway.api.telemetry import reader_of, store
from galewatch.gateway.backend.backend import REFRESH_EVERY_S, Backend, next_beat
from galewatch.gateway.intake.intake import Intake
from galewatch.ingest import site_match
from galewatch.ingest.backdated import Backdated
from galewatch.ingest.queries import ANSWER_BYTES_MAX, decode_answer, elements_of
from galewatch.ingest.scrape_dates import NOW, STAMP, TAG, WHAT_TIME, AllEnded, Element, Measurement, Query

log = logging.getLogger(__name__)

PATIENCE_S = 10.0
RETRY_S = 15.0
"""While a query fails for all, members other than the leader try it no more often than this."""
SETTLED_S = 5.0
"""Remote write holds a sample back for this long. So pieces, which must agree, ask about a moment as old."""
SENDER = -1
"""For the intake's shares, in which all queries count as one sender."""


class QueryTurn:
    """When this member should send one signal's query. No IO, and `now` is monotonic."""

    def __init__(self, now: float) -> None:
        self.last_ts = 0.0
        """Of the log's last whole answer."""
        self.own_ts: tuple[float, ...] = ()
        """Of the last that this member has stored, and of one that it has tried to store since."""
        self.answered_at, self.asked_at = now, -math.inf
        self.failure = ""
        """Of this member's last try."""
        self.backdated = Backdated()

    def see(self, last_ts: float, now: float) -> None:
        if last_ts != self.last_ts:
            self.last_ts, self.answered_at = last_ts, now

    def is_due(self, query: Query, rank: int, now: float) -> bool:
        """The leader's `rank` is 0."""
        is_own = self.last_ts in self.own_ts
        rest_s = query.every_s if is_own or not rank else max(query.every_s, RETRY_S)
        if now - self.asked_at < rest_s - REFRESH_EVERY_S / 2:
            return False
        # Whoever answered last gets time for a slow answer, but never so much that the series fall silent.
        grace_s = min(PATIENCE_S, (query.unknown_after_s - query.every_s) / 4)
        wait_s = query.every_s + grace_s * (1 + rank / 4) if self.last_ts else grace_s * rank
        return is_own or now - self.answered_at >= wait_s


class SlowScrapes:
    """Finds series that are scraped so seldom that they fall silent in between, and so never make a run."""

    def __init__(self) -> None:
        self._overdue: dict[frozenset[tuple[str, str]], float] = {}

    def gap_s(self, query: Query, measured: list[Measurement], asked_at: float) -> float:
        """Between two scrapes of such a series, if this answer shows one. Otherwise 0."""
        overdue, self._overdue, gap_s = self._overdue, {}, 0.0
        for one in measured:
            if one.is_held or one.is_stale:
                continue
            oldest = one.ts - one.span_s
            if overdue:
                gap_s = max(gap_s, oldest - overdue.get(one.identity, oldest))
            if asked_at + 2 * query.every_s - oldest > query.unknown_after_s:
                self._overdue[one.identity] = oldest
        return gap_s if gap_s >= query.unknown_after_s else 0.0


class PromqlPoller:
    def __init__(self, backend: Backend, intake: Intake) -> None:
        self._backend, self._intake = backend, intake
        self._caller = Caller(timeout_s=PATIENCE_S, bytes_max=ANSWER_BYTES_MAX)
        self._signals: dict[str, tuple[QueryTurn, SlowScrapes]] = {}
        self._asking: dict[str, asyncio.Task[None]] = {}

    async def run(self) -> NoReturn:
        await self._backend.until_ready()
        async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
            stack.push_async_callback(self._caller.close)
            while True:
                with contextlib.suppress(Unavailable):
                    await self._start_due(tasks)
                await next_beat(REFRESH_EVERY_S)
        raise AssertionError("the queries have stopped")

    async def _start_due(self, tasks: asyncio.TaskGroup) -> None:
        backend, queries, clock = self._backend, queries_of(self._backend), asyncio.get_running_loop().time
        self._asking = {name: task for name, task in self._asking.items() if not task.done()}
        self._signals = {
            name: self._signals.get(name) or (QueryTurn(clock()), SlowScrapes()) for name in queries
        }
        if not (queries and backend.local_machine.machine.holds_log):
            return
        leader, own = (await backend.log.status()).leader, backend.local_machine.machine.name
        members = {own, *(one.name for one in backend.settings.machines if one.holds_log)}
        rank = sorted(members, key=lambda name: (name != leader, name)).index(own)
        answers = await backend.gates.ask_any(LATEST, await backend.head_index())
        for name, (turn, slow) in self._signals.items():
            turn.see(answers.get(name, Answered()).ts, clock())
            if name not in self._asking and turn.is_due(queries[name], rank, clock()):
                turn.asked_at = clock()
                self._asking[name] = tasks.create_task(self._take_turn(name, queries[name], turn, slow))

    async def _take_turn(self, name: str, query: Query, turn: QueryTurn, slow: SlowScrapes) -> None:
        try:
            failure = await self._ask_and_store(name, query, turn, slow)
        except (Unavailable, InvalidInput) as error:
            failure = f"its answers cannot be stored: {error}"
        if failure and not turn.failure:
            log.warning("the query of %s fails: %s", name, failure)
        turn.failure = failure
        if failure and asyncio.get_running_loop().time() - turn.answered_at >= query.unknown_after_s:
            summary = f"The query of {name} is failing, so it supports no action or undo: {failure}"
            with contextlib.suppress(Unavailable, InvalidInput):  # The next failure tries again.
                await self._backend.warn(f"query {name}", summary)

    async def _ask_and_store(self, name: str, query: Query, turn: QueryTurn, slow: SlowScrapes) -> str:
        """Returns why the query failed, or "" if it did not."""
        backend, ts, follows, failure = self._backend, self._backend.log.clock.time(), turn.last_ts, ""
        try:
            measured = await ask(backend, self._caller, query, PATIENCE_S)
            await backend.catch_up()
            await backend.names.load_directory()
            redated = await asyncio.to_thread(turn.backdated.redated, query, measured, ts, follows)
            collected = await asyncio.to_thread(
                decode_answer, name, redated, reader_of(backend), ts, "", query
            )
            if gap_s := await asyncio.to_thread(slow.gap_s, query, measured, ts):
                collected.notices[f"query {name}"] = (
                    f"The query of {name} reads series whose scrapes are {gap_s:.0f} s apart, so they fall"
                    " silent in between. Raise the policy's `unknown_after_s`, or scrape them more often"
                )
        except AllEnded as error:
            collected = decode_answer(name, [], reader_of(backend), ts, "", query)
            collected.notices[f"query {name}"] = f"The query of {name} gives no readings: {error}"
        except (InvalidInput, NoAnswer, TimeoutError) as error:
            failure = str(error) or f"Prometheus gave no answer within {PATIENCE_S:g} s"
            slow.gap_s(query, [], ts)  # An outage of Prometheus is no scrape interval.
            collected = decode_answer(name, [], reader_of(backend), ts, failure, query)
        answers = await backend.gates.ask_any(LATEST, await backend.head_index())
        if queries_of(backend).get(name) != query or answers.get(name, Answered()).ts != follows:
            return ""  # Meanwhile the query was edited, or another member has answered.
        if not failure:
            turn.own_ts = (follows, ts) if follows in turn.own_ts else (ts,)
        await store(backend, self._intake, SENDER, collected)
        return failure


def queries_of(backend: Backend) -> dict[str, Query]:
    settings = backend.settings
    return Query.all_of(settings.policy, site_match.parsed(settings.controls.setting(site_match.SETTING)))


async def ask(backend: Backend, caller: Caller, query: Query, patience_s: float) -> list[Measurement]:
    if (setting := backend.settings.controls.setting("prometheus")) is None:
        raise InvalidInput("no server is set. Run `galewatch settings set prometheus URL`")
    base, ts = credentials.resolve(backend.local_machine.folder, setting), backend.log.clock.time()
    async with asyncio.timeout(patience_s):
        elements = await fetch(caller, base, query)
    return await asyncio.to_thread(query.measurements, elements, ts)


async def fetch(caller: Caller, base: URL, query: Query) -> list[Element]:
    """Returns the answers to the query and to its questions. Most queries take one request."""
    if len(pieces := in_pieces(query.parts(), base, query.stamp())) > 1:
        now = await send_query(caller, base, WHAT_TIME, elements_of)
        base = _as_of(base, now, ago_s=min(SETTLED_S, query.every_s / 3))
    answers = await ask_together(pieces, partial(send_query, caller, base, read=elements_of), _stamp_of)
    elements = list(chain.from_iterable(answers))
    for piece in in_pieces(query.questions_of_origin(elements), base):
        elements += await send_query(caller, _as_of(base, elements), piece, elements_of)
    return elements


def _as_of(base: URL, elements: list[Element], ago_s: float = 0.0) -> URL:
    """Returns the server's address for further questions about the moment that these elements are of."""
    times = [float(element.value[1]) for element in elements if element.metric.get(TAG) == NOW]
    return base.update_query(time=f"{times[0] - ago_s:.3f}") if times else base


def _stamp_of(elements: list[Element]) -> str | None:
    return next((element.value[1] for element in elements if element.metric.get(TAG) == STAMP), None)
