"""A stream of large, ordered messages between two of a gate's processes, on one machine or on two.

Unlike a `Link`, a channel needs no event loop once it is open, so a process can use it in the middle of a
long step. It is never dialled again: when it breaks, one of its ends is replaced.

A machine's parts share one port. The dialler first sends the token of the process that it wants, and the
machine's supervisor hands the socket to that process. The two then shake hands as any others do: by mutual
TLS, or within one machine over a Unix socket that admits only the same user.
"""

import asyncio
import contextlib
import logging
import socket
import ssl
import threading
from collections import deque
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple, cast

from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.wire import frames, local, tls

log = logging.getLogger(__name__)

TOKEN_BYTES = 32
_HEADER_BYTES = 8
"""The header is twice the message's length, plus one for a control message."""
_AT_ONCE = int(socket.MSG_DONTWAIT)
_CIPHERTEXT_BYTES = 256 << 10
_ENCRYPTED_AT_ONCE_BYTES_MAX = 128 << 10
"""For a larger message, waking the helper thread costs the caller less than encrypting it."""


class Message(NamedTuple):
    content: bytes
    is_control: bool
    """It is for the process, and not for the part that runs in it."""


Content = bytes | Callable[[], bytes]
"""A message, or a function that the channel's helper thread calls to make it."""
_Pieces = list[bytes | memoryview]


class _Encryption:
    """TLS apart from its socket, so that one thread may wait to send while another reads."""

    def __init__(self, context: ssl.SSLContext, server: str | None) -> None:
        """`server` is the host that was dialled, or None on the side that accepts."""
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.session = context.wrap_bio(self.incoming, self.outgoing, server is None, server)
        self._in_use = threading.Lock()

    async def shake_hands(self, connection: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        while True:
            try:
                self.session.do_handshake()
                return await loop.sock_sendall(connection, self.outgoing.read())
            except ssl.SSLWantReadError:
                await loop.sock_sendall(connection, self.outgoing.read())
                self._feed(await loop.sock_recv(connection, _CIPHERTEXT_BYTES))

    def encrypt(self, pieces: Iterable[bytes | memoryview]) -> bytes:
        with self._in_use:
            for piece in filter(None, pieces):
                self.session.write(piece)
            return self.outgoing.read()

    def read_into(self, room: memoryview, connection: socket.socket) -> int:
        with self._in_use:
            while True:
                try:
                    return self.session.read(len(room), room)  # type: ignore[return-value]
                except ssl.SSLWantReadError:
                    self._feed(connection.recv(_CIPHERTEXT_BYTES, _AT_ONCE))

    def _feed(self, ciphertext: bytes) -> None:
        if not ciphertext:
            raise ConnectionResetError("the other side closed the connection")
        self.incoming.write(ciphertext)


class Channel:
    """Neither sending nor reading ever waits. Only one thread may use a channel at a time.

    What the socket has no room for, or would take long to make or encrypt, is left to a helper thread. That
    backlog needs no limit of its own, because the history limits how much of the log is under way.
    """

    def __init__(self, connection: socket.socket, encryption: _Encryption | None = None) -> None:
        self._socket, self._encryption = connection, encryption
        connection.setblocking(True)
        self._backlog, self._sending = deque[Callable[[], _Pieces]](), threading.Condition(threading.Lock())
        self._helper: threading.Thread | None = None
        self._is_closed = False
        self._header = bytearray(_HEADER_BYTES)
        self._body: bytearray | None = None
        self._unfilled = memoryview(self._header)

    def fileno(self) -> int:
        return self._socket.fileno()

    @property
    def leaves_the_machine(self) -> bool:
        return self._socket.family != socket.AF_UNIX

    def send(self, content: Content, is_control: bool = False) -> None:
        """If the other end has gone, the message is dropped, and the next `read` says so."""
        with self._sending:
            if self._is_closed:
                return
            is_slow = callable(content) or (self._encryption and len(content) > _ENCRYPTED_AT_ONCE_BYTES_MAX)
            if self._backlog or is_slow:
                self._leave_to_helper(partial(self._as_sent, content, is_control))
            elif rest := self._send_at_once(self._as_sent(content, is_control)):
                self._leave_to_helper(rest.copy)

    def _as_sent(self, content: Content, is_control: bool) -> _Pieces:
        body = content() if callable(content) else content
        pieces: _Pieces = [(2 * len(body) + is_control).to_bytes(_HEADER_BYTES), body]
        return [self._encryption.encrypt(pieces)] if self._encryption else pieces

    def _send_at_once(self, pieces: _Pieces) -> _Pieces:
        """Returns what the socket did not take. If it has broken, the helper meets that error again."""
        sent, rest = 0, list[bytes | memoryview]()
        with contextlib.suppress(OSError):
            sent = self._socket.sendmsg(pieces, (), _AT_ONCE)
        for piece in pieces:
            if sent < len(piece):
                rest.append(memoryview(piece)[sent:])
            sent = max(0, sent - len(piece))
        return rest

    def _leave_to_helper(self, make_pieces: Callable[[], _Pieces]) -> None:
        self._backlog.append(make_pieces)
        self._sending.notify()
        if self._helper is None:
            self._helper = threading.Thread(target=self._send_backlog, daemon=True)
            self._helper.start()

    def _send_backlog(self) -> None:
        with self._socket:
            while True:
                with self._sending:
                    self._sending.wait_for(lambda: self._backlog or self._is_closed)
                    if self._is_closed:
                        return
                self._send_slowly(self._backlog[0])
                with self._sending:
                    self._backlog.popleft()

    def _send_slowly(self, make_pieces: Callable[[], _Pieces]) -> None:
        """After any failure both ends must learn of it, and nothing may follow half a message."""
        try:
            for piece in make_pieces():
                self._socket.sendall(piece)
        except Exception as error:
            if not isinstance(error, OSError):
                log.exception("cannot make a message")
            self._shut_down()

    def read(self, bytes_max: int | None = None) -> Message | None:
        """Returns the next message if all of it has come. Raises `EOFError` once the channel has broken."""
        try:
            self._fill()
            length, is_control = divmod(int.from_bytes(self._header), 2)
            if self._body is None:
                if bytes_max is not None and length > bytes_max:
                    raise EOFError(f"a message of {length:,} bytes is over the limit of {bytes_max:,}")
                self._body = bytearray(length)
                self._unfilled = memoryview(self._body)
                self._fill()
        except BlockingIOError:
            return None
        except OSError as error:
            raise EOFError(str(error)) from error
        body, self._body, self._unfilled = self._body, None, memoryview(self._header)
        return Message(cast(bytes, body), bool(is_control))

    def _fill(self) -> None:
        while self._unfilled:
            if self._encryption:
                count = self._encryption.read_into(self._unfilled, self._socket)
            else:
                count = self._socket.recv_into(self._unfilled, 0, _AT_ONCE)
            if not count:
                raise EOFError("the other side closed the connection")
            self._unfilled = self._unfilled[count:]

    def close(self) -> None:
        """Whatever has not been sent is lost."""
        with self._sending:
            self._is_closed = True
            self._shut_down()
            self._sending.notify()
            if self._helper is None:  # Otherwise the helper closes the socket, once it has stopped using it.
                self._socket.close()

    def _shut_down(self) -> None:
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)


