"""Pieces one log together from the remains of several.

Sealed segments and snapshots hold only committed entries, so any sound copy of one will do. After them comes
the open end that an election would choose: the one whose last entry has the highest term, and then index. It
holds whatever any of these disks saw commit.

A backup that was taken file by file is from no single moment. Its snapshot may be older or newer than its
segments, and a segment that was sealed meanwhile may be missing.

A gate cannot fold across a hole. So a hole is kept only if the recovered log itself gives the gates somewhere
to start beyond it. Otherwise the log ends there.

Nor can a gate fold across an upgrade's hand-over. A member that is not upgraded stores what follows, but
gets none of its seals. If no folder has one, and there is no archive to have it, the log ends before that.
"""

import contextlib
import copy
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from galewatch.errors import InvalidInput, Malformed
from galewatch.gate.history import files, snapshot
from galewatch.gate.history.rows import Chunk
from galewatch.log import segment
from galewatch.log.entries import Entry, Horizon
from galewatch.log.ledger.attestations import Attested, Seal
from galewatch.log.ledger.ledger import ORIGIN, Ledger, Members
from galewatch.log.ledger.tokens import Tokens
from galewatch.log.segment import Segment
from galewatch.log.settings import LogSettings
from galewatch.recovery import histories
from galewatch.recovery.remains import Remains, entries_in, read_past_damage
from galewatch_compat import old_folder


@dataclass(frozen=True)
class Mended:
    """A segment that is damaged in each of these files. It is mended at each read, so none is kept."""

    sealed: Segment
    paths: tuple[Path, ...]

    def read_bytes(self) -> bytes:
        copies = []
        for path in self.paths:
            with contextlib.suppress(OSError):
                copies.append(path.read_bytes())
        return segment.mend(self.sealed, copies)


Copies = dict[Segment, Path | Mended]


@dataclass
class Salvage:
    sources: list[Remains]
    """Those that were used, the most complete first."""
    outdated: list[Remains]
    """Those from before an earlier recovery or restore, whose history is another."""
    drills: list[Remains]
    """Those that were left out because they are a drill's."""
    is_drill: bool
    """Every folder that holds a log is a drill's, so the sources are too."""
    sealed: Copies
    ledger: Ledger
    """As of the end of the sealed part."""
    tail: list[Entry]
    members: Members | None
    generation: int
    expired: Horizon
    """How far segments were deleted on purpose."""
    old_gate: Path | None = None
    """Of a log from before there were seals: the folder whose checkpoint the first start converts."""
    ends_before_hand_over: bool = False
    """The sources go further, but hold no seal of the release that took over."""

    @property
    def last(self) -> Entry:
        return self.tail[-1] if self.tail else self.ledger.last

    @property
    def committed(self) -> Entry:
        """The last entry that these folders show to have been committed: it is sealed, or gates have read it.

        A leader that is cut off goes on appending, while the others give the same positions to other entries.
        """
        attested, known = copy.deepcopy(self.ledger.attested), self.ledger.last.index
        for entry in self.tail:
            attested.apply(entry)
            # Marks that reach their own entry speak of another leader's log.
            if attested.confirmed >= entry.index:
                break
            known = max(known, attested.confirmed, attested.sealed)
        return next(
            (entry for entry in self.tail if entry.first_index <= known <= entry.index), self.ledger.last
        )

    @property
    def seals(self) -> list[Seal]:
        """Those that the gates will find. A source may name more, if the log ends before their votes."""
        return self.ledger_at_end().attested.seals

    @property
    def tokens(self) -> Tokens | None:
        """None for a log of 0.5.0, whose ledger did not keep them."""
        return self.ledger_at_end().tokens

    @property
    def has_expired_entries(self) -> bool:
        return self.ledger_at_end().retention.horizon.index > 0

    def ledger_at_end(self) -> Ledger:
        ledger = copy.deepcopy(self.ledger)
        for entry in self.tail:
            ledger.apply(entry)
        return ledger

    @property
    def lost_history(self) -> list[str]:
        """What a person is told of each chunk of history of which no sound copy was found."""
        return [
            f"{kind} {chunk.lowest} to {chunk.highest} ({files.FOLDER}/{chunk.name})"
            for kind, chunk in lost_chunks(self.seals, self.sources)
        ]

    @property
    def holes(self) -> list[tuple[int, int]]:
        """The first and last positions of each stretch of which no sound copy was found."""
        starts = [1, *(one.last_position + 1 for one in self.sealed)]
        stops = [*(one.first_position for one in self.sealed), self.ledger.last.last + 1]
        kept = max(self.expired, self.ledger_at_end().retention.horizon).position + 1
        starts = [max(start, kept) for start in starts]
        return [(start, stop - 1) for start, stop in zip(starts, stops, strict=True) if start < stop]


