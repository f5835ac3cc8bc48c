"""Sends events in order, and has each stored exactly once however often it must be sent."""

import asyncio
import hashlib
import secrets
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Self, cast

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from galewatch.client.answers import as_json
from galewatch.client.client import Client, Rejected, log
from galewatch.errors import InvalidInput, Unavailable
from galewatch.evidence.event import parse_lines

COLUMNS = "application/vnd.galewatch.columns.v1"
WIDE_COLUMNS = "application/vnd.galewatch.columns.v2"
"""Series' numbers have 64 bits, and not 32."""
LINES = "application/x-ndjson"
BATCH_BYTES = 1 << 20
LINGER_S = 0.005


@dataclass(frozen=True)
class Stored:
    first: int
    count: int


_read_stored = as_json(Stored)


@dataclass(frozen=True)
class Batch:
    body: bytes
    content_type: str = LINES


class BatchRejected(Rejected):
    """Nothing in `batches` was stored, and the producer has dropped them. It has dropped nothing else."""

    def __init__(self, status: int, code: str, message: str, batches: list[Batch]) -> None:
        super().__init__(status, code, message)
        self.batches = batches


class BatchInDoubt(Rejected):
    """The log may have stored `batch` before it forgot the producer, which has dropped it and goes on."""

    def __init__(self, gap: Rejected, message: str, batch: Batch) -> None:
        super().__init__(gap.status, gap.code, message)
        self.batch = batch


class _StaysQueued(BatchRejected, Unavailable):
    """The token was refused, but an earlier copy of the batch may be stored. So `batches` is empty."""


@dataclass
class _Queued:
    batch: Batch
    awaited: bool = False
    """Whether a call to `send` is waiting to report its outcome."""
    outcome: Stored | Rejected | None = None


