"""Which series that ended while firing a person should hear of. A replaced pod is expected to end."""

import math
from collections.abc import Iterator
from functools import cache

import msgspec

from galewatch.evidence.deploys.census import listing
from galewatch.evidence.deploys.releases import changes
from galewatch.evidence.observations import Observations


class Loss(msgspec.Struct, frozen=True, order=True, array_like=True, gc=False):
    signal: str
    subject: str
    """A host, a tenant or a service."""
    fired_ts: float = math.inf
    """For a named instance: when it began to fire. A rollback since then explains its end."""


def subject_of(series: int, observations: Observations) -> tuple[str, str]:
    """The signal of a series, and the target that a page about it names."""
    signal = observations.world.signal_of(series) or ""
    of = observations.world.policy.signals[signal].of
    return signal, observations.world.subject_name(series, "service" if of == "instance" else of)


def losses(observations: Observations, time: float) -> Iterator[Loss]:
    world, conditions = observations.world, observations.world.policy.conditions

    @cache
    def newest_birth(service: str, condition: str) -> float:
        series = world.series_about(conditions[condition].signal, "service", service)
        return max(pod.born for one in series for pod in observations.pods(one, condition))

    for series in observations.lost_firing(time):
        signal, subject = subject_of(series, observations)
        if world.policy.signals[signal].of != "instance":
            yield Loss(signal, subject)
            continue
        deployed = max((notice.ts for notice in changes(observations.notices(subject))), default=-math.inf)
        names = [name for name, one in conditions.items() if one.signal == signal and not one.any]
        lost = [(name, pod) for name in names for pod in observations.pods(series, name) if pod.lost]
        for name, pod in lost:
            holds_an_undo = observations.tables.by_condition[name].rule.debts_outlast_resets
            if not pod.pod and (holds_an_undo or not listing(series, world)[1]):
                yield Loss(signal, subject)
            elif deployed < pod.fired_ts and not (pod.pod and newest_birth(subject, name) > pod.fired_ts):
                yield Loss(signal, subject, pod.fired_ts)
