"""Keeping the set of sealed segments whole: copying missing segments from peers, and reading old ones back to
find damage.

A gap left by a snapshot and a segment lost to damage are the same problem. Files are read and written by
chores, which the driver runs one at a time, apart from the store's jobs, so that neither holds up the other.
Segments are fetched while the last is being checked and stored. Expired segments are deleted here too.
One of which no sound copy is in reach is mended from the damaged ones.

Invariant: a copy goes on the set of sealed segments only after every byte of it has been checked, and it is
on disk.
"""

import bisect
import contextlib
import logging
import math
from collections import deque
from collections.abc import Callable
from functools import partial

from galewatch.errors import Malformed
from galewatch.log import ranges, segment
from galewatch.log.messages import Markers, Piece, Scrub, WantPiece
from galewatch.log.raft.census import EntryCensus
from galewatch.log.raft.fetcher import Fetcher
from galewatch.log.raft.segment_repair import SegmentRepair
from galewatch.log.raft.state import MemberState
from galewatch.log.ranges import Ranges
from galewatch.log.segment import Segment
from galewatch.log.storage.disk import PARTIAL, Disk, DiskFull, read_file, replace_file
from galewatch.log.storage.expired import expired_among
from galewatch.log.storage.survey import DAMAGED

logger = logging.getLogger(__name__)

Outcome = Callable[[], None]
Chore = Callable[[], Outcome]
"""Runs away from the event loop and touches only the disk. Its outcome goes to `Member.chore_done`."""

_CHORES_MAX = 32
_STORING_MAX = 2
_MARKERS_AT_ONCE = 1024
_DELETED_AT_ONCE = 16


