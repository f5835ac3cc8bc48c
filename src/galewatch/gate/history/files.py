"""A member's folder of immutable files: the manifests and parts of seals, and chunks of the decision history.

A file is named `KIND-NUMBER-HASH.zst`, where HASH is the SHA-256 of its content before compression. Every
read checks that hash, so damage can make a file absent but never wrong, and any copy is as good as ours.

Everything here blocks, so call it in a thread.
"""

import contextlib
import hashlib
import io
import logging
import os
import re
import threading
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import BinaryIO, TypeVar

import zstandard

from galewatch.capture import Parts
from galewatch.errors import Malformed
from galewatch.log.storage.disk import PARTIAL, Folder

log = logging.getLogger(__name__)

T = TypeVar("T")
_Version = tuple[int, int, int]

FOLDER = "seals"
_NAME = re.compile(r"[a-z]+-(?P<number>\d+)-(?P<hash>[0-9a-f]{64})\.zst", re.ASCII)
_DRAFT = re.compile(rf"[a-z]+-\d+-\d+{re.escape(PARTIAL)}", re.ASCII)
_PIECE_BYTES = 1 << 20
"""Files pass through memory in such pieces. Each is synced, so that the log's syncs never wait for many."""


def is_name(text: str) -> bool:
    return bool(_NAME.fullmatch(text))


def number_in(name: str) -> int:
    return int(name.split("-")[1])


def _checked(name: str, packed: BinaryIO) -> Iterator[bytes]:
    """The content, in pieces. It ends with `Malformed` unless they have the hash that is in the name."""
    digest = hashlib.sha256()
    try:
        for piece in zstandard.ZstdDecompressor().read_to_iter(packed, write_size=_PIECE_BYTES):
            digest.update(piece)
            yield piece
    except zstandard.ZstdError as error:
        raise Malformed(f"{name} is damaged: {error}") from None
    if not name.endswith(f"-{digest.hexdigest()}.zst"):
        raise Malformed(f"{name} is damaged: its content has another hash")


def check(name: str, packed: bytes) -> None:
    """Raises `Malformed` unless the bytes are those of the file with this name."""
    for _ in _checked(name, io.BytesIO(packed)):
        pass


def unpack(name: str, packed: bytes) -> bytes:
    content = io.BytesIO()
    content.writelines(_checked(name, io.BytesIO(packed)))
    return content.getvalue()


def _version_of(file: BinaryIO) -> _Version:
    status = os.fstat(file.fileno())
    return status.st_ino, status.st_size, status.st_ctime_ns


def in_pieces(parts: Parts) -> Iterator[memoryview]:
    """Small parts are joined, since each hash or compression means queueing for the interpreter again."""
    waiting = bytearray()
    for part in parts:
        if len(view := memoryview(part).cast("B")) < _PIECE_BYTES:
            waiting += view
            view = view[:0]
        if waiting and (view or len(waiting) >= _PIECE_BYTES):
            yield memoryview(waiting)
            waiting = bytearray()
        yield from (view[at : at + _PIECE_BYTES] for at in range(0, len(view), _PIECE_BYTES))
    if waiting:
        yield memoryview(waiting)


