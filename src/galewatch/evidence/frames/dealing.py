"""Gives each consumer of a slice its rows of a run, at a cost that does not depend on how many there are.

Rows are resolved once, beside the whole `World`, and travel in the fleet's numbers. Each consumer turns them
into its own as it folds them, since a number's meaning may change in the middle of a run.
"""

from collections.abc import Container
from dataclasses import replace

import msgspec
import numpy as np

from galewatch.evidence.frames.samples import PackedSamples, Resolver, Samples
from galewatch.evidence.frames.variants import EARLY, MARKS
from galewatch.native.deal import rows_by_reader
from galewatch.native.library import Integers
from galewatch.policy.catalog import STRAY
from galewatch.policy.slices.audience import consumers_in
from galewatch.policy.slices.cutter import SHARED, Cutter
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import World

_BEYOND_ALL = 2**63 - 1


class Dealing:
    """Deals one run that was read from the log."""

    def __init__(self, samples: Samples, cutter: Cutter) -> None:
        self._cutter, self._resolver = cutter, Resolver(samples)
        self._run, self._variants = self._resolver.samples, self._resolver.variants
        self._readers = np.empty(len(samples.series), np.uint64)
        self._taken = self._routed = 0

    def route_before(self, end: int) -> None:
        """Settles who gets the rows before a position. Call it before any edit there."""
        run, start, world = self._run, self._routed, self._cutter.world
        if start == len(run.positions) or run.positions.item(start) >= end:
            return
        self._resolver.resolve_before(end, world)
        self._routed = int(run.positions.searchsorted(end))
        rows = self._cutter.routes.look_up(run.series, start, self._routed, self._readers)
        if not len(rows):
            return
        is_stray = run.series.take(rows) == STRAY
        for row in rows[~is_stray].tolist():  # Consumers get no frames, so they cannot look these up.
            if world.is_deploy.item(run.series.item(row)):
                run.annotate([row], world.policy.signals)
            else:
                self._variants[row] = run.variant_of_statement(row)
        if len(strays := rows[is_stray]):
            variants = self._variants.take(strays)
            is_stated = (variants & MARKS == MARKS) | (variants == EARLY)
            self._route_stated_strays(strays[is_stated])
            if world.topology.listed:
                self._route_unlisted(strays)

    def _route_stated_strays(self, rows: Integers) -> None:
        """A fact or a notice waits for its subject, wherever that may join."""
        cutter, signals = self._cutter, self._cutter.world.policy.signals
        for row, position in self._named(rows, signals):
            signal, service, *_ = self._run.strays[position]
            if service and signals[signal].role != "sample" and signals[signal].of not in SHARED:
                self._readers[row] = cutter.reader_bits("service", service)
            else:
                self._readers[row] = cutter.audience.everyone

    def _route_unlisted(self, rows: Integers) -> None:
        """Samples of a known service may be of an instance that is about to be listed."""
        world = self._cutter.world
        signals = {name for name, one in world.policy.signals.items() if one.of == "instance"}
        for row, position in self._named(rows, signals):
            service = self._run.strays[position][1]
            if position in self._run.stray_instances and service and service in world.topology:
                self._readers[row] = self._readers.item(row) | self._cutter.reader_bits("service", service)

    def _named(self, rows: Integers, signals: Container[str]) -> list[tuple[int, int]]:
        """The strays of these signals among some rows, with their positions."""
        run, listed = self._run, rows.tolist()
        run.annotate(listed, signals)
        pairs = zip(listed, run.positions.take(rows).tolist(), strict=True)
        return [(row, at) for row, at in pairs if at in run.strays and run.strays[at][0] in signals]

    def finish(self, compact: bool = False) -> dict[int, PackedSamples]:
        self.route_before(_BEYOND_ALL)
        return self.take(compact)

    def take(self, compact: bool = False) -> dict[int, PackedSamples]:
        """The rows that have been routed since the last call, for each consumer that has some.

        `compact` takes longer, and makes fewer bytes.
        """
        run, start, self._taken = self._run, self._taken, self._routed
        if start == self._routed:
            return {}
        rows, counts = rows_by_reader(self._readers[start : self._routed])
        if not counts:
            return {}
        rows = rows + start if start else rows
        optional = (
            its if its is not None and np.count_nonzero(its[start : self._routed]) else None
            for its in run.optional_columns
        )
        pieces = run.with_rows(run.columns, *optional).pack(list(counts.values()), compact, rows)
        dealt = {
            consumer: msgspec.structs.replace(
                piece, versions={}, strays={}, stray_instances={}, catalog_versions=[]
            )
            for consumer, piece in zip(counts, pieces, strict=True)
        }
        first, last = run.positions.item(start), run.positions.item(self._routed - 1)
        worded = sorted(one for one in {*run.versions, *run.strays} if first <= one <= last)
        for position, readers in zip(
            worded, self._readers[run.positions.searchsorted(worded)].tolist(), strict=True
        ):
            for piece in map(dealt.__getitem__, consumers_in(readers)):
                if version := run.versions.get(position):
                    piece.versions[position] = version
                if key := run.strays.get(position):
                    piece.strays[position] = key
                if instance := run.stray_instances.get(position):
                    piece.stray_instances[position] = instance
        return dealt


class _Renumberer(Resolver):
    """Turns dealt rows into a slice's own numbers."""

    def __init__(self, samples: Samples, part: Slice) -> None:
        self._sent, self._slice, self._done = samples, part, 0
        self.samples = replace(samples, series=np.zeros_like(samples.series))

    def resolve_before(self, end: int, world: World) -> None:
        start, self._done = self._done, int(self._sent.positions.searchsorted(end))
        self._slice.inward.fill(self._sent.series, start, self._done, self.samples.series)


def resolver_for(samples: Samples, part: Slice) -> Resolver:
    """What `Observations.folding` needs for rows that were dealt to a slice, or read for a whole one."""
    return Resolver(samples) if part.is_whole else _Renumberer(samples, part)
