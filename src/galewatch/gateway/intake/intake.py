"""From parsed requests to log entries: coalesces whatever is waiting into one frame.

An entry costs every log member and every gate about as much as a thousand events do. So small frames leave
a few milliseconds apart, and only a few frames are in flight. Requests queue meanwhile, and frames grow with
the load. A request that finds the gateway idle does not wait. When the gates are the limit, modest
senders go first and are not held back.
"""

import asyncio
import contextlib
import logging
import time
from collections import deque
from collections.abc import Iterator, Sequence
from typing import NoReturn

import msgspec
from aiohttp import web

from galewatch.errors import Refusal, Unavailable
from galewatch.evidence.frames.frame import Rows, pack_frame
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.intake.admission import Admission
from galewatch.gateway.intake.crowding import Crowding
from galewatch.gateway.intake.new_pods import NewPodCounter
from galewatch.gateway.intake.pace import IntakePace
from galewatch.gateway.intake.serial_senders import SerialSenderDetector
from galewatch.gateway.intake.shares import SenderShares
from galewatch.gateway.intake.statements import StatementQueue, service_without_version
from galewatch.ingest.collector import no_version
from galewatch.log.entries import BatchRefused, BatchStored, FrameBatch, Kind
from galewatch.log.ledger.basis import Basis, Outdated
from galewatch.notifier import Notifier
from galewatch.watchdog import pulse

BODY_BYTES_MAX = 16 << 20
HELD_BYTES_MAX = 96 << 20
"""Of request bodies, from their last byte to their answer. Beyond it, requests are turned away."""
HELD_BYTES_RESERVED = 16 << 20
"""More room, for modest senders only."""
HELD_BYTES_EACH = 4096
FRAMES_IN_FLIGHT = 3
FRAME_GAP_S = 0.004
SMALL_FRAME_EVENTS = 4000
FRAME_EVENTS_MAX = 65_536
FRAME_BATCHES_MAX = 1024
FRAME_BYTES_MAX = 8 << 20
FRAME_BULK_BYTES_MAX = 1 << 20
BULK_BYTES_PER_SHARE = 4
"""Texts and labels cost the log's links as samples cost the gates, so they have shares of their own."""
QUEUED_S_MAX = 0.4
NEW_PODS_WAIT_S = 1.0
"""A request with new pods is small for its weight, so it is turned away by how long its queue has waited."""
STATEMENT_WEIGHT = 100
"""A fact or a deploy notice takes the gate through Python, which costs as much as this many samples."""
NEW_POD_WEIGHT = 200
"""Likewise for a series' first sample from a pod that the inventory does not list."""
STATEMENTS_MAX = 50_000
"""In one request, since nothing is decided while it is folded. A body of up to 4 MiB may have more."""
ALWAYS_TAKEN_BYTES = 4 << 20

log = logging.getLogger(__name__)


class _Failure(msgspec.Struct, frozen=True):
    """An exception in a future would make a cycle through its traceback, and keep the request's body."""

    kind: type[Unavailable]
    message: str


class _Waiting(msgspec.Struct, frozen=True):
    sender: int
    rows: Rows
    batch: FrameBatch
    weight: int
    """What it costs the gate, in samples."""
    size: int
    bulk: int
    """The bytes of its texts, labels and names."""
    is_modest: bool
    """In both respects."""
    is_rationed: bool
    is_hurried: bool
    basis: Basis
    since: float
    answer: asyncio.Future[BatchStored | BatchRefused | _Failure]

    @property
    def footing(self) -> tuple[int, int, int, bool]:
        """What all of a frame's batches must share."""
        return self.rows.epoch, self.basis.generation, self.basis.tokens_index, self.basis.is_ageless


class _Lane:
    def __init__(self, resend: bool) -> None:
        self.resend = resend
        """Only a frame whose batches all have producers may be sent again after a failover."""
        self.modest, self.others = deque[_Waiting](), deque[_Waiting]()
        self.flights = 0


