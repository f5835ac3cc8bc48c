"""Keeps a host's sum from reading healthy because its bad series has vanished.

A sum falls just the same whether a disk has recovered or is no longer exported. So an element of a host's
query says in its labels how many series lie under it, and the fold keeps those labels with a variant that has
fired. Until that has cleared, a value that rests on fewer series is passed over, as if the answer lacked it.
"""

from collections.abc import Callable, Iterator, Mapping

import msgspec
import numpy as np

from galewatch.evidence.changes import Changes
from galewatch.evidence.conditions.heirs import condition_of
from galewatch.evidence.frames.provenance import COUNTED
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import identity_of
from galewatch.evidence.readings import Readings
from galewatch.native.layouts import OWES

LIVE_SERIES = "galewatch_series"
"""The label that counts the series under an element which are still being scraped."""
SERIES_IN_RANGE = "galewatch_series_in_range"
"""The label that also counts those which have ended, and are still in the query's range."""
COUNT_LABELS = LIVE_SERIES, SERIES_IN_RANGE


def rows_to_pass_over(
    seen: Readings, changes: Changes, samples: Samples, rows: slice, fold_to: Callable[[int], None]
) -> Iterator[int]:
    """Yields those of these rows that must not count, each once `fold_to` has taken the fold up to it."""
    if samples.kinships is None:
        return
    counted, unfolded = rows.start + np.flatnonzero(samples.kinships[rows] & COUNTED), set[int]()
    for row, series in zip(counted.tolist(), samples.series[counted].tolist(), strict=True):
        if series in unfolded or series in seen.labels:  # An earlier row may have made it fire.
            fold_to(row)
            unfolded.clear()
        unfolded.add(series)
        if series not in seen.labels or not (verdicts := _fires_again(seen, samples, row)):
            continue
        live, awaited = _count_in(samples.labels_at(row), LIVE_SERIES), _series_awaited(seen, samples, row)
        if live < awaited and not all(verdicts):
            yield row
        elif live > awaited and any(verdicts):  # A series that has come since may be the bad one now.
            changes.keep_labels(samples, row)


def _series_awaited(seen: Readings, samples: Samples, row: int) -> int:
    """Returns how many series lay under this row's variant while it was bad, or 0 if no labels are kept."""
    identity = _identity_at(samples, row)
    kept = (
        labelled
        for labelled in seen.labels.get(samples.series.item(row), ())
        if labelled.identity == identity
    )
    labels = [msgspec.msgpack.decode(labelled.packed) for labelled in kept]
    return max((_count_in(found, name) for found in labels for name in COUNT_LABELS), default=0)


def _fires_again(seen: Readings, samples: Samples, row: int) -> list[bool]:
    """Says whether the row meets `fires`, for each condition to which its variant owes a healthy run."""
    series, identity = samples.series.item(row), _identity_at(samples, row)
    slot, verdicts = seen.tables.slots.item(series), []
    for name, table in seen.tables.of_series(series).items():
        rows = table.copy_rows(np.array([slot]))
        if ((identity_of(rows["variant"]) == identity) & (rows["flags"] & OWES != 0)).any():
            rules = seen.world.policy.conditions[condition_of(name)].alternatives()
            rule = rules[table.choices.item(slot) if len(rules) > 1 else 0]
            verdicts.append(rule.fires.met_by(samples.value.item(row)))
    return verdicts


def _count_in(labels: Mapping[str, str], name: str) -> int:
    count = labels.get(name, "")
    return int(count) if count.isdecimal() and len(count) < 10 else 0


def _identity_at(samples: Samples, row: int) -> int:
    return 0 if samples.variants is None else identity_of(samples.variants.item(row))
