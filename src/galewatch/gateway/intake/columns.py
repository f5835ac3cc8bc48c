"""Events as binary columns, which name their series by number.

A sender may keep a number for ever. But the catalog reuses the numbers of subjects that left long ago, and a
log that was recovered from a backup gives out again the numbers that it lost. So a sender's number has:

    bits 0 to 24    the catalog's number
    bits 25 to 31   a tag of the log's generation
    bits 32 and up  the version at which the catalog's number was last freed, xor a longer tag

Both tags are 0 in the first generation. A number that was never reused can do without the upper half.

Seven bits cannot tell all the restores of one backup apart. So after the first generation only the
*inherited* series, which it numbered, can do without: those numbers mean the same in every restore.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from galewatch.errors import InvalidInput, Refusal
from galewatch.evidence.event import FINER_THAN_SECONDS, NO_HOST, NO_INSTANCE
from galewatch.evidence.frames.frame import Rows
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.log.ledger.generation import drawn, tag
from galewatch.native.library import Integers
from galewatch.policy.catalog import STRAY, Key

_SERIES_BITS = 25
_SERIES = (1 << _SERIES_BITS) - 1
_LOWER_HALF = (1 << 32) - 1


def _tags(generation: int, bits: int) -> int:
    """Below 2^53, so that a client which reads JSON's numbers as doubles loses nothing."""
    if not generation:
        return 0
    return ((drawn(generation) >> 43) << 32 if bits == 64 else 0) | tag(generation) << _SERIES_BITS


def _too_new(series: Integers, bits: int, inherited: Sequence[int] | None) -> NDArray[np.bool_]:
    """`inherited` is as `Catalog.ever_named` gives it."""
    if bits == 64 or inherited is None:
        return np.zeros(len(series), np.bool_)
    too_new: NDArray[np.bool_] = (np.searchsorted(inherited, series, side="right") & 1 == 0) & (
        series != STRAY
    )
    return too_new


def numbers_of(
    keys: list[Key],
    index: SeriesIndex,
    bits: int,
    generation: int = 0,
    instances: Sequence[str | None] = (),
    inherited: Sequence[int] | None = None,
) -> Integers:
    """0 for names that stand for no one series. A number cannot say which unlisted pod it is about."""
    series = index.find(keys, instances or None)
    if rows := np.flatnonzero(series == STRAY).tolist():
        found, pods = index.locate([keys[row] for row in rows], [instances[row] for row in rows if instances])
        series[rows] = np.where((pods == NO_INSTANCE) | (pods == NO_HOST), found, STRAY)
    freed_at = index.freed_at.take(series)
    if bits < 64 and (wide := (freed_at > 0) | _too_new(series, bits, inherited)).any():
        raise Refusal(
            "conflict",
            f"item {int(wide.argmax()) + 1}: its number may once have meant another series, so it needs 64"
            " bits: ask with ?bits=64 and send columns.v2, or send JSON Lines",
        )
    return np.where(series == STRAY, STRAY, (freed_at << 32 | series) ^ _tags(generation, bits))


class Columns:
    """All times, then all values, as little-endian doubles; then all numbers, of so many bits."""

    def __init__(self, body: bytes, bits: int) -> None:
        count, rest = divmod(len(body), size := 16 + bits // 8)
        if rest:
            raise InvalidInput(f"columns take {size} bytes an event, and the body has {len(body)}")
        self._ts, self._value = ts, value = np.frombuffer(body, "<f8", 2 * count).reshape(2, count)
        self._numbers = np.frombuffer(body, f"<u{bits // 8}", count, 16 * count).astype(np.int64)
        self._bits, self.count = bits, count
        for cause, bad in (
            ("its ts or value is not finite", ~(np.isfinite(ts) & np.isfinite(value))),
            ("its ts is not in seconds", (ts >= FINER_THAN_SECONDS[0]) & (ts < FINER_THAN_SECONDS[1])),
        ):
            if bad.any():
                raise InvalidInput(f"row {int(bad.argmax()) + 1}: {cause}")

    def rows(self, index: SeriesIndex, generation: int = 0, inherited: Sequence[int] | None = None) -> Rows:
        """It also raises for a number that is newer than the index."""
        numbers = self._numbers ^ _tags(generation, self._bits)
        series, held_freed_at = numbers & _LOWER_HALF, numbers >> 32
        freed_at, in_range = index.freed_at.take(series, mode="clip"), series < index.catalog.size
        wrong = ~(in_range & index.named.take(series, mode="clip")) | (freed_at != held_freed_at)
        too_new = _too_new(series, self._bits, inherited)
        if not (wrong.any() or too_new.any()):
            return index.rows_of_columns(series, self._ts, self._value)
        for cause, stale in (
            ("its series left the inventory or the policy", in_range & (freed_at > held_freed_at)),
            (
                "the cluster has been recovered",
                ((series > _SERIES) | too_new) & (self._numbers != 0) & bool(generation),
            ),
        ):
            if stale.any():
                row = int(stale.argmax()) + 1
                raise Refusal(
                    "stale", f"row {row}: {cause}, and its number has expired: ask /v1/series again"
                )
        raise InvalidInput(f"row {int(wrong.argmax()) + 1}: its series has no such number")
