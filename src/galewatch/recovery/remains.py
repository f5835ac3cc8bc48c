"""What is left of the log in one data folder, or in a backup of one. Nothing here writes."""

import contextlib
from dataclasses import dataclass, field, replace
from pathlib import Path

import msgspec

from galewatch.cluster.config import parse_lineage
from galewatch.errors import InvalidInput, Malformed
from galewatch.log import records, segment
from galewatch.log.entries import Entry, Horizon, Kind
from galewatch.log.ledger.ledger import Ledger, members_in
from galewatch.log.segment import Segment
from galewatch.log.settings import LogSettings
from galewatch.log.storage.expired import EXPIRED, horizon_in
from galewatch.log.storage.survey import OPEN_OR_COPY, PROMISES, SNAPSHOT, Promises

PARTS = ("roster.json", "replicas", "gate", "seals", "log")


def origin(data: Path) -> tuple[str, int] | None:
    """The cluster that wrote this data folder, and its last recovery. None if the folder does not say."""
    try:
        promises, _ = records.decode(
            msgspec.msgpack.Decoder(Promises), (data / "log" / PROMISES).read_bytes()
        )
    except (OSError, Malformed):
        return None
    return parse_lineage(promises.lineage)


def holds_entries(data: Path) -> bool:
    """Sound or not. A member that has only waited for a log holds none."""
    return any(
        path.name == SNAPSHOT or Segment.named(path.name) or (path.suffix == ".open" and path.stat().st_size)
        for path in (data / "log").glob("*")
    )


def holds_copies(data: Path) -> bool:
    """Whether a start has set open segments aside, and the member has not caught up since."""
    return any(_open_files(data))


def _open_files(data: Path) -> dict[str, dict[int, Path]]:
    """By the ending of each set of copies, and then by first index. Those in use have no ending."""
    files: dict[str, dict[int, Path]] = {}
    for path in sorted((data / "log").glob("*")):
        if match := OPEN_OR_COPY.fullmatch(path.name):
            files.setdefault(match[2], {})[int(match[1])] = path
    return files


