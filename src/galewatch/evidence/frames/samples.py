"""A run of events as bare columns: what the gate folds, and what it feeds to replicas.

A run is read with no regard to the policy or the inventory, which may change in the middle of it. Whoever
folds it uses a `Resolver`, which puts right the series that a gateway numbered by an older catalog.
"""

import math
from bisect import bisect_right
from collections.abc import Container, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import cache
from itertools import compress
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.deploys.releases import bounded
from galewatch.evidence.frames.frame import Detail, Frame
from galewatch.evidence.frames.label_table import LONG_LIST
from galewatch.evidence.frames.provenance import LABELLED
from galewatch.evidence.frames.variants import BARE, PLAIN, as_labelled
from galewatch.log.entries import Entry, Kind
from galewatch.native.deal import ROW_BYTES, Optionals, columns_from, scattered
from galewatch.native.fold import IS_UP
from galewatch.native.forward import WrittenNames
from galewatch.native.library import Columns, Floats, Integers, new_columns
from galewatch.native.planes import pack_encoded, unpack_encoded
from galewatch.native.succession import ADDRESS, OWNER, Up
from galewatch.policy.catalog import STRAY, Key
from galewatch.policy.world import World

Span = tuple[int, float]
"""The log time from this position on."""

PACKED_ROWS_MIN = 5000
"""Fewer are quicker to send as plain bytes."""
_decode_details = msgspec.msgpack.Decoder(list[Detail]).decode
_decode_unlisted = msgspec.msgpack.Decoder(list[tuple[int, Key, str]]).decode


