"""`brake` rules, which hold the agent back while too much of a pool looks unwell. The shards count.

A brake's `select` chooses the subjects that it counts. It blocks its kinds on every target in the pool,
which is the whole fleet or one rack.
"""

import math
from collections.abc import Mapping
from fractions import Fraction

import msgspec

from galewatch.gate.arbiter.commons.asks import Block
from galewatch.gate.arbiter.commons.queues import Queues
from galewatch.gate.arbiter.inventory_summary import InventorySummary
from galewatch.gate.state.clock import Clock
from galewatch.matchers import compiled
from galewatch.policy.schema import Brake
from galewatch.policy.world import Need

POOL_SUBJECTS_MIN = 5
"""A smaller rack is never braked, since one or two ordinary faults would be most of it."""


class Braking(msgspec.Struct, frozen=True, array_like=True):
    healthy: int = 0
    total: int = 0
    enough_since: float = math.inf
    """The steady time since which enough subjects have been healthy."""
    is_on: bool = False
    """Until it lifts. Subjects that have yet to report for the first time put it on only if a need arises."""


class Brakes:
    def __init__(
        self, inventory_summary: InventorySummary, clock: Clock, queues: Queues, states: dict[str, Braking]
    ) -> None:
        """`states` go by `_key_of`."""
        self._fleet, self._clock, self._queues, self._states = inventory_summary.fleet, clock, queues, states
        self._rules = {
            name: rule for name, rule in inventory_summary.rules.items() if isinstance(rule, Brake)
        }
        self._shares = {name: Fraction(str(rule.min_healthy)) for name, rule in self._rules.items()}
        self._pooled = [name for name, rule in self._rules.items() if rule.per != "fleet"]
        self._resized = set(self._fleet.racks) if self._pooled else set()
        """The pools whose subjects must be counted again."""
        self._unwell: dict[str, Mapping[str, int]] = {name: {} for name in self._pooled}
        """As they were last heard."""
        self._lifting: dict[str, set[str]] = {name: set() for name in self._pooled}
        """The pools whose brakes are still on, though enough of their subjects are healthy."""
        keys = {_key_of(name, pool) for name in self._pooled for pool in self._resized}
        for key in states.keys() - keys - (self._rules.keys() - self._pooled):
            del states[key]

    def follow(self) -> None:
        """Call it after each patch."""
        changed = self._fleet.take_changed_racks()
        if self._pooled:
            self._resized |= changed

    def hear(self, counts: Mapping[str, tuple[int, int]], unwell: Mapping[str, Mapping[str, int]]) -> None:
        """Takes a round's `News.health` and `News.unwell`. It looks only at the pools that may change."""
        for name, (healthy, total) in counts.items():
            if name not in unwell:
                self._judge(name, "", healthy, total)
                continue
            now, before = unwell[name], self._unwell[name]
            changed = {pool for pool, _ in now.items() ^ before.items()} if now != before else set()
            self._unwell[name], lifting, self._lifting[name] = now, self._lifting[name], set()
            for pool in sorted(changed | lifting | self._resized):
                self._judge_pool(name, pool, now.get(pool, 0))
        self._resized.clear()

    def _judge_pool(self, name: str, pool: str, unwell: int) -> None:
        key = _key_of(name, pool)
        if pool in self._resized:
            total = self._count_subjects(self._rules[name], pool)
        else:
            total = self._states[key].total if key in self._states else 0
        if total >= POOL_SUBJECTS_MIN:
            self._judge(name, pool, total - unwell, total)
            if self._states[key].is_on and self._states[key].enough_since < math.inf:
                self._lifting[name].add(pool)
        elif key in self._states:
            del self._states[key]
            self._queues.wake([_queue_of(key)])

    def _count_subjects(self, rule: Brake, rack: str) -> int:
        hosts, select = self._fleet.hosts_in(rack), compiled(rule.select)
        if not rule.select:
            return len(hosts)
        return sum(select.match(self._fleet.labels_of("host", host)) for host in hosts)

    def _judge(self, name: str, pool: str, healthy: int, total: int) -> None:
        now, key = float(self._clock.steady), _key_of(name, pool)
        was, share = self._states.get(key) or Braking(), self._shares[name]
        has_enough = healthy * share.denominator >= total * share.numerator
        since = min(was.enough_since, now) if has_enough else math.inf
        if lifts := was.is_on and now >= since + self._rules[name].lifts_after_s:
            self._queues.wake([_queue_of(key)])
        has_fallen = was.healthy > 0 and was.enough_since < since
        state = Braking(healthy, total, since, has_fallen or (was.is_on and not lifts))
        if state != self._states.get(key):
            self._states[key] = state

    def check(self, need: Need) -> Block | None:
        """For an action of the agent's. A brake that blocks one then stays on for a while."""
        blocks = (
            self._block(name, rule, need) for name, rule in self._rules.items() if need.kind in rule.actions
        )
        return next(filter(None, blocks), None)

    def could_come_on(self, name: str, pool: str, leaving: int, joining: int) -> bool:
        """Says whether it would be on if so many healthy subjects left its count, and unwell ones joined."""
        if (state := self._states.get(_key_of(name, pool))) is None:  # The pool is too small, as it stands.
            return bool(pool) and self._count_subjects(self._rules[name], pool) + joining >= POOL_SUBJECTS_MIN
        leaving = min(leaving, state.healthy)
        return state.healthy - leaving < self._shares[name] * (state.total - leaving + joining)

    def _block(self, name: str, rule: Brake, need: Need) -> Block | None:
        pool = rule.pool_of(self._fleet.labels_of("host", need.target)) if name in self._unwell else ""
        key = _key_of(name, pool)
        state = self._states.get(key) or Braking()
        is_too_small = name in self._unwell and key not in self._states
        if is_too_small or (state.enough_since < math.inf and not state.is_on):
            return None
        self._states[key] = msgspec.structs.replace(state, is_on=True)
        where = f" in rack {pool}" if pool else ""
        reason = (
            f"{rule.condition} is clear on {state.healthy} of {state.total}{where},"
            f" and must have been on {rule.min_healthy * 100:g}% for {rule.lifts_after_s:g} s"
        )
        return Block(name, reason, _queue_of(key), math.inf, f"{name} {need.kind}", 0)


def _key_of(rule: str, pool: str) -> str:
    return f"{rule}\n{pool}" if pool else rule


def _queue_of(key: str) -> str:
    return f"brake {key}"
