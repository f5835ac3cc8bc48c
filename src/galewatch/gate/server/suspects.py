"""Which entries a gate may have died on, kept in a file so that it outlasts a crash of the process.

A gate that raises, crashes or spins in a pass folds those entries one at a time when it next comes to them.
That finds the entry to blame, and is also the second try that it gets before the gate logs a failure.

Invariant: an entry is blamed only for a failure that repeats on that entry alone, within one epoch. A death
must repeat there twice, since anything may kill a process. A failure elsewhere does not lower that count,
since a gate that is short of memory may die in several places by turns.
"""

import contextlib
import os
import struct
from collections import Counter, deque
from collections.abc import Iterator
from pathlib import Path

DEATHS_TO_FAIL = 2
"""On one entry folded alone. A single death there may have been a power loss."""
RANGES_MAX = 8
_NOTE = struct.Struct(f"<QQQQ{2 * RANGES_MAX}Q")
"""The first and last index, how often the process has begun to fold that one entry without returning, and in
which epoch. Then the start and stop of each range that earlier processes ended in."""


class Suspects:
    def __init__(self, data: Path) -> None:
        """The note is never synced, and a disk that refuses it costs only this protection."""
        self._file: int | None = None
        note = b""
        with contextlib.suppress(OSError):
            (data / "gate").mkdir(parents=True, exist_ok=True)
            self._file = os.open(data / "gate" / "folding", os.O_RDWR | os.O_CREAT, 0o600)
            note = os.pread(self._file, _NOTE.size, 0)
        first, last, self._deaths, self._epoch, *ends = _NOTE.unpack(note.ljust(_NOTE.size, b"\0"))
        self._died_in = self._unfolded = range(first, last + 1)
        earlier = map(range, ends[::2], ends[1::2])
        self._noted = [self._died_in, *(one for one in earlier if one != self._died_in)][:RANGES_MAX]
        self._noted_ends = [end for one in self._noted for end in (one.start, one.stop % 2**64)]
        self._noted_ends += [0] * (2 * RANGES_MAX - len(self._noted_ends))
        self._failed = deque[range](maxlen=RANGES_MAX)
        """Where the failures were that this process has outlived."""
        self._failed_earlier: list[range] = []
        """The same, of an earlier epoch."""
        self._part_deaths = Counter[int]()
        """Of the gate's other processes, by the entry that was under way alone."""

    def __contains__(self, index: object) -> bool:
        """Whether that entry is to be folded by itself."""
        return any(index in one for one in self.ranges)

    @property
    def ranges(self) -> list[range]:
        return [*filter(None, self._noted), *self._failed, *self._failed_earlier]

    def enter(self, epoch: int) -> None:
        """Failures in an earlier epoch count for nothing, since the entry may now be set aside."""
        if epoch != self._epoch:
            self._epoch, self._deaths, self._failed_earlier = epoch, 0, list(self._failed)
            self._failed.clear()
            self._part_deaths.clear()

    def blame(self, indexes: range, has_died: bool) -> bool:
        """Notes a failure that this process has outlived. Returns whether its entry is to blame."""
        if len(indexes) > 1 or not any(indexes[0] in one for one in self._failed):
            self._failed.append(indexes)
            return False
        self._part_deaths[indexes[0]] += has_died
        return not has_died or self._part_deaths[indexes[0]] >= DEATHS_TO_FAIL

    def has_ended_a_part(self, index: int) -> bool:
        return self._part_deaths[index] > 0

    def is_fatal(self, index: int) -> bool:
        """Says so once, after which the entry gets another try."""
        fatal = self._died_in == range(index, index + 1) and self._deaths >= DEATHS_TO_FAIL
        if fatal:
            self._deaths -= 1
            self._failed.append(self._died_in)
        return fatal

    def note(self, unfolded: range) -> None:
        """These have been read, and are about to be unpacked and folded."""
        if unfolded:
            self._unfolded = unfolded
            self._write(unfolded, 0)

    @contextlib.contextmanager
    def folding(self, indexes: range) -> Iterator[None]:
        if alone := self._is_alone(indexes):
            self._write(indexes, 1 + (self._deaths if indexes == self._died_in else 0))
        try:
            yield
            if indexes == self._died_in:
                self._deaths = 0
            if alone:
                del self._part_deaths[indexes[0]]
        finally:
            if alone:  # The process may yet die on any other entry that it has read.
                self._write(self._unfolded, 0)

    def _is_alone(self, indexes: range) -> bool:
        return len(indexes) == 1 and indexes[0] in self

    def _write(self, indexes: range, deaths: int) -> None:
        if self._file is not None:
            with contextlib.suppress(OSError):
                note = _NOTE.pack(indexes[0], indexes[-1], deaths, self._epoch, *self._noted_ends)
                os.pwrite(self._file, note, 0)
