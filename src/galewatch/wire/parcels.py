"""Whatever may be too large for one answer. The sender makes each piece only when it is asked for."""

import asyncio
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator

import zstandard

from galewatch.errors import Unavailable
from galewatch.wire.methods import Method

PIECE_BYTES = 1 << 20
"""Before compression."""
ABANDONED_AFTER_S = 30.0

PIECE: Method[tuple[str, int], bytes | None] = Method("piece", tuple[str, int], bytes | None)
"""Takes a ticket, and how many pieces the caller has. None once it has them all."""


class Parcels:
    def __init__(self) -> None:
        self._waiting: dict[tuple[str, int], AsyncIterator[bytes]] = {}

    def offer(self, pieces: Iterator[bytes]) -> str:
        """Returns its ticket. The pieces are read on another thread."""

        async def read() -> AsyncIterator[bytes]:
            while (piece := await asyncio.to_thread(next, pieces, None)) is not None:
                yield piece

        return self.relay(read())

    def relay(self, pieces: AsyncIterator[bytes]) -> str:
        self._keep((ticket := secrets.token_hex(8), 0), pieces)
        return ticket

    async def piece(self, wanted: tuple[str, int]) -> bytes | None:
        if (pieces := self._waiting.pop(wanted, None)) is None:
            raise Unavailable("a transfer was interrupted")
        if (piece := await anext(pieces, None)) is not None:
            self._keep((wanted[0], wanted[1] + 1), pieces)
        return piece

    def _keep(self, key: tuple[str, int], pieces: AsyncIterator[bytes]) -> None:
        self._waiting[key] = pieces
        asyncio.get_running_loop().call_later(ABANDONED_AFTER_S, lambda: self._waiting.pop(key, None))


async def fetch(ask: Callable[[tuple[str, int]], Awaitable[bytes | None]], ticket: str) -> list[bytes]:
    pieces: list[bytes] = []
    while (piece := await ask((ticket, len(pieces)))) is not None:
        pieces.append(piece)
    return pieces


def in_pieces(parts: Iterable[bytes | bytearray | memoryview]) -> Iterator[bytes]:
    """Compresses the parts' bytes, which `joined` gives back as one."""
    waiting = bytearray()
    for part in parts:
        waiting += part
        while len(waiting) >= PIECE_BYTES:
            yield zstandard.compress(waiting[:PIECE_BYTES], 1)
            del waiting[:PIECE_BYTES]
    yield zstandard.compress(waiting, 1)


def joined(pieces: Iterable[bytes]) -> bytes:
    return b"".join(map(zstandard.decompress, pieces))
