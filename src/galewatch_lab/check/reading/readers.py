"""Which signals read an event, and what value a rate or a pattern gives it.

The log keeps an event as it was sent. After its batch comes a *copy* for each signal of another name that
reads it. Python runs for each such event, so signals that only take what bears their name do not come here.
"""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import re2  # type: ignore[import-untyped]
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch_lab.check.api import Event
from galewatch_lab.check.policy import WINDOW, Policy, Signal, less_jitter
from galewatch_lab.check.promises import Check, Findings
from galewatch_lab.check.reading.scan import Stray, variant_of
from galewatch_lab.check.record import Telemetry

_ANYTHING = [-1e300, 1e300]
LAG_CREEP = 0.05
"""A sender's least lag may be forgotten at this rate, since its clock may be falling behind."""


class Readers:
    def __init__(self, policies: Sequence[Policy]) -> None:
        self._signals = policies[0].signals
        special = [{name: one for name, one in p.signals.items() if not one.is_plain} for p in policies]
        if any(each != special[0] for each in special):
            raise InvalidInput("the checker cannot judge an edit of what a signal reads")
        self.names = {*special[0], *(signal.metric for signal in special[0].values() if signal.metric)}
        """Of the events that must be put to `counts`, in log order."""
        self.copies: list[int] = []
        """Their positions."""
        self._awaited: dict[bytes, list[int]] = defaultdict(list)
        """The copies that have yet to come, each with the positions of its originals."""

    def counts(self, position: int, event: Event) -> bool:
        """Whether it is evidence for the signal whose name it bears."""
        if originals := self._awaited.get(key := _canonical(event)):
            originals.pop()
            if not originals:
                del self._awaited[key]
            self.copies.append(position)
            return True
        readers = [name for name, signal in self._signals.items() if _reads(name, signal, event)]
        for name in readers:
            if name != event.signal:
                self._awaited[_canonical(replace(event, signal=name))].append(position)
        return event.signal in readers

    def finish(self, findings: Findings) -> None:
        findings.judged.update({Check.ROUTED.name: len(self.copies)} if self.copies else {})
        for copy, originals in self._awaited.items():
            findings.expect(Check.ROUTED, False, lambda: f"no {copy.decode()} follows event {originals[0]}")


def _canonical(event: Event) -> bytes:
    return msgspec.json.encode(event, order="sorted")


def _reads(name: str, signal: Signal, event: Event) -> bool:
    is_named = (signal.metric or name) == event.signal
    return is_named and signal.takes(event.labels or {}) and (event.text is not None or not signal.pattern)


class Measured(NamedTuple):
    values: list[float]
    """Each that the manual allows, the plainest first. NaN is no value."""
    variant: int


class _Counter:
    def __init__(self) -> None:
        self._totals: list[tuple[float, float]] = []
        """Since the last silence: each sample's date, and the increase up to it."""
        self._last = 0.0
        self._sent: deque[tuple[float, float | None]] = deque(maxlen=WINDOW)
        self._late_at = -math.inf
        """The newest date when a sample last came late, or dated ahead. A rate across it is left open."""
        self._came_at = self._stepped_at = -math.inf
        """When the newest arrived, and the last date before the sender's clock may have stepped forwards."""
        self._least_lag_s = math.inf
        """No less than the least lag that the product remembers. A step of the clock must undercut that."""

    def has_crossed(self, date: float, value: float | None, policy: Policy) -> bool:
        """Whether a scrape is to be ignored, since it is lower than another scraper's of the same interval.

        If the interval is only assumed, it may also be a reset, and the rates across it are left open.
        """
        if not self._totals:
            return False
        newest = self._totals[-1][0]
        if value is None:  # After a stale marker the rate may start again.
            self._stepped_at = newest
            return False
        may_have_crossed = value < self._last and 0 < date - newest < less_jitter(policy.interval_s)
        if may_have_crossed and not policy.scrape_interval_s:
            self._late_at = date
        return may_have_crossed and bool(policy.scrape_interval_s)

    def rates(self, date: float, time: float, event: Event, rate_s: float, silence_s: float) -> list[float]:
        totals, value = self._totals, event.value
        if (event.ts, value) in self._sent:
            return []
        self._sent.append((event.ts, value))
        if value is None:
            return [math.nan]
        if totals and date <= totals[-1][0]:
            self._late_at = totals[-1][0]
            return [math.nan, *_ANYTHING]  # It is no reset, and may count or not.
        if totals and date - totals[-1][0] > silence_s:
            totals.clear()
        total = totals[-1][1] + (value - self._last if value >= self._last else value) if totals else 0.0
        if event.ts > date:
            self._late_at = date
        lag_s, slack_s = time - event.ts, max(rate_s / 10, 1)
        least_lag_s = self._least_lag_s + LAG_CREEP * (event.ts - totals[-1][0]) if totals else math.inf
        is_continuous = value >= self._last and self._late_at < date - 2 * rate_s
        self._least_lag_s = min(least_lag_s, lag_s) if is_continuous else math.inf
        if len(totals) > 1 and event.ts - totals[-1][0] > time - self._came_at + slack_s:
            usual_s = 0 if event.ts > date else totals[-1][0] - totals[-2][0]
            if event.ts - totals[-1][0] > usual_s + 1 and least_lag_s - lag_s > slack_s:
                self._stepped_at, self._least_lag_s = totals[-1][0], math.inf
        self._came_at = time
        rates, base = list[float](), date - 1.25 * rate_s
        for then, before in reversed(totals):
            if rates and date - then > 1.25 * rate_s:
                break
            if date - then >= rate_s:
                rates.append((total - before) / (date - then))
                base = min(base, then)
        totals.append((date, total))
        self._last = value
        may_lack = not rates or base <= self._stepped_at
        return rates + [math.nan] * may_lack + _ANYTHING * (base <= self._late_at)


