"""Finds a few series' events near a position. The log has no index by series, so every scan is bounded."""

import asyncio
import functools
import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import AsyncGenerator, Collection, Iterator, Mapping
from typing import NamedTuple

import numpy as np

from galewatch.errors import Expired
from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.frames.label_book import LabelBook
from galewatch.evidence.frames.variants import MARKS, PLAIN
from galewatch.gateway.backend.backend import Backend
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry, Kind
from galewatch.policy.catalog import STRAY, Catalog, Key, Numbers, needed_names
from galewatch.policy.schema import Subject, Target

SCAN_POSITIONS_MAX = 20_000_000
STEP_POSITIONS = 60_000
"""A few milliseconds of decoding. Evidence goes on arriving between steps."""
PARTS: tuple[Target, ...] = "service", "host", "tenant"
"""Of a key, after its signal."""

_Named = tuple[Key, str | None]
"""With the instance's id."""


class Sought(NamedTuple):
    """Series by name, since numbers differ between epochs, and a new subject's first events have none."""

    signal: str
    of: Subject
    names: Mapping[Target, Collection[str]]

    def includes(self, key: Key) -> bool:
        return key[0] == self.signal and all(
            key[1 + PARTS.index(part)] in names for part, names in self.names.items()
        )


class ScanResult(NamedTuple):
    position: int
    time: float
    key: Key
    ts: float
    value: float
    text: str | None
    source: str | None
    variant: int
    labels: dict[str, str] | None
    labelled_at: int = 0
    """If 0.8.0 stored its labels with another sample: what `read_labels` needs."""
    instance: str | None = None

    def reading(self, unknown_after_s: float) -> float:
        """Its value as conditions take it: one that arrived too late leads to neither state."""
        return math.nan if self.ts < self.time - unknown_after_s else self.value


async def scan(
    backend: Backend, sought: Sought | list[Sought], start: int, end: int, within_s: float
) -> AsyncGenerator[list[ScanResult], None]:
    """From `start` to `end` inclusive, in either direction, a step at a time, for at most `within_s`.

    The gateway's names must be as new as those positions.
    """
    way, began = 1 if start <= end else -1, None
    search = _Search(backend, sought if isinstance(sought, list) else [sought])
    length = min(abs(end - start) + 1, SCAN_POSITIONS_MAX)

    def read_step(done: int) -> asyncio.Task[tuple[range, list[Entry]]]:
        near, far = start + way * done, start + way * (min(done + STEP_POSITIONS, length) - 1)
        return asyncio.create_task(_read(backend.log, range(min(near, far), max(near, far) + 1)))

    reading = read_step(0)
    try:
        for done in range(STEP_POSITIONS, length + STEP_POSITIONS, STEP_POSITIONS):
            positions, entries = await reading
            if done < length:
                reading = read_step(done)
                await asyncio.sleep(0)  # The log reads the next step while this one is decoded.
            yield (await search.through(entries, positions))[::way]
            entries = entries[::way]
            began = began or entries[0].time
            if abs(entries[-1].time - began) > within_s:
                return
    finally:
        if not reading.cancel() and not reading.cancelled():
            reading.exception()


async def entry_at(backend: Backend, position: int) -> Entry:
    (entry,) = [entry for entry in await backend.log.entries_at(position, 1) if entry.count]
    return entry


async def count_whole(backend: Backend, book: LabelBook, places: list[int]) -> int:
    """Of samples with these `labelled_at`: how many come before the first whose labels have expired."""
    await book.look_up(places, lambda position: backend.log.entries_at(position, 1))
    return next((at for at, place in enumerate(places) if place and not book.at(place)), len(places))


async def read_labels(backend: Backend, book: LabelBook, places: list[int]) -> list[dict[str, str] | None]:
    """Of samples with these `labelled_at`, and None for 0. It raises if any cannot be read."""
    if await count_whole(backend, book, places) < len(places):
        raise Expired("these samples' labels were stored earlier, and have expired under retention_s")
    return [sent.labels if sent else None for sent in map(book.at, places)]


