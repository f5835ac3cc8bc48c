"""The pipeline of a small fleet: the dealer and all its parts run in the history's process."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from functools import partial
from itertools import groupby
from typing import Any, NamedTuple, NoReturn

import numpy as np

from galewatch.evidence.frames.samples import Samples
from galewatch.gate.api import PartStatus
from galewatch.gate.gate import Gate
from galewatch.gate.history.files import Files
from galewatch.gate.output import Output
from galewatch.gate.pipeline import requests
from galewatch.gate.pipeline.api import (
    STARTING_OVER,
    Epoch,
    Foretell,
    Limits,
    Progress,
    Replies,
    Run,
    SealShare,
    settle,
)
from galewatch.gate.query_handlers import DealerQueryHandlers
from galewatch.gate.transport import DEALER, Address
from galewatch.idleness import IdleClock
from galewatch.log.entries import Entry
from galewatch.policy.world import World
from galewatch.wire.methods import Method, Rep, Req

LIMITS = Limits(positions=50_000, records=16, passes=4)
"""Nothing else happens in the process during a pass, and some output waits out two or three for its marks."""
BREATH_S = 0.001
"""Between passes over a backlog. A request or a read of the log takes several turns of the loop, and must
not wait out another pass at each."""
HEAVY_STATEMENTS = 5000
"""So many facts or deploy notices take a good part of a second."""


class _Dealt(NamedTuple):
    run: Run
    unpacking: asyncio.Future[Samples | None]


class _Asked(NamedTuple):
    parts: Sequence[Address]
    method: Method[Any, Any]
    request: object
    replies: Replies[Any]


class LocalPipeline:
    limits, is_mending = LIMITS, False

    def __init__(self, gate: Gate, epoch: Epoch, files: Files) -> None:
        gate.decides_after, gate.stepwise = epoch.decides_after, epoch.stepwise
        self._gate, self.layout, self.view = gate, gate.layout, gate.view
        writer, self._dealers = requests.SealWriter(files), DealerQueryHandlers(gate.dealer, epoch.number)
        self._handlers = {
            address: writer.handlers_of_part(address, gate.layout, part)
            for address, part in gate.parts.items()
        }
        self._handlers[DEALER] = self._dealers.handlers | writer.handlers_of_dealer(gate.dealer)
        self._queue, self._idle = asyncio.Queue[_Dealt | _Asked](), IdleClock()
        self._answering: set[asyncio.Task[None]] = set()
        self._is_stopped = False

    def deal(self, run: Run) -> None:
        self._queue.put_nowait(_Dealt(run, run.begin_reading(Samples.read)))

    def ask(self, parts: Sequence[Address], method: Method[Req, Rep], request: Req) -> Replies[Rep]:
        self._queue.put_nowait(_Asked(parts, method, request, replies := Replies[Rep](len(parts))))
        if self._is_stopped:
            self._refuse_queued()
        return replies

    async def progress(self, foretell: Foretell) -> AsyncIterator[Progress]:
        while True:
            if isinstance(queued := await self._idle.wait(self._queue.get()), _Asked):
                for part, reply in zip(queued.parts, queued.replies.futures, strict=True):
                    self._answering.add(task := asyncio.create_task(self._answer(queued, part, reply)))
                    task.add_done_callback(self._answering.discard)
                await asyncio.sleep(0)
                continue
            run, samples = queued.run, await queued.unpacking
            heavy = heavy_entries(samples, self._gate.world) if samples else set()
            for entries in apart_from(run.entries, heavy) if heavy else [run.entries]:
                if entries[0].index in heavy:
                    await foretell(entries[0], self._gate.world)
                fold = partial(self._fold, entries, run.is_set_aside, None if heavy else samples)
                yield Progress(entries[-1].index, fold)
            del queued, samples, fold  # They would hold the pass's rows until the next.
            if not self._queue.empty():
                await asyncio.sleep(BREATH_S if len(run.entries) > 1 else 0)

    def _fold(self, entries: list[Entry], is_set_aside: bool, samples: Samples | None) -> Output:
        output = self._gate.set_aside(*entries) if is_set_aside else self._gate.apply(entries, samples)
        self._dealers.publish(output)
        return output

    async def _answer(self, asked: _Asked, part: Address, reply: asyncio.Future[Any]) -> None:
        settle(reply, await requests.answer(self._handlers[part], asked.method, asked.request))

    def note_seal(self, log_index: int, manifest: str, shares: list[SealShare]) -> None:
        return

    def busy_share(self, span_s: float) -> float:
        return self._idle.busy_share(span_s)

    def statuses(self) -> list[PartStatus]:
        return []

    async def supervise(self) -> NoReturn:
        """A part here can fail only in a fold, which then raises."""
        while True:
            await asyncio.Event().wait()

    async def stop(self) -> None:
        self._is_stopped = True
        self._refuse_queued()

    def _refuse_queued(self) -> None:
        while not self._queue.empty():
            if isinstance(queued := self._queue.get_nowait(), _Asked):
                for reply in queued.replies.futures:
                    settle(reply, STARTING_OVER)


def heavy_entries(samples: Samples, world: World) -> set[int]:
    """Returns the indexes of the entries that have many facts and deploy notices."""
    heavy, roles = set[int](), ["sample", *(signal.role for signal in world.policy.signals.values())]
    for entry in (frame.entry for frame in samples.frames if frame.entry.count >= HEAVY_STATEMENTS):
        first, stop = samples.positions.searchsorted([entry.first, entry.last + 1])
        counts = np.bincount(world.series_signal.take(samples.series[first:stop], mode="clip")).tolist()
        if sum(n for n, role in zip(counts, roles, strict=False) if role != "sample") >= HEAVY_STATEMENTS:
            heavy.add(entry.index)
    return heavy


def apart_from(entries: list[Entry], indexes: set[int]) -> list[list[Entry]]:
    """Cuts the entries so that each of those with these indexes is by itself."""
    return [list(run) for _, run in groupby(entries, lambda entry: entry.index in indexes and entry.index)]
