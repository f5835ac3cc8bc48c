"""Fetching the segments that this member lacks: which peer is asked for which piece, and when.

Each peer is asked for one piece at a time, and each of another segment. So no single peer's link, disk or
processor decides how long a wiped member takes. Peers that answer slowly are given no segment beside the
others', since this member's own link may be what they share, and new entries need it too.
"""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

from galewatch.log import ranges
from galewatch.log.messages import Piece, WantPiece
from galewatch.log.raft.census import EntryCensus
from galewatch.log.raft.state import MemberState
from galewatch.log.ranges import Ranges
from galewatch.log.segment import Segment
from galewatch.log.settings import SLOWEST_BYTES_PER_S

_REMEMBERED_S = 30.0
"""After this long, a peer that was slow or failed gets another chance."""
_PATIENCE = 3
"""A piece may take so many times as long as the last. To ask again sooner would fill a slow link twice."""


class _Service(NamedTuple):
    """How a peer last did."""

    until: float = -math.inf
    """When this is forgotten."""
    took_s: float = 0.0
    has_failed: bool = False


@dataclass
class _Copy:
    segment: Segment | None = None
    """The first piece tells it, and so where the next segment begins."""
    pieces: list[bytes] = field(default_factory=list)
    source: str | None = None
    """Whose answer is awaited."""
    asked_at: dict[str, float] = field(default_factory=dict)
    """When each peer was first asked for the next piece."""
    due_at: float = -math.inf

    @property
    def size(self) -> int:
        return sum(map(len, self.pieces))


class Fetcher:
    def __init__(self, state: MemberState, census: EntryCensus) -> None:
        self._state = state
        self._census = census
        self._copies: dict[int, _Copy] = {}
        """By first index."""
        self._following: int | None = None
        """The first wanted index of which no piece has come."""
        self._services: dict[str, _Service] = {}
        self._last = _Service()
        """Of whichever peer gave the last piece."""

    def want(self, wanted: Ranges) -> None:
        """Gives up the copies of anything else."""
        begun = ranges.union(*(copy.segment.indexes for copy in self._copies.values() if copy.segment))
        self._following = next((first for first, _ in ranges.difference(wanted, begun)), None)
        self._copies = {
            index: copy
            for index, copy in self._copies.items()
            if (ranges.contains(wanted, index) if copy.segment else index == self._following)
        }

    def ask(self) -> None:
        """Sends the requests that are due. Call `want` first."""
        for index, copy in self._copies.items():
            if self._state.now >= copy.due_at:
                self._leave_source(copy)
                if free := self._free_sources(index):
                    self._ask(free[0], index)
        if (following := self._following) is not None and following not in self._copies:
            free = [
                name for name in self._free_sources(following) if not self._copies or self._may_join(name)
            ]
            if free:
                self._copies[following] = _Copy()
                self._ask(free[0], following)

    def on_piece(self, piece: Piece) -> tuple[Segment, list[bytes]] | None:
        """Returns the segment that it completes, unchecked.

        Every member has the same bytes, so a late piece from an earlier source is as good as any.
        """
        now, copy = self._state.now, self._copies.get(piece.index)
        if copy is None or piece.offset != copy.size:
            return None
        offered = Segment.named(piece.name or "")
        if offered is None or offered.first_index != piece.index or not piece.data:
            if piece.sender == copy.source:
                self._leave_source(copy)
                copy.due_at = now + self._state.settings.resend_s
            return None
        if piece.sender in copy.asked_at:
            took_s = now - copy.asked_at[piece.sender]
            self._last = self._services[piece.sender] = _Service(now + _REMEMBERED_S, took_s)
        copy = self._copies[piece.index] = _Copy(offered, [*copy.pieces, piece.data])
        return (offered, self._copies.pop(piece.index).pieces) if copy.size >= piece.size else None

    def is_fetching(self, first_index: int) -> bool:
        return first_index in self._copies

    def distrust(self, peer: str) -> None:
        self._services[peer] = _Service(self._state.now + _REMEMBERED_S, has_failed=True)

    def _note_failure(self, peer: str) -> None:
        """A peer that gave its last piece is soon asked again, since one message may have been lost."""
        state, its = self._state, self._services.get(peer)
        for_s = state.settings.resend_s if its and not its.has_failed else _REMEMBERED_S
        self._services[peer] = _Service(state.now + for_s, has_failed=True)

    def _leave_source(self, copy: _Copy) -> None:
        if copy.source is not None:
            self._note_failure(copy.source)
            copy.source = None

    def _ask(self, peer: str, index: int) -> None:
        state, settings, copy = self._state, self._state.settings, self._copies[index]
        slowest_s = settings.piece_bytes / SLOWEST_BYTES_PER_S
        patience_s = max(settings.copy_timeout_s, min(_PATIENCE * self._recent(self._last).took_s, slowest_s))
        copy.source, copy.due_at = peer, state.now + patience_s
        copy.asked_at.setdefault(peer, state.now)
        state.send(peer, WantPiece(state.name, state.term, index, copy.size))

    def _free_sources(self, index: int) -> list[str]:
        """The quickest first. Then the leader, which has enough to do, and then in turn those that failed."""

        def rank(name: str) -> tuple[float, bool, float]:
            its = self._recent(self._services.get(name))
            return its.until if its.has_failed else -math.inf, name == self._state.leader, its.took_s

        busy = {copy.source for copy in self._copies.values()}
        return sorted((name for name in self._census.sources(index) if name not in busy), key=rank)

    def _may_join(self, peer: str) -> bool:
        state, its = self._state, self._recent(self._services.get(peer))
        is_quick = not its.has_failed and its.took_s < state.settings.copy_timeout_s / 2
        return is_quick and peer != state.leader and peer in self._census.in_touch

    def _recent(self, service: _Service | None) -> _Service:
        return service if service and self._state.now < service.until else _Service()
