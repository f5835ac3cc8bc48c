"""Stores the labels of every placed row: in its `Detail` if the fold needs them, or else in the label table.

The fold is given the labels:

- of a sample that meets some condition's `fires`. So it has the labels of a series when that fires, and needs
  to keep none of a healthy one.
- of a series that is `ALWAYS_LABELLED`, a fact or a deploy, when `SeriesReader.look_up` marks them as due.
  It does so for a new series, and then every quarter of an hour or sooner.
- of a query's element whose labels count the series under it. See `evidence/sums.py`.

No gateway can tell when a rate will fire. So the fold keeps a counter's labels all along, and gets them again
within the silence limit, in case it has forgotten the series. So it does for `always_labelled_signals`.
"""

from collections.abc import Sequence
from itertools import repeat
from operator import attrgetter
from typing import cast

import msgspec
import numpy as np
from msgspec.structs import replace

from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.frame import Detail, Rows, zstd
from galewatch.evidence.frames.label_table import IN_DETAIL, pack_table
from galewatch.ingest.series import ALWAYS_LABELLED, COUNTED, PLACED, SAMPLED, Series, Traits, is_bad
from galewatch.native.library import Floats


class Labelling:
    """For one request."""

    def __init__(self, series: Sequence[Series], traits: Traits, ts: Floats, value: Floats) -> None:
        self._series, self._ts, flags = series, ts, traits["flags"]
        self._is_placed = flags & PLACED != 0
        fresh = np.flatnonzero(traits["labelled_until"] == 0).tolist()
        self._newest = list({id(series[row]): row for row in fresh}.values())
        """The last row of each series that has just been read, which is the likeliest to count."""
        is_newest, is_wanted = np.zeros(len(traits), np.bool_), is_bad(traits, value) & self._is_placed
        is_newest[self._newest] = True
        self._is_counted, self._marks = flags & COUNTED != 0, traits["cluster"]
        self._is_labelled = is_wanted | self._is_counted | is_newest & (flags & ALWAYS_LABELLED != 0)
        self.is_detailed = self._is_labelled | is_newest & (flags & SAMPLED == 0)
        """For each row: whether its labels go in its `Detail`."""

    def added_to(self, rows: Rows) -> Rows:
        if not self._is_placed.any():
            return rows
        packed, kinships = list(map(attrgetter("packed"), self._series)), np.array(rows.kinships)
        labels: dict[int, dict[str, str]] = {}
        for row in np.flatnonzero(self.is_detailed).tolist():
            # A frame takes packed labels as they are, and nothing reads these details before it.
            labels[row], packed[row] = cast("dict[str, str]", msgspec.Raw(packed[row])), IN_DETAIL
        table = zstd.compressor.compress(pack_table(packed, kinships))
        kinships[self._is_labelled] |= provenance.LABELLED
        kinships[self._is_placed] &= ~provenance.OF_LABELS | provenance.UNDATED  # The fold reads that one.
        kinships |= provenance.of_marks(self._marks * self._is_placed) | provenance.COUNTED * self._is_counted
        details = _with_labels(rows.details, labels) if labels else rows.details
        return replace(rows, details=details, kinships=kinships, label_table=table)

    def confirm(self, first: int) -> None:
        """The rows have been stored, from this position on."""
        for row in self._newest:
            self._series[row].note_labelled(first + row, self._ts.item(row))


def _with_labels(details: list[Detail], labels: dict[int, dict[str, str]]) -> list[Detail]:
    if not details:
        rows = sorted(labels)
        return list(map(Detail, rows, repeat(None), map(labels.get, rows)))
    by_row = {row: Detail(row, None, its) for row, its in labels.items()}
    by_row.update((one.row, replace(one, labels=labels.get(one.row, one.labels))) for one in details)
    return sorted(by_row.values(), key=lambda one: (one.key is not None, one.row))
