"""How many of a target's instances bear out one premise, by version. The gate and the replicas share it.

An instance is a listed one, an entry of a service's `hosts`, or a pod that telemetry names in an entry's
place. For a rollback each runs a version: its listed one, or else the service's. But a named pod that is
firing stays with the version that the service had when it began to fire.

A narrow target is counted whenever it is asked about. A wide one is counted once, and after that only the
series that have changed are read again.

Invariant: a census that was kept says the same as a new one would. So none is ever stored.
"""

import math
from bisect import bisect_left, insort
from collections.abc import Iterable, Mapping, Sequence

import msgspec
import numpy as np

from galewatch.evidence.conditions import conditions
from galewatch.evidence.conditions.conditions import FIRING, ConditionReading, State
from galewatch.evidence.deploys.releases import (
    UNKNOWN,
    DeployNotice,
    bounded,
    changes,
    enough_for_rollback,
    version_at,
    without_echoes,
)
from galewatch.evidence.readings import Readings
from galewatch.policy.schema import Premise, Target, share_of
from galewatch.policy.topology import TARGETS, Count, Topology, Touched
from galewatch.policy.world import Need, World

NARROW_SERIES_MAX = 16


class InstanceState(msgspec.Struct, frozen=True, order=True, gc=False):
    """What one instance says of a condition. Instances sort by how long they have said it."""

    since: int
    began: int
    series: int
    pod: int
    state: State
    version: str | None
    """None for whichever the service is on."""
    fired_ts: float
    dated: float
    """As it was when the series was read. Samples that change no state advance it, unannounced."""
    keeps_version: bool
    """It is a named pod with no listed version."""
    is_dark: bool
    """It is unknown, and not merely because of a stale marker or missed scrapes within the silence limit."""
    alerted_ts: float
    """When its alert began, if that alone makes it fire. Otherwise infinity."""
    own_ts: float
    """`fired_ts`, or when it came, if it took the place of one that was firing."""
    was_heard: bool
    """When the series was read."""


