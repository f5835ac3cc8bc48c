"""Keeps every service's timeline, and compresses all but those in use.

A timeline gains about a kilobyte of objects with each deploy, and is seldom read between deploys. Its old
verdicts cannot be dropped, since they tell which version is the last good one.

Invariant: a read gives a timeline equal to the one that was stored, with the same MessagePack.
"""

from collections import OrderedDict
from collections.abc import Iterator, MutableMapping
from typing import Any, TypeVar, overload

import msgspec
import zstandard

from galewatch.evidence.deploys.releases import (
    DeployNotice,
    Headcount,
    History,
    Proof,
    Verdict,
    VersionFailure,
)

OPEN_S = 30.0
"""Of log time. A timeline stays as objects for so long after it was stored, or opened to be read."""
CLOSED_AT_ONCE = 64
"""So that a call takes a few milliseconds at most."""

T = TypeVar("T")
_encode, _decode = msgspec.msgpack.encode, msgspec.msgpack.Decoder(History).decode
_FIELD_NAMES = zstandard.ZstdCompressionDict(
    _encode([one.__struct_fields__ for one in (VersionFailure, Proof, Headcount, Verdict, DeployNotice)]),
    zstandard.DICT_TYPE_RAWCONTENT,
)


class TimelineStore(MutableMapping[int, History]):
    """By deploy series, in a dictionary's order."""

    def __init__(self) -> None:
        self._all: dict[int, History | bytes] = {}
        self._opened_at, self._time = OrderedDict[int, float](), 0.0
        self._compress = zstandard.ZstdCompressor(1, _FIELD_NAMES).compress
        self._decompress = zstandard.ZstdDecompressor(_FIELD_NAMES).decompress

    def tidy(self, time: float) -> None:
        """Call it often."""
        self._time, opened_at = time, self._opened_at
        for _ in range(min(CLOSED_AT_ONCE, len(opened_at))):
            if opened_at[series := next(iter(opened_at))] + OPEN_S > time:
                return
            self.put_away(series, self[series])

    def put_away(self, series: int, history: History) -> None:
        """Stores it compressed."""
        # The compressor's own result keeps the room that it did not need.
        self._all[series] = bytes(memoryview(self._compress(_encode(history))))
        self._opened_at.pop(series, None)

    def peek(self, series: int) -> History:
        """Leaves it compressed, for whoever reads the whole fleet's. Empty if there is none."""
        found = self._all.get(series, ())
        return _decode(self._decompress(found)) if isinstance(found, bytes) else found

    def copy(self) -> "TimelineStore":
        """It may be used on another thread."""
        new = TimelineStore()
        new._all = self._all.copy()
        return new

    @overload
    def get(self, series: int, /) -> History | None: ...

    @overload
    def get(self, series: int, /, default: T) -> History | T: ...

    def get(self, series: int, /, default: Any = None) -> Any:
        found = self._all.get(series, default)
        return self[series] if type(found) is bytes else found

    def __getitem__(self, series: int) -> History:
        if isinstance(found := self._all[series], bytes):
            self[series] = found = self.peek(series)
        return found

    def __setitem__(self, series: int, history: History) -> None:
        self._all[series], self._opened_at[series] = history, self._time
        self._opened_at.move_to_end(series)

    def __delitem__(self, series: int) -> None:
        del self._all[series]
        self._opened_at.pop(series, None)

    def __contains__(self, series: object) -> bool:
        return series in self._all

    def __iter__(self) -> Iterator[int]:
        return iter(self._all)

    def __len__(self) -> int:
        return len(self._all)
