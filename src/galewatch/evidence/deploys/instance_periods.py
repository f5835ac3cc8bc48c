"""Reads instances' pasts from the tables, for the ledger and for verdicts.

Most instances that leave are never asked about again. So theirs are kept packed, and their late samples are
only noted until a verdict needs them.
"""

import math
import struct
from collections.abc import Iterable

from msgspec.structs import replace

from galewatch.evidence.deploys.ledger import InstancePeriod
from galewatch.evidence.deploys.releases import Shares, bounded
from galewatch.evidence.deploys.traces import Trace, traces_at, traces_in
from galewatch.evidence.readings import Readings
from galewatch.native.table import VARIANTS_MAX, ConditionTable
from galewatch.policy.schema import Subject

WHOLE_SERVICE = -1
"""In place of a slot, for the series that are about the service and not its instances."""
UNFILED_MAX = 64
"""How many late samples a stay notes before it files them."""
_LATE = struct.Struct("<qqddq")
"""A series of the fleet, a variant, a `ts`, a value and a position."""

Past = tuple[dict[str, list[Trace]], list[Trace], dict[str, int]]
"""A stay's `traces`, `signs` and `series`."""


class InstanceHistoryReader:
    """It lasts as long as a policy."""

    def __init__(self, observations: Readings, symptoms: Shares) -> None:
        self._observations, self.shares = observations, symptoms
        self.judged: dict[Subject, list[tuple[str, ConditionTable, str]]] = {"instance": [], "service": []}
        """Each condition that a rollback rests on, with its table and its signal."""
        self._others: dict[Subject, list[ConditionTable]] = {"instance": [], "service": []}
        for signal, tables in observations.tables.by_signal.items():
            if (of := observations.world.policy.signals[signal].of) in self.judged:
                its = [
                    (name, observations.tables.with_heirs[name], signal)
                    for name in tables
                    if name in symptoms
                ]
                self.judged[of] += its
                self._others[of] += () if its else (observations.tables.any_of(signal),)

    def of(self, of: Subject, slots: list[int]) -> list[Past]:
        found: list[Past] = [({}, [], {}) for _ in slots]
        in_fleet = self._observations.numbers.fleet_number
        for name, table, signal in self.judged[of]:
            numbers = self._observations.world.series[signal]
            for (traces, _, series), slot, its in zip(found, slots, traces_at(table, slots), strict=True):
                traces[name], series[name] = its, in_fleet(numbers.item(slot))
        for table in self._others[of]:
            for (_, signs, _), its in zip(found, traces_at(table, slots), strict=True):
                signs += its
        return found

    def of_instances(self, slots: list[int]) -> list[InstancePeriod]:
        """As they are now."""
        topology, pasts = self._observations.world.topology, self.of("instance", slots)
        return [
            InstancePeriod(
                fleet_slot,
                version=(version := topology.instance_version(slot)) and bounded(version),
                is_named=topology.is_listed(slot),
                is_ready=topology.is_ready(slot),
                traces=traces,
                signs=signs,
                series=series,
                id=self._observations.world.catalog.instance_ids[slot],
            )
            for slot, fleet_slot, (traces, signs, series) in zip(
                slots, self._observations.fleet_instances(slots), pasts, strict=True
            )
        ]

    def of_service(self, service: int) -> InstancePeriod:
        ((traces, signs, series),) = self.of("service", [service])
        return InstancePeriod(WHOLE_SERVICE, None, False, True, traces=traces, signs=signs, series=series)


def opened(instance_period: InstancePeriod, observations: Readings) -> InstancePeriod:
    """One that has left, unpacked and with its late samples in its traces."""
    if not (instance_period := instance_period.unpacked()).late:
        return instance_period
    rows, traces, policy = dict(instance_period.rows), dict(instance_period.traces), observations.world.policy
    for name in rows:
        table = observations.tables.with_heirs[name]
        is_query = policy.signals[policy.conditions[name].signal].query
        heard = {trace.variant: trace.heard for trace in traces.get(name, ())}
        for series, variant, ts, value, position in _LATE.iter_unpack(instance_period.late):
            is_same_scrape = is_query and ts <= heard.get(variant, -math.inf)
            if series == instance_period.series[name] and not is_same_scrape:
                filed, heard[variant] = table.with_late_sample(rows[name], variant, ts, value, position), ts
                rows[name] = filed if len(filed) <= VARIANTS_MAX * table.row_type.itemsize else rows[name]
        if rows[name] is not instance_period.rows[name]:
            traces[name] = traces_in(table, rows[name])
    return replace(instance_period, rows=rows, traces=traces, late=b"")


def with_late_sample(
    instance_period: InstancePeriod, sample: tuple[int, int, float, float, int], observations: Readings
) -> InstancePeriod:
    instance_period = replace(instance_period, late=instance_period.late + _LATE.pack(*sample))
    return (
        instance_period
        if len(instance_period.late) < UNFILED_MAX * _LATE.size
        else opened(instance_period, observations).packed()
    )


def all_traces(instance_period: InstancePeriod) -> list[Trace]:
    return [trace for its in (*instance_period.traces.values(), instance_period.signs) for trace in its]


def first_heard(instance_periods: Iterable[InstancePeriod]) -> float:
    first = math.inf
    for instance_period in instance_periods:
        first = first_sample((*instance_period.traces.values(), instance_period.signs), first)
    return first


def first_sample(traces: Iterable[list[Trace]], first: float) -> float:
    """Its `ts`, if that is before `first`."""
    for its in traces:
        for trace in its:
            for one in () if trace.is_alert else trace.stretches[:2]:
                if -math.inf < one.first < first:
                    first = one.first
    return first
