"""Keeps every service's ledger, and beside it the calm moves that nobody has had to write into it.

A read shows the ledger with those moves. A write replaces both. A move that is neither read nor written for
`KEPT_S` is simply dropped, which is what becomes of nearly all.

Invariant: only writes move anything into a ledger, and those follow from the log. So the stored form does not
depend on who has read what.

A sample's cost must not grow with its service. So a wide ledger stays *open* for a while: its moves stay
decoded, its departed are indexed, and late samples are put into it together, when it is next read in full.
"""

import heapq
import math
from collections.abc import Iterator, MutableMapping

import msgspec
from msgspec.structs import replace

from galewatch.evidence.deploys.storage.ledger import (
    BLANK,
    DEPARTED_MIN,
    KEPT_S,
    InstancePeriod,
    VersionLedger,
)
from galewatch.evidence.deploys.storage.packed_store import OPEN_S, PackedStore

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

    def came_at(self, instances: set[int]) -> dict[int, float]:
        """When each last came, if one of these moves brought it."""
        return {slot: move.time for move in self.moves for slot in instances.intersection(move.came)}


NO_MOVES = CalmMoves()


class _Open:
    def __init__(self, ledger: VersionLedger) -> None:
        self.ledger = ledger
        self.later: dict[int, InstancePeriod] = {}
        """By their places in `ledger.departed`, which they have yet to take."""
        self._by_slot: dict[int, int] = {}
        self._by_id: dict[str, list[int]] = {}
        self._indexed = 0
        """So many of `ledger.departed` have their places in those two. A slot has only its last."""

    def last_period(self, slot: int) -> tuple[int, InstancePeriod | None]:
        self._index()
        return (-1, None) if (at := self._by_slot.get(slot)) is None else self._period_at(at)

    def periods_named(self, id_: str) -> list[tuple[int, InstancePeriod]]:
        self._index()
        return list(map(self._period_at, self._by_id.get(id_, ())))

    def _period_at(self, at: int) -> tuple[int, InstancePeriod]:
        return at, self.later.get(at) or self.ledger.departed[at]

    def _index(self) -> None:
        departed = self.ledger.departed
        for at in range(self._indexed, len(departed)):
            self._by_slot[departed[at].slot] = at
            self._by_id.setdefault(departed[at].id, []).append(at)
        self._indexed = len(departed)

    def follow(self, ledger: VersionLedger) -> bool:
        """Takes a ledger that was made from its own, unless periods have been dropped. Says if it did."""
        old, new = self.ledger.departed, ledger.departed
        is_longer = len(new) >= len(old) and new[0] is old[0] and new[len(old) - 1] is old[-1]
        if keeps_places := new is old or (is_longer and not self.later):
            self.ledger = ledger
        return keeps_places


