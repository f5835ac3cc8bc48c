"""The gateways of one machine, which share its port. The kernel deals connections among them.

The first gateway says how many there are, and speaks for the machine. The others report their counts to it,
and ask it for the sums, so that `status` and `/metrics` say the same whichever gateway a request reaches.
"""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import NoReturn

import msgspec

from galewatch.cluster.config import LocalMachine, Port
from galewatch.errors import Unavailable
from galewatch.gateway.backend.scrapers import ScrapersView, ScraperWarnings, together
from galewatch.gateway.backend.unmatched import Unmatched, UnmatchedView, joined
from galewatch.gateway.backend.ups import SharedUp, Ups
from galewatch.wire.machine import MachineClient
from galewatch.wire.rpc import Link, Method, Server

REPORT_EVERY_S = 0.5
MISSED_REPORTS_MAX = 30
"""After so many a gateway is forgotten, since its supervisor has by then ended it if it hangs."""
SILENT_AFTER_S = 5.0
_UPS_AT_ONCE = 2000
_PATIENCE_S = 0.5
_LONG_PATIENCE_S = 10.0

Counts = dict[tuple[str, ...], float]
"""Numbers that only rise, by a name and its labels."""
_UNMATCHED, _IGNORED = ("unmatched",), ("ignored",)


class SiblingReport(msgspec.Struct, frozen=True):
    number: int
    started_at: float
    """By the machine's monotonic clock. It tells one run of a gateway from the next."""
    counts: Counts
    unmatched: UnmatchedView
    ups: list[SharedUp] = []
    starts_over: bool = False
    """It is this gateway's first, or the last one got no answer."""
    scrapers: ScrapersView = ScrapersView()


REPORT: Method[SiblingReport, list[SharedUp]] = Method("gateway.report", SiblingReport, list[SharedUp])
UNMATCHED: Method[bool, UnmatchedView] = Method("gateway.unmatched", bool, UnmatchedView)
SCRAPERS: Method[None, ScrapersView] = Method("gateway.scrapers", None, ScrapersView)
METRICS: Method[None, bytes] = Method("gateway.metrics", None, bytes)


class SiblingCounts:
    """What the other gateways have counted since the first one started. No restart of theirs lowers it."""

    def __init__(self, started_at: float) -> None:
        self._started_at = started_at
        self.newest: dict[int, SiblingReport] = {}
        self.counts: Counts = {}

    def add(self, report: SiblingReport) -> None:
        last, self.newest[report.number] = self.newest.get(report.number), report
        if last is None and report.started_at < self._started_at:
            return  # An earlier first gateway has shown these counts already.
        before = last.counts if last and last.started_at == report.started_at else {}
        for key, count in report.counts.items():
            self.counts[key] = self.counts.get(key, 0) + (count - before.get(key, 0))


class Siblings:
    def __init__(
        self,
        local_machine: LocalMachine,
        supervisor: MachineClient,
        unmatched: Unmatched,
        scrapers: ScraperWarnings,
    ) -> None:
        self._scrapers = scrapers
        self._local_machine, self._supervisor, self._unmatched = local_machine, supervisor, unmatched
        self._first = Link(local_machine, local_machine.machine, Port.FIRST_GATEWAY)
        self._started_at = time.monotonic()
        self._missed_reports = Counter[int]()
        self._are_several = asyncio.Event()
        self._count = 0
        """That the supervisor was last told to run."""
        self.tally, self.ups = SiblingCounts(self._started_at), Ups()
        self.is_informed = asyncio.Event()
        """Set once another gateway has been told all that the first knows."""
        self._answered_at: float | None = None

    @property
    def silent(self) -> str | None:
        """A gateway that hangs. The first knows that of the others, and they know it of the first."""
        if self._answered_at is not None and time.monotonic() - self._answered_at > SILENT_AFTER_S:
            return "first gateway"
        missed = self._missed_reports.items()
        return next((f"gateway #{n}" for n, its in missed if its * REPORT_EVERY_S > SILENT_AFTER_S), None)

    async def unmatched(self, with_examples: bool) -> UnmatchedView:
        """The machine's. While the first gateway is down, it is only this one's."""
        if self._local_machine.number:
            with contextlib.suppress(Unavailable):
                return await self._first.call(UNMATCHED, with_examples, _PATIENCE_S)
        own = self._unmatched.view(with_examples)
        others = [self.tally.newest[number].unmatched for number in self._missed_reports]
        events = own.events + int(self.tally.counts.get(_UNMATCHED, 0))
        ignored = own.ignored + int(self.tally.counts.get(_IGNORED, 0))
        return joined([own, *others], events, with_examples, ignored)

    async def scrapers(self) -> ScrapersView:
        """The machine's, as `unmatched` is."""
        if self._local_machine.number:
            with contextlib.suppress(Unavailable):
                return await self._first.call(SCRAPERS, None, _PATIENCE_S)
        others = (self.tally.newest[number].scrapers for number in self._missed_reports)
        return together([self._scrapers.view(time.monotonic()), *others])

    # The first gateway

    async def serve(
        self, scrape: Callable[[], Awaitable[bytes]], add_methods: Callable[[Server], None]
    ) -> NoReturn:
        """A member's also serves the gateways of its zone's other machines."""
        if not self._local_machine.machine.holds_log:
            await self._are_several.wait()
        add_methods(server := Server(self._local_machine))
        server.on(REPORT, self._on_report)
        server.on(UNMATCHED, self.unmatched)
        server.on(SCRAPERS, lambda _: self.scrapers())
        server.on(METRICS, lambda _: scrape())
        await server.serve(Port.FIRST_GATEWAY)

    async def _on_report(self, report: SiblingReport) -> list[SharedUp]:
        self.tally.add(report)
        self._missed_reports[report.number] = 0
        if report.starts_over:
            self.ups.start_over(report.number)
        self.ups.hear(report.ups, report.number)
        return self.ups.take(report.number, _UPS_AT_ONCE)

    async def keep(self, count: int) -> None:
        """Has the supervisor run so many. Call it once for each report that is due."""
        if count > 1:
            self._are_several.set()
        missed = self._missed_reports.items()
        self._missed_reports = Counter(
            {n: its + 1 for n, its in missed if n < count and its < MISSED_REPORTS_MAX}
        )
        if count != self._count:
            self._count = 0  # A call that fails may still have had its effect.
            await self._supervisor.run("gateway", count)
            self._count = count

    # The others

    async def keep_reporting(self, counts: Callable[[], Counts]) -> NoReturn:
        starts_over = True
        while True:
            view, ours = self._unmatched.view(with_examples=True), self.ups.take(0, _UPS_AT_ONCE)
            counted = counts() | {_UNMATCHED: view.events, _IGNORED: view.ignored}
            scrapers = self._scrapers.view(time.monotonic())
            report = SiblingReport(
                self._local_machine.number, self._started_at, counted, view, ours, starts_over, scrapers
            )
            try:
                theirs, starts_over = await self._first.call(REPORT, report, _LONG_PATIENCE_S), False
            except Unavailable:
                starts_over = True
                self.ups.start_over(0)
            else:
                self._answered_at = time.monotonic()
                self.ups.hear(theirs, 0)
                if _UPS_AT_ONCE in (len(ours), len(theirs)):
                    continue
                self.is_informed.set()
            await asyncio.sleep(REPORT_EVERY_S)

    async def metrics(self) -> bytes:
        return await self._first.call(METRICS, None, _LONG_PATIENCE_S)
