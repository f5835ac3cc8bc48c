"""For each `brake` rule: how many of a shard's own subjects it selects, and how many of those are healthy.

The tables say whose health may have changed, so a round costs only what it touched. Nothing here is
stored: a count that was kept says the same as a new one would.
"""

from collections import Counter
from collections.abc import Collection

import numpy as np

from galewatch.evidence.conditions.tables import Tables
from galewatch.matchers import compiled
from galewatch.native.library import Integers
from galewatch.native.table import HEALTHY
from galewatch.policy.partitions import partition_of
from galewatch.policy.schema import Brake, Target
from galewatch.policy.topology import Touched


class PoolHealth:
    def __init__(self, rule: Brake, tables: Tables, own: Collection[int]) -> None:
        policy = tables.world.policy
        self._world, self._own, self._select = tables.world, own, compiled(rule.select)
        self._of, self._tables = (
            policy.signals[policy.conditions[rule.condition].signal].of,
            tables.of_members(rule.condition),
        )
        self._labelled: Target = "service" if self._of == "instance" else self._of
        self._is_counted, self._is_healthy = np.zeros((2, 0), np.bool_)
        self._changed: list[Integers] = []
        self._counts = 0, 0
        self._rule, self.has_pools = rule, rule.per != "fleet"
        self._pool_of: dict[int, str] = {}
        """By slot, for a rule that has pools."""
        self._unwell_in: dict[int, str] = {}
        """The pool in which each slot is counted as `unwell`."""
        self.unwell: dict[str, int] = {}
        """As in `News`, as of the last `count`."""
        self._choose(self._world.topology.live(self._of))
        for table in self._tables:
            table.tell_of_changes(self)

    def before_change(self, slots: Integers) -> None:
        if len(slots):
            self._changed.append(slots)

    def follow(self, touched: Touched) -> None:
        world, slots = self._world, list(touched.joined[self._of])
        for of, name in touched.relabelled:
            if of == self._labelled and name in world.targets[of]:
                slots += world.instances_of(name) if self._of == "instance" else [world.targets[of][name]]
        self._is_counted[left := np.array(touched.left[self._of], np.int64)] = False
        self.before_change(left)
        self._choose(np.array(slots, np.int64))

    def _choose(self, slots: Integers) -> None:
        """Works out which of these subjects it counts."""
        world, of = self._world, self._labelled
        if more := world.catalog.subjects(self._of) - len(self._is_counted):
            self._is_counted, self._is_healthy = (
                np.pad(its, (0, more)) for its in (self._is_counted, self._is_healthy)
            )
        if not len(slots):
            return
        owners = world.catalog.instances["service"][slots] if self._of == "instance" else slots
        targets, places = np.unique(owners, return_inverse=True)
        chosen = [
            partition_of(of, name) in self._own and self._select.match(world.topology.labels_of(of, name))
            for name in world.named(of, targets)
        ]
        self._is_counted[slots] = np.array(chosen, np.bool_).take(places)
        if self.has_pools:  # Its subjects are hosts.
            own = slots[self._is_counted[slots]]
            for slot, name in zip(own.tolist(), world.named(of, own), strict=True):
                self._pool_of[slot] = self._rule.pool_of(world.topology.labels_of(of, name))
        self.before_change(slots)

    def count(self, time: float) -> tuple[int, int]:
        """The healthy subjects, and all that it counts. The tables must have expired up to this time."""
        for table in self._tables:
            table.tell_of_folded()
        if self._changed:
            slots, self._changed = np.concatenate(self._changed), []
            worst = np.maximum.reduce([table.health(slots, time) for table in self._tables])
            self._is_healthy[slots] = (worst == HEALTHY) & self._is_counted[slots]
            self._counts = int(np.count_nonzero(self._is_healthy)), int(np.count_nonzero(self._is_counted))
            if self.has_pools:
                self._count_pools(slots)
        return self._counts

    def _count_pools(self, slots: Integers) -> None:
        """Recounts these slots. Most are healthy and were before, and cost no step of Python."""
        is_unwell = self._is_counted[slots] & ~self._is_healthy[slots]
        if not (self._unwell_in or is_unwell.any()):
            return
        unwell = Counter(self.unwell)
        for slot in self._unwell_in.keys() & slots.tolist():
            unwell[self._unwell_in.pop(slot)] -= 1
        for slot in set(slots[is_unwell].tolist()):
            pool = self._unwell_in[slot] = self._pool_of[slot]
            unwell[pool] += 1
        self.unwell = dict(sorted((+unwell).items()))


def health_by_rule(tables: Tables, own: Collection[int]) -> dict[str, PoolHealth]:
    rules = tables.world.policy.rules.items()
    return {name: PoolHealth(rule, tables, own) for name, rule in rules if isinstance(rule, Brake)}