async def _read(log: LogClient, positions: range) -> tuple[range, list[Entry]]:
    first, entries = positions.start, []
    while first < positions.stop:
        entries += [entry for entry in await log.entries_at(first, positions.stop - first) if entry.count]
        first = entries[-1].last + 1
    return positions, entries


class _Search:
    def __init__(self, backend: Backend, sought: list[Sought]) -> None:
        self._names, self._sought = backend.names, {one.signal: one for one in sought}
        self._series: dict[int, Numbers] = {}
        self._instances: dict[int, dict[_Named, list[_Named]]] = {}
        """Both by epoch."""

    async def through(self, entries: list[Entry], within: range) -> list[ScanResult]:
        epochs: dict[int, tuple[Catalog, list[Frame]]] = {}
        for frame in [Frame(entry) for entry in entries if entry.kind is Kind.EVENTS]:
            catalog = await self._names.catalog(frame.catalog_version)
            epochs.setdefault(catalog.epoch_start, (catalog, []))[1].append(frame)
        found = [one for epoch in epochs.values() for one in self._in_epoch(*epoch) if one.position in within]
        return sorted(found, key=lambda one: one.position)

    def _in_epoch(self, catalog: Catalog, frames: list[Frame]) -> Iterator[ScanResult]:
        """All frames are decoded together: most are small, and would cost more in calls than in rows."""
        columns = Frame.columns_of(frames)
        if (wanted := self._series.get(catalog.epoch_start)) is None:
            each = [catalog.series_among(*one) for one in self._sought.values()]
            wanted = self._series[catalog.epoch_start] = np.concatenate([*each, [STRAY]])
        rows = np.flatnonzero(np.isin(columns[1], wanted))
        firsts = [frame.entry.first for frame in frames]
        variants = functools.cache(lambda at: frames[at].variants())
        positions, _, times, values = (column[rows].tolist() for column in columns)
        keys, ids = catalog.keys_of(columns[1][rows]), catalog.instance_ids_of(columns[1][rows])
        for position, key, instance, ts, value in zip(positions, keys, ids, times, values, strict=True):
            frame = frames[at := bisect_right(firsts, position) - 1]
            detail = frame.details.get(row := position - frame.entry.first)
            if key is None and detail and detail.key and not detail.is_unread:
                key, instance = self._of_stray(catalog, detail.key, detail.instance)
            if key:
                source = next(source for start, source in reversed(frame.sources()) if start <= row)
                variant = PLAIN if (column := variants(at)) is None else column.item(row) & ~MARKS
                text, labels = detail.text if detail else None, frame.labels(row)
                place = 0 if frame.labelled_at is None else frame.labelled_at.item(row)
                yield ScanResult(
                    position, frame.entry.time, key, ts, value, text, source, variant, labels, place, instance
                )

    def _of_stray(self, catalog: Catalog, named: Key, instance: str | None) -> tuple[Key | None, str | None]:
        """An instance's event need name only as much as tells it from the others of its service."""
        if not (sought := self._sought.get(named[0])):
            return None, None
        key = needed_names(named, sought.of)
        if sought.of == "instance" and not (key[2] and instance):
            if catalog.epoch_start not in self._instances:
                self._instances[catalog.epoch_start] = _by_fewer_names(
                    catalog, self._series[catalog.epoch_start]
                )
            if len(fitting := self._instances[catalog.epoch_start].get((key, instance), [])) == 1:
                ((key, instance),) = fitting
        return key if sought.includes(key) else None, instance


def _by_fewer_names(catalog: Catalog, series: Numbers) -> dict[_Named, list[_Named]]:
    found = defaultdict[_Named, list[_Named]](list)
    for key, instance in zip(catalog.keys_of(series), catalog.instance_ids_of(series), strict=True):
        if key:
            hostless = key[0], key[1], None, None
            for fewer in {(key, None), (hostless, instance), (hostless, None)}:
                found[fewer].append((key, instance))
    return found
