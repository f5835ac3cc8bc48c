"""Samples that name an instance before the inventory lists it. If it joins, they speak of its version.

They fire no condition. Only verdicts read them, as the beginning of the instance's traces. Without them a
version would leave no trace if the inventory lagged by most of its life.

Keeping them and reading them are both rationed. What is left out makes its instance unclear, and never well.
"""

import math
import struct
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping

import msgspec
from msgspec.structs import replace

from galewatch.evidence.deploys.storage.ledger import KEPT_S
from galewatch.evidence.deploys.traces import LATE_S, Trace, traces_in, unknown_until_a_run, unread
from galewatch.evidence.facts.early import NAME_CHARACTERS_MAX
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import MARKS, Origin, origin_of
from galewatch.evidence.rations import COMMON, Rations
from galewatch.evidence.retraction import Retraction
from galewatch.native.table import ConditionTable
from galewatch.native.table_layout import VARIANTS_MAX
from galewatch.policy.catalog import STRAY
from galewatch.policy.partitions import partition_of
from galewatch.policy.world import World

SAMPLES_MAX = 128
"""Of one instance and signal. The oldest give way."""
_SAMPLE = struct.Struct("<qddq")
"""A variant, a `ts`, a value and a position."""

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
    def partition(self) -> int:
        return partition_of("service", self.name[1])

    @property
    def count(self) -> int:
        return len(self.samples) // _SAMPLE.size

    @property
    def first(self) -> float:
        """The `ts` of the sample that came first."""
        return float(_SAMPLE.unpack_from(self.samples)[1])

    def traces(self, table: ConditionTable, choice: int, is_query: bool) -> list[Trace]:
        """A sample that has been retracted still shows that its instance ran."""
        rows, heard = defaultdict[int, bytes](bytes), defaultdict[int, float](lambda: -math.inf)
        for variant, ts, value, position in _SAMPLE.iter_unpack(self.samples):
            if is_query and ts <= heard[variant]:  # Another answer from the same scrape.
                continue
            if variant in rows or len(rows) < VARIANTS_MAX:
                rows[variant] = table.with_late_sample(rows[variant], variant, ts, value, position, choice)
                heard[variant] = max(ts, heard[variant])
        found = [
            replace(trace, heard=heard[variant])
            for variant, row in rows.items()
            for trace in traces_in(table, row)
        ]
        if self.count < SAMPLES_MAX:
            return found
        # The samples that gave way may have made it fire.
        return [
            replace(one, stretches=tuple(unknown_until_a_run(one.stretches, table.rule))) for one in found
        ]


