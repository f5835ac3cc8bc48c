"""How a version stood when it was replaced, by the traces of the instances that ran it.

An instance that has left counts like one that is still there, so it makes no difference whether a notice
comes before its rollout or after. An instance whose last samples may still be on their way is in doubt.
So is one that sent no sample, if another may have fired, or if all the others sent only bad samples.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import takewhile
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import Moment
from galewatch.evidence.deploys.histories import longest_window_s
from galewatch.evidence.deploys.instance_periods import (
    WHOLE_SERVICE,
    InstanceHistoryReader,
    all_traces,
    first_heard,
)
from galewatch.evidence.deploys.ledger import KEPT_S, InstancePeriod, VersionLedger
from galewatch.evidence.deploys.look_back import look_back_s, metered_since, without_residual_errors
from galewatch.evidence.deploys.releases import (
    UNKNOWN,
    DeployNotice,
    Headcount,
    Proof,
    Shares,
    Verdict,
    failures,
    positions_after_reset,
)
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
from galewatch.native.layouts import FIRING, FORGOTTEN, MIXED
from galewatch.native.table import ConditionTable, Rule

_BAD = TraceStanding.UNCLEAR, TraceStanding.FAILING
_LONG_AGO: Moment = -math.inf, 0
_BadTo = dict[tuple[str, int], Proof]
"""By condition and series: the last of `Verdict.unwell`."""
_NO_RUN = 0, 0
"""In place of the positions of a run, for a series that did not fire."""
_AFTERWORD_S = 60.0
"""For so long after the next notice, a healthy sample can show that an instance's bad ones were a spike."""


def _last_heard(instance_period: InstancePeriod) -> float:
    return max((trace.heard for trace in all_traces(instance_period)), default=-math.inf)


def _reported_until(instance_period: InstancePeriod, end: float) -> bool:
    return any(
        one.heard + 2 * (one.interval_s or USUAL_SCRAPE_S) >= end for one in all_traces(instance_period)
    )


class InstanceEvidence(NamedTuple):
    """Of one instance, on one condition."""

    health: SeriesHealth
    awaited_until: float
    keeps_version: bool
    is_dropped: bool = False


