"""A run of events as bare columns: what the gate folds, and what it feeds to replicas.

A run is read with no regard to the policy or the inventory, which may change in the middle of it. Whoever
folds it uses a `Resolver`, which puts right the series that a gateway numbered by an older catalog.
"""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass, field, replace
from functools import cache, cached_property
from typing import Any

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from galewatch.evidence.deploys.releases import bounded
from galewatch.evidence.event import NO_HOST, NO_INSTANCE, pod_number
from galewatch.evidence.frames.frame import Detail, Frame
from galewatch.evidence.frames.provenance import LABELLED
from galewatch.evidence.frames.variants import BARE, PLAIN, as_labelled, mark_early
from galewatch.log.entries import Entry, Kind
from galewatch.native.deal import absent_rows, gathered
from galewatch.native.library import Columns, Floats, Integers, new_columns
from galewatch.native.planes import Packed, pack, unpack
from galewatch.policy.catalog import STRAY, Key, Names
from galewatch.policy.world import World

Span = tuple[int, float]
"""The log time from this position on."""

PACKED_ROWS_MIN = 5000
"""Fewer are quicker to send as plain bytes."""
_PLAIN_TYPES = "<u4", "<u4", "<f8", "<f8"


class PackedSamples(msgspec.Struct, frozen=True, array_like=True):
    offsets: Packed | bytes
    """From the first span's position."""
    series: Packed | bytes
    ts: Packed | bytes
    value: Packed | bytes
    count: int
    spans: list[Span]
    versions: dict[int, str]
    variants: Packed | None
    strays: dict[int, Key]
    catalog_versions: list[int]
    pods: Packed | None = None
    stray_instances: dict[int, str] = {}
    kinships: Packed | None = None
    labels: dict[int, dict[str, str]] = {}


_decoder = msgspec.msgpack.Decoder(PackedSamples)


def compress(pieces: Sequence[PackedSamples]) -> list[bytes]:
    """To about half, in one long step that frees the interpreter."""
    if not pieces:
        return []
    encoded: list[Any] = [msgspec.msgpack.encode(piece) for piece in pieces]
    compressed = zstandard.ZstdCompressor(level=1).multi_compress_to_buffer(encoded)
    return [compressed[number].tobytes() for number in range(len(pieces))]


