"""Ordered messages between a gate's processes, over pairs of sockets. Each has its length in front."""

import asyncio
import contextlib
import socket
import struct
import threading
from collections import deque
from collections.abc import AsyncIterator

from galewatch.watchdog import pulse

_LENGTH_BYTES = 8
_AT_ONCE, _WHOLE = int(socket.MSG_DONTWAIT), int(socket.MSG_WAITALL)
_BUFFER_BYTES = 4 << 20
"""So that a round's rows fit at once. The kernel may grant less."""
_BETWEEN_BEATS = struct.pack("ll", *divmod(int(pulse.BEAT_EVERY_S * 1e6), 10**6))


class ChildStream:
    """A child's end. It waits to receive, and never to send. It raises `EOFError` once the other has gone.

    What the socket has no room for is left to a thread. That backlog needs no limit of its own, because the
    history limits how much of the log is under way. No thread runs otherwise, since each hand-over of the
    interpreter costs more than a message.
    """

    def __init__(self, descriptor: int) -> None:
        self._socket, self._sending = socket.socket(fileno=descriptor), threading.Condition(threading.Lock())
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, _BETWEEN_BEATS)
        self._backlog = deque[bytes | memoryview]()
        self._sender = threading.Thread(target=self._send_backlog, daemon=True)

    def send(self, message: bytes) -> None:
        """Any thread may call it."""
        length = len(message).to_bytes(_LENGTH_BYTES)
        with self._sending:
            try:
                sent = 0 if self._backlog else self._socket.sendmsg((length, message), (), _AT_ONCE)
            except BlockingIOError:
                sent = 0
            except ConnectionError as error:
                raise EOFError from error
            if sent < _LENGTH_BYTES + len(message):
                self._backlog += filter(
                    len, (length[sent:], memoryview(message)[max(0, sent - _LENGTH_BYTES) :])
                )
                self._sending.notify()
                if self._sender.ident is None:
                    self._sender.start()

    def _send_backlog(self) -> None:
        while True:
            with self._sending:
                self._sending.wait_for(lambda: self._backlog)
            try:
                self._socket.sendall(self._backlog[0])
            except OSError:  # Both ends must learn of it, and nothing may follow half a message.
                with contextlib.suppress(OSError):
                    self._socket.shutdown(socket.SHUT_RDWR)
            with self._sending:
                self._backlog.popleft()

    def receive(self) -> bytes:
        return self._read(int.from_bytes(self._read(_LENGTH_BYTES)))

    def _read(self, count: int, flags: int = _WHOLE) -> bytes:
        """The flags are for the first bytes."""
        content = b""
        while len(content) < count:
            try:
                more = self._socket.recv(count - len(content), _WHOLE if content else flags)
            except BlockingIOError:
                if flags == _AT_ONCE and not content:
                    raise
                pulse.beat()  # An arbiter that waits for a slow shard does not hang.
                continue
            except ConnectionError as error:
                raise EOFError from error
            if not more:
                raise EOFError
            content += more
        return content

    async def messages(self) -> AsyncIterator[bytes]:
        """Other tasks have a turn before each."""
        is_readable, loop = asyncio.Event(), asyncio.get_running_loop()
        loop.add_reader(self._socket.fileno(), is_readable.set)
        self._socket.setblocking(True)  # uvloop has just turned that off.
        try:
            while True:
                is_readable.clear()
                await is_readable.wait()
                try:
                    length = int.from_bytes(self._read(_LENGTH_BYTES, _AT_ONCE))
                except BlockingIOError:
                    continue
                yield self._read(length)
        finally:
            loop.remove_reader(self._socket.fileno())


class AsyncStream:
    """The parent's end. It never waits to send, and raises `EOFError` like a `ChildStream`."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    @classmethod
    async def open(cls, end: socket.socket) -> "AsyncStream":
        end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
        return cls(*await asyncio.open_unix_connection(sock=end, limit=1 << 20))

    def send(self, message: bytes) -> None:
        if not self._writer.is_closing():
            self._writer.writelines([len(message).to_bytes(_LENGTH_BYTES), message])

    async def receive(self) -> bytes:
        try:
            length = int.from_bytes(await self._reader.readexactly(_LENGTH_BYTES))
            return await self._reader.readexactly(length)
        except ConnectionError as error:
            raise EOFError from error

    def close(self) -> None:
        self._writer.transport.abort()
