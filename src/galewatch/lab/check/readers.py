"""Which signals read an event, and what value a rate or a pattern gives it.

The log keeps an event as it was sent. After its batch comes a *copy* for each signal of another name that
reads it. Python runs for each such event, so signals that only take what bears their name do not come here.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import re2  # type: ignore[import-untyped]
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.lab.check.api import Event
from galewatch.lab.check.policy import Policy, Signal
from galewatch.lab.check.promises import Check, Findings
from galewatch.lab.check.scan import variant_of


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

    def rates(self, date: float, value: float | None, rate_s: float, silence_s: float) -> list[float]:
        totals = self._totals
        if totals and date <= totals[-1][0]:
            return []  # A late or repeated sample is no reset.
        if value is None:
            return [math.nan]
        if totals and date - totals[-1][0] > silence_s:
            totals.clear()
        total = totals[-1][1] + (value - self._last if value >= self._last else value) if totals else 0.0
        rates: list[float] = []
        for then, before in reversed(totals):
            if rates and date - then > 1.25 * rate_s:
                break
            if date - then >= rate_s:
                rates.append((total - before) / (date - then))
        totals.append((date, total))
        self._last = value
        return rates or [math.nan]


class Meters:
    """What rates and patterns remember of each series."""

    def __init__(self) -> None:
        self._counters: dict[int, dict[int, _Counter]] = defaultdict(lambda: defaultdict(_Counter))
        self._matches: dict[int, dict[bytes, float]] = defaultdict(dict)
        """The date of each event that matched. One that is sent again counts once."""

    def forget(self, series: list[int]) -> None:
        for number in series:
            self._counters.pop(number, None)
            self._matches.pop(number, None)

    def measure(self, signal: Signal, silence_s: float, series: int, event: Event, time: float) -> Measured:
        date, variant = min(event.ts, time), variant_of(event)
        is_fresh = time - date <= silence_s
        if signal.pattern and signal.within_s:
            matches = self._matches[series]
            if is_fresh and re2.search(signal.pattern, event.text or ""):
                matches.setdefault(_canonical(event), date)
            return Measured([sum(date - signal.within_s < each <= date for each in matches.values())], 0)
        if signal.rate_s and is_fresh:
            counter = self._counters[series][variant]
            return Measured(counter.rates(date, event.value, signal.rate_s, silence_s), variant)
        return Measured([math.nan if event.value is None else event.value], variant)
