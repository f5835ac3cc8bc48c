"""Ordered messages between a gate's processes, over pairs of sockets. Each has its length in front."""

import asyncio
import socket
import threading
from collections.abc import AsyncIterator, Callable
from typing import TypeVar

T = TypeVar("T")

_LENGTH_BYTES = 8


class Stream:
    """A child's end, which blocks. It raises `EOFError` once the other end has gone."""

    def __init__(self, descriptor: int) -> None:
        self._socket, self._sending = socket.socket(fileno=descriptor), threading.Lock()

    def send(self, message: bytes) -> None:
        """Any thread may call it."""
        try:
            with self._sending:
                self._socket.sendall(len(message).to_bytes(_LENGTH_BYTES) + message)
        except ConnectionError as error:
            raise EOFError from error

    def receive(self) -> bytes:
        return self._read(int.from_bytes(self._read(_LENGTH_BYTES)))

    def _read(self, count: int) -> bytes:
        """In one call if it can, since a thread must wait for the interpreter after each."""
        content = b""
        while len(content) < count:
            try:
                more = self._socket.recv(count - len(content), socket.MSG_WAITALL)
            except ConnectionError as error:
                raise EOFError from error
            if not more:
                raise EOFError
            content += more
        return content

    async def read_ahead(self, prepare: Callable[[bytes], T]) -> AsyncIterator[T]:
        """Receives and prepares on another thread, so that the sender need not wait while this process works.

        A socket's buffer may be smaller than one round's rows. The queue needs no limit of its own, because
        the history limits how much of the log is under way.
        """
        ready, loop = asyncio.Queue[T | Exception](), asyncio.get_running_loop()

        def read() -> None:
            try:
                while True:
                    loop.call_soon_threadsafe(ready.put_nowait, prepare(self.receive()))
            except Exception as error:
                loop.call_soon_threadsafe(ready.put_nowait, error)

        threading.Thread(target=read, daemon=True).start()
        while not isinstance(message := await ready.get(), Exception):
            yield message
        raise message


class AsyncStream:
    """The parent's end. It never waits to send, and raises `EOFError` like a `Stream`."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    @classmethod
    async def open(cls, end: socket.socket) -> "AsyncStream":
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
