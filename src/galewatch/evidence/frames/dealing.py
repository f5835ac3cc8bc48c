"""Works out who reads a row, from the names that it has at its position.

Rows are resolved once, beside the whole `World`, and keep the fleet's numbers. Each consumer turns them into
its own as it folds them, since a number's meaning may change in the middle of a run.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from galewatch.evidence.facts.early import may_be_short_name
from galewatch.evidence.frames.resolver import Resolver
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import EARLY, MARKS
from galewatch.native.deal import look_up_readers
from galewatch.policy.catalog import STRAY
from galewatch.policy.slices.audience import Bits
from galewatch.policy.slices.cutter import SHARED, Cutter
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import World


class RoutedRows(NamedTuple):
    run: Samples
    """It is resolved, and `deal` gives a consumer whatever that needs of its rows' details."""
    readers: Bits
    stated: list[int]
    """The rows of facts and deploy notices."""


def route_rows(samples: Samples, cutter: Cutter) -> RoutedRows:
    """Takes rows among which there is no edit, while the cutter's world stands at their position."""
    resolver = Resolver(samples, annotates_unlisted=False)
    resolver.resolve_before(2**63 - 1, cutter.world)
    run = resolver.samples
    readers, stated = look_up_readers(cutter.routes, run.series, run.variants, (MARKS, EARLY))
    for row in stated:
        _route_stated(run, readers, row, cutter)
    for rows, services in resolver.unlisted:  # These may be of an instance that is about to be listed.
        readers[rows] |= cutter.readers_of_services(services)
    if resolver.unlisted:
        unlisted = np.concatenate([rows for rows, _ in resolver.unlisted])
        run = replace(run, unlisted_at=run.positions.take(unlisted))
    return RoutedRows(run, readers, stated)


def _route_stated(run: Samples, readers: Bits, row: int, cutter: Cutter) -> None:
    """Consumers get no details, so whatever they need of this row's is looked up here."""
    world, series = cutter.world, run.series.item(row)
    signals = world.policy.signals
    if series != STRAY and world.signal_of(series) == world.deploy_signal:
        run.annotate([row], signals)
    elif series != STRAY and run.variants is not None:
        run.variants[row] = run.variant_of_statement(row)
    elif series == STRAY:
        run.annotate([row], signals)
        if not (key := run.strays.get(run.positions.item(row))):
            return
        # A fact or a notice waits for its subject, wherever that may join.
        declared, service = signals[key[0]], key[1]
        is_awaited = declared.role != "sample" and declared.of not in SHARED
        if is_awaited and service and not may_be_short_name(service):
            readers[row] = cutter.reader_bits("service", service)
        else:
            readers[row] = cutter.audience.everyone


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