class Ledgers(MutableMapping[int, VersionLedger]):
    """By deploy series."""

    def __init__(self) -> None:
        self.written = PackedStore(_decode_ledger, BLANK)
        """The ledgers without their calm moves."""
        self.calm: dict[int, CalmMoves] = {}
        self._lapses: list[tuple[float, int]] = []
        """A heap of when each calm move lapses, with its series. Some may have been written since."""
        self._open: dict[int, _Open] = {}
        self._closes_at = -math.inf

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
        self._close(series)
        # The encoder's result keeps the room that it did not need.
        old, move = (
            self.calm.get(series, NO_MOVES),
            CalmMove(time, bytes(memoryview(_encode(ended))), came, width),
        )
        self.calm[series] = CalmMoves(min(old.reported, reported), (*old.moves, move))
        heapq.heappush(self._lapses, (time + KEPT_S, series))

    def restore_moves(self, series: int, calm: CalmMoves) -> None:
        self._close(series)
        self.calm[series] = calm
        for move in calm.moves:
            heapq.heappush(self._lapses, (move.time + KEPT_S, series))

    def drop_lapsed_moves(self, time: float) -> None:
        lapses, calm = self._lapses, self.calm
        while lapses and lapses[0][0] <= time:
            old = calm.get(series := heapq.heappop(lapses)[1], NO_MOVES)
            if old.moves and old.moves[0].time + KEPT_S <= time:
                self._close(series)
                calm[series] = CalmMoves(old.reported, old.moves[1:])

    # Open ledgers

    def outline(self, series: int) -> VersionLedger:
        """As `get`, but its `departed` may lack late samples. It may be written back with those unchanged."""
        if opened := self._open.get(series):
            return opened.ledger
        ledger = self._with_calm_moves(series, self.written.get(series, BLANK))
        if len(ledger.departed) > DEPARTED_MIN:
            self._open[series] = _Open(ledger)
        return ledger

    def last_period(self, series: int, slot: int) -> tuple[int, InstancePeriod | None]:
        """Of an instance that has left, with its place."""
        return self._opened(series).last_period(slot)

    def periods_named(self, series: int, id_: str) -> list[tuple[int, InstancePeriod]]:
        """Likewise all of those that had this id."""
        return self._opened(series).periods_named(id_)

    def replace_period(self, series: int, at: int, period: InstancePeriod) -> None:
        """The ledger must have been written since its last calm move."""
        (opened := self._opened(series)).later[at] = period
        if series not in self._open:
            self._complete(series, opened)

    def _opened(self, series: int) -> _Open:
        ledger = self.outline(series)
        return self._open.get(series) or _Open(ledger)

    def _complete(self, series: int, opened: _Open) -> VersionLedger:
        if opened.later:
            departed = list(opened.ledger.departed)
            for at, period in opened.later.items():
                departed[at] = period
            opened.later = {}
            self.written[series] = opened.ledger = replace(opened.ledger, departed=tuple(departed))
        return opened.ledger

    def _close(self, series: int) -> None:
        if opened := self._open.pop(series, None):
            self._complete(series, opened)

    def completed(self) -> PackedStore[VersionLedger]:
        """Returns `written`, with every late sample in it."""
        for series, opened in self._open.items():
            self._complete(series, opened)
        return self.written

    def tidy(self, time: float) -> None:
        if time >= self._closes_at:
            self.completed()
            self._open, self._closes_at = {}, time + OPEN_S
        self.written.tidy(time)

    # Whole ledgers

    def peek(self, series: int) -> VersionLedger:
        """Reads a ledger that is not likely to be read again soon. It is blank if there is none."""
        if series in self._open:
            return self.get(series)
        return self._with_calm_moves(series, self.written.peek(series))

    def _with_calm_moves(self, series: int, ledger: VersionLedger) -> VersionLedger:
        if not (calm := self.calm.get(series)):
            return ledger
        for time, ended, came, width in map(msgspec.structs.astuple, calm.moves):
            ledger = ledger.with_move(time, _decode_periods(ended), came, width)
        return replace(ledger, reported=min(ledger.reported, calm.reported))

    def get(self, series: int, /, default: VersionLedger = BLANK) -> VersionLedger:  # type: ignore[override]
        ledger = self.outline(series) if series in self else default
        return self._complete(series, opened) if (opened := self._open.get(series)) else ledger

    def __getitem__(self, series: int) -> VersionLedger:
        return self.get(series) if series in self else self.written[series]

    def __setitem__(self, series: int, ledger: VersionLedger) -> None:
        """The ledger must be made from what a read has given."""
        self.calm.pop(series, None)
        self.written[series] = ledger
        if (opened := self._open.get(series)) and not opened.follow(ledger):
            del self._open[series]

    def put_away(self, series: int, ledger: VersionLedger) -> None:
        """Writes it as bytes."""
        self.calm.pop(series, None)
        self._open.pop(series, None)
        self.written.put_away(series, ledger)

    def __delitem__(self, series: int) -> None:
        self._open.pop(series, None)
        if not self.calm.pop(series, None) or series in self.written:
            del self.written[series]

    def __contains__(self, series: object) -> bool:
        return series in self.written or series in self.calm

    def __iter__(self) -> Iterator[int]:
        """It goes over a copy of the keys, so ledgers may be written meanwhile."""
        return iter(dict.fromkeys([*self.written, *self.calm]))

    def __len__(self) -> int:
        return sum(1 for _ in self)
