"""Reads decisions, finished actions and closed catalogs, from memory or from chunks.

Invariant: a reader gets the true rows or `Unavailable`, never a list with a gap.
"""

from collections import OrderedDict
from functools import cached_property

import msgspec

from galewatch.gate import api
from galewatch.gate.history.repair import Repair
from galewatch.gate.history.rows import CHUNK_ROWS, Chunk, History, Rows

CHUNKS_CACHED = 4


class _Listed(msgspec.Struct, gc=False):
    """What a filter may ask about a decision."""

    time: float
    outcome: str
    kind: str
    subject: str


class _Numbered(msgspec.Struct, gc=False):
    number: int


_decode_listed = msgspec.json.Decoder(_Listed).decode
_decode_numbered = msgspec.json.Decoder(_Numbered).decode


class _OpenChunk:
    def __init__(self, content: bytes) -> None:
        self.lines = content.split(b"\n")[:-1]

    @cached_property
    def by_number(self) -> dict[int, bytes]:
        return {_decode_numbered(line).number: line for line in self.lines}


class Reader:
    def __init__(self, history: History, repair: Repair) -> None:
        self._history, self._repair = history, repair
        self._cache: OrderedDict[str, _OpenChunk] = OrderedDict()

    async def decisions(self, read: api.Read, total: int) -> tuple[list[bytes], int]:
        """Looks at no more than one chunk's worth of those up to `total`. Also says how far it looked."""
        history, wanted = self._history, read.filter
        after = min(total, read.after if wanted is None else self._skip_chunks(read.after, wanted))
        count = min(total - after, CHUNK_ROWS, CHUNK_ROWS if wanted else read.limit)
        if after >= history.chunked or not count:
            lines = [row.json for row in history.decisions.recent[after - history.chunked :][:count]]
        else:
            chunk = history.chunk_with_decision(after + 1)
            lines = (await self._open(chunk)).lines[after + 1 - chunk.lowest :][:count]
        if wanted is None:
            return lines, after + len(lines)
        found = [at for at, line in enumerate(lines) if _matches(line, wanted)]
        looked_at = len(lines) if len(found) <= read.limit else found[read.limit]
        return [lines[at] for at in found[: read.limit]], after + looked_at

    async def finished_action(self, number: int) -> bytes | None:
        """With its outcome, if it has one."""
        action = await self._numbered(self._history.actions, number)
        if action and (outcome := await self._numbered(self._history.outcomes, number)):
            return msgspec.json.encode(msgspec.json.decode(action) | msgspec.json.decode(outcome))
        return action

    async def _numbered(self, rows: Rows, number: int) -> bytes | None:
        for row in reversed(rows.recent):
            if row.number == number:
                return row.json
        for chunk in [chunk for chunk in rows.chunks if chunk.lowest <= number <= chunk.highest]:
            if line := (await self._open(chunk)).by_number.get(number):
                return line
        return None

    async def closed_catalog(self, version: int) -> bytes | None:
        """It bypasses the cache, since a catalog is large and the caller keeps it."""
        catalogs = self._history.catalogs
        if chunk := next((chunk for chunk in catalogs.chunks if chunk.highest >= version), None):
            return await self._repair.content(chunk.name)
        return next((row.json for row in catalogs.recent if row.number >= version), None)

    def _skip_chunks(self, after: int, wanted: api.Filter) -> int:
        """Passes over those that lie wholly outside the filter's times."""
        for chunk in self._history.decisions.chunks:
            if chunk.highest > after:
                if chunk.until >= wanted.since and chunk.since <= wanted.until:
                    break
                after = chunk.highest
        return after

    async def _open(self, chunk: Chunk) -> _OpenChunk:
        opened = self._cache.pop(chunk.name, None) or _OpenChunk(await self._repair.content(chunk.name))
        self._cache[chunk.name] = opened
        if len(self._cache) > CHUNKS_CACHED:
            self._cache.popitem(last=False)
        return opened


def _matches(line: bytes, wanted: api.Filter) -> bool:
    decision = _decode_listed(line)
    return (
        wanted.since <= decision.time <= wanted.until
        and wanted.target in (None, decision.subject)
        and wanted.kind in (None, decision.kind)
        and wanted.outcome in (None, decision.outcome)
    )
