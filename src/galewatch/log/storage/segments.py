"""Which sealed segments a member holds."""

import bisect
import itertools
from collections.abc import Iterable

from galewatch.log import ranges
from galewatch.log.ranges import Ranges
from galewatch.log.segment import Segment, Span


class SealedSegments:
    def __init__(self, segments: Iterable[Segment]) -> None:
        self.segments: list[Segment] = []
        self.local: list[Segment] = []
        """Those of them that are not archived."""
        self.last_index = 0
        """The end of the newest segment that it has held, even if that has been discarded since."""
        self.on_disk: Ranges = []
        self.archived: Ranges = []
        self.expired = 0
        """The files of segments up to this index may be deleted."""
        # A crash can leave both a marker and the local copy. The copy wins, so that it is archived again.
        for segment in sorted(segments, key=lambda segment: (segment.first_index, not segment.archived)):
            self.add(segment)

    def expire(self, index: int) -> None:
        self.expired, gone = index, ranges.span(1, index)
        self.segments = [one for one in self.segments if one.last_index > index]
        self.local = [one for one in self.local if one.last_index > index]
        self.on_disk = ranges.difference(self.on_disk, gone)
        self.archived = ranges.difference(self.archived, gone)

    def add(self, segment: Segment) -> None:
        if segment.last_index <= self.expired:
            return
        if held := self.holding(segment.first_index):
            self.discard(held)
        bisect.insort(self.segments, segment)
        self.last_index = max(self.last_index, segment.last_index)
        if segment.archived:
            self.archived = ranges.union(self.archived, segment.indexes)
        else:
            self.on_disk = ranges.union(self.on_disk, segment.indexes)
            bisect.insort(self.local, segment)

    def discard(self, held: Segment) -> None:
        del self.segments[bisect.bisect_left(self.segments, held)]
        if held.archived:
            self.archived = ranges.difference(self.archived, held.indexes)
        else:
            self.on_disk = ranges.difference(self.on_disk, held.indexes)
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

    def markers_from(self, first: Segment, count_max: int) -> list[Segment]:
        """`first`, and the markers that follow it without a gap."""
        at = bisect.bisect_left(self.segments, first)
        end = next(last for _, last in self.archived if last >= first.last_index)
        following = self.segments[at : at + count_max]
        return list(itertools.takewhile(lambda marker: marker.last_index <= end, following))
