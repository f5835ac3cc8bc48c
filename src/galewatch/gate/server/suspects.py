"""Which entries a gate may have died on, kept in a file so that it outlasts a crash of the process.

A gate that raises, crashes or spins in a pass folds those entries one at a time when it next comes to them.
That finds the entry to blame, and is also the second try that it gets before the gate logs a failure.

Invariant: an entry is blamed only for a failure that repeats on that entry alone, within one epoch. A death
must repeat there twice, since anything may kill a process.
"""

import contextlib
import os
import struct
from collections.abc import Iterator
from pathlib import Path

DEATHS_TO_FAIL = 2
"""On one entry folded alone. A single death there may have been a power loss."""
_NOTE = struct.Struct("<QQQQ")
"""The first and last index, how often the process has begun to fold that one entry without returning, and in
which epoch."""


class Suspects:
    def __init__(self, data: Path) -> None:
        """The note is never synced, and a disk that refuses it costs only this protection."""
        self._file: int | None = None
        note = b""
        with contextlib.suppress(OSError):
            (data / "gate").mkdir(parents=True, exist_ok=True)
            self._file = os.open(data / "gate" / "folding", os.O_RDWR | os.O_CREAT, 0o600)
            note = os.pread(self._file, _NOTE.size, 0)
        first, last, self._deaths, self._epoch = _NOTE.unpack(note.ljust(_NOTE.size, b"\0"))
        self.indexes = self._unfolded = range(first, last + 1)
        self._has_failed = False
        self._part_deaths = 0
        """Of the gate's other processes, on the only suspect."""

    def enter(self, epoch: int) -> None:
        """Failures in an earlier epoch count for nothing, since the entry may now be set aside."""
        if epoch != self._epoch:
            self._epoch, self._deaths, self._part_deaths, self._has_failed = epoch, 0, 0, False

    def blame(self, indexes: range, has_died: bool) -> bool:
        """Notes a failure that this process has outlived. Returns whether its entry is to blame."""
        is_repeat = self._has_failed and self._is_alone(indexes)
        earlier = self._part_deaths if indexes == self.indexes else 0
        self._has_failed, self._part_deaths = True, earlier + has_died if is_repeat else 0
        if has_died or not is_repeat:
            self.indexes = indexes
        return is_repeat and (not has_died or self._part_deaths >= DEATHS_TO_FAIL)

    def has_ended_a_part(self, index: int) -> bool:
        return self._part_deaths > 0 and index in self.indexes

    def is_fatal(self, index: int) -> bool:
        """Says so once, after which the entry gets another try."""
        fatal = self.indexes == range(index, index + 1) and self._deaths >= DEATHS_TO_FAIL
        if fatal:
            self._deaths, self._has_failed = self._deaths - 1, True
        return fatal

    def note(self, unfolded: range) -> None:
        """These have been read, and are about to be unpacked and folded."""
        if unfolded:
            self._unfolded = unfolded
            self._write(unfolded, 0)

    @contextlib.contextmanager
    def folding(self, indexes: range) -> Iterator[None]:
        if alone := self._is_alone(indexes):
            self._write(indexes, 1 + (self._deaths if indexes == self.indexes else 0))
        try:
            yield
            if indexes == self.indexes:
                self._deaths = self._part_deaths = 0
        finally:
            if alone:  # The process may yet die on any other entry that it has read.
                self._write(self._unfolded, 0)

    def _is_alone(self, indexes: range) -> bool:
        return len(indexes) == 1 and indexes[0] in self.indexes

    def _write(self, indexes: range, deaths: int) -> None:
        if self._file is not None:
            with contextlib.suppress(OSError):
                os.pwrite(self._file, _NOTE.pack(indexes[0], indexes[-1], deaths, self._epoch), 0)
