"""A disk that does everything that `log.disk.Disk` allows, and then lies as well.

Reads come from the page cache. A power cut keeps what was synced, and any mangled part of the rest.
"""

import errno
import math
from dataclasses import dataclass, field

from galewatch.log.storage.disk import DiskFull
from galewatch_lab.simulation.timeline import Timeline

_SECTOR_BYTES = 512
_DRIVE_BYTES = 1 << 30


class Interrupted(BaseException):
    """The machine stops at this step. No handler in the product may see it."""


class SyncFailed(OSError):
    pass


class Drive:
    """What a machine's folders share: speed, space, and the faults that lie in wait."""

    def __init__(self, timeline: Timeline) -> None:
        self.timeline = timeline
        self._usual_s = timeline.between(0.0005, 0.02)
        self.mend()

    def mend(self) -> None:
        self.slow_until = 0.0
        self.slow_s = 0.0
        self.free_bytes: int | None = None
        self.steps_to_crash: int | None = None
        self.syncs_to_failure: int | None = None

    def delay_s(self) -> float:
        timeline = self.timeline
        extra_s = min(self.slow_s, max(0.0, self.slow_until - timeline.now))
        return self._usual_s * timeline.rng.uniform(0.3, 1.7) + extra_s

    def give_back(self, size: int) -> None:
        if self.free_bytes is not None:
            self.free_bytes += max(0, size)

    def step(self) -> None:
        if self.steps_to_crash is not None:
            self.steps_to_crash -= 1
            if self.steps_to_crash < 0:
                self.steps_to_crash = None
                raise Interrupted

    def sync_fails(self) -> bool:
        if self.syncs_to_failure is not None:
            self.syncs_to_failure -= 1
            if self.syncs_to_failure < 0:
                self.syncs_to_failure = None
                return True
        return False


@dataclass(eq=False)
class File:
    identity: int
    cached: bytearray = field(default_factory=bytearray)
    durable: bytearray = field(default_factory=bytearray)
    unsynced: list[tuple[int, bytes | None]] = field(default_factory=list)
    """Writes at an offset, and with None, truncations to it."""
    rot: frozenset[tuple[int, int]] = frozenset()
    """The offset and mask of each byte that is not what was written."""

    @property
    def settled_bytes(self) -> int:
        """How much of its start no unsynced write touches."""
        return min([len(self.cached), len(self.durable), *(offset for offset, _ in self.unsynced)])

    def overwritten(self, start: int, stop: float) -> None:
        if self.rot:
            self.rot = frozenset(spot for spot in self.rot if not start <= spot[0] < stop)


Image = dict[str, tuple[int, bytes, frozenset[tuple[int, int]]]]


def _change(content: bytearray, offset: int, data: bytes | None) -> None:
    if offset > len(content):
        content += bytes(offset - len(content))
    if data is None:
        del content[offset:]
    else:
        content[offset : offset + len(data)] = data