class Census:
    def __init__(
        self,
        need: Need,
        premise: Premise,
        observations: Readings,
        readings: dict[int, list[ConditionReading]] | None = None,
    ) -> None:
        """With `readings`, by series, it counts those in place of the target's own, and cannot be kept."""
        world = observations.world
        action = world.policy.actions[need.kind]
        self.premise, self._observations, self._of, self._target = (
            premise,
            observations,
            action.target,
            need.target,
        )
        self._signal = world.policy.conditions[premise.condition].signal
        self.table_name = observations.tables.read_by(action, premise.condition)
        """The name under which its condition is read."""
        self._is_of_rollback = action.reverts_deploy_within_s is not None
        self.notices: Sequence[DeployNotice] = (
            observations.notices(need.target) if self._is_of_rollback else ()
        )
        self.version = self.notices[-1].version if self.notices else ""
        """The one that a rollback would be from. Other actions tell no versions apart."""
        self._are_listed = self._is_of_rollback and self._lists_instances()
        self.instances: dict[int, list[InstanceState]] = {}
        """By series."""
        self.total = self.agreeing = self.unknown = self.dark = 0
        """Of all versions. `agreeing` are in the premise's state."""
        self._totals: dict[str | None, int] = {None: 0}
        self._agreeing: dict[str | None, list[InstanceState]] = {None: []}
        """Like `_totals` by version, and each in order."""
        self._keeping_versions: set[int] = set()
        self._unheard: list[int] | None = None
        self._is_fresh = True
        """Whether it was counted just now, so that its instances' `dated` is up to date."""
        self._turning: list[tuple[int, ConditionReading]] = []
        if readings is None:
            self._read(world.series_about(self._signal, action.target, need.target))
        else:
            self._add(readings.items())

    def _lists_instances(self) -> bool:
        world = self._observations.world
        is_of_instances = world.policy.signals[self._signal].of == "instance"
        return is_of_instances and world.topology.lists_instances(world.targets["service"][self._target])

    @property
    def on_version(self) -> int:
        return self._totals[None] + self._totals.get(self.version, 0)

    @property
    def witnesses(self) -> list[InstanceState]:
        """Those on the version that are in the premise's state, the longest-standing first."""
        following, own = self._agreeing[None], self._agreeing.get(self.version)
        return sorted(following + own) if following and own else own or following

    @property
    def enough(self) -> int:
        """How many witnesses make the premise true."""
        share = self.premise.on_more_than
        if self.notices:
            return enough_for_rollback(share, self.on_version, self.total)
        return share_of(share, self.total) + 1

    def turning(self, among: Sequence[int] | None = None) -> list[tuple[int, ConditionReading]]:
        """The instances on the version that have a run in progress towards the premise's state, each with
        its series. The fold announces no run, so a census that was kept reads them again."""
        if self._is_fresh and among is None:
            return self._turning
        return [
            (series, it)
            for series in (self.instances if among is None else among)
            for it in self._observations.pods(series, self.table_name)
            if it.counts and it.toward == self.premise.state
            if not self.notices or self._version_of(series, it)[0] in (None, self.version)
        ]

    def count_seen_well(self) -> int:
        """Counts the instances on the version that are known not to bear the premise out, and whose newest
        sample does not lead that way. The fold announces no such sample, so it reads them again."""
        series = list(self.instances)
        return sum(
            reading.counts
            and reading.state not in (self.premise.state, conditions.UNKNOWN)
            and reading.toward != self.premise.state
            and max(reading.heard, reading.resolved_ts) > -math.inf
            and self._version_of(number, reading)[0] in (None, self.version)
            for number, pods in zip(
                series, self._observations.pods_of_each(series, self.table_name), strict=True
            )
            for reading in pods
        )

    def dates(self, instances: Sequence[InstanceState]) -> list[float]:
        """When the newest whole run of each began, in order."""
        if self._is_fresh:
            return sorted([one.dated for one in instances])
        series, pods = np.array([one.series for one in instances]), np.array([one.pod for one in instances])
        dates: list[float] = np.sort(self._observations.run_dates(series, pods, self.table_name)).tolist()
        return dates

    def was_heard(self, series: int) -> bool:
        if (its := self.instances.get(series)) and its[0].was_heard:
            return True
        return not math.isnan(self._observations.newest(series, self.table_name))

    def all_were_heard(self) -> bool:
        """A first healthy sample is not announced, so it asks again of a series that was unheard."""
        unheard = self._unheard = list(self.instances) if self._unheard is None else self._unheard
        while unheard and (unheard[-1] not in self.instances or self.was_heard(unheard[-1])):
            unheard.pop()
        return not unheard

    def update(self, changed: set[int]) -> None:
        """The series may have joined or left, or be about something else."""
        self._is_fresh, world = False, self._observations.world
        if self._is_of_rollback:
            before, self.notices = self.notices, self._observations.notices(self._target)
            self.version, self._are_listed = self.notices[-1].version, self._lists_instances()
            if (before[-1].version == UNKNOWN) != (self.version == UNKNOWN):
                changed = changed | self.instances.keys()
            elif self._keeping_versions and _versions(before) != _versions(self.notices):
                changed = changed | self._keeping_versions
        if world.policy.conditions[self.premise.condition].any:  # It has its first member's series.
            signals = {
                world.policy.conditions[one].signal for one in world.policy.members(self.premise.condition)
            }
            slots = [world.subject_of(one) for one in changed if world.signal_of(one) in signals]
            changed = set(world.series[self._signal].take(slots).tolist())
        staying = []
        for series in changed:
            self._keeping_versions.discard(series)
            for instance in self.instances.pop(series, ()):
                self._remove(instance)
            is_of_signal = world.present[series] and world.signal_of(series) == self._signal
            if is_of_signal and world.subject_name(series, self._of) == self._target:
                staying.append(series)
                if self._unheard is not None and not self.was_heard(series):
                    self._unheard.append(series)
        if staying:
            self._read(staying)

    def _read(self, series: list[int]) -> None:
        self._add(zip(series, self._observations.pods_of_each(series, self.table_name), strict=True))

    def _add(self, readings: Iterable[tuple[int, list[ConditionReading]]]) -> None:
        wanted, totals = self.premise.state, self._totals
        for series, pods in readings:
            instances = self.instances[series] = []
            for it in pods or self._observations.pods(series, self.table_name):
                if not it.counts:
                    continue
                if self._are_listed or (it.pod and self.notices):  # Any other runs the service's version.
                    version, keeps = self._version_of(series, it)
                else:
                    version, keeps = None, False
                instance = InstanceState(
                    it.since,
                    it.began,
                    series,
                    it.pod,
                    state := it.state,
                    version,
                    it.fired_ts,
                    it.dated,
                    keeps,
                    state is conditions.UNKNOWN and not it.may_resume,
                    it.alerted_ts if state is FIRING else math.inf,
                    it.fired_ts if it.fired_ts > it.born else it.born,
                    it.heard > -math.inf,
                )
                instances.append(instance)
                self.total += 1
                totals[version] = totals.get(version, 0) + 1
                if state is conditions.UNKNOWN:
                    self.unknown += 1
                    self.dark += instance.is_dark
                if state == wanted:
                    self.agreeing += 1
                    insort(self._agreeing.setdefault(version, []), instance)
                if it.toward == wanted and self._is_fresh and version in (None, self.version):
                    self._turning.append((series, it))
                if keeps:
                    self._keeping_versions.add(series)

    def _remove(self, instance: InstanceState) -> None:
        version = instance.version
        self.total -= 1
        self.unknown -= instance.state is conditions.UNKNOWN
        self.dark -= instance.is_dark
        self._totals[version] -= 1
        if instance.state == self.premise.state:
            self.agreeing -= 1
            del self._agreeing[version][bisect_left(self._agreeing[version], instance)]
        if version is not None and not self._totals[version]:
            del self._totals[version]
            self._agreeing.pop(version, None)

    def _version_of(self, series: int, reading: ConditionReading) -> tuple[str | None, bool]:
        if self.version == UNKNOWN:  # Any instance may run it, and their failure should page.
            return None, False
        is_named = False
        if self._are_listed:
            world = self._observations.world
            listed, is_named = _listing(world.instance_of(series), world)
            if listed is not None:
                return listed, False
        if reading.state is FIRING and (is_named or reading.pod):
            version = version_at(self.notices, max(reading.fired_ts, reading.born))
            # A version that only the inventory names may have begun in the hole. It is never rolled back.
            return None if version == UNKNOWN and self.notices[-1].sent_ts is None else version, True
        return None, False


