"""Dates by their arrival those elements of a query's answers that come too late to make a run. No IO.

An exporter of a cloud's metrics may date its samples minutes back. In one answer such a series looks like one
that has ended. Only a later answer tells them apart, since its date has moved on. So an asker that remembers
nothing loses a reading, and never adds one.

A backlog that is replayed into the store has old dates that move on too. But it is later than its series used
to be, and gains on the clock. Such elements keep their dates, so the fold sees that their sender is behind.

A value that the query holds, as by `last_over_time(x[1d])`, is restated once it is overdue.
"""

import math
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import LATE_S
from galewatch.ingest.scrape_dates import Measurement, Query

_MARGIN_S = 0.002
"""Keeps a span, which is stored in whole milliseconds, clear of the reading before it."""
_GAIN_S = 1.0

_Key = frozenset[tuple[str, str]]


class _DatedValue(NamedTuple):
    ts: float
    """As its exporter dated it."""
    newest_at: float
    """When an answer last had nothing newer."""
    arrival: tuple[float, float] | None = None
    """The date and span that it was given instead. The span covers all the time in which it may have come,
    so it counts once if two members report it together."""


class _Pace(NamedTuple):
    """How late a series' samples reach the store. Two answers show that only to within their distance."""

    usual_s: float = math.inf
    """One of them was no later than this."""
    steady_s: float = math.inf
    steady_since: float = math.inf
    """The sample that was found at this time was at least `steady_s` late, and none since has been less."""

    def after(self, least_s: float, most_s: float, asked_at: float) -> "_Pace":
        if most_s < self.steady_s - _GAIN_S:
            return _Pace(min(self.usual_s, most_s), least_s, asked_at)
        return self._replace(usual_s=min(self.usual_s, most_s))

    def rules_out_a_backlog(self, least_s: float, asked_at: float, late_s: float) -> bool:
        if self.usual_s <= late_s:
            return least_s <= late_s
        return least_s <= self.usual_s + 2 * late_s and asked_at >= self.steady_since + late_s


class Backdated:
    def __init__(self) -> None:
        self._last: dict[_Key, _DatedValue] = {}
        self._paces: dict[_Key, _Pace] = {}
        """They outlast a turn, and an outage that takes their series out of the answers. The newest first."""
        self._largest = 0
        self._text, self._asked_at = "", -math.inf

    def redated(
        self, query: Query, measured: list[Measurement], asked_at: float, follows: float
    ) -> list[Measurement]:
        """`follows` is when the log's last answer was asked for. If that is another member's, it may have
        reported any sample under its exporter's date, so all is forgotten."""
        is_own = (query.text, follows) == (self._text, self._asked_at)
        before = self._last if is_own and asked_at - follows < query.unknown_after_s else {}
        self._last, found = {}, list[Measurement]()
        known, self._paces = self._paces if query.text == self._text else {}, {}
        for one in measured:
            last = before.get(key := one.identity) or _DatedValue(one.ts, asked_at)
            pace = known.pop(key, None) or _Pace(asked_at - one.ts)
            if one.ts - one.span_s > last.ts:
                lags_s = last.newest_at - one.ts, asked_at - one.ts
                pace = pace.after(*lags_s, asked_at)
                is_late = one.ts < self._asked_at and (last.arrival or asked_at - last.ts > query.awaited_s)
                is_late = is_late and pace.rules_out_a_backlog(lags_s[0], asked_at, LATE_S + query.every_s)
                span_s = max(0.0, asked_at - last.newest_at - _MARGIN_S)
                last = _DatedValue(one.ts, asked_at, (asked_at, span_s) if is_late else None)
            elif one.ts <= last.ts:
                last = _DatedValue(last.ts, asked_at, last.arrival)
            self._last[key], self._paces[key] = last, pace
            ts, span_s = last.arrival or (one.ts, one.span_s)
            if one.is_held and ts < asked_at - query.awaited_s:
                ts, span_s = asked_at, math.inf
            found.append(replace(one, ts=ts, span_s=span_s))
        self._largest = max(self._largest, len(measured))
        self._paces.update(islice(known.items(), self._largest))
        self._text, self._asked_at = query.text, asked_at
        return found
