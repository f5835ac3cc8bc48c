"""Reads decisions, finished actions and closed catalogs, from memory or from chunks.

It shares a process with the fold. So chunks are unpacked in threads, and a search gives way between steps.

Invariant: a reader gets the true rows or `Unavailable`, never a list with a gap.
"""

import asyncio
import contextlib
import math
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from itertools import groupby

import msgspec
import numpy as np

from galewatch.gate import api
from galewatch.gate.given_order import FoundOrders, OrderSearch
from galewatch.gate.history.files import Files
from galewatch.gate.history.index import Index
from galewatch.gate.history.order_search import search_orders
from galewatch.gate.history.rows import CHUNK_ROWS, Chunk, History
from galewatch.gate.state.actions import ActionRecord

CHUNKS_CACHED = 4
THREADS = 4
"""For all searches together, which leaves threads for seals and passes."""
CHUNKS_PER_STEP = 32
SEARCH_S = 0.25
"""After this long, a search answers with what it has found, and the caller asks for the rest."""
GIVE_WAY_EVERY_S = 0.002
"""Each time may cost the search a whole pass of the fold."""


class _Named(msgspec.Struct, gc=False):
    id: str


class _Listed(msgspec.Struct, gc=False):
    """What the index does not say for certain of a decision."""

    number: int
    time: float
    subject: str
    action: _Named | None = None


class _Numbered(msgspec.Struct, gc=False):
    number: int


_decode_listed = msgspec.json.Decoder(_Listed).decode
_decode_numbered = msgspec.json.Decoder(_Numbered).decode_lines


class _OpenChunk:
    def __init__(self, content: bytes) -> None:
        self._content, self._ends = content, np.flatnonzero(np.frombuffer(content, np.uint8) == ord("\n"))

    def line(self, at: int) -> bytes:
        return self._content[self._ends.item(at - 1) + 1 if at else 0 : self._ends.item(at)]

    def numbered(self, number: int) -> bytes:
        return self.line([row.number for row in _decode_numbered(self._content)].index(number))


