"""Samples that name an instance before the inventory lists it. If it joins, they speak of its version.

They fire no condition. Only verdicts read them, as the beginning of the instance's traces. Without them a
version would leave no trace if the inventory lagged by most of its life.

Keeping them and reading them are both rationed. What is left out makes its instance unclear, and never well.
"""

from __future__ import annotations

import copy
import math
import struct
from collections import OrderedDict, defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping
from itertools import pairwise
from typing import TYPE_CHECKING

import msgspec
import numpy as np
from msgspec.structs import replace

from galewatch.evidence.allowance import Allowance
from galewatch.evidence.deploys.ledger import KEPT_S
from galewatch.evidence.deploys.traces import LATE_S, Trace, traces_in, unknown_until_a_run, unread
from galewatch.evidence.facts.early import NAME_CHARACTERS_MAX, SUBJECTS_MAX
from galewatch.evidence.frames.variants import MARKS, Origin, origin_of
from galewatch.native.table import VARIANTS_MAX, Table
from galewatch.policy.catalog import STRAY
from galewatch.policy.world import World

if TYPE_CHECKING:
    from galewatch.evidence.frames.samples import Samples
    from galewatch.evidence.retraction import Retraction

SAMPLES_MAX = 128
"""Of one instance and signal. The oldest give way."""
_SAMPLE = struct.Struct("<qddq")
"""A variant, a `ts`, a value and a position."""

_ANNOTATED_AT_ONCE = 256
ANY_SERVICE = ""

Name = tuple[str, str, str]
"""A signal, a service and an instance's id."""


class Newcomer(msgspec.Struct, frozen=True, array_like=True, gc=False):
    name: Name
    host: str | None
    time: float
    """The log time of its last sample."""
    samples: bytes

    @property
    def count(self) -> int:
        return len(self.samples) // _SAMPLE.size

    @property
    def first(self) -> float:
        """The `ts` of the sample that came first."""
        return float(_SAMPLE.unpack_from(self.samples)[1])

    def traces(self, table: Table) -> list[Trace]:
        """A sample that has been retracted still shows that its instance ran."""
        rows, heard = defaultdict[int, bytes](bytes), defaultdict[int, float](lambda: -math.inf)
        for variant, ts, value, position in _SAMPLE.iter_unpack(self.samples):
            if variant in rows or len(rows) < VARIANTS_MAX:
                rows[variant] = table.with_late_sample(rows[variant], variant, ts, value, position)
                heard[variant] = max(ts, heard[variant])
        found = [
            replace(trace, heard=heard[variant])
            for variant, row in rows.items()
            for traces in traces_in(table, np.frombuffer(row, table.row_type)).values()
            for trace in traces
        ]
        if self.count < SAMPLES_MAX:
            return found
        # The samples that gave way may have made it fire.
        return [
            replace(one, stretches=tuple(unknown_until_a_run(one.stretches, table.rule))) for one in found
        ]


class Rations(msgspec.Struct, array_like=True):
    """All are in samples."""

    keeping: Allowance = msgspec.field(default_factory=lambda: Allowance(per_s=2000.0, burst=40_000))
    noting: Allowance = msgspec.field(default_factory=lambda: Allowance(per_s=1000.0, burst=10_000))
    """Of those that are not kept, which service each was of."""
    reading: Allowance = msgspec.field(default_factory=lambda: Allowance(per_s=5000.0, burst=50_000))


