"""Checkpoint files, and when to write or borrow one. The gate and the replicas both keep theirs this way.

Whatever is in a checkpoint can be recomputed from the log, so damage costs only time.

A checkpoint is the state at one position, so its process must stand still while that is *captured*. Only
what can still change is encoded then. The bulk is encoded, compressed and synced afterwards, on a thread.
"""

import asyncio
import logging
import math
import os
import time
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator
from itertools import chain, islice
from pathlib import Path
from typing import NoReturn, TypeVar

import msgspec
import zstandard

from galewatch.errors import Malformed

log = logging.getLogger(__name__)

T = TypeVar("T")
Parts = Iterable[bytes | memoryview]

EVERY_S = 10.0
STILL_SHARE_MAX = 0.005
"""A process whose captures are slow takes fewer, so that they stay out of the slowest 1% of its answers."""
ROUNDS_APART_MAX = 6
REPLAY_POSITIONS_MAX = 3_000_000
"""Further behind than this, taking a peer's checkpoint is quicker than reading the log."""
LOOK_AHEAD_EVERY_S = 2.0
"""How often a process that is catching up asks whether a peer has such a checkpoint by now."""

_ITEMS_AT_ONCE = 1000
"""Encoding holds the interpreter, for about 0.2 ms at this many."""
_MAP_32, _BIN_32 = b"\xdf", b"\xc6"  # MessagePack's headers, each followed by a length.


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
        rounds = min(ROUNDS_APART_MAX, 1 + math.floor((time.monotonic() - began) / STILL_SHARE_MAX / EVERY_S))
        if captured is not None:
            await store(captured)
        await asyncio.sleep(EVERY_S / 100)  # A timer that fired early must not make this turn count twice.


def capture(state: msgspec.Struct, bulk: Collection[str]) -> Parts:
    """The state as it is now, in MessagePack. The result may be read once, later, on any thread.

    `bulk` has the dotted paths of the fields whose encoding can wait: bytes that nobody will write to, and
    dictionaries whose values are only ever replaced.
    """
    fields = msgspec.structs.asdict(state)
    parts: list[Parts] = [[_header(_MAP_32, len(fields))]]
    for name, value in fields.items():
        parts.append([msgspec.msgpack.encode(name)])
        if within := [path.partition(".")[2] for path in bulk if path.startswith(f"{name}.")]:
            parts.append(capture(value, within))
        elif name not in bulk:
            parts.append([msgspec.msgpack.encode(value)])
        elif isinstance(value, dict):
            parts.append(_in_slices(value.copy()))
        else:
            parts.append([_header(_BIN_32, memoryview(value).nbytes), value])
    return chain.from_iterable(parts)


def _in_slices(mapping: dict[object, object]) -> Iterator[bytes | memoryview]:
    yield _header(_MAP_32, len(mapping))
    flat = chain.from_iterable(mapping.items())
    while some := list(islice(flat, 2 * _ITEMS_AT_ONCE)):
        # A map's body is that of an array of its keys and values in turn. Only the header differs.
        yield memoryview(msgspec.msgpack.encode(some))[1 if len(some) < 16 else 3 :]


def _header(kind: bytes, length: int) -> bytes:
    return kind + length.to_bytes(4, "big")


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
            file.writelines(_sealed([contents] if isinstance(contents, bytes) else contents))
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
    except OSError as error:
        log.warning("keeping the last checkpoint, since %s cannot be written: %s", draft, error)
        draft.unlink(missing_ok=True)
        return False
    return True


def read_sealed(path: Path) -> bytes:
    """Empty if there is none."""
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return b""
