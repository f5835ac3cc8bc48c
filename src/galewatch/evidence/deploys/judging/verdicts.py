"""Decides whether a replaced version was well, from the testimonies of the instances that ran it.

An instance whose last samples may still be on their way is in doubt. So is one that sent no sample, if
another may have fired, or if all the others sent only bad samples.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import takewhile
from operator import attrgetter

from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import Moment
from galewatch.evidence.deploys.judging.speakers import Speakers
from galewatch.evidence.deploys.judging.testimony import LONG_AGO, ServiceInstances
from galewatch.evidence.deploys.releases import (
    UNKNOWN,
    DeployNotice,
    Headcount,
    Proof,
    Verdict,
    VersionFailure,
    failures,
)
from galewatch.evidence.deploys.storage.histories import longest_window_s
from galewatch.evidence.deploys.storage.instance_periods import all_traces
from galewatch.evidence.deploys.storage.ledger import InstancePeriod, VersionLedger
from galewatch.evidence.deploys.traces import LATE_S, USUAL_SCRAPE_S, SeriesHealth, Trace, TraceStanding
from galewatch.evidence.readings import Readings

_BAD = TraceStanding.UNCLEAR, TraceStanding.FAILING
_KnownBad = dict[tuple[str, int], Proof]
"""By condition and series: the last of `Verdict.unwell`."""
_NO_RUN = 0, 0
"""In place of the positions of a run, for a series that did not fire."""


@dataclass
class _Tally:
    """The testimonies on one version, sorted by what they show."""

    calm_to: dict[str, float]
    """As in `Verdict`. It has only the conditions that get samples, and not just alerts."""
    counts: Counter[tuple[str, str | None]] = field(default_factory=Counter)
    """By condition and listed version."""
    is_heard: bool = False
    may_be_heard: bool = False
    settles_at: float = -math.inf

    # Each testimony is in at most one of these.
    failing: list[Proof] = field(default_factory=list)
    seeming: list[Proof] = field(default_factory=list)
    """They fail, but samples that are awaited may change that."""
    doubted: list[Proof] = field(default_factory=list)
    """They are unclear, or await samples."""
    unheard: list[Proof] = field(default_factory=list)
    well: list[Proof] = field(default_factory=list)

    # These are among the seeming and the doubted.
    unresolvable: list[Proof] = field(default_factory=list)
    """No sample that may yet come would settle them."""
    silenced: list[Proof] = field(default_factory=list)
    """Likewise, but only because silence has ended their rows."""
    spiked: list[Proof] = field(default_factory=list)
    """Their samples were all bad, and too few to fire."""

    unwell: list[Proof] = field(default_factory=list)
    """As in `Verdict`."""

    def add(self, proof: Proof, health: SeriesHealth, until: float, time: float, is_dropped: bool) -> bool:
        """Files a testimony whose samples are awaited `until` some time. Returns whether it is in doubt."""
        if is_in_doubt := until > time or health.standing is TraceStanding.UNCLEAR:
            (self.seeming if health.standing is TraceStanding.FAILING else self.doubted).append(proof)
            self.settles_at = max(self.settles_at, until if until < math.inf else -math.inf)
            if health.standing is TraceStanding.UNCLEAR or until == math.inf:
                (self.silenced if is_dropped else self.unresolvable).append(proof)
            if until <= time and health.run and not health.is_forgotten:
                self.spiked.append(proof)
        elif health.standing is TraceStanding.FAILING:
            self.failing.append(proof)
        elif health.standing is TraceStanding.UNHEARD or health.is_retracted:
            self.unheard.append(proof)
        elif health.calm_to > -math.inf:
            self.well.append(proof)
        return is_in_doubt


class VersionJudge:
    """Decides whether one service's replaced versions were well, from the evidence up to one log time."""

    def __init__(self, observations: Readings, service: int, ledger: VersionLedger, time: float) -> None:
        self.instances, self._time = ServiceInstances(observations, service, ledger, time), time
        self._shares = observations.histories.pasts.shares
        self._window_s = longest_window_s(observations.world.policy)

    def verdict(self, first: DeployNotice, notice: DeployNotice, earlier: Sequence[DeployNotice]) -> Verdict:
        """Judges the time from the notice that began a stint until a later one, which follows `earlier`."""
        known_bad, speakers = self._known_bad(first, notice, earlier), Speakers(self.instances, first, notice)
        found = self._verdict_by(speakers.on(list(self._shares)), first, notice, known_bad)
        if first.version == UNKNOWN:
            return self._of_hole(found, notice, earlier)
        if not (newcomers := speakers.newcomers(self._window_s)):
            return found
        return _where_they_agree(found, self._verdict_by(newcomers, first, notice, known_bad))

    def _of_hole(self, found: Verdict, notice: DeployNotice, earlier: Sequence[DeployNotice]) -> Verdict:
        """A hole is empty, and so not `heard`, only if its listed instances still ran the version before.
        Those that fell silent may have given way to others that the inventory never listed."""
        known = next((older.version for older in reversed(earlier) if older.version != UNKNOWN), None)
        listed = [period for period in self.instances.periods if period.version and period.left > found.start]
        if found.heard is not False or not listed:
            return found
        if any(
            period.version not in (known, notice.version) and period.since < found.end for period in listed
        ):
            return replace(found, heard=True)
        on_known = [period for period in listed if period.version == known and period.since < found.end]
        if 2 * sum(_reported_until(period, min(found.end, period.left)) for period in on_known) > len(
            on_known
        ):
            return found
        settles_at = found.end + LATE_S
        return replace(found, heard=None, settles_at=settles_at if settles_at > self._time else -math.inf)

    def _verdict_by(
        self, speakers: list[InstancePeriod], first: DeployNotice, notice: DeployNotice, known_bad: _KnownBad
    ) -> Verdict:
        tally = _Tally(dict.fromkeys(self._sampled_conditions(notice.ts), -math.inf))
        for instance in *speakers, self.instances.whole_service:
            self._hear(tally, instance, first, notice, known_bad)
        headcounts = tuple(Headcount(*key, count) for key, count in tally.counts.items())
        failing = tuple(failures(tally.failing, headcounts, self._shares)) if tally.failing else ()
        # Where errors come only as alerts, silence is how an instance says that it is well.
        silent = [proof for proof in tally.unheard if proof.condition in tally.calm_to]
        noise = _beside_a_well_one(tally.spiked, tally.well)

        def further_failures(more: list[Proof]) -> tuple[VersionFailure, ...]:
            found = failures(tally.failing + more, headcounts, self._shares) if more else ()
            return tuple(failure for failure in found if failure not in failing)

        def doubts_by(doubtful: list[Proof]) -> tuple[VersionFailure, ...]:
            return further_failures(doubtful + _suspects(silent, tally.failing + doubtful, noise, first.ts))

        seeming, doubted = further_failures(tally.seeming), doubts_by(tally.seeming + tally.doubted)
        heard: bool | None = tally.is_heard or not self.instances.reported < first.ts
        may_be_older = first.sent_ts is None and first.version != UNKNOWN  # The inventory gives no date.
        if not heard and (tally.may_be_heard or may_be_older):
            heard = None
        return Verdict(
            first.version,
            first.ts,
            notice.ts,
            failing,
            seeming,
            doubted,
            heard,
            tally.calm_to,
            tally.settles_at if tally.settles_at > self._time and (doubted or heard is None) else -math.inf,
            tuple(tally.failing) if failing else (),
            headcounts,
            only_waits=bool(doubted)
            and doubts_by(tally.seeming + tally.unresolvable + tally.silenced) == seeming,
            only_silenced=not doubts_by(tally.seeming + tally.unresolvable),
            unwell=tuple(tally.unwell) if failing or doubted else (),
        )

    def _hear(
        self,
        tally: _Tally,
        instance: InstancePeriod,
        first: DeployNotice,
        notice: DeployNotice,
        known_bad: _KnownBad,
    ) -> None:
        """Adds one instance's testimonies to the tally."""
        instances, ran_it = self.instances, instance.version in (None, first.version)
        span = instances.counted_span(instance, (first.ts, first.position), (notice.ts, notice.position))
        unheard_until, is_older_pod = instances.awaits_first_sample(instance, first.ts, notice.ts), False
        for name in instance.traces:
            for health, until, keeps_version, is_dropped in instances.testimonies(instance, name, *span):
                tally.counts[name, instance.version] += 1
                series = instance.series[name]
                health = _as_last_seen(health, known_bad.get((name, series)), keeps_version)
                if instance.version == first.version != notice.version and _is_spike(health):
                    health, told_at = instances.afterword(health, instance, name, *span)
                    tally.settles_at = max(tally.settles_at, told_at)
                if health.standing in _BAD and ran_it and not health.is_forgotten:
                    tally.unwell.append(Proof(name, series, health.proof, health.last))
                fired_ts = health.fired_ts if keeps_version else math.inf
                proof = Proof(
                    name, series, health.proof, health.dated, instance.version, fired_ts, health.by_alert
                )
                if tally.add(proof, health, max(until, unheard_until), self._time, is_dropped):
                    tally.may_be_heard |= ran_it
                if fired_ts < first.ts:
                    is_older_pod = True
                elif ran_it:
                    tally.is_heard |= health.last > -math.inf and health.standing is not TraceStanding.UNCLEAR
                    if name in tally.calm_to:
                        tally.calm_to[name] = max(tally.calm_to[name], health.calm_to)
        if ran_it and not (tally.is_heard or is_older_pod):
            tally.is_heard = any(_has_samples(trace, *span) for trace in instance.signs)
            if (until := instances.awaits_signs(instance, span[1][0])) > self._time:
                tally.may_be_heard, tally.settles_at = True, max(tally.settles_at, until)

    def _known_bad(
        self, first: DeployNotice, notice: DeployNotice, earlier: Sequence[DeployNotice]
    ) -> _KnownBad:
        """Gathers what the notice's last verdict found unwell, and what those at the stint's repeats did."""
        repeats = takewhile(
            lambda older: older.version == first.version and older.ts > first.ts, reversed(earlier)
        )
        # A run that fired under another condition, or maybe before this stint, proves nothing of it.
        unwell = [
            replace(proof, positions=_NO_RUN) if verdict.is_final or verdict.start < first.ts else proof
            for verdict in (judged.before for judged in (notice, *repeats))
            if verdict
            for proof in verdict.unwell
        ]
        unwell.sort(key=attrgetter("dated"))
        retracted = {
            series for retraction in self.instances.ledger.retractions for series in retraction.series
        }
        return {(proof.condition, proof.series): proof for proof in unwell if proof.series not in retracted}

    def _sampled_conditions(self, end: float) -> Iterator[str]:
        """Yields those that had samples by then, and not only alerts."""
        periods = *self.instances.periods, self.instances.whole_service
        for name in self._shares:
            traces = (trace for period in periods for trace in period.traces.get(name, ()))
            if any(
                trace.stretches and not trace.is_alert and trace.stretches[0].first < end for trace in traces
            ):
                yield name