def salvage(folders: list[Remains], taken_over: int = 0) -> Salvage:
    history, of_drills = histories.choose(folders, taken_over)
    moments, generation = history.moments, history.generation
    read_past_damage(moments)
    views = [(remains.latest(), remains) for remains in moments]
    views.sort(key=lambda view: (view[0].last.term, view[0].last.index), reverse=True)
    latest, moments = views[0][0], [remains for _, remains in views]
    furthest: dict[Path, Remains] = {}
    for remains in moments:
        furthest.setdefault(remains.data, remains)
    sources, unused = list(furthest.values()), [other for other in folders if other.data not in furthest]
    outdated = [other for other in unused if other.data not in of_drills]
    drills = [other for other in unused if other.data in of_drills]
    segments = _sound_segments(moments)

    def starting_at(index: int, old_gate: Path | None = None) -> Salvage:
        sealed = _usable(segments, index)
        ledger = _ledger_after(sealed, sources, latest, index)
        tails = [remains.entries_after(ledger.last) for remains in moments]
        tail = max(tails, key=lambda entries: (entries[-1].term, entries[-1].index) if entries else (0, 0))
        expired = max((one for one in map(Remains.expired, sources) if one.index <= index), default=Horizon())
        whose = sources, outdated, drills, history.is_drill
        return Salvage(*whose, sealed, ledger, tail, latest.members, generation, expired, old_gate)

    for seal in reversed(latest.attested.seals):
        if has_survived(seal, sources) and seal in (found := starting_at(seal.index)).seals:
            return found
    for index, data in _old_checkpoints(sources):
        found = starting_at(index, data / "gate")
        if index <= found.last.index and not found.seals:
            return found
    if not (found := starting_at(0)).last.index:
        raise InvalidInput("those data folders hold no entry of the log that a gate could start from")
    if found.has_expired_entries:
        raise InvalidInput(
            "the start of that log was deleted under retention_s, and those data folders hold no whole seal "
            f"in {files.FOLDER}/ that a gate could start from: add another member's, or use a backup alone"
        )
    end = found.ledger_at_end()
    if end.attested.taken_over_at and not end.archives.current:
        return _before_hand_over(found, end.attested.taken_over_at)
    return found


def _before_hand_over(found: Salvage, index: int) -> Salvage:
    """`found` has every entry from the first. The gates start from an earlier seal, and hand over anew."""
    sealed = {one: path for one, path in found.sealed.items() if one.last_index < index}
    ledger, rest = found.ledger, found.tail
    if cut := next((path for one, path in found.sealed.items() if one not in sealed), None):
        ledger, rest = _ledger_after(sealed, found.sources, found.ledger, 0), entries_in(cut.read_bytes())
    tail = [entry for entry in rest if entry.index < index]
    whole, archives = found, found.ledger_at_end().archives
    found = replace(found, sealed=sealed, ledger=ledger, tail=tail, ends_before_hand_over=True)
    if archives.former and archives.position > found.last.last:
        return whole  # The archive was unset only after the hand-over, so it can supply the seal.
    attested = found.ledger_at_end().attested
    if attested.needs_a_seal and not any(has_survived(seal, found.sources) for seal in attested.seals):
        raise InvalidInput(
            f"that log was upgraded, and those folders hold no whole seal in {files.FOLDER}/ that a gate "
            "could start from: add another member's, or use a backup alone"
        )
    return found


def content_of(sources: list[Remains], name: str) -> bytes | None:
    """Of a seal's file, from any folder that has a sound copy."""
    for remains in sources:
        with contextlib.suppress(OSError, Malformed):
            return files.unpack(name, (remains.data / files.FOLDER / name).read_bytes())
    return None


def has_survived(seal: Seal, sources: list[Remains]) -> bool:
    """Its parts may be in different folders."""
    if not (manifest := content_of(sources, seal.snapshot)):
        return False
    return all(content_of(sources, name) for name in snapshot.parts_named_by(manifest))


