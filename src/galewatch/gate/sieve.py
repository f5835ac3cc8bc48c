"""Spreads the gate's fold of a burst over three cores, with exactly the same result.

Nearly every sample's only effect is to raise its series' newest time. Within one batch of entries the gate
asks of that time only whether it is stale. So a series is *quiet* for the batch if it has no cell, is still
fresh at the batch's end without the batch's help, and has only usual, fresh samples in it.

    sift    any thread, ahead of the gate   decodes the batch, and finds the series with an unusual sample
    apply   the gate's thread               folds those series and those with cells, between the records
            another thread, meanwhile       raises the newest times of the quiet series

Invariants:
- `sift` may read a newest time that earlier batches have yet to raise. That only makes a series notable.
- The two halves of `apply` write to different series, and both have ended when it returns.
- An operator's order can change what is usual, or give any series a cell. A batch with one is not sifted.
"""

from collections.abc import Sequence
from concurrent.futures import Executor
from dataclasses import dataclass

import numpy as np

from galewatch.evidence.columns import Integers
from galewatch.evidence.observations import FUTURE_S_MAX, Observations
from galewatch.evidence.samples import Samples
from galewatch.gate import records
from galewatch.gate.gate import Gate, Output
from galewatch.log.entries import Entry, Kind


@dataclass(frozen=True)
class Sifted:
    seen: Observations
    samples: Samples
    capped: Samples
    unusual: Integers
    """Series, with repeats."""


def sift(entries: Sequence[Entry], seen: Observations) -> Sifted | None:
    """None if the batch must be applied the plain way."""
    frames = [entry for entry in entries if entry.kind is Kind.EVENTS and entry.count]
    if not frames or any(entry.kind is Kind.RECORD and records.is_order(entry.payload) for entry in entries):
        return None
    world, samples = seen.world, Samples.read(frames, seen.world)
    if samples.series.max() >= world.catalog.size:
        return None  # It is from an inventory that the gate has yet to reach.
    capped, series, value = samples.with_ts_capped(FUTURE_S_MAX), samples.series, samples.value
    # Signal 0 is that of a series which the policy does not declare.
    low, high = np.array([(-np.inf, np.inf), *map(seen.usual_range, world.policy.signals)]).T.copy()
    signals = world.series_signal.take(series).astype(np.intp)
    usual = (low.take(signals) <= value) & (value <= high.take(signals))
    fresh = np.minimum(seen.newest_of(series), capped.ts) >= entries[-1].time - world.policy.unknown_after_s
    return Sifted(seen, samples, capped, series[~(usual & fresh)])


def apply_sifted(gate: Gate, entries: Sequence[Entry], sifted: Sifted | None, helper: Executor) -> Output:
    if sifted is None or sifted.seen is not gate.seen:
        return gate.apply(entries)
    seen, capped = sifted.seen, sifted.capped
    notable = seen.has_cell.copy()
    notable[sifted.unusual] = True
    chosen = notable.take(capped.series)

    def raise_the_quiet() -> None:
        quiet = np.flatnonzero(~chosen)
        seen.raise_newest(capped.series.take(quiet), capped.ts.take(quiet))

    raising = helper.submit(raise_the_quiet)
    output = gate.apply(entries, sifted.samples.select(np.flatnonzero(chosen)))
    raising.result()
    output.samples.append(sifted.samples)
    return output
