"""Checkpoint files. Whatever is in one can be recomputed from the log, so damage costs only time."""

import logging
import os
from pathlib import Path

import zstandard

from galewatch.errors import Malformed

log = logging.getLogger(__name__)


def seal(contents: bytes) -> bytes:
    return zstandard.ZstdCompressor(level=1, write_checksum=True).compress(contents)


def unseal(sealed: bytes) -> bytes:
    stream = zstandard.ZstdDecompressor().decompressobj()
    try:
        contents = stream.decompress(sealed)
    except zstandard.ZstdError as error:
        raise Malformed(str(error)) from None
    if not stream.eof:
        raise Malformed("it is cut short")
    return contents


def save(path: Path, contents: bytes) -> bool:
    """Replaces the file in one step, and says whether it could. This blocks, so call it in a thread."""
    draft = path.with_suffix(".draft")
    try:
        with draft.open("wb") as file:
            file.write(seal(contents))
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