class VersionJudge:
    """Of one service, as things stand at one log time."""

    def __init__(
        self,
        observations: Readings,
        pasts: InstanceHistoryReader,
        service: int,
        ledger: VersionLedger,
        shares: Shares,
        time: float,
    ) -> None:
        self._observations, self._ledger, self._shares, self._time = observations, ledger, shares, time
        slots = observations.world.topology.instances_of("service", service).tolist()
        self._after_resets = positions_after_reset(
            observations.notices(observations.world.catalog.services[service])
        )
        self._lists_instances = observations.world.topology.lists_instances(service)
        present = [
            replace(
                one,
                since=ledger.joined.get(one.slot, -math.inf),
                passed_at=ledger.passed.get(one.slot, -math.inf),
                early=ledger.early.get(one.slot, {}),
            )
            for one in sorted(pasts.of_instances(slots), key=attrgetter("slot"))
        ]
        self._whole = [pasts.of_service(service)]
        self._own_slots = dict(zip(observations.fleet_instances(slots), slots, strict=True)) | {
            WHOLE_SERVICE: service
        }
        self._instance_periods, successors = present, {one.slot: one for one in present}
        for one in reversed(ledger.departed):
            successors[one.slot] = _with_late_samples(pasts.opened(one), successors.get(one.slot))
            self._instance_periods.append(successors[one.slot])
        self._first_since = {slot: one.since for slot, one in successors.items()}
        # The earliest sample that was filed under an instance before it was listed. If it named only a host,
        # it may be of the instance that was there before. Those with early samples are named by their ids.
        firsts = (
            (first_heard([one]), one)
            for one in self._instance_periods
            if one.passed_at == -math.inf and not one.early
        )
        self._misfiled_from = min((first for first, one in firsts if first < one.since), default=math.inf)
        self._instance_periods = [self._with_early_samples(one) for one in self._instance_periods]
        self._first_heard = {
            (one.slot, one.left): first_heard([one]) for one in (*self._instance_periods, *self._whole)
        }
        self._said: dict[tuple[int, float, str, Moment, Moment], list[InstanceEvidence]] = {}
        self.width = len(self._instance_periods)

    def _with_early_samples(self, instance_period: InstancePeriod) -> InstancePeriod:
        tables = self._observations.tables.with_heirs
        whole = {
            name: continued(early, instance_period.traces[name], tables[name].rule)
            for name, early in instance_period.early.items()
            if name in instance_period.traces
        }
        return replace(instance_period, traces=instance_period.traces | whole) if whole else instance_period

    @cached_property
    def reported(self) -> float:
        return min(self._ledger.reported, first_heard([*self._instance_periods, *self._whole]))

    def verdict(self, first: DeployNotice, notice: DeployNotice, earlier: Sequence[DeployNotice]) -> Verdict:
        """On the time from the notice that began a stint until a later one, which follows `earlier`."""
        bad_to = self._known_bad(first, notice, earlier)
        found = self._verdict_by(self._speakers(first, notice), first, notice, bad_to)
        if first.version == UNKNOWN:
            return self._of_hole(found, notice, earlier)
        if not (newcomers := self._newcomers(first, notice)):
            return found
        return _where_they_agree(found, self._verdict_by(newcomers, first, notice, bad_to))

    def _of_hole(self, found: Verdict, notice: DeployNotice, earlier: Sequence[DeployNotice]) -> Verdict:
        """A hole is empty, and so not `heard`, only if its listed instances still ran the version before.
        Those that fell silent may have given way to others that the inventory never listed."""
        known = next((one.version for one in reversed(earlier) if one.version != UNKNOWN), None)
        listed = [one for one in self._instance_periods if one.version and one.left > found.start]
        if found.heard is not False or not listed:
            return found
        its = [one for one in listed if one.version == known and one.since < found.end]
        if any(one.version not in (known, notice.version) and one.since < found.end for one in listed):
            return replace(found, heard=True)
        if 2 * sum(_reported_until(one, min(found.end, one.left)) for one in its) > len(its):
            return found
        settles_at = found.end + LATE_S
        return replace(found, heard=None, settles_at=settles_at if settles_at > self._time else -math.inf)

    def _newcomers(self, first: DeployNotice, notice: DeployNotice) -> list[InstancePeriod]:
        """The entries of `hosts` that came with a deploy, and not with the next. See `newcomers.py`."""
        if self._lists_instances or first.sent_ts is None:
            return []
        shown = (one.time for one in self._ledger.shown if one.version == notice.version != first.version)
        end = min(notice.ts, next((time for time in shown if time > first.ts), math.inf))
        return [
            instance_period
            for instance_period in self._instance_periods
            if first.ts
            <= instance_period.since
            <= first.ts + longest_window_s(self._observations.world.policy)
            and instance_period.since + MOMENT_S < end <= instance_period.left
        ]

    def _verdict_by(
        self, speakers: list[InstancePeriod], first: DeployNotice, notice: DeployNotice, bad_to: _BadTo
    ) -> Verdict:
        start, end = (first.ts, first.position), (notice.ts, notice.position)
        lists: list[list[Proof]] = [[] for _ in range(9)]
        proofs, unsure, doubts, lasting, unheard, dropped, unwell, well, spiked = lists
        calm_to = dict.fromkeys(self._sampled_conditions(notice.ts), -math.inf)
        counts: defaultdict[tuple[str, str | None], int] = defaultdict(int)
        is_heard, may_be_heard, settles_at = False, False, -math.inf
        for instance_period in *speakers, *self._whole:
            period, is_its = (
                self._period(instance_period, start, end),
                instance_period.version in (None, first.version),
            )
            unheard_until, is_old = self._awaits_first_sample(instance_period, start[0], end[0]), False
            for name in instance_period.traces:
                for health, until, keeps_version, is_dropped in self._testimonies(
                    instance_period, name, *period
                ):
                    counts[name, instance_period.version] += 1
                    until, series = max(until, unheard_until), instance_period.series[name]
                    health = _as_last_seen(health, bad_to.get((name, series)), keeps_version)
                    if instance_period.version == first.version != notice.version and _is_spike(health):
                        health, told_at = self._afterword(health, instance_period, name, *period)
                        settles_at = max(settles_at, told_at)
                    if health.standing in _BAD and is_its and not health.is_forgotten:
                        unwell.append(Proof(name, series, health.proof, health.last))
                    fired_ts = health.fired_ts if keeps_version else math.inf
                    proof = Proof(
                        name,
                        series,
                        health.proof,
                        health.dated,
                        instance_period.version,
                        fired_ts,
                        health.by_alert,
                    )
                    if until > self._time or health.standing is TraceStanding.UNCLEAR:
                        (unsure if health.standing is TraceStanding.FAILING else doubts).append(proof)
                        settles_at = max(settles_at, until if until < math.inf else -math.inf)
                        may_be_heard |= is_its
                        if health.standing is TraceStanding.UNCLEAR or until == math.inf:
                            (dropped if is_dropped else lasting).append(proof)
                        if until <= self._time and health.run and not health.is_forgotten:
                            spiked.append(proof)
                    elif health.standing is TraceStanding.FAILING:
                        proofs.append(proof)
                    elif health.standing is TraceStanding.UNHEARD or health.is_retracted:
                        unheard.append(proof)
                    elif health.calm_to > -math.inf:
                        well.append(proof)
                    if keeps_version and health.fired_ts < start[0]:
                        is_old = True
                    elif is_its:
                        is_heard |= health.last > -math.inf and health.standing is not TraceStanding.UNCLEAR
                        if name in calm_to:
                            calm_to[name] = max(calm_to[name], health.calm_to)
            if is_its and not (is_heard or is_old):
                is_heard = any(_has_samples(trace, *period) for trace in instance_period.signs)
                if (until := self._awaits_signs(instance_period, period[1][0])) > self._time:
                    may_be_heard, settles_at = True, max(settles_at, until)
        # Where errors come only as alerts, silence is how an instance says that it is well.
        silent = [one for one in unheard if one.condition in calm_to]
        headcounts = tuple(Headcount(*key, count) for key, count in counts.items())
        failing = tuple(failures(proofs, headcounts, self._shares)) if proofs else ()
        noise = _beside_a_well_one(spiked, well)
        doubtful = unsure + doubts, unsure + lasting + dropped, unsure + lasting
        seeming, doubted, lastingly_doubted, doubted_anyway = (
            tuple(one for one in failures(proofs + more, headcounts, self._shares) if one not in failing)
            if more
            else ()
            for more in (
                unsure,
                *(its + _suspects(silent, proofs + its, noise, first.ts) for its in doubtful),
            )
        )
        heard: bool | None = is_heard or not self.reported < first.ts
        may_be_older = first.sent_ts is None and first.version != UNKNOWN  # The inventory gives no date.
        if not heard and (may_be_heard or may_be_older):
            heard = None
        return Verdict(
            first.version,
            first.ts,
            notice.ts,
            failing,
            seeming,
            doubted,
            heard,
            calm_to,
            settles_at if settles_at > self._time and (doubted or heard is None) else -math.inf,
            tuple(proofs) if failing else (),
            headcounts,
            only_waits=bool(doubted) and lastingly_doubted == seeming,
            only_silenced=not doubted_anyway,
            unwell=tuple(unwell) if failing or doubted else (),
        )

    def _known_bad(
        self, first: DeployNotice, notice: DeployNotice, earlier: Sequence[DeployNotice]
    ) -> _BadTo:
        """By the verdict that the notice has had, and by those at the stint's repeats."""
        repeats = takewhile(lambda one: one.version == first.version and one.ts > first.ts, reversed(earlier))
        # A run that fired under another condition, or maybe before this stint, proves nothing of it.
        unwell = [
            replace(proof, positions=_NO_RUN) if one.before.is_final or one.before.start < first.ts else proof
            for one in (notice, *repeats)
            if one.before
            for proof in one.before.unwell
        ]
        unwell.sort(key=lambda one: one.dated)
        retracted = {series for one in self._ledger.retractions for series in one.series}
        return {(one.condition, one.series): one for one in unwell if one.series not in retracted}

    def _sampled_conditions(self, end: float) -> Iterator[str]:
        """Not those that come only as alerts."""
        for name in self._shares:
            traces = (
                one
                for instance_period in (*self._instance_periods, *self._whole)
                for one in instance_period.traces.get(name, ())
            )
            if any(one.stretches and not one.is_alert and one.stretches[0].first < end for one in traces):
                yield name

    # Which instances

    def _speakers(self, first: DeployNotice, notice: DeployNotice) -> list[InstancePeriod]:
        """Each with the traces of only those conditions on which it speaks."""
        cohort = _without_superseded(list(self._cohort(first, notice)), first.version, notice.ts)
        if len(self._shares) < 2:
            return self._speakers_among(cohort, self._instance_periods, first, notice)
        found: dict[tuple[int, float, float], InstancePeriod] = {}
        for name in self._shares:
            narrowed = {
                id(instance_period): _on_condition(instance_period, name)
                for instance_period in self._instance_periods
            }
            its = [narrowed[id(instance_period)] for instance_period in cohort]
            for instance_period in self._speakers_among(its, list(narrowed.values()), first, notice):
                other = found.get(
                    key := (instance_period.slot, instance_period.since, instance_period.left),
                    instance_period,
                )
                is_ready = other.is_ready or instance_period.is_ready
                found[key] = replace(
                    instance_period, traces=other.traces | instance_period.traces, is_ready=is_ready
                )
        return list(found.values())

    def _speakers_among(
        self,
        cohort: list[InstancePeriod],
        instance_periods: list[InstancePeriod],
        first: DeployNotice,
        notice: DeployNotice,
    ) -> list[InstancePeriod]:
        """The cohort. But instances that have yet to show anything do not outweigh the version's past."""
        period = (first.ts, first.position), (notice.ts, notice.position)
        others: list[InstancePeriod] = []
        tried: list[InstancePeriod] = []
        new: list[InstancePeriod] = []
        for instance_period in cohort:
            is_its = instance_period.version in (None, first.version)
            (others if not is_its else new if self._is_untried(instance_period, *period) else tried).append(
                instance_period
            )

        def standings(instance_periods: list[InstancePeriod]) -> set[TraceStanding | None]:
            return {
                its
                for instance_period in instance_periods
                for its in self._standings(instance_period, *period)
            }

        if not new or (agreed := standings(tried)) not in (
            set(),
            {TraceStanding.WELL},
            {TraceStanding.FAILING},
        ):
            return cohort
        came, chosen, versions = (
            self._came(first),
            set(map(id, cohort)),
            {instance_period.version for instance_period in new},
        )
        lately = max(came, min(instance_period.since for instance_period in new) - LATE_S)
        replaced = [
            instance_period
            for instance_period in instance_periods
            if id(instance_period) not in chosen
            and instance_period.version in versions
            and lately < instance_period.left < notice.ts
            and (
                instance_period.version
                or instance_period.since >= came
                or instance_period.left > came + KEPT_S
            )
            and self._first_heard[instance_period.slot, instance_period.left] < math.inf
        ][: len(new)]
        if (
            standings(replaced) == agreed
            if tried
            else not all(self._is_untried(instance_period, *period) for instance_period in replaced)
        ):
            tried, new = tried + replaced, new[len(replaced) :]
        if standings(tried) == {TraceStanding.WELL}:  # No first sample is waited for, as of an unready one.
            new = [replace(instance_period, is_ready=False) for instance_period in new]
        return [*others, *tried, *new]

    def _came(self, first: DeployNotice) -> float:
        """Since when instances with no listed version have been started on this notice's."""
        shown = (one.time for one in reversed(self._ledger.shown) if one.version == first.version)
        time = next(shown, first.ts)
        return time if time > first.ts - LATE_S > -math.inf else first.ts

    def _standings(
        self, instance_period: InstancePeriod, start: Moment, end: Moment
    ) -> set[TraceStanding | None]:
        """None for a word that later samples may change."""
        return {
            None if one.awaited_until > self._time else one.health.standing
            for name in instance_period.traces
            for one in self._testimonies(instance_period, name, *self._period(instance_period, start, end))
        }

    def _is_untried(self, instance_period: InstancePeriod, start: Moment, end: Moment) -> bool:
        """Whether it joined under this version, and has had no whole run, bad or healthy."""
        traces = [
            (name, trace)
            for name, its in instance_period.traces.items()
            for trace in its
            if not trace.is_alert
        ]
        if instance_period.since <= start[0] or (
            not traces and any(trace.stretches for trace in instance_period.signs)
        ):
            return False
        for one in (its for trace in all_traces(instance_period) for its in trace.stretches):
            # Once the version's samples are merged with later ones, they may hide a whole run.
            if one.state == FORGOTTEN or (one.leads == MIXED and one.first < end[0] <= one.last):
                return False
        until = min(
            self._awaits_first_sample(instance_period, start[0], end[0]),
            instance_period.since + USUAL_SCRAPE_S + LATE_S,
        )
        if until > self._time and end[0] - instance_period.since >= self._run_s:
            return False
        if (standings := self._standings(instance_period, start, end)) & {None, TraceStanding.FAILING}:
            return False
        tables = self._observations.tables.with_heirs
        return TraceStanding.WELL not in standings or all(
            0 < trace.calm_samples < tables[name].rule.samples for name, trace in traces
        )

    @cached_property
    def _run_s(self) -> float:
        """The least time in which one of the service's instances has been seen to send a run's samples."""
        tables = self._observations.tables.with_heirs
        runs = (
            (tables[name].rule.samples - 1) * trace.interval_s
            for instance_period in self._instance_periods
            for name, its in instance_period.traces.items()
            for trace in its
            if trace.interval_s
        )
        return min(runs, default=0.0)

    def _cohort(self, first: DeployNotice, notice: DeployNotice) -> Iterator[InstancePeriod]:
        """Those that ran any other version than the notice's at its date.

        The inventory need not have listed just these at that time. So where they are too few, the number is
        made up by those that the rollout had already replaced, and then by those that were listed late.
        """
        end = notice.ts
        by_version: defaultdict[str | None, list[InstancePeriod]] = defaultdict(list)
        for instance_period in self._instance_periods:
            by_version[instance_period.version].append(instance_period)
        size = sum(
            instance_period.since < end <= instance_period.left for instance_period in self._instance_periods
        )
        last_size = size or next(
            (
                instance_period.among
                for instance_period in self._instance_periods
                if instance_period.left < end
            ),
            0,
        )
        began = min([end, *(one.since for one in by_version.pop(notice.version, ()) if one.since > first.ts)])
        # Until it listed the last of those that had begun to report by then, the inventory was behind.
        begun = (
            one for one in self._instance_periods if one.early and self._first_heard[one.slot, one.left] < end
        )
        caught_up = max((one.since for one in begun), default=-math.inf)
        for version, instance_periods in by_version.items():
            lists: list[list[InstancePeriod]] = [[], [], [], []]
            there, replaced, new, older = lists
            is_its = version in (None, first.version)
            for instance_period in instance_periods:
                is_older = (
                    not version
                    and instance_period.left < math.inf
                    and -math.inf < _last_heard(instance_period) < first.ts
                )
                if (
                    not version
                    and end <= instance_period.left <= caught_up
                    and _last_heard(instance_period) == -math.inf
                ):
                    is_older = True
                if instance_period.left < end and not (is_older and instance_period.since < first.ts):
                    replaced += [instance_period] * (
                        instance_period.left > first.ts - LATE_S * (version == first.version)
                    )
                elif is_older:
                    older += [instance_period] * (instance_period.left >= end)
                elif self._had_spoken(instance_period, end) or instance_period.since + USUAL_SCRAPE_S < end:
                    there.append(instance_period)
                elif instance_period.since < end + LATE_S * is_its:
                    new.append(instance_period)
            lately = min(began, replaced[0].left if replaced and not there else began) - LATE_S
            replaced = [instance_period for instance_period in replaced if instance_period.left >= lately]
            replaced.sort(
                key=lambda instance_period: _last_heard(instance_period) == -math.inf
            )  # Silence must crowd out no sample.
            most = max((instance_period.among for instance_period in replaced), default=0)
            listed = (
                len(there)
                + len(older)
                + sum(bool(version) or instance_period.since < end for instance_period in new)
            )
            wanted = max(len(there), min(size, max(listed, most)) if there else max(min(size, listed), most))
            if not is_its:  # The service may have shrunk since it ran that version.
                wanted = max(len(there), min(wanted, last_size))
            candidates = [
                *there,
                *replaced,
                *sorted(new, key=lambda instance_period: instance_period.since),
                *older,
            ]
            while twice := self._counted_twice(candidates[:wanted], first, notice):
                candidates = [
                    instance_period for instance_period in candidates if id(instance_period) not in twice
                ]
            yield from candidates[:wanted]

    def _counted_twice(
        self, instance_periods: list[InstancePeriod], first: DeployNotice, notice: DeployNotice
    ) -> set[int]:
        """The ids of those that left while failing, and whose successors are here and failing too. Such a
        pair held one place, so it cannot also fill that of an instance which was added."""
        if not (
            gone := [
                instance_period for instance_period in instance_periods if instance_period.left < notice.ts
            ]
        ):
            return set()
        period, ends = ((first.ts, first.position), (notice.ts, notice.position)), {one.left for one in gone}

        def fails(instance_period: InstancePeriod) -> bool:
            healths = (
                self._testimonies(instance_period, name, *self._period(instance_period, *period))
                for name in instance_period.traces
            )
            return any(one.health.standing is TraceStanding.FAILING for its in healths for one in its)

        heirs = Counter(
            instance_period.since
            for instance_period in instance_periods
            if instance_period.left > instance_period.since in ends and fails(instance_period)
        )
        twice = set()
        for instance_period in gone:
            if heirs[instance_period.left] and fails(instance_period):
                heirs[instance_period.left] -= 1
                twice.add(id(instance_period))
        return twice

    def _had_spoken(self, instance_period: InstancePeriod, end: float) -> bool:
        """Samples from before it got its version or its name are those of an earlier stay, which has its own
        place in the count."""
        return (
            max(
                self._first_heard[instance_period.slot, instance_period.left],
                self._own_from(instance_period)[0],
            )
            < end
        )

    def _own_from(self, instance_period: InstancePeriod) -> Moment:
        if instance_period.version is None:
            return _LONG_AGO
        start = (
            (instance_period.since, 0)
            if instance_period.since > self._first_since[instance_period.slot]
            else _LONG_AGO
        )
        return max(start, (instance_period.passed_at, 0))

    def _period(self, instance_period: InstancePeriod, start: Moment, end: Moment) -> tuple[Moment, Moment]:
        """In which its samples count. One with a listed version ran that whatever the notices say."""
        if instance_period.version is not None:
            was_listed_late = start[0] > -math.inf and instance_period.since + USUAL_SCRAPE_S > end[0]
            if was_listed_late and not self._first_heard[instance_period.slot, instance_period.left] < end[0]:
                end = end[0] + LATE_S, 0  # Its earlier samples found no series.
            start = self._own_from(instance_period)
        return start, min(end, (instance_period.left, 2**62))

    def _awaits_first_sample(self, instance_period: InstancePeriod, start: float, end: float) -> float:
        """Until when, if a new instance of a service that reports has yet to. Infinity if it was listed so
        late that its samples may have found no series."""
        if not (instance_period.is_ready and start + MOMENT_S < end and self.reported < start):
            return -math.inf
        if (
            instance_period.since == -math.inf
            or self._first_heard[instance_period.slot, instance_period.left] < math.inf
        ):
            return -math.inf
        was_late = instance_period.since > max(start + MOMENT_S, end - USUAL_SCRAPE_S)
        late_s = min(LATE_S, self._observations.world.policy.unknown_after_s)
        return math.inf if was_late else instance_period.since + USUAL_SCRAPE_S + late_s

    def _awaits_signs(self, instance_period: InstancePeriod, end: float) -> float:
        """Until when, if only other signals can show that it ran, as where its errors come as alerts."""
        if not instance_period.signs or any(
            trace.heard > -math.inf for its in instance_period.traces.values() for trace in its
        ):
            return -math.inf
        rule = Rule(unknown_after_s=self._observations.world.policy.unknown_after_s)
        return awaited_until(
            SeriesHealth(TraceStanding.UNHEARD),
            max(instance_period.signs, key=lambda one: one.heard),
            rule,
            end,
        )

    # What each says

    def _testimonies(
        self, instance_period: InstancePeriod, condition: str, start: Moment, end: Moment
    ) -> list[InstanceEvidence]:
        if (key := (instance_period.slot, instance_period.left, condition, start, end)) not in self._said:
            self._said[key] = list(self._testify(instance_period, condition, start, end))
        return self._said[key]

    def _testify(
        self, instance_period: InstancePeriod, condition: str, start: Moment, end: Moment
    ) -> Iterator[InstanceEvidence]:
        """One, or one for each pod that telemetry named in the instance's place towards the end."""
        table: ConditionTable = self._observations.tables.with_heirs[condition]
        series, traces, rule = (
            instance_period.series[condition],
            instance_period.traces[condition],
            table.rule,
        )
        retractions = [one for one in self._ledger.retractions if series in one.series]
        by_pod: defaultdict[int, list[tuple[SeriesHealth, Trace]]] = defaultdict(list)
        back_s = look_back_s(self._observations.world.policy, condition)
        after_reset = self._after_resets.get(start, range(0))
        for trace in traces:
            is_pod = instance_period.version is None and (instance_period.is_named or trace.pod > 0)
            keeps_state = is_pod or not rule.is_reset_by_deploy
            health = word_of(trace, rule, start, end, keeps_state, retractions, after_reset)
            if not keeps_state and self._inherits_an_older_failure(
                health, instance_period, trace, condition, start
            ):
                own = TraceStanding.WELL if health.calm_to > -math.inf else TraceStanding.UNCLEAR
                is_silent = trace.heard == -math.inf
                health = (
                    SeriesHealth(TraceStanding.UNHEARD)
                    if is_silent
                    else SeriesHealth(own, health.last, health.calm_to, health.run)
                )
            if back_s and health.standing is TraceStanding.FAILING:
                since, run = health.dated - back_s, (health.dated, health.last)
                if (slot := self._own_slots.get(instance_period.slot)) is not None:
                    since = max(since, metered_since(self._observations, condition, slot, trace, run))
                health = without_residual_errors(health, trace, since, start[0], is_pod)
            if health.standing > TraceStanding.UNHEARD:
                by_pod[trace.pod].append((health, trace))
        newest = max(traces, key=lambda trace: trace.heard, default=Trace(()))
        if not by_pod:
            yield InstanceEvidence(
                unheard := SeriesHealth(TraceStanding.UNHEARD),
                awaited_until(unheard, newest, rule, end[0]),
                False,
            )
            return
        last = max(health.last for its in by_pod.values() for health, _ in its)
        healths = {pod: _worst(its) for pod, its in by_pod.items()}
        pods = [pod for pod, (health, trace) in healths.items() if not _had_gone(health, trace, rule, last)]
        pods = pods or [max(healths, key=lambda pod: healths[pod][0].last)]
        for pod in [pod for pod in pods if pod > 0] or [max(pods)]:
            health, trace = healths[pod]
            until = awaited_until(health, trace, rule, end[0]) if newest.heard < end[0] else -math.inf
            is_overdue = health.standing is TraceStanding.WELL and until > max(
                instance_period.left, end[0] + MOMENT_WAITED_S
            )
            if is_overdue and (instance_period.is_lost or self._misfiled_from < instance_period.left):
                until = math.inf  # Its last samples may be known only by names that left with it.
            yield InstanceEvidence(
                health,
                until,
                instance_period.version is None and (instance_period.is_named or pod > 0),
                pod == DROPPED,
            )

    def _afterword(
        self,
        health: SeriesHealth,
        instance_period: InstancePeriod,
        condition: str,
        start: Moment,
        end: Moment,
    ) -> tuple[SeriesHealth, float]:
        """For an instance with a listed version whose few samples before `end` were all bad. It was well if
        a healthy one followed on that version. Also the log time until which that may yet be shown.

        The inventory may lag, so a sample is surely of that version only once it is `LATE_S` old, and the
        instance's id has not been listed again."""
        if not instance_period.id or self._listed_until[instance_period.id] > instance_period.left:
            return health, -math.inf
        last = min(instance_period.left, end[0] + _AFTERWORD_S)
        sure_to = min(last, self._time - LATE_S)
        stretches = (one for trace in instance_period.traces[condition] for one in trace.stretches)
        has_fired = any(one.state in (FIRING, FORGOTTEN) and one.first <= sure_to for one in stretches)
        if sure_to > end[0] and not has_fired:
            later = self._testimonies(instance_period, condition, start, (sure_to, 2**62))
            if all(one.health.standing is TraceStanding.WELL for one in later):
                return SeriesHealth(TraceStanding.WELL, health.last, health.last), -math.inf
        return health, last + LATE_S if last > end[0] else -math.inf

    @cached_property
    def _listed_until(self) -> dict[str, float]:
        """By id: when its newest stay ended."""
        return {one.id: one.left for one in sorted(self._instance_periods, key=attrgetter("left"))}

    def _inherits_an_older_failure(
        self,
        health: SeriesHealth,
        instance_period: InstancePeriod,
        trace: Trace,
        condition: str,
        start: Moment,
    ) -> bool:
        """Whether it fails only in the place of instances that fired before `start`, and that together with
        it have had too few bad samples since to make a run."""
        if health.standing is not TraceStanding.FAILING or trace.fired_ts >= min(start[0], trace.born):
            return False
        line, came = [trace], {instance_period.since}
        for one in self._instance_periods:  # Those that have left are in order, the last first.
            its = one.traces.get(condition, ()) if one.left in came else ()
            if passed_on := [each for each in its if each.fired_ts == trace.fired_ts]:
                line += passed_on
                came.add(one.since)
        is_whole = any(one.born <= one.fired_ts for one in line) and not any(one.is_alert for one in line)
        bad = sum(most_bad_samples(one.stretches, start) for one in line if one.heard > -math.inf)
        return is_whole and bad < self._observations.tables.with_heirs[condition].rule.samples


