"""Stored evidence, replayed under the policy in force and under a candidate, side by side.

Both sides start at the same position knowing nothing, and their reasoner never errs. So a difference between
them is the policy's doing, which would not be true of a comparison with the decisions that were really made.
"""

import copy
import math
from collections import Counter
from collections.abc import AsyncIterator, Awaitable
from typing import TypeVar

import msgspec

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.backtest.reread import Rereader, directory_of
from galewatch.client import Client
from galewatch.client.client import Rejected
from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.frames.label_book import LabelBook
from galewatch.gate.decisions import Decision
from galewatch.ingest.site_match import NO_MATCHES, Matches
from galewatch.log.entries import Entry, Kind
from galewatch.policy.schema import Policy
from galewatch.policy.world import World

T = TypeVar("T")

SETTLE_S = 15.0
"""After the last entry, for the slots that are still open. Less, if series would seem to fall silent."""
HEAD_START_S = 60.0
"""A replay that began with the oldest entries could see them expire under it."""
IDLE_S, IDLE_STEP = 3600.0, 0.01
"""After so long with no evidence, a timer may be late by this share of that time."""
CUT_SHORT = "Less was replayed than you asked for: earlier entries have expired under retention_s"


class ReplayWindow(msgspec.Struct, frozen=True):
    first: int
    last: int
    is_cut_short: bool = False
    """It would begin earlier, but those entries have expired."""
    since: float | None = None
    until: float | None = None
    """Prometheus's history has these Unix times, and 0 for both positions."""


class OutcomeCount(msgspec.Struct, frozen=True):
    kind: str
    outcome: str
    current: int
    candidate: int


class Difference(msgspec.Struct, frozen=True):
    """A target that one policy would give an action more often than the other."""

    kind: str
    target: str
    current: int
    candidate: int


class Findings(msgspec.Struct, frozen=True):
    window: ReplayWindow
    seconds: float
    events: int
    tallies: list[OutcomeCount]
    differences: list[Difference]
    decisions: list[Decision]
    """The candidate's. Their positions are the replay's own, and their times are log time."""
    pages: list[str]
    doubts: list[str]
    """Where the log lacks what the candidate would read, so that it may act otherwise than is shown."""
    no_samples: list[str] | msgspec.UnsetType = msgspec.UNSET
    """The candidate's signals that got none from Prometheus."""
    unmatched: int | msgspec.UnsetType = msgspec.UNSET
    """How many of its samples from Prometheus named a subject that the inventory lacks."""


async def read_world(client: Client) -> World:
    return World.unpack(await client.request("GET", "/v1/replay/world", expect_s=10))


async def last_seconds(client: Client, seconds: float) -> ReplayWindow:
    """Log time never falls, so the window's start is found by bisection."""

    async def time_at(position: int) -> float:
        lines = await _unless_expired(client.log(position, 1))
        return float(lines[0]["time"]) if lines else -math.inf

    async def first_from(time: float) -> int:
        low, high = 1, head
        while low < high:
            middle = (low + high) // 2
            low, high = (middle + 1, high) if await time_at(middle) < time else (low, middle)
        return low

    head = (await client.call("GET", "/v1/head"))["position"]
    first = await first_from(await time_at(head) - seconds)
    if first > 1 and await time_at(first - 1) == -math.inf:
        return ReplayWindow(await first_from(await time_at(first) + HEAD_START_S), head, is_cut_short=True)
    return ReplayWindow(first, head)


async def _unless_expired(read: Awaitable[list[T]]) -> list[T]:
    try:
        return await read
    except Rejected as error:
        if error.code != "expired":
            raise
        return []


async def _page_from(client: Client, position: int) -> list[Entry]:
    page = await client.request("GET", "/v1/replay/entries", query={"from": position}, expect_s=2)
    return msgspec.msgpack.decode(page, type=list[Entry])


async def read_entries(client: Client, window: ReplayWindow) -> AsyncIterator[Entry]:
    position = window.first
    while position <= window.last:
        for entry in await _page_from(client, position):
            if entry.first <= window.last:
                yield entry
            position = entry.last + 1


class _Side(Rehearsal):
    """A cluster that has had one policy all along, in its gateways too."""

    def __init__(self, world: World, policy: Policy, start: float, book: LabelBook, matches: Matches) -> None:
        super().__init__(policy, world.topology.inventory(), start, catalog=copy.deepcopy(world.catalog))
        self.rereader = Rereader(world, directory_of(world.topology), policy, self.series, book, matches)
        self._heard_at = start

    def _next_due(self, decided: bool) -> float:
        """A silent target is looked at every few seconds. Days of downtime would take minutes to replay."""
        due, idle_s = super()._next_due(decided), self.time - self._heard_at
        is_idle = idle_s > IDLE_S and due > self.time and not self._timers
        return max(due, self.time + IDLE_STEP * idle_s) if is_idle else due

    def replay(self, entry: Entry) -> None:
        if not (entry.kind is Kind.EVENTS and entry.count and entry.batches):
            return
        self.run_until(entry.time)
        self._heard_at = entry.time
        if (batches := self.rereader.batches(entry)) is None:
            super().replay(entry)
            return
        for rows in batches:
            self.send_rows(rows)
        self.warn_once(self.rereader.notices)


class Trial:
    def __init__(
        self, world: World, candidate: Policy, window: ReplayWindow, matches: Matches = NO_MATCHES
    ) -> None:
        """Read `world` after `window`, so that it can name every series in it."""
        self._world, self._policies, self._window = world, (world.policy, candidate), window
        self._sides: list[_Side] = []
        self._start = self._end = 0.0
        self._events, self._book, self._matches = 0, LabelBook(), matches

    async def fetch_labels(self, client: Client, entry: Entry) -> None:
        """Call it before `replay`. An entry's labels may have been stored before the window."""
        if entry.kind is Kind.EVENTS and entry.count and (frame := Frame(entry)).labelled_at is not None:
            self._book.learn(frame)
            await self._book.look_up(
                frame.labelled_at.tolist(), lambda at: _unless_expired(_page_from(client, at))
            )

    def replay(self, entry: Entry) -> None:
        if not self._sides:
            self._start = entry.time
            self._sides = [
                _Side(self._world, policy, entry.time, self._book, self._matches) for policy in self._policies
            ]
        for side in self._sides:
            side.replay(entry)
        self._end = entry.time
        self._events += entry.count if entry.kind is Kind.EVENTS else 0

    def findings(self) -> Findings:
        current, candidate = self._sides
        doubts = [*candidate.rereader.doubts.values(), *[CUT_SHORT] * self._window.is_cut_short]
        return compare(current, candidate, self._window, self._start, self._end, self._events, doubts)


def compare(
    current: Rehearsal,
    candidate: Rehearsal,
    window: ReplayWindow,
    start: float,
    end: float,
    events: int,
    doubts: list[str],
) -> Findings:
    """Lets both sides settle, once they have had all the evidence."""
    for side in (sides := (current, candidate)):
        side.run_until(end + min(SETTLE_S, side.policy_in_force.unknown_after_s / 2))
    old, new = (Counter((d.kind, str(d.outcome)) for d in side.decisions) for side in sides)
    tallies = [OutcomeCount(*key, old[key], new[key]) for key in sorted(old | new)]
    old, new = (Counter((a.kind, a.target) for a in side.actions.values()) for side in sides)
    differences = [Difference(*key, old[key], new[key]) for key in sorted(old | new) if old[key] != new[key]]
    pages = [page.summary for page in candidate.pages]
    return Findings(window, end - start, events, tallies, differences, candidate.decisions, pages, doubts)
