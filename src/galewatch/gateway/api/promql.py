"""Sends the policy's PromQL queries to each site's `prometheus`, and stores the answers.

A site has five machines that may ask. One asks for all, so that Prometheus gets each query once: the one
whose answer is the last in the log. When no answer has come for too long, the others try too, in turn.
Only liveness rests on that. If several ask, the fold still counts each scrape once.
"""

import asyncio
import contextlib
import logging
import math
from functools import partial
from itertools import chain
from typing import NamedTuple, NoReturn

from yarl import URL

from galewatch.actuators import credentials
from galewatch.actuators.http import Caller, NoAnswer
from galewatch.actuators.prometheus import ask_together, in_pieces, send_query
from galewatch.errors import InvalidInput, Unavailable
from galewatch.evidence.answers import LATEST, Answered, Answers
from galewatch.gate.api import ClusterSettings
from galewatch.gate.state.sites import Site, machines_for, share_a_store
from galewatch.gateway.api.telemetry import reader_of, store
from galewatch.gateway.backend.backend import REFRESH_EVERY_S, Backend, next_beat
from galewatch.gateway.intake.holdups import QUERIES
from galewatch.gateway.intake.intake import Intake
from galewatch.ingest.backdated import Backdated
from galewatch.ingest.queries import ANSWER_BYTES_MAX, decode_answer, elements_of
from galewatch.ingest.scrape_dates import NOW, STAMP, TAG, WHAT_TIME, AllEnded, Element, Measurement, Query
from galewatch.log.ledger.basis import Outdated
from galewatch.policy.sites.names import UNNAMED, at_site, entry_at, in_words, key_at

log = logging.getLogger(__name__)

PATIENCE_S = 10.0
RETRY_S = 15.0
"""While a query fails for all, machines other than the first try it no more often than this."""
SETTLED_S = 5.0
"""Remote write holds a sample back for this long. So pieces, which must agree, ask about a moment as old."""
ENTRY_S = 20e-6
"""Fetching the latest answers costs about so much for each, so fetches are at least that far apart."""
HUNG_STORES_MAX = 12
"""It gives 24 connections to each of 1,000 sites, within the files that a gateway keeps from its clients."""
SENDER = -1
"""For the intake's shares, in which all queries count as one sender."""
_NEVER_ANSWERED = Answered()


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
        """The `rank` of the site's first machine is 0."""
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


class LatestAnswers:
    """Asks a gate how every query has lately gone. Callers that come together share one question."""

    def __init__(self, backend: Backend) -> None:
        self._backend, self._asking = backend, asyncio.Lock()
        self._answers: Answers = {}
        self._begun = self._ended = 0
        """The numbers of the last question that was begun, and of the last that was answered."""

    async def now(self) -> Answers:
        """What it returns is as new as the log was when it was called."""
        begun = self._begun
        async with self._asking:
            if self._ended <= begun:
                await asyncio.sleep(ENTRY_S * max(0, len(self._answers) - 100))
                self._begun += 1
                self._answers = await self._backend.gates.ask_any(LATEST, await self._backend.head_index())
                self._ended = self._begun
            return self._answers


class Duty(NamedTuple):
    """A site whose queries this machine may have to send."""

    site: str
    machines: list[str]
    queries: dict[str, Query]


