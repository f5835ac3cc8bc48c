"""What a gateway knows of a row beside its labels. It is stored above the row's 16 bits of `kinship`.

    bits 16-39  how often Prometheus scrapes its job, in milliseconds, or 0. `native/fold.c` reads this

A row that the policy cannot place keeps its labels, so that `policy test` can read them under another policy.
The other bits hold what that needs besides:

    bit 40      `TOTAL`
    bit 41      `UNDATED`
    bit 42      `MAY_BE_RULE`
    bits 43-51  how many of its labels, the last ones, are an OTLP point's own
    bits 52-62  a hash of its OTLP scope, or 0
"""

from collections.abc import Mapping

import numpy as np
import xxhash

from galewatch.native.library import Integers

_SCRAPE_SHIFT, _SCRAPE_MS_MAX = 16, (1 << 24) - 1
_POINT_SHIFT, _POINT_LABELS_MAX = 43, (1 << 9) - 1
_SCOPE_SHIFT, _SCOPE_MAX = 52, (1 << 11) - 1

SCRAPE = _SCRAPE_MS_MAX << _SCRAPE_SHIFT
TOTAL = 1 << 40
"""It is a running total or a change, and not a level."""
UNDATED = 1 << 41
"""It is a log record that came with no time."""
MAY_BE_RULE = 1 << 42
"""Its sender evaluates recording rules."""


class Intervals:
    """How often each job is scraped, for a whole request at a time."""

    def __init__(self, by_job: Mapping[str, float]) -> None:
        self.by_job = by_job
        ms = {hash(job): min(round(seconds * 1000), _SCRAPE_MS_MAX) for job, seconds in by_job.items()}
        self._jobs, self._ms = np.array(sorted({**ms, 0: 0}.items()), np.int64).T.copy()

    def of(self, jobs: Integers) -> Integers:
        """The bits for these hashes of jobs."""
        places = self._jobs.searchsorted(jobs).clip(max=len(self._jobs) - 1)
        return np.where(self._jobs[places] == jobs, self._ms[places] << _SCRAPE_SHIFT, 0)


def of_otlp(labels: dict[str, str], of_point: tuple[str, ...], scope: bytes) -> int:
    """It moves the point's own labels to the end of `labels`."""
    labels.update([(key, labels.pop(key)) for key in of_point])
    scope_hash = xxhash.xxh32_intdigest(scope) % _SCOPE_MAX + 1 if scope else 0
    return len(of_point) << _POINT_SHIFT | scope_hash << _SCOPE_SHIFT


def otlp_of(provenance: int, labels: dict[str, str]) -> tuple[tuple[str, ...], bytes]:
    """The point's own labels, and a stand-in for its scope."""
    count, scope_hash = provenance >> _POINT_SHIFT & _POINT_LABELS_MAX, provenance >> _SCOPE_SHIFT
    return tuple(labels)[len(labels) - count :], scope_hash.to_bytes(2) if scope_hash else b""
