"""The facts of the subjects that are in the inventory. Each change returns what it may have altered."""

import heapq
from collections.abc import Callable, Iterable
from functools import partial
from operator import attrgetter

from galewatch.evidence.exporters import Exporters
from galewatch.evidence.facts import facts
from galewatch.evidence.facts.early import Early
from galewatch.evidence.facts.facts import Fact, Facts
from galewatch.native.succession import Up
from galewatch.policy.world import World

LOOKS_PER_WAIT = 5
"""How often in `resolved_for_s` a subject that is out of touch is looked at, while a resolved alert holds."""

_unsure_until = attrgetter("unsure_until")


def _count_unsure(its: Facts) -> int:
    return sum(one.is_unsure for one in filter(_unsure_until, its))


class FactBook:
    def __init__(self, world: World, exporters: Exporters, kept: Iterable[tuple[int, Facts]] = ()) -> None:
        self._world, self.rules = world, facts.rules_of(world.policy)
        self.holding: dict[str | None, set[float]] = {name: one.holding for name, one in self.rules.items()}
        """The values of each fact that hold an action back."""
        self.facts: dict[int, Facts] = {}
        self._reviews: list[tuple[float, int]] = []
        """A heap of each fact's `unsure_until`, with its series. Some may be outdated."""
        self._exporters = exporters
        for series, its in kept:
            self.keep(series, its)

    def put(self, series: int, new: Facts) -> bool:
        """Returns whether a decision could now differ."""
        old = self.facts.get(series, ())
        self.keep(series, new)
        return facts.gist(new) != facts.gist(old) or _count_unsure(new) != _count_unsure(old)

    def hear(self, series: int, signal: str, event: Early) -> bool:
        """Likewise."""
        new, may_differ = event.added_to(self.facts.get(series, ()), self.rules[signal])
        if new and not may_differ:
            self.facts[series] = new
            self._note(series, new)
        return may_differ and self.put(series, new)

    def hear_up(self, series: int, up: Up) -> None:
        """Takes a sample of a target's `up`. No decision can differ by that alone."""
        if (its := self.facts.get(series)) and (rules := self.rules.get(self._world.signal_of(series) or "")):
            self.keep(series, facts.with_up(its, up, rules))

    def review(self, time: float, is_in_touch: Callable[[int, float], bool]) -> set[int]:
        """Returns the series of which a resolved alert is believed from now on."""
        changed = set[int]()
        while self._reviews and self._reviews[0][0] <= time:
            if old := self.facts.get(series := heapq.heappop(self._reviews)[1]):
                again_at = time + max(self._world.policy.resolved_for_s / LOOKS_PER_WAIT, 1.0)
                is_believed = partial(self._is_believed, time=time, is_in_touch=partial(is_in_touch, series))
                self.keep(series, new := facts.reviewed(old, time, is_believed, again_at))
                if _count_unsure(new) != _count_unsure(old):
                    changed.add(series)
        return changed

    def unsure(self) -> list[int]:
        """Returns the series with an alert whose end has yet to be believed."""
        waiting = {series for _, series in self._reviews}
        return [series for series in waiting if any(map(_unsure_until, self.facts.get(series, ())))]

    def _is_believed(self, resolved: Fact, time: float, is_in_touch: Callable[[float], bool]) -> bool:
        """No alert can fire again while its subject or its own exporter is away."""
        policy = self._world.policy
        away_until = resolved.scrapes.away_until(
            min(resolved.last_end, resolved.heard), policy.unknown_after_s
        )
        return away_until + policy.resolved_for_s <= time and is_in_touch(resolved.heard)

    def keep(self, series: int, new: Facts) -> None:
        if untils := set(filter(None, map(_unsure_until, new))):
            for until in untils.difference(map(_unsure_until, self.facts.get(series, ()))):
                heapq.heappush(self._reviews, (until, series))
        self.facts[series] = new
        self._note(series, new)

    def outlived(self, time: float) -> list[int]:
        """The series that hold an action back only by variants that seem to be over."""
        signal_of, silent_before = self._world.signal_of, time - self._world.policy.unknown_after_s
        return sorted(
            series
            for series, its in self.facts.items()
            if (len(its) > 1 or any(one.has_ended or one.in_doubt or one.lost_touch for one in its))
            and facts.is_outlived(its, self.holding.get(signal_of(series), ()), silent_before)
        )

    def _note(self, series: int, its: Facts) -> None:
        if any(one.scrapes.target for one in its):
            for one in facts.holders(its, self.holding.get(self._world.signal_of(series), ())):
                known = one.scrapes
                self._exporters.watch(
                    series, known.target, known.failed_from, known.failed_to, known.namesakes
                )
