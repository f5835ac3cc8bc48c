"""`brake` rules, which hold the agent back while too much of a pool looks unwell. The shards count health.

A brake's `select` chooses the subjects that it counts. It blocks its kinds on every target in the pool.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from fractions import Fraction

import msgspec

from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.rulebook.label_doubts import deciding_labels, doubt_reason
from galewatch.gate.state.clock import Clock
from galewatch.matchers import compiled
from galewatch.native.commons import CLOSED, CLOSED_UNTIL_PRESSED, OPEN
from galewatch.native.slot_sets import SlotSets
from galewatch.policy.pools import has_host_pools, pool_label, scope_of
from galewatch.policy.schema import Brake, Target
from galewatch.policy.source_labels import may_match

RACK_SUBJECTS_MIN = 5
"""A smaller rack is never braked, since one or two ordinary faults would be most of it."""


class Braking(msgspec.Struct, frozen=True, array_like=True):
    """One brake's state in one pool. A pool with too few subjects has none."""

    healthy: int = 0
    total: int = 0
    enough_since: float = math.inf
    """The steady time since which enough subjects have been healthy."""
    is_on: bool = False
    """Until it lifts. Subjects that have yet to report for the first time put it on only if a need arises."""


class PoolBrakes:
    """One `brake` rule, in each of its pools."""

    def __init__(
        self,
        name: str,
        rule: Brake,
        summary: InventorySummary,
        clock: Clock,
        states: dict[str, Braking],
    ) -> None:
        """`states` has those of all rules. A key is the rule's name, and then the pool's if that has one."""
        policy = summary.policy
        self._name, self._rule, self._clock, self._states = name, rule, clock, states
        self._fleet, self._share = summary.fleet, Fraction(str(rule.min_healthy))
        self._subject = policy.signals[policy.conditions[rule.condition].signal].of
        self._conditions = [policy.conditions[name] for name in policy.members(rule.condition)]
        self.label, self._counts_hosts = pool_label(rule), has_host_pools(policy, rule)
        self._subjects_min = RACK_SUBJECTS_MIN if rule.per == "rack" else 1
        self._selected, self._host_slots = SlotSets(), 0
        """The selected hosts by `_key`, if the shards leave the totals to the commons."""
        self._counts: Mapping[str, tuple[int, int]] = {}
        self._unwell: Mapping[str, int] = {}
        """These two are as they were last heard."""
        self._unsettled = {key[len(name) + 1 :] for key in states if rule_of_key(key) == name}
        """The pools to judge in any case: they have changed size, or their brakes are about to lift."""
        self.changed: set[str] = set()
        """The pools whose `barrier` may have changed, until the commons takes them."""
        self.follow(range(len(self._fleet.columns.sorts["host"].traits)))

    def _key(self, pool: str) -> str:
        return f"{self._name}\n{pool}" if pool else self._name

    def follow(self, host_slots: Iterable[int]) -> None:
        """Counts these hosts again, which have joined, left or been relabelled."""
        if not self._counts_hosts:
            return
        fleet, select, traits = (
            self._fleet,
            compiled(self._rule.select),
            self._fleet.columns.sorts["host"].traits,
        )
        self._selected.add_slots(len(traits) - self._host_slots)
        self._host_slots = len(traits)
        for slot in host_slots:
            key = self._key(fleet.label_at("host", slot, self.label)) if traits[slot] else ""
            if (
                key
                and self._rule.select
                and not select.match(fleet.labels_of("host", fleet.name_at("host", slot)))
            ):
                key = ""
            if key != (former := self._selected.set_of(slot)):
                self._selected.put(slot, key)
                self._unsettled.update(changed[len(self._name) + 1 :] for changed in (key, former) if changed)

    def hear(self, counts: Mapping[str, tuple[int, int]], unwell: Mapping[str, int]) -> None:
        """Takes a round's `News.health` and `News.unwell`. It looks only at the pools that may change."""
        pools, self._unsettled = self._unsettled, set()
        if (counts, unwell) != (self._counts, self._unwell):
            pools.update(pool for pool, _ in counts.items() ^ self._counts.items())
            pools.update(pool for pool, _ in unwell.items() ^ self._unwell.items())
            self._counts, self._unwell = counts, unwell
        for pool in sorted(pools):
            healthy, total = self._count(pool)
            if total >= self._subjects_min:
                self._judge(pool, healthy, total)
            elif self._key(pool) in self._states:
                del self._states[self._key(pool)]
                self.changed.add(pool)

    def _count(self, pool: str) -> tuple[int, int]:
        """Returns how many of the pool's subjects are healthy, and how many it has."""
        if not self._counts_hosts:
            return self._counts.get(pool, (0, 0))
        total = self._selected.size_of(self._key(pool))
        return total - self._unwell.get(pool, 0), total

    def _judge(self, pool: str, healthy: int, total: int) -> None:
        now, key = float(self._clock.steady), self._key(pool)
        was = self._states.get(key) or Braking()
        has_enough = healthy * self._share.denominator >= total * self._share.numerator
        since = min(was.enough_since, now) if has_enough else math.inf
        lifts = now >= since + self._rule.lifts_after_s
        has_fallen = was.healthy > 0 and was.enough_since < since
        state = Braking(healthy, total, since, has_fallen or (was.is_on and not lifts))
        if state != self._states.get(key):
            self._states[key] = state
            self.changed.add(pool)
        if state.is_on and has_enough:
            self._unsettled.add(pool)

    def barrier(self, pool: str) -> int:
        state = self._states.get(self._key(pool))
        if state is None:  # Nothing is known of a pool with no subjects, so that blocks.
            return OPEN if self._rule.per == "rack" else CLOSED
        if state.is_on:
            return CLOSED
        return OPEN if state.enough_since < math.inf else CLOSED_UNTIL_PRESSED

    def press(self, pool: str) -> None:
        """The brake has blocked a need, so it stays on until enough have been healthy for a while."""
        key = self._key(pool)
        self._states[key] = msgspec.structs.replace(self._states[key], is_on=True)

    def reason(self, pool: str) -> str:
        rule, state = self._rule, self._states.get(self._key(pool)) or Braking()
        where = f" in {scope_of(rule, pool)}" if pool or rule.per not in ("fleet", "site") else ""
        return (
            f"{rule.condition} is clear on {state.healthy} of {state.total}{where},"
            f" and must have been on {rule.min_healthy * 100:g}% for {rule.lifts_after_s:g} s"
        )

    def doubts(self) -> dict[str, str]:
        """Gives a reason for each pool where subjects that the brake may be miscounting could put it on."""
        of: Target = "service" if self._subject == "instance" else self._subject
        select, doubted = self._rule.select, defaultdict[str, list[dict[str, str]]](list)
        for target in sorted(self._fleet.labels_in_doubt[of]):
            if self._deciding_labels(labels := self._fleet.labels_of(of, target)):
                doubted[labels.get(self.label, "")].append(labels)
        reasons = {}
        for pool, subjects in doubted.items():
            counted = sum(map(compiled(select).match, subjects))
            unwell = sum(not compiled(select).match(one) or bool(self._overriding(one)) for one in subjects)
            # The inventory summary does not say how many instances a service has.
            if self._subject == "instance" or self._could_come_on(pool, counted, unwell):
                reasons[pool] = doubt_reason(subjects[0], min(self._deciding_labels(subjects[0])))
        return reasons

    def _deciding_labels(self, labels: dict[str, str]) -> set[str]:
        """Returns the labels in doubt that decide whether a subject counts, or whether it is healthy."""
        if not may_match(compiled(self._rule.select), labels):
            return set()
        return deciding_labels(self._rule.select, labels) | self._overriding(labels)

    def _overriding(self, labels: dict[str, str]) -> set[str]:
        """Returns the labels in doubt whose other values could make a subject unwell that counts as well."""
        return {
            label
            for condition in self._conditions
            if condition.overrides and condition.may_clear_wrongly(labels)
            for override in condition.overrides
            for label in deciding_labels(override.select, labels)
        }

    def _could_come_on(self, pool: str, leaving: int, joining: int) -> bool:
        """Says whether it would be on if so many healthy subjects left its count, and unwell ones joined."""
        if (state := self._states.get(self._key(pool))) is None:  # The pool is too small, as it stands.
            return self._rule.per == "rack" and self._count(pool)[1] + joining >= RACK_SUBJECTS_MIN
        leaving = min(leaving, state.healthy)
        return state.healthy - leaving < self._share * (state.total - leaving + joining)


def rule_of_key(key: str) -> str:
    return key.partition("\n")[0]
