"""A member's log as a list of entries."""

from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path

from galewatch.errors import Malformed
from galewatch.log import records, segment
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger import joined
from galewatch.log.ledger.rounds import ends_round

PHASES = "storm", "ordinary"
PHASE_S = 10


def read(folder: Path) -> list[Entry]:
    """The sealed segments and the open one, as far as its records are whole."""
    entries: list[Entry] = []
    for path in sorted(path for path in folder.glob("*") if path.suffix in (".segment", ".open")):
        data, offset = path.read_bytes(), 0
        end = int.from_bytes(data[-8:], "little") if path.suffix == ".segment" else len(data)
        while offset < end:
            try:
                entry, offset = records.decode(segment.ENTRY, data, offset)
            except Malformed:
                if path.suffix == ".segment":
                    raise
                break
            if entry.first_index > len(entries) + 1:
                raise SystemExit(f"{folder} lacks entry {len(entries) + 1}: a replay needs the whole log")
            entries[entry.first_index - 1 : entry.index] = joined.split([entry])
    if not entries:
        raise SystemExit(f"{folder} holds no log: name a member's, such as run/cluster/data/n1/log")
    return entries


def write(folder: Path, entries: Iterable[Entry]) -> None:
    """As one open segment."""
    folder.mkdir(parents=True)
    with (folder / f"{1:016}.open").open("wb") as file:
        file.writelines(map(records.encode, entries))


def rounds(entries: list[Entry]) -> Iterator[list[Entry]]:
    start = 0
    for end, entry in enumerate(entries, 1):
        if ends_round(entry):
            yield entries[start:end]
            start = end


def phases(entries: list[Entry]) -> dict[str, range]:
    """In seconds of log time: the ten with most events, and up to ten that end a second before those."""
    events = Counter[int]()
    for entry in entries:
        if entry.kind is Kind.EVENTS:
            events[int(entry.time)] += entry.count
    storm = max(events, key=lambda first: sum(events[first + later] for later in range(PHASE_S)))
    ordinary = range(max(min(events) + 1, storm - 1 - PHASE_S), storm - 1)
    return {"storm": range(storm, storm + PHASE_S), "ordinary": ordinary}