def _as_last_seen(health: SeriesHealth, known: Proof | None, keeps_version: bool) -> SeriesHealth:
    """Merging a trace's stretches undoes nothing that a verdict saw in them."""
    if not (known and health.is_blurred and health.calm_to <= known.dated):
        return health
    if known.positions == _NO_RUN or keeps_version:
        return SeriesHealth(TraceStanding.UNCLEAR, health.last)
    return SeriesHealth(TraceStanding.FAILING, health.last, proof=known.positions, dated=known.dated)


def _is_spike(health: SeriesHealth) -> bool:
    return health.standing is TraceStanding.UNCLEAR and health.run > 0 and not health.is_forgotten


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
    return max(telling, key=lambda one: one[0].rank)


def _beside_a_well_one(spiked: list[Proof], well: list[Proof]) -> set[Proof]:
    """Of instances whose samples were all bad, and too few to fire. Such a one stays in doubt itself, but
    casts none on silent instances if another of its version was well."""
    served = {(one.condition, one.version) for one in well} if spiked else ()
    return {one for one in spiked if (one.condition, one.version) in served}


def _suspects(silent: list[Proof], unwell: list[Proof], noise: set[Proof], start: float) -> list[Proof]:
    """Instances that sent no sample may have been failing, if another of their version was or may have been.
    A pod that has fired since before `start` ran an older one."""
    versions: defaultdict[str, set[str | None]] = defaultdict(set)
    for one in unwell if silent else ():
        if one.fired_ts >= start and one not in noise:
            versions[one.condition].add(one.version)
    return [
        one
        for one in silent
        if (its := versions[one.condition]) and (one.version is None or its & {one.version, None})
    ]