class Gap(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """That some samples of a service's unlisted instances were not kept."""

    service: str
    first: float
    """The earliest `ts` among them."""
    time: float
    """A log time by which the last had come."""


class Unlisted:
    def __init__(
        self, newcomers: Iterable[Newcomer] = (), gaps: Iterable[Gap] = (), rations: Rations | None = None
    ) -> None:
        self.newcomers = OrderedDict((one.name, one) for one in newcomers)
        """The one that has been quiet the longest comes first."""
        self.gaps = OrderedDict((one.service, one) for one in gaps)
        """In the same order."""
        self.rations = copy.deepcopy(rations) or Rations()

    def hear(self, samples: Samples, start: int, stop: int, signals: Container[str], world: World) -> None:
        """Takes the strays of these signals among some rows, which have been resolved."""
        if not world.topology.listed:
            return
        (rows,) = (samples.series[start:stop] == STRAY).nonzero()
        if not len(rows):
            return
        rows += start
        bounds = samples.positions[rows].searchsorted([first for first, _ in samples.spans]).tolist()
        for (_, time), (first, end) in zip(samples.spans, pairwise([*bounds, len(rows)]), strict=True):
            for row, name, host in _named(samples, rows[first:end].tolist(), signals, world):
                ts = min(samples.ts.item(row), time)
                if self.rations.keeping.take(1, time):
                    self._keep(samples, row, name, host, ts, time)
                elif self.rations.noting.take(1, time):
                    self._miss(name[1], ts, time)
                else:
                    self._miss(ANY_SERVICE, time - LATE_S, time)
                    break

    def _keep(self, samples: Samples, row: int, name: Name, host: str | None, ts: float, time: float) -> None:
        variant = 0 if samples.variants is None else samples.variants.item(row)
        value, position = samples.value.item(row), samples.positions.item(row)
        is_sample = not (variant & MARKS or origin_of(variant) == Origin.ALERT or math.isnan(value))
        if is_sample and max(len(name[2]), len(host or "")) <= NAME_CHARACTERS_MAX:
            self._add(name, host, time, _SAMPLE.pack(variant, ts, value, position))

    def _add(self, name: Name, host: str | None, time: float, sample: bytes) -> None:
        earlier = old.samples[-(SAMPLES_MAX - 1) * _SAMPLE.size :] if (old := self._take(name, time)) else b""
        self.newcomers[name] = Newcomer(name, host, time, earlier + sample)
        while (oldest := next(iter(self.newcomers.values()))).time + KEPT_S < time:
            del self.newcomers[oldest.name]
        if len(self.newcomers) > SUBJECTS_MAX:
            del self.newcomers[oldest.name]
            self._miss(oldest.name[1], oldest.first, time)

    def _miss(self, service: str, ts: float, time: float) -> None:
        if gap := self._gap(service, time):
            if gap.first <= ts and time <= gap.time:
                return
            ts = min(ts, gap.first)
        self.gaps[service] = Gap(service, ts, time)
        self.gaps.move_to_end(service)
        while (oldest := next(iter(self.gaps.values()))).time + KEPT_S < time:
            del self.gaps[oldest.service]

    def _gap(self, service: str, time: float) -> Gap | None:
        found = self.gaps.get(service)
        return found if found and found.time + KEPT_S >= time else None

    def _take(self, name: Name, time: float) -> Newcomer | None:
        found = self.newcomers.pop(name, None)
        return found if found and found.time + KEPT_S >= time else None

    def traces(self, name: Name, tables: Mapping[str, Table], time: float) -> dict[str, list[Trace]]:
        """By condition, of an instance that is now listed. Its samples are given up."""
        one = self._take(name, time)
        gaps = [gap for service in (name[1], ANY_SERVICE) if (gap := self._gap(service, time))]
        if one and not gaps and self.rations.reading.take(cost := one.count * len(tables), time) == cost:
            return {condition: one.traces(table) for condition, table in tables.items()}
        lost: list[Newcomer | Gap] = [one, *gaps] if one else [*gaps]
        if not lost:
            return {}
        trace = unread(min(its.first for its in lost), max(its.time for its in lost))
        return {condition: [trace] for condition in tables}

    def retract(self, retraction: Retraction) -> None:
        if retraction.names is None:
            return
        signal, service, host = retraction.names
        for name, one in list(self.newcomers.items()):
            if name[0] == signal and service in (None, name[1]) and host in (None, one.host):
                kept = (
                    _SAMPLE.pack(variant, ts, math.nan if retraction.covers(position) else value, position)
                    for variant, ts, value, position in _SAMPLE.iter_unpack(one.samples)
                )
                self.newcomers[name] = replace(one, samples=b"".join(kept))


def _named(
    samples: Samples, rows: list[int], signals: Container[str], world: World
) -> Iterator[tuple[int, Name, str | None]]:
    """The strays that name an instance of a known service, and their hosts. Names are read only as needed."""
    for at in range(0, len(rows), _ANNOTATED_AT_ONCE):
        samples.annotate(some := rows[at : at + _ANNOTATED_AT_ONCE], signals)
        for row in some:
            if id_ := samples.stray_instances.get(position := samples.positions.item(row)):
                signal, service, host, _ = samples.strays[position]
                if signal in signals and service and service in world.topology:
                    yield row, (signal, service, id_), host
