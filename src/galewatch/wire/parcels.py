"""Whatever may be too large for one answer. The sender makes pieces only when they are asked for."""

import asyncio
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from typing import NamedTuple

import zstandard

from galewatch.errors import Unavailable
from galewatch.wire.methods import Method

PIECE_BYTES = 1 << 20
"""Before compression."""
BUNDLE_BYTES = 4 << 20
"""An answer ends with the piece that reaches this. Each answer waits its turn in a busy sender."""
ABANDONED_AFTER_S = 30.0


class Bundle(NamedTuple):
    pieces: list[bytes]
    is_last: bool


PIECE: Method[tuple[str, int], Bundle] = Method("piece", tuple[str, int], Bundle)
"""Takes a ticket, and how many bundles the caller has."""


class Parcels:
    def __init__(self) -> None:
        self._waiting: dict[tuple[str, int], AsyncIterator[Bundle]] = {}

    def offer(self, pieces: Iterator[bytes]) -> str:
        """Returns its ticket. The pieces are read on another thread."""

        async def read() -> AsyncIterator[Bundle]:
            while True:
                yield await asyncio.to_thread(_next_bundle, pieces)

        return self.relay(read())

    def relay(self, bundles: AsyncIterator[Bundle]) -> str:
        self._keep((ticket := secrets.token_hex(8), 0), bundles)
        return ticket

    async def piece(self, wanted: tuple[str, int]) -> Bundle:
        if (bundles := self._waiting.pop(wanted, None)) is None:
            raise Unavailable("a transfer was interrupted")
        if not (bundle := await anext(bundles)).is_last:
            self._keep((wanted[0], wanted[1] + 1), bundles)
        return bundle

    def _keep(self, key: tuple[str, int], bundles: AsyncIterator[Bundle]) -> None:
        self._waiting[key] = bundles
        asyncio.get_running_loop().call_later(ABANDONED_AFTER_S, lambda: self._waiting.pop(key, None))


def _next_bundle(pieces: Iterator[bytes]) -> Bundle:
    taken, size = [], 0
    for piece in pieces:
        taken.append(piece)
        if (size := size + len(piece)) >= BUNDLE_BYTES:
            return Bundle(taken, is_last=False)
    return Bundle(taken, is_last=True)


async def fetch(ask: Callable[[tuple[str, int]], Awaitable[Bundle]], ticket: str) -> list[bytes]:
    bundles = [await ask((ticket, 0))]
    while not bundles[-1].is_last:
        bundles.append(await ask((ticket, len(bundles))))
    return [piece for bundle in bundles for piece in bundle.pieces]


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
