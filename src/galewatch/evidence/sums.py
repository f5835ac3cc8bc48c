"""Keeps a query's sum from reading healthy because its bad series has vanished.

A sum falls just the same whether a disk has recovered or is no longer exported, and whether it is this
cluster's or a namesake's. So an element says in its labels what it rests on: how many of a host's series,
and which cluster's. The fold keeps those labels with a variant that has fired. Until that has cleared, a good
value that rests on fewer series, or on another cluster's, is passed over as if the answer lacked it.

A tenant's or a service's pods come and go, so its series are not counted. Its bad values name the scrape
targets that feed them instead, and a good value is passed over while `up` shows one of those to be down.
If a series that feeds them has no `up` at all, nothing could show that, so an undo must wait for a person.
A site's series are counted as a host's are, and also while it is well. See `rosters.py`.
"""

from collections.abc import Callable, Iterator, Mapping

import msgspec
import numpy as np
from msgspec.structs import replace

from galewatch.evidence.changes import Changes
from galewatch.evidence.clusters import HIDDEN_CLUSTER, THE_MATCHED
from galewatch.evidence.conditions.heirs import condition_of
from galewatch.evidence.conditions.labels import TARGETS, TARGETS_DOWN
from galewatch.evidence.event import NO_INSTANCE
from galewatch.evidence.frames.provenance import COUNTED
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import identity_of
from galewatch.evidence.readings import Readings
from galewatch.evidence.rosters import signals_of_sites
from galewatch.native.layouts import OWES

Key = tuple[int, int]
"""A variant's identity, and its pod."""

LIVE_SERIES = "galewatch_series"
"""The label that counts the series under an element which are still being scraped."""
SERIES_IN_RANGE = "galewatch_series_in_range"
"""The label that also counts those which have ended, and which the query still reads."""
ANY_TARGET = "*"
"""It stands for a list of targets that would be too long."""
NO_UP = "?"
"""It stands, among the targets, for the series that match no `up`."""
BASIS_LABELS = frozenset([LIVE_SERIES, SERIES_IN_RANGE, HIDDEN_CLUSTER, TARGETS, TARGETS_DOWN])
"""They say what an element rests on, and are no part of its identity."""
_SERIES_LATELY = "galewatch_series_lately"
"""The fold adds this to the labels that it keeps. It is `SERIES_IN_RANGE` of the latest bad value."""


def rows_to_pass_over(
    observations: Readings, changes: Changes, samples: Samples, rows: slice, fold_to: Callable[[int], None]
) -> Iterator[int]:
    """Yields those of these rows that must not count, each once `fold_to` has taken the fold up to it."""
    if samples.kinships is None:
        return
    counted, unfolded = rows.start + np.flatnonzero(samples.kinships[rows] & COUNTED), set[tuple[int, Key]]()
    world = observations.world
    of_sites = {
        one
        for signal in signals_of_sites(world)
        for one in np.intersect1d(world.series[signal], samples.series[counted]).tolist()
    }
    for row, series in zip(counted.tolist(), samples.series[counted].tolist(), strict=True):
        key = _key_at(samples, row)
        if series in of_sites and (count := _count_in(samples.labels_at(row), LIVE_SERIES)):
            ts, position = samples.ts.item(row), samples.positions.item(row)
            observations.rosters.count(series, key[0], count, ts, position, world.policy.unknown_after_s)
        if (
            series,
            key,
        ) in unfolded or series in observations.labels:  # An earlier row may have made it fire.
            fold_to(row)
            unfolded.clear()
        unfolded.add((series, key))
        kept = observations.labels.get(series, ())
        place = next((n for n, labelled in enumerate(kept) if (labelled.identity, labelled.pod) == key), None)
        if place is None or not (
            verdicts := _fires_again(observations, series, key, samples.value.item(row))
        ):
            continue
        labels, while_bad = samples.labels_at(row), msgspec.msgpack.decode(kept[place].packed)
        if not all(verdicts) and _lacks_bad_series(labels, while_bad):
            yield row
        elif any(verdicts):
            packed = msgspec.msgpack.encode(_after_bad_value(while_bad, labels))
            changes.labels[series] = (*kept[:place], replace(kept[place], packed=packed), *kept[place + 1 :])


def _lacks_bad_series(labels: Mapping[str, str], while_bad: Mapping[str, str]) -> bool:
    """Whether a value rests on another cluster, lacks a target that is down, or rests on fewer series than
    the first or the latest bad one did.

    A count that rose and fell again between those two shows a series that another has replaced.
    """
    clusters = {labels.get(HIDDEN_CLUSTER), while_bad.get(HIDDEN_CLUSTER)} - {None, THE_MATCHED}
    awaited = max(_count_in(while_bad, name) for name in (LIVE_SERIES, SERIES_IN_RANGE, _SERIES_LATELY))
    is_fewer = _count_in(labels, LIVE_SERIES) < awaited
    return len(clusters) > 1 or is_fewer or bool(_awaited_targets(labels, while_bad))


def _awaited_targets(labels: Mapping[str, str], while_bad: Mapping[str, str]) -> set[str]:
    """Returns those of the targets that fed the bad values which may be down at this value."""
    fed, down = set(while_bad.get(TARGETS, "").split()), set(labels.get(TARGETS_DOWN, "").split())
    return fed if ANY_TARGET in down or (down and ANY_TARGET in fed) else fed & {*down, NO_UP}


def _after_bad_value(kept: dict[str, str], labels: Mapping[str, str]) -> dict[str, str]:
    """Once the site's own series are bad, it no longer matters whose made the variant fire."""
    if TARGETS in labels:  # A target that has gone down is awaited even if the others' pods stay bad.
        kept[TARGETS] = " ".join(sorted({*labels[TARGETS].split(), *_awaited_targets(labels, kept)}))
    if SERIES_IN_RANGE in labels:
        kept[_SERIES_LATELY] = labels[SERIES_IN_RANGE]
    if HIDDEN_CLUSTER in labels and (HIDDEN_CLUSTER not in kept or labels[HIDDEN_CLUSTER] == THE_MATCHED):
        kept[HIDDEN_CLUSTER] = labels[HIDDEN_CLUSTER]
    return kept


def _fires_again(observations: Readings, series: int, key: Key, value: float) -> list[bool]:
    """Says whether a value meets `fires`, for each condition to which its variant owes a healthy run."""
    slot, verdicts = observations.tables.slots.item(series), []
    for name, table in observations.tables.of_series(series).items():
        rows = table.copy_rows(np.array([slot]))
        is_variant = (identity_of(rows["variant"]) == key[0]) & (rows["pod"] == key[1])
        if (is_variant & (rows["flags"] & OWES != 0)).any():
            rules = observations.world.policy.conditions[condition_of(name)].alternatives()
            rule = rules[table.choices.item(slot) if len(rules) > 1 else 0]
            verdicts.append(rule.fires.met_by(value))
    return verdicts


def _count_in(labels: Mapping[str, str], name: str) -> int:
    count = labels.get(name, "")
    return int(count) if count.isdecimal() and len(count) < 10 else 0


def _key_at(samples: Samples, row: int) -> Key:
    variant, pod = (0 if column is None else column.item(row) for column in (samples.variants, samples.pods))
    return identity_of(variant), 0 if pod == NO_INSTANCE else pod
