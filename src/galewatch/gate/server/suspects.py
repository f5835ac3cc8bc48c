"""Which entries a gate may have died on, kept in a file so that it outlasts a crash of the process.

A gate that raises, crashes or spins in a pass folds those entries one at a time when it next comes to them.
That finds the entry to blame, and is also the second try that it gets before the gate logs a failure.
"""

import contextlib
import os
import struct
from collections.abc import Iterator
from pathlib import Path

DEATHS_TO_FAIL = 2
"""On one entry folded alone. A single death there may have been a power loss."""
_NOTE = struct.Struct("<QQQ")
"""The first and last index, and how often the process has begun to fold that one entry without returning."""


class Suspects:
    def __init__(self, data: Path) -> None:
        """The note is never synced, and a disk that refuses it costs only this protection."""
        self._file: int | None = None
        note = b""
        with contextlib.suppress(OSError):
            (data / "gate").mkdir(parents=True, exist_ok=True)
            self._file = os.open(data / "gate" / "folding", os.O_RDWR | os.O_CREAT, 0o600)
            note = os.pread(self._file, _NOTE.size, 0)
        first, last, self._deaths = _NOTE.unpack(note.ljust(_NOTE.size, b"\0"))
        self.indexes = self._unfolded = range(first, last + 1)

    def is_fatal(self, index: int) -> bool:
        """Says so once, after which the entry gets another try."""
        fatal = self.indexes == range(index, index + 1) and self._deaths >= DEATHS_TO_FAIL
        if fatal:
            self._deaths -= 1
        return fatal

    def note(self, unfolded: range) -> None:
        """These have been read, and are about to be unpacked and folded."""
        if unfolded:
            self._unfolded = unfolded
            self._write(unfolded, 0)

    @contextlib.contextmanager
    def folding(self, indexes: range) -> Iterator[None]:
        alone = len(indexes) == 1 and indexes[0] in self.indexes
        if alone:
            self._write(indexes, 1 + (self._deaths if indexes == self.indexes else 0))
        try:
            yield
        finally:
            if alone:  # The process may yet die on any other entry that it has read.
                self._write(self._unfolded, 0)

    def _write(self, indexes: range, deaths: int) -> None:
        if self._file is not None:
            with contextlib.suppress(OSError):
                os.pwrite(self._file, _NOTE.pack(indexes[0], indexes[-1], deaths), 0)
