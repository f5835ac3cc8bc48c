"""What each instance that a service has, or lately had, says of some period.

An instance that has left counts like one that is still there, so it makes no difference whether a notice
comes before its rollout or after.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import Moment
from galewatch.evidence.deploys.judging.look_back import look_back_s, metered_since, without_residual_errors
from galewatch.evidence.deploys.releases import positions_after_reset
from galewatch.evidence.deploys.storage.instance_periods import (
    WHOLE_SERVICE,
    all_traces,
    first_heard,
    first_sample,
)
from galewatch.evidence.deploys.storage.ledger import InstancePeriod, VersionLedger
from galewatch.evidence.deploys.traces import (
    DROPPED,
    LATE_S,
    MOMENT_S,
    MOMENT_WAITED_S,
    USUAL_SCRAPE_S,
    SeriesHealth,
    Trace,
    TraceStanding,
    awaited_until,
    continued,
    most_bad_samples,
    word_of,
)
from galewatch.evidence.frames.variants import labels_of
from galewatch.evidence.readings import Readings
from galewatch.native.layouts import FIRING, FORGOTTEN
from galewatch.native.table_layout import Rule

LONG_AGO: Moment = -math.inf, 0
_AFTERWORD_S = 60.0
"""For so long after the next notice, a healthy sample can show that an instance's bad ones were a spike."""


class Testimony(NamedTuple):
    """What one instance, or one pod in its place, says of one condition."""

    health: SeriesHealth
    awaited_until: float
    keeps_version: bool
    is_dropped: bool = False


