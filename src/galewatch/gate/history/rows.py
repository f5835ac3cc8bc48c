"""The decision history: sequences of JSON rows, each cut into immutable chunks.

`decisions` is in order of number. `actions` has each action as it ended, in order of ending. Every
`CHUNK_ROWS` rows become a file of JSON Lines. Later rows are kept in memory, and in each snapshot.

`outcomes` has each action's outcome, in order of judging. That may be long after the action is in a chunk.

`orders` has what people have ordered, and is numbered by position.

`catalogs` has the last catalog of each closed epoch, which names the events of that epoch's frames. Each is
large, and a chunk by itself.

Invariant: rows and chunks depend on the log alone, so every member makes the same files.
"""

from bisect import bisect_left
from collections.abc import Iterable
from operator import attrgetter

import msgspec

from galewatch.gate.given_order import GivenOrder
from galewatch.gate.history.files import Files
from galewatch.gate.output import Output
from galewatch.policy.topology import ClosedEpoch

CHUNK_ROWS = 1024
_LEVEL = 1
"""Level 6 makes files 7% smaller, and takes six times as long."""
_decode_order = msgspec.json.Decoder(GivenOrder).decode


class HistoryRow(msgspec.Struct, frozen=True, array_like=True, gc=False):
    number: int
    """The decision's, for an action too. A catalog's is its version."""
    time: float
    json: bytes


class Chunk(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A file's name, and the range of its rows' numbers and times."""

    name: str
    lowest: int
    highest: int
    since: float
    until: float


class HistoryRows(msgspec.Struct):
    kind: str
    chunks: list[Chunk] = []
    recent: list[HistoryRow] = []
    """Those after the last chunk."""

    def copy(self) -> "HistoryRows":
        return HistoryRows(self.kind, self.chunks.copy(), self.recent.copy())

    @property
    def _per_chunk(self) -> int:
        return 1 if self.kind == "catalogs" else CHUNK_ROWS

    @property
    def has_full_chunk(self) -> bool:
        return len(self.recent) >= self._per_chunk

    def write_chunk(self, files: Files) -> Chunk:
        """Blocks. Meanwhile rows may be added, but none removed."""
        rows = self.recent[: self._per_chunk]
        numbers, times = [row.number for row in rows], [row.time for row in rows]
        lines = b"".join(row.json + b"\n" for row in rows)
        name = files.create(self.kind, len(self.chunks), [lines], _LEVEL)
        return Chunk(name, min(numbers), max(numbers), min(times), max(times))

    def add_chunk(self, chunk: Chunk) -> None:
        self.chunks.append(chunk)
        del self.recent[: self._per_chunk]


class History(msgspec.Struct):
    decisions: HistoryRows = msgspec.field(default_factory=lambda: HistoryRows("decisions"))
    actions: HistoryRows = msgspec.field(default_factory=lambda: HistoryRows("actions"))
    catalogs: HistoryRows = msgspec.field(default_factory=lambda: HistoryRows("catalogs"))
    outcomes: HistoryRows = msgspec.field(default_factory=lambda: HistoryRows("outcomes"))
    orders: HistoryRows = msgspec.field(default_factory=lambda: HistoryRows("orders"))

    @property
    def sequences(self) -> tuple[HistoryRows, ...]:
        return self.decisions, self.actions, self.catalogs, self.outcomes, self.orders

    @property
    def chunk_names(self) -> list[str]:
        return [chunk.name for rows in self.sequences for chunk in rows.chunks]

    @property
    def chunked(self) -> int:
        """How many decisions are in chunks."""
        return self.decisions.chunks[-1].highest if self.decisions.chunks else 0

    @property
    def total(self) -> int:
        return self.chunked + len(self.decisions.recent)

    def copy(self) -> "History":
        return History(*(rows.copy() for rows in self.sequences))

    def record(self, output: Output) -> None:
        self.decisions.recent += [
            HistoryRow(made[0].number, made[0].time, made[1]) for made in output.decided
        ]
        ended = [act for act in output.acts.values() if act.finished is not None]
        ended.sort(key=attrgetter("finished_position", "number"))
        self.actions.recent += [
            HistoryRow(act.number, act.finished or 0, msgspec.json.encode(act)) for act in ended
        ]
        self.record_catalogs(output.closed_catalogs)
        self.record_outcomes(output.judged)
        self.record_orders(output.orders)

    def record_orders(self, lines: Iterable[bytes]) -> None:
        for line in lines:
            order = _decode_order(line)
            self.orders.recent.append(HistoryRow(order.position, order.time, line))

    def record_outcomes(self, judged: Iterable[tuple[int, str]]) -> None:
        for number, outcome in judged:
            self.outcomes.recent.append(
                HistoryRow(number, 0.0, msgspec.json.encode({"number": number, "outcome": outcome}))
            )

    def record_catalogs(self, closed: Iterable[ClosedEpoch]) -> None:
        self.catalogs.recent += [HistoryRow(one.last_version, 0.0, one.catalog) for one in closed]

    def write_full_chunks(self, files: Files) -> None:
        """Blocks, and changes this history, so it is for one that nothing else is using."""
        for rows in self.sequences:
            while rows.has_full_chunk:
                rows.add_chunk(rows.write_chunk(files))

    def chunk_with_decision(self, number: int) -> Chunk | None:
        chunks = self.decisions.chunks
        at = bisect_left(chunks, number, key=attrgetter("highest"))
        return chunks[at] if at < len(chunks) else None
