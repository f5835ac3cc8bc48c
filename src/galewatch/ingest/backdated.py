"""Dates by their arrival those elements of a query's answers that come too late to make a run. No IO.

An exporter of a cloud's metrics may date its samples minutes back. In one answer such a series looks like one
that has ended. Only a later answer tells them apart, since its date has moved on. So an asker that remembers
nothing loses a reading, and never adds one.

A value that the query holds, as by `last_over_time(x[1d])`, is restated once it is overdue.
"""

import math
from typing import NamedTuple

from msgspec.structs import replace

from galewatch.ingest.scrape_dates import Measurement, Query

_MARGIN_S = 0.002
"""Keeps a span, which is stored in whole milliseconds, clear of the reading before it."""


class _DatedValue(NamedTuple):
    ts: float
    """As its exporter dated it."""
    newest_at: float
    """When an answer last had nothing newer."""
    arrival: tuple[float, float] | None = None
    """The date and span that it was given instead. The span covers all the time in which it may have come,
    so it counts once if two members report it together."""


class Backdated:
    def __init__(self) -> None:
        self._last: dict[frozenset[tuple[str, str]], _DatedValue] = {}
        self._text, self._asked_at = "", -math.inf

    def redated(
        self, query: Query, measured: list[Measurement], asked_at: float, follows: float
    ) -> list[Measurement]:
        """`follows` is when the log's last answer was asked for. If that is another member's, it may have
        reported any sample under its exporter's date, so all is forgotten."""
        is_own = (query.text, follows) == (self._text, self._asked_at)
        before = self._last if is_own and asked_at - follows < query.unknown_after_s else {}
        self._last, found = {}, list[Measurement]()
        for one in measured:
            last = before.get(key := one.identity) or _DatedValue(one.ts, asked_at)
            if one.ts - one.span_s > last.ts:
                is_late = one.ts < self._asked_at and (last.arrival or asked_at - last.ts > query.awaited_s)
                span_s = max(0.0, asked_at - last.newest_at - _MARGIN_S)
                last = _DatedValue(one.ts, asked_at, (asked_at, span_s) if is_late else None)
            elif one.ts <= last.ts:
                last = _DatedValue(last.ts, asked_at, last.arrival)
            self._last[key] = last
            ts, span_s = last.arrival or (one.ts, one.span_s)
            if one.is_held and ts < asked_at - query.awaited_s:
                ts, span_s = asked_at, math.inf
            found.append(replace(one, ts=ts, span_s=span_s))
        self._text, self._asked_at = query.text, asked_at
        return found
