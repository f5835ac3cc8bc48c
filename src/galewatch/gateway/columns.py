"""Events as binary columns, which name their series by number.

The catalog reuses the numbers of subjects that left long ago, and a sender may keep one for ever. So what a
sender gets is 64 bits: the catalog's number, and above it the version at which that was last freed. It can
only ever mean one series. For a number that was never reused the upper half is 0, and 32 bits will do.
"""

import numpy as np

from galewatch.errors import InvalidInput, Refusal
from galewatch.evidence.event import FINER_THAN_SECONDS
from galewatch.evidence.frame import Rows
from galewatch.evidence.index import SeriesIndex
from galewatch.native.library import Integers
from galewatch.policy.catalog import Key


def numbers_of(keys: list[Key], index: SeriesIndex, bits: int) -> Integers:
    series = index.find(keys)
    freed_at = index.freed_at.take(series)
    if bits < 64 and freed_at.any():
        raise Refusal(
            "conflict",
            f"item {int(freed_at.argmax()) + 1}: its number once meant another series, so it needs 64 bits:"
            " ask with ?bits=64 and send columns.v2, or send JSON Lines",
        )
    return freed_at << 32 | series


class Columns:
    """All times, then all values, as little-endian doubles; then all numbers, of so many bits."""

    def __init__(self, body: bytes, bits: int) -> None:
        count, rest = divmod(len(body), size := 16 + bits // 8)
        if rest:
            raise InvalidInput(f"columns take {size} bytes an event, and the body has {len(body)}")
        self._ts, self._value = ts, value = np.frombuffer(body, "<f8", 2 * count).reshape(2, count)
        numbers = np.frombuffer(body, f"<u{bits // 8}", count, 16 * count).astype(np.int64)
        self._series, self._freed_at = numbers & 0xFFFF_FFFF, numbers >> 32
        for cause, bad in (
            ("its ts or value is not finite", ~(np.isfinite(ts) & np.isfinite(value))),
            ("its ts is not in seconds", (ts >= FINER_THAN_SECONDS[0]) & (ts < FINER_THAN_SECONDS[1])),
        ):
            if bad.any():
                raise InvalidInput(f"row {int(bad.argmax()) + 1}: {cause}")

    def rows(self, index: SeriesIndex) -> Rows:
        """It also raises for a number that is newer than the index."""
        series = self._series
        freed_at = index.freed_at.take(series, mode="clip")
        if (outdated := (freed_at > self._freed_at) & (series < index.catalog.size)).any():
            raise Refusal(
                "stale",
                f"row {int(outdated.argmax()) + 1}: its series left the inventory, and its number has"
                " expired: ask /v1/series again",
            )
        known = index.named.take(series, mode="clip") & (series < index.catalog.size)
        if (wrong := ~known | (freed_at != self._freed_at)).any():
            raise InvalidInput(f"row {int(wrong.argmax()) + 1}: its series has no such number")
        return index.rows_of_columns(series, self._ts, self._value)
