"""Every series of a fleet, and when each reports. Sample `k` is due at beat `phase + k * period`."""

import enum
import math

import numpy as np

from galewatch.errors import InvalidInput
from galewatch_lab.fleet.inventory import Fleet
from galewatch_lab.fleet.workload import Floats, Ints, Pace, Workload

QUIET_PERIOD_S = 10.0
RUN = 3
"""Samples in a row that fire or clear a condition."""


class Signal(enum.IntEnum):
    HW_ERRORS = 0
    QUOTA_USED = 1
    ERROR_RATE = 2
    LATENCY_MS = 3


class Series:
    """A host's or tenant's series has its subject's number. Error rates follow, then latencies."""

    def __init__(self, fleet: Fleet, workload: Workload) -> None:
        random = np.random.default_rng([workload.seed, 1])
        self.fleet = fleet
        self.pace = Pace(workload)
        singles, instances = fleet.services.start, len(fleet.instance_host)
        self.signal: Ints = np.repeat(list(Signal), [len(fleet.hosts), len(fleet.tenants), *[instances] * 2])
        self.subject: Ints = np.concatenate([np.arange(singles), *[fleet.instance_service] * 2])
        self.host: Ints = np.concatenate([np.full(singles, -1), *[fleet.instance_host] * 2])
        places = np.arange(instances) - fleet.instance_service.searchsorted(fleet.instance_service)
        self.place: Ints = np.concatenate([np.full(singles, -1), places, places])
        """Among its service's instances."""

        single_rates = 1 / random.lognormal(math.log(1.5), 0.9, singles).clip(0.02, QUIET_PERIOD_S)
        floor = single_rates.sum() + 2 * instances / QUIET_PERIOD_S
        if workload.event_rate < floor:
            raise InvalidInput(
                f"{workload.event_rate:,.0f} events/s is too few: this fleet sends at least {floor:,.0f}"
            )
        row = fleet.instance_service - singles
        weights = (fleet.popularity / np.bincount(row))[row]
        instance_rates = _fill(weights, (workload.event_rate - single_rates.sum()) / 2)
        self.period: Floats = 1 / np.concatenate([single_rates, instance_rates, instance_rates])
        self.phase: Floats = random.random(len(self.period)) * self.period
        self.subject_rate: Floats = np.bincount(self.subject, 1 / self.period).astype(np.float64)

    def of(self, subject: int, signal: Signal = Signal.ERROR_RATE) -> range:
        """A subject's series. Only a service has a choice of signal."""
        first = self.fleet.services.start
        if subject < first:
            return range(subject, subject + 1)
        if signal is Signal.LATENCY_MS:
            first += len(self.fleet.instance_host)
        instances = self.fleet.instances(subject)
        return range(first + instances.start, first + instances.stop)

    def sample_after(self, series: int, time_s: float) -> int:
        return math.ceil(float((self.pace.beats(time_s) - self.phase[series]) / self.period[series]))

    def time_of(self, series: int, sample: int) -> float:
        return float(self.pace.seconds(self.phase[series] + sample * self.period[series]))


def _fill(weights: Floats, total: float) -> Floats:
    """Rates in proportion to `weights` that add up to `total`, with none below a quiet series's."""
    low, high = 0.0, total / float(weights.sum())
    for _ in range(30):
        middle = (low + high) / 2
        if np.maximum(middle * weights, 1 / QUIET_PERIOD_S).sum() < total:
            low = middle
        else:
            high = middle
    return np.maximum(high * weights, 1 / QUIET_PERIOD_S)
