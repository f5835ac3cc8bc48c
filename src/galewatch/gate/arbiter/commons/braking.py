"""`brake` rules, which hold the agent back while too much of a pool looks unwell. The shards count health.

A brake's `select` chooses the subjects that it counts. It blocks its kinds on every target in the pool.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from fractions import Fraction

import msgspec

from galewatch.gate.arbiter.commons.brakes import POOL_SUBJECTS_MIN, Braking
from galewatch.gate.arbiter.commons.label_doubts import deciding_labels, doubt_reason
from galewatch.gate.arbiter.commons.rule_tables import label_of
from galewatch.gate.arbiter.inventory_summary import InventorySummary
from galewatch.gate.state.clock import Clock
from galewatch.matchers import compiled
from galewatch.native.commons import CLOSED, CLOSED_UNTIL_PRESSED, OPEN
from galewatch.policy.schema import Brake, Target


class PoolBrakes:
    """One `brake` rule, in each of its pools."""

    def __init__(
        self,
        name: str,
        rule: Brake,
        inventory_summary: InventorySummary,
        clock: Clock,
        states: dict[str, Braking],
    ) -> None:
        """`states` has those of all rules, by `key`."""
        policy = inventory_summary.policy
        self._name, self._rule, self._clock, self._states = name, rule, clock, states
        self._fleet, self._share = inventory_summary.fleet, Fraction(str(rule.min_healthy))
        self._subject = policy.signals[policy.conditions[rule.condition].signal].of
        self.label = label_of(rule)
        self._pool_of: dict[str, str] = {}
        """The pool in which each selected host is counted."""
        self._totals = Counter[str]()
        self._unwell: Mapping[str, int] = {}
        """As it was last heard."""
        self._unsettled: set[str] = set()
        """The pools that have changed size, or whose brakes are about to lift."""
        self.changed: set[str] = set()
        """The pools whose `barrier` may have changed, until the commons takes them."""
        self.follow(self._fleet.targets["host"])

    def key(self, pool: str) -> str:
        return f"{self._name}\n{pool}" if pool else self._name

    @property
    def keys(self) -> list[str]:
        return [self.key(pool) for pool in (self._fleet.racks if self.label else [""])]

    def follow(self, hosts: Iterable[str]) -> None:
        """Counts these hosts again, which have joined, left or been relabelled."""
        fleet, select = self._fleet, compiled(self._rule.select)
        for host in hosts if self.label else ():
            if (pool := self._pool_of.pop(host, None)) is not None:
                self._totals[pool] -= 1
                self._unsettled.add(pool)
            if host in fleet.targets["host"]:
                self._unsettled.add(pool := fleet.label("host", host, self.label))
                if not self._rule.select or select.match(fleet.labels_of("host", host)):
                    self._pool_of[host] = pool
                    self._totals[pool] += 1

    def hear(self, healthy: int, total: int, unwell: Mapping[str, int]) -> None:
        """Takes a round's counts. It looks only at the pools that may change."""
        if not self.label:
            self._judge("", healthy, total)
            return
        pools, self._unsettled = self._unsettled, set()
        if unwell != self._unwell:
            pools.update(pool for pool, _ in unwell.items() ^ self._unwell.items())
            self._unwell = unwell
        for pool in sorted(pools):
            if (total := self._totals[pool]) >= POOL_SUBJECTS_MIN:
                self._judge(pool, total - unwell.get(pool, 0), total)
            elif self._states.pop(self.key(pool), None):
                self.changed.add(pool)

    def _judge(self, pool: str, healthy: int, total: int) -> None:
        now, key = float(self._clock.steady), self.key(pool)
        was = self._states.get(key) or Braking()
        has_enough = healthy * self._share.denominator >= total * self._share.numerator
        since = min(was.enough_since, now) if has_enough else math.inf
        lifts = now >= since + self._rule.lifts_after_s
        has_fallen = was.healthy > 0 and was.enough_since < since
        state = Braking(healthy, total, since, has_fallen or (was.is_on and not lifts))
        if state != self._states.get(key):
            self._states[key] = state
            self.changed.add(pool)
        if state.is_on and has_enough and self.label:
            self._unsettled.add(pool)

    def barrier(self, pool: str) -> int:
        state = self._states.get(self.key(pool))
        if state is None:
            return OPEN if self.label else CLOSED_UNTIL_PRESSED
        if state.is_on:
            return CLOSED
        return OPEN if state.enough_since < math.inf else CLOSED_UNTIL_PRESSED

    def press(self, pool: str) -> None:
        """The brake has blocked a need, so it stays on until enough have been healthy for a while."""
        key = self.key(pool)
        self._states[key] = msgspec.structs.replace(self._states.get(key) or Braking(), is_on=True)

    def reason(self, pool: str) -> str:
        rule, state = self._rule, self._states.get(self.key(pool)) or Braking()
        where = f" in rack {pool}" if pool else ""
        return (
            f"{rule.condition} is clear on {state.healthy} of {state.total}{where},"
            f" and must have been on {rule.min_healthy * 100:g}% for {rule.lifts_after_s:g} s"
        )

    def doubts(self) -> dict[str, str]:
        """Gives a reason for each pool where the subjects that the brake may or may not count could put it
        on."""
        of: Target = "service" if self._subject == "instance" else self._subject
        select, doubted = self._rule.select, defaultdict[str, list[dict[str, str]]](list)
        for target in sorted(self._fleet.labels_in_doubt[of]):
            if deciding_labels(select, labels := self._fleet.labels_of(of, target)):
                doubted[labels.get(self.label, "")].append(labels)
        reasons = {}
        for pool, subjects in doubted.items():
            counted = sum(map(compiled(select).match, subjects))
            # The inventory summary does not say how many instances a service has.
            if self._subject == "instance" or self._could_come_on(pool, counted, len(subjects) - counted):
                reasons[pool] = doubt_reason(subjects[0], min(deciding_labels(select, subjects[0])))
        return reasons

    def _could_come_on(self, pool: str, leaving: int, joining: int) -> bool:
        """Says whether it would be on if so many healthy subjects left its count, and unwell ones joined."""
        if (state := self._states.get(self.key(pool))) is None:  # The pool is too small, as it stands.
            return bool(pool) and self._totals[pool] + joining >= POOL_SUBJECTS_MIN
        leaving = min(leaving, state.healthy)
        return state.healthy - leaving < self._share * (state.total - leaving + joining)