class Gap(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """That some samples of a service's unlisted instances were not kept."""

    service: str
    first: float
    """The earliest `ts` among them."""
    time: float
    """A log time by which the last had come."""
    among: int = COMMON
    """For `ANY_SERVICE`: the partition of that service."""

    @property
    def partition(self) -> int:
        return partition_of("service", self.service) if self.service else self.among


class Unlisted:
    def __init__(self, rations: Rations) -> None:
        self._rations = rations
        self._newcomers = defaultdict[int, OrderedDict[Name, Newcomer]](OrderedDict)
        """By partition. The one that has been quiet the longest comes first."""
        self._gaps: dict[tuple[int, str], Gap] = {}
        """By partition and service."""

    @property
    def has_any(self) -> bool:
        return bool(self._gaps or self._newcomers)

    def may_have(self, service: str) -> bool:
        """Whether `traces` could find anything for one of its instances."""
        return bool(self._gaps or self._newcomers.get(partition_of("service", service)))

    @property
    def newcomers(self) -> list[Newcomer]:
        return [one for _, its in sorted(self._newcomers.items()) for one in its.values()]

    @property
    def gaps(self) -> list[Gap]:
        return [self._gaps[key] for key in sorted(self._gaps)]

    def load(self, newcomers: Iterable[Newcomer], gaps: Iterable[Gap]) -> None:
        for one in newcomers:
            self._newcomers[one.partition][one.name] = one
        self._gaps.update(((one.partition, one.service), one) for one in gaps)

    def counts(self) -> Counter[int]:
        """How many newcomers each partition has."""
        return Counter({partition: len(its) for partition, its in self._newcomers.items()})

    def expire(self, time: float) -> None:
        """Frees the room of whatever has lapsed."""
        for room in self._newcomers.values():
            _drop_lapsed(room, time)
        self._gaps = {key: one for key, one in self._gaps.items() if one.time + KEPT_S >= time}

    def hear(
        self,
        samples: Samples,
        start: int,
        stop: int,
        signals: Container[str],
        world: World,
    ) -> None:
        """Takes the strays of these signals among some rows, which have been resolved."""
        # Rows without frames were dealt, and whoever dealt them asked this of the whole fleet.
        if not samples.stray_instances or (samples.frames and not world.topology.listed):
            return
        (rows,) = (samples.series[start:stop] == STRAY).nonzero()
        if not len(rows):
            return
        rows += start
        are_named = list(map(samples.stray_instances.__contains__, samples.positions.take(rows).tolist()))
        rows = rows[are_named]
        for span, first, end in samples.spans_of(rows):
            time = samples.spans[span][1]
            spent = set[int]()
            for row, name, host in _named(samples, rows[first:end].tolist(), signals, world):
                if (partition := partition_of("service", name[1])) in spent:
                    continue
                variant = 0 if samples.variants is None else samples.variants.item(row)
                ts, value = min(samples.ts.item(row), time), samples.value.item(row)
                is_sample = not (variant & MARKS or origin_of(variant) == Origin.ALERT or math.isnan(value))
                if not is_sample or max(len(name[2]), len(host or "")) > NAME_CHARACTERS_MAX:
                    continue
                if self._rations.take(partition, "keeping", 1, time):
                    sample = _SAMPLE.pack(variant, ts, value, samples.positions.item(row))
                    self._add(partition, Newcomer(name, host, time, sample))
                elif self._rations.take(partition, "noting", 1, time):
                    self._miss(partition, Gap(name[1], ts, time))
                else:
                    self._miss(partition, Gap(ANY_SERVICE, time - LATE_S, time, partition))
                    spent.add(partition)

    def _add(self, partition: int, new: Newcomer) -> None:
        if old := self._take(partition, new.name, new.time):
            new = replace(new, samples=old.samples[-(SAMPLES_MAX - 1) * _SAMPLE.size :] + new.samples)
        room = self._newcomers[partition]
        room[new.name] = new
        _drop_lapsed(room, new.time)
        if len(room) > self._rations.most(partition, "newcomers"):
            self._push_out(partition, new.time)

    def _push_out(self, partition: int, time: float) -> None:
        _, oldest = self._newcomers[partition].popitem(last=False)
        self._miss(partition, Gap(oldest.name[1], oldest.first, time))

    def _miss(self, partition: int, new: Gap) -> None:
        if old := self._gap(partition, new.service, new.time):
            new = replace(new, first=min(new.first, old.first))
        self._gaps[partition, new.service] = new

    def _gap(self, partition: int, service: str, time: float) -> Gap | None:
        found = self._gaps.get((partition, service))
        return found if found and found.time + KEPT_S >= time else None

    def _take(self, partition: int, name: Name, time: float) -> Newcomer | None:
        found = self._newcomers[partition].pop(name, None)
        return found if found and found.time + KEPT_S >= time else None

    def traces(
        self, name: Name, slot: int, tables: Mapping[str, ConditionTable], time: float, is_query: bool = False
    ) -> dict[str, list[Trace]]:
        """By condition, of an instance that is now listed. Its samples are given up."""
        one = self._take(partition := partition_of("service", name[1]), name, time)
        places = (partition, name[1]), (partition, ANY_SERVICE), (COMMON, ANY_SERVICE)
        gaps = [gap for place in places if (gap := self._gap(*place, time))]
        cost = one.count * len(tables) if one else 0
        # A counter's or a text's samples mean nothing without the meter, which has not seen them.
        is_readable = not gaps and not any(table.rule.window_s for table in tables.values())
        if one and is_readable and self._rations.take(partition, "reading", cost, time) == cost:
            return {
                condition: one.traces(table, table.choice_at(slot), is_query)
                for condition, table in tables.items()
            }
        lost: list[Newcomer | Gap] = [one, *gaps] if one else [*gaps]
        if not lost:
            return {}
        trace = unread(min(its.first for its in lost), max(its.time for its in lost))
        return {condition: [trace] for condition in tables}

    def retract(self, retraction: Retraction) -> None:
        if retraction.names is None:
            return
        signal, service, host = retraction.names
        for one in self.newcomers:
            if one.name[0] == signal and service in (None, one.name[1]) and host in (None, one.host):
                kept = (
                    _SAMPLE.pack(variant, ts, math.nan if retraction.covers(position) else value, position)
                    for variant, ts, value, position in _SAMPLE.iter_unpack(one.samples)
                )
                self._newcomers[one.partition][one.name] = replace(one, samples=b"".join(kept))


def _drop_lapsed(room: OrderedDict[Name, Newcomer], time: float) -> None:
    while room and next(iter(room.values())).time + KEPT_S < time:
        room.popitem(last=False)


def _named(
    samples: Samples, rows: list[int], signals: Container[str], world: World
) -> Iterator[tuple[int, Name, str | None]]:
    """Those of some strays whose instance is of a known service, and their hosts."""
    for row in rows:
        signal, service, host, _ = samples.strays[position := samples.positions.item(row)]
        if signal in signals and service and service in world.topology:
            yield row, (signal, service, samples.stray_instances[position]), host
