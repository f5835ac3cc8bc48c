"""Finds free loopback ports that no other run on this host will pick before they are bound."""

import contextlib
import random
import socket
from collections import deque

from galewatch.errors import Unavailable

PORTS = range(10_000, 30_000)
"""Below those that outgoing connections take."""
BLOCK = 100
CLAIMS_MAX = 4

_claims: deque[contextlib.ExitStack] = deque()
"""This process's latest claims. An older one's ports have long been bound, or given up."""


def free_ports(count: int) -> int:
    """The first of `count` consecutive free TCP ports.

    They are bound only seconds later, by other processes. Until then each block of them is claimed by holding
    the UDP port of the same number as its first.
    """
    starts = list(PORTS[:-count:BLOCK])
    random.SystemRandom().shuffle(starts)
    for first in starts:
        with contextlib.suppress(OSError), contextlib.ExitStack() as claim:
            for port in range(first, first + count, BLOCK):
                claim.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            _claims.append(claim.pop_all())
            if len(_claims) > CLAIMS_MAX:
                _claims.popleft().close()
            return first
    raise Unavailable(f"found no {count} consecutive free ports on loopback")
