"""Sends events in order, and has each stored exactly once however often it must be sent."""

import asyncio
import secrets
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Self

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from galewatch.client.client import Client, Rejected
from galewatch.errors import InvalidInput

COLUMNS = "application/vnd.galewatch.columns.v1"
LINES = "application/x-ndjson"
BATCH_BYTES = 1 << 20
LINGER_S = 0.005


@dataclass(frozen=True)
class Stored:
    first: int
    count: int


class Producer:
    """One numbered stream of batches, with one in flight. Use several for more throughput.

    If a call raises `Unavailable` or is cancelled, its batch stays queued, and goes first on the next call:
    do not send those events again. If it raises `Rejected`, none of that batch was stored.
    """

    def __init__(self, client: Client, name: str | None = None, next_seq: int = 1) -> None:
        self._client = client
        self.name, self.next_seq = name or f"python-{secrets.token_hex(8)}", next_seq
        self._queue: deque[tuple[bytes, str, list[Stored]]] = deque()
        self._turn = asyncio.Lock()
        self._buffer = bytearray()
        self._flusher: asyncio.Task[None] | None = None
        self._encoder = msgspec.json.Encoder()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, failure: type[BaseException] | None, *_: object) -> None:
        if failure is None:
            await self.flush()
        elif self._flusher:
            self._flusher.cancel()

    async def add(self, event: object) -> None:
        """Batches an event with its neighbours, in the background. It waits only while a full batch does."""
        if len(self._buffer) >= BATCH_BYTES or (self._flusher and self._flusher.done()):
            await self.flush()
        self._buffer += self._encoder.encode(event) + b"\n"
        if self._flusher is None:
            self._flusher = asyncio.create_task(self._flush_soon())

    async def flush(self) -> None:
        """Returns once everything given to this producer is stored."""
        flusher, self._flusher = self._flusher, None
        if flusher:
            await flusher
        await self._deliver()

    async def send(self, events: Iterable[object]) -> Stored:
        """Stores dictionaries or structs as one batch."""
        return await self.send_lines(self._encoder.encode_lines(events))

    async def send_lines(self, body: bytes) -> Stored:
        return await self._send(body, LINES)

    async def send_columns(self, series: ArrayLike, ts: ArrayLike, value: ArrayLike) -> Stored:
        """The cheapest way in, for both ends. `Client.series` gives the series' numbers."""
        try:
            columns = np.broadcast_arrays(
                np.asarray(ts, "<f8"), np.asarray(value, "<f8"), np.asarray(series, "<u4")
            )
        except ValueError as error:
            raise InvalidInput(f"the columns must be numbers, and equally long: {error}") from None
        return await self._send(b"".join(column.tobytes() for column in columns), COLUMNS)

    async def _send(self, body: bytes, content_type: str) -> Stored:
        self._queue_buffer()
        receipt: list[Stored] = []
        self._queue.append((body, content_type, receipt))
        await self._deliver(receipt)
        return receipt[0]

    async def _flush_soon(self) -> None:
        await asyncio.sleep(LINGER_S)
        await self._deliver()

    def _queue_buffer(self) -> None:
        if self._buffer:
            self._queue.append((bytes(self._buffer), LINES, []))
            self._buffer.clear()

    async def _deliver(self, until: list[Stored] | None = None) -> None:
        async with self._turn:
            while not until and (self._queue or self._buffer):
                if not self._queue:
                    self._queue_buffer()
                body, content_type, receipt = self._queue[0]
                query: dict[str, str | int] = {"producer": self.name, "seq": self.next_seq}
                try:
                    answer = await self._client.request(
                        "POST",
                        "/v1/events",
                        query=query,
                        body=body,
                        content_type=content_type,
                        repeatable=True,
                    )
                except Rejected:
                    self._queue.popleft()
                    raise
                self._queue.popleft()
                self.next_seq += 1
                receipt.append(msgspec.json.decode(answer, type=Stored))
