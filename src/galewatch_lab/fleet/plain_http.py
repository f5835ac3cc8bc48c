"""A small HTTP/1.1 server for mocks that must answer thousands of calls a second on one core.

It takes requests with a `Content-Length` or with no body, one at a time on each connection.
"""

import asyncio
import re
from collections.abc import Callable
from typing import NamedTuple, cast

_LENGTH = re.compile(rb"\r\ncontent-length: *(\d+)", re.IGNORECASE)


class Answer(NamedTuple):
    status: int
    """With 0, the connection is broken instead."""
    body: bytes
    after_s: float = 0.0


Handler = Callable[[str, str, bytes], Answer]
"""Takes a request's method, its path with any query, and its body."""


class Connection(asyncio.Protocol):
    def __init__(self, handle: Handler, open_transports: set[asyncio.Transport]) -> None:
        self._handle, self._open_transports = handle, open_transports
        self._received = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._open_transports.add(self._transport)

    def connection_lost(self, _: Exception | None) -> None:
        self._open_transports.discard(self._transport)

    def data_received(self, data: bytes) -> None:
        self._received += data
        head, has_ended, rest = self._received.partition(b"\r\n\r\n")
        length = int(found[1]) if (found := _LENGTH.search(head)) else 0
        if not has_ended or len(rest) < length:
            return
        self._received = rest[length:]
        method, path, *_ = *head.decode("latin-1").split(" ", 2), ""
        answer = self._handle(method, path, rest[:length])
        if answer.after_s:
            asyncio.get_running_loop().call_later(answer.after_s, self._send, answer)
        else:
            self._send(answer)

    def _send(self, answer: Answer) -> None:
        if not answer.status:
            self._transport.abort()
        elif not self._transport.is_closing():
            head = b"HTTP/1.1 %d -\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
            self._transport.write(head % (answer.status, len(answer.body)) + answer.body)