@dataclass(frozen=True)
class Samples:
    positions: Integers
    series: Integers
    ts: Floats
    value: Floats
    spans: list[Span]
    versions: dict[int, str]
    """The text of deploy events, by position."""
    variants: Integers | None = None
    """None if all are plain."""
    strays: dict[int, Key] = field(default_factory=dict)
    """What events with no series named, by position."""
    catalog_versions: list[int] = field(default_factory=list)
    """Under which each span was numbered. Empty if they are all of the present catalog."""
    frames: Sequence[Frame] = ()
    """One for each span, if the run was read from the log. Then `annotate` fills the dictionaries."""
    pods: Integers | None = None
    """As in `Rows`. Once the run has been resolved, none is `NO_HOST`."""
    stray_instances: dict[int, str] = field(default_factory=dict)
    """The instances that `strays` named, by position."""
    ignores_labels: bool = False
    """It is to be folded as the earlier release that stored it did."""
    kinships: Integers | None = None
    """As in `Rows`."""
    labels: dict[int, dict[str, str]] = field(default_factory=dict)
    """Of a run that was packed: those of its `LABELLED` rows, by position."""

    @property
    def columns(self) -> Columns:
        return self.positions, self.series, self.ts, self.value

    @property
    def optional_columns(self) -> tuple[Integers | None, ...]:
        return self.variants, self.pods, self.kinships

    @classmethod
    def read(cls, entries: Sequence[Entry]) -> "Samples":
        """The events among some entries, in log order."""
        frames = [Frame(entry) for entry in entries if entry.kind is Kind.EVENTS and entry.count]
        if not frames:
            return _NONE
        return cls(
            *Frame.columns_of(frames),
            spans=[(frame.entry.first, frame.entry.time) for frame in frames],
            versions={},
            variants=_joined(frames, [frame.variants() for frame in frames]),
            catalog_versions=[frame.catalog_version for frame in frames],
            frames=frames,
            pods=_joined(frames, [frame.pods() for frame in frames]),
            kinships=_joined(frames, [frame.kinships() for frame in frames]),
        )

    def annotate(self, rows: Iterable[int], signals: Container[str]) -> None:
        """Looks up these rows' text, and their names if they are strays of one of these signals.

        Details are decoded only when they are asked for, and a packed run has only those that were.
        """
        for row in rows if self.frames else ():
            position = self.positions.item(row)
            if (detail := self._detail_at(position)) is None:
                continue
            if detail.key:
                if detail.is_unread or detail.key[0] not in signals:
                    continue
                self.strays[position] = detail.key
                if detail.instance:
                    self.stray_instances[position] = detail.instance
            if text := detail.text or detail.integer:
                self.versions[position] = bounded(text)

    def _detail_at(self, position: int) -> Detail | None:
        frame = self.frames[bisect_right(self.spans, (position, math.inf)) - 1]
        return frame.detail(position - frame.entry.first)

    def labels_at(self, row: int) -> dict[str, str]:
        """Of a row that is `LABELLED`."""
        position = self.positions.item(row)
        detail = self._detail_at(position) if self.frames else None
        return (detail.labels if detail else self.labels.get(position)) or {}

    def _labels_by_piece(
        self, counts: Sequence[int], rows: Integers | None
    ) -> list[dict[int, dict[str, str]]]:
        pieces: list[dict[int, dict[str, str]]] = [{} for _ in counts]
        if self.kinships is not None and self.kinships.max(initial=0) >= LABELLED:
            chosen = np.arange(len(self.series)) if rows is None else rows
            places = np.flatnonzero(self.kinships.take(chosen) >= LABELLED)
            numbers = np.cumsum(counts).searchsorted(places, "right")
            for number, row in zip(numbers.tolist(), chosen.take(places).tolist(), strict=True):
                pieces[number][self.positions.item(row)] = self.labels_at(row)
        return pieces

    def variant_of_statement(self, row: int) -> int:
        """Up to 0.6.0 a plain event's labels were only among its details."""
        variant = PLAIN if self.variants is None else self.variants.item(row)
        if variant != PLAIN or self.ignores_labels or not self.frames:
            return variant
        detail = self._detail_at(self.positions.item(row))
        return as_labelled(detail.labels) if detail else PLAIN

    def labelled_through(self, index: int) -> "Samples":
        """With variants for the labelled events that a release up to 0.6.0 stored, as far as that entry."""
        variants = np.zeros(len(self.series), np.int64) if self.variants is None else self.variants.copy()
        variant_of = cache(lambda labels: as_labelled(dict(labels)))
        for frame in (frame for frame in self.frames if frame.entry.index <= index):
            first, stop = self.positions.searchsorted([frame.entry.first, frame.entry.last + 1]).tolist()
            for row in np.flatnonzero(variants[first:stop] == PLAIN).tolist() if frame.has_details else ():
                labels = (detail := frame.details.get(row)) and detail.labels
                if labels and (which := variant_of(tuple(labels.items()))) != BARE:
                    variants[first + row] = which
        return replace(self, variants=variants) if variants.any() else self

    def time_at(self, position: int) -> float:
        return self.spans[bisect_right(self.spans, (position, math.inf)) - 1][1]

    def version_at(self, row: int) -> str | None:
        """Of a deploy that has been annotated: its text, or else a build number that came as its value."""
        value = self.value.item(row)
        return self.versions.get(self.positions.item(row)) or (
            str(int(value)) if value.is_integer() else None
        )

    def resolved(self, world: World) -> "Samples":
        """For a reader that does not fold, of a run with no edit in it. Deploys are annotated."""
        resolver = Resolver(self)
        resolver.resolve_before(2**63 - 1, world)
        resolver.samples.annotate(world.deploys_among(resolver.samples.series).tolist(), world.policy.signals)
        return resolver.samples

    def statements_among(self, world: World) -> list[int]:
        """The rows of facts and deploys, also of a subject that has no series. The run must be resolved."""
        signals = {name for name, signal in world.policy.signals.items() if signal.role != "sample"}
        self.annotate(np.flatnonzero(self.series == STRAY).tolist(), signals)
        numbers = [one for one in np.unique(self.series).tolist() if world.signal_of(one) in signals]
        strays = [position for position, key in self.strays.items() if key[0] in signals]
        is_stated = np.isin(self.series, numbers) | ((self.series == STRAY) & np.isin(self.positions, strays))
        rows: list[int] = np.flatnonzero(is_stated).tolist()
        return rows

    def select(self, rows: Integers | NDArray[np.bool_] | slice) -> "Samples":
        columns = self.positions[rows], self.series[rows], self.ts[rows], self.value[rows]
        return self.with_rows(columns, *(None if its is None else its[rows] for its in self.optional_columns))

    def with_rows(
        self,
        columns: Sequence[NDArray[Any]],
        variants: Integers | None,
        pods: Integers | None = None,
        kinships: Integers | None = None,
    ) -> "Samples":
        positions, series, ts, value = columns
        return replace(
            self,
            positions=positions,
            series=series,
            ts=ts,
            value=value,
            variants=variants,
            pods=pods,
            kinships=kinships,
        )

    def split_after(self, position: int) -> tuple["Samples", "Samples"]:
        row = self.positions.searchsorted(position, "right")
        return self.select(slice(row)), self.select(slice(row, None))

    def pack(
        self, counts: Sequence[int], compact: bool = True, rows: Integers | None = None
    ) -> list[PackedSamples]:
        """All rows, or these, as consecutive pieces of so many. `compact` ones are smaller and slower."""
        first, pieces = self.spans[0][0], list[Sequence[Packed | bytes]]()

        def planes(column: NDArray[Any]) -> list[Packed]:
            return pack(column if rows is None else column.take(rows), counts)

        if compact and sum(counts) >= PACKED_ROWS_MIN:
            pieces.append([Packed(piece.base - first, piece.planes) for piece in planes(self.positions)])
            pieces += map(planes, self.columns[1:])
        else:
            chosen = np.arange(len(self.series)) if rows is None else rows
            for column, base in zip(self.columns, (first, 0, None, None), strict=True):
                pieces.append(gathered(column, chosen, counts, base))
        optional = ([None] * len(counts) if its is None else planes(its) for its in self.optional_columns)
        return [
            PackedSamples(
                offsets,
                series,
                ts,
                value,
                count,
                self.spans,
                self.versions,
                its,
                self.strays,
                self.catalog_versions,
                its_pods,
                self.stray_instances,
                its_kinships,
                labels,
            )
            for (offsets, series, ts, value), count, its, its_pods, its_kinships, labels in zip(
                zip(*pieces, strict=True), counts, *optional, self._labels_by_piece(counts, rows), strict=True
            )
        ]

    @classmethod
    def unpack(cls, piece: PackedSamples | bytes) -> "Samples":
        """Of a piece as it is, or compressed."""
        packed = _decoder.decode(zstandard.decompress(piece)) if isinstance(piece, bytes) else piece
        columns, sent = new_columns(packed.count), (packed.offsets, packed.series, packed.ts, packed.value)
        for column, one, dtype in zip(columns, sent, _PLAIN_TYPES, strict=True):
            if isinstance(one, Packed):
                unpack([one], [packed.count], column)
            else:
                column[:] = np.frombuffer(one, dtype)
        np.add(columns[0], packed.spans[0][0], out=columns[0])
        return cls(
            *columns,
            spans=packed.spans,
            versions=packed.versions,
            variants=_unpacked(packed.variants, packed.count),
            strays=packed.strays,
            catalog_versions=packed.catalog_versions,
            pods=_unpacked(packed.pods, packed.count),
            stray_instances=packed.stray_instances,
            kinships=_unpacked(packed.kinships, packed.count),
            labels=packed.labels,
        )


