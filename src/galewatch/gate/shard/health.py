"""For each `brake` rule: how many of a shard's subjects it selects in each pool, and how many are healthy.

The tables say whose health may have changed, so a round costs only what it touched. Nothing here is
stored: a count that was kept says the same as a new one would.
"""

from collections.abc import Collection

import numpy as np

from galewatch.evidence.conditions.tables import Tables
from galewatch.matchers import compiled
from galewatch.native.library import Integers
from galewatch.native.table_reader import HEALTHY
from galewatch.policy.partitions import partition_of
from galewatch.policy.pools import has_host_pools, pool_label
from galewatch.policy.schema import Brake, Target
from galewatch.policy.sites.stand_ins import is_stand_in
from galewatch.policy.topology import Touched

_UNCOUNTED = -1


class PoolHealth:
    def __init__(self, rule: Brake, tables: Tables, own: Collection[int]) -> None:
        policy = tables.world.policy
        self._world, self._own, self._select = tables.world, own, compiled(rule.select)
        self._of, self._tables = (
            policy.signals[policy.conditions[rule.condition].signal].of,
            tables.of_members(rule.condition),
        )
        self._labelled: Target = "service" if self._of == "instance" else self._of
        self._label, self.has_pools = pool_label(rule), has_host_pools(policy, rule)
        self._pool_names: list[str] = []
        self._pool_numbers: dict[str, int] = {}
        self._pool_of = np.zeros(0, np.int32)
        """By slot: the number of a selected subject's pool, or `_UNCOUNTED`."""
        self._counted_as = np.zeros(0, np.int32)
        """By slot, as of the last `count`: twice its pool and one more if it was unwell, or `_UNCOUNTED`."""
        self._changed: list[Integers] = []
        self._tally: dict[int, int] = {}
        """How many slots are counted as each."""
        self._counts: dict[str, tuple[int, int]] = {}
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
        self._replace(touched.left[self._of], slots)

    def follow_instances(self, left: list[int], joined: list[int]) -> None:
        """Takes a patch that has only moved instances."""
        if self._of == "instance":
            self._replace(left, joined)

    def _replace(self, left: list[int], chosen: list[int]) -> None:
        if left:
            self._pool_of[left] = _UNCOUNTED
            self.before_change(np.array(left, np.int64))
        if chosen or len(self._pool_of) < self._world.catalog.subjects(self._of):
            self._choose(np.array(chosen, np.int64))

    def _choose(self, slots: Integers) -> None:
        """Works out which of these subjects it counts."""
        world, of = self._world, self._labelled
        if more := world.catalog.subjects(self._of) - len(self._pool_of):
            self._pool_of, self._counted_as = (
                np.pad(column, (0, more), constant_values=_UNCOUNTED)
                for column in (self._pool_of, self._counted_as)
            )
        if not len(slots):
            return
        owners = world.catalog.instances["service"][slots] if self._of == "instance" else slots
        targets, places = np.unique(owners, return_inverse=True)
        pools = [self._pool_number(name) for name in world.named(of, targets)]
        self._pool_of[slots] = np.array(pools, np.int32).take(places)
        self.before_change(slots)

    def _pool_number(self, target: str) -> int:
        if partition_of(self._labelled, target) not in self._own:
            return _UNCOUNTED
        if self._of == "tenant" and is_stand_in(target):
            return _UNCOUNTED
        if not self._select.match(labels := self._world.topology.labels_of(self._labelled, target)):
            return _UNCOUNTED
        if (pool := labels.get(self._label, "")) not in self._pool_numbers:
            self._pool_numbers[pool] = len(self._pool_names)
            self._pool_names.append(pool)
        return self._pool_numbers[pool]

    def count(self, time: float) -> dict[str, tuple[int, int]]:
        """Returns the rule's `News.health`. The tables must have expired up to this time."""
        for table in self._tables:
            table.tell_of_folded()
        if self._changed:
            slots, self._changed = np.concatenate(self._changed), []
            is_unwell = np.maximum.reduce([table.health(slots, time) for table in self._tables]) != HEALTHY
            pools = self._pool_of[slots]
            now = np.where(pools == _UNCOUNTED, _UNCOUNTED, 2 * pools + is_unwell)
            if (differs := now != self._counted_as[slots]).any():  # Most are healthy, and were before.
                slots, firsts = np.unique(slots[differs], return_index=True)
                self._recount(slots, now[differs][firsts])
        return self._counts

    def _recount(self, slots: Integers, now: Integers) -> None:
        tally, pools = self._tally, set[int]()
        for codes, sign in (self._counted_as[slots], -1), (now, 1):
            unique, counts = np.unique(codes[codes != _UNCOUNTED], return_counts=True)
            for code, count in zip(unique.tolist(), counts.tolist(), strict=True):
                tally[code] = tally.get(code, 0) + sign * count
                pools.add(code // 2)
        self._counted_as[slots] = now
        changed = {
            self._pool_names[pool]: (tally.get(2 * pool, 0), tally.get(2 * pool + 1, 0)) for pool in pools
        }
        # News is never changed once it has been sent, so these are new dictionaries.
        if self.has_pools:
            unwell = self.unwell | {pool: count for pool, (_, count) in changed.items()}
            self.unwell = {pool: count for pool, count in sorted(unwell.items()) if count}
        else:
            totals = self._counts | {
                pool: (healthy, healthy + count) for pool, (healthy, count) in changed.items()
            }
            self._counts = {pool: pair for pool, pair in sorted(totals.items()) if pair[1]}


def health_by_rule(tables: Tables, own: Collection[int]) -> dict[str, PoolHealth]:
    rules = tables.world.policy.rules.items()
    return {name: PoolHealth(rule, tables, own) for name, rule in rules if isinstance(rule, Brake)}
