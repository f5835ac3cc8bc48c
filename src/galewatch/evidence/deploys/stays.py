"""Reads instances' pasts from the tables, for the ledger and for verdicts.

Most instances that leave are never asked about again. So theirs are kept packed, and their late samples are
only noted until a verdict needs them.
"""

import math
import struct
from collections.abc import Iterable

from msgspec.structs import replace

from galewatch.evidence.deploys.ledger import Stay
from galewatch.evidence.deploys.releases import Shares, bounded
from galewatch.evidence.deploys.traces import Trace, traces_at, traces_in
from galewatch.evidence.readings import Readings
from galewatch.native.table import VARIANTS_MAX, Table
from galewatch.policy.schema import Subject

WHOLE_SERVICE = -1
"""In place of a slot, for the series that are about the service and not its instances."""
UNFILED_MAX = 64
"""How many late samples a stay notes before it files them."""
_LATE = struct.Struct("<qqddq")
"""A series of the fleet, a variant, a `ts`, a value and a position."""

Past = tuple[dict[str, list[Trace]], list[Trace], dict[str, int]]
"""A stay's `traces`, `signs` and `series`."""


class Pasts:
    """It lasts as long as a policy."""

    def __init__(self, seen: Readings, symptoms: Shares) -> None:
        self._seen, self.shares = seen, symptoms
        self.judged: dict[Subject, list[tuple[str, Table, str]]] = {"instance": [], "service": []}
        """Each condition that a rollback rests on, with its table and its signal."""
        self._others: dict[Subject, list[Table]] = {"instance": [], "service": []}
        for signal, tables in seen.tables.by_signal.items():
            if (of := seen.world.policy.signals[signal].of) in self.judged:
                its = [(name, seen.tables.with_heirs(name), signal) for name in tables if name in symptoms]
                self.judged[of] += its
                self._others[of] += () if its else (seen.tables.any_of(signal),)

    def of(self, of: Subject, slots: list[int]) -> list[Past]:
        found: list[Past] = [({}, [], {}) for _ in slots]
        in_fleet = self._seen.numbers.fleet_number
        for name, table, signal in self.judged[of]:
            numbers = self._seen.world.series[signal]
            for (traces, _, series), slot, its in zip(found, slots, traces_at(table, slots), strict=True):
                traces[name], series[name] = its, in_fleet(numbers.item(slot))
        for table in self._others[of]:
            for (_, signs, _), its in zip(found, traces_at(table, slots), strict=True):
                signs += its
        return found

    def of_instances(self, slots: list[int]) -> list[Stay]:
        """As they are now."""
        topology, pasts = self._seen.world.topology, self.of("instance", slots)
        return [
            Stay(
                fleet_slot,
                version=(version := topology.instance_version(slot)) and bounded(version),
                is_named=topology.is_listed(slot),
                is_ready=topology.is_ready(slot),
                traces=traces,
                signs=signs,
                series=series,
                id=self._seen.world.catalog.instance_ids[slot],
            )
            for slot, fleet_slot, (traces, signs, series) in zip(
                slots, self._seen.fleet_instances(slots), pasts, strict=True
            )
        ]

    def of_service(self, service: int) -> Stay:
        ((traces, signs, series),) = self.of("service", [service])
        return Stay(WHOLE_SERVICE, None, False, True, traces=traces, signs=signs, series=series)


def opened(stay: Stay, seen: Readings) -> Stay:
    """One that has left, unpacked and with its late samples in its traces."""
    if not (stay := stay.unpacked()).late:
        return stay
    rows, traces, policy = dict(stay.rows), dict(stay.traces), seen.world.policy
    for name in rows:
        table = seen.tables.by_condition[name]
        is_query = policy.signals[policy.conditions[name].signal].query
        heard = {trace.variant: trace.heard for trace in traces.get(name, ())}
        for series, variant, ts, value, position in _LATE.iter_unpack(stay.late):
            is_same_scrape = is_query and ts <= heard.get(variant, -math.inf)
            if series == stay.series[name] and not is_same_scrape:
                filed, heard[variant] = table.with_late_sample(rows[name], variant, ts, value, position), ts
                rows[name] = filed if len(filed) <= VARIANTS_MAX * table.row_type.itemsize else rows[name]
        if rows[name] is not stay.rows[name]:
            traces[name] = traces_in(table, rows[name])
    return replace(stay, rows=rows, traces=traces, late=b"")


def with_late_sample(stay: Stay, sample: tuple[int, int, float, float, int], seen: Readings) -> Stay:
    stay = replace(stay, late=stay.late + _LATE.pack(*sample))
    return stay if len(stay.late) < UNFILED_MAX * _LATE.size else opened(stay, seen).packed()


def all_traces(stay: Stay) -> list[Trace]:
    return [trace for its in (*stay.traces.values(), stay.signs) for trace in its]


def first_heard(stays: Iterable[Stay]) -> float:
    first = math.inf
    for stay in stays:
        first = first_sample((*stay.traces.values(), stay.signs), first)
    return first


def first_sample(traces: Iterable[list[Trace]], first: float) -> float:
    """Its `ts`, if that is before `first`."""
    for its in traces:
        for trace in its:
            for one in () if trace.is_alert else trace.stretches[:2]:
                if -math.inf < one.first < first:
                    first = one.first
    return first
