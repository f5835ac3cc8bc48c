"""Watches every machine of a cluster from outside, and completes the record when the run is over."""

import asyncio
import math
import random
import time
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Iterable
from pathlib import Path
from typing import Literal, Self, TypeVar

import msgspec
import zstandard

from galewatch.client.access import Access
from galewatch.errors import Unavailable
from galewatch_lab.check.api import Decision, Status
from galewatch_lab.check.checks.live import ACTION_END_S
from galewatch_lab.check.client import TIMEOUT_S, RecordingClient, listings
from galewatch_lab.check.record import Call, LogRead, write_page, write_seen

STATUS_EVERY_S = 0.25
UNFOLLOWED_STATUS_EVERY_S = 1.0
RETRY_AFTER_S = 0.05
DECISIONS_PER_READ = 1000
PAGE_ENTRIES = 100_000
SAMPLE_PAGE_ENTRIES = 10_000
PAGES_DRAWN_TOGETHER = 6
"""A batch is compared only if all of it is read back, and one that carries a backlog is two pages long."""
PAGE_TIMEOUT_S = 60.0
GIVE_UP_S = 120.0
READERS_EACH = 2
"""For each machine."""
ACTION_READERS = 500
"""Each read waits for a round of the log, so a few readers would take minutes over a large run's actions."""

Read = TypeVar("Read", bound=Call)

Part = Literal["log", "sample"]


class _Line(msgspec.Struct):
    position: int
    count: int = 1


