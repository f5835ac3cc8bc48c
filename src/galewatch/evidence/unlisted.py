"""Samples that name an instance before the inventory lists it. If it joins, they speak of its version.

They fire no condition. Only verdicts read them, as the beginning of the instance's traces. Without them a
version would leave no trace if the inventory lagged by most of its life.
"""

from __future__ import annotations

import math
import struct
from collections import defaultdict
from collections.abc import Container
from typing import TYPE_CHECKING

import msgspec
import numpy as np
from msgspec.structs import replace

from galewatch.evidence.early import NAME_CHARACTERS_MAX, SUBJECTS_MAX
from galewatch.evidence.ledger import KEPT_S
from galewatch.evidence.traces import Trace, traces_in
from galewatch.evidence.variants import MARKS, Origin, origin_of
from galewatch.native.table import VARIANTS_MAX, Table
from galewatch.policy.catalog import STRAY
from galewatch.policy.world import World

if TYPE_CHECKING:
    from galewatch.evidence.retraction import Retraction
    from galewatch.evidence.samples import Samples

SAMPLES_MAX = 128
"""Of one instance and signal. The oldest give way."""
_SAMPLE = struct.Struct("<qddq")
"""A variant, a `ts`, a value and a position."""

Name = tuple[str, str, str]
"""A signal, a service and an instance's id."""


class Newcomer(msgspec.Struct, frozen=True, array_like=True, gc=False):
    name: Name
    host: str | None
    time: float
    """The log time of its last sample."""
    samples: bytes

    def traces(self, table: Table) -> list[Trace]:
        """A sample that has been retracted still shows that its instance ran."""
        rows, heard = defaultdict[int, bytes](bytes), defaultdict[int, float](lambda: -math.inf)
        for variant, ts, value, position in _SAMPLE.iter_unpack(self.samples):
            if variant in rows or len(rows) < VARIANTS_MAX:
                rows[variant] = table.with_late_sample(rows[variant], variant, ts, value, position)
                heard[variant] = max(ts, heard[variant])
        return [
            replace(trace, heard=heard[variant])
            for variant, row in rows.items()
            for traces in traces_in(table, np.frombuffer(row, table.row_type)).values()
            for trace in traces
        ]


class Unlisted:
    def __init__(self) -> None:
        self.newcomers: dict[Name, Newcomer] = {}
        """The one that has been quiet the longest comes first."""

    def hear(self, samples: Samples, start: int, stop: int, signals: Container[str], world: World) -> None:
        """Takes the strays of these signals among some rows, which have been resolved."""
        if not world.topology.listed:
            return
        rows = (start + np.flatnonzero(samples.series[start:stop] == STRAY)).tolist()
        samples.annotate(rows, signals)
        for row in rows:
            position = samples.positions.item(row)
            if not (id_ := samples.stray_instances.get(position)):
                continue
            signal, service, host, _ = samples.strays[position]
            if not (signal in signals and service and service in world.topology):
                continue
            variant = 0 if samples.variants is None else samples.variants.item(row)
            time, value = samples.time_at(position), samples.value.item(row)
            is_sample = not (variant & MARKS or origin_of(variant) == Origin.ALERT or math.isnan(value))
            if is_sample and max(len(id_), len(host or "")) <= NAME_CHARACTERS_MAX:
                sample = _SAMPLE.pack(variant, min(samples.ts.item(row), time), value, position)
                self._add((signal, service, id_), host, time, sample)

    def _add(self, name: Name, host: str | None, time: float, sample: bytes) -> None:
        earlier = old.samples[-(SAMPLES_MAX - 1) * _SAMPLE.size :] if (old := self.take(name, time)) else b""
        self.newcomers[name] = Newcomer(name, host, time, earlier + sample)
        while True:
            oldest = next(iter(self.newcomers.values()))
            if len(self.newcomers) <= SUBJECTS_MAX and oldest.time + KEPT_S >= time:
                return
            del self.newcomers[oldest.name]

    def take(self, name: Name, time: float) -> Newcomer | None:
        found = self.newcomers.pop(name, None)
        return found if found and found.time + KEPT_S >= time else None

    def retract(self, retraction: Retraction) -> None:
        if retraction.names is None:
            return
        signal, service, host = retraction.names
        for name, one in self.newcomers.items():
            if name[0] == signal and service in (None, name[1]) and host in (None, one.host):
                kept = (
                    _SAMPLE.pack(variant, ts, math.nan if retraction.covers(position) else value, position)
                    for variant, ts, value, position in _SAMPLE.iter_unpack(one.samples)
                )
                self.newcomers[name] = replace(one, samples=b"".join(kept))