def listing(series: int, world: World) -> tuple[str | None, bool]:
    """The version that the inventory gives the instance of a series, and whether it lists that by name."""
    if world.policy.signals[world.signal_of(series) or ""].of != "instance":
        return None, False
    return _listing(world.instance_of(series), world)


def _listing(slot: int, world: World) -> tuple[str | None, bool]:
    version = world.topology.instance_version(slot)
    return version and bounded(version), world.topology.is_listed(slot)


class Censuses:
    """Keeps those of wide targets. The fold tells it of every change."""

    def __init__(self, observations: Readings) -> None:
        self._observations = observations
        self._kept: dict[Need, list[Census]] = {}
        self._changed: dict[Need, set[int]] = {}
        self._kept_on: dict[Target, dict[int, list[Need]]] = {of: {} for of in TARGETS}
        """The same needs, by the sort and the slot of their targets."""
        self._is_heeded = bytearray()
        """By series: whether a kept one may read it."""

    def of(self, need: Need) -> list[Census]:
        """One for each premise. The inventory must have the need's target."""
        if (kept := self._kept.get(need)) is not None:
            changed = self._changed.pop(need, set())
            for census in kept:
                census.update(changed)
            return kept
        world, new, is_wide = self._observations.world, [], False
        for premise in world.policy.actions[need.kind].when:
            new.append(census := Census(need, premise, self._observations))
            is_wide = is_wide or len(census.instances) > NARROW_SERIES_MAX
        if is_wide:
            self._kept[need] = new
            of = world.policy.actions[need.kind].target
            self._kept_on[of].setdefault(world.targets[of][need.target], []).append(need)
            for signal in world.signals_of(need.kind):
                self._heed(world.series_about(signal, of, need.target))
        return new

    def _heed(self, series: list[int]) -> None:
        self._is_heeded += bytes(max(0, self._observations.world.catalog.size - len(self._is_heeded)))
        for one in series:
            self._is_heeded[one] = True

    def moved(self, series: int) -> None:
        if series < len(self._is_heeded) and self._is_heeded[series]:
            for need in self._observations.world.needs_reading(series):
                if need in self._kept:
                    self._changed.setdefault(need, set()).add(series)

    def follow(self, touched: Touched) -> None:
        if not self._kept:
            return
        for of, kept in self._kept_on.items():
            for slot in touched.left[of]:
                for need in kept.pop(slot, ()):
                    del self._kept[need]
                    self._changed.pop(need, None)
        self.follow_instances([*touched.left["instance"], *touched.joined["instance"], *touched.reversioned])

    def follow_instances(self, slots: list[int]) -> None:
        """Takes instances that have come or gone, or have another version."""
        world, services, hosts = self._observations.world, self._kept_on["service"], self._kept_on["host"]
        catalog = world.catalog
        for slot in slots if self._kept else ():
            if catalog.instance_services[slot] not in services and not (
                hosts and catalog.instance_hosts[slot] in hosts
            ):
                continue
            for signal, declared in world.policy.signals.items():
                if declared.of == "instance":
                    self._heed([series := world.series[signal].item(slot)])
                    self.moved(series)


def _versions(notices: Sequence[DeployNotice]) -> tuple[list[tuple[str, float]], bool]:
    """All that decides which version a named pod keeps."""
    deploys = *notices[:1], *changes(without_echoes(notices))
    return [(notice.version, notice.ts) for notice in deploys], notices[-1].sent_ts is None


def presumed_census(topology: Topology, service: int) -> Mapping[str | None, Count]:
    """Its instances by version. If none was ever seen to serve, only their samples say whether they do."""
    counts = topology.census(service)
    if service not in topology.unconfirmed or any(count.ready for count in counts.values()):
        return counts
    return {version: Count(count.total, count.total) for version, count in counts.items()}
