"""Which sealed segments a member holds, and which it lacks."""

import bisect
from collections.abc import Iterable

from galewatch.log.segment import Segment, Span


class Shelf:
    def __init__(self, segments: Iterable[Segment]) -> None:
        self.segments: list[Segment] = []
        self._unbroken = 0
        """This many segments are known to follow each other from index 1."""
        for segment in sorted(segments, key=lambda segment: (segment.first_index, not segment.archived)):
            self.add(segment)

    @property
    def last_index(self) -> int:
        return self.segments[-1].last_index if self.segments else 0

    def add(self, segment: Segment) -> None:
        at = self._place(segment.first_index)
        if at < len(self.segments) and self.segments[at].first_index == segment.first_index:
            self.segments[at] = segment
        else:
            self.segments.insert(at, segment)

    def discard(self, segment: Segment) -> None:
        at = self._place(segment.first_index)
        if self.segments[at : at + 1] == [segment]:
            del self.segments[at]
            self._unbroken = min(self._unbroken, at)

    def holding(self, index: int) -> Segment | None:
        at = self._place(index)
        return (
            self.segments[at] if at < len(self.segments) and self.segments[at].first_index <= index else None
        )

    def starting(self, span: Span) -> Segment | None:
        """The segment in which `span` starts.

        A position is known to be in one only if we hold the one before.
        """
        if span.count is None:
            return self.holding(span.start)
        at = bisect.bisect_left(self.segments, span.start, key=lambda segment: segment.last_position)
        if at == len(self.segments) or self.segments[at].first_index != self._index_after(at):
            return None
        return self.segments[at]

    def first_missing_index(self) -> int:
        segments = self.segments
        while self._unbroken < len(segments) and segments[self._unbroken].first_index == self._index_after(
            self._unbroken
        ):
            self._unbroken += 1
        return self._index_after(self._unbroken)

    def _index_after(self, count: int) -> int:
        return self.segments[count - 1].last_index + 1 if count else 1

    def _place(self, index: int) -> int:
        return bisect.bisect_left(self.segments, index, key=lambda segment: segment.last_index)