def lost_chunks(seals: list[Seal], sources: list[Remains]) -> Iterator[tuple[str, Chunk]]:
    """The chunks of history that the newest whole seal names and no folder has, each after its kind of rows.

    A gate starts from that seal, so it never makes them again.
    """
    if seal := next((seal for seal in reversed(seals) if has_survived(seal, sources)), None):
        for rows in snapshot.Sealed(seal.snapshot, partial(content_of, sources)).history().sequences:
            yield from (
                (rows.kind, chunk) for chunk in rows.chunks if content_of(sources, chunk.name) is None
            )


def _old_checkpoints(sources: list[Remains]) -> list[tuple[int, Path]]:
    """The index and data folder of each sound one, newest first."""
    found = [(old_folder.checkpoint_index(remains.data), remains.data) for remains in sources]
    return sorted(((index, data) for index, data in found if index), reverse=True)


def _sound_segments(sources: list[Remains]) -> Copies:
    """One copy of each, in order. An archive's marker stands in only where there is no sound copy.

    Where there is neither, the damaged copies may make a sound one between them.
    """
    copies = list(dict.fromkeys(copy for remains in sources for copy in remains.sealed.items()))
    chosen: dict[int, tuple[Segment, Path | Mended]] = {}
    for sealed, path in sorted(copies, key=lambda one: (one[0].first_index, one[0].archived)):
        if sealed.first_index not in chosen:
            with contextlib.suppress(OSError, Malformed):
                if not sealed.archived:
                    segment.verify_is(sealed, path.read_bytes())
                chosen[sealed.first_index] = sealed, path
    for sealed in dict.fromkeys(one for one, _ in copies if one.first_index not in chosen):
        mended = Mended(sealed, tuple(path for one, path in copies if one == sealed))
        with contextlib.suppress(Malformed):
            mended.read_bytes()
            chosen[sealed.first_index] = sealed, mended
    return dict(chosen[index] for index in sorted(chosen))


def _usable(segments: Copies, start: int) -> Copies:
    """Up to the first hole that a gate would meet, if it began after the entry at `start`."""
    usable, reached = {}, 0
    for sealed, path in segments.items():
        if sealed.first_index - 1 > max(reached, start):
            break
        usable[sealed], reached = path, sealed.last_index
    return usable


def _ledger_after(sealed: Copies, sources: list[Remains], latest: Ledger, gates_start: int) -> Ledger:
    end = max((one.last_index for one in sealed), default=0)
    snapshots = sorted(
        (remains.ledger() for remains in sources), key=lambda one: one.last.index, reverse=True
    )
    if end <= snapshots[0].last.index <= max(end, gates_start):
        return snapshots[0]
    # Bring an older snapshot forward, through the newest segments that are here and unbroken.
    run: list[Segment] = []
    for one in reversed(sealed):
        if one.archived or (run and one.last_index + 1 != run[0].first_index):
            break
        run.insert(0, one)
    start = run[0].first_index - 1 if run else end
    older = next((one for one in snapshots if start <= one.last.index <= end), None)
    ledger = older or Ledger(LogSettings().producers_max)
    for one in run:
        if one.first_index > ledger.last.index:
            for entry in entries_in(sealed[one].read_bytes()):
                ledger.apply(entry)
    if older is None and start > 0:
        if ledger.last is ORIGIN:
            raise InvalidInput("those data folders hold only markers of archived segments, and no snapshot")
        ledger.attested, ledger.archives = _rewound(latest.attested, end), latest.archives
        ledger.tokens = copy.deepcopy(latest.tokens)  # The entries that granted them may be archived.
    return ledger


def _rewound(later: Attested, index: int) -> Attested:
    """What a later ledger shows to have been true at `index`. The gates confirm the rest anew."""
    seals = [seal for seal in later.seals if seal.index <= index]
    confirmed, digest = (seals[-1].index, seals[-1].digest) if seals else (0, "")
    set_aside = [one for one in later.set_aside if one <= index]
    return Attested(
        index=index,
        epoch=later.epoch + 1,
        confirmed=confirmed,
        digest=digest,
        set_aside=set_aside,
        stepwise=later.stepwise_through(index),
        seals=seals,
        taken_over_at=min(later.taken_over_at, index),
    )