class Intake:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._lanes = {(resend, bulky): _Lane(resend) for resend in (False, True) for bulky in (False, True)}
        """The leader holds back or declines a large frame, so what is bulky travels apart from the rest."""
        self._last_of_producer: dict[str, tuple[_Lane, _Waiting]] = {}
        self._notifier = Notifier()
        self._held_bytes = 0
        self.pace, self._shares, self._bulk_shares = (
            IntakePace(backend, self._notifier),
            SenderShares(),
            SenderShares(),
        )
        self._statements, self._new_pods = StatementQueue(backend), NewPodCounter()
        self.crowding, self.serial_senders = Crowding(), SerialSenderDetector(time.monotonic)
        self.admission = Admission()
        self.events_stored = 0

    def admit(self, sender: int, size: int = 0) -> None:
        """Raises if there is no room now. Asking before a body is read saves reading it in vain."""
        modest = self._shares.is_modest(sender, time.monotonic())
        if self.pace.gate_lags and not modest:
            self._refuse(sender, "the gate is more than a second behind the log")
        if self._held_bytes + size + HELD_BYTES_EACH > HELD_BYTES_MAX + modest * HELD_BYTES_RESERVED:
            self._refuse(sender, "too many events are waiting to be stored")

    @contextlib.contextmanager
    def room_for(self, sender: int, size: int) -> Iterator[None]:
        """Holds room for a body that has arrived, until the block ends."""
        self.admit(sender, size)
        self._held_bytes += size + HELD_BYTES_EACH
        try:
            yield
        finally:
            self._held_bytes -= size + HELD_BYTES_EACH

    async def store_rows(
        self, sender: int, rows: Rows, batch: FrameBatch, size: int, basis: Basis | None = None
    ) -> BatchStored:
        """`basis` is the backend's when the rows were numbered, if not just now. It may raise `Outdated`."""
        basis = basis or self._backend.basis
        if not rows.details:
            return await self._store(sender, rows, batch, batch.count, size, basis)
        signals = self._backend.settings.policy.signals
        estimate = self._statements.estimate(rows, signals)
        if not (count := estimate.statements):
            return await self._store(sender, rows, batch, batch.count, size, basis)
        if count > STATEMENTS_MAX and size > ALWAYS_TAKEN_BYTES:
            cause = (
                f"one request may hold {STATEMENTS_MAX:,} facts and deploy notices, not {count:,}: split it"
            )
            raise web.HTTPRequestEntityTooLarge(ALWAYS_TAKEN_BYTES, size, text=cause)
        if "deploy" in estimate.work_s and (service := service_without_version(rows, signals)) is not None:
            await self._backend.warn(*no_version(service))  # First, so that none is stored in silence.
        key = None if batch.producer is None else f"{batch.producer}/{batch.seq}/{batch.digest}"
        weight = batch.count + STATEMENT_WEIGHT * count
        shards = self.pace.window.shards  # They share a gate's deploy notices, whereas each folds every fact.
        work_s = {role: its / shards if role == "deploy" else its for role, its in estimate.work_s.items()}
        turn = self._statements.turn(sender, work_s, self.pace.machines, key, estimate.is_release)
        async with turn as is_rationed:
            stored = await self._store(sender, rows, batch, weight, size, basis, is_rationed)
        self._statements.stored(estimate)
        return stored

    async def _store(
        self,
        sender: int,
        rows: Rows,
        batch: FrameBatch,
        weight: int,
        size: int,
        basis: Basis,
        is_rationed: bool = False,
    ) -> BatchStored:
        now, bulk = time.monotonic(), len(rows.packed_details) + len(rows.label_table)
        bulk += len(msgspec.msgpack.encode(rows.details)) if rows.details else 0
        is_bulky = bulk > 0 and not self._bulk_shares.take(sender, bulk // BULK_BYTES_PER_SHARE, now)
        new_pods = self._new_pods.new_in(rows)
        weight += NEW_POD_WEIGHT * len(new_pods)
        is_light = self._shares.take(sender, weight, now)
        if len(new_pods) and not is_light and self._is_backed_up(now):
            self._refuse(sender, "too many samples name new pods that the inventory does not list")
        is_modest, answer = is_light and not is_bulky, asyncio.get_running_loop().create_future()
        with self.serial_senders.request(sender) as is_hurried:
            waiting = _Waiting(
                sender,
                rows,
                batch,
                weight,
                size,
                bulk,
                is_modest,
                is_rationed,
                is_hurried,
                basis,
                now,
                answer,
            )
            with self._lane_for(waiting, is_bulky) as lane:
                (lane.modest if is_light else lane.others).append(waiting)
                self._notifier.notify()
                verdict = await waiting.answer
        if isinstance(verdict, _Failure):
            raise verdict.kind(verdict.message)
        if isinstance(verdict, BatchRefused):
            raise Refusal(verdict.code, verdict.message)
        self.events_stored += verdict.count
        self._new_pods.mark(new_pods)
        self._backend.unmatched.count_matched(self._backend.names.index.catalog, rows.series)
        self._backend.unmatched.suspect(rows.unmatched, rows.unmatched_instances)
        self._backend.unmatched.suspect_packed(rows.packed_unmatched)
        return verdict

    def _is_backed_up(self, now: float) -> bool:
        return any(one.others and now - one.others[0].since > NEW_PODS_WAIT_S for one in self._lanes.values())

    @contextlib.contextmanager
    def _lane_for(self, waiting: _Waiting, is_bulky: bool) -> Iterator[_Lane]:
        """A batch follows its producer's last while that is unanswered, so that it cannot overtake it."""
        producer, lasts = waiting.batch.producer, self._last_of_producer
        if producer is None:
            yield self._lanes[False, is_bulky]
            return
        lane = lasts[producer][0] if producer in lasts else self._lanes[True, is_bulky]
        lasts[producer] = lane, waiting
        try:
            yield lane
        finally:
            if producer in lasts and lasts[producer][1] is waiting:
                del lasts[producer]

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.pace.run())
            tasks.create_task(self.admission.run(self._backend))
            tasks.create_task(self._statements.run())
            tasks.create_task(self.crowding.watch_for_stalls(self._ask_own_log))
            for lane in self._lanes.values():
                pulse.vital(tasks.create_task(self._keep_sending(lane, tasks)))

    async def _ask_own_log(self) -> None:
        if self._backend.local_machine.machine.holds_log:
            await self._backend.log.status()

    def _refuse(self, sender: int, cause: str) -> NoReturn:
        self._shares.refuse(sender)
        raise Unavailable(f"overloaded: {cause}")

    async def _keep_sending(self, lane: _Lane, tasks: asyncio.TaskGroup) -> NoReturn:
        pace = self.pace

        def may_send() -> object:
            return lane.flights < FRAMES_IN_FLIGHT and (lane.modest or (lane.others and pace.has_room))

        not_before = 0.0
        while True:
            if not await self._notifier.wait(may_send, 60):
                continue
            if (early_s := not_before - time.monotonic()) > 0:
                await asyncio.sleep(early_s)
            await pace.departure()
            queues = [lane.modest, lane.others] if pace.has_room else [lane.modest]
            if frame := list(filter(self._is_admitted, _take_frame(queues))):
                events = sum(waiting.weight for waiting in frame)
                not_before = time.monotonic() + FRAME_GAP_S * (events < SMALL_FRAME_EVENTS)
                lane.flights += 1
                pace.window.sending(events)
                tasks.create_task(self._send(frame, events, lane))

    def _is_admitted(self, waiting: _Waiting) -> bool:
        """If not, it gets its answer. This is asked last, since the gates may fall behind while it queues."""
        try:
            self.admission.take(
                waiting.sender, waiting.weight, time.monotonic(), waiting.batch.count, waiting.is_rationed
            )
        except Unavailable as error:
            if not waiting.answer.done():
                waiting.answer.set_result(_Failure(Unavailable, str(error)))
            return False
        return True

    async def _send(self, frame: list[_Waiting], events: int, lane: _Lane) -> None:
        answers: Sequence[BatchStored | BatchRefused | _Failure]
        batches, index = [waiting.batch for waiting in frame], None
        basis = min((waiting.basis for waiting in frame), key=lambda basis: basis.names_index or 0)
        try:
            payload = pack_frame([waiting.rows for waiting in frame])
            appended = await self._backend.log.append(
                Kind.EVENTS,
                payload,
                batches,
                resend=lane.resend,
                basis=basis,
                is_modest=all(waiting.is_modest for waiting in frame),
                is_hurried=any(waiting.is_hurried for waiting in frame),
            )
        except Unavailable as error:
            # Those who queued behind this frame have waited as long, and would fail the same way.
            stale = time.monotonic() - QUEUED_S_MAX
            for queue in () if isinstance(error, Outdated) else (lane.modest, lane.others):
                while queue and queue[0].since < stale:
                    frame.append(queue.popleft())
            answers = [_Failure(type(error), str(error))] * len(frame)
        except Exception as error:
            # Whichever request is to blame, the others' senders must try again, and the gateway must live.
            log.exception("a frame of %d batches could not be appended", len(frame))
            answers = [_Failure(Unavailable, f"its frame could not be appended: {error}")] * len(frame)
        else:
            index, answers = appended.index, appended.verdicts
        finally:
            lane.flights -= 1
            self.pace.sent(events, index)
        for waiting, answer in zip(frame, answers, strict=True):
            if not waiting.answer.done():
                waiting.answer.set_result(answer)


def _take_frame(queues: list[deque[_Waiting]]) -> list[_Waiting]:
    """All of one epoch, since a frame is read with one catalog, and all authorised by the same tokens."""
    frame: list[_Waiting] = []
    events = size = bulk = 0
    for queue in queues:
        while (
            queue
            and events < FRAME_EVENTS_MAX
            and (not frame or size + queue[0].size <= FRAME_BYTES_MAX)
            and (not frame or bulk + queue[0].bulk <= FRAME_BULK_BYTES_MAX)
            and len(frame) < FRAME_BATCHES_MAX
            and (not frame or queue[0].footing == frame[0].footing)
        ):
            frame.append(queue.popleft())
            events, size, bulk = events + frame[-1].weight, size + frame[-1].size, bulk + frame[-1].bulk
    return frame