def _reported_until(instance: InstancePeriod, end: float) -> bool:
    return any(
        trace.heard + 2 * (trace.interval_s or USUAL_SCRAPE_S) >= end for trace in all_traces(instance)
    )


def _has_samples(trace: Trace, start: Moment, end: Moment) -> bool:
    return not trace.is_alert and any(
        stretch.samples_within(start[0], end[0])
        for stretch in trace.stretches
        if LONG_AGO < (stretch.first, stretch.position) < end and (stretch.last, stretch.position) >= start
    )


def _as_last_seen(health: SeriesHealth, known: Proof | None, keeps_version: bool) -> SeriesHealth:
    """Merging a trace's stretches undoes nothing that a verdict saw in them."""
    if not (known and health.is_blurred and health.calm_to <= known.dated):
        return health
    if known.positions == _NO_RUN or keeps_version:
        return SeriesHealth(TraceStanding.UNCLEAR, health.last)
    return SeriesHealth(TraceStanding.FAILING, health.last, proof=known.positions, dated=known.dated)


def _is_spike(health: SeriesHealth) -> bool:
    return health.standing is TraceStanding.UNCLEAR and health.run > 0 and not health.is_forgotten


def _beside_a_well_one(spiked: list[Proof], well: list[Proof]) -> set[Proof]:
    """An instance that only spiked stays in doubt itself. But it casts none on silent instances, if another
    of its version was well."""
    served = {(proof.condition, proof.version) for proof in well} if spiked else ()
    return {proof for proof in spiked if (proof.condition, proof.version) in served}


def _suspects(silent: list[Proof], unwell: list[Proof], noise: set[Proof], start: float) -> list[Proof]:
    """Instances that sent no sample may have been failing, if another of their version was or may have been.
    A pod that has fired since before `start` ran an older one."""
    versions: defaultdict[str, set[str | None]] = defaultdict(set)
    for proof in unwell if silent else ():
        if proof.fired_ts >= start and proof not in noise:
            versions[proof.condition].add(proof.version)
    return [
        proof
        for proof in silent
        if (ailing := versions[proof.condition]) and (proof.version is None or ailing & {proof.version, None})
    ]


def _where_they_agree(by_all: Verdict, by_newcomers: Verdict) -> Verdict:
    """Keeps what two verdicts agree on, and doubts the rest. A version that by one never served, and by the
    other was failing, is passed over all the same."""
    standard = attrgetter("condition", "share")
    theirs = by_newcomers.failing + by_newcomers.doubted
    standards = set(map(standard, theirs))
    failing = tuple(
        failure for failure in by_all.failing if not by_newcomers.heard or standard(failure) in standards
    )
    failed = set(map(standard, failing))
    more = [failure for failure in by_all.failing + theirs if standard(failure) not in failed]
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
