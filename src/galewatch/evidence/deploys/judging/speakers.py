"""Picks the instances by which a replaced version is judged.

The *cohort* is those that ran it to its end. A pod with too few samples may yield to its predecessor.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import cached_property
from operator import attrgetter

from msgspec.structs import replace

from galewatch.evidence.deploys.judging.testimony import ServiceInstances, Testimony, last_heard
from galewatch.evidence.deploys.releases import DeployNotice
from galewatch.evidence.deploys.storage.instance_periods import all_traces
from galewatch.evidence.deploys.storage.ledger import KEPT_S, InstancePeriod
from galewatch.evidence.deploys.traces import LATE_S, MOMENT_S, USUAL_SCRAPE_S, TraceStanding
from galewatch.native.layouts import FORGOTTEN, MIXED

Instances = list[InstancePeriod]


class Speakers:
    """For the version that ran from the notice `first` until `notice`."""

    def __init__(self, instances: ServiceInstances, first: DeployNotice, notice: DeployNotice) -> None:
        self._instances, self._periods, self._first, self._notice = (
            instances,
            instances.periods,
            first,
            notice,
        )
        self._start, self._end = (first.ts, first.position), (notice.ts, notice.position)

    def on(self, conditions: list[str]) -> Instances:
        """Returns each with the traces of only those conditions on which it speaks."""
        cohort = _without_superseded(list(self._cohort()), self._first.version, self._notice.ts)
        if len(conditions) < 2:
            return self._with_predecessors(cohort, self._periods)
        found: dict[tuple[int, float, float], InstancePeriod] = {}
        for name in conditions:
            narrowed = {id(instance): _on_condition(instance, name) for instance in self._periods}
            own_cohort = [narrowed[id(instance)] for instance in cohort]
            for instance in self._with_predecessors(own_cohort, list(narrowed.values())):
                other = found.get(key := (instance.slot, instance.since, instance.left), instance)
                is_ready = other.is_ready or instance.is_ready
                found[key] = replace(instance, traces=other.traces | instance.traces, is_ready=is_ready)
        return list(found.values())

    def newcomers(self, window_s: float) -> Instances:
        """Returns the entries of `hosts` that came with this deploy, and not with the next."""
        first, notice = self._first, self._notice
        if self._instances.are_listed or first.sent_ts is None:
            return []
        shown = (
            change
            for change in self._instances.ledger.shown
            if change.version == notice.version != first.version
        )
        end = min(notice.ts, next((change.time for change in shown if change.time > first.ts), math.inf))
        return [
            instance
            for instance in self._periods
            if first.ts <= instance.since <= first.ts + window_s
            and instance.since + MOMENT_S < end <= instance.left
        ]

    def _testimonies(self, instance: InstancePeriod) -> Iterator[Testimony]:
        span = self._instances.counted_span(instance, self._start, self._end)
        for name in instance.traces:
            yield from self._instances.testimonies(instance, name, *span)

    def _standings(self, instances: Iterable[InstancePeriod]) -> set[TraceStanding | None]:
        """None stands for a testimony that later samples may change."""
        return {
            None if testimony.awaited_until > self._instances.time else testimony.health.standing
            for instance in instances
            for testimony in self._testimonies(instance)
        }

    # The cohort

    def _cohort(self) -> Iterator[InstancePeriod]:
        """Yields those that ran any other version than the notice's at its date.

        The inventory need not have listed just these at that time. So where they are too few, the number is
        made up by those that the rollout had already replaced, and then by those that were listed late.
        """
        first, periods, end = self._first, self._periods, self._notice.ts
        by_version: defaultdict[str | None, Instances] = defaultdict(list)
        for instance in periods:
            by_version[instance.version].append(instance)
        size = sum(instance.since < end <= instance.left for instance in periods)
        last_size = size or next((instance.among for instance in periods if instance.left < end), 0)
        successors = by_version.pop(self._notice.version, ())
        began = min([end, *(instance.since for instance in successors if instance.since > first.ts)])
        # Until it listed the last of those that had begun to report by then, the inventory was behind.
        begun = (
            instance for instance in periods if instance.early and self._instances.first_heard(instance) < end
        )
        caught_up = max((instance.since for instance in begun), default=-math.inf)
        for version, instances in by_version.items():
            there, replaced, new, older = self._sorted_out(instances, version, caught_up)
            lately = min(began, replaced[0].left if replaced and not there else began) - LATE_S
            replaced = [instance for instance in replaced if instance.left >= lately]
            replaced.sort(key=lambda instance: last_heard(instance) == -math.inf)  # The silent go last.
            most = max((instance.among for instance in replaced), default=0)
            listed = len(there) + len(older) + sum(bool(version) or instance.since < end for instance in new)
            wanted = max(len(there), min(size, max(listed, most)) if there else max(min(size, listed), most))
            if version not in (None, first.version):  # The service may have shrunk since it ran that version.
                wanted = max(len(there), min(wanted, last_size))
            candidates = [*there, *replaced, *sorted(new, key=attrgetter("since")), *older]
            while twice := self._counted_twice(candidates[:wanted]):
                candidates = [instance for instance in candidates if id(instance) not in twice]
            yield from candidates[:wanted]

    def _sorted_out(
        self, instances: Instances, version: str | None, caught_up: float
    ) -> tuple[Instances, Instances, Instances, Instances]:
        """Returns those of one listed version that were there at the end, had been replaced by then, were
        only listed about then, and were listed then but seem to be of an earlier version."""
        first, end = self._first, self._notice.ts
        there, replaced, new, older = [], [], [], []
        for instance in instances:
            is_older = False
            if not version and instance.left < math.inf:
                heard = last_heard(instance)
                is_older = end <= instance.left <= caught_up if heard == -math.inf else heard < first.ts
            if instance.left < end and not (is_older and instance.since < first.ts):
                if instance.left > first.ts - LATE_S * (version == first.version):
                    replaced.append(instance)
            elif is_older:
                if instance.left >= end:
                    older.append(instance)
            elif self._instances.had_spoken(instance, end) or instance.since + USUAL_SCRAPE_S < end:
                there.append(instance)
            elif instance.since < end + LATE_S * (version in (None, first.version)):
                new.append(instance)
        return there, replaced, new, older

    def _counted_twice(self, instances: Instances) -> set[int]:
        """Returns the ids of those that left while failing, and whose successors are here and failing too.
        Such a pair held one place, so it cannot also fill that of an instance which was added."""
        if not (gone := [instance for instance in instances if instance.left < self._notice.ts]):
            return set()

        def fails(instance: InstancePeriod) -> bool:
            return any(said.health.standing is TraceStanding.FAILING for said in self._testimonies(instance))

        ends, twice = {instance.left for instance in gone}, set()
        heirs = Counter(heir.since for heir in instances if heir.left > heir.since in ends and fails(heir))
        for instance in gone:
            if heirs[instance.left] and fails(instance):
                heirs[instance.left] -= 1
                twice.add(id(instance))
        return twice

    # Instances that have yet to show anything

    def _with_predecessors(self, cohort: Instances, periods: Instances) -> Instances:
        """Lets the instances that were replaced speak for successors that have yet to show anything."""
        others, tried, new = [], [], []
        for instance in cohort:
            if instance.version not in (None, self._first.version):
                others.append(instance)
            elif self._is_untried(instance):
                new.append(instance)
            else:
                tried.append(instance)
        if not new or (agreed := self._standings(tried)) not in (
            set(),
            {TraceStanding.WELL},
            {TraceStanding.FAILING},
        ):
            return cohort
        came, chosen, versions = self._came(), set(map(id, cohort)), {instance.version for instance in new}
        lately = max(came, min(instance.since for instance in new) - LATE_S)
        replaced = [
            instance
            for instance in periods
            if id(instance) not in chosen
            and instance.version in versions
            and lately < instance.left < self._notice.ts
            and (instance.version or instance.since >= came or instance.left > came + KEPT_S)
            and self._instances.first_heard(instance) < math.inf
        ][: len(new)]
        if self._standings(replaced) == agreed if tried else not all(map(self._is_untried, replaced)):
            tried, new = tried + replaced, new[len(replaced) :]
        if self._standings(tried) == {TraceStanding.WELL}:
            new = [replace(instance, is_ready=False) for instance in new]  # So no first sample is waited for.
        return [*others, *tried, *new]

    def _came(self) -> float:
        """Returns since when instances with no listed version have been started on this version."""
        first, shown = self._first, reversed(self._instances.ledger.shown)
        time = next((change.time for change in shown if change.version == first.version), first.ts)
        return time if time > first.ts - LATE_S > -math.inf else first.ts

    def _is_untried(self, instance: InstancePeriod) -> bool:
        """Tells whether it joined under this version, and has had no whole run, bad or healthy."""
        start, end = self._first.ts, self._notice.ts
        traces = [
            (name, trace) for name, own in instance.traces.items() for trace in own if not trace.is_alert
        ]
        if instance.since <= start or (not traces and any(trace.stretches for trace in instance.signs)):
            return False
        for stretch in (stretch for trace in all_traces(instance) for stretch in trace.stretches):
            # Once the version's samples are merged with later ones, they may hide a whole run.
            if stretch.state == FORGOTTEN or (stretch.leads == MIXED and stretch.first < end <= stretch.last):
                return False
        until = min(
            self._instances.awaits_first_sample(instance, start, end),
            instance.since + USUAL_SCRAPE_S + LATE_S,
        )
        if until > self._instances.time and end - instance.since >= self._run_s:
            return False
        if (standings := self._standings([instance])) & {None, TraceStanding.FAILING}:
            return False
        return TraceStanding.WELL not in standings or all(
            0 < trace.calm_samples < self._instances.tables[name].rule.samples for name, trace in traces
        )

    @cached_property
    def _run_s(self) -> float:
        """The least time in which one of the service's instances has been seen to send a run's samples."""
        runs = (
            (self._instances.tables[name].rule.samples - 1) * trace.interval_s
            for instance in self._periods
            for name, traces in instance.traces.items()
            for trace in traces
            if trace.interval_s
        )
        return min(runs, default=0.0)


def _without_superseded(cohort: Instances, version: str, end: float) -> Instances:
    """A service may change between listing versions and listing none, as when pods take the place of its
    `hosts`. Those that never reported, and had left when the others came, are not further instances."""

    def last_came(listed: str | None) -> float:
        came = (instance.since for instance in cohort if instance.version == listed and instance.since < end)
        return max(came, default=-math.inf)

    superseded_by = {None: last_came(version), version: last_came(None)}
    return [
        instance
        for instance in cohort
        if instance.left > superseded_by.get(instance.version, -math.inf) or last_heard(instance) > -math.inf
    ]


def _on_condition(instance: InstancePeriod, condition: str) -> InstancePeriod:
    return replace(
        instance, traces={name: traces for name, traces in instance.traces.items() if name == condition}
    )
