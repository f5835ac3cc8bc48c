"""Reads instances' pasts from the tables, for the ledger and for verdicts.

Most instances that leave are never asked about again. So their rows are only packed, and their late samples
are only noted, until a verdict needs them.
"""

import math
import struct
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from galewatch.evidence.conditions.tables import Tables, conditions_by_signal, needs_trace, rules_for
from galewatch.evidence.deploys.releases import Shares, bounded
from galewatch.evidence.deploys.storage.ledger import InstancePeriod, VersionLedger
from galewatch.evidence.deploys.traces import Trace, traces_at, traces_in
from galewatch.evidence.stored.numbers import FleetNumbers
from galewatch.native.parting import Parting
from galewatch.native.table import ConditionTable
from galewatch.native.table_layout import VARIANTS_MAX
from galewatch.policy.schema import Policy, Subject

WHOLE_SERVICE = -1
"""In place of a slot, for the series that are about the service and not its instances."""
UNFILED_MAX = 64
"""How many late samples a stay notes before it files them."""
_LATE = struct.Struct("<qqddq")
"""A series of the fleet, a variant, a `ts`, a value and a position."""
_SERIES = struct.Struct("<q")

_decode_parting = msgspec.msgpack.Decoder(list[tuple[list[Trace], bytes]]).decode

Past = tuple[dict[str, list[Trace]], list[Trace], dict[str, int]]
"""A stay's `traces`, `signs` and `series`."""