class PromqlPoller:
    def __init__(self, backend: Backend, intake: Intake) -> None:
        self._backend, self._intake, self._latest = backend, intake, LatestAnswers(backend)
        self._caller = Caller(
            timeout_s=PATIENCE_S, bytes_max=ANSWER_BYTES_MAX, hung_servers_max=HUNG_STORES_MAX
        )
        self._duties: list[Duty] = []
        self._duties_rest_on: object = None
        self._turns: dict[str, tuple[QueryTurn, SlowScrapes]] = {}
        self._asking: dict[str, asyncio.Task[None]] = {}
        """These two have the keys of `Answers`."""

    async def run(self) -> NoReturn:
        await self._backend.until_ready()
        async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
            stack.push_async_callback(self._caller.close)
            while True:
                with contextlib.suppress(Unavailable):
                    await self._start_due(tasks)
                await next_beat(REFRESH_EVERY_S)
        raise AssertionError("the queries have stopped")

    def _follow_settings(self, settings: ClusterSettings, now: float) -> None:
        controls, own = settings.controls, self._backend.local_machine.machine
        rests_on = settings.policy, settings.machines, controls.site(UNNAMED), controls.sites
        if rests_on == self._duties_rest_on:
            return
        self._duties_rest_on, self._duties = rests_on, []
        machines = settings.machines + [own] * (own.holds_log and own not in settings.machines)
        for site in queried_sites(settings):
            if own.name in (order := machines_for(site.name, machines)):
                self._duties.append(Duty(site.name, order, queries_of(self._backend, site.name)))
        keys = (entry_at(name, duty.site) for duty in self._duties for name in duty.queries)
        self._turns = {key: self._turns.get(key) or (QueryTurn(now), SlowScrapes()) for key in keys}

    async def _start_due(self, tasks: asyncio.TaskGroup) -> None:
        backend, clock = self._backend, asyncio.get_running_loop().time
        self._asking = {key: task for key, task in self._asking.items() if not task.done()}
        self._follow_settings(backend.settings, clock())
        if not self._turns:
            return
        own = backend.local_machine.machine
        leader = (await backend.log.status()).leader if own.holds_log else None
        answers, now = await self._latest.now(), clock()
        for site, machines, queries in self._duties:
            # The log's leader is known to be up, so it goes first at the site that the members read.
            rank = (machines if site else sorted(machines, key=lambda name: name != leader)).index(own.name)
            for name, query in queries.items():
                turn, slow = self._turns[key := entry_at(name, site)]
                turn.see(answers.get(key, _NEVER_ANSWERED).ts, now)
                if key not in self._asking and turn.is_due(query, rank, now):
                    turn.asked_at = now
                    self._asking[key] = tasks.create_task(self._take_turn(name, query, turn, slow, site))

    async def _take_turn(
        self, name: str, query: Query, turn: QueryTurn, slow: SlowScrapes, site: str
    ) -> None:
        try:
            failure = await self._ask_and_store(name, query, turn, slow, site)
        except (Unavailable, InvalidInput) as error:
            failure = f"its answers cannot be stored: {error}"
        if failure and not turn.failure:
            log.warning("the query of %s%s fails: %s", name, at_site(site), failure)
        turn.failure = failure
        if failure and asyncio.get_running_loop().time() - turn.answered_at >= query.unknown_after_s:
            summary = f"The query of {name}{at_site(site)} is failing, so it supports no action or undo"
            with contextlib.suppress(Unavailable, InvalidInput):  # The next failure tries again.
                await self._backend.warn(key_at(f"query {name}", site), f"{summary}: {failure}")

    async def _ask_and_store(
        self, name: str, query: Query, turn: QueryTurn, slow: SlowScrapes, site: str = UNNAMED
    ) -> str:
        """Returns why the query failed, or "" if it did not."""
        backend, ts, follows, failure = self._backend, self._backend.log.clock.time(), turn.last_ts, ""
        asked, notice, redated = backend.settings.controls.site(site), "", list[Measurement]()
        try:
            answered = await ask(backend, self._caller, query, PATIENCE_S, site)
            await backend.catch_up()
            await backend.names.load_directory()
            measured, notice = _without_shared(backend, asked, answered)
            redated = await asyncio.to_thread(turn.backdated.redated, query, measured, ts, follows)
            collected = await asyncio.to_thread(
                decode_answer, name, redated, reader_of(backend), ts, "", query, site
            )
            if gap_s := await asyncio.to_thread(slow.gap_s, query, measured, ts):
                notice = (
                    f"reads series whose scrapes are {gap_s:.0f} s apart, so they fall"
                    " silent in between. Raise the policy's `unknown_after_s`, or scrape them more often"
                )
        except AllEnded as error:
            collected = decode_answer(name, [], reader_of(backend), ts, "", query, site)
            notice, redated = f"gives no readings: {error}", []
        except (InvalidInput, NoAnswer, TimeoutError) as error:
            failure, redated = str(error) or f"Prometheus gave no answer within {PATIENCE_S:g} s", []
            slow.gap_s(query, [], ts)  # An outage of Prometheus is no scrape interval.
            collected = decode_answer(name, [], reader_of(backend), ts, failure, query, site)
        gives_up_at = asyncio.get_running_loop().time() + PATIENCE_S
        while await self._is_wanted(name, query, asked, follows):
            if notice:
                summary = f"The query of {name}{at_site(site)} {notice}"
                collected.notices[key_at(f"query {name}", site)] = summary
            if not failure:
                turn.own_ts = (follows, ts) if follows in turn.own_ts else (ts,)
            try:
                await store(backend, self._intake, QUERIES, SENDER, collected)
                return failure
            except Outdated:  # The setting of any other site does that too, so the answer is read again.
                if asyncio.get_running_loop().time() > gives_up_at:
                    raise
            except Unavailable as error:
                self._intake.holdups.note_refusal(QUERIES, SENDER, str(error))
                raise
            await backend.catch_up()
            if queries_of(backend, site).get(name) == query:
                collected = await asyncio.to_thread(
                    decode_answer, name, redated, reader_of(backend), ts, failure, query, site
                )
        return ""

    async def _is_wanted(self, name: str, query: Query, asked: Site, follows: float) -> bool:
        """An answer is not, once another machine has answered, or the query or the server has changed."""
        if (await self._latest.now()).get(entry_at(name, asked.name), _NEVER_ANSWERED).ts != follows:
            return False
        is_moved = self._backend.settings.controls.site(asked.name).prometheus != asked.prometheus
        return not is_moved and queries_of(self._backend, asked.name).get(name) == query