class Upkeep:
    def __init__(self, state: MemberState, disk: Disk, census: EntryCensus) -> None:
        self.lacks_room = False
        """The last copy did not fit."""
        self._state = state
        self._disk = disk
        self._census = census
        self._chores: deque[Chore] = deque()
        self._running = False
        self._fetcher = Fetcher(state, census)
        self._segment_repair = SegmentRepair(state, census)
        self._ask_at = -math.inf
        """Nothing is asked for until then, after a copy that could not be used."""
        self._storing: list[tuple[int, int]] = []
        self._swept_index = 0
        """No expired segment up to here is known to be on the disk."""
        self._scrub_at = state.now + state.settings.scrub_s
        self._list_at = state.now + state.settings.listing_s
        self._scrubbed_index = state.rng.randint(0, state.store.sealed_segments.last_index)
        """The scrub walks backwards from here, so that new segments cannot keep it from the old ones."""

    def take_chore(self) -> Chore | None:
        if self._running or not self._chores or not self._state.store.repaired:
            return None
        self._running = True
        return self._chores.popleft()

    def chore_done(self, outcome: Outcome) -> None:
        self._running = False
        outcome()

    def discard(self, damaged: Segment, reason: str) -> None:
        """The file stays where it is until a good copy replaces it, or it is found sound after all."""
        if self._state.store.sealed_segments.holding(damaged.first_index) == damaged:
            logger.warning("%s is damaged, and will be copied from a peer: %s", damaged.name, reason)
            self._state.store.sealed_segments.discard(damaged)
            if not damaged.archived:
                self._segment_repair.note(damaged)

    def tick(self) -> None:
        state, local = self._state, self._state.store.sealed_segments.local
        self._ask()
        if not self._storing and (gleaned := self._segment_repair.tick()):
            self._store(None, [gleaned[0]], partial(self._store_mended, *gleaned))
        if state.now >= self._list_at and not self._chores:
            self._list_at = state.now + state.settings.listing_s
            nowhere = ranges.difference(self._census.missing, self._census.obtainable)
            self._chores.append(partial(self._list, list(local), nowhere))
        if (expired := state.store.sealed_segments.expired) > self._swept_index and not self._chores:
            self._swept_index, archives = expired, state.store.ledger.archives
            self._chores.append(partial(self._sweep, expired, bool(archives.current or archives.former)))
        if state.now >= self._scrub_at and local and not self._chores:
            self._scrub_at = state.now + state.settings.scrub_s
            at = bisect.bisect_left(local, self._scrubbed_index, key=lambda held: held.first_index)
            self._scrubbed_index = local[at - 1].first_index
            self._chores.append(partial(self._scrub, local[at - 1]))

    def on_want(self, want: WantPiece) -> None:
        state = self._state
        held = state.store.sealed_segments.holding(want.index)
        is_busy = len(self._chores) >= _CHORES_MAX
        if held is None and not is_busy and (damaged := self._segment_repair.damaged_at(want.index)):
            self._chores.append(partial(self._read_damaged_piece, want, damaged))
        elif held is None or is_busy:
            self._give(want, None, 0, b"")
        elif held.archived:
            markers = state.store.sealed_segments.markers_from(held, _MARKERS_AT_ONCE)
            state.send(want.sender, Markers(state.name, state.term, markers))
        else:
            self._chores.append(partial(self._read_piece, want, held))

    def on_scrub(self, scrub: Scrub) -> None:
        held = self._state.store.sealed_segments.holding(scrub.index)
        if held is not None and not held.archived and len(self._chores) < _CHORES_MAX:
            self._chores.append(partial(self._scrub, held))

    def on_piece(self, piece: Piece) -> None:
        self._segment_repair.on_piece(piece)
        if whole := self._fetcher.on_piece(piece):
            offered, pieces = whole
            self._store(piece.sender, [offered], partial(self._store_copy, offered, pieces))
        self._ask()

    def on_markers(self, answer: Markers) -> None:
        if self._fetcher.is_fetching(wanted := answer.markers[0].first_index):
            last_missing = next((last for first, last in self._unstored() if first <= wanted <= last), 0)
            if markers := [marker for marker in answer.markers if marker.last_index <= last_missing]:
                self._store(answer.sender, markers, partial(self._store_markers, markers))
                self._ask()

    def _unstored(self) -> Ranges:
        return ranges.difference(self._census.obtainable, ranges.union(self._storing))

    def _ask(self) -> None:
        state, wanted = self._state, self._unstored()
        self.lacks_room &= bool(wanted or self._storing)
        self._fetcher.want([] if state.store.short_of_room else wanted)
        if len(self._storing) < _STORING_MAX and state.now >= self._ask_at:
            self._fetcher.ask()

    def _give(self, want: WantPiece, name: str | None, size: int, data: bytes) -> None:
        state = self._state
        state.send(want.sender, Piece(state.name, state.term, want.index, want.offset, name, size, data))

    def _store(self, source: str | None, segments: list[Segment], write: Callable[[], None]) -> None:
        """`source` is None for a segment that is mended."""
        self._storing.append((segments[0].first_index, segments[-1].last_index))
        self._chores.append(partial(self._try_storing, source, segments, write))

    def _stored(
        self, source: str | None, segments: list[Segment], error: Malformed | DiskFull | None
    ) -> None:
        state, first = self._state, segments[0]
        self._storing.remove((first.first_index, segments[-1].last_index))
        self.lacks_room = isinstance(error, DiskFull)
        if error is None:
            for stored in segments:
                state.store.sealed_segments.add(stored)
            self._swept_index = min(self._swept_index, first.first_index - 1)  # It may have just expired.
            self._ask()
            return
        logger.warning("cannot use the copy of %s: %s", first.name, error)
        self._ask_at = state.now + (
            state.settings.copy_timeout_s if self.lacks_room else state.settings.resend_s
        )
        if source and isinstance(error, Malformed):  # Whoever has the bad copy should stop offering it.
            self._fetcher.distrust(source)
            for name in self._census.sources(first.first_index):
                state.send(name, Scrub(state.name, state.term, first.first_index))

    def _listed(self, gone: list[Segment], found: list[Segment]) -> None:
        for held in gone:
            self.discard(held, "its file is gone")
        for sound in found:
            if self._state.store.sealed_segments.holding(sound.first_index) is None:
                logger.info("%s is sound again", sound.name)
                self._state.store.sealed_segments.add(sound)

    def _sweep_again(self) -> None:
        self._swept_index = 0

    # The rest run as chores.

    def _sweep(self, through: int, may_be_archived: bool) -> Outcome:
        """A segment that may be in an archive leaves a marker, which the archiver deletes after that copy."""
        expired = [one for one in expired_among(self._disk.names(), through) if not one.archived]
        for one in expired[:_DELETED_AT_ONCE]:
            if may_be_archived:
                with contextlib.suppress(OSError, DiskFull):
                    marker = one.marker_for(read_file(self._disk, one.name))
                    self._disk.rename(one.name, marker.name)
                    self._disk.truncate(marker.name, 0)
            self._remove_if_there(one.name)
        return self._sweep_again if expired[_DELETED_AT_ONCE:] else lambda: None

    def _read_piece(self, want: WantPiece, held: Segment) -> Outcome:
        try:
            size = self._disk.size(held.name)
            data = self._disk.read(held.name, want.offset, self._state.settings.piece_bytes)
        except OSError as error:
            return partial(self.discard, held, str(error))
        return partial(self._give, want, held.name, size, data)

    def _read_damaged_piece(self, want: WantPiece, damaged: Segment) -> Outcome:
        try:
            size = self._disk.size(damaged.name)
            data = self._disk.read(damaged.name, want.offset, self._state.settings.piece_bytes)
        except OSError:
            return partial(self._give, want, None, 0, b"")
        return partial(self._give, want, damaged.name + DAMAGED, size, data)

    def _try_storing(self, source: str | None, segments: list[Segment], write: Callable[[], None]) -> Outcome:
        try:
            write()
        except (Malformed, DiskFull) as error:
            self._remove_if_there(segments[0].name + PARTIAL)
            return partial(self._stored, source, segments, error)
        return partial(self._stored, source, segments, None)

    def _store_copy(self, offered: Segment, pieces: list[bytes]) -> None:
        data = b"".join(pieces)
        segment.verify_is(offered, data)
        replace_file(self._disk, offered.name, data)

    def _store_mended(self, damaged: Segment, copies: list[bytes]) -> None:
        with contextlib.suppress(OSError):
            copies = [read_file(self._disk, damaged.name), *copies]
        replace_file(self._disk, damaged.name, segment.mend(damaged, copies))
        logger.warning("%s is mended, from %d damaged copies", damaged.name, len(copies))

    def _store_markers(self, markers: list[Segment]) -> None:
        """A marker is only a name, so one sync of the folder does for all."""
        for marker in markers:
            self._disk.write(marker.name + PARTIAL, 0, b"")
            self._disk.rename(marker.name + PARTIAL, marker.name)
        self._disk.sync_folder()
        for marker in markers:
            self._remove_if_there(marker._replace(archived=False, digest="").name)  # It was damaged.

    def _remove_if_there(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._disk.remove(name)

    def _list(self, expected: list[Segment], nowhere: Ranges) -> Outcome:
        """What no member can supply is looked for here: a read error may have passed, or a file be back."""
        names = set(self._disk.names())
        gone = [held for held in expected if held.name not in names]
        files = filter(None, map(Segment.named, sorted(names))) if nowhere else ()
        wanted = [one for one in files if not one.archived and ranges.contains(nowhere, one.first_index)]
        return partial(self._listed, gone, [one for one in wanted if self._damage_to(one) is None])

    def _scrub(self, held: Segment) -> Outcome:
        damage = self._damage_to(held)
        return (lambda: None) if damage is None else partial(self.discard, held, damage)

    def _damage_to(self, sealed: Segment) -> str | None:
        try:
            segment.verify_is(sealed, read_file(self._disk, sealed.name))
        except (Malformed, OSError) as error:
            return str(error)
        return None
