"""Finds decisions without reading them: ten bytes for each, in columns that are searched whole.

It is worked out from the history and is no part of a seal, so chunks of any release get one. The fold never
waits for it: a read first indexes whatever it needs and lacks, and `keep_up` makes that rare.

Summaries of chunks are kept in `DATA/gate/index/`, only so that a restart need not read every chunk again.
Each goes by its chunk's name, which is a hash, so it cannot be out of date. A lost one is made again.
"""

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, NamedTuple, NoReturn

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from galewatch.errors import Unavailable
from galewatch.gate.history.files import Files
from galewatch.gate.history.rows import History, HistoryRows

FOLDER = "gate/index"
BLOCK_ROWS = 1 << 16
"""Columns grow by so many decisions at a time, so none is ever copied whole."""
CHUNKS_PER_FILE = 64
ROWS_AT_ONCE = 1024
"""Of those in memory, which are many if the disk is full. So many take a millisecond of the fold's time."""
KEEP_UP_EVERY_S, RETRY_S = 1.0, 10.0
UNCOUNTED_CHUNKS_MAX = 64
"""Counting waits for so many to be indexed. With more, it is refused for now."""

_Column = NDArray[np.unsignedinteger[Any]]


class _Heading(msgspec.Struct, gc=False):
    """What is indexed of a row of any sequence."""

    number: int
    subject: str = ""
    kind: str = ""
    state: str = ""
    outcome: str = ""


_decode_headings = msgspec.json.Decoder(_Heading).decode_lines
_FIELDS = {
    "decisions": {"kind": "kind", "outcome": "outcome"},
    "actions": {"kind": "kind", "ending": "state"},
    "outcomes": {"judgement": "outcome"},
}
"""For each sequence: the columns of words that it fills, and from which field."""


class _Summary(msgspec.Struct, array_like=True):
    numbers: bytes
    targets: bytes
    """Their hashes, for decisions."""
    words: dict[str, tuple[list[str], bytes]]
    """By column: the distinct words, and each row's place among them."""


def _hash(target: str) -> int:
    return xxhash.xxh32_intdigest(target.encode())


def _summarize(sequence: str, lines: bytes) -> _Summary:
    rows, words = _decode_headings(lines), {}
    for column, field in _FIELDS[sequence].items():
        distinct: dict[str, int] = {}
        places = [distinct.setdefault(getattr(row, field), len(distinct)) for row in rows]
        words[column] = list(distinct), np.array(places, "<u2").tobytes()
    targets = [_hash(row.subject) for row in rows] if sequence == "decisions" else []
    numbers = np.array([row.number for row in rows], "<i8")
    return _Summary(numbers.tobytes(), np.array(targets, "<u4").tobytes(), words)


class _Block:
    def __init__(self) -> None:
        self.columns = defaultdict[str, _Column](lambda: np.zeros(BLOCK_ROWS, np.uint8))
        self._counts: Counter[tuple[int, int]] | None = None

    def put(self, name: str, places: NDArray[np.int64], values: _Column) -> None:
        """A column is only as wide as its largest value."""
        width = np.promote_types(self.columns[name].dtype, np.min_scalar_type(values.max()))
        column = self.columns[name] = self.columns[name].astype(width, copy=False)
        column[places], self._counts = values, None

    def counts(self) -> Counter[tuple[int, int]]:
        """By the codes of a kind, and of an ending or a judgement."""
        if self._counts is None:
            self._counts = Counter()
            for codes in self.columns["ending"], self.columns["judgement"]:
                width = int(codes.max()) + 1
                counts = np.bincount((self.columns["kind"].astype(np.int64) * width + codes)[codes > 0])
                self._counts.update({divmod(int(at), width): int(counts[at]) for at in counts.nonzero()[0]})
        return self._counts


class Fate(NamedTuple):
    """What became of a decision's action."""

    ending: str | None
    judgement: str | None
    chunk: int | None
    """Which of the actions' chunks has it."""