class PackedSamples(msgspec.Struct, frozen=True, array_like=True):
    """A resolved run, or one reader's rows of it."""

    rows: bytes
    extras: bytes | list[bool]
    """With bytes, both are as `native/deal.c` lays them out. Otherwise `rows` has packed columns, and this
    says which of the optional ones are among them."""
    count: int
    spans: list[Span]
    versions: dict[int, str]
    strays: dict[int, Key]
    stray_instances: dict[int, str]
    labels: dict[int, dict[str, str]]
    unlisted: bytes = b""
    """More of `strays` and `stray_instances`, as `WrittenNames` gives them."""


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
    is_resolved: bool = True
    """If not, each frame's series are as its gateway numbered them."""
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
    targets: Integers | None = None
    """As in `Rows`."""
    unlisted_at: Integers | None = None
    """The positions of the strays whose names `deal` is to copy from their frames. While patches are late
    there are many, and only their readers decode them."""

    @property
    def columns(self) -> Columns:
        return self.positions, self.series, self.ts, self.value

    @property
    def optional_columns(self) -> tuple[Integers | None, ...]:
        return self.variants, self.pods, self.kinships, self.targets

    @classmethod
    def read(cls, entries: Sequence[Entry]) -> "Samples":
        """The events among some entries, in log order."""
        frames = [Frame(entry) for entry in entries if entry.kind is Kind.EVENTS and entry.count]
        if not frames:
            return _NONE
        variants, pods, kinships, targets = Frame.optional_columns_of(frames)
        return cls(
            *Frame.columns_of(frames),
            spans=[(frame.entry.first, frame.entry.time) for frame in frames],
            versions={},
            variants=variants,
            is_resolved=False,
            frames=frames,
            pods=pods,
            kinships=kinships,
            targets=targets,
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

    def frames_of(self, rows: Integers) -> Iterator[tuple[Frame, int, int]]:
        """Yields each frame that has some of these ascending rows, and their bounds among those."""
        return ((self.frames[span], start, stop) for span, start, stop in self.spans_of(rows))

    def spans_of(self, rows: Integers) -> Iterator[tuple[int, int, int]]:
        """As `frames_of`, with the number of each span."""
        if len(rows):
            positions = self.positions.take(rows)
            low, high = (bisect_right(self.spans, (positions.item(at), math.inf)) for at in (0, -1))
            bounds = positions.searchsorted([first for first, _ in self.spans[low:high]]).tolist()
            for span, start, stop in zip(
                range(low - 1, high), [0, *bounds], [*bounds, len(rows)], strict=True
            ):
                if start < stop:
                    yield span, start, stop

    def located_details_of(self, rows: Integers) -> Iterator[tuple[int, int, int, bytes, bytes]]:
        """For each of `frames_of`, yields those bounds, its first position, and its `located_details`."""
        for frame, start, stop in self.frames_of(rows):
            yield start, stop, frame.entry.first, *frame.located_details()

    def details_at(self, rows: Integers) -> list[Detail]:
        """Decodes the details of these ascending rows, each of which must have one."""
        positions, pieces = self.positions.take(rows).tolist(), [LONG_LIST, len(rows).to_bytes(4)]
        for start, stop, first, details, places in self.located_details_of(rows):
            bounds = memoryview(places).cast("I")
            pieces += [
                details[bounds[2 * (at - first)] : bounds[2 * (at - first) + 1]]
                for at in positions[start:stop]
            ]
        return _decode_details(b"".join(pieces))

    def labels_at(self, row: int) -> dict[str, str]:
        """Of a row that is `LABELLED`."""
        position = self.positions.item(row)
        detail = self._detail_at(position) if self.frames else None
        return (detail.labels if detail else self.labels.get(position)) or {}

    def _all_labels(self) -> dict[int, dict[str, str]]:
        if self.kinships is None:
            return {}
        rows = np.flatnonzero(self.kinships >= LABELLED)
        return dict(zip(self.positions.take(rows).tolist(), map(self.labels_at, rows.tolist()), strict=True))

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

    def target_at(self, row: int) -> int:
        target = 0 if self.targets is None else self.targets.item(row)
        return target & (ADDRESS | OWNER) if target & IS_UP else target

    def up_at(self, row: int, time: float) -> Up:
        target = 0 if self.targets is None else self.targets.item(row)
        return Up(target, min(self.ts.item(row), time), self.value.item(row))

    def time_at(self, position: int) -> float:
        return self.spans[bisect_right(self.spans, (position, math.inf)) - 1][1]

    def version_at(self, row: int) -> str | None:
        """Of a deploy that has been annotated: its text, or else a build number that came as its value."""
        value = self.value.item(row)
        return self.versions.get(self.positions.item(row)) or (
            str(int(value)) if value.is_integer() else None
        )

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
        targets: Integers | None = None,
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
            targets=targets,
        )

    def split_after(self, position: int) -> tuple["Samples", "Samples"]:
        row = self.positions.searchsorted(position, "right")
        return self.select(slice(row)), self.select(slice(row, None))

    def pack(self) -> PackedSamples:
        """All rows, for one reader. The run must be resolved, and must not be empty."""
        count = len(self.series)
        words = self.versions, self.strays, self.stray_instances, self._all_labels()
        if count >= PACKED_ROWS_MIN:
            rows, sent = _planes(*self._sendable())
            return PackedSamples(rows, sent, count, self.spans, *words)
        rows, extras = self._scattered(np.ones(count, np.uint64))[0]
        return PackedSamples(rows, extras, count, self.spans, *words)

    def deal(self, readers: NDArray[np.uint64], everyone: int = 0) -> dict[int, PackedSamples]:
        """Returns a piece for each reader that has rows. `readers` has a bit for each, by row. A target's
        `up` goes to `everyone`."""
        shares = self._scattered(readers, everyone)
        names = self._unlisted_names(readers, shares)
        pieces = {
            reader: PackedSamples(
                rows, extras, len(rows) // ROW_BYTES, self.spans, {}, {}, {}, {}, names.get(reader, b"")
            )
            for reader, (rows, extras) in shares.items()
        }
        words: dict[str, dict[int, Any]] = {
            "versions": self.versions,
            "strays": self.strays,
            "stray_instances": self.stray_instances,
            "labels": self._all_labels(),
        }
        for name, by_position in words.items():
            if by_position:
                bits = readers.take(self.positions.searchsorted(list(by_position)))
                wanted = bits >> np.array(list(pieces), np.uint64)[:, None] & 1
                for piece, its in zip(pieces.values(), wanted.astype(np.bool_), strict=True):
                    getattr(piece, name).update(compress(by_position.items(), its.tobytes()))
        return pieces

    def _unlisted_names(self, readers: NDArray[np.uint64], numbers: Iterable[int]) -> dict[int, bytes]:
        if self.unlisted_at is None:
            return {}
        rows = self.positions.searchsorted(self.unlisted_at)
        names, bits = WrittenNames(self.unlisted_at, self.located_details_of(rows)), readers.take(rows)
        anyone = int(np.bitwise_or.reduce(bits))
        return {reader: names.for_reader(reader, bits) for reader in numbers if anyone >> reader & 1}

    def _scattered(self, readers: NDArray[np.uint64], everyone: int = 0) -> dict[int, tuple[bytes, bytes]]:
        return scattered(*self._sendable(), self.spans[0][0], readers, everyone)

    def _sendable(self) -> tuple[Columns, Optionals]:
        if not self.is_resolved:
            raise AssertionError("a run must be resolved before it is packed, since that takes its frames")
        return self.columns, self.optional_columns

    @classmethod
    def unpack(cls, piece: PackedSamples) -> "Samples":
        if isinstance(piece.extras, bytes):
            columns, optional = columns_from(piece.rows, piece.extras, piece.spans[0][0])
        else:
            columns = new_columns(count := piece.count)
            optional = [np.empty(count, np.int64) if is_sent else None for is_sent in piece.extras]
            unpack_encoded(piece.rows, [count], [*columns, *(one for one in optional if one is not None)])
        variants, pods, kinships, targets = optional
        strays, stray_instances = piece.strays, piece.stray_instances
        if piece.unlisted:
            positions, keys, ids = zip(*_decode_unlisted(piece.unlisted), strict=True)
            strays = strays | dict(zip(positions, keys, strict=True))
            stray_instances = stray_instances | dict(zip(positions, ids, strict=True))
        return cls(
            *columns,
            spans=piece.spans,
            versions=piece.versions,
            variants=variants,
            strays=strays,
            pods=pods,
            stray_instances=stray_instances,
            kinships=kinships,
            labels=piece.labels,
            targets=targets,
        )


def _planes(columns: Columns, optional: Optionals) -> tuple[bytes, list[bool]]:
    sent = [one if one is not None and np.count_nonzero(one) else None for one in optional]
    return pack_encoded([*columns, *(one for one in sent if one is not None)]), [
        one is not None for one in sent
    ]


_NONE = Samples(*new_columns(0), [], {})
