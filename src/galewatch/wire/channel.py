"""A stream of large, ordered messages between two of a gate's processes, on one machine or on two.

Unlike a `Link`, a channel needs no event loop once it is open, so a process can use it in the middle of a
long step. It is never dialled again: when it breaks, one of its ends is replaced.

A machine's parts share one port. The dialler first sends the token of the process that it wants, and the
machine's supervisor hands the socket to that process. The two then shake hands as any others do: by mutual
TLS, or within one machine over a Unix socket that admits only the same user.
"""

import asyncio
import contextlib
import socket
import ssl
from typing import NamedTuple, cast

from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.wire import frames, local, tls
from galewatch.wire.sender import AT_ONCE, Sender
from galewatch.wire.tls import Encryption

TOKEN_BYTES = 32
_HEADER_BYTES = 8
"""The header is twice the message's length, plus one for a control message."""
_CIPHERTEXT_BYTES = 256 << 10


class Message(NamedTuple):
    content: bytes
    is_control: bool
    """It is for the process, and not for the part that runs in it."""


class Channel:
    """Neither sending nor reading ever waits. Only one thread may use a channel at a time.

    What the socket has no room for, or would take long to encrypt, is left to a helper thread. That
    backlog needs no limit of its own, because the history limits how much of the log is under way.
    """

    def __init__(self, connection: socket.socket, encryption: Encryption | None = None) -> None:
        self._socket, self._encryption = connection, encryption
        connection.setblocking(True)
        self._sender = Sender(connection, encryption)
        self._header = bytearray(_HEADER_BYTES)
        self._body: bytearray | None = None
        self._unfilled = memoryview(self._header)

    def fileno(self) -> int:
        return self._socket.fileno()

    def send(self, content: bytes, is_control: bool = False) -> None:
        """If the other end has gone, the message is dropped, and the next `read` says so."""
        self._sender.send(*_with_header(content, is_control))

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
            try:
                if self._encryption:
                    count = self._encryption.decrypt_into(self._unfilled)
                else:
                    count = self._socket.recv_into(self._unfilled, 0, AT_ONCE)
            except ssl.SSLWantReadError:
                _feed(cast(Encryption, self._encryption), self._socket.recv(_CIPHERTEXT_BYTES, AT_ONCE))
                continue
            if not count:
                raise EOFError("the other side closed the connection")
            self._unfilled = self._unfilled[count:]

    def close(self) -> None:
        """Whatever has not been sent is lost."""
        self._sender.close()


def _with_header(body: bytes, is_control: bool) -> list[bytes]:
    return [(2 * len(body) + is_control).to_bytes(_HEADER_BYTES), body]


def _feed(encryption: Encryption, ciphertext: bytes) -> None:
    if not ciphertext:
        raise ConnectionResetError("the other side closed the connection")
    encryption.feed(ciphertext)


async def _shake_hands(encryption: Encryption, connection: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    while True:
        try:
            encryption.session.do_handshake()
            return await loop.sock_sendall(connection, encryption.encrypt())
        except ssl.SSLWantReadError:
            await loop.sock_sendall(connection, encryption.encrypt())
            _feed(encryption, await loop.sock_recv(connection, _CIPHERTEXT_BYTES))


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
                encryption = Encryption(context, machine.host)
        await loop.sock_sendall(connection, token.encode())
        if encryption:
            await _shake_hands(encryption, connection)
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
            await _shake_hands(encryption := Encryption(context, None), connection)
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