class Files:
    def __init__(self, data: Path, folder: str = FOLDER) -> None:
        self._path = data / folder
        self._writing = threading.Lock()
        self._damaged: dict[str, _Version | None] = {}
        """They stay on disk until a sound copy replaces them. With each, what `look_again` last saw."""
        self._names: set[str] = set()
        self.look_again()

    def __contains__(self, name: str) -> bool:
        return name in self._names and name not in self._damaged

    def make_folder(self) -> None:
        """So that a backup finds it before the first seal. On a full disk, the first write makes it.

        It removes the drafts of writers that were killed, so none may be running.
        """
        with contextlib.suppress(OSError):
            Folder(self._path).close()
            for draft in self._path.glob(f"*{PARTIAL}"):
                draft.unlink()

    def drafts(self) -> list[str]:
        """Each has the kind and the number of the file that it is to be."""
        return sorted(path.name for path in self._path.glob(f"*{PARTIAL}") if _DRAFT.fullmatch(path.name))

    def adopt(self, name: str) -> bool:
        """Whether a file is there that another process may have written."""
        with self._writing:
            if is_there := (self._path / name).exists():
                self._names.add(name)
        return is_there

    def names(self) -> list[str]:
        return sorted(self._names - self._damaged.keys())

    def look_again(self) -> None:
        with self._writing:
            self._names = {path.name for path in self._path.glob("*") if _NAME.fullmatch(path.name)}
        # A person may have put a file back, or a read error may have passed.
        for name, damaged in list(self._damaged.items()):
            with contextlib.suppress(Malformed, OSError), (self._path / name).open("rb") as file:
                if (version := _version_of(file)) != damaged:
                    try:
                        sum(map(len, _checked(name, file)))
                    except Malformed:
                        self._damaged[name] = version
                    else:
                        self._damaged.pop(name, None)

    def content(self, name: str, unkept: Mapping[str, bytes] | None = None) -> bytes | None:
        """None if the file is absent or damaged. `unkept` has files for which the disk had no room."""
        if unkept and name in unkept:
            return unpack(name, unkept[name])
        return self._read(name, lambda file: unpack(name, file.read()))

    def packed(self, name: str) -> bytes | None:
        """The file as it is stored, if it is sound."""

        def checked(file: BinaryIO) -> bytes:
            check(name, packed := file.read())
            return packed

        return self._read(name, checked)

    def piece(self, name: str, offset: int, size: int) -> bytes | None:
        """Of the file as it is stored. The whole is checked with the first."""
        if offset == 0 and not self.scrub(name):
            return None
        return self._read(name, lambda file: os.pread(file.fileno(), size, offset))

    def scrub(self, name: str) -> int:
        """Returns how many bytes of content it found sound."""
        return self._read(name, lambda file: sum(map(len, _checked(name, file)))) or 0

    def create(self, kind: str, number: int, content: Parts, level: int) -> str:
        """Returns the new file's name once it is durable. An `OSError` leaves nothing behind."""
        digest, stream = hashlib.sha256(), zstandard.ZstdCompressor(level).compressobj()

        def packed() -> Iterator[bytes]:
            for piece in in_pieces(content):
                digest.update(piece)
                yield stream.compress(piece)
            yield stream.flush()

        return self._write(f"{kind}-{number:012}", packed(), digest.hexdigest)

    def copy_in(self, name: str, packed: bytes) -> None:
        """For bytes that `check` has accepted."""
        stem, _, digest = name.removesuffix(".zst").rpartition("-")
        self._write(stem, in_pieces([packed]), lambda: digest)

    def remove(self, name: str) -> None:
        with self._writing:
            self._names.discard(name)
            (self._path / name).unlink(missing_ok=True)

    def _read(self, name: str, read: Callable[[BinaryIO], T]) -> T | None:
        if name not in self:
            return None
        try:
            with (self._path / name).open("rb") as file:
                return read(file)
        except FileNotFoundError:
            self._names.discard(name)
        except (Malformed, OSError) as error:
            log.error("looking for another copy: %s", error)
            self._damaged[name] = None
        return None

    def _write(self, stem: str, packed: Parts, hash_when_written: Callable[[], str]) -> str:
        draft, written, synced = f"{stem}-{os.getpid()}{PARTIAL}", 0, 0
        with self._writing, contextlib.closing(Folder(self._path)) as folder:
            try:
                folder.truncate(draft, 0)
                for piece in filter(None, packed):
                    folder.write(draft, written, bytes(piece))
                    written += len(piece)
                    if written - synced >= _PIECE_BYTES:
                        folder.sync(draft)
                        synced = written
                folder.sync(draft)
                folder.rename(draft, name := f"{stem}-{hash_when_written()}.zst")
            except OSError:
                (self._path / draft).unlink(missing_ok=True)
                raise
            folder.sync_folder()
            self._names.add(name)
            self._damaged.pop(name, None)
        return name
