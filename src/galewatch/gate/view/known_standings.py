"""Every target's standing, which a worker or a feeder is given when it opens a feed.

A storm may leave hundreds of thousands. So they are worked out a few at a time while the gate goes on, and
only those that have changed meanwhile are worked out again as the feed opens.
"""

import sys
from collections.abc import Iterable

from galewatch.evidence.premises import Standing
from galewatch.gate.decider.for_replicas import standings_of
from galewatch.gate.decider.standings import Standings


class KnownStandings:
    def __init__(self, standings: Standings) -> None:
        """It must be told which targets change, and when the controls do."""
        self._standings, self._stale = standings, set[str]()
        self._real: dict[str, Standing] = {}
        self._shadows: dict[str, dict[str, Standing]] = {}
        self._is_all_stale = True

    def follow(self, removed: Iterable[str], changed: Iterable[str]) -> None:
        if not self._is_all_stale:
            self._stale.update(removed, changed)

    def forget(self) -> None:
        self._real, self._shadows, self._stale, self._is_all_stale = {}, {}, set(), True

    @property
    def stale_count(self) -> int:
        return len(self._standings.states if self._is_all_stale else self._stale)

    def refresh(self, targets_max: int = sys.maxsize) -> None:
        states = self._standings.states
        if self._is_all_stale:
            self._stale, self._is_all_stale = set(states), False
        keys = [self._stale.pop() for _ in range(min(targets_max, len(self._stale)))]
        for key in keys:
            self._real.pop(key, None)
            self._shadows.pop(key, None)
        real, shadows = standings_of(filter(states.__contains__, keys), self._standings)
        self._real |= real
        self._shadows |= shadows

    def take(self) -> tuple[dict[str, Standing], dict[str, dict[str, Standing]]]:
        """Returns what `standings_of` would for all targets, and forgets it, since feeds seldom open."""
        self.refresh()
        known = self._real, self._shadows
        self.forget()
        return known
