"""Keeping the shelf whole: copying missing segments from peers, and reading old ones back to find damage.

A gap left by a snapshot and a segment lost to damage are the same problem. Files are read and written by
chores, which the driver runs one at a time, apart from the store's jobs, so that neither holds up the other.

Invariant: a copy goes on the shelf only after every byte of it has been checked, and it is on disk.
"""

import bisect
import contextlib
import logging
import math
from collections import deque
from collections.abc import Callable
from functools import partial

from galewatch.errors import Malformed
from galewatch.log import segment
from galewatch.log.disk import Disk, DiskFull, read_file, replace_file
from galewatch.log.messages import Piece, WantPiece
from galewatch.log.segment import Segment
from galewatch.log.state import State

logger = logging.getLogger(__name__)

Outcome = Callable[[], None]
Chore = Callable[[], Outcome]
"""Runs away from the event loop and touches only the disk. Its outcome goes to `Member.chore_done`."""

_CHORES_MAX = 32


class Upkeep:
    def __init__(self, state: State, disk: Disk) -> None:
        self._state = state
        self._disk = disk
        self._chores: deque[Chore] = deque()
        self._running = False
        self._source: str | None = None
        self._wanted = 0
        self._copy = bytearray()
        self._ask_at = -math.inf
        self._storing = False
        self._scrub_at = state.now + state.settings.scrub_s
        self._scrubbed_index = state.rng.randint(0, state.store.shelf.last_index)
        """The scrub walks backwards from here, so that new segments cannot keep it from the old ones."""

    @property
    def missing_index(self) -> int | None:
        """Where the first sealed segment starts that should be on the shelf, and is not."""
        store = self._state.store
        index = store.shelf.first_missing_index()
        return index if index <= max(store.tail.base_index, store.shelf.last_index) else None

    def take_chore(self) -> Chore | None:
        if self._running or not self._chores or not self._state.store.repaired:
            return None
        self._running = True
        return self._chores.popleft()

    def chore_done(self, outcome: Outcome) -> None:
        self._running = False
        outcome()

    def discard(self, damaged: Segment, reason: str) -> None:
        """The file stays where it is until a good copy replaces it."""
        if self._state.store.shelf.holding(damaged.first_index) == damaged:
            logger.warning("%s is damaged, and will be copied from a peer: %s", damaged.name, reason)
            self._state.store.shelf.discard(damaged)

    def tick(self) -> None:
        state, local = self._state, self._state.store.shelf.local
        if state.now >= self._ask_at and not self._storing and state.peers and self.missing_index is not None:
            self._source = self._next_source()
            self._ask()
        if state.now >= self._scrub_at and local and not self._chores:
            self._scrub_at = state.now + state.settings.scrub_s
            at = bisect.bisect_left(local, self._scrubbed_index, key=lambda held: held.first_index)
            self._scrubbed_index = local[at - 1].first_index
            self._chores.append(partial(self._scrub, local[at - 1]))

    def on_want(self, want: WantPiece) -> None:
        held = self._state.store.shelf.holding(want.index)
        if held is None or len(self._chores) >= _CHORES_MAX:
            self._give(want, None, 0, b"")
        else:
            self._chores.append(partial(self._read_piece, want, held))

    def on_piece(self, piece: Piece) -> None:
        """Every member has the same bytes, so a late piece from an earlier source is as good as any."""
        state = self._state
        if self._storing or (piece.index, piece.offset) != (self._wanted, len(self._copy)):
            return
        offered = Segment.named(piece.name or "")
        if offered is None or offered.first_index != self._wanted or not (piece.data or offered.archived):
            self._ask_at = min(self._ask_at, state.now + state.settings.resend_s)
            return
        self._source = piece.sender
        self._copy += piece.data
        if len(self._copy) < piece.size:
            self._ask()
        else:
            self._storing = True
            self._chores.append(partial(self._store_copy, offered, self._copy))
            self._copy = bytearray()

    def _next_source(self) -> str:
        """Each peer in turn. The leader has enough to do, so it comes last."""
        state = self._state
        peers = sorted(state.peers, key=lambda name: name == state.leader)
        return peers[(peers.index(self._source) + 1) % len(peers) if self._source in peers else 0]

    def _ask(self) -> None:
        state, index = self._state, self.missing_index
        if index is None or self._source is None:
            return
        if index != self._wanted:
            self._wanted, self._copy = index, bytearray()
        self._ask_at = state.now + state.settings.copy_timeout_s
        state.send(self._source, WantPiece(state.name, state.term, index, len(self._copy)))

    def _give(self, want: WantPiece, name: str | None, size: int, data: bytes) -> None:
        state = self._state
        state.send(want.sender, Piece(state.name, state.term, want.index, want.offset, name, size, data))

    def _copied(self, copied: Segment | None) -> None:
        self._storing = False
        if copied is None:
            self._ask_at = self._state.now + self._state.settings.resend_s
        else:
            self._state.store.shelf.add(copied)
            self._wanted = 0
            self._ask()

    # The rest are chores.

    def _read_piece(self, want: WantPiece, held: Segment) -> Outcome:
        try:
            size = self._disk.size(held.name)
            data = self._disk.read(held.name, want.offset, self._state.settings.message_bytes)
        except OSError as error:
            return partial(self.discard, held, str(error))
        return partial(self._give, want, held.name, size, data)

    def _store_copy(self, offered: Segment, copy: bytearray) -> Outcome:
        data = b"" if offered.archived else bytes(copy)
        try:
            if not offered.archived:
                segment.verify_is(offered, data)
            replace_file(self._disk, offered.name, data)
            if offered.archived:
                with contextlib.suppress(FileNotFoundError):
                    self._disk.remove(offered._replace(archived=False).name)  # It was damaged.
        except (Malformed, DiskFull) as error:
            logger.warning("cannot use the copy of %s from %s: %s", offered.name, self._source, error)
            return partial(self._copied, None)
        return partial(self._copied, offered)

    def _scrub(self, held: Segment) -> Outcome:
        try:
            segment.verify_is(held, read_file(self._disk, held.name))
        except (Malformed, OSError) as error:
            return partial(self.discard, held, str(error))
        return lambda: None
