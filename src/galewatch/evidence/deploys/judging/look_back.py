"""A query such as `rate(errors[5m])` goes on showing errors for five minutes after they have stopped. So do
a rate and a pattern, for their windows. This works out since when an instance's errors are certain, so that
no version is blamed for an earlier one's."""

import math
from collections.abc import Sequence

import numpy as np

from galewatch.evidence.conditions.tables import METER
from galewatch.evidence.deploys.census import Census, InstanceState, listing
from galewatch.evidence.deploys.judging.metered import errors_since
from galewatch.evidence.deploys.traces import SeriesHealth, Trace, TraceStanding, traces_at
from galewatch.evidence.readings import Readings
from galewatch.native.layouts import CLEAR
from galewatch.policy.promql import outline_of
from galewatch.policy.schema import Policy


def look_back_s(policy: Policy, condition: str) -> float:
    signal = policy.signals[policy.conditions[condition].signal]
    return outline_of(signal.query).look_back_s if signal.query else signal.window_s


def metered_since(
    observations: Readings, condition: str, slot: int, trace: Trace, run: tuple[float, float]
) -> float:
    """As `errors_since`, for a signal that may have no meter."""
    tables = observations.tables.by_signal[observations.world.policy.conditions[condition].signal]
    if METER not in tables:
        return -math.inf
    # An alert is no rate of ours, and has its own date.
    return (
        run[0] if trace.is_alert else errors_since(tables[METER], tables[condition], slot, trace.variant, run)
    )


def error_dates(census: Census, witnesses: Sequence[InstanceState], observations: Readings) -> list[float]:
    """As `Census.dates`, but for a rollback each is the earliest time that its run may speak of."""
    condition = census.premise.condition
    is_blame = census.notices and census.premise.state == "firing"
    if not (is_blame and (back_s := look_back_s(observations.world.policy, condition))):
        return census.dates(witnesses)
    series, pods = np.array([one.series for one in witnesses]), np.array([one.pod for one in witnesses])
    slots = observations.tables.slots_of(series).tolist()
    traces, dates = traces_at(observations.tables.with_heirs[condition], slots), []
    for one, slot, its, dated in zip(
        witnesses,
        slots,
        traces,
        observations.run_dates(series, pods, census.table_name).tolist(),
        strict=True,
    ):
        own = [trace for trace in its if trace.pod == one.pod]
        since = [dated - back_s]
        for it in (trace for trace in own if trace.fired_ts < math.inf):
            since += (
                _last_healthy(it, dated),
                metered_since(observations, condition, slot, it, (dated, it.heard)),
            )
        # A series that names its pod holds no other pod's errors.
        if one.pod or (
            listing(one.series, observations.world)[1] and not any(trace.by_host for trace in own)
        ):
            since.append(min(map(_first_sample, own if one.pod else its), default=-math.inf))
        dates.append(min(dated, max(since)))
    return sorted(dates)


def without_residual_errors(
    health: SeriesHealth, trace: Trace, since: float, start: float, is_pod: bool
) -> SeriesHealth:
    """A failure that may be what is left of errors from before `start` is no verdict on that period. Its
    errors are known to be no older than `since`."""
    born = _first_sample(trace) if is_pod and not trace.by_host else -math.inf
    if max(since, _last_healthy(trace, health.dated), born) >= start:
        return health
    # A pod that fired before the period counts for the version that it ran then.
    return health if is_pod and health.fired_ts < start else SeriesHealth(TraceStanding.UNCLEAR, health.last)


def _last_healthy(trace: Trace, before: float) -> float:
    """Errors that a healthy sample did not show came after it."""
    return max(
        (one.last for one in trace.stretches if one.leads == CLEAR and one.last < before), default=-math.inf
    )


def _first_sample(trace: Trace) -> float:
    return min((one.first for one in trace.stretches), default=-math.inf)
