"""What a gateway knows of a row beside its labels. It is stored above the row's 16 bits of `kinship`.

`native/fold.c` reads these:

    bits 16-39  how often Prometheus scrapes its target, in milliseconds, or 0. For a pattern: see `of_text`.
                For a query: see `of_spans`
    bit 61      `METERED`
    bit 62      `LABELLED`

`policy test` reads a row's labels again under another policy. The other bits hold what that needs besides:

    bit 40      `TOTAL`
    bit 41      `UNDATED`
    bit 42      `MAY_BE_RULE`
    bits 43-50  how many of its labels, the last ones, are an OTLP point's own
    bit 51      `DELTA`
    bits 52-59  a hash of its OTLP scope, or 0
    bit 60      `COPY`

A placed row has bits 43 to 59 in its batch's label table. In the row itself, the fold's Python reads these:

    bits 43-58  the mark of its cluster. See `evidence/clusters.py`
    bit 59      `COUNTED`
"""

from collections import Counter
from collections.abc import Mapping

import msgspec
import numpy as np
import xxhash

from galewatch.evidence.frames.variants import Origin, origin_of
from galewatch.native.library import Floats, Integers

_SCRAPE_SHIFT, _SCRAPE_MS_MAX = 16, (1 << 24) - 1
_POINT_SHIFT, _POINT_LABELS_MAX = 43, (1 << 8) - 1
_SCOPE_SHIFT, _SCOPE_MAX = 52, (1 << 8) - 1

SCRAPE = _SCRAPE_MS_MAX << _SCRAPE_SHIFT
ONE_WRITER = 1 << _SCRAPE_SHIFT
"""An interval of a millisecond, for a sender that is no scraper: each of its samples is a reading."""
TOTAL = 1 << 40
"""It is a running total or a change, and not a level."""
UNDATED = 1 << 41
"""It is a log record that came with no time."""
MAY_BE_RULE = 1 << 42
"""Its sender evaluates recording rules."""
DELTA = 1 << 51
"""It is OTLP's count or change in one interval, and so no counter."""
CLUSTER_MARK = 0xFFFF << _POINT_SHIFT
COUNTED = 1 << 59
"""Its labels say how many series lie under it. See `evidence/sums.py`."""
COPY = 1 << 60
"""It repeats an earlier row of its batch, for another signal that reads the same event."""
METERED = 1 << 61
"""It is for a rate or a pattern. A signal takes such rows only if it is one, and no others if it is."""
LABELLED = 1 << 62
"""It has its labels, and the fold may need them."""
OF_LABELS = (COPY - TOTAL) & ~MAY_BE_RULE
"""A placed row has these in its batch's label table."""
_NO_MATCH = 1
BEFORE_ADDRESS = "\n"


class Intervals:
    """How often each target is scraped, for a whole request at a time.

    `by_job` has each job. It also has each target whose interval is not its job's, under the job,
    `BEFORE_ADDRESS` and the target's `instance`.
    """

    def __init__(self, by_job: Mapping[str, float]) -> None:
        self.by_job = by_job
        ms = {0: 0}
        for key, seconds in by_job.items():
            job, is_target, address = key.partition(BEFORE_ADDRESS)
            ms[hash((job, address) if is_target else job)] = min(round(seconds * 1000), _SCRAPE_MS_MAX)
        self._hashes, self._ms = np.array(sorted(ms.items()), np.int64).T.copy()
        self._has_targets = any(BEFORE_ADDRESS in key for key in by_job)

    def of(self, jobs: Integers, targets: Integers) -> Integers:
        """The bits for rows with these hashes of their jobs, and of their jobs and addresses."""
        bits = self._find(jobs, 0)
        return self._find(np.where(jobs, targets, 0), bits) if self._has_targets else bits

    def _find(self, hashes: Integers, otherwise: Integers | int) -> Integers:
        places = self._hashes.searchsorted(hashes).clip(max=len(self._hashes) - 1)
        is_listed = (self._hashes[places] == hashes) & (hashes != 0)
        return np.where(is_listed, self._ms[places] << _SCRAPE_SHIFT, otherwise)


def of_otlp(labels: dict[str, str], of_point: tuple[str, ...], scope: bytes) -> int:
    """It moves the point's own labels to the end of `labels`."""
    labels.update([(key, labels.pop(key)) for key in of_point])
    scope_hash = xxhash.xxh32_intdigest(scope) % _SCOPE_MAX + 1 if scope else 0
    return min(len(of_point), _POINT_LABELS_MAX) << _POINT_SHIFT | scope_hash << _SCOPE_SHIFT


def otlp_of(provenance: int, labels: dict[str, str]) -> tuple[tuple[str, ...], bytes]:
    """The point's own labels, and a stand-in for its scope."""
    count, scope_hash = (
        provenance >> _POINT_SHIFT & _POINT_LABELS_MAX,
        provenance >> _SCOPE_SHIFT & _SCOPE_MAX,
    )
    return tuple(labels)[len(labels) - count :], scope_hash.to_bytes(2) if scope_hash else b""


def of_marks(marks: Integers) -> Integers:
    return marks << _POINT_SHIFT


def marks_in(known: Integers) -> Integers:
    return (known & CLUSTER_MARK) >> _POINT_SHIFT


def of_spans(spans_s: Floats) -> Integers:
    """For the elements of a query's answer: how much older the oldest scrape behind each is than its newest.
    A millisecond is added, since the fold knows such a row by these bits. All ones is infinity."""
    most = _SCRAPE_MS_MAX - np.isfinite(spans_s)
    return np.array(np.fmin(np.rint(1000 * spans_s) + 1, most), np.int64) << _SCRAPE_SHIFT


def of_text(text: str, labels: Mapping[str, str] | None, is_match: bool) -> int:
    """All the bits of a row for a pattern. A match has a hash, so that it counts once if it is sent again."""
    hashed = xxhash.xxh32_intdigest(msgspec.msgpack.encode((text, labels))) if is_match else None
    return METERED | (_NO_MATCH if hashed is None else _as_match(hashed)) << _SCRAPE_SHIFT


def _as_match(number: int) -> int:
    return _NO_MATCH + 1 + number % (_SCRAPE_MS_MAX - _NO_MATCH)


def tell_matches_apart(known: Integers, variants: Integers | None, series: Integers, ts: Floats) -> None:
    """Equal lines of one request are no copies of each other, so each repeat gets another hash."""
    if not np.count_nonzero(known & METERED):
        return
    is_text = (known & METERED != 0) & (True if variants is None else origin_of(variants) == Origin.PLAIN)
    seen = Counter[tuple[int, float, int]]()
    for row in np.flatnonzero(is_text & (known & SCRAPE > _NO_MATCH << _SCRAPE_SHIFT)).tolist():
        hashed = (known.item(row) & SCRAPE) >> _SCRAPE_SHIFT
        if earlier := seen[key := (series.item(row), ts.item(row), hashed)]:
            known[row] = known.item(row) & ~SCRAPE | _as_match(hashed + earlier) << _SCRAPE_SHIFT
        seen[key] += 1


def count_copies(known: Integers | None) -> int:
    return 0 if known is None else int(np.count_nonzero(known & COPY))
