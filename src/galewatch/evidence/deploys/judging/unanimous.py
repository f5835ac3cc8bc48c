"""The usual verdict: the instances that a service has now all ran the version, and all were well.

Then there is no cohort to work out, and no doubt to weigh.

Invariant: where this gives a verdict, `verdicts.VersionJudge` would give the same, but for `is_unanimous`.
"""

import math
from collections.abc import Sequence

from galewatch.evidence.conditions.conditions import Moment
from galewatch.evidence.deploys.judging.verdicts import VersionJudge
from galewatch.evidence.deploys.releases import UNKNOWN, DeployNotice, Headcount, Verdict, bounded, has_proofs
from galewatch.evidence.deploys.storage.instance_periods import first_sample
from galewatch.evidence.deploys.storage.ledger import VersionLedger
from galewatch.evidence.deploys.traces import Trace, TraceStanding, awaited_until, traces_at, word_of
from galewatch.evidence.readings import Readings
from galewatch.native.table_layout import Rule


class Review:
    """Gives one service's verdicts at one log time. It calls a judge only for one that is not unanimous."""

    def __init__(self, observations: Readings, service: int, ledger: VersionLedger, time: float) -> None:
        self._given, self._time = (observations, service, ledger), time
        self._judge: VersionJudge | None = None
        self.reported: float | None = None
        """As `VersionLedger.reported`, once it has given a verdict."""

    def verdict(self, first: DeployNotice, notice: DeployNotice, earlier: Sequence[DeployNotice]) -> Verdict:
        """As `VersionJudge.verdict`."""
        may_be_usual = not (self._judge or has_proofs([*earlier, notice]))
        if may_be_usual and (usual := unanimous_verdict(*self._given, first, notice, self._time)):
            verdict, self.reported = usual
            return verdict
        self._judge = self._judge or VersionJudge(*self._given, self._time)
        self.reported = self._judge.instances.reported
        return self._judge.verdict(first, notice, earlier)


def unanimous_verdict(
    observations: Readings,
    service: int,
    ledger: VersionLedger,
    first: DeployNotice,
    notice: DeployNotice,
    time: float,
) -> tuple[Verdict, float] | None:
    """With `VersionLedger.reported`. No earlier verdict of the service may have found a series unwell."""
    topology = observations.world.topology
    if len(census := topology.census(service)) != 1 or first.version == UNKNOWN:
        return None
    (version,) = census
    version, slots = version and bounded(version), topology.instances["service"].list_of(service)
    if version not in (None, first.version) or version == notice.version:
        return None
    if not _has_only_moved(ledger, observations, slots, version, notice.ts):
        return None
    calm_to, headcounts, reported = {}, [], ledger.reported
    for of, judged in observations.histories.pasts.judged.items():
        subjects, listed = (slots, version) if of == "instance" else ([service], None)
        start = (first.ts, first.position) if listed is None else (-math.inf, 0)
        for name, table, _ in judged:
            calm, end = -math.inf, (notice.ts, notice.position)
            for traces in (each := traces_at(table, subjects)):
                if (its := _calm_to(traces, table.rule, start, end, time, bool(ledger.joined))) is None:
                    return None
                calm = max(calm, its)
            calm_to[name], reported = calm, first_sample(each, reported)
            headcounts.append(Headcount(name, listed, len(subjects)))
    verdict = Verdict(
        first.version,
        first.ts,
        notice.ts,
        calm_to=calm_to,
        headcounts=tuple(headcounts),
        only_silenced=True,
        is_unanimous=True,
    )
    return (verdict, reported) if headcounts else None


def _has_only_moved(
    ledger: VersionLedger, observations: Readings, slots: list[int], version: str | None, end: float
) -> bool:
    """Whether instances have at most come and gone on this version, before its end and never to return."""
    if ledger.passed or ledger.early or ledger.retractions:
        return False
    if not (ledger.departed or ledger.joined):
        return True
    present = set(observations.fleet_instances(slots))
    return all(since < end for since in ledger.joined.values()) and all(
        one.version == version and one.left < end and one.slot not in present for one in ledger.departed
    )


def _calm_to(
    traces: list[Trace], rule: Rule, start: Moment, end: Moment, time: float, may_be_new: bool
) -> float | None:
    """Of one series. None unless it is one pod that was well, and no awaited sample could change that."""
    newest = None
    for trace in traces:
        health = word_of(trace, rule, start, end, True, ())
        if (
            health.standing is not TraceStanding.WELL
            or health.last == -math.inf
            or trace.pod != traces[0].pod
        ):
            return None
        if awaited_until(health, trace, rule, end[0]) > time:
            return None
        if may_be_new and trace.calm_samples < rule.samples:
            return None
        if newest is None or health.rank > newest.rank:
            newest = health
    return newest.calm_to if newest else None
