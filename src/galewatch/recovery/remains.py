"""What is left of the log in one data folder, or in a backup of one. Nothing here writes."""

import contextlib
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from galewatch.cluster.config import parse_lineage
from galewatch.errors import InvalidInput, Malformed
from galewatch.log import records, segment
from galewatch.log.entries import Entry, Horizon, Kind
from galewatch.log.ledger.ledger import Ledger, members_in
from galewatch.log.segment import Segment
from galewatch.log.settings import Settings
from galewatch.log.storage.expired import EXPIRED, horizon_in
from galewatch.log.storage.survey import DAMAGED, PROMISES, SNAPSHOT, Promises

PARTS = ("roster.json", "replicas", "gate", "seals", "log")


def origin(data: Path) -> tuple[str, int] | None:
    """The cluster that wrote this data folder, and its last recovery. None if the folder does not say."""
    try:
        promises, _ = records.decode(
            msgspec.msgpack.Decoder(Promises), (data / "log" / PROMISES).read_bytes()
        )
    except (OSError, Malformed):
        return None
    return parse_lineage(promises.cluster)


def holds_entries(data: Path) -> bool:
    """Sound or not. A member that has only waited for a log holds none."""
    return any(
        path.name == SNAPSHOT or Segment.named(path.name) or (path.suffix == ".open" and path.stat().st_size)
        for path in (data / "log").glob("*")
    )


@dataclass
class Remains:
    data: Path
    cluster: str | None
    snapshot: bytes | None
    sealed: dict[Segment, Path]
    """Not yet verified."""
    unsealed: dict[int, Entry]
    """By index: what can be read of the open segments."""
    damaged: dict[Path, int] = field(default_factory=dict)
    """The open segments that go on beyond what can be read, each with the last index before that."""

    @classmethod
    def read(cls, data: Path, before_cuts: bool = False) -> "Remains":
        """A wiped folder has empty remains. One that holds other things is more likely a wrong path.

        With `before_cuts`, its open segments are as they were before a start cut them at their damage.
        """
        folder = data / "log"
        if not folder.is_dir() and any(
            path.name not in (*PARTS, "lock", "lost+found", "secrets") for path in data.iterdir()
        ):
            raise InvalidInput(f"{data} is no log member's data folder: it has no log/")
        found = origin(data)
        remains = cls(data, found[0] if found else None, None, {}, {})
        with contextlib.suppress(OSError, Malformed):
            Ledger.restore(snapshot := (folder / SNAPSHOT).read_bytes(), Settings().producers_max)
            remains.snapshot = snapshot
        for path in sorted(folder.glob("*")):
            if sealed := Segment.named(path.name):
                remains.sealed[sealed] = path
            elif path.name.endswith(".open" + DAMAGED) if before_cuts else False:
                with contextlib.suppress(OSError):
                    remains.read_open_segment(path, [path.read_bytes()])
            elif path.suffix == ".open" and not (before_cuts and Path(f"{path}{DAMAGED}").exists()):
                with contextlib.suppress(OSError):
                    contents = path.read_bytes()
                    with contextlib.suppress(Malformed):  # It may have been about to be renamed.
                        remains.sealed[segment.verify(contents)] = path
                    remains.read_open_segment(path, [contents])
        return remains

    def read_open_segment(self, path: Path, copies: list[bytes]) -> None:
        """The first copy is its own. Where that is damaged, another may have the record."""
        offset, last, read = 0, self.unsealed.get(_first_index(path) - 1), {}
        knowing = copies[:1]
        agreed = segment.by_majority(copies) if len(copies) > 2 else b""
        while found := _next_entry(copies, agreed, offset, last, knowing):
            last, offset, knowing = found
            read[last.index] = last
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
        producers_max = Settings().producers_max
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
            copies = []
            for one in remains, *(other for other in folders if other is not remains):
                names = (
                    path.name,
                    *{path.name.removesuffix(DAMAGED) + its for its in ("", DAMAGED)} - {path.name},
                )
                for name in names:
                    with contextlib.suppress(OSError):
                        copies.append((one.data / "log" / name).read_bytes())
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
        is_of_term = last is None or (entry.index, entry.term) == (last.index + 1, last.term)
        if is_of_term or any(data is one for one in knowing):
            return entry, end, [its for same, _, its in read if same == entry and its is not agreed]
    return None


def _first_index(path: Path) -> int:
    number = path.name.partition(".")[0]
    return int(number) if number.isdecimal() else 0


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