class HistoryReader:
    def __init__(self, history: History, content: Callable[[str], Awaitable[bytes]], kept: Files) -> None:
        """`content` reads a chunk, and `kept` is the index's folder."""
        self._history, self._content, self.index = history, content, Index(history, content, kept)
        self._cache: OrderedDict[str, _OpenChunk] = OrderedDict()
        self._threads = asyncio.Semaphore(THREADS)

    async def decisions(
        self, read: api.ReadDecisions, total: int, live: Mapping[str, ActionRecord]
    ) -> tuple[list[bytes], int]:
        """At most one chunk's worth of those up to `total`, and the last number that it looked at."""
        numbers, most = range(read.after + 1, total + 1), min(read.limit, CHUNK_ROWS)
        if read.before:
            numbers = range(min(read.before - 1, total), read.after, -1)
        if read.filter:
            lines, rest = await self._search(self._timely(numbers, read.filter), most, read.filter)
        else:
            lines = await self._lines(*runs[0]) if (runs := self._by_chunk(numbers[:most])) else []
            rest = numbers[len(lines) :]
        if read.with_actions:
            lines = await self._with_actions(lines, numbers, live)
        return lines, (rest.start if rest else numbers.stop) - numbers.step

    def _timely(self, numbers: range, wanted: api.Filter) -> range:
        """Without the chunks at each end that lie wholly outside the filter's times."""
        rows, since, until = self._history.decisions, wanted.since, wanted.until
        if not numbers or (since, until) == (-math.inf, math.inf):
            return numbers
        spans = [
            (one.lowest, one.highest) for one in rows.chunks if one.until >= since and one.since <= until
        ]
        spans += [(row.number, row.number) for row in rows.recent if since <= row.time <= until]
        low, high = sorted((numbers[0], numbers[-1]))
        timely = range(max(low, spans[0][0]), min(high, spans[-1][1]) + 1) if spans else range(0)
        return timely[:: numbers.step]

    async def _search(self, numbers: range, most: int, wanted: api.Filter) -> tuple[list[bytes], range]:
        """Also returns the numbers that it has yet to look at."""
        likely, rest = await self._likely(numbers, most, wanted)
        if len(runs := self._by_chunk(likely)) > CHUNKS_PER_STEP:
            rest = numbers[numbers.index(runs[CHUNKS_PER_STEP][1][0]) :]

        async def matching(chunk: Chunk | None, its: list[int]) -> list[bytes]:
            async with self._threads if chunk else contextlib.nullcontext():
                return [line for line in await self._lines(chunk, its) if _matches(line, wanted)]

        found = await asyncio.gather(*(matching(*run) for run in runs[:CHUNKS_PER_STEP]))
        return [line for lines in found for line in lines], rest

    async def _likely(self, numbers: range, most: int, wanted: api.Filter) -> tuple[list[int], range]:
        """Those that the index finds, and the numbers after them."""
        history, now, found = self._history, asyncio.get_running_loop().time, list[int]()
        sequences = [history.decisions, *[history.outcomes] * bool(wanted.judgement)]
        words = {"kind": wanted.kind, "outcome": wanted.outcome, "judgement": wanted.judgement}
        began = gave_way = now()
        while numbers and len(found) < most:
            covered = await self.index.cover(sequences, numbers)
            found += self.index.find(covered, wanted.target, most - len(found), **words)
            numbers = numbers[numbers.index(found[-1]) + 1 if len(found) == most else len(covered) :]
            if now() - began > SEARCH_S:
                break
            if now() - gave_way > GIVE_WAY_EVERY_S:
                await asyncio.sleep(0)
                gave_way = now()
        return found, numbers

    def _by_chunk(self, numbers: Sequence[int]) -> list[tuple[Chunk | None, list[int]]]:
        """None stands for those in memory."""
        return [(chunk, list(its)) for chunk, its in groupby(numbers, self._history.chunk_with_decision)]

    async def _lines(self, chunk: Chunk | None, numbers: list[int]) -> list[bytes]:
        if chunk:
            opened = await self._open(chunk)
            return [opened.line(number - chunk.lowest) for number in numbers]
        if min(numbers) > (chunked := self._history.chunked):
            return [self._history.decisions.recent[number - chunked - 1].json for number in numbers]
        # Some have moved to a chunk while this read waited for its turn.
        return [line for run in self._by_chunk(numbers) for line in await self._lines(*run)]

    async def _with_actions(
        self, lines: list[bytes], numbers: range, live: Mapping[str, ActionRecord]
    ) -> list[bytes]:
        """Adds each action's state and outcome. `live` has the unfinished ones, and changes during a wait."""
        listed = [_decode_listed(line) for line in lines]
        unfinished = {
            one.number: live[one.action.id] for one in listed if one.action and one.action.id in live
        }
        sequences, covered, longer = (self._history.outcomes, self._history.actions), range(0), []
        for one, line in zip(listed, lines, strict=True):
            state: str | None = None
            outcome = None
            if act := unfinished.get(one.number):
                state = act.state
            elif one.action:
                if one.number not in covered:
                    covered = await self.index.cover(sequences, numbers[numbers.index(one.number) :])
                state, outcome, _ = self.index.fate(one.number)
            fields = msgspec.json.encode({"action_state": state, "action_outcome": outcome})
            longer.append(b"%b,%b" % (line[:-1], fields[1:]))
        return longer

    async def finished_action(self, number: int) -> bytes | None:
        """With its outcome, if it has one."""
        history = self._history
        await self.index.cover((history.outcomes, history.actions), range(number, number + 1))
        if (fate := self.index.fate(number)).chunk is None:
            action = next(
                (row.json for row in reversed(history.actions.recent) if row.number == number), None
            )
        else:
            async with self._threads:
                opened = await self._open(history.actions.chunks[fate.chunk])
                action = await asyncio.to_thread(opened.numbered, number)
        if action and fate.judgement:
            return msgspec.json.encode(msgspec.json.decode(action) | {"outcome": fate.judgement})
        return action

    async def orders(self, search: OrderSearch) -> FoundOrders:
        async with self._threads:
            return await search_orders(self._history.orders, self._content, search)

    async def closed_catalog(self, version: int) -> bytes | None:
        """It bypasses the cache, since a catalog is large and the caller keeps it."""
        catalogs = self._history.catalogs
        if chunk := next((chunk for chunk in catalogs.chunks if chunk.highest >= version), None):
            return await self._content(chunk.name)
        return next((row.json for row in catalogs.recent if row.number >= version), None)

    async def _open(self, chunk: Chunk) -> _OpenChunk:
        if not (opened := self._cache.pop(chunk.name, None)):
            opened = _OpenChunk(await self._content(chunk.name))
        self._cache[chunk.name] = opened
        if len(self._cache) > CHUNKS_CACHED:
            self._cache.popitem(last=False)
        return opened


def _matches(line: bytes, wanted: api.Filter) -> bool:
    decision = _decode_listed(line)
    return wanted.since <= decision.time <= wanted.until and wanted.target in (None, decision.subject)
