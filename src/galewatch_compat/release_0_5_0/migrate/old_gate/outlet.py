"""What the gate puts out: decisions, in today's format, and pages."""

import msgspec
from msgspec.structs import replace

from galewatch_compat.release_0_5_0.gate.arbiter import sequence
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.gate.pages import Page

PAGES_MAX = 4096
PAGE_QUIET_S = 3600


class Totals(sequence.Totals):
    pages: dict[str, Page] = msgspec.field(default_factory=dict)


class Outlet(sequence.DecisionSequence):
    def __init__(self, totals: Totals, clock: Clock) -> None:
        super().__init__(totals, clock)
        self._pages = totals.pages

    def page(self, key: str, summary: str, **details: str) -> None:
        if key not in self._pages:
            if len(self._pages) == PAGES_MAX:
                del self._pages[next(iter(self._pages))]
            self._pages[key] = Page(key, summary, details, self._clock.steady)

    def delivered(self, keys: list[str]) -> None:
        for key in self._pages.keys() & keys:
            self._pages[key] = replace(self._pages[key], delivered=True)

    def sweep(self) -> None:
        for key, page in list(self._pages.items()):
            if page.delivered and page.steady < self._clock.steady - PAGE_QUIET_S:
                del self._pages[key]
