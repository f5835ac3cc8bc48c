"""Limits on work and on memory, which keep a flood from holding up other decisions.

Each partition spends its own share of each limit, by log time. So a shard needs no word from another to tell
what it may do. A partition's share is its part of the fleet or, if that is more, its part of what all
partitions wanted at the last survey (`fleet.py`). So a crowded one soon gets what the others leave unused.
"""

import math
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec

from galewatch.policy.partitions import PARTITIONS

COMMON = -1
"""In place of a partition, for what every shard holds alike."""
SERVICES_PER_LIMIT = 40_000
"""The limits are for a fleet of up to so many services. They grow in proportion with a larger one."""


class Ration(NamedTuple):
    burst: int
    """So much may be done at once after a quiet spell. For a limit on memory, so much may be kept."""
    per_s: float = 0.0
    slack: float = 1.5
    """A partition's burst is so many times its share, since demand never falls quite evenly."""
    by: str = "services"
    """What measures a partition's part of the fleet."""


RATIONS = {
    # Rollbacks whose services are failing. Each is likely to take a verdict, a slot, votes and an action.
    "failing": Ration(1500, 250.0),
    # Rollbacks of which only the deploys have changed. Each is likely to take one reading.
    "deployed": Ration(2000, 1000.0),
    # Readings of failing rollbacks that only a repeat of the version calls for, as from a scraper.
    "repeats": Ration(500, 200.0),
    # The same, of services that may have been rolled back. Only there can a repeat be a deploy.
    "redeploys": Ration(500, 200.0),
    # Turns at judging a version that a deploy has replaced.
    "verdicts": Ration(1500, 200.0),
    # Services whose verdicts are taken in one round. It has room for the dealer's extra turns.
    "reviews": Ration(400),
    # Samples of instances that are not listed yet. One wide service may send them all, hence the slack.
    "keeping": Ration(40_000, 2000.0, 8, "instances"),
    "noting": Ration(10_000, 1000.0, 8, "instances"),
    "reading": Ration(50_000, 5000.0, 8, "instances"),
    # Those instances themselves, each counted once for each signal.
    "newcomers": Ration(20_000, slack=8, by="instances"),
    # Of one signal: subjects whose facts or notices wait for them to join, and those that have left.
    "awaited": Ration(20_000, slack=2),
    "absent": Ration(20_000, slack=2),
    # Of one table, in the whole fleet: the rows that are not the first of their series.
    "variants": Ration(1 << 20),
}
OF_LINES = "failing", "deployed", "repeats", "redeploys"
"""These are spent on working out needs' statuses, and the others on folding evidence."""


def scale_of(services: int) -> float:
    """Returns the factor by which a fleet of this size multiplies each limit."""
    return max(1.0, services / SERVICES_PER_LIMIT)


class Account(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What one partition has lately taken of one ration."""

    partition: int
    ration: str
    spent: float
    """As of `time`. It is paid off at the partition's rate."""
    time: float
    wanted: int
    """Since the last survey."""


class Rations:
    def __init__(self) -> None:
        self._accounts: dict[tuple[int, str], Account] = {}
        self.resize({})

    def save(self) -> list[Account]:
        return [self._accounts[key] for key in sorted(self._accounts)]

    def load(self, accounts: Iterable[Account]) -> None:
        self._accounts.update(((one.partition, one.ration), one) for one in accounts)

    # Shares

    def resize(self, counts: Mapping[str, Mapping[int, int]]) -> None:
        """Takes `FleetView.counts`."""
        self._counts, self._totals = counts, {name: sum(its.values()) for name, its in counts.items()}
        self._limits: dict[tuple[int, str], tuple[int, float]] = {}
        self.scale = scale_of(self._totals.get("services", 0))

    def wanted(self) -> dict[str, dict[int, int]]:
        """Since the last `settle`, by ration and partition."""
        found: dict[str, dict[int, int]] = {name: {} for name in RATIONS}
        for one in self.save():
            if one.wanted:
                found[one.ration][one.partition] = one.wanted
        return found

    def settle(self, time: float) -> None:
        """Pays the accounts off at their present rates. Call it before `resize` changes those."""
        debts = ((key, self._spent(*key, time)) for key in self._accounts)
        self._accounts = {key: Account(*key, spent, float(time), 0) for key, spent in debts if spent}

    def share(self, partition: int, name: str) -> float:
        """Returns the part of a ration that a partition may spend."""
        if partition == COMMON or not self._totals.get(by := RATIONS[name].by):
            return 1.0
        return max(1 / PARTITIONS, self._part(partition, by), self._part(partition, name))

    def _limit(self, partition: int, name: str) -> tuple[int, float]:
        """Its burst, and its rate."""
        if (limit := self._limits.get((partition, name))) is None:
            ration, share = RATIONS[name], self.share(partition, name)
            burst = math.ceil(ration.burst * self.scale * min(1.0, ration.slack * share))
            limit = self._limits[partition, name] = burst, ration.per_s * self.scale * share
        return limit

    def _part(self, partition: int, of: str) -> float:
        return self._counts[of].get(partition, 0) / total if (total := self._totals.get(of)) else 0.0

    # Spending

    def most(self, partition: int, name: str) -> int:
        return self._limit(partition, name)[0]

    def left(self, partition: int, name: str, time: float) -> int:
        return max(0, int(self.most(partition, name) - self._spent(partition, name, time)))

    def is_untouched(self, partition: int, name: str, time: float) -> bool:
        return not self._spent(partition, name, time)

    def take(self, partition: int, name: str, wanted: int, time: float) -> int:
        """How many of so many may be done now."""
        spent = self._spent(partition, name, time)
        granted = max(0, min(wanted, int(self.most(partition, name) - spent)))
        self._record(partition, name, spent + granted, time, wanted)
        return granted

    def book(self, partition: int, name: str, time: float, within_s: float) -> float:
        """How long one more must wait for its turn. Once all of `within_s` is booked, it begins again."""
        (burst, per_s), spent = self._limit(partition, name), self._spent(partition, name, time) + 1
        spent = burst if spent > burst + within_s * per_s else spent
        self._record(partition, name, spent, time, 1)
        return max(0.0, spent - burst) / per_s

    def _spent(self, partition: int, name: str, time: float) -> float:
        if (account := self._accounts.get((partition, name))) is None:
            return 0.0
        return max(0.0, account.spent - max(0.0, time - account.time) * self._limit(partition, name)[1])

    def _record(self, partition: int, name: str, spent: float, time: float, wanted: int) -> None:
        if old := self._accounts.get((partition, name)):
            time, wanted = max(time, old.time), wanted + old.wanted
        self._accounts[partition, name] = Account(partition, name, float(spent), float(time), wanted)
