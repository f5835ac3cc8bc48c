"""Which signals read a series, going by the name and the labels that it is sent with."""

import math
from collections.abc import Mapping
from typing import NamedTuple

from galewatch.matchers import compile_regex, compiled
from galewatch.policy.schema import Condition, Signal


class Readers:
    def __init__(self, signals: Mapping[str, Signal]) -> None:
        self._signals = signals
        self.by_metric: dict[str, list[str]] = {}
        """A query reads no metric, so it is in none of the lists."""
        for name, signal in signals.items():
            if signal.query is None:
                self.by_metric.setdefault(signal.metric or name, []).append(name)
        self._patterns = {name: compile_regex(one.pattern) for name, one in signals.items() if one.pattern}

    def of(self, metric: str, labels: Mapping[str, str], text: str | None) -> list[str]:
        return [name for name in self.by_metric.get(metric, ()) if self._takes(name, labels, text)]

    def _takes(self, name: str, labels: Mapping[str, str], text: str | None) -> bool:
        signal = self._signals[name]
        if signal.pattern and text is None:
            return False
        return not signal.where or compiled(signal.where).match(labels)

    def finds_pattern(self, signal: str, text: str) -> bool:
        return self._patterns[signal].search(text) is not None


class Calm(NamedTuple):
    """The values of a signal that meet no condition's `fires`, under any override."""

    low: float = -math.inf
    high: float = math.inf


def calm_values(signals: Mapping[str, Signal], conditions: Mapping[str, Condition]) -> dict[str, Calm]:
    """By signal. What is sent for a rate or a pattern is not its value, so all of that counts as calm."""
    found = dict.fromkeys(signals, Calm())
    for one in (one for condition in conditions.values() for one in condition.alternatives()):
        if one.signal in signals and not signals[one.signal].window_s:
            low, high = found[one.signal]
            below, above = one.fires.below, one.fires.above
            found[one.signal] = Calm(
                low if below is None else max(low, below), high if above is None else min(high, above)
            )
    return found
