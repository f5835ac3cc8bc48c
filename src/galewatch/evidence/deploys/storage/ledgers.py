"""Keeps every service's ledger, and beside it the calm moves that nobody has had to write into it.

A read shows the ledger with those moves. A write replaces both. A move that is neither read nor written for
`KEPT_S` is simply dropped, which is what becomes of nearly all.

Invariant: only writes move anything into a ledger, and those follow from the log. So the stored form does not
depend on who has read what.
"""

import heapq
import math
from collections.abc import Iterator, MutableMapping

import msgspec
from msgspec.structs import replace

from galewatch.evidence.deploys.storage.ledger import BLANK, KEPT_S, InstancePeriod, VersionLedger
from galewatch.evidence.deploys.storage.packed_store import PackedStore

_decode_ledger = msgspec.msgpack.Decoder(VersionLedger).decode
_decode_periods = msgspec.msgpack.Decoder(list[InstancePeriod]).decode
_encode = msgspec.msgpack.Encoder().encode


class CalmMove(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Its fields are the arguments of `VersionLedger.with_move`."""

    time: float
    ended: bytes
    """The periods, encoded."""
    came: tuple[int, ...]
    width: int


class CalmMoves(msgspec.Struct, frozen=True, array_like=True, gc=False):
    reported: float = math.inf
    """As in `VersionLedger`, by all its calm moves. It outlasts them."""
    moves: tuple[CalmMove, ...] = ()
    """The oldest first."""

    def came_at(self, instance: int) -> float:
        for move in reversed(self.moves):
            if instance in move.came:
                return move.time
        return -math.inf


NO_MOVES = CalmMoves()


class Ledgers(MutableMapping[int, VersionLedger]):
    """By deploy series."""

    def __init__(self) -> None:
        self.written = PackedStore(_decode_ledger, BLANK)
        """The ledgers without their calm moves."""
        self.calm: dict[int, CalmMoves] = {}
        self._lapses: list[tuple[float, int]] = []
        """A heap of when each calm move lapses, with its series. Some may have been written since."""

    # Calm moves

    def add_move(
        self,
        series: int,
        ended: list[InstancePeriod],
        came: tuple[int, ...],
        width: int,
        time: float,
        reported: float,
    ) -> None:
        # The encoder's result keeps the room that it did not need.
        old, move = (
            self.calm.get(series, NO_MOVES),
            CalmMove(time, bytes(memoryview(_encode(ended))), came, width),
        )
        self.calm[series] = CalmMoves(min(old.reported, reported), (*old.moves, move))
        heapq.heappush(self._lapses, (time + KEPT_S, series))

    def restore_moves(self, series: int, calm: CalmMoves) -> None:
        self.calm[series] = calm
        for move in calm.moves:
            heapq.heappush(self._lapses, (move.time + KEPT_S, series))

    def drop_lapsed_moves(self, time: float) -> None:
        lapses, calm = self._lapses, self.calm
        while lapses and lapses[0][0] <= time:
            old = calm.get(series := heapq.heappop(lapses)[1], NO_MOVES)
            if old.moves and old.moves[0].time + KEPT_S <= time:
                calm[series] = CalmMoves(old.reported, old.moves[1:])

    # Whole ledgers

    def peek(self, series: int) -> VersionLedger:
        """Reads a ledger that is not likely to be read again soon. It is blank if there is none."""
        return self._with_calm_moves(series, self.written.peek(series))

    def _with_calm_moves(self, series: int, ledger: VersionLedger) -> VersionLedger:
        if not (calm := self.calm.get(series)):
            return ledger
        for time, ended, came, width in map(msgspec.structs.astuple, calm.moves):
            ledger = ledger.with_move(time, _decode_periods(ended), came, width)
        return replace(ledger, reported=min(ledger.reported, calm.reported))

    def get(self, series: int, /, default: VersionLedger = BLANK) -> VersionLedger:  # type: ignore[override]
        return self._with_calm_moves(series, self.written.get(series, default))

    def __getitem__(self, series: int) -> VersionLedger:
        return self.get(series) if series in self.calm else self.written[series]

    def __setitem__(self, series: int, ledger: VersionLedger) -> None:
        """The ledger must be made from what a read has given."""
        self.calm.pop(series, None)
        self.written[series] = ledger

    def __delitem__(self, series: int) -> None:
        if not self.calm.pop(series, None) or series in self.written:
            del self.written[series]

    def __contains__(self, series: object) -> bool:
        return series in self.written or series in self.calm

    def __iter__(self) -> Iterator[int]:
        """It goes over a copy of the keys, so ledgers may be written meanwhile."""
        return iter(dict.fromkeys([*self.written, *self.calm]))

    def __len__(self) -> int:
        return sum(1 for _ in self)
