"""Deals the log's events to workers, each only those that its groups read. No IO.

Invariants:
- A share holds each of its events after its start exactly once, in order, or it is closed.
- It gives nothing to a worker that has not read up to that start, whichever requests were lost or late.
- Dealing touches nothing that changes, so passes may run side by side, on any thread.
"""

from collections import deque
from collections.abc import Iterable, Sequence

import numpy as np

from galewatch.errors import Unavailable
from galewatch.evidence.samples import PackedSamples, Samples, compress
from galewatch.log.entries import Entry
from galewatch.native.deal import READERS_MAX, deal
from galewatch.policy.world import World
from galewatch.replica.api import Dealt

QUEUED_BYTES_MAX = 64 << 20
QUEUED_S_MAX = 20.0
"""A worker that leaves more than either waiting loses its share, and catches up from the log."""


class Share:
    """What one worker's session has yet to take."""

    def __init__(self, world: World, session: str, groups: list[str], start: int) -> None:
        self.world, self.session = world, session
        self.start = start
        """The index after which it lacks nothing."""
        self.series = np.flatnonzero(world.series_read_by(groups))
        self._passes = deque[tuple[int, float, bytes]]()
        """Each one's last index, its steady time, and its events if it has any."""
        self._bytes = 0

    @property
    def closed(self) -> bool:
        queued_s = self._passes[-1][1] - self._passes[0][1] if self._passes else 0
        return self._bytes > QUEUED_BYTES_MAX or queued_s > QUEUED_S_MAX

    def reaches(self, index: int) -> bool:
        return bool(self._passes) and self._passes[-1][0] >= index

    def add(self, last: Entry, piece: bytes) -> None:
        self._passes.append((last.index, last.steady, piece))
        self._bytes += len(piece)

    def take(self, after: int, to: int) -> Dealt:
        """Whole passes, so the first may start before `after`, and the last end beyond `to`."""
        if after < self.start:
            raise Unavailable(f"its share of the events starts after entry {self.start}, and not {after}")
        index, pieces = after, []
        while self._passes and index < to:
            self.start, _, piece = self._passes.popleft()
            self._bytes -= len(piece)
            if self.start > after:
                index = self.start
                pieces.append(piece)
        return Dealt(index, [piece for piece in pieces if piece])


class Dealer:
    """For one fixed set of shares, at a cost that hardly depends on how many there are."""

    def __init__(self, world: World, shares: Iterable[Share]) -> None:
        self.world, self.shares = world, list(shares)
        self._tables = []
        """Some shares, and for each series a bit for each of them."""
        for start in range(0, len(self.shares), READERS_MAX):
            some, table = self.shares[start : start + READERS_MAX], np.zeros(world.catalog.size, np.uint32)
            for bit, share in enumerate(some):
                table[share.series] |= 1 << bit
            self._tables.append((some, table))

    def deal(self, entries: Sequence[Entry]) -> dict[Share, bytes]:
        """Leaves out the shares that get nothing. Raises `Malformed` at a later inventory's series."""
        run, packed = Samples.read(entries).resolved(self.world), dict[Share, PackedSamples]()
        columns = run.columns if run.variants is None else (*run.columns, run.variants)
        for shares, table in self._tables if len(run.series) else ():
            (positions, series, ts, value, *variants), counts = deal(columns, table)
            dealt = Samples(
                positions, series, ts, value, run.spans, run.versions, next(iter(variants), None), run.strays
            )
            pieces = zip(shares, dealt.pack(counts[: len(shares)]), strict=True)
            packed |= {share: piece for share, piece in pieces if piece.count}
        return dict(zip(packed, compress(list(packed.values())), strict=True))
