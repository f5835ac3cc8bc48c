"""Looks up host names so that one which hangs delays no other.

A lookup cannot be cancelled, and the event loop has only two threads for them. So here each name has at most
one lookup under way, which all its callers share, on a thread of its own.
"""

import asyncio
import socket
from concurrent.futures import Future, ThreadPoolExecutor

from aiohttp.abc import AbstractResolver, ResolveResult

NAMES_AT_ONCE = 4096
"""More than there can be receivers, actuators and sites' servers. Threads start only as they are needed."""

_threads = ThreadPoolExecutor(NAMES_AT_ONCE, "lookup")
_lookups: dict[str, Future[list[str]]] = {}
"""Each name's latest."""


async def addresses_of(host: str) -> list[str]:
    """In the order to try them. Raises `OSError`, or `ValueError` for what cannot be a name."""
    if (lookup := _lookups.get(host)) is None or lookup.done():
        lookup = _lookups[host] = _threads.submit(_look_up, host)
    return await asyncio.shield(asyncio.wrap_future(lookup))


def _look_up(host: str) -> list[str]:
    found = socket.getaddrinfo(host, None, socket.AF_UNSPEC, socket.SOCK_STREAM, 0, socket.AI_ADDRCONFIG)
    # This spelling keeps the interface of a link-local address.
    return list(
        dict.fromkeys(
            socket.getnameinfo(place, socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)[0] for *_, place in found
        )
    )


class HostResolver(AbstractResolver):
    async def resolve(self, host: str, port: int = 0, family: int = socket.AF_UNSPEC) -> list[ResolveResult]:
        return [
            ResolveResult(
                hostname=host,
                host=address,
                port=port,
                family=socket.AF_INET6 if ":" in address else socket.AF_INET,
                proto=socket.IPPROTO_TCP,
                flags=socket.AI_NUMERICHOST | socket.AI_NUMERICSERV,
            )
            for address in await addresses_of(host)
        ]

    async def close(self) -> None:
        pass