async def dial(local_machine: LocalMachine, machine: Machine, token: str, greeting: bytes) -> Channel:
    """Opens a channel to the process with this token, or raises `OSError`. The caller must limit the wait."""
    loop, encryption = asyncio.get_running_loop(), None
    with contextlib.ExitStack() as on_failure:
        if machine.name == local_machine.machine.name:
            on_failure.enter_context(connection := local.connect(local_machine, Port.PARTS))
        else:
            found = await loop.getaddrinfo(machine.host, machine.port + Port.PARTS, type=socket.SOCK_STREAM)
            on_failure.enter_context(connection := socket.socket(found[0][0]))
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            connection.bind((local_machine.machine.host, 0))
            await loop.sock_connect(connection, found[0][4])
            if context := tls.dialling(local_machine):
                encryption = _Encryption(context, machine.host)
        await loop.sock_sendall(connection, token.encode())
        if encryption:
            await encryption.shake_hands(connection)
        on_failure.pop_all()
    (channel := Channel(connection, encryption)).send(greeting, is_control=True)
    return channel


async def accept(local_machine: LocalMachine, connection: socket.socket) -> tuple[Channel, bytes]:
    """Takes a socket from the supervisor, and returns the dialler's greeting too. It raises `OSError` or
    `EOFError`. The caller must limit the wait, and then close the socket."""
    loop, encryption = asyncio.get_running_loop(), None
    if connection.family != socket.AF_UNIX:
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        if context := tls.accepting(local_machine):
            await (encryption := _Encryption(context, None)).shake_hands(connection)
    channel, is_readable = Channel(connection, encryption), asyncio.Event()
    loop.add_reader(channel.fileno(), is_readable.set)
    try:
        while not (greeting := channel.read(frames.GREETING_BYTES_MAX)):
            is_readable.clear()
            await is_readable.wait()
    finally:
        loop.remove_reader(channel.fileno())
    connection.setblocking(True)  # uvloop turns that off for a socket that it watches.
    return channel, greeting.content
