"""What a cache answers to other caches, and to its own machine's processes."""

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


class SharedChunk(msgspec.Struct, frozen=True, array_like=True):
    """Says where a chunk's opened frames are: in a file in memory, which the cache holds open for a while."""

    first_index: int
    last_index: int
    file: bytes
    """See `shared_file.py`."""


SHARE: Method[int, SharedChunk | None] = Method("cache.share", int, SharedChunk | None)
"""A process of the same machine asks for a chunk that covers the index of a committed entry."""