class SimulatedDisk:
    def __init__(self, drive: Drive) -> None:
        self._drive, self._timeline = drive, drive.timeline
        self.files: dict[str, File] = {}
        self.durable_files: dict[str, File] = {}
        self._unsynced: list[dict[str, File | None]] = []

    # The `Disk` protocol

    def names(self) -> list[str]:
        return list(self.files)

    def size(self, name: str) -> int:
        return len(self._file(name).cached)

    def room(self) -> tuple[int, int]:
        free_bytes = self._drive.free_bytes
        return _DRIVE_BYTES if free_bytes is None else free_bytes, _DRIVE_BYTES

    def identity(self, name: str) -> str:
        return str(self._file(name).identity)

    def brand(self, name: str) -> None:
        """A simulated file has no owner or mode, so its identity needs no brand."""

    def read(self, name: str, offset: int, length: int) -> bytes:
        return bytes(self._file(name).cached[offset : offset + length])

    def write(self, name: str, offset: int, data: bytes | bytearray) -> None:
        drive, file = self._drive, self._open(name)
        fitting = bytes(data)
        if drive.free_bytes is not None:
            fitting = fitting[: max(0, len(file.cached) - offset + drive.free_bytes)]
            drive.free_bytes = max(0, drive.free_bytes - max(0, offset + len(fitting) - len(file.cached)))
        if fitting:
            _change(file.cached, offset, fitting)
            if file.unsynced and file.unsynced[-1][0] == offset and file.unsynced[-1][1]:
                # A write that is tried again dirties the same pages, which reach the disk only once.
                file.unsynced[-1] = offset, fitting + file.unsynced[-1][1][len(fitting) :]
            else:
                file.unsynced.append((offset, fitting))
            file.overwritten(offset, offset + len(fitting))
        if len(fitting) < len(data):
            self._timeline.marks["disk: a write found no space"] += 1
            raise DiskFull(errno.ENOSPC, "No space left on device")

    def allocate(self, name: str, size: int) -> None:
        self.write(name, 0, bytes(size))

    def truncate(self, name: str, size: int) -> None:
        file = self._open(name)
        self._drive.give_back(len(file.cached) - size)
        _change(file.cached, size, None)
        file.unsynced.append((size, None))
        file.overwritten(size, math.inf)

    def rename(self, name: str, new_name: str) -> None:
        self._drive.step()
        if new_name in self.files:
            self._drive.give_back(self.size(new_name))
        self._relink({name: None, new_name: self._file(name)})

    def remove(self, name: str) -> None:
        self._drive.step()
        self._drive.give_back(self.size(name))
        self._relink({name: None})

    def sync(self, name: str) -> None:
        file = self._open(name)
        changes, file.unsynced = file.unsynced, []
        if self._drive.sync_fails():
            # As on ext4: the pages are marked clean, so the next sync succeeds without writing them.
            self._timeline.mark("disk: a sync failed", name)
            file.unsynced = [change for change in changes if change[1] is None]
            raise SyncFailed(errno.EIO, "Input/output error")
        for offset, data in changes:
            _change(file.durable, offset, data)

    def sync_folder(self) -> None:
        self._drive.step()
        self.durable_files, self._unsynced = dict(self.files), []

    def _file(self, name: str) -> File:
        if name not in self.files:
            raise FileNotFoundError(errno.ENOENT, "No such file", name)
        return self.files[name]

    def _open(self, name: str) -> File:
        self._drive.step()
        if name not in self.files:
            self._relink({name: File(next(self._timeline.serials))})
        return self.files[name]

    def _relink(self, links: dict[str, File | None]) -> None:
        self._unsynced.append(links)
        _link(self.files, links)

    # Faults

    def lose_power(self) -> None:
        timeline = self._timeline
        for links in self._unsynced:
            if timeline.chance(0.5):
                _link(self.durable_files, links)
        self.files, self._unsynced = dict(self.durable_files), []
        for file in self.files.values():
            for offset, data in file.unsynced:
                if timeline.chance(0.6):
                    _change(file.durable, offset, data and self._tear(offset, data))
                else:
                    timeline.marks["disk: an unsynced write was dropped"] += 1
            file.cached, file.unsynced = bytearray(file.durable), []

    def _tear(self, offset: int, data: bytes) -> bytes:
        timeline, torn = self._timeline, bytearray(data)
        if timeline.chance(0.3):
            del torn[timeline.rng.randrange(len(torn)) :]
        elif timeline.chance(0.5):
            for sector in range(-(offset % _SECTOR_BYTES), len(torn), _SECTOR_BYTES):
                start, stop = max(0, sector), min(len(torn), sector + _SECTOR_BYTES)
                if timeline.chance(0.5):
                    torn[start:stop] = bytes(stop - start)
        timeline.marks["disk: an unsynced write was torn"] += torn != data
        return bytes(torn)

    def flip_a_bit(self, name: str) -> None:
        file, rng = self.files[name], self._timeline.rng
        at, bit = rng.randrange(file.settled_bytes), 1 << rng.randrange(8)
        file.cached[at] ^= bit
        file.durable[at] ^= bit
        file.rot ^= {(at, bit)}

    def cut_short(self, name: str) -> None:
        file = self.files[name]
        size = self._timeline.rng.randrange(file.settled_bytes)
        del file.cached[size:], file.durable[size:]
        file.overwritten(size, math.inf)
        file.unsynced = []
        file.rot |= {(size, 0)}

    def image(self) -> Image:
        return {name: (file.identity, bytes(file.cached), file.rot) for name, file in self.files.items()}

    def restore(self, image: Image, as_copy: bool = False) -> None:
        self.files = {
            name: File(
                next(self._timeline.serials) if as_copy else identity,
                bytearray(content),
                bytearray(content),
                rot=rot,
            )
            for name, (identity, content, rot) in image.items()
        }
        self.durable_files, self._unsynced = dict(self.files), []


def _link(files: dict[str, File], links: dict[str, File | None]) -> None:
    for name, file in links.items():
        if file is None:
            files.pop(name, None)
        else:
            files[name] = file
