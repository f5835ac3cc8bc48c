"""A frame's list of the few rows that may need names, which saves every zone's dealer and feeder opening it.

Those rows are the strays, the facts and deploy notices, each `up`, and any row with a pod or with labels for
the fold. The list only repeats what the frame says elsewhere, so a reader that ignores it loses only time.
"""

from bisect import bisect_right
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
import xxhash

from galewatch.evidence.frames.provenance import LABELLED
from galewatch.native.fold import IS_UP
from galewatch.native.forward import locate_details
from galewatch.native.library import Integers
from galewatch.native.pick import SeriesRanges
from galewatch.policy.catalog import STRAY, Catalog
from galewatch.policy.schema import Signal

LISTED_SERIES_MIN = 1_000_000
"""The frames of a smaller catalog have no list, since opening one costs about as little as making that."""
LISTED_SHARE_MAX, LISTED_ANYWAY = 1 / 32, 16
"""A frame with more such rows has no list, since that would add too much to its size."""
COLUMNS = 6


class StatedSeries(SeriesRanges):
    """The series of facts and deploy notices, and that of strays."""

    def __init__(self, catalog: Catalog, signals: Mapping[str, Signal]) -> None:
        ranges = [(STRAY, STRAY + 1)]
        for block, first in zip(catalog.blocks, catalog.starts.tolist(), strict=False):
            if (signal := signals.get(block.signal)) and signal.of == block.of and signal.role != "sample":
                ranges.append((first, first + block.size))
        super().__init__(ranges, catalog.size)
        self.digest = xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(ranges))
        """A list is whole for any reader whose own `StatedSeries` has the same."""


class ListedRows(msgspec.Struct, frozen=True, array_like=True, gc=False):
    stated_digest: int
    table: bytes
    """It has `COLUMNS` numbers for each row: its place, its series, and its optional columns."""
    details: bytes
    """These rows' details, as the frame has all of its own, but not compressed."""


def listed_rows(
    stated: StatedSeries,
    series: Integers,
    optional: Sequence[Integers | None],
    firsts: list[int],
    details: bytes,
) -> ListedRows | None:
    """`optional` has the columns as the fold reads them, and `firsts` the first row of each batch."""
    _, pods, kinships, targets = optional
    are_listed = stated.cells.take(series >> stated.shift, mode="clip")
    for column, bits in (pods, -1), (kinships, LABELLED), (targets, IS_UP):
        if column is not None:
            are_listed |= column & bits != 0
    if len(rows := np.flatnonzero(are_listed)) > LISTED_ANYWAY + LISTED_SHARE_MAX * len(series):
        return None
    table = np.zeros((len(rows), COLUMNS), "<i8")
    table[:, 0] = rows
    for number, column in enumerate([series, *optional], 1):
        if column is not None:
            table[:, number] = column.take(rows)
    own_details = _details_of(rows.tolist(), details, firsts, len(series)) if details and len(rows) else b""
    return ListedRows(stated.digest, table.tobytes(), own_details)


def _details_of(rows: list[int], details: bytes, firsts: list[int], count: int) -> bytes:
    bounds = memoryview(locate_details(details, firsts, count)).cast("I")
    batches = [list[msgspec.Raw]() for _ in firsts]
    for row in rows:
        if bounds[2 * row + 1]:
            detail = msgspec.Raw(details[bounds[2 * row] : bounds[2 * row + 1]])
            batches[bisect_right(firsts, row) - 1].append(detail)
    return msgspec.msgpack.encode(batches)
