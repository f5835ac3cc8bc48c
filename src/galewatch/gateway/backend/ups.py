"""Shares scrape targets' `up` series among a machine's gateways. It does no IO.

A target's `up` settles what its other series' labels mean, and tells its scrapes from recording rules. But
Prometheus spreads one target's series over several connections, which may lead to different gateways.
"""

import math
from itertools import islice

import msgspec

TARGETS_MAX = 100_000
LABELS_BYTES_MAX = 3000
"""An `up` whose labels take more memory is not shared."""
RETOLD_AFTER_S = 0.5
"""Each scrape is told, since a series with a new label waits for its target's next `up`."""

_Key = tuple[tuple[str, str], ...]


class SharedUp(msgspec.Struct, frozen=True, array_like=True, gc=False):
    labels: dict[str, str]
    ts: float
    value: float = 1.0
    """NaN for a stale marker."""
    site: str = ""


class Ups:
    """A *listener* is a gateway's number. This gateway's own stands for its reader of series."""

    def __init__(self) -> None:
        self._known: dict[_Key, SharedUp] = {}
        self._untold: dict[int, dict[_Key, SharedUp]] = {}

    def hear(self, ups: list[SharedUp], source: int) -> None:
        for up in ups:
            known = self._known.get(key := (("", up.site), *up.labels.items()))
            is_alike = known is not None and math.isnan(up.value) == math.isnan(known.value)
            if known and is_alike and abs(up.ts - known.ts) < RETOLD_AFTER_S:
                continue
            if sum(len(name) + len(value) + 64 for name, value in key) > LABELS_BYTES_MAX:
                continue
            for table in self._known, *(its for listener, its in self._untold.items() if listener != source):
                if table.pop(key, None) is None and len(table) >= TARGETS_MAX:
                    table.clear()
                table[key] = up  # Last, so that a target's newest labels outlast its former ones.

    def take(self, listener: int, most: int = TARGETS_MAX) -> list[SharedUp]:
        """What it has not been told. A new listener is told everything."""
        if listener not in self._untold:
            self._untold[listener] = dict(self._known)
        untold = self._untold[listener]
        return [untold.pop(key) for key in list(islice(untold, most))]

    def start_over(self, listener: int) -> None:
        """For a listener that may have lost what it was told."""
        self._untold.pop(listener, None)
