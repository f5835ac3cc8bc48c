"""From parsed requests to log entries: has each admitted, and coalesces whatever is waiting into one frame.

An entry costs every log member and every gate about as much as a thousand events do. So small frames leave
a few milliseconds apart, and only a few frames are in flight. Requests queue meanwhile, and frames grow with
the load. A request that finds the gateway idle does not wait.

`admission.py` has the rules for what goes in. This module gives them their clock, and the gates' progress.
"""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections import deque
from collections.abc import Callable, Hashable, Iterator, Sequence
from functools import partial
from typing import NoReturn

import msgspec
from aiohttp import web

from galewatch.errors import Refusal, Unavailable
from galewatch.evidence.frames.frame import Rows, pack_frame
from galewatch.gate import records
from galewatch.gate.state.memory import OrderAnswer
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.intake.admission import OVERLOADED, Admission, Ticket
from galewatch.gateway.intake.costs import Cost, CostEstimator, cost_of_patch, service_without_version
from galewatch.gateway.intake.crowding import Crowding
from galewatch.gateway.intake.departures import Departures
from galewatch.gateway.intake.holdups import Holdups
from galewatch.gateway.intake.progress import FoldWatcher
from galewatch.gateway.intake.serial_senders import SerialSenderDetector
from galewatch.gateway.intake.window import STALE_S
from galewatch.ingest.collector import no_version
from galewatch.log.entries import BatchRefused, BatchStored, FrameBatch, Kind
from galewatch.log.ledger.basis import Basis, Outdated
from galewatch.notifier import Notifier
from galewatch.watchdog import pulse

BODY_BYTES_MAX = 16 << 20
FRAMES_IN_FLIGHT = 3
FRAME_GAP_S = 0.004
SMALL_FRAME_EVENTS = 4000
FRAME_EVENTS_MAX = 65_536
FRAME_BATCHES_MAX = 1024
FRAME_BYTES_MAX = 8 << 20
FRAME_DETAIL_BYTES_MAX = 1 << 20
WORDY_BYTES = 16 << 10
"""A bulk request with more texts and labels travels apart, since the leader may hold back a large frame."""
QUEUED_S_MAX = 0.4
SETTLE_EVERY_S = 0.05
STATEMENTS_MAX = 50_000
"""In one request, since nothing is decided while it is folded. A body of up to 4 MiB may have more."""
ALWAYS_TAKEN_BYTES = 4 << 20
_TIMER_EARLY_S = 0.002

log = logging.getLogger(__name__)


class _Failure(msgspec.Struct, frozen=True):
    """An exception in a future would make a cycle through its traceback, and keep the request's body."""

    kind: type[Unavailable]
    message: str


class _Queued(msgspec.Struct, frozen=True):
    rows: Rows
    batch: FrameBatch
    cost: Cost
    size: int
    is_small: bool
    is_hurried: bool
    basis: Basis
    since: float
    answer: asyncio.Future[BatchStored | BatchRefused | _Failure]

    @property
    def footing(self) -> tuple[int, int, int, bool]:
        """Returns what must be equal for two batches to share a frame."""
        return self.rows.epoch, self.basis.generation, self.basis.tokens_index, self.basis.is_ageless


class _Lane:
    def __init__(self, resend: bool) -> None:
        self.resend = resend
        """Only a frame whose batches all have producers may be sent again after a failover."""
        self.small, self.bulk = deque[_Queued](), deque[_Queued]()
        self.flights = 0
        self.notifier = Notifier()

    def may_send(self) -> bool:
        return bool(self.small or self.bulk) and self.flights < FRAMES_IN_FLIGHT