def queried_sites(settings: ClusterSettings) -> list[Site]:
    """If no site has a `prometheus`, the queries fail at the site with no name, and a person is paged."""
    sites = settings.controls.all_sites
    return [site for site in sites if site.prometheus] or sites[:1]


def queries_of(backend: Backend, site: str = UNNAMED) -> dict[str, Query]:
    return Query.all_of(backend.settings.policy, backend.settings.controls.site(site).match)


def _without_shared(
    backend: Backend, asked: Site, answered: list[Measurement]
) -> tuple[list[Measurement], str]:
    """Leaves out the elements that also fit another site of the same store, and words that for a page."""
    controls = backend.settings.controls
    if not (controls.sites and asked.match):
        return answered, ""
    own, rivals, fitting = [], set[str](), backend.sites.routes.fitting
    for element in answered:
        others = (controls.site(name) for name in fitting(element.labels) if name != asked.name)
        if sharing := {other.name for other in others if share_a_store(asked, other)}:
            rivals |= sharing
        else:
            own.append(element)
    if not rivals:
        return own, ""
    return own, f"gives series that also fit the `match` of {in_words(min(rivals))}, and those are left out"


async def ask(
    backend: Backend, caller: Caller, query: Query, patience_s: float, site: str = UNNAMED
) -> list[Measurement]:
    if (setting := backend.settings.controls.site(site).prometheus) is None:
        raise InvalidInput("no server is set. Run `galewatch settings set prometheus URL`")
    base, ts = credentials.resolve(backend.local_machine.folder, setting), backend.log.clock.time()
    async with asyncio.timeout(patience_s):
        elements = await fetch(caller, base, query)
    return await asyncio.to_thread(query.measurements, elements, ts)


async def fetch(caller: Caller, base: URL, query: Query) -> list[Element]:
    """Returns the answers to the query and to its questions. Most queries take one request.

    One that takes several anyway leaves some questions until the first answers show that they are needed.
    """

    def follow_ups(first: list[list[Element]]) -> list[str]:
        return in_pieces(query.further_parts(chain.from_iterable(first)), base, stamp, has_others=True)

    if len(pieces := in_pieces(query.parts(), base, stamp := query.stamp())) > 1:
        pieces = in_pieces(query.first_parts(), base, stamp, has_others=True)
        now = await send_query(caller, base, WHAT_TIME, elements_of)
        base = _as_of(base, now, ago_s=min(SETTLED_S, query.every_s / 3))
    send = partial(send_query, caller, base, read=elements_of)
    answers = await ask_together(pieces, send, _stamp_of, follow_ups)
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