def _without_superseded(cohort: list[InstancePeriod], version: str, end: float) -> list[InstancePeriod]:
    """A service may change between listing versions and listing none, as when pods take the place of its
    `hosts`. Those that never reported, and had left when the others came, are not further instances."""
    came = {
        its: max((one.since for one in cohort if one.version == its and one.since < end), default=-math.inf)
        for its in (None, version)
    }
    superseded_by = {None: came[version], version: came[None]}
    return [
        one
        for one in cohort
        if one.left > superseded_by.get(one.version, -math.inf) or _last_heard(one) > -math.inf
    ]


def _where_they_agree(by_all: Verdict, by_newcomers: Verdict) -> Verdict:
    """The rest is in doubt. One that either never served or was failing is passed over all the same."""
    theirs = by_newcomers.failing + by_newcomers.doubted
    standards = {(one.condition, one.share) for one in theirs}
    failing = tuple(
        one for one in by_all.failing if not by_newcomers.heard or (one.condition, one.share) in standards
    )
    failed = {(one.condition, one.share) for one in failing}
    more = [one for one in by_all.failing + theirs if (one.condition, one.share) not in failed]
    heard = None if by_all.heard and not (by_newcomers.heard or failing) else by_all.heard
    if not more and heard == by_all.heard:
        return by_all
    return replace(
        by_all,
        failing=failing,
        doubted=tuple(dict.fromkeys([*by_all.doubted, *more])),
        heard=heard,
        settles_at=max(by_all.settles_at, by_newcomers.settles_at),
        proofs=by_all.proofs if failing else (),
        only_waits=False,
    )