class Intake:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self.admission, self.watcher, self._estimator = Admission(), FoldWatcher(backend), CostEstimator()
        self.crowding, self._serial_senders = Crowding(), SerialSenderDetector(time.monotonic)
        self._serial_patchers = SerialSenderDetector(time.monotonic)
        self._lanes = {(resend, wordy): _Lane(resend) for resend in (False, True) for wordy in (False, True)}
        self._last_of_producer: dict[str, tuple[_Lane, deque[_Queued], _Queued]] = {}
        self._turns: dict[Ticket, asyncio.Future[None]] = {}
        self._notifier = Notifier()
        self._departures, self.holdups = Departures(), Holdups(backend)
        self.gateways_here, self.events_stored = 1, 0

    def resize(self, series: int, machines: int, gateways_here: int) -> None:
        self.gateways_here, gateways = gateways_here, machines * gateways_here
        self._departures.resize(gateways)
        self._serial_patchers.resize(gateways)
        self.admission.resize(series, gateways)

    def check_room(self, sender: Hashable, size: int = 0, is_text: bool = False) -> None:
        """Raises `Unavailable` if there is no room for the body. Asking first saves reading it in vain."""
        if refusal := self.admission.refusal_unread(sender, size, time.monotonic(), is_text):
            raise Unavailable(refusal)

    @contextlib.contextmanager
    def room_for(self, sender: Hashable, size: int) -> Iterator[None]:
        """Holds room for a body that has arrived, until the block ends."""
        self.check_room(sender, size)
        self.admission.hold(size)
        try:
            yield
        finally:
            self.admission.release(size)

    async def turn_to_parse(self, sender: Hashable, count_events: Callable[[], int]) -> Ticket | None:
        """Waits for the turn of a body that cannot go in now, so that one which is refused is never parsed.

        Give the ticket to `store_rows`, and afterwards in any case to `give_back`.
        """
        admission, now = self.admission, time.monotonic()
        if not admission.is_full(now) or admission.may_be_small(sender, events := count_events(), now):
            return None
        return await self._admit(sender, Cost(self._estimator.guess(events)))

    def give_back(self, turn: Ticket | None) -> None:
        """Frees whatever room the ticket still holds."""
        if turn:
            self.admission.window.note_failed(turn.work)
            turn.work = 0

    async def store_rows(
        self,
        sender: Hashable,
        rows: Rows,
        batch: FrameBatch,
        size: int,
        basis: Basis | None = None,
        turn: Ticket | None = None,
    ) -> BatchStored:
        """Has one request's rows admitted, queues them for a frame, and waits for the log's answer.

        `basis` says how new the tokens and names were when the rows were numbered, and defaults to the
        backend's present one. Raises `Outdated` if the leader finds that too old.
        """
        backend, basis = self._backend, basis or self._backend.basis
        signals = backend.settings.policy.signals if rows.details else {}
        estimate = self._estimator.estimate(rows, signals)
        if estimate.statements > STATEMENTS_MAX and size > ALWAYS_TAKEN_BYTES:
            cause = f"{STATEMENTS_MAX:,} facts and deploy notices, not {estimate.statements:,}: split it"
            raise web.HTTPRequestEntityTooLarge(
                ALWAYS_TAKEN_BYTES, size, text=f"one request may hold {cause}"
            )
        if estimate.versions and (service := service_without_version(rows, signals)) is not None:
            await backend.warn(*no_version(service))  # First, so that none is stored in silence.
        if estimate.statements:
            await self._await_leaders_turn(sender, estimate.cost, batch)
        with self._serial_senders.request(sender) as is_hurried:
            ticket = self._use(turn, estimate.cost) or await self._admit(sender, estimate.cost)
            answer, now = asyncio.get_running_loop().create_future(), time.monotonic()
            queued = _Queued(
                rows, batch, estimate.cost, size, ticket.is_small, is_hurried, basis, now, answer
            )
            self._enqueue(queued)
            verdict = await queued.answer
        if isinstance(verdict, _Failure):
            raise verdict.kind(verdict.message)
        if isinstance(verdict, BatchRefused):
            raise Refusal(verdict.code, verdict.message)
        self.events_stored += verdict.count
        self._estimator.note_stored(estimate)
        backend.unmatched.count_matched(backend.names.index.catalog, rows.series)
        backend.unmatched.suspect(rows.unmatched, rows.unmatched_instances)
        backend.unmatched.suspect_packed(rows.packed_unmatched)
        backend.unmatched.ignored += rows.ignored
        return verdict

    async def store_patch(
        self,
        sender: Hashable,
        producer: str | None,
        record: records.Record,
        size: int,
        resend: bool,
        patience_s: float,
    ) -> OrderAnswer:
        """Returns the gates' answer. It may raise `Outdated`, if the tokens change meanwhile."""
        gates, basis = self._backend.gates, self._backend.tokens.basis
        with self._serial_patchers.request((sender, producer)) as is_hurried:
            work = (await self._admit(sender, cost_of_patch(size))).work
            try:
                if is_hurried:
                    self._departures.stay_awake()
                else:
                    await self._departures.before_the_next_nap()
                appended = await gates.append(record, resend=resend, basis=basis, is_hurried=is_hurried)
            except BaseException:
                self.admission.window.note_failed(work)
                raise
            self._note_stored(work, appended.index, appended.verdicts)
            return await gates.answer_to(record, appended, patience_s)

    async def _await_leaders_turn(self, sender: Hashable, cost: Cost, batch: FrameBatch) -> None:
        """The copies of a producer's batch share one turn."""
        if work_s := self.admission.to_book(sender, cost, time.monotonic()):
            key = f"{batch.producer}/{batch.seq}/{batch.digest}" if batch.producer else secrets.token_hex(8)
            while wait_s := await self._backend.log.book(work_s, key=key):
                await asyncio.sleep(wait_s)
            if cost.work > self.admission.window.largest:
                await self._check_gates_are_current()

    async def _check_gates_are_current(self) -> None:
        """Slow gates may still be at another gateway's huge body, which no probe of this one has met."""
        window = self.admission.window
        if window.lag_s(time.monotonic()) < STALE_S:
            head = await self._backend.log.barrier()
            window.note_stored(0, head.index, head.position)
            window.begin_probe(began := time.monotonic())
            self._notifier.notify()
            if await self._notifier.wait(lambda: not window.probes or window.probes[0].time > began, STALE_S):
                return
        raise Unavailable(OVERLOADED)

    def _use(self, turn: Ticket | None, cost: Cost) -> Ticket | None:
        """Spends the ticket that a body got before it was parsed, at the body's real cost.

        Returns None if the body must still be admitted: it had no ticket, or has proved to be huge.
        """
        if not (turn and turn.work) or cost.work > max(turn.work, self.admission.window.largest):
            self.give_back(turn)
            return None
        self.admission.correct(turn, cost, time.monotonic())
        if turn.refusal:
            raise Unavailable(turn.refusal)
        turn.work = 0  # The frame answers for it now.
        return turn

    async def _admit(self, sender: Hashable, cost: Cost) -> Ticket:
        ticket = self.admission.admit(sender, cost, time.monotonic())
        if ticket.is_waiting:
            self.holdups.note_wait(sender)
            turn = self._turns[ticket] = asyncio.get_running_loop().create_future()
            self._notifier.notify()
            try:
                await turn
            except asyncio.CancelledError:
                if not (ticket.is_waiting or ticket.refusal or turn.cancelled()):
                    self.admission.window.note_failed(ticket.work)
                raise
        if ticket.refusal:
            raise Unavailable(ticket.refusal)
        return ticket

    def _settle(self) -> None:
        for ticket in self.admission.settle(time.monotonic()):
            if not (turn := self._turns.pop(ticket)).cancelled():
                turn.set_result(None)
            elif not ticket.refusal:
                self.admission.window.note_failed(ticket.work)

    def _note_stored(self, work: int, log_index: int, verdicts: Sequence[BatchStored | BatchRefused]) -> None:
        window, last = self.admission.window, verdicts[-1]
        due_at = window.probe_due_at()
        window.note_stored(work, log_index, last.first if isinstance(last, BatchStored) else None)
        if window.probe_due_at() < due_at:
            self._notifier.notify()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for job in (
                self.watcher.run(),
                self._keep_probing(),
                self._keep_observing(),
                self._keep_settling(),
            ):
                tasks.create_task(job)
            pulse.vital(tasks.create_task(self._departures.run()))
            tasks.create_task(self.crowding.watch_for_stalls(self._ask_own_log))
            for lane in self._lanes.values():
                pulse.vital(tasks.create_task(self._keep_sending(lane, tasks)))

    async def _keep_probing(self) -> NoReturn:
        def is_due_before(due_at: float) -> bool:
            return window.probe_due_at() < due_at

        window = self.admission.window
        while True:
            due_at = window.probe_due_at()
            if (wait_s := due_at - time.monotonic()) > _TIMER_EARLY_S:
                await self._notifier.wait(partial(is_due_before, due_at), min(wait_s, 60))
            else:
                window.begin_probe(time.monotonic())
                self._notifier.notify()

    async def _keep_observing(self) -> NoReturn:
        probes = self.admission.window.probes
        while True:
            if await self._notifier.wait(lambda: probes, 60):
                now = time.monotonic()
                progress = await self.watcher.ask([(probe.log_index, now - probe.time) for probe in probes])
                while probes and probes[0].log_index <= progress.log_index:
                    self.admission.observe(progress.decisions_owed, progress.busy_share, time.monotonic())
                self._settle()
                self._notifier.notify()

    async def _keep_settling(self) -> NoReturn:
        while True:
            if await self._notifier.wait(lambda: self.admission.has_waiting, 60):
                self._settle()
                await asyncio.sleep(SETTLE_EVERY_S)

    async def _ask_own_log(self) -> None:
        if self._backend.local_machine.machine.holds_log:
            await self._backend.log.status()

    def _enqueue(self, queued: _Queued) -> None:
        """A batch follows its producer's last while that is unanswered, so that it cannot overtake it."""
        producer = queued.batch.producer
        if producer is not None and producer in self._last_of_producer:
            lane, queue, _ = self._last_of_producer[producer]
        else:
            is_wordy = not queued.is_small and queued.cost.detail_bytes > WORDY_BYTES
            lane = self._lanes[producer is not None, is_wordy]
            queue = lane.small if queued.is_small else lane.bulk
        if producer is not None:
            self._last_of_producer[producer] = lane, queue, queued
        queue.append(queued)
        lane.notifier.notify()

    async def _keep_sending(self, lane: _Lane, tasks: asyncio.TaskGroup) -> NoReturn:
        not_before = -math.inf
        while True:
            if not await lane.notifier.wait(lane.may_send, 60):
                continue
            if (early_s := not_before - time.monotonic()) > 0:
                await asyncio.sleep(early_s)
            await self._departures.next()
            if frame := _take_frame(lane):
                work = sum(queued.cost.work for queued in frame)
                not_before = time.monotonic() + FRAME_GAP_S * (work < SMALL_FRAME_EVENTS)
                lane.flights += 1
                tasks.create_task(self._send(frame, work, lane))

    async def _send(self, frame: list[_Queued], work: int, lane: _Lane) -> None:
        answers: Sequence[BatchStored | BatchRefused | _Failure]
        try:
            appended = await self._backend.log.append(
                Kind.EVENTS,
                pack_frame([queued.rows for queued in frame]),
                [queued.batch for queued in frame],
                resend=lane.resend,
                basis=min((queued.basis for queued in frame), key=lambda basis: basis.names_index or 0),
                is_modest=all(queued.is_small for queued in frame),
                is_hurried=any(queued.is_hurried for queued in frame),
            )
        except Unavailable as error:
            # Those who queued behind this frame have waited as long, and would fail the same way.
            stale = time.monotonic() - QUEUED_S_MAX
            for queue in () if isinstance(error, Outdated) else (lane.small, lane.bulk):
                while queue and queue[0].since < stale:
                    frame.append(queue.popleft())
            answers = [_Failure(type(error), str(error))] * len(frame)
        except Exception as error:
            # Whichever request is to blame, the others' senders must try again, and the gateway must live.
            log.exception("a frame of %d batches could not be appended", len(frame))
            answers = [_Failure(Unavailable, f"its frame could not be appended: {error}")] * len(frame)
        else:
            self._note_stored(work, appended.index, answers := appended.verdicts)
        finally:
            lane.flights -= 1
            lane.notifier.notify()
        for queued, answer in zip(frame, answers, strict=True):
            self._answer(queued, answer)

    def _answer(self, queued: _Queued, answer: BatchStored | BatchRefused | _Failure) -> None:
        if isinstance(answer, _Failure):
            self.admission.window.note_failed(queued.cost.work)
        if (producer := queued.batch.producer) is not None:
            last = self._last_of_producer.get(producer)
            if last and last[2] is queued:
                del self._last_of_producer[producer]
        if not queued.answer.done():
            queued.answer.set_result(answer)


def _take_frame(lane: _Lane) -> list[_Queued]:
    """All of one epoch, since a frame is read with one catalog, and all authorised by the same tokens."""
    frame: list[_Queued] = []
    work = size = detail_bytes = 0
    for queue in lane.small, lane.bulk:
        while queue and work < FRAME_EVENTS_MAX and len(frame) < FRAME_BATCHES_MAX:
            queued = queue[0]
            size, detail_bytes = size + queued.size, detail_bytes + queued.cost.detail_bytes
            is_full = size > FRAME_BYTES_MAX or detail_bytes > FRAME_DETAIL_BYTES_MAX
            if frame and (is_full or queued.footing != frame[0].footing):
                break
            frame.append(queue.popleft())
            work += queued.cost.work
    return frame