class Observer:
    """While entered, follows each machine's decisions and status, and probes it with other reads."""

    def __init__(
        self, client: Path, record: Path, probe_every_s: float = 1.0, unfollowed: Collection[str] = ()
    ) -> None:
        """Of the `unfollowed` machines it watches only the status."""
        self.decisions: list[Decision] = []
        """Every decision seen so far, in order."""
        self.statuses: dict[str, Status | None] = {}
        """Each machine's latest status, or None if it did not answer."""
        self._access = Access.load(client)
        self._listing = client
        self._record = record
        self._probe_every_s = probe_every_s
        self._unfollowed = unfollowed
        self._random = random.Random(0)
        self._watched: deque[str] = deque()
        """In the order of their turns."""
        self._probed: set[int] = set()
        """The numbers of the sample's pages that a probe has read from. They are always read back."""

    async def __aenter__(self) -> Self:
        self._session = self._access.session(TIMEOUT_S)
        self.client = RecordingClient(self._access, self._session)
        self._watchers = [asyncio.create_task(self._follow_listing())]
        self._watch(self._access.urls)
        return self

    async def __aexit__(self, *_: object) -> None:
        async with self._session:
            await self._stop_watching()
            self._flush()

    @property
    def head(self) -> int:
        """The highest head that a machine last reported."""
        return max((view.head or 0 for view in self.statuses.values() if view), default=0)

    async def collect(self, share: float = 1.0) -> None:
        """Waits for actions to end, then stores the decisions, their states and the log.

        If `share` is less than 1, it stores the log's outline, and that share of its pages, drawn at random.

        The cluster goes on deciding meanwhile. So the decisions are read first, then the states, and the
        log last: whatever one of them mentions is then in the next.
        """
        await self._read_to_end()
        deadline = time.time() + ACTION_END_S + 1
        known = len(self.decisions)
        running = await self._running(_action_ids(self.decisions))
        while running and time.time() < deadline:
            await asyncio.sleep(1)
            running = await self._running(running)
        await self._stop_watching()
        await self._find_head()
        await self._read_to_end()
        await self._running([*running, *_action_ids(self.decisions[known:])])
        head = await self._find_head()
        await self._download(range(1, head + 1, PAGE_ENTRIES), PAGE_ENTRIES, head, "log", outline=share < 1)
        if share < 1:
            drawn = drawn_pages(math.ceil(head / SAMPLE_PAGE_ENTRIES), share)
            sampled = (1 + page * SAMPLE_PAGE_ENTRIES for page in sorted({*drawn, *self._probed}))
            await self._download(sampled, SAMPLE_PAGE_ENTRIES, head, "sample", outline=False)
        self._flush()

    async def reread_decisions(self, machine: str) -> None:
        """Reads every decision from one machine, in case its disk has changed one."""
        for after in range(0, len(self.decisions), DECISIONS_PER_READ):
            await self.client.decisions(machine, after, DECISIONS_PER_READ)

    async def insist(self, read: Callable[[str], Awaitable[Read]]) -> Read:
        """Repeats a request on one machine after another, until one gives an answer that is final."""
        deadline = time.time() + GIVE_UP_S
        while time.time() < deadline:
            machine = next((name for name in self._watched if self.statuses.get(name)), self._watched[0])
            self._watched.rotate(-1 - self._watched.index(machine))
            if 0 < (answer := await read(machine)).status < 500:
                return answer
            await asyncio.sleep(RETRY_AFTER_S)
        raise Unavailable(f"no machine answered for {GIVE_UP_S:g} s")

    # Watching

    def _watch(self, urls: dict[str, str]) -> None:
        self.client.meet(urls)
        for name in [name for name in urls if name not in self._watched]:
            self._watched.append(name)
            jobs = [
                self._follow_status,
                *[self._follow_decisions, self._probe] * (name not in self._unfollowed),
            ]
            self._watchers += [asyncio.create_task(job(name)) for job in jobs]

    async def _follow_listing(self) -> None:
        """A machine that was removed is watched for as long as it answers."""
        async for urls in listings(self._listing):
            self._watch(urls)
            self._watched = deque(name for name in self._watched if name in urls or self.statuses.get(name))

    async def _follow_decisions(self, machine: str) -> None:
        after = 0
        while machine in self._watched:
            read = await self.client.decisions(machine, after, DECISIONS_PER_READ, wait_s=2)
            self._learn(read.decisions)
            after += len(read.decisions)
            if read.status != 200:
                await asyncio.sleep(RETRY_AFTER_S)

    async def _follow_status(self, machine: str) -> None:
        while machine in self._watched:
            self.statuses[machine] = (await self.client.status(machine)).view
            self._flush()
            await asyncio.sleep(UNFOLLOWED_STATUS_EVERY_S if machine in self._unfollowed else STATUS_EVERY_S)

    async def _probe(self, machine: str) -> None:
        """Reads the newest entries, which a stale machine lacks, and old ones, which a wiped one lacks."""
        while machine in self._watched:
            await asyncio.sleep(self._probe_every_s)
            for start in max(1, self.head - 20), self._random.randint(1, max(1, self.head)):
                await self._read_log(machine, start, 200)
            await self.client.decisions(machine, self._random.randint(0, len(self.decisions)), 5)
            if recent := _action_ids(self.decisions[-50:]):
                await self.client.action(machine, self._random.choice(recent))

    async def _read_log(self, machine: str, start: int, limit: int) -> LogRead:
        read = await self.client.log(machine, start, limit)
        if read.count:
            first, last = (
                (position - 1) // SAMPLE_PAGE_ENTRIES for position in (start, start + read.count - 1)
            )
            self._probed.update(range(first, last + 1))
        return read

    async def _stop_watching(self) -> None:
        for watcher in self._watchers:
            watcher.cancel()
        for outcome in await asyncio.gather(*self._watchers, return_exceptions=True):
            if isinstance(outcome, Exception):
                raise outcome

    def _learn(self, decisions: list[Decision]) -> None:
        for decision in decisions:
            if decision.number == len(self.decisions) + 1:
                self.decisions.append(decision)

    def _flush(self) -> None:
        write_seen(self._record, "observer", self.client.seen)
        self.client.seen.clear()

    # Collecting

    @property
    def _readers(self) -> int:
        return READERS_EACH * len(self._watched)

    async def _read_to_end(self) -> None:
        while True:
            read = await self.insist(
                lambda machine: self.client.decisions(machine, len(self.decisions), DECISIONS_PER_READ)
            )
            self._learn(read.decisions)
            if len(read.decisions) < DECISIONS_PER_READ:
                return

    async def _running(self, ids: list[str]) -> list[str]:
        """Reads these actions' states, and returns those that are pending or claimed."""
        queue, running = iter(ids), []

        async def reader() -> None:
            for id_ in queue:
                read = await self.insist(lambda machine: self.client.action(machine, id_))
                if read.view and read.view.state in ("pending", "claimed"):
                    running.append(id_)

        await asyncio.gather(*(reader() for _ in range(ACTION_READERS)))
        return running

    async def _find_head(self) -> int:
        """The head by a linearizable read. A status is only one machine's own view."""
        head = max(0, self.head - 1)
        while True:
            read = await self.insist(lambda machine: self._read_log(machine, head + 1, PAGE_ENTRIES))
            head += read.count
            if read.count < PAGE_ENTRIES:
                return head

    async def _download(self, starts: Iterable[int], size: int, head: int, part: Part, outline: bool) -> None:
        """A page of long texts comes in several pieces, since an answer's bytes are bounded too."""
        queue = iter(starts)

        async def reader() -> None:
            for start in queue:
                position, stop = start, min(start + size, head + 1)
                while position < stop and (
                    count := await self._download_piece(position, stop, part, outline)
                ):
                    position += count

        await asyncio.gather(*(reader() for _ in range(self._readers)))

    async def _download_piece(self, start: int, stop: int, part: Part, outline: bool) -> int:
        """Returns how many positions came."""
        page = b""

        async def fetch(machine: str) -> Call:
            nonlocal page
            call, page = await self.client.page(machine, start, stop - start, PAGE_TIMEOUT_S, True, outline)
            return call

        await self.insist(fetch)
        if not (text := page and await asyncio.to_thread(zstandard.decompress, page)):
            return 0
        await asyncio.to_thread(write_page, self._record, start, page, part)
        last = msgspec.json.decode(text[text.rfind(b"\n", 0, -1) + 1 :], type=_Line)
        return max(0, last.position + last.count - start)


def drawn_pages(count: int, share: float) -> list[int]:
    """Returns the numbers of about that share of so many pages, in random runs of neighbours."""
    firsts = range(0, count, PAGES_DRAWN_TOGETHER)
    drawn = random.SystemRandom().sample(firsts, math.ceil(share * len(firsts)))
    return [page for first in drawn for page in range(first, min(count, first + PAGES_DRAWN_TOGETHER))]


def _action_ids(decisions: list[Decision]) -> list[str]:
    return [decision.action.id for decision in decisions if decision.outcome == "act" and decision.action]
