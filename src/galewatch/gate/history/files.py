"""A member's folder of immutable files: snapshots of the gate, and chunks of the decision history.

A file is named `KIND-NUMBER-HASH.zst`, where HASH is the SHA-256 of its content before compression. Every
read checks that hash, so damage can make a file absent but never wrong, and any copy is as good as ours.

Everything here blocks, so call it in a thread.
"""

import contextlib
import hashlib
import logging
import re
import threading
from pathlib import Path

import zstandard

from galewatch.capture import Parts
from galewatch.errors import Malformed
from galewatch.log.disk import PARTIAL, Folder, read_file

log = logging.getLogger(__name__)

FOLDER = "seals"
_NAME = re.compile(r"[a-z]+-(?P<number>\d+)-(?P<hash>[0-9a-f]{64})\.zst", re.ASCII)
_SYNC_BYTES = 256 << 10
"""The log may share the disk, and its syncs queue behind ours."""


def number_in(name: str) -> int:
    return int(name.split("-")[1])


def unpack(name: str, packed: bytes) -> bytes:
    """Raises `Malformed` unless the bytes are those of the file with this name."""
    try:
        content = zstandard.ZstdDecompressor().decompressobj().decompress(packed)
    except zstandard.ZstdError as error:
        raise Malformed(f"{name} is damaged: {error}") from None
    if not name.endswith(f"-{hashlib.sha256(content).hexdigest()}.zst"):
        raise Malformed(f"{name} is damaged: its content has another hash")
    return content


class Files:
    def __init__(self, data: Path) -> None:
        self._path = data / FOLDER
        self._writing = threading.Lock()
        self._damaged: set[str] = set()
        """They stay on disk until a sound copy replaces them."""
        self._names: set[str] = set()
        self.look_again()

    def __contains__(self, name: str) -> bool:
        return name in self._names and name not in self._damaged

    def names(self) -> list[str]:
        return sorted(self._names - self._damaged)

    def look_again(self) -> None:
        with self._writing:
            self._names = {path.name for path in self._path.glob("*") if _NAME.fullmatch(path.name)}

    def read(self, name: str) -> tuple[bytes, bytes] | None:
        """The file as it is stored, and its content. None if it is absent or damaged."""
        if name not in self:
            return None
        try:
            packed = read_file(Folder(self._path), name)
            return packed, unpack(name, packed)
        except FileNotFoundError:
            self._names.discard(name)
        except (Malformed, OSError) as error:
            log.error("looking for another copy: %s", error)
            self._damaged.add(name)
        return None

    def create(self, kind: str, number: int, content: Parts, level: int) -> str:
        """Returns the new file's name once it is durable. An `OSError` leaves nothing behind."""
        digest, stream, packed = hashlib.sha256(), zstandard.ZstdCompressor(level).compressobj(), bytearray()
        for part in content:
            digest.update(part)
            packed += stream.compress(part)
        name = f"{kind}-{number:012}-{digest.hexdigest()}.zst"
        self._write(name, packed + stream.flush())
        return name

    def copy_in(self, name: str, packed: bytes) -> None:
        """For bytes that `unpack` has accepted."""
        self._write(name, packed)

    def remove(self, name: str) -> None:
        with self._writing:
            self._names.discard(name)
            (self._path / name).unlink(missing_ok=True)

    def _write(self, name: str, packed: bytes | bytearray) -> None:
        draft = "next" + PARTIAL
        with self._writing, contextlib.closing(Folder(self._path)) as folder:
            try:
                folder.truncate(draft, 0)
                for offset in range(0, len(packed), _SYNC_BYTES):
                    folder.write(draft, offset, packed[offset : offset + _SYNC_BYTES])
                    folder.sync(draft)
                folder.rename(draft, name)
            except OSError:
                (self._path / draft).unlink(missing_ok=True)
                raise
            folder.sync_folder()
            self._names.add(name)
            self._damaged.discard(name)