def _joined(frames: Sequence[Frame], columns: list[Integers | None]) -> Integers | None:
    if all(column is None for column in columns):
        return None
    pairs = zip(frames, columns, strict=True)
    return np.concatenate([np.zeros(f.entry.count, np.int64) if its is None else its for f, its in pairs])


def _unpacked(packed: Packed | None, count: int) -> Integers | None:
    if packed is None:
        return None
    unpack([packed], [count], column := np.empty(count, np.int64))
    return column


_NONE = Samples(*new_columns(0), [], {})


class Resolver:
    """Reads each event as its names would be read at its position, whatever its gateway knew.

    A patch can always overtake a frame. Then a stray may have a series by now, a number may have gone to
    another subject, and a service and a host may stand for another instance.
    """

    def __init__(self, samples: Samples) -> None:
        self._sent, count = samples, len(samples.series)
        self._series = samples.series.copy()
        self.variants = np.zeros(count, np.int64) if samples.variants is None else samples.variants.copy()
        self._pods = np.zeros(count, np.int64)
        if samples.pods is not None:
            np.copyto(self._pods, samples.pods, where=samples.pods != NO_HOST)
        self.samples = replace(samples, series=self._series, variants=self.variants, pods=self._pods)
        """Right as far as they have been resolved. The original's columns stay as they were sent."""
        self._done = 0

    def resolve_before(self, end: int, world: World) -> None:
        """The world must not have changed among the events since the last call."""
        sent, catalog, spans = self._sent, world.catalog, self._sent.spans
        start, self._done = self._done, bisect_left(spans, (end,), self._done)
        for span, version in enumerate(sent.catalog_versions[start : self._done], start):
            if version < catalog.version:
                self._put_right(self._first_rows[span], self._first_rows[span + 1], version, world)

    @cached_property
    def _first_rows(self) -> list[int]:
        """Of each span, and then the number of rows."""
        positions = self._sent.positions
        return [*positions.searchsorted([first for first, _ in self._sent.spans]).tolist(), len(positions)]

    def _put_right(self, first: int, stop: int, version: int, world: World) -> None:
        sent, series, freed = self._sent, self._sent.series, set[int]()
        doubtful = set(absent_rows(world.present, series, first, stop).tolist())
        if version < world.catalog.epoch_start:
            freed.update(
                (first + np.flatnonzero(world.catalog.freed_at(series[first:stop]) > version)).tolist()
            )
        if sent.pods is not None:
            unnamed = first + np.flatnonzero(sent.pods[first:stop] == NO_INSTANCE)
            if len(unnamed) and (doubtful or freed):
                unnamed = unnamed[~np.isin(unnamed, [*doubtful, *freed])]
            doubtful.update(unnamed[world.share_a_host(series.take(unnamed))].tolist())
        if rows := sorted(doubtful | freed):
            sent.annotate(
                [row for row in rows if row in freed or series.item(row) == STRAY], world.policy.signals
            )
            for row in rows:
                self._forward(row, version, row in freed, world)

    def _forward(self, row: int, version: int, was_freed: bool, world: World) -> None:
        sent, position = self._sent, self._sent.positions.item(row)
        series, pod = sent.series.item(row), 0 if sent.pods is None else sent.pods.item(row)
        names: Names | None
        if (was_freed or series == STRAY) and (key := sent.strays.get(position)):
            signal, names, pod = key[0], (*key[1:], sent.stray_instances.get(position)), 0
        elif signal := world.signal_of(series) or "":
            names = world.names_at(series, version, was_freed)
        else:
            return
        found, pod = _series_and_pod(signal, names, pod, world) if names else (STRAY, 0)
        if found == STRAY and not (was_freed or world.present[series]):
            return  # Its number still has its names, by which a fact can wait for its subject.
        self._series[row], self._pods[row] = found, pod
        declared = world.policy.signals.get(signal)
        if found == STRAY and was_freed and names and declared and declared.role != "sample":
            sent.strays[position] = signal, *names[:3]
            self.variants[row] = mark_early(self.variants.item(row))


def _series_and_pod(signal: str, names: Names, pod: int, world: World) -> tuple[int, int]:
    """`names` are those of the series that a gateway chose, and `pod` says how the event's differed."""
    (service, host, tenant, id_), topology = names, world.topology
    if pod == NO_INSTANCE:
        id_, pod = None, 0
    elif pod == NO_HOST:
        host, pod = None, 0
    elif pod:
        id_ = next(
            (one for one in topology.ids_at(service or "", host or "") if pod_number(one) == pod), None
        )
    series = world.series_named(signal, service, host, tenant, id_)
    if series == STRAY or world.policy.signals[signal].of != "instance":
        return series, 0
    if topology.is_listed(world.instance_of(series)):
        return (series, 0) if id_ else (STRAY, 0) if pod else (series, NO_INSTANCE)
    return series, pod_number(id_) if id_ else pod