class _Texts:
    def __init__(self) -> None:
        self._matches: dict[bytes, tuple[float, Counter[float]]] = {}
        """For each line that matched: its date, and how often it came at each log time."""
        self._timely: set[bytes] = set()
        self._newest = -math.inf

    def add_match(self, event: Event, date: float, time: float, is_timely: bool) -> None:
        """A line that is too old to be a sample itself may still count in the windows of later ones."""
        self._matches.setdefault(line := _canonical(event), (date, Counter()))[1][time] += 1
        if is_timely:
            self._timely.add(line)

    def counts(self, date: float, within_s: float) -> list[float]:
        """Equal lines count once, unless one request has them. The log does not show where requests end."""
        times = {line: its for line, (then, its) in self._matches.items() if date - within_s < then <= date}
        least, most = len(times.keys() & self._timely), sum(max(its.values()) for its in times.values())
        is_late, self._newest = date < self._newest, max(date, self._newest)
        return [*range(least, most + 1), *_ANYTHING * is_late]


class Meters:
    """What rates and patterns remember of each series."""

    def __init__(self, policy: Policy, telemetry: list[Telemetry]) -> None:
        self._scraped = {
            position: request
            for request in telemetry
            if request.protocol == "remote_write"
            for position in range(request.first, request.first + request.count)
        }
        self._named: dict[str, set[str]] = defaultdict(set)
        """By signal: the labels that parameters name. No others tell a pattern's series apart."""
        for kind in policy.actions.values():
            source = policy.actions[kind.undoes] if kind.undoes else kind
            for condition in policy.conditions_of(*kind.when):
                self._named[condition.signal].update(source.labels.values())
        self._counters: dict[int, dict[int, _Counter]] = defaultdict(lambda: defaultdict(_Counter))
        self._texts: dict[int, dict[int, _Texts]] = defaultdict(lambda: defaultdict(_Texts))

    def forget(self, series: list[int]) -> None:
        for number in series:
            self._counters.pop(number, None)
            self._texts.pop(number, None)

    def measure(self, signal: Signal, policy: Policy, series: int, stray: Stray) -> Measured:
        (position, time, event), silence_s = stray, policy.unknown_after_s
        date, variant = min(event.ts, time), variant_of(event)
        is_fresh = time - date <= silence_s
        if signal.pattern and signal.within_s:
            labels = {
                name: its for name, its in (event.labels or {}).items() if name in self._named[event.signal]
            }
            texts = self._texts[series][variant := variant_of(replace(event, labels=labels))]
            if re2.search(signal.pattern, event.text or ""):
                texts.add_match(event, date, time, is_fresh)
            return Measured(texts.counts(date, signal.within_s), variant)
        if signal.rate_s and is_fresh:
            counter = self._counters[series][variant]
            request = self._scraped.get(position)
            if request and counter.has_crossed(
                date, event.value, request.policy_for(event.labels or {}, policy)
            ):
                return Measured([], variant)
            return Measured(counter.rates(date, time, event, signal.rate_s, silence_s), variant)
        return Measured([math.nan if event.value is None else event.value], variant)