class ServiceInstances:
    """One service's instances and their traces, as things stand at one log time."""

    def __init__(self, observations: Readings, service: int, ledger: VersionLedger, time: float) -> None:
        world, pasts = observations.world, observations.histories.pasts
        self._observations, self._policy, self.ledger, self.time = observations, world.policy, ledger, time
        self.tables, self.are_listed = observations.tables.with_heirs, world.topology.lists_instances(service)
        self._after_resets = positions_after_reset(observations.notices(world.catalog.services[service]))
        slots = world.topology.instances_of("service", service).tolist()
        self._own_slots = dict(zip(observations.fleet_instances(slots), slots, strict=True))
        self._own_slots[WHOLE_SERVICE] = service
        instances = [
            replace(
                instance,
                since=ledger.joined.get(instance.slot, -math.inf),
                passed_at=ledger.passed.get(instance.slot, -math.inf),
                early=ledger.early.get(instance.slot, {}),
            )
            for instance in sorted(pasts.of_instances(slots), key=attrgetter("slot"))
        ]
        successors = {instance.slot: instance for instance in instances}
        for gone in reversed(ledger.departed):
            successors[gone.slot] = _with_late_samples(pasts.opened(gone), successors.get(gone.slot))
            instances.append(successors[gone.slot])
        self._first_since = {slot: instance.since for slot, instance in successors.items()}
        self._misfiled_from = _misfiled_from(instances)
        self.periods = list(map(self._with_early_samples, instances))
        """Those that are there come first, and then those that have left, the last to leave first."""
        self.whole_service = pasts.of_service(service)
        """It has the series that are about the service and not its instances."""
        self._first_heard = {
            (instance.slot, instance.left): first_heard([instance])
            for instance in (*self.periods, self.whole_service)
        }
        self._said: dict[tuple[int, float, str, Moment, Moment], list[Testimony]] = {}

    def _with_early_samples(self, instance: InstancePeriod) -> InstancePeriod:
        whole = {
            name: continued(early, instance.traces[name], self.tables[name].rule)
            for name, early in instance.early.items()
            if name in instance.traces
        }
        return replace(instance, traces=instance.traces | whole) if whole else instance

    # When each was heard

    @cached_property
    def reported(self) -> float:
        """As `VersionLedger.reported`."""
        return min(self.ledger.reported, first_heard([*self.periods, self.whole_service]))

    def first_heard(self, instance: InstancePeriod) -> float:
        return self._first_heard[instance.slot, instance.left]

    def had_spoken(self, instance: InstancePeriod, end: float) -> bool:
        """Tells whether it had sent a sample of its own by then. Samples from before it got its version or
        its name are those of an earlier period, which has its own place in the count.

        A host that has only just joined needs a sample that is judged. Its other signals show that it runs,
        but not on which version, so they do not let it take the place of the host that it replaced.
        """
        has_just_joined = not instance.is_named and instance.since + MOMENT_S > end
        heard = (
            first_sample(instance.traces.values(), math.inf)
            if has_just_joined
            else self.first_heard(instance)
        )
        return max(heard, self._own_from(instance)[0]) < end

    def _own_from(self, instance: InstancePeriod) -> Moment:
        if instance.version is None:
            return LONG_AGO
        start = (instance.since, 0) if instance.since > self._first_since[instance.slot] else LONG_AGO
        return max(start, (instance.passed_at, 0))

    def counted_span(self, instance: InstancePeriod, start: Moment, end: Moment) -> tuple[Moment, Moment]:
        """Returns the span in which its samples speak of the version that ran from `start` to `end`. An
        instance with a listed version ran that, whatever the notices say."""
        if instance.version is not None:
            was_listed_late = start[0] > -math.inf and instance.since + USUAL_SCRAPE_S > end[0]
            if was_listed_late and not self.first_heard(instance) < end[0]:
                end = end[0] + LATE_S, 0  # Its earlier samples found no series.
            start = self._own_from(instance)
        return start, min(end, (instance.left, 2**62))

    def awaits_first_sample(self, instance: InstancePeriod, start: float, end: float) -> float:
        """Returns until when a new instance of a service that reports is waited for. That is infinity if it
        was listed so late that its samples may have found no series."""
        if not (instance.is_ready and start + MOMENT_S < end and self.reported < start):
            return -math.inf
        if instance.since == -math.inf or self.first_heard(instance) < math.inf:
            return -math.inf
        if instance.since > max(start + MOMENT_S, end - USUAL_SCRAPE_S):
            return math.inf
        return instance.since + USUAL_SCRAPE_S + min(LATE_S, self._policy.unknown_after_s)

    def awaits_signs(self, instance: InstancePeriod, end: float) -> float:
        """Returns until when it is waited for, if only other signals can show that it ran. That is so where
        its errors come as alerts."""
        judged = (trace for traces in instance.traces.values() for trace in traces)
        if not instance.signs or any(trace.heard > -math.inf for trace in judged):
            return -math.inf
        newest, rule = (
            max(instance.signs, key=attrgetter("heard")),
            Rule(unknown_after_s=self._policy.unknown_after_s),
        )
        return awaited_until(SeriesHealth(TraceStanding.UNHEARD), newest, rule, end)

    # What each says

    def testimonies(
        self, instance: InstancePeriod, condition: str, start: Moment, end: Moment
    ) -> list[Testimony]:
        """Returns one, or one for each pod that telemetry named in the instance's place towards the end."""
        if (key := (instance.slot, instance.left, condition, start, end)) not in self._said:
            self._said[key] = list(self._testify(instance, condition, start, end))
        return self._said[key]

    def _testify(
        self, instance: InstancePeriod, condition: str, start: Moment, end: Moment
    ) -> Iterator[Testimony]:
        traces, rule = instance.traces[condition], self.tables[condition].rule
        by_pod: defaultdict[int, list[tuple[SeriesHealth, Trace]]] = defaultdict(list)
        for trace in traces:
            if (
                health := self._health(instance, trace, condition, start, end)
            ).standing > TraceStanding.UNHEARD:
                by_pod[trace.pod].append((health, trace))
        newest = max(traces, key=attrgetter("heard"), default=Trace(()))
        if not by_pod:
            unheard = SeriesHealth(TraceStanding.UNHEARD)
            yield Testimony(unheard, awaited_until(unheard, newest, rule, end[0]), keeps_version=False)
            return
        last = max(health.last for variants in by_pod.values() for health, _ in variants)
        healths = {pod: _worst(variants) for pod, variants in by_pod.items()}
        pods = [pod for pod, (health, trace) in healths.items() if not _had_gone(health, trace, rule, last)]
        pods = pods or [max(healths, key=lambda pod: healths[pod][0].last)]
        for pod in [pod for pod in pods if pod > 0] or [max(pods)]:
            health, trace = healths[pod]
            until = awaited_until(health, trace, rule, end[0]) if newest.heard < end[0] else -math.inf
            is_overdue = health.standing is TraceStanding.WELL and until > max(
                instance.left, end[0] + MOMENT_WAITED_S
            )
            if is_overdue and (instance.is_lost or self._misfiled_from < instance.left):
                until = math.inf  # Its last samples may be known only by names that left with it.
            keeps_version = instance.version is None and (instance.is_named or pod > 0)
            yield Testimony(health, until, keeps_version, pod == DROPPED)

    def _health(
        self, instance: InstancePeriod, trace: Trace, condition: str, start: Moment, end: Moment
    ) -> SeriesHealth:
        """Says how one trace stood, leaving out the errors that an earlier version caused."""
        rule, series = self.tables[condition].rule, instance.series[condition]
        retractions = [retraction for retraction in self.ledger.retractions if series in retraction.series]
        is_pod = instance.version is None and (instance.is_named or trace.pod > 0)
        keeps_state = is_pod or not rule.is_reset_by_deploy
        health = word_of(
            trace, rule, start, end, keeps_state, retractions, self._after_resets.get(start, range(0))
        )
        if not keeps_state and self._inherits_an_older_failure(health, instance, trace, condition, start):
            if trace.heard == -math.inf:
                return SeriesHealth(TraceStanding.UNHEARD)
            own = TraceStanding.WELL if health.calm_to > -math.inf else TraceStanding.UNCLEAR
            return SeriesHealth(own, health.last, health.calm_to, health.run)
        if health.standing is TraceStanding.FAILING and (back_s := look_back_s(self._policy, condition)):
            since, run = health.dated - back_s, (health.dated, health.last)
            if (slot := self._own_slots.get(instance.slot)) is not None:
                since = max(since, metered_since(self._observations, condition, slot, trace, run))
            return without_residual_errors(health, trace, since, start[0], is_pod)
        return health

    def _inherits_an_older_failure(
        self, health: SeriesHealth, instance: InstancePeriod, trace: Trace, condition: str, start: Moment
    ) -> bool:
        """Tells whether it fails only in the place of instances that fired before `start`, and that together
        with it have had too few bad samples since to make a run."""
        if health.standing is not TraceStanding.FAILING or trace.fired_ts >= min(start[0], trace.born):
            return False
        line, came = [trace], {instance.since}
        for other in self.periods:
            traces = other.traces.get(condition, ()) if other.left in came else ()
            if passed_on := [earlier for earlier in traces if earlier.fired_ts == trace.fired_ts]:
                line += passed_on
                came.add(other.since)
        is_whole = any(link.born <= link.fired_ts for link in line) and not any(
            link.is_alert for link in line
        )
        bad = sum(most_bad_samples(link.stretches, start) for link in line if link.heard > -math.inf)
        return is_whole and bad < self.tables[condition].rule.samples

    def afterword(
        self, health: SeriesHealth, instance: InstancePeriod, condition: str, start: Moment, end: Moment
    ) -> tuple[SeriesHealth, float]:
        """Judges again an instance with a listed version whose few samples before `end` were all bad. It was
        well if a healthy one followed on that version. Also returns the log time until which one may yet.

        The inventory may lag, so a sample is surely of that version only once it is `LATE_S` old, and the
        instance's id has not been listed again.
        """
        if not instance.id or self._listed_until[instance.id] > instance.left:
            return health, -math.inf
        last = min(instance.left, end[0] + _AFTERWORD_S)
        sure_to = min(last, self.time - LATE_S)
        stretches = (stretch for trace in instance.traces[condition] for stretch in trace.stretches)
        has_fired = any(
            stretch.state in (FIRING, FORGOTTEN) and stretch.first <= sure_to for stretch in stretches
        )
        if sure_to > end[0] and not has_fired:
            later = self.testimonies(instance, condition, start, (sure_to, 2**62))
            if all(testimony.health.standing is TraceStanding.WELL for testimony in later):
                return SeriesHealth(TraceStanding.WELL, health.last, health.last), -math.inf
        return health, last + LATE_S if last > end[0] else -math.inf

    @cached_property
    def _listed_until(self) -> dict[str, float]:
        """By an instance's id: when its newest period ended."""
        return {instance.id: instance.left for instance in sorted(self.periods, key=attrgetter("left"))}


