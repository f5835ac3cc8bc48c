"""Deals the log's events to workers, each only those that its groups read, and every deploy. No IO.

Invariants:
- A share holds each of its events after its start exactly once, in order, or it is closed.
- It gives nothing to a worker that has not read up to that start, whichever requests were lost or late.
- Dealing reads only its own tables, so passes may run side by side, on any thread.

The feeder's world may be a little ahead of the events or behind them. So the events of a series that it takes
for absent, or does not know, go to every worker, and each judges them by its own world.
"""

from collections import deque
from collections.abc import Iterable, Sequence

import numpy as np

from galewatch.errors import Unavailable
from galewatch.evidence.frames.samples import PackedSamples, Samples, compress
from galewatch.log.entries import Entry
from galewatch.native.deal import READERS_MAX, deal
from galewatch.policy.catalog import STRAY
from galewatch.policy.topology import Touched
from galewatch.policy.world import World
from galewatch.replica.api import Dealt

QUEUED_BYTES_MAX = 64 << 20
QUEUED_S_MAX = 20.0
"""A worker that leaves more than either waiting loses its share, and starts a new session."""


class Share:
    """What one worker's session has yet to take."""

    def __init__(self, session: str, others: Iterable[str], start: int) -> None:
        self.session, self.others = session, set(others)
        self.start = start
        """The index after which it lacks nothing."""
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
        self._world, self.shares, self._signals = world, list(shares), world.policy.signals
        self._is_worded = np.append(world.is_deploy, True)
        """The last place in this and in each table stands for any series that the world lacks."""
        self._tables = []
        """Some shares, with a bit for each of them: by group, and by series."""
        for share in self.shares:
            share.others.intersection_update(world.groups)  # A group that has gone may return, to anyone.
        for start in range(0, len(self.shares), READERS_MAX):
            some = self.shares[start : start + READERS_MAX]
            by_group = np.zeros(len(world.groups), np.uint32)
            for bit, share in enumerate(some):
                by_group[[group not in share.others for group in world.groups]] |= 1 << bit
            table = np.where(np.append(world.present, False), 0, _everyone(some)).astype(np.uint32)
            table[STRAY] = 0
            for series, groups in world.readers():
                table[series] |= by_group[groups]
            table[np.flatnonzero(world.is_deploy)] = _everyone(some)  # Any service may be a witness.
            self._tables.append((some, by_group, table))

    def follow(self, touched: Touched) -> bool:
        """Takes a patch of its world. False if a new dealer is needed instead."""
        if touched.grew or touched.dropped_groups or touched.regrouped:
            return False
        world = self._world
        for at, (some, by_group, table) in enumerate(self._tables if touched.new_groups else ()):
            more = 0, len(world.groups) - len(by_group)  # Any share may come to run a new group.
            self._tables[at] = some, np.pad(by_group, more, constant_values=_everyone(some)), table
        for some, by_group, table in self._tables:
            for signal, declared in self._signals.items():
                if declared.role == "deploy":
                    continue
                for slot in touched.left[declared.of]:
                    table[world.series[signal][slot]] = _everyone(some)
                for slot in touched.joined[declared.of]:
                    readers = by_group[world.readers_of(signal, slot)]
                    table[world.series[signal][slot]] = np.bitwise_or.reduce(readers)
        return True

    def deal(self, entries: Sequence[Entry]) -> dict[Share, bytes]:
        """Leaves out the shares that get nothing."""
        run, packed, unknown = Samples.read(entries), dict[Share, PackedSamples](), len(self._is_worded) - 1
        places = np.minimum(run.series.view(np.uint64), unknown).view(np.int64)
        strays = np.flatnonzero(places == STRAY)
        run.annotate([*strays.tolist(), *np.flatnonzero(self._is_worded[places]).tolist()], self._signals)
        places[strays[np.isin(run.positions[strays], list(run.strays))]] = unknown
        columns = [*run.columns, *(column for column in run.optional_columns if column is not None)]
        for shares, _, table in self._tables if len(run.series) else ():
            dealt, counts = deal(columns, places, table)
            rest = iter(dealt[4:])
            rows = run.with_rows(
                dealt[:4], *(None if its is None else next(rest) for its in run.optional_columns)
            )
            pieces = zip(shares, rows.pack(counts[: len(shares)]), strict=True)
            packed |= {share: piece for share, piece in pieces if piece.count}
        return dict(zip(packed, compress(list(packed.values())), strict=True))


def _everyone(shares: Sequence[Share]) -> int:
    return (1 << len(shares)) - 1