class InstanceHistoryReader:
    """It lasts as long as a policy."""

    def __init__(self, tables: Tables, numbers: FleetNumbers, symptoms: Shares) -> None:
        self._tables, self._world, self._numbers, self.shares = tables, tables.world, numbers, symptoms
        self.judged: dict[Subject, list[tuple[str, ConditionTable, str]]] = {"instance": [], "service": []}
        """Each condition that a rollback rests on, with its table and its signal."""
        self._others: dict[Subject, list[ConditionTable]] = {"instance": [], "service": []}
        for signal, by_name in tables.by_signal.items():
            if (of := self._world.policy.signals[signal].of) in self.judged:
                judged = [(name, tables.with_heirs[name], signal) for name in by_name if name in symptoms]
                self.judged[of] += judged
                self._others[of] += () if judged else (tables.any_of(signal),)
        self.parting = Parting(
            [table for _, table, _ in self.judged["instance"]],
            self._others["instance"],
            [
                table
                for signal in tables.signals_of["instance"]
                for table in tables.by_signal[signal].values()
            ],
        )
        self._series_numbers = struct.Struct(f"<{len(self.judged['instance'])}q")

    def of(self, of: Subject, slots: list[int]) -> list[Past]:
        found: list[Past] = [({}, [], {}) for _ in slots]
        in_fleet = self._numbers.fleet_number
        for name, table, signal in self.judged[of]:
            numbers = self._world.series[signal]
            for (traces, _, series), slot, own in zip(found, slots, traces_at(table, slots), strict=True):
                traces[name], series[name] = own, in_fleet(numbers.item(slot))
        for table in self._others[of]:
            for (_, signs, _), own in zip(found, traces_at(table, slots), strict=True):
                signs += own
        return found

    def of_instances(self, slots: list[int]) -> list[InstancePeriod]:
        """Returns their periods so far."""
        topology, pasts = self._world.topology, self.of("instance", slots)
        return [
            InstancePeriod(
                self._numbers.fleet_slot("instance", slot),
                version=(version := topology.instance_version(slot)) and bounded(version),
                is_named=topology.is_listed(slot),
                is_ready=topology.is_ready(slot),
                traces=traces,
                signs=signs,
                series=series,
                id=self._world.catalog.instance_ids[slot],
            )
            for slot, (traces, signs, series) in zip(slots, pasts, strict=True)
        ]

    def of_service(self, service: int) -> InstancePeriod:
        ((traces, signs, series),) = self.of("service", [service])
        return InstancePeriod(WHOLE_SERVICE, None, False, True, traces=traces, signs=signs, series=series)

    # Instances that have left

    def pack(self, slot: int) -> bytes:
        """Returns an instance's `InstancePeriod.parting`, and sets `parting.found`."""
        numbers = b""
        for _, _, signal in self.judged["instance"]:
            numbers += _SERIES.pack(self._numbers.fleet_number(self._world.series[signal].item(slot)))
        return numbers + self.parting.pack(slot)

    def unpacked(self, period: InstancePeriod) -> InstancePeriod:
        """Returns the period with its traces and rows, but without its late samples in them."""
        if not period.parting:
            return period.unpacked()
        by_table = _decode_parting(self.parting.read(period.parting[self._series_numbers.size :]))
        traces, series, rows, signs = {}, {}, {}, []
        for at, number in enumerate(self._series_numbers.unpack_from(period.parting)):
            series[name := self.judged["instance"][at][0]] = number
            traces[name], rows[name] = by_table[at]
        for other_traces, _ in by_table[len(series) :]:
            signs += other_traces
        return replace(period, parting=b"", traces=traces, signs=signs, series=series, rows=rows)

    def detached(self, ledger: VersionLedger) -> VersionLedger:
        """Returns the ledger in a form that needs no table, as it must be when the tables' rules change."""
        departed = (
            self.unpacked(period).packed() if period.parting else period for period in ledger.departed
        )
        return replace(ledger, departed=tuple(departed))

    def opened(self, period: InstancePeriod) -> InstancePeriod:
        """Returns the period unpacked, and with its late samples in its traces."""
        if not (period := self.unpacked(period)).late:
            return period
        rows, traces, policy = dict(period.rows), dict(period.traces), self._world.policy
        for name in rows:
            table = self._tables.with_heirs[name]
            is_query = policy.signals[policy.conditions[name].signal].query
            heard = {trace.variant: trace.heard for trace in traces.get(name, ())}
            for series, variant, ts, value, position in _LATE.iter_unpack(period.late):
                is_same_scrape = is_query and ts <= heard.get(variant, -math.inf)
                if series == period.series[name] and not is_same_scrape:
                    filed, heard[variant] = (
                        table.with_late_sample(rows[name], variant, ts, value, position),
                        ts,
                    )
                    rows[name] = filed if len(filed) <= VARIANTS_MAX * table.row_type.itemsize else rows[name]
            if rows[name] is not period.rows[name]:
                traces[name] = traces_in(table, rows[name])
        return replace(period, rows=rows, traces=traces, late=b"")

    def with_late_sample(
        self, period: InstancePeriod, sample: tuple[int, int, float, float, int]
    ) -> InstancePeriod:
        period = replace(period, late=period.late + _LATE.pack(*sample))
        return period if len(period.late) < UNFILED_MAX * _LATE.size else self.opened(period).packed()


def read_departures_alike(old: Policy, new: Policy) -> bool:
    """Tells whether two policies surely give instances the same tables, with the same rules."""

    def tables_of(policy: Policy) -> object:
        return [
            (
                signal,
                policy.signals[signal],
                name,
                policy.conditions.get(name),
                rules_for(policy, signal, name),
                needs_trace(policy, signal, name),
            )
            for signal, names in conditions_by_signal(policy).items()
            if policy.signals[signal].of == "instance"
            for name in names
        ]

    return tables_of(old) == tables_of(new)


def all_traces(instance_period: InstancePeriod) -> list[Trace]:
    return [trace for listed in (*instance_period.traces.values(), instance_period.signs) for trace in listed]


def first_heard(instance_periods: Iterable[InstancePeriod]) -> float:
    first = math.inf
    for instance_period in instance_periods:
        first = first_sample((*instance_period.traces.values(), instance_period.signs), first)
    return first


def first_sample(traces: Iterable[list[Trace]], first: float) -> float:
    """Returns the `ts` of the traces' earliest sample, or `first` if that is earlier."""
    for listed in traces:
        for trace in listed:
            for stretch in () if trace.is_alert else trace.stretches[:2]:
                if -math.inf < stretch.first < first:
                    first = stretch.first
    return first
