"""Which positions of the log hold events, and digests of the entries that were read back."""

from array import array
from bisect import bisect_left, bisect_right

import numpy as np

from galewatch_lab.check.api import digest
from galewatch_lab.check.reading.scan import Columns


class Contents:
    def __init__(self) -> None:
        self.records = array("q")
        """The positions of all entries other than events, in order."""
        self.events_read = 0
        """How many events were read back."""
        self._runs: list[range] = []
        """The stretches of positions that were read back, in order."""
        self._offsets: list[int] = []
        """Where each stretch begins in the two arrays of hashes."""
        self._line_hashes, self._event_hashes = array("I"), array("I")

    def note_records(self, page: Columns) -> None:
        self.records.frombytes(page.positions[~page.is_event].tobytes())

    def note_hashes(self, page: Columns) -> None:
        """Takes a page that shows every entry. Pages must come in the order of their positions."""
        first, stop = int(page.positions[0]), int(page.positions[-1]) + 1
        if self._runs and self._runs[-1].stop == first:
            self._runs[-1] = range(self._runs[-1].start, stop)
        else:
            self._runs.append(range(first, stop))
            self._offsets.append(len(self._line_hashes))
        self._line_hashes.frombytes(page.line_hashes.tobytes())
        self._event_hashes.frombytes(page.event_hashes.tobytes())
        self.events_read += int(page.is_event.sum())

    @property
    def first_event(self) -> int:
        """The first position that holds no record."""
        return 1 + bisect_left(range(len(self.records)), True, key=lambda nth: self.records[nth] > nth + 1)

    def records_among(self, first: int, count: int) -> "array[int]":
        return self.records[bisect_left(self.records, first) : bisect_left(self.records, first + count)]

    def lines_digest(self, first: int, count: int) -> int | None:
        """Returns None unless all of these entries were read back. So does `events_digest`."""
        return self._digest(self._line_hashes, first, count)

    def events_digest(self, first: int, count: int) -> int | None:
        return self._digest(self._event_hashes, first, count)

    def _digest(self, hashes: "array[int]", first: int, count: int) -> int | None:
        run = bisect_right(self._runs, first, key=lambda run: run.start) - 1
        if run < 0 or first + count > self._runs[run].stop:
            return None
        start = self._offsets[run] + first - self._runs[run].start
        return digest(np.array(hashes[start : start + count], np.uint32))
