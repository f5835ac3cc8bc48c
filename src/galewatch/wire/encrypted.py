"""TLS for an event loop's connection, in place of the loop's own, which encrypts on the loop's thread.

The loop still accepts, dials and reads. All writes go through a `Sender`.
"""

import asyncio
import contextlib
import os
import socket
import ssl
from typing import Any, cast

from galewatch.wire.sender import Piece, Sender
from galewatch.wire.tls import Encryption


class Encrypted(asyncio.Protocol, asyncio.Transport):
    """It is the protocol of a TCP transport, and the transport of the protocol that it protects.

    That protocol hears of the connection at once, and must write nothing before the handshake has ended.
    """

    def __init__(self, protocol: asyncio.Protocol, encryption: Encryption) -> None:
        self._protocol, self._encryption, self._loop = protocol, encryption, asyncio.get_running_loop()
        self._handshake: asyncio.Future[OSError | None] = self._loop.create_future()
        self._has_shaken_hands = self._is_paused = False
        self._backlog_bytes_max = 0

    async def shaken_hands(self) -> None:
        """Raises `OSError` if the handshake fails. If that happens, or the wait is given up, it closes."""
        try:
            if error := await asyncio.shield(self._handshake):
                raise error
        except BaseException:
            self.abort()
            raise

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._tcp = cast(asyncio.Transport, transport)
        own_socket = socket.socket(fileno=os.dup(transport.get_extra_info("socket").fileno()))
        self._sender = Sender(own_socket, self._encryption, self._on_drained)
        self._protocol.connection_made(self)
        self.data_received(b"")

    def data_received(self, data: bytes) -> None:
        try:
            self._encryption.feed(data)
            plain = self._encryption.decrypt() if self._has_shaken_hands or self._shake_hands() else b""
        except OSError as error:
            self._end_handshake(error)
            self.abort()
        else:
            if plain:
                self._protocol.data_received(plain)

    def _shake_hands(self) -> bool:
        try:
            with contextlib.suppress(ssl.SSLWantReadError):
                self._encryption.session.do_handshake()
                self._has_shaken_hands = True
                self._end_handshake(None)
        finally:
            self._sender.send()  # This sends what TLS itself has to say, such as why it refuses.
        return self._has_shaken_hands

    def _end_handshake(self, error: OSError | None) -> None:
        if not self._handshake.done():
            self._handshake.set_result(error)

    def connection_lost(self, exc: Exception | None) -> None:
        self._sender.close()
        self._end_handshake(ConnectionResetError("the other side closed the connection"))
        self._protocol.connection_lost(exc)

    def write(self, data: Piece) -> None:
        self._sender.send(data)
        if self._sender.backlog_bytes > self._backlog_bytes_max and not self._is_paused:
            self._is_paused = True
            self._protocol.pause_writing()
            self._resume_if_drained()  # The helper may have caught up before it could see the pause.

    def _on_drained(self) -> None:
        if self._is_paused:
            with contextlib.suppress(RuntimeError):  # The loop has closed.
                self._loop.call_soon_threadsafe(self._resume_if_drained)

    def _resume_if_drained(self) -> None:
        if self._is_paused and self._sender.backlog_bytes <= self._backlog_bytes_max:
            self._is_paused = False
            self._protocol.resume_writing()

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._backlog_bytes_max = high or 0

    def get_write_buffer_size(self) -> int:
        return self._sender.backlog_bytes

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._encryption.session if name == "ssl_object" else self._tcp.get_extra_info(name, default)

    def is_closing(self) -> bool:
        return self._tcp.is_closing()

    def abort(self) -> None:
        self._tcp.abort()

    def close(self) -> None:
        """What the socket has taken is still sent, as a refusal always is. A backlog is lost."""
        self._tcp.close()
