"""Collecting the peers' damaged copies of a segment of which no sound one is in reach, so it can be mended.

It asks with the ordinary `WantPiece`. A damaged copy comes under a name that is no segment's, which every
release's fetcher takes for "none to give".
"""

import math
from dataclasses import dataclass, field

from galewatch.log import ranges
from galewatch.log.messages import Piece, WantPiece
from galewatch.log.raft.census import EntryCensus
from galewatch.log.raft.state import MemberState
from galewatch.log.segment import Segment
from galewatch.log.settings import SLOWEST_BYTES_PER_S
from galewatch.log.storage.survey import DAMAGED

_AGAIN_S_MIN, _AGAIN_S_MAX = 10.0, 600.0
"""Each try may move four segments, so they get rarer."""


@dataclass
class _Damaged:
    segment: Segment
    due_at: float
    again_s: float = _AGAIN_S_MIN


@dataclass
class _Sweep:
    """One peer is asked at a time, for one piece."""

    of: _Damaged
    peers: list[str]
    copies: list[bytes] = field(default_factory=list)
    received: bytearray = field(default_factory=bytearray)
    ask_at: float = -math.inf
    asked: int = 0


class SegmentRepair:
    def __init__(self, state: MemberState, census: EntryCensus) -> None:
        self._state, self._census = state, census
        self._damaged: dict[int, _Damaged] = {}
        """By first index: what this member has discarded, and still lacks."""
        self._sweep: _Sweep | None = None

    def note(self, damaged: Segment) -> None:
        self._damaged[damaged.first_index] = _Damaged(
            damaged, self._state.now + self._state.settings.census_s
        )

    def damaged_at(self, first_index: int) -> Segment | None:
        return self._damaged[first_index].segment if first_index in self._damaged else None

    def tick(self) -> tuple[Segment, list[bytes]] | None:
        """Returns a segment and the copies of it, once each peer has given its own or failed to."""
        if not self._damaged:
            return None
        state, missing = self._state, self._census.missing
        self._damaged = {
            index: one for index, one in self._damaged.items() if ranges.contains(missing, index)
        }
        if self._sweep and not self._is_needed(self._sweep.of):
            self._sweep = None
        if self._sweep is None:
            due = (one for one in self._damaged.values() if state.now >= one.due_at and self._is_needed(one))
            if (chosen := min(due, key=lambda one: one.due_at, default=None)) is None:
                return None
            self._sweep = _Sweep(chosen, self._census.in_touch)
        self._ask(sweep := self._sweep)
        if sweep.peers:
            return None
        self._sweep, sweep.of.due_at = None, state.now + sweep.of.again_s
        sweep.of.again_s = min(2 * sweep.of.again_s, _AGAIN_S_MAX)
        return (sweep.of.segment, sweep.copies) if sweep.copies else None

    def on_piece(self, piece: Piece) -> None:
        if not (sweep := self._sweep) or not sweep.peers:
            return
        awaited = sweep.peers[0], sweep.of.segment.first_index, len(sweep.received)
        if (piece.sender, piece.index, piece.offset) != awaited:
            return
        data = piece.data if piece.name == sweep.of.segment.name + DAMAGED else b""
        sweep.received += data
        sweep.ask_at, sweep.asked = -math.inf, 0
        if not data or len(sweep.received) >= piece.size:
            self._leave_peer(sweep)
        self._ask(sweep)

    def _is_needed(self, one: _Damaged) -> bool:
        index = one.segment.first_index
        is_offered = not set(self._census.sources(index)).isdisjoint(self._census.in_touch)
        return self._damaged.get(index) is one and not is_offered and not self._state.store.short_of_room

    def _ask(self, sweep: _Sweep) -> None:
        """A request or its answer may be lost, so it is repeated, with more patience each time."""
        state, settings = self._state, self._state.settings
        if not sweep.peers or state.now < sweep.ask_at:
            return
        slowest_s = max(settings.copy_timeout_s, settings.piece_bytes / SLOWEST_BYTES_PER_S)
        patience_s = settings.copy_timeout_s * 2**sweep.asked
        if sweep.peers[0] not in self._census.in_touch or patience_s > 4 * slowest_s:
            self._leave_peer(sweep)
            return
        sweep.ask_at, sweep.asked = state.now + patience_s, sweep.asked + 1
        want = WantPiece(state.name, state.term, sweep.of.segment.first_index, len(sweep.received))
        state.send(sweep.peers[0], want)

    def _leave_peer(self, sweep: _Sweep) -> None:
        if sweep.received:
            sweep.copies.append(bytes(sweep.received))
        sweep.peers, sweep.received, sweep.ask_at, sweep.asked = sweep.peers[1:], bytearray(), -math.inf, 0
