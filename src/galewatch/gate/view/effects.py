"""The actions that are in force, and those whose targets have left, as they are shown and counted.

A storm may leave hundreds of thousands. So a target's rows are worked out once for each change of it, and
only when somebody asks. The history pays for nothing but noting which targets have changed.
"""

import heapq
import sys
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain
from typing import NamedTuple

from galewatch.gate.api import Departed, InForce
from galewatch.gate.decider.target_state import TargetState
from galewatch.gate.rulebook.rule_tables import kinds_that_count
from galewatch.policy.world import Needs, split_key


class _Row(NamedTuple):
    """The greatest is shown first. No two have the same `key` and `name`."""

    is_real: bool
    is_half_done: bool
    finished: float
    key: str
    name: str
    action: InForce


class EffectIndex:
    def __init__(self, targets: Mapping[str, TargetState], kinds: Needs) -> None:
        """It reads `targets` as they change, and must be told which of them do."""
        self._targets, self._actions = targets, kinds.policy.actions
        self._lasting = kinds_that_count(kinds).union(kinds.lasting)
        self._stale = set(targets)
        self._rows: dict[str, list[_Row]] = {}
        self._departed: dict[str, list[Departed]] = {}
        self.by_kind = Counter[str]()
        self.shadows = self.half_done = self.departures = 0

    def follow(self, removed: Iterable[str], changed: Iterable[str]) -> None:
        for key in removed:
            self._stale.discard(key)
            self._drop(key)
        self._stale.update(changed)

    @property
    def stale_count(self) -> int:
        return len(self._stale)

    def refresh(self, targets_max: int = sys.maxsize) -> None:
        """Works out the rows of changed targets. The counts and lists are true only once none is left."""
        for _ in range(min(targets_max, len(self._stale))):
            self._drop(key := self._stale.pop())
            self._add(key, self._targets[key])

    def _drop(self, key: str) -> None:
        self._count(self._rows.pop(key, ()), -1)
        self.departures -= len(self._departed.pop(key, ()))

    def _add(self, key: str, state: TargetState) -> None:
        if rows := self._rows_of(key, state):
            self._rows[key] = rows
            self._count(rows, 1)
        if departed := [
            Departed(departure.kind, split_key(key)[1], departure.action, departure.holds_budget)
            for departure in state.departures
            if departure.holds_budget or departure.returned
        ]:
            self._departed[key] = departed
            self.departures += len(departed)

    def _rows_of(self, key: str, state: TargetState) -> list[_Row]:
        rows = []
        for name, effect in state.in_force.items():
            if (kind := effect.kind(name)) in self._lasting:
                action = InForce(
                    kind,
                    split_key(key)[1],
                    effect.by,
                    effect.action,
                    effect.shadow,
                    effect.half_done or bool(effect.half_undone),
                    effect.actuator,
                    self._actions[kind].verb or "",
                    effect.is_bypassed,
                    effect.cluster,
                )
                rows.append(_Row(not action.shadow, action.half_done, effect.finished, key, name, action))
        return rows

    def _count(self, rows: Iterable[_Row], sign: int) -> None:
        for row in rows:
            self.by_kind[row.action.kind] += sign
            self.shadows += sign * row.action.shadow
            self.half_done += sign * row.action.half_done

    def _all_rows(self) -> Iterator[_Row]:
        return chain.from_iterable(self._rows.values())

    def first_in_force(self, limit: int) -> list[InForce]:
        """Those left half done come first and shadows last. Otherwise the newest comes first."""
        return [row.action for row in heapq.nlargest(limit, self._all_rows())]

    def first_departed(self, limit: int) -> list[Departed]:
        keys = heapq.nsmallest(limit, self._departed)
        return [departed for key in keys for departed in self._departed[key]][:limit]

    def real_in_force(self) -> list[InForce]:
        """Returns them in no order."""
        return [row.action for row in self._all_rows() if row.is_real]

    def is_acted_on(self, key: str) -> bool:
        """Tells whether a real action on the target is unfinished or in force. It needs no `refresh`."""
        state = self._targets.get(key)
        return bool(state and (state.unfinished or any(row.is_real for row in self._rows_of(key, state))))
