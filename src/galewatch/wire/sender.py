"""Writes to a socket without ever waiting, and keeps the long work of sending off the caller's thread.

Encrypting and writing cost about a millisecond a megabyte, and neither needs the interpreter. So a helper
thread does both for a large message, and for anything that the socket has no room for.
"""

import contextlib
import logging
import select
import socket
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial

from galewatch.wire.tls import Encryption

log = logging.getLogger(__name__)

AT_ONCE = int(socket.MSG_DONTWAIT)
_ENCRYPTED_AT_ONCE_BYTES_MAX = 128 << 10
"""For a larger message, waking the helper thread costs the caller less than encrypting it."""
_CHUNK_BYTES = 512 << 10
"""The helper encrypts this much at a time, so that the kernel finds it in the processor's cache."""

Piece = bytes | bytearray | memoryview


class Sender:
    """Messages leave in the order in which they were given. Only one thread may give them at a time."""

    def __init__(
        self,
        connection: socket.socket,
        encryption: Encryption | None,
        on_drained: Callable[[], None] = lambda: None,
    ) -> None:
        """The sender owns the socket. Its helper thread calls `on_drained` whenever it has caught up."""
        self._socket, self._encryption, self._on_drained = connection, encryption, on_drained
        self._backlog = deque[tuple[Callable[[], Iterable[Piece]], int]]()
        """What makes each message's bytes as they go on the wire, and its size."""
        self._sending = threading.Condition(threading.Lock())
        self._helper: threading.Thread | None = None
        self._is_closed = False
        self.backlog_bytes = 0

    def send(self, *pieces: Piece) -> None:
        """The pieces must not change afterwards. If the other end has gone, they are dropped."""
        size = sum(map(len, pieces))
        with self._sending:
            if self._is_closed:
                return
            if self._backlog or (self._encryption and size > _ENCRYPTED_AT_ONCE_BYTES_MAX):
                self._leave_to_helper(partial(self._in_chunks, pieces), size)
            elif rest := self._send_at_once(
                [self._encryption.encrypt(pieces)] if self._encryption else pieces
            ):
                self._leave_to_helper(rest.copy, sum(map(len, rest)))

    def close(self) -> None:
        """Whatever has not been sent is lost."""
        with self._sending:
            self._is_closed = True
            self._shut_down()
            self._sending.notify()
            if self._helper is None:  # Otherwise the helper closes the socket, once it has stopped using it.
                self._socket.close()

    def _in_chunks(self, pieces: Sequence[Piece]) -> Iterator[Piece]:
        if self._encryption is None:
            yield from pieces
        elif sum(map(len, pieces)) <= _CHUNK_BYTES:
            yield self._encryption.encrypt(pieces)
        else:
            for piece in pieces:
                for start in range(0, len(piece), _CHUNK_BYTES):
                    yield self._encryption.encrypt([memoryview(piece)[start : start + _CHUNK_BYTES]])

    def _send_at_once(self, pieces: Sequence[Piece]) -> list[Piece]:
        """Returns what the socket did not take. If it has broken, the helper meets that error again."""
        try:
            sent = self._socket.sendmsg(pieces, (), AT_ONCE)
        except OSError:
            sent = 0
        rest: list[Piece] = []
        for piece in pieces:
            if sent < len(piece):
                rest.append(memoryview(piece)[max(0, sent) :])
            sent -= len(piece)
        return rest

    def _leave_to_helper(self, make_pieces: Callable[[], Iterable[Piece]], size: int) -> None:
        self._backlog.append((make_pieces, size))
        self.backlog_bytes += size
        self._sending.notify()
        if self._helper is None:
            self._helper = threading.Thread(target=self._send_backlog, name="sender", daemon=True)
            self._helper.start()

    def _send_backlog(self) -> None:
        with self._socket:
            while True:
                with self._sending:
                    self._sending.wait_for(lambda: self._backlog or self._is_closed)
                    if self._is_closed:
                        self._backlog.clear()
                        return
                self._send_slowly(self._backlog[0][0])
                with self._sending:
                    self.backlog_bytes -= self._backlog.popleft()[1]
                    if not self._backlog:
                        self._on_drained()

    def _send_slowly(self, make_pieces: Callable[[], Iterable[Piece]]) -> None:
        """After any failure both ends must learn of it, and nothing may follow half a message."""
        try:
            for piece in make_pieces():
                self._send_all(memoryview(piece))
        except Exception as error:
            if not isinstance(error, OSError):
                log.exception("cannot make a message")
            self._shut_down()

    def _send_all(self, unsent: memoryview) -> None:
        while unsent:
            try:
                unsent = unsent[self._socket.send(unsent) :]
            except BlockingIOError:  # An event loop reads from this socket, so it cannot be made to block.
                (room := select.poll()).register(self._socket, select.POLLOUT)
                room.poll()

    def _shut_down(self) -> None:
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)
