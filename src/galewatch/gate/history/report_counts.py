"""Makes the report from the index's counts and the history's `episodes`.

Those rows have no index of their own. A report reads the chunks that reach into its period, and keeps what it
needs of each for the next.
"""

import asyncio
from collections import OrderedDict, defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.gate.history.rows import CHUNK_ROWS, Chunk, HistoryRows
from galewatch.gate.report import EpisodeEvent, EpisodeRow, KindReport, RecoveryTimes, TrustReport

CHUNKS_CACHED = 2048
"""About two million rows, of 16 bytes each."""
CHUNKS_PER_TURN = 16
"""They are read together, since each wait may last a whole pass of a busy fold."""

_Values = NDArray[np.float64]
Events = dict[tuple[str, EpisodeEvent], _Values]
"""By kind and event."""

_decode_rows = msgspec.json.Decoder(EpisodeRow).decode_lines
_NONE: _Values = np.zeros(0)


def _grouped(lines: bytes) -> Events:
    """Gives each group two columns: its rows' times, and their values."""
    groups = defaultdict[tuple[str, EpisodeEvent], list[float]](list)
    for row in _decode_rows(lines):
        groups[row.kind, row.event] += row.time, row.value
    return {group: np.array(pairs).reshape(-1, 2) for group, pairs in groups.items()}


class EpisodeReader:
    def __init__(self, episodes: HistoryRows, content: Callable[[str], Awaitable[bytes]]) -> None:
        self._episodes, self._content = episodes, content
        self._cache: OrderedDict[str, Events] = OrderedDict()
        self._reading = asyncio.Lock()
        """Reports that come together would each read the same chunks."""

    async def values_since(self, since: float) -> Events:
        """Returns the values of the rows that are dated from then on."""
        chunks = [chunk for chunk in self._episodes.chunks if chunk.until >= since]
        recent = self._episodes.recent.copy()  # Rows may move to a chunk during any wait.
        found = defaultdict[tuple[str, EpisodeEvent], list[_Values]](list)

        def add(events: Events, is_all_in_time: bool) -> None:
            for group, rows in events.items():
                found[group].append(rows[:, 1] if is_all_in_time else rows[rows[:, 0] >= since, 1])

        async with self._reading:
            for start in range(0, len(chunks), CHUNKS_PER_TURN):
                some = chunks[start : start + CHUNKS_PER_TURN]
                for chunk, events in zip(some, await self._events_of(some), strict=True):
                    add(events, chunk.since >= since)
        for start in range(0, len(recent), CHUNK_ROWS):
            add(_grouped(b"\n".join(row.json for row in recent[start : start + CHUNK_ROWS])), False)
            await asyncio.sleep(0)
        return {group: np.concatenate(parts) for group, parts in found.items()}

    async def _events_of(self, chunks: list[Chunk]) -> list[Events]:
        cache = self._cache
        if lacking := [chunk.name for chunk in chunks if chunk.name not in cache]:
            contents = await asyncio.gather(*map(self._content, lacking))
            cache.update(zip(lacking, await asyncio.to_thread(list, map(_grouped, contents)), strict=True))
        for chunk in chunks:
            cache.move_to_end(chunk.name)
        found = [cache[chunk.name] for chunk in chunks]
        while len(cache) > CHUNKS_CACHED:
            cache.popitem(last=False)
        return found


def make_report(
    kinds: Iterable[str], counts: Mapping[str, Mapping[str, int]], events: Events, first: int
) -> TrustReport:
    """`counts` are those that the index gives for the agent's actions, from decision number `first` on."""

    def of_kind(kind: str) -> KindReport:
        ended, vetoed = counts.get(kind, {}), events.get((kind, "vetoed"), _NONE)
        return KindReport(
            ran=ended.get("done", 0) + ended.get("failed", 0),
            helped=ended.get("helped", 0),
            shadowed=ended.get("shadow", 0),
            cleared_by_itself=int(events.get((kind, "cleared_by_itself"), _NONE).sum()),
            blocked=len(events.get((kind, "blocked"), _NONE)),
            vetoed=len(np.unique(vetoed[vetoed >= first])),  # Several people may veto one action.
            recovery_s=RecoveryTimes(
                _median(events.get((kind, "recovered_with"), _NONE)),
                _median(events.get((kind, "recovered_without"), _NONE)),
            ),
        )

    counted = sorted({*counts, *(kind for (kind, _), values in events.items() if len(values))})
    return TrustReport({kind: of_kind(kind) for kind in dict.fromkeys([*kinds, *counted])})


def _median(seconds: _Values) -> float | None:
    return round(float(np.median(seconds)), 3) if len(seconds) else None
