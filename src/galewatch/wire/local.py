"""A machine's processes reach its own log and cache over Unix sockets, because they ask for every entry.

The bytes never touch a network, so they need no encryption. In place of certificates, each side has the
kernel confirm that the other runs as the same user, who can read the machine's key anyway. The greeting is
the same as over TCP, which is used wherever this way is not open.

A gate's parts on one machine reach each other in the same way. Other ports keep to TCP, whose larger
buffers matter to a server that is often busy for long.
"""

import asyncio
import contextlib
import os
import socket
import struct
import sys
from collections.abc import Callable
from typing import TypeVar

from galewatch.cluster.config import LocalMachine, Port

P = TypeVar("P", bound=asyncio.Protocol)

_CREDENTIALS = struct.Struct("iII")
"""Process, user and group."""
_BUFFER_BYTES = 4 << 20
"""The kernel may grant less."""


async def listen(
    local_machine: LocalMachine, port: Port, factory: Callable[[], asyncio.Protocol]
) -> asyncio.AbstractServer | None:
    if _is_offered(local_machine, port):
        with contextlib.suppress(OSError):
            address = _address(local_machine, port)
            return await asyncio.get_running_loop().create_unix_server(factory, address, backlog=1024)
    return None


async def dial(local_machine: LocalMachine, port: Port, factory: Callable[[], P]) -> P | None:
    if not _is_offered(local_machine, port):
        return None
    try:
        sock = connect(local_machine, port)  # uvloop cannot itself connect to an abstract address.
    except OSError:
        return None
    transport, protocol = await asyncio.get_running_loop().create_unix_connection(factory, sock=sock)
    return None if transport.is_closing() else protocol


def listener(local_machine: LocalMachine, port: Port) -> socket.socket:
    return socket.create_server(_address(local_machine, port), family=socket.AF_UNIX, backlog=1024)


def connect(local_machine: LocalMachine, port: Port) -> socket.socket:
    """Returns a socket that does not block, or raises `OSError`."""
    with contextlib.ExitStack() as on_failure:
        (connection := on_failure.enter_context(socket.socket(socket.AF_UNIX))).setblocking(False)
        connection.connect(_address(local_machine, port))
        if not accepts(connection):
            raise PermissionError("another user's process has this machine's socket")
        on_failure.pop_all()
    return connection


def admit(transport: asyncio.Transport) -> None:
    """Closes a new connection of this kind if it is with another user's process."""
    connection = transport.get_extra_info("socket")
    if connection is not None and connection.family == socket.AF_UNIX and not accepts(connection):
        transport.abort()


def accepts(connection: socket.socket) -> bool:
    """Returns whether the other side runs as the same user. It also enlarges the socket's buffer."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
    credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    return bool(_CREDENTIALS.unpack(credentials)[1] == os.geteuid())


def _is_offered(local_machine: LocalMachine, port: Port) -> bool:
    return bool(port in (Port.LOG, Port.CACHE) and local_machine.instance and sys.platform == "linux")


def _address(local_machine: LocalMachine, port: Port) -> str:
    """The address is in Linux's abstract namespace, so that a crash leaves no file behind."""
    return f"\0galewatch-{local_machine.instance}-{local_machine.machine.port + port}"
