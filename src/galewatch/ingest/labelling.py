"""Stores a placed series' labels with few of its samples, and points the others at those.

A sample carries its labels:

- when `SeriesReader.look_up` has just read them, as it does for a new series, and then every quarter of an
  hour or sooner. So a reader of the log never has to look far back, and a position that could not be
  confirmed is not relied on.
- when it meets some condition's `fires`. So the fold has the labels of a series when it fires, and needs to
  keep none of a healthy one. These come from `Series.packed`, since a whole fleet may turn bad at once.

No gateway can tell when a rate will fire. So the fold keeps a counter's labels all along, and gets them again
within the silence limit, in case it has forgotten the series. So it does for `always_labelled_signals`.
"""

from collections.abc import Iterable, Sequence
from itertools import compress, repeat
from typing import cast

import msgspec
import numpy as np
from msgspec.structs import replace

from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.frame import Detail, Rows
from galewatch.ingest import limits
from galewatch.ingest.series import ALWAYS_LABELLED, PLACED, Series, Traits, is_bad, packed_labels
from galewatch.native.library import Integers


class Labelling:
    """For one request."""

    def __init__(self, series: Sequence[Series], traits: Traits) -> None:
        self._series, self._traits = series, traits
        self._announced: list[tuple[Series, int, float]] = []
        """Each with the row that has its labels, and that row's `ts`."""

    def added_to(self, rows: Rows) -> Rows:
        traits, kinships, self._announced = self._traits, np.array(rows.kinships), []
        labelled_at, is_fresh = traits["labelled_at"].copy(), traits["labelled_until"] == 0
        is_wanted = is_bad(traits, rows.value)
        own_rows, labels, room = dict[int, int](), dict[int, dict[str, str]](), limits.STORED_LABEL_BYTES_MAX
        for row in np.flatnonzero(is_fresh)[
            ::-1
        ].tolist():  # A series' newest sample is the likeliest to count.
            series = self._series[row]
            own = own_rows.get(id(series))
            if series.sent and (own is None or is_wanted[row]) and room > 0:
                labels[row], room = series.sent, room - series.sent_bytes
                if own is None:
                    own = own_rows[id(series)] = row
                    self._announced.append((series, row, rows.ts.item(row)))
            labelled_at[row] = 0 if own is None else -1 - (own - row)
        bad, theirs = self._kept_labels(np.flatnonzero(is_wanted), room)
        has_labels = np.zeros(len(traits), np.bool_)
        has_labels[list(labels)] = has_labels[bad] = True
        labelled_at[bad] = -1
        # A frame takes packed labels as they are, and nothing reads these details before it.
        labels.update(
            zip(bad.tolist(), cast(Iterable[dict[str, str]], map(msgspec.Raw, theirs)), strict=True)
        )
        kinships[has_labels & (is_wanted | (traits["flags"] & ALWAYS_LABELLED != 0))] |= provenance.LABELLED
        kinships[~has_labels & (traits["flags"] & PLACED != 0)] &= ~provenance.OF_LABELS
        details = _with_labels(rows.details, labels) if labels else rows.details
        return replace(
            rows, details=details, kinships=kinships, labelled_at=labelled_at if labelled_at.any() else None
        )

    def _kept_labels(self, rows: Integers, room: int) -> tuple[Integers, list[bytes]]:
        """Those rows whose series have packed labels, and the labels. The last rows are given room first."""
        packed = packed_labels(self._series, rows)
        if all(packed) and sum(map(len, packed)) < room:
            return rows, packed
        rows, packed = rows[list(map(bool, packed))], list(filter(None, packed))
        sizes = np.array([self._series[row].sent_bytes for row in rows.tolist()], np.int64)
        fits = sizes.sum() - sizes.cumsum() < room
        return rows[fits], list(compress(packed, fits.tolist()))

    def confirm(self, first: int) -> None:
        """The rows have been stored, from this position on."""
        for series, row, ts in self._announced:
            series.note_labelled(first + row, ts)


def _with_labels(details: list[Detail], labels: dict[int, dict[str, str]]) -> list[Detail]:
    if not details:
        rows = sorted(labels)
        return list(map(Detail, rows, repeat(None), map(labels.get, rows)))
    by_row = {row: Detail(row, None, its) for row, its in labels.items()}
    by_row.update((one.row, replace(one, labels=labels.get(one.row, one.labels))) for one in details)
    return sorted(by_row.values(), key=lambda one: (one.key is not None, one.row))