class Producer:
    """One numbered stream of batches, with one in flight. Use several for more throughput.

    If a call raises `Unavailable` or is cancelled, its events stay queued, and go first on the next call:
    do not send them again. `send` is rejected only for its own batch. Other batches' rejections are kept
    for the next `add` or `flush`.
    """

    def __init__(
        self, client: Client, name: str | None = None, next_seq: int = 1, *, site: str | None = None
    ) -> None:
        """With a `site`, events use that site's own names."""
        self._client, self._site = client, {} if site is None else {"site": site}
        self.name, self.next_seq = name or f"python-{secrets.token_hex(8)}", next_seq
        self._queue: deque[_Queued] = deque()
        self._unreported: list[Rejected] = []
        self._is_resumed = name is not None
        """An earlier run may have got any way ahead under that name."""
        self._barred: tuple[str, int, int] | None = None
        """The name, number and hash of the last batch that got 400, as one for an unknown site does."""
        self._in_doubt = self._is_resumed
        """Whether the next batch may be stored already."""
        self._turn = asyncio.Lock()
        self._buffer = bytearray()
        self._flusher: asyncio.Task[None] | None = None
        self._encoder = msgspec.json.Encoder()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, failure: type[BaseException] | None, *_: object) -> None:
        try:
            # One event's rejection must not cost the events that were added before it.
            if failure is None or issubclass(failure, Rejected):
                await self._deliver()
                await self.flush()
        finally:
            if self._flusher:
                self._flusher.cancel()

    @property
    def unsent(self) -> list[Batch]:
        """What is not yet known to be stored, oldest first. Only the first may be stored already."""
        return [queued.batch for queued in self._queue] + [Batch(bytes(self._buffer))] * bool(self._buffer)

    async def add(self, event: object) -> None:
        """Batches an event with its neighbours, in the background. It waits only while a full batch does.

        A wrong event is rejected here, alone. Whatever else this raises, the event has been taken.
        """
        line = self._encode([event])
        try:
            parse_lines(line)
        except InvalidInput as error:
            cause = str(error).removeprefix("line 1: ")
            raise BatchRejected(400, "invalid", f"this event is wrong: {cause}", [Batch(line)]) from None
        if full := len(self._buffer) + len(line) > BATCH_BYTES:
            self._queue_buffer()
        self._buffer += line
        if self._flusher is None or self._flusher.done():
            self._flusher = asyncio.create_task(self._flush_soon())
        if full or self._unreported:
            await self.flush()

    async def flush(self) -> None:
        """Returns once everything that was given to this producer before the call is stored."""
        self._queue_buffer()
        if self._queue:
            await self._deliver(self._queue[-1])
        for number, rejection in enumerate(self._unreported):
            if not isinstance(rejection, BatchRejected):
                raise self._unreported.pop(number)
        if rejections := cast(list[BatchRejected], self._unreported):
            self._unreported, first = [], rejections[0]
            more = f" (and {len(rejections) - 1} later batches)" if len(rejections) > 1 else ""
            batches = [batch for rejection in rejections for batch in rejection.batches]
            raise BatchRejected(first.status, first.code, f"{first}{more}", batches)

    async def send(self, events: Iterable[object]) -> Stored:
        """Stores dictionaries or structs as one batch."""
        return await self.send_lines(self._encode(list(events)))

    async def send_lines(self, body: bytes) -> Stored:
        return await self.send_batch(Batch(body))

    async def send_columns(self, series: ArrayLike, ts: ArrayLike, value: ArrayLike) -> Stored:
        """The cheapest way in, for both ends. `Client.series` gives the series' numbers."""
        try:
            given = np.asarray(ts, "<f8"), np.asarray(value, "<f8"), np.asarray(series, "<u8")
            columns, shapes = (
                np.broadcast_arrays(*given),
                sorted({one.shape for one in given if one.size != 1}),
            )
            # NumPy would pair each item of a row with each item of a column.
            if columns[0].size not in (one.size for one in given):
                raise ValueError(f"their shapes are {' and '.join(map(str, shapes))}")
        except (ValueError, TypeError, OverflowError) as error:
            cause = f"the columns must be numbers, and equally long: {error}"
            raise BatchRejected(400, "invalid", cause, []) from None
        *doubles, numbers = columns
        is_wide = numbers.max(initial=0) >= 2**32
        body = b"".join(
            column.tobytes() for column in (*doubles, numbers if is_wide else numbers.astype("<u4"))
        )
        return await self.send_batch(Batch(body, WIDE_COLUMNS if is_wide else COLUMNS))

    async def send_batch(self, batch: Batch) -> Stored:
        self._queue_buffer()
        self._queue.append(own := _Queued(batch, awaited=True))
        try:
            await self._deliver(own)
        except _StaysQueued as error:  # From here, a rejection would tell the caller to send its batch again.
            raise Unavailable(str(error)) from None
        except asyncio.CancelledError:
            if isinstance(own.outcome, Rejected):  # Another call had just delivered it.
                self._unreported.append(own.outcome)
            raise
        finally:
            own.awaited = False
        if isinstance(own.outcome, Rejected):
            raise own.outcome
        assert own.outcome
        return own.outcome

    def _encode(self, events: list[object]) -> bytes:
        try:
            return self._encoder.encode_lines(events)
        except (TypeError, ValueError, OverflowError, RecursionError, msgspec.EncodeError) as error:
            raise BatchRejected(400, "invalid", f"an event cannot be written as JSON: {error}", []) from None

    async def _flush_soon(self) -> None:
        await asyncio.sleep(LINGER_S)
        try:
            await self._deliver()
        except Unavailable as error:  # The next call tries again, and `flush` raises if that fails too.
            log.warning("%s", error)

    def _queue_buffer(self) -> None:
        if self._buffer:
            self._queue.append(_Queued(Batch(bytes(self._buffer))))
            self._buffer.clear()

    async def _deliver(self, until: _Queued | None = None) -> None:
        """Each turn is for one batch, or a caller would wait for all that others go on adding."""

        def is_done() -> bool:
            return bool(until.outcome) if until else not (self._queue or self._buffer)

        while not is_done():
            async with self._turn:
                if is_done():
                    return
                if not self._queue:
                    self._queue_buffer()
                queued = self._queue[0]
                queued.outcome = await self._store(queued.batch)
                self._queue.popleft()
                if isinstance(queued.outcome, Rejected) and not queued.awaited:
                    self._unreported.append(queued.outcome)

    async def _store(self, batch: Batch) -> Stored | Rejected:
        which = f"batch {self.next_seq} of producer {self.name}"
        was_in_doubt, self._in_doubt = self._in_doubt, True
        try:
            stored: Stored = await self._client.request(
                "POST",
                "/v1/events",
                query={"producer": self.name, "seq": self.next_seq, **self._site},
                body=batch.body,
                content_type=batch.content_type,
                repeatable=True,
                read=_read_stored,
            )
        except Unavailable as error:
            raise Unavailable(f"{which} stays queued: {error}") from None
        except Rejected as error:
            if error.may_be_forgotten and (was_in_doubt or error.had_other_copies):
                self.next_seq += 1  # An earlier run may have sent this batch under the name of its number.
                self._start_afresh(error)
                later = ", and so may later ones that an earlier run sent" * self._is_resumed
                return BatchInDoubt(error, f"{which} may be stored already{later}: {error}", batch)
            if error.code == "gap" and self.next_seq > 1:
                self._start_afresh(error)
                return await self._store(batch)
            if error.code == "stale" and self._barred == (self.name, self.next_seq, hash(batch.body)):
                self._rename()  # It is being sent again on purpose, and the log refuses it under that number.
                return await self._store(batch)
            if error.is_unread and was_in_doubt:
                cause = f"{which} stays queued, and may be stored already: {error}"
                raise _StaysQueued(error.status, error.code, cause, []) from None
            self._in_doubt = self._is_resumed
            if error.code == "too_old":
                self.next_seq += 1  # Its number is used, and the next batch had the next one.
                return Rejected(error.status, error.code, f"{error}. It may have been stored long ago")
            if error.code == "invalid":
                self._barred = self.name, self.next_seq, hash(batch.body)
            return BatchRejected(error.status, error.code, f"{which}: {error}", [batch])
        self.next_seq, self._in_doubt = self.next_seq + 1, self._is_resumed
        return stored

    def _start_afresh(self, gap: Rejected) -> None:
        """With one batch in flight, a gap means that the log was restored or has forgotten this producer.

        Going back to the number that the log expects could meet a delayed copy of an old batch. The new name
        follows from the old name and number, so resuming from those repeats nothing.
        """
        self._rename()
        log.warning(
            "%s. If the cluster was restored, earlier batches are lost. Going on as %s", gap, self.name
        )

    def _rename(self) -> None:
        suffix = hashlib.sha256(f"{self.name}/{self.next_seq}".encode()).hexdigest()[:16]
        self.name, self.next_seq = f"{self.name.partition('~')[0][:180]}~{suffix}", 1
        self._in_doubt = self._is_resumed
