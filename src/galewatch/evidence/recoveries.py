"""Whether the stored evidence shows that a symptom went away at some time, even if it has since come back.

The gate normally learns of a recovery as it happens. It has to look back after a retraction, which may have
taken the recovery away, and after a halt in which it was not watching. Traces blur with age, so a no may mean
"cannot tell", while a yes is certain.
"""

import math
from collections.abc import Iterable, Iterator
from functools import reduce

from galewatch.evidence import symptom
from galewatch.evidence.deploys.census import Census
from galewatch.evidence.deploys.traces import Trace, traces_at
from galewatch.evidence.premises import Premises
from galewatch.evidence.retraction import Retraction
from galewatch.native.layouts import CLEAR, FIRING

Span = tuple[float, float]
"""From one `ts` until another."""


def has_recovered_since(found: Premises, since: float, retractions: Iterable[Retraction]) -> bool:
    """Whether the symptom was false on all its series at once, each by a run from `since` on.

    A trace still holds retracted samples, so only those after a series' last retraction count.
    """
    retracted_to: dict[int, float] = {}
    for retraction in retractions:
        for series in found.observations.own_series(retraction.series):
            retracted_to[series] = max(retracted_to.get(series, -math.inf), retraction.last_time)
    each = [_when_false(census, found, since, retracted_to) for census in symptom.censuses(found)]
    return bool(reduce(_overlaps, each)) if symptom.must_all_clear(found.action) else any(each)


def _when_false(census: Census, found: Premises, since: float, retracted_to: dict[int, float]) -> list[Span]:
    tables, opposite = found.observations.tables, CLEAR if census.premise.state == "firing" else FIRING
    observations, spans = found.observations, []
    for subject in census.instances:
        members = observations.members(subject, census.premise.condition)
        for series, name in [
            one for one in members if not math.isnan(observations.newest(one[0]))
        ] or members:
            table, slot = tables.by_condition[name], tables.slots.item(series)
            retracted = retracted_to.get(series, -math.inf)
            own = [
                trace
                for trace in traces_at(table, [slot])[0]
                if found.variants is None
                or (trace.variant, trace.pod) in found.variants[census.premise.condition]
            ]
            if not own:
                return []
            rule, start = table.rule_at(slot), max(since, math.nextafter(retracted, math.inf))
            run = (
                (rule.clears_samples, rule.clears_for_s) if opposite == CLEAR else (rule.samples, rule.for_s)
            )
            spans += [list(_proven_spans(trace, opposite, *run, start)) for trace in own]
    return reduce(_overlaps, spans) if spans else []


def _proven_spans(trace: Trace, state: int, samples: int, for_s: float, start: float) -> Iterator[Span]:
    """When the trace was in that state by a run of `samples` over `for_s`, none older than `start`."""
    run, began, proven = 0, start, math.inf
    for stretch in trace.stretches:
        if stretch.state != state and proven < math.inf:
            yield proven, stretch.first
            proven = math.inf
        counts = stretch.leads == state and stretch.last >= start
        if not run:  # The first sample from `start` on is at most one gap after it.
            began = stretch.first if stretch.first >= start else start + stretch.gap_s * (for_s > 0)
        run = run + stretch.samples_within(start, math.inf) if counts else 0
        if stretch.state == state and run >= samples and stretch.last >= began + for_s:
            proven = min(proven, max(began + for_s, stretch.first))
    if proven < math.inf:
        yield proven, math.inf


def _overlaps(ours: list[Span], theirs: list[Span]) -> list[Span]:
    pairs = ((max(one[0], other[0]), min(one[1], other[1])) for one in ours for other in theirs)
    return [(start, end) for start, end in pairs if start < end]