def _on_condition(instance_period: InstancePeriod, condition: str) -> InstancePeriod:
    return replace(
        instance_period,
        traces={name: its for name, its in instance_period.traces.items() if name == condition},
    )


def _had_gone(health: SeriesHealth, trace: Trace, rule: Rule, last: float) -> bool:
    """Whether a pod had missed three scrapes by the last sample of another in the same place."""
    interval_s = max(trace.interval_s, rule.scrape_s) or USUAL_SCRAPE_S
    return not trace.is_alert and health.last + 3 * interval_s < last


def _has_samples(trace: Trace, start: Moment, end: Moment) -> bool:
    return not trace.is_alert and any(
        one.samples_within(start[0], end[0])
        for one in trace.stretches
        if _LONG_AGO < (one.first, one.position) < end and (one.last, one.position) >= start
    )


def _with_late_samples(instance_period: InstancePeriod, successor: InstancePeriod | None) -> InstancePeriod:
    """Once another instance has its name, its late samples are filed under that one."""
    if successor is None:
        return instance_period
    traces = dict(instance_period.traces)
    for name, its in instance_period.traces.items():
        heard = max((trace.heard for trace in its), default=-math.inf)
        later = successor.traces.get(name, ())
        if any(
            heard < one.last and one.first < instance_period.left
            for trace in later
            for one in trace.stretches
        ):
            traces[name] = list(later) if first_heard([successor]) <= heard else [*its, *later]
    return replace(instance_period, traces=traces)
