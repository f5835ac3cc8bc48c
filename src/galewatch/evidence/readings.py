"""What the folded samples and deploy notices say, for whoever only reads them."""

import math
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from galewatch.evidence.answers import Answers
from galewatch.evidence.conditions import silence, unions
from galewatch.evidence.conditions.conditions import (
    CLEAR,
    UNKNOWN,
    ConditionReading,
    reading_of,
    readings_of_each,
)
from galewatch.evidence.conditions.labels import Kept
from galewatch.evidence.conditions.tables import Tables
from galewatch.evidence.deploys.releases import DeployNotice
from galewatch.evidence.deploys.storage.histories import Histories
from galewatch.evidence.rations import Rations
from galewatch.evidence.rosters import Rosters
from galewatch.evidence.stored.numbers import SAME, FleetNumbers
from galewatch.native.library import Floats, Integers
from galewatch.policy.catalog import STRAY
from galewatch.policy.sites.names import entry_at

FEW_SERIES = 4
"""For so many a loop is quicker than calls into NumPy."""


class Readings:
    def __init__(self, tables: Tables, rations: Rations, numbers: FleetNumbers) -> None:
        self.world, self.tables, self.numbers = tables.world, tables, numbers
        self.histories = Histories(tables, numbers, rations)
        self.time = 0.0
        """The log time at which series are read, unless another is given."""
        self.changed = np.zeros(0, np.int64)
        """`changed_at`, by series."""
        self.labels: dict[int, Kept] = {}
        """By series. A variant's are kept until a change makes them needless."""
        self.answers: Answers = {}
        self.rosters = Rosters()

    # Conditions

    def members(self, series: int, condition: str) -> list[tuple[int, str]]:
        """Each member of a condition with `any`, after its own series of the same subject. Any other
        condition is its only member."""
        conditions, slot = self.world.policy.conditions, self.tables.slots.item(series)
        found = [
            (self.world.series[conditions[one].signal].item(slot), one) for one in conditions[condition].any
        ]
        return found or [(series, condition)]

    def _as_member(self, series: int, condition: str, it: ConditionReading) -> ConditionReading:
        """`any` leaves out a member that has never reported, as RAID does on a host that has none. While the
        member's query fails, nobody knows whether it has anything to report."""
        if not (self.answers and it.heard == -math.inf and it.state is CLEAR):
            return it
        world, signal = self.world, self.world.policy.conditions[condition].signal
        site = world.topology.sites.name_at(world.policy.signals[signal].of, self.tables.slots.item(series))
        if (answered := self.answers.get(entry_at(signal, site))) and answered.failing_since:
            return replace(it, state=UNKNOWN, since=answered.failing_since, began=answered.failing_since)
        return it

    def reading(self, series: int, condition: str, time: float | None = None) -> ConditionReading:
        """All of a series' pods that count, taken together."""
        if condition in self.tables.unions:
            members = self.members(series, condition)
            return unions.together(
                [self._as_member(its, name, self.reading(its, name, time)) for its, name in members]
            )
        table, slot = self.tables.by_condition[condition], self.tables.slots.item(series)
        return reading_of(table.read(slot, self.time if time is None else time))

    def pods(self, series: int, condition: str, time: float | None = None) -> list[ConditionReading]:
        """One or more. Those whose `counts` is true are the series' instances, and at least one is."""
        return self.pods_of_each((series,), condition, time)[0]

    def pods_of_each(
        self, series: Sequence[int], condition: str, time: float | None = None
    ) -> list[list[ConditionReading]]:
        tables = self.tables
        if condition in tables.unions:
            return [
                unions.pods_together(
                    [
                        [self._as_member(its, name, pod) for pod in self.pods(its, name, time)]
                        for its, name in self.members(one, condition)
                    ]
                )
                for one in series
            ]
        table, slots = tables.by_condition[condition], list(map(tables.slots.item, series))
        return readings_of_each(table.read_pods(slots, self.time if time is None else time))

    def are_clear(self, series: Sequence[int], condition: str) -> bool:
        """Whether every pod that counts is clear, and no other was firing when it was last heard."""
        table = self.tables.by_condition.get(condition)
        if table and any(map(table.firing.item, map(self.tables.slots.item, series))):
            return False
        each = self.pods_of_each(series, condition)
        return not [pod for pods in each for pod in pods if pod.state is not CLEAR and pod.counts]

    def run_dated(self, series: int, condition: str) -> float:
        """`ConditionReading.dated`, as it stood when the series last reported."""
        newest = self.newest(series)
        return self.reading(series, condition, 0.0 if math.isnan(newest) else newest).dated

    def run_dates(self, series: Integers, pods: Integers, condition: str) -> Floats:
        """`ConditionReading.dated` of many pods at once."""
        if condition in self.tables.unions:
            dates = ({it.pod: it.dated for it in self.pods(one, condition)} for one in series.tolist())
            return np.array([its.get(pod, -math.inf) for its, pod in zip(dates, pods.tolist(), strict=True)])
        pods = np.ascontiguousarray(pods, np.int64)
        return self.tables.by_condition[condition].dates(self.tables.slots_of(series), pods, self.time)

    def _any_reading(self, series: int, time: float, condition: str) -> ConditionReading:
        if condition in self.tables.unions:
            return self.reading(series, condition, time)
        table = self.tables.any_of(self.world.signal_of(series) or "")
        return reading_of(table.read(self.tables.slots.item(series), time))

    def newest(self, series: int, condition: str = "") -> float:
        """The greatest `ts` that came with a value, or NaN if the series has never reported. With a
        condition, it is of the series of all its `members`."""
        heard = self._any_reading(series, self.time, condition).heard
        return heard if heard > -math.inf else math.nan

    def firing(self, series: Iterable[int]) -> list[int]:
        """Those with a variant that was firing when it was last heard. All must be of one signal."""
        if isinstance(series, list) and len(series) <= FEW_SERIES:
            return list(filter(self.fires, series))
        chosen = np.fromiter(series, np.int64)
        slots, fires = self.tables.slots_of(chosen), np.zeros(len(chosen), np.bool_)
        for table in self.tables.of_series(chosen.item(0)).values() if len(chosen) else ():
            fires |= table.firing[slots] > 0
        found: list[int] = chosen[fires].tolist()
        return found

    def fires(self, series: int) -> bool:
        """As `firing`, for one."""
        slot = self.tables.slots.item(series)
        for table in self.tables.of_series(series).values():  # noqa: SIM110 A generator takes twice as long.
            if table.firing.item(slot):
                return True
        return False

    def notable(self) -> list[int]:
        """The series on which some condition is firing, unknown other than by silence, or turning."""
        found = set[int]()
        for signal, _, table in self.tables:
            found.update(self.world.series[signal][table.unwell()].tolist())
        return sorted(found)

    # Silence

    def next_silence(self, series: int, time: float) -> float:
        """When it may next read otherwise with no event."""
        slot = self.tables.slots.item(series)
        return min(table.next_change(slot, time) for table in self.tables.of_series(series).values())

    def silent_hosts(self, time: float) -> set[str]:
        return set(self.world.named("host", np.flatnonzero(silence.hosts_heard(self.tables, time)[1])))

    def silence(self, time: float) -> dict[str, tuple[int, int]]:
        return silence.silent_series(self.tables, time)

    def lost_firing(self, time: float) -> list[int]:
        """The series with a variant that fell silent while it was firing, and has no successor.
        A site's count even if they were clear."""
        of_sites = self.rosters.lost(time, self.world.policy.unknown_after_s)
        return sorted({*silence.lost_firing(self.tables, time), *of_sites})

    def crowded(self, time: float) -> list[int]:
        """The series whose bad samples can make no run: a label keeps changing, or there is no room."""
        return silence.crowded(self.tables, time)

    # Deploys and changes

    def notices(self, service: str) -> tuple[DeployNotice, ...]:
        """In order of `ts`, and never empty: a service starts with the version that it joined with."""
        return self.histories.of(service)

    def changed_at(self, series: int) -> int:
        """The position at which a reading, a fact's value or a service's notices last changed."""
        return self.changed.item(series)

    def last_changed_at(self, series: list[int]) -> int:
        """The latest `changed_at` among them, or 0."""
        if len(series) <= FEW_SERIES:
            return max(map(self.changed.item, series), default=0)
        return int(self.changed.take(series).max())

    # The fleet's numbers

    def own_series(self, fleet_series: Iterable[int]) -> list[int]:
        """Of those that this fold has, in the same order."""
        own = self.numbers.own_numbers(np.fromiter(fleet_series, np.int64))
        return [one for one in own.tolist() if one != STRAY]

    def fleet_instances(self, own_slots: list[int]) -> list[int]:
        if self.numbers is SAME or not own_slots:
            return own_slots
        if len(own_slots) <= FEW_SERIES:
            return [self.numbers.fleet_slot("instance", slot) for slot in own_slots]
        slots: list[int] = self.numbers.fleet_slots("instance", np.array(own_slots, np.int64)).tolist()
        return slots
