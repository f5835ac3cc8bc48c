"""From parsed requests to log entries: coalesces whatever is waiting into one frame.

An entry costs every log member and every gate about as much as a thousand events do. So small frames leave
a few milliseconds apart, and only a few frames are in flight. Requests queue meanwhile, and frames grow with
the load. A request that finds the gateway idle does not wait.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable, Iterator
from typing import NoReturn

import msgspec

from galewatch.errors import Unavailable
from galewatch.evidence.frame import Rows, pack_frame
from galewatch.gate.desk import Refusal
from galewatch.gateway.backend import Backend
from galewatch.gateway.pace import Pace
from galewatch.log.entries import Batch, Kind, Refused, Stored

BODY_BYTES_MAX = 16 << 20
HELD_BYTES_MAX = 96 << 20
"""Of request bodies, from their first byte to their answer. Beyond it, requests are turned away."""
HELD_BYTES_EACH = 4096
FRAMES_IN_FLIGHT = 3
FRAME_GAP_S = 0.004
SMALL_FRAME_EVENTS = 4000
FRAME_EVENTS_MAX = 65_536
FRAME_BATCHES_MAX = 1024
FRAME_BYTES_MAX = 8 << 20
QUEUED_S_MAX = 0.4


class _Waiting(msgspec.Struct, frozen=True):
    rows: Rows
    batch: Batch
    size: int
    since: float
    answer: asyncio.Future[Stored | Refused]


class Intake:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        # Only a frame whose batches all have producers may be sent again after a failover.
        self._lanes: dict[bool, deque[_Waiting]] = {True: deque(), False: deque()}
        self._stirred = {resend: asyncio.Event() for resend in self._lanes}
        self._held_bytes = 0
        self._pace = Pace(backend)
        self.events_stored = 0

    @contextlib.contextmanager
    def room_for(self, body_bytes: int = 0) -> Iterator[Callable[[int], None]]:
        """Holds room until the block ends. What it yields raises the room held to a larger size."""
        if self._pace.gate_lags:
            raise Unavailable("overloaded: the gate is more than a second behind the log")
        held = 0

        def grow_to(size: int) -> None:
            nonlocal held
            more = max(0, size + HELD_BYTES_EACH - held)
            if self._held_bytes + more > HELD_BYTES_MAX:
                raise Unavailable("overloaded: too many events are waiting to be stored")
            self._held_bytes, held = self._held_bytes + more, held + more

        grow_to(body_bytes)
        try:
            yield grow_to
        finally:
            self._held_bytes -= held

    async def store_rows(self, rows: Rows, batch: Batch, size: int = 0) -> Stored:
        loop = asyncio.get_running_loop()
        waiting = _Waiting(rows, batch, size, loop.time(), loop.create_future())
        resend = batch.producer is not None
        self._lanes[resend].append(waiting)
        self._stirred[resend].set()
        verdict = await waiting.answer
        if isinstance(verdict, Refused):
            raise Refusal(verdict.code, verdict.message)
        self.events_stored += verdict.count
        return verdict

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._pace.run())
            for resend in self._lanes:
                tasks.create_task(self._keep_sending(resend, tasks))

    async def _keep_sending(self, resend: bool, tasks: asyncio.TaskGroup) -> NoReturn:
        lane, stirred, flights = (
            self._lanes[resend],
            self._stirred[resend],
            asyncio.Semaphore(FRAMES_IN_FLIGHT),
        )
        loop, not_before = asyncio.get_running_loop(), 0.0
        while True:
            await flights.acquire()
            while not lane:
                stirred.clear()
                await stirred.wait()
            if (early_s := not_before - loop.time()) > 0:
                await asyncio.sleep(early_s)
            await self._pace.wait_for_room()
            if frame := _take_frame(lane):
                events = sum(waiting.batch.count for waiting in frame)
                not_before = loop.time() + max(
                    FRAME_GAP_S * (events < SMALL_FRAME_EVENTS), self._pace.frame_gap_s
                )
                self._pace.sending(events)
                tasks.create_task(self._send(frame, resend, flights))
            else:
                flights.release()

    async def _send(self, frame: list[_Waiting], resend: bool, flights: asyncio.Semaphore) -> None:
        payload, batches = pack_frame([w.rows for w in frame]), [w.batch for w in frame]
        events, index = sum(batch.count for batch in batches), None
        try:
            appended = await self._backend.log.append(Kind.EVENTS, payload, batches, resend=resend)
        except Unavailable as error:
            # Those who queued behind this frame have waited as long, and would fail the same way.
            lane, stale = self._lanes[resend], asyncio.get_running_loop().time() - QUEUED_S_MAX
            while lane and lane[0].since < stale:
                frame.append(lane.popleft())
            for waiting in frame:
                if not waiting.answer.done():
                    waiting.answer.set_exception(Unavailable(str(error)))
        else:
            index = appended.index
            for waiting, verdict in zip(frame, appended.verdicts, strict=True):
                if not waiting.answer.done():
                    waiting.answer.set_result(verdict)
        finally:
            self._pace.sent(events, index)
            flights.release()


def _take_frame(lane: deque[_Waiting]) -> list[_Waiting]:
    frame: list[_Waiting] = []
    events = size = 0
    while lane and events < FRAME_EVENTS_MAX and size < FRAME_BYTES_MAX and len(frame) < FRAME_BATCHES_MAX:
        frame.append(lane.popleft())
        events, size = events + frame[-1].batch.count, size + frame[-1].size
    return frame