@dataclass
class Remains:
    data: Path
    cluster: str | None
    snapshot: bytes | None
    sealed: dict[Segment, Path]
    """Not yet verified."""
    unsealed: dict[int, Entry]
    """What can be read of the open segments, by each entry's first index."""
    damaged: dict[Path, int] = field(default_factory=dict)
    """The open segments that go on beyond what can be read, each with the last index before that."""
    open_segments: dict[int, bytes] = field(default_factory=dict, repr=False)
    """The content of each, by its first index."""

    @classmethod
    def read(cls, data: Path) -> "Remains":
        """A wiped folder has empty remains. One that holds other things is more likely a wrong path."""
        folder = data / "log"
        if not folder.is_dir() and any(
            path.name not in (*PARTS, "lock", "lost+found", "secrets") for path in data.iterdir()
        ):
            raise InvalidInput(f"{data} is no log member's data folder: it has no log/")
        found = origin(data)
        remains = cls(data, found[0] if found else None, None, {}, {})
        with contextlib.suppress(OSError, Malformed):
            Ledger.restore(snapshot := (folder / SNAPSHOT).read_bytes(), LogSettings().producers_max)
            remains.snapshot = snapshot
        paths = sorted(folder.glob("*"))
        remains.sealed = {sealed: path for path in paths if (sealed := Segment.named(path.name))}
        remains._read_open_segments(_open_files(data).get("", {}))
        return remains

    def at_each_start(self) -> "list[Remains]":
        """The folder as it was before each start that cut its open segments, and then as it is.

        Each is like a backup from that moment. The present one is left out if the cut is all that sets it
        apart, since its last sector would vote against the whole ones in `by_majority`.
        """
        files, earlier = _open_files(self.data), []
        for copies in (copies for ending, copies in files.items() if ending):
            remains = replace(self, sealed=dict(self.sealed), unsealed={}, damaged={}, open_segments={})
            # Up to 0.9.0, a start copied only the segments that it could not use.
            before = {first: path for first, path in files.get("", {}).items() if first < min(copies)}
            remains._read_open_segments(before | copies)
            earlier.append(remains)
        return earlier if any(remains._holds_all_of(self) for remains in earlier) else [*earlier, self]

    def _holds_all_of(self, other: "Remains") -> bool:
        own = self.open_segments
        return all(own.get(first, b"").startswith(data) for first, data in other.open_segments.items())

    def _read_open_segments(self, paths: dict[int, Path]) -> None:
        for first_index, path in paths.items():
            with contextlib.suppress(OSError):
                contents = self.open_segments[first_index] = path.read_bytes()
                with contextlib.suppress(Malformed):  # It may have been about to be renamed.
                    self.sealed[segment.verify(contents)] = path
                self.read_open_segment(path, [contents])

    def read_open_segment(self, path: Path, copies: list[bytes]) -> None:
        """The first copy is its own. Where that is damaged, another may have the record."""
        offset, read, before = 0, {}, _first_index(path) - 1
        last = next((entry for entry in reversed(self.unsealed.values()) if entry.index == before), None)
        knowing = copies[:1]
        agreed = segment.by_majority(copies) if len(copies) > 2 else b""
        while found := _next_entry(copies, agreed, offset, last, knowing):
            last, offset, knowing = found
            read[last.first_index] = last
        is_own = any(one is copies[0] for one in knowing)
        following = self.unsealed.get(last.index + 1) if last and not is_own else None
        if last and following and following.term != last.term:
            return  # Its next segment may not follow what the others gave.
        self.unsealed |= read
        self.damaged.pop(path, None)
        if path not in self.sealed.values() and not _ends_at(copies[0], offset):
            self.damaged[path] = last.index if last else _first_index(path) - 1

    def ledger(self) -> Ledger:
        """As of its snapshot."""
        producers_max = LogSettings().producers_max
        return Ledger.restore(self.snapshot, producers_max) if self.snapshot else Ledger(producers_max)

    def entries_after(self, last: Entry) -> list[Entry]:
        """Those of its open segments that follow `last` without a break."""
        entries = []
        with contextlib.suppress(Malformed):
            while entry := self.unsealed.get(last.index + 1):
                segment.check_follows(last, entry)
                entries.append(last := entry)
        return entries

    def latest(self) -> Ledger:
        """As of its last entry, going by this folder alone."""
        ledger = self.ledger()
        for entry in self.entries_after(ledger.last):
            ledger.apply(entry)
        return ledger

    def expired(self) -> Horizon:
        with contextlib.suppress(OSError):
            return horizon_in((self.data / "log" / EXPIRED).read_bytes())
        return Horizon()

    def generation(self) -> int:
        changes = [members_in(entry) for entry in self.unsealed.values() if entry.kind == Kind.MEMBERS]
        logged = [members.generation for members in (*changes, self.ledger().members) if members]
        # A member that has only waited for a recovered log must not outdate the folders that hold one.
        named = origin(self.data) if holds_entries(self.data) else None
        return max([*logged, named[1] if named else 0])


def read_past_damage(folders: list[Remains]) -> None:
    """Of one history. An open segment's records have the same offsets on each member that has them."""
    for remains in folders:
        for path in list(remains.damaged):
            first_index = _first_index(path)
            holders = remains, *(other for other in folders if other is not remains)
            copies = [held[first_index] for other in holders if first_index in (held := other.open_segments)]
            if len(copies) > 1:
                remains.read_open_segment(path, copies)


def _next_entry(
    copies: list[bytes], agreed: bytes, offset: int, last: Entry | None, knowing: list[bytes]
) -> tuple[Entry, int, list[bytes]] | None:
    """The entry at `offset`, where it ends, and the copies that have it. `knowing` are those that had `last`.

    Members' open ends may be of different leaders. Two entries are known to be of one log only if one copy
    has both, or they are of one term. `agreed` may be a mixture, so it vouches for no pair.
    """
    read = []
    for data in *copies, agreed:
        with contextlib.suppress(Malformed):
            read.append((*records.decode(segment.ENTRY, data, offset), data))
    for entry, end, data in read:
        is_of_term = last is None or (entry.first_index, entry.term) == (last.index + 1, last.term)
        if is_of_term or any(data is one for one in knowing):
            return entry, end, [its for same, _, its in read if same == entry and its is not agreed]
    return None


def _first_index(path: Path) -> int:
    return int(path.name.partition(".")[0])


def _ends_at(contents: bytes, offset: int) -> bool:
    try:
        records.decode(segment.ENTRY, contents, offset)
    except Malformed as error:
        return isinstance(error, records.CutShort)
    return False


def entries_in(contents: bytes) -> list[Entry]:
    """Of a segment, open or sealed, up to its footer or its first damage."""
    entries, offset = [], 0
    with contextlib.suppress(Malformed):
        while offset < len(contents):
            entry, offset = records.decode(segment.ENTRY, contents, offset)
            entries.append(entry)
    return entries
