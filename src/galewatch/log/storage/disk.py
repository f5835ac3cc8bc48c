"""The little that the log asks of a file system, and the real thing."""

import ctypes
import errno
import os
import shutil
import sys
from pathlib import Path
from typing import Protocol

PARTIAL = ".partial"
UNREADABLE = ".unreadable"
_BRAND_BYTES = range(320 << 10, 384 << 10)
"""What a branded file takes up. It holds no power of two, so no file system's unit of space passes for it."""
_FALLOC_FL_KEEP_SIZE = 1


class DiskFull(OSError):
    """A write found no space. Unlike a failed sync, it can safely be tried again."""


class Unreadable(OSError):
    """The device or the file system's checksums refused a read. That may or may not last."""


class Disk(Protocol):
    """One flat folder. Bytes are durable after `sync`; creations, renames and removals after `sync_folder`.

    A crash may drop any unsynced write, cut it short, or leave zeros in some of its 512-byte sectors.
    A missing file raises `FileNotFoundError`.
    """

    def names(self) -> list[str]: ...

    def size(self, name: str) -> int: ...

    def room(self) -> tuple[int, int]:
        """The bytes that are free, and the size of the whole disk."""

    def identity(self, name: str) -> str:
        """Something that stays the same while the file is left alone, and that a copy does not share.

        It keeps to the file that first had the name, even if another has taken its place since.
        It may be made of several proofs, so compare two with `is_same_file`.
        """

    def brand(self, name: str) -> None:
        """If it can, gives a small file an identity that outlasts `chown` and `chmod`. Sync the file next."""

    def read(self, name: str, offset: int, length: int) -> bytes: ...

    def write(self, name: str, offset: int, data: bytes | bytearray) -> None:
        """Creates the file if need be. May raise `DiskFull`, having written part of the data."""

    def allocate(self, name: str, size: int) -> None:
        """Makes the file take up that much room, or raises `DiskFull`."""

    def truncate(self, name: str, size: int) -> None: ...

    def rename(self, name: str, new_name: str) -> None: ...

    def remove(self, name: str) -> None: ...

    def sync(self, name: str) -> None: ...

    def sync_folder(self) -> None: ...


def is_same_file(identity: str, other: str) -> bool:
    return not set(identity.split("|")).isdisjoint(other.split("|"))


def read_file(disk: Disk, name: str) -> bytes:
    return disk.read(name, 0, disk.size(name))


def replace_file(disk: Disk, name: str, data: bytes) -> None:
    """After a crash the file holds either what it held before, or all of `data`."""
    disk.write(name + PARTIAL, 0, data)
    put_in_place(disk, name, len(data))


def put_in_place(disk: Disk, name: str, size: int) -> None:
    """Replaces the file with the first `size` bytes of its partial file, as one step in a crash."""
    disk.truncate(name + PARTIAL, size)
    disk.sync(name + PARTIAL)
    disk.rename(name + PARTIAL, name)
    disk.sync_folder()


class Folder:
    """A `Disk` on the real file system. Threads may share it, as long as they write different files."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._written: dict[str, int] = {}
        """Files stay open once written: only that descriptor is sure to hear of a failed write-back."""
        created = [folder for folder in (path, *path.parents) if not folder.exists()]
        path.mkdir(parents=True, exist_ok=True)
        for folder in created:
            _sync_folder(folder.parent)

    def names(self) -> list[str]:
        return os.listdir(self._path)

    def size(self, name: str) -> int:
        return (self._path / name).stat().st_size

    def room(self) -> tuple[int, int]:
        usage = shutil.disk_usage(self._path)
        return usage.free, usage.total

    def identity(self, name: str) -> str:
        return identity_of(os.fstat(self._open(name)))

    def brand(self, name: str) -> None:
        """The brand is room that is allocated past the file's end.

        A copy lacks it. So does a file that a backup was copied over, though that keeps its inode and may get
        its old modification time back. Where the call fails, the identity is the change time alone.
        """
        if sys.platform == "linux" and not _is_branded(os.fstat(descriptor := self._open(name))):
            start, length = ctypes.c_int64(0), ctypes.c_int64(_BRAND_BYTES.start)
            ctypes.CDLL(None).fallocate(descriptor, _FALLOC_FL_KEEP_SIZE, start, length)

    def read(self, name: str, offset: int, length: int) -> bytes:
        try:
            with open(self._path / name, "rb") as file:
                file.seek(offset)
                return file.read(length)
        except OSError as error:
            if error.errno in (errno.EIO, errno.EBADMSG, errno.EUCLEAN):
                raise Unreadable(error.errno, error.strerror, str(self._path / name)) from None
            raise

    def write(self, name: str, offset: int, data: bytes | bytearray) -> None:
        try:
            descriptor = self._open(name)
            written = os.pwrite(descriptor, data, offset)
            while written < len(data):
                written += os.pwrite(descriptor, memoryview(data)[written:], offset + written)
        except OSError as error:
            raise _noticing_full(error) from None

    def allocate(self, name: str, size: int) -> None:
        try:
            os.posix_fallocate(self._open(name), 0, size)
        except OSError as error:
            raise _noticing_full(error) from None

    def truncate(self, name: str, size: int) -> None:
        os.ftruncate(self._open(name), size)

    def rename(self, name: str, new_name: str) -> None:
        try:
            os.replace(self._path / name, self._path / new_name)
        except OSError as error:
            raise _noticing_full(error) from None
        self._close(name)
        self._close(new_name)

    def remove(self, name: str) -> None:
        self._close(name)
        os.unlink(self._path / name)

    def sync(self, name: str) -> None:
        os.fsync(self._open(name))

    def sync_folder(self) -> None:
        _sync_folder(self._path)

    def close(self) -> None:
        for name in list(self._written):
            self._close(name)

    def _open(self, name: str) -> int:
        if name not in self._written:
            self._written[name] = os.open(self._path / name, os.O_WRONLY | os.O_CREAT, 0o600)
        return self._written[name]

    def _close(self, name: str) -> None:
        if name in self._written:
            os.close(self._written.pop(name))


def identity_of(status: os.stat_result) -> str:
    untouched = f"{status.st_ino}:{status.st_ctime_ns}"
    # A second link may be a backup, from which the file could come back with its brand.
    if _is_branded(status) and status.st_nlink == 1:
        return f"{untouched}|{status.st_ino}:{status.st_mtime_ns}:branded"
    return untouched


def _is_branded(status: os.stat_result) -> bool:
    return status.st_blocks * 512 in _BRAND_BYTES


def _sync_folder(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _noticing_full(error: OSError) -> OSError:
    return DiskFull(error.errno, error.strerror) if error.errno in (errno.ENOSPC, errno.EDQUOT) else error
