"""Reads each event as its names would be read at its position, whatever its gateway knew.

A patch can always overtake a frame. Then a stray may have a series by now, a number may have gone to another
subject, and a service and a host may stand for another instance. The further a gate lags, the more rows that
befalls, so they must be cheap: `overtaken.py` works them out in columns, with no step of Python for a row.
"""

from bisect import bisect_left
from dataclasses import replace
from itertools import groupby
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.event import NO_HOST, NO_INSTANCE
from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.frames.overtaken import OvertakenRows
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import mark_early
from galewatch.native.forward import absent_rows
from galewatch.native.library import Integers
from galewatch.policy.catalog import STRAY, Catalog
from galewatch.policy.world import World

_unfreed = WeakKeyDictionary[World, tuple[tuple[int, ...], NDArray[np.bool_]]]()
"""The last result of `are_unfreed` for each world, and what it depends on."""


def version_as_read(frame: Frame, catalog: Catalog) -> int:
    """Returns the version of its catalog, but the same for all this epoch's before the latest."""
    version = frame.catalog_version
    return catalog.version if version >= catalog.version else min(version, catalog.epoch_start)


def are_unfreed(world: World, version: int) -> NDArray[np.bool_]:
    """Says for each series whether its number has kept the meaning that it had at an earlier epoch's
    version."""
    catalog = world.catalog
    starts = (epoch.first_version for epoch in world.topology.former.epochs)
    key = (
        catalog.epoch_start,
        catalog.size,
        max((start for start in starts if start <= version), default=version),
    )
    if world not in _unfreed or _unfreed[world][0] != key:
        by_block = [versions <= version for versions in catalog.freed_by_block()]
        _unfreed[world] = key, np.concatenate([np.ones(1, np.bool_), *by_block])
    return _unfreed[world][1]


def resolved(samples: Samples, world: World) -> Samples:
    """For a reader that does not fold, of a run with no edit in it. Deploys are annotated."""
    resolver = Resolver(samples)
    resolver.resolve_before(2**63 - 1, world)
    resolver.samples.annotate(world.deploys_among(resolver.samples.series).tolist(), world.policy.signals)
    return resolver.samples


class Resolver:
    def __init__(self, samples: Samples, annotates_unlisted: bool = True) -> None:
        self._sent, self._done, self._annotates_unlisted = samples, 0, annotates_unlisted
        self.samples = samples
        """Right as far as they have been resolved. The original's columns stay as they were sent."""
        self.unlisted: list[tuple[Integers, Integers]] = []
        """The strays that name an instance which a known service lacks, and those services' slots. There are
        none unless the inventory lists some instances."""
        if samples.is_resolved:
            return
        count, firsts = len(samples.series), [first for first, _ in samples.spans]
        self._first_rows = [*samples.positions.searchsorted(firsts).tolist(), count]
        self._variants = np.zeros(count, np.int64) if samples.variants is None else samples.variants.copy()
        self._pods = np.zeros(count, np.int64)
        if samples.pods is not None:
            np.copyto(self._pods, samples.pods, where=samples.pods != NO_HOST)
        self.samples = replace(
            samples, series=samples.series.copy(), variants=self._variants, pods=self._pods, is_resolved=True
        )

    def resolve_before(self, end: int, world: World) -> None:
        """The world must not have changed among the events since the last call."""
        if (sent := self._sent).is_resolved:
            return
        start, self._done = self._done, bisect_left(sent.spans, (end,), self._done)
        catalog = world.catalog
        for version, group in groupby(
            range(start, self._done), lambda at: version_as_read(sent.frames[at], catalog)
        ):
            spans = list(group)
            first, stop = self._first_rows[spans[0]], self._first_rows[spans[-1] + 1]
            if version < catalog.version:
                self._put_right(first, stop, version, world)
            elif world.topology.listed and len(strays := np.flatnonzero(sent.series[first:stop] == STRAY)):
                rows = OvertakenRows(sent, first + strays, np.zeros(len(strays), np.bool_), version, world)
                self._note_unlisted(rows, np.ones(len(strays), np.bool_))

    def _put_right(self, first: int, stop: int, version: int, world: World) -> None:
        sent, series = self._sent, self._sent.series[first:stop]
        rows = absent_rows(series, world.present)
        freed = (
            absent_rows(series, are_unfreed(world, version))
            if version < world.catalog.epoch_start
            else rows[:0]
        )
        if len(freed):
            rows = np.union1d(rows, freed)
        if sent.pods is not None:
            unnamed = np.setdiff1d(np.flatnonzero(sent.pods[first:stop] == NO_INSTANCE), rows, True)
            rows = np.union1d(rows, unnamed[world.share_a_host(series.take(unnamed))])
        if not len(rows):
            return
        was_freed = np.isin(rows, freed) if len(freed) else np.zeros(len(rows), np.bool_)
        overtaken = OvertakenRows(sent, rows := first + rows, was_freed, version, world)
        now, pods = overtaken.series_and_pods()
        is_lost = now == STRAY
        # A number that still has its names stays, since by those a fact can wait for its subject.
        stays = ~overtaken.is_declared | (is_lost & ~was_freed & ~world.present.take(overtaken.series))
        changed = rows[~stays]
        self.samples.series[changed], self._pods[changed] = now[~stays], pods[~stays]
        for row, key in overtaken.statements_among(is_lost & was_freed) if len(freed) else ():
            sent.strays[sent.positions.item(row)] = key
            self._variants[row] = mark_early(self._variants.item(row))
        if world.topology.listed:
            self._note_unlisted(overtaken, is_lost)

    def _note_unlisted(self, overtaken: OvertakenRows, is_lost: NDArray[np.bool_]) -> None:
        rows, services = overtaken.of_unlisted_instances(is_lost)
        if len(rows):
            self.unlisted.append((rows, services))
        if len(rows) and self._annotates_unlisted:
            sent = self._sent
            for position, detail in zip(
                sent.positions.take(rows).tolist(), sent.details_at(rows), strict=True
            ):
                if detail.key and detail.instance:
                    sent.strays[position], sent.stray_instances[position] = detail.key, detail.instance
