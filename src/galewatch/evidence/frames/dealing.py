"""Gives each consumer of a slice its rows of a run, at a cost that does not depend on how many there are.

Rows are resolved once, beside the whole `World`, and travel in the fleet's numbers. Each consumer turns them
into its own as it folds them, since a number's meaning may change in the middle of a run.
"""

import threading
from bisect import bisect_left
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np

from galewatch.evidence.facts.early import may_be_short_name
from galewatch.evidence.frames.resolver import Resolver
from galewatch.evidence.frames.samples import PackedSamples, Samples, compacted
from galewatch.evidence.frames.variants import EARLY, MARKS
from galewatch.native.deal import ReaderRouting
from galewatch.policy.catalog import STRAY
from galewatch.policy.slices.cutter import SHARED, Cutter
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import World

THREADED_ROWS_MIN = 40_000
"""With fewer, passing the interpreter between threads costs about as much as splitting and packing them."""
_BEYOND_ALL = 2**63 - 1


class Dealing:
    """Deals one run that was read from the log."""

    def __init__(self, samples: Samples, cutter: Cutter) -> None:
        self._cutter, self._resolver = cutter, Resolver(samples)
        self.run = run = self._resolver.samples
        """Resolved as far as it has been routed."""
        self._routing, self._positions = (
            ReaderRouting(run.series, run.variants, (MARKS, EARLY)),
            run.positions.data,
        )
        self._taken = self._routed = 0

    def route_before(self, end: int) -> None:
        """Settles who gets the rows before a position. Call it before any edit there."""
        start, positions, cutter = self._routed, self._positions, self._cutter
        if start == len(positions) or positions[start] >= end:
            return
        self._resolver.resolve_before(end, cutter.world)
        self._routed = bisect_left(positions, end, start, min(start + end - positions[start], len(positions)))
        for row in self._routing.look_up(cutter.routes, start, self._routed):
            self._route_stated(row)
        while self._resolver.unlisted:  # These may be of an instance that is about to be listed.
            rows, services = self._resolver.unlisted.pop()
            self._routing.readers[rows] |= cutter.readers_of_services(services)

    def _route_stated(self, row: int) -> None:
        """Consumers get no frames, so whatever they need of this row's details is looked up here."""
        run, cutter, world, series = self.run, self._cutter, self._cutter.world, self.run.series.item(row)
        signals = world.policy.signals
        if series != STRAY and world.signal_of(series) == world.deploy_signal:
            run.annotate([row], signals)
        elif series != STRAY and run.variants is not None:
            run.variants[row] = run.variant_of_statement(row)
        elif series == STRAY:
            run.annotate([row], signals)
            if not (key := run.strays.get(self._positions[row])):
                return
            # A fact or a notice waits for its subject, wherever that may join.
            declared, service, readers = signals[key[0]], key[1], cutter.audience.everyone
            is_awaited = declared.role != "sample" and declared.of not in SHARED
            if is_awaited and service and not may_be_short_name(service):
                readers = cutter.reader_bits("service", service)
            self._routing.readers[row] = readers

    def finish(self) -> "RoutedRows":
        self.route_before(_BEYOND_ALL)
        return self.take()

    def take(self) -> "RoutedRows":
        """Returns the rows that have been routed since the last call."""
        run, start, self._taken = self.run, self._taken, self._routed
        if (
            start < self._routed
        ):  # Routing later rows adds to these tables, while another thread may read them.
            run = replace(
                run, versions={**run.versions}, strays={**run.strays}, stray_instances={**run.stray_instances}
            )
        split = partial(run.deal, self._routing.readers, start, self._routed, self._cutter.audience.everyone)
        return RoutedRows(self._routed - start, split)


class RoutedRows:
    """Rows whose readers are settled. What is left to do needs no `World`, so any thread may do it."""

    def __init__(self, count: int, split: Callable[[], dict[int, PackedSamples]]) -> None:
        self.count, self._lock = count, threading.Lock()
        self._split, self._pieces = split if count else None, dict[int, PackedSamples]()

    @property
    def is_worth_a_thread(self) -> bool:
        return self.count >= THREADED_ROWS_MIN

    def pieces(self) -> dict[int, PackedSamples]:
        """Returns the piece of each consumer that has rows, and has not taken them."""
        with self._lock:
            if self._split:
                self._pieces, self._split = self._split(), None
            return self._pieces

    def take(self, consumer: int, is_far: bool = False) -> PackedSamples | None:
        """A consumer `is_far` if fewer bytes are worth more time."""
        piece = self.pieces().pop(consumer, None)
        return compacted(piece) if piece and is_far else piece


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