class Index:
    def __init__(self, history: History, content: Callable[[str], Awaitable[bytes]], kept: Files) -> None:
        self._history, self._content, self._kept = history, content, kept
        self._sequences = history.decisions, history.actions, history.outcomes
        self._blocks = defaultdict[int, _Block](_Block)
        self._words, self._codes = [""], {"": 0}
        self._chunks_seen, self._lacking = Counter[str](), defaultdict[str, set[int]](set)
        self._recent_done = Counter[str]()
        self._unsaved = defaultdict[tuple[str, int], dict[str, _Summary]](dict)
        """By sequence and file, and then by chunk."""

    # Asking

    async def cover(self, sequences: Iterable[HistoryRows], numbers: range) -> range:
        """Indexes these sequences' rows about the first of the numbers, which may rise or fall.

        Returns as many of the numbers, from the first and within one block, as can now be asked about.
        """
        first = numbers[0]
        count = BLOCK_ROWS - first % BLOCK_ROWS if numbers.step > 0 else first % BLOCK_ROWS + 1
        for rows in sequences:
            await self._cover(rows, range(first, first + 1))
            for chunk in (rows.chunks[at] for at in self._lacks(rows)):
                if (edge := chunk.lowest if numbers.step > 0 else chunk.highest) in numbers:
                    count = min(count, numbers.index(edge))
        return numbers[:count]

    def find(self, covered: range, target: str | None, most: int, **words: str | None) -> list[int]:
        """The first that have these words in those columns. A few may be about another target."""
        block, places = divmod(min(covered[0], covered[-1]), BLOCK_ROWS)
        wanted = {name: self._codes.get(word) or -1 for name, word in words.items() if word is not None}
        if target is not None:
            wanted["target"] = _hash(target)
        matches = np.ones(len(covered), bool)
        for name, code in wanted.items():
            matches &= self._blocks[block].columns[name][places:][: len(covered)] == code
        return list((matches.nonzero()[0][:: covered.step][:most] + block * BLOCK_ROWS + places).tolist())

    def fate(self, number: int) -> Fate:
        """Of a number that has been covered."""
        columns, place = (self._blocks.get(number // BLOCK_ROWS) or _Block()).columns, number % BLOCK_ROWS
        ending, judgement, chunk = (columns[name].item(place) for name in Fate._fields)
        return Fate(self._words[ending] or None, self._words[judgement] or None, chunk - 1 if chunk else None)

    async def counts(self) -> dict[str, dict[str, int]]:
        """By kind: how many actions ended in each state, and how many had each outcome."""
        sequences = self._history.outcomes, self._history.actions  # An outcome's kind is its action's.
        if sum(len(self._lacks(rows)) for rows in sequences) > UNCOUNTED_CHUNKS_MAX:
            raise Unavailable("the decision history is still being indexed")
        for rows in sequences:
            await self._cover(rows, range(1, self._history.total + 1))
        by_kind = defaultdict[str, Counter[str]](Counter)
        for block in list(self._blocks.values()):
            for (kind, word), count in block.counts().items():
                by_kind[self._words[kind]][self._words[word]] += count
            await asyncio.sleep(0)
        return {kind: dict(counts) for kind, counts in by_kind.items()}

    # Indexing

    async def keep_up(self) -> NoReturn:
        await self.load()
        while True:
            await asyncio.sleep(KEEP_UP_EVERY_S if await self.catch_up() else RETRY_S)

    async def load(self) -> None:
        places = {one.name: (rows, at) for rows in self._sequences for at, one in enumerate(rows.chunks)}
        await asyncio.to_thread(self._kept.make_folder)
        for name in reversed(self._kept.names()):
            content, summaries = await asyncio.to_thread(self._kept.content, name), {}
            with contextlib.suppress(msgspec.DecodeError):
                summaries = msgspec.msgpack.decode(content or b"", type=dict[str, _Summary])
            if summaries and summaries.keys() <= places.keys():
                for chunk, summary in summaries.items():
                    self._add_chunk(*places[chunk], summary)
            else:
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(self._kept.remove, name)

    async def catch_up(self) -> bool:
        """Indexes every chunk, the newest first. False if one could not be read."""
        is_whole = True
        for rows in self._sequences:
            for at in sorted(self._lacks(rows), reverse=True):
                try:
                    await self._index_chunk(rows, at)
                except (Unavailable, msgspec.DecodeError):  # Only the reads that need this chunk must fail.
                    is_whole = False
                await self._save()
        await self._save()
        return is_whole

    async def _save(self) -> None:
        for place in [place for place, its in self._unsaved.items() if len(its) == CHUNKS_PER_FILE]:
            content = msgspec.msgpack.encode(self._unsaved.pop(place), order="sorted")
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self._kept.create, *place, [content], 1)

    def _lacks(self, rows: HistoryRows) -> set[int]:
        """The places of the chunks that have not been indexed."""
        if (seen := self._chunks_seen[rows.kind]) < len(rows.chunks):
            self._lacking[rows.kind].update(range(seen, len(rows.chunks)))
            self._chunks_seen[rows.kind], self._recent_done[rows.kind] = len(rows.chunks), 0
        return self._lacking[rows.kind]

    async def _cover(self, rows: HistoryRows, numbers: range) -> None:
        """Rows may move from memory to a chunk during any wait, so each is followed by another look."""
        while True:
            lacking = ((at, rows.chunks[at]) for at in self._lacks(rows))
            if due := [
                at for at, one in lacking if one.lowest < numbers.stop and one.highest >= numbers.start
            ]:
                for at in due:
                    await self._index_chunk(rows, at)
                continue
            done = self._recent_done[rows.kind]
            if new := rows.recent[done : done + ROWS_AT_ONCE]:
                self._add(_summarize(rows.kind, b"\n".join(row.json for row in new)))
                self._recent_done[rows.kind] += len(new)
            if len(new) < ROWS_AT_ONCE:
                return
            await asyncio.sleep(0)

    async def _index_chunk(self, rows: HistoryRows, at: int) -> None:
        if at in self._lacks(rows):
            name = rows.chunks[at].name
            summary = await asyncio.to_thread(_summarize, rows.kind, await self._content(name))
            if at in self._lacks(rows):
                self._unsaved[rows.kind, at // CHUNKS_PER_FILE][name] = summary
                self._add_chunk(rows, at, summary)

    def _add_chunk(self, rows: HistoryRows, at: int, summary: _Summary) -> None:
        self._add(summary, at + 1 if rows is self._history.actions else 0)
        self._lacks(rows).discard(at)

    def _add(self, summary: _Summary, chunk: int = 0) -> None:
        """Adding a row again changes nothing. `chunk` counts from 1."""
        blocks, places = np.divmod(np.frombuffer(summary.numbers, "<i8"), BLOCK_ROWS)
        columns: dict[str, _Column] = {
            name: np.array([self._code(word) for word in words], np.uint32)[np.frombuffer(which, "<u2")]
            for name, (words, which) in summary.words.items()
        }
        if summary.targets:
            columns["target"] = np.frombuffer(summary.targets, "<u4")
        if chunk:
            columns["chunk"] = np.full(len(places), chunk, np.uint32)
        for block in set(blocks.tolist()):
            is_its = blocks == block
            for name, values in columns.items():
                self._blocks[block].put(name, places[is_its], values[is_its])

    def _code(self, word: str) -> int:
        if word not in self._codes:
            self._codes[word] = len(self._words)
            self._words.append(word)
        return self._codes[word]