def last_heard(instance: InstancePeriod) -> float:
    return max((trace.heard for trace in all_traces(instance)), default=-math.inf)


def _misfiled_from(instances: list[InstancePeriod]) -> float:
    """Returns the date of the earliest sample that was filed under an instance before it was listed.

    If that named only a host, it may be of the instance that was there before. Early samples name an id.
    """
    firsts = (
        (first_heard([instance]), instance.since)
        for instance in instances
        if instance.passed_at == -math.inf and not instance.early
    )
    return min((first for first, since in firsts if first < since), default=math.inf)


def _with_late_samples(instance: InstancePeriod, successor: InstancePeriod | None) -> InstancePeriod:
    """Once another instance has its name, its late samples are filed under that one."""
    if successor is None:
        return instance
    traces = dict(instance.traces)
    for name, own in instance.traces.items():
        heard, later = max((trace.heard for trace in own), default=-math.inf), successor.traces.get(name, ())
        stretches = (stretch for trace in later for stretch in trace.stretches)
        if any(heard < stretch.last and stretch.first < instance.left for stretch in stretches):
            traces[name] = list(later) if first_heard([successor]) <= heard else [*own, *later]
    return replace(instance, traces=traces)


def _worst(variants: list[tuple[SeriesHealth, Trace]]) -> tuple[SeriesHealth, Trace]:
    """One server of an HA pair may have seen only bad samples of a series that the other saw well."""
    well = {labels_of(trace.variant) for health, trace in variants if health.standing is TraceStanding.WELL}
    telling = (
        (health, trace)
        for health, trace in variants
        if health.standing is not TraceStanding.UNCLEAR
        or health.is_forgotten
        or labels_of(trace.variant) not in well
    )
    return max(telling, key=lambda variant: variant[0].rank)


def _had_gone(health: SeriesHealth, trace: Trace, rule: Rule, last: float) -> bool:
    """Tells whether a pod had missed three scrapes by the last sample of another in the same place."""
    interval_s = max(trace.interval_s, rule.scrape_s) or USUAL_SCRAPE_S
    return not trace.is_alert and health.last + 3 * interval_s < last
