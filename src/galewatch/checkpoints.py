"""Checkpoint files, and when to write or borrow one. The gate and the replicas both keep theirs this way.

Whatever is in a checkpoint can be recomputed from the log, so damage costs only time.
"""

import asyncio
import logging
import math
import os
import time
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import BinaryIO, NoReturn, TypeVar

import msgspec
import zstandard

from galewatch.capture import Parts
from galewatch.errors import Malformed

log = logging.getLogger(__name__)

T = TypeVar("T")

_SYNC_BYTES = 256 << 10
"""The log may share the disk, and its syncs queue behind ours."""
EVERY_S = 10.0
STILL_SHARE_MAX = 0.005
"""A process whose captures are slow takes fewer, so that they stay out of the slowest 1% of its answers."""
STORING_SHARE_MAX = 0.05
"""So does one that is slow to store them, since encoding takes turns with its main thread."""
ROUNDS_APART_MAX = 6
REPLAY_POSITIONS_MAX = 3_000_000
"""Further behind than this, taking a peer's checkpoint is quicker than reading the log."""
LOOK_AHEAD_EVERY_S = 2.0
"""How often a process that is catching up asks whether a peer has such a checkpoint by now."""


def is_far_behind(position: int, ahead: int) -> bool:
    return ahead - position > REPLAY_POSITIONS_MAX


async def keep_saving(
    turn: float, capture: Callable[[], T | None], store: Callable[[T], Awaitable[object]]
) -> NoReturn:
    """`turn`, from 0 to 1, is when in each round to save. Zones take turns, so a majority is always free."""
    rounds = 1
    while True:
        await asyncio.sleep(rounds * EVERY_S - (time.time() - turn * EVERY_S) % EVERY_S)
        began = time.monotonic()
        captured = capture()
        still_s = time.monotonic() - began
        if captured is not None:
            await store(captured)
        apart_s = max(still_s / STILL_SHARE_MAX, (time.monotonic() - began) / STORING_SHARE_MAX)
        rounds = min(ROUNDS_APART_MAX, 1 + math.floor(apart_s / EVERY_S))
        await asyncio.sleep(EVERY_S / 100)  # A timer that fired early must not make this turn count twice.


def _sealed(parts: Parts) -> Iterator[bytes]:
    stream = zstandard.ZstdCompressor(level=1, write_checksum=True).compressobj()
    yield from map(stream.compress, parts)
    yield stream.flush()


def seal(contents: bytes) -> bytes:
    return b"".join(_sealed([contents]))


def unseal(sealed: bytes) -> bytes:
    stream = zstandard.ZstdDecompressor().decompressobj()
    try:
        contents = stream.decompress(sealed)
    except zstandard.ZstdError as error:
        raise Malformed(str(error)) from None
    if not stream.eof:
        raise Malformed("it is cut short")
    return contents


def load(sealed: bytes, decode: Callable[[bytes], T], called: str) -> T | None:
    """None if there is no checkpoint, or it is damaged."""
    try:
        return decode(unseal(sealed)) if sealed else None
    except (Malformed, msgspec.DecodeError) as error:
        log.warning("ignoring %s: %s", called, error)
        return None


def save(path: Path, contents: bytes | Parts) -> bool:
    """Replaces the file in one step, and says whether it could. This blocks, so call it in a thread."""
    draft = path.with_suffix(".draft")
    try:
        with draft.open("wb") as file:
            _write_durably(file, _sealed([contents] if isinstance(contents, bytes) else contents))
        draft.replace(path)
    except OSError as error:
        log.warning("keeping the last checkpoint, since %s cannot be written: %s", draft, error)
        draft.unlink(missing_ok=True)
        return False
    return True


def _write_durably(file: BinaryIO, pieces: Iterator[bytes]) -> None:
    unsynced = bytearray()

    def sync_some() -> None:
        file.write(unsynced[:_SYNC_BYTES])
        del unsynced[:_SYNC_BYTES]
        file.flush()
        os.fsync(file.fileno())

    for piece in pieces:
        unsynced += piece
        while len(unsynced) > _SYNC_BYTES:
            sync_some()
    sync_some()


def read_sealed(path: Path) -> bytes:
    """Empty if there is none."""
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return b""
