"""A machine's processes reach its own log over a Unix socket, because they read every entry from it.

The bytes never touch a network, so they need no encryption. In place of certificates, each side has the
kernel confirm that the other runs as the same user, who can read the machine's key anyway. The greeting is
the same as over TCP, which is used wherever this way is not open.

Other ports keep to TCP, whose larger buffers matter to a server that is often busy for long.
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
    if address := _address(local_machine, port):
        with contextlib.suppress(OSError):
            return await asyncio.get_running_loop().create_unix_server(factory, address, backlog=1024)
    return None


async def dial(local_machine: LocalMachine, port: Port, factory: Callable[[], P]) -> P | None:
    if (address := _address(local_machine, port)) is None:
        return None
    ours = socket.socket(socket.AF_UNIX)  # uvloop cannot itself connect to an abstract address.
    ours.setblocking(False)
    if ours.connect_ex(address):
        ours.close()
        return None
    transport, protocol = await asyncio.get_running_loop().create_unix_connection(factory, sock=ours)
    return None if transport.is_closing() else protocol


def admit(transport: asyncio.Transport) -> None:
    """Closes a new connection of this kind if it is with another user's process."""
    if (its := transport.get_extra_info("socket")) is None or its.family != socket.AF_UNIX:
        return
    _, user, _ = _CREDENTIALS.unpack(its.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size))
    if user == os.geteuid():
        its.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
    else:
        transport.abort()


def _address(local_machine: LocalMachine, port: Port) -> str | None:
    """In Linux's abstract namespace, so that a crash leaves no file behind."""
    is_offered = port == Port.LOG and local_machine.instance and sys.platform == "linux"
    return f"\0galewatch-{local_machine.instance}-{local_machine.machine.port + port}" if is_offered else None
