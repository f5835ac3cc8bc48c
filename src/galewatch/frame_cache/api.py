"""What a cache answers: to other caches by calls, and to its own machine's processes over a Unix socket."""

import struct

import msgspec

from galewatch.log.entries import Entry
from galewatch.wire.methods import Method

WAIT_S = 0.4
"""A cache answers another within this time, with None if it has yet to get the entry."""


class Chunk(msgspec.Struct, frozen=True, array_like=True):
    """All the frames of some consecutive entries, without their details and labels."""

    first_index: int
    last_index: int
    frames: list[Entry]


CHUNK: Method[int, Chunk | None] = Method("cache.chunk", int, Chunk | None)
"""Asks for a chunk that covers this index."""

WANTED = struct.Struct("q")
"""A process of the same machine sends the index of a committed entry."""
OPENED = struct.Struct("qq")
"""The cache answers with a chunk's first and last index, and the descriptor of a file in memory that has its
opened frames."""
