"""Which sealed segments a member holds, and which it lacks."""

import bisect
from collections.abc import Iterable

from galewatch.log.segment import Segment, Span


class Shelf:
    def __init__(self, segments: Iterable[Segment]) -> None:
        self.segments: list[Segment] = []
        self.local: list[Segment] = []
        """Those of them that are not archived."""
        self.last_index = 0
        """The end of the newest segment that it has held, even if that has been discarded since."""
        self._unbroken = 0
        """This many segments are known to follow each other from index 1."""
        # A crash can leave both a marker and the local copy. The copy wins, so that it is archived again.
        for segment in sorted(segments, key=lambda segment: (segment.first_index, not segment.archived)):
            self.add(segment)

    def add(self, segment: Segment) -> None:
        if held := self.holding(segment.first_index):
            self.discard(held)
        bisect.insort(self.segments, segment)
        self.last_index = max(self.last_index, segment.last_index)
        if not segment.archived:
            bisect.insort(self.local, segment)

    def discard(self, held: Segment) -> None:
        at = bisect.bisect_left(self.segments, held)
        del self.segments[at]
        self._unbroken = min(self._unbroken, at)
        if not held.archived:
            del self.local[bisect.bisect_left(self.local, held)]

    def holding(self, index: int) -> Segment | None:
        at = bisect.bisect_right(self.segments, index, key=lambda segment: segment.first_index)
        return self.segments[at - 1] if at and index <= self.segments[at - 1].last_index else None

    def starting(self, span: Span) -> Segment | None:
        """The segment in which `span` starts."""
        if span.count is None:
            return self.holding(span.start)
        at = bisect.bisect_right(self.segments, span.start, key=lambda segment: segment.first_position)
        return self.segments[at - 1] if at and span.start <= self.segments[at - 1].last_position else None

    def first_missing_index(self) -> int:
        while True:
            index = self.segments[self._unbroken - 1].last_index + 1 if self._unbroken else 1
            if self._unbroken == len(self.segments) or self.segments[self._unbroken].first_index != index:
                return index
            self._unbroken += 1
