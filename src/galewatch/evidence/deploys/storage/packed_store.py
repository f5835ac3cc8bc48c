"""Keeps a record for each service, as MessagePack unless it is in use.

Timelines and ledgers take about a kilobyte of objects for each deploy or move, and are seldom read. As bytes
they take half of that or less, and a seal only copies them.

Invariant: a read gives a record equal to the one that was stored, with the same MessagePack.
"""

import copy
from collections import OrderedDict
from collections.abc import Callable, Iterator, MutableMapping
from typing import Any, Generic, Self, TypeVar, overload

import msgspec
import zstandard

OPEN_S = 30.0
"""Of log time. A record stays as objects for so long after it was stored, or opened to be read."""
CLOSED_AT_ONCE = 64
"""So that a call takes a few milliseconds at most."""

Record = TypeVar("Record")
T = TypeVar("T")
_encode = msgspec.msgpack.Encoder().encode


class PackedStore(MutableMapping[int, Record], Generic[Record]):
    """By deploy series, in a dictionary's order."""

    def __init__(self, decode: Callable[[bytes], Record], blank: Record, usual: bytes | None = None) -> None:
        """If it is given bytes that are `usual` in its records, it compresses them too."""
        self._decode, self._blank = decode, blank
        self._usual = usual and zstandard.ZstdCompressionDict(usual, zstandard.DICT_TYPE_RAWCONTENT)
        self._all: dict[int, Any] = {}
        self._opened_at, self._time = OrderedDict[int, float](), 0.0
        self._make_codecs()

    def _make_codecs(self) -> None:
        self._compress = zstandard.ZstdCompressor(1, self._usual).compress if self._usual else None
        self._decompress = zstandard.ZstdDecompressor(self._usual).decompress if self._usual else None

    def tidy(self, time: float) -> None:
        """Puts away the records that have been open for long. Call it often."""
        self._time, opened_at = time, self._opened_at
        for _ in range(min(CLOSED_AT_ONCE, len(opened_at))):
            if opened_at[series := next(iter(opened_at))] + OPEN_S > time:
                return
            self.put_away(series, self._all[series])

    def put_away(self, series: int, record: Record) -> None:
        """Stores it as bytes."""
        encoded = _encode(record)
        # The encoder's result, like the compressor's, keeps the room that it did not need.
        self._all[series] = bytes(memoryview(self._compress(encoded) if self._compress else encoded))
        self._opened_at.pop(series, None)

    def peek(self, series: int) -> Record:
        """Reads a record and leaves it as bytes. It is blank if there is none."""
        if type(found := self._all.get(series, self._blank)) is not bytes:
            return found  # type: ignore[no-any-return]
        return self._decode(self._decompress(found) if self._decompress else found)

    def encoded_item(self, series: int) -> Record | msgspec.Raw:
        """Returns something that has the record's MessagePack, at the least cost."""
        if type(found := self._all[series]) is not bytes:
            return found  # type: ignore[no-any-return]
        return msgspec.Raw(self._decompress(found) if self._decompress else found)

    def copy(self) -> Self:
        """The copy may be read on another thread."""
        new = copy.copy(self)
        new._all, new._opened_at = self._all.copy(), OrderedDict()
        new._make_codecs()
        return new

    @overload
    def get(self, series: int, /) -> Record | None: ...

    @overload
    def get(self, series: int, /, default: T) -> Record | T: ...

    def get(self, series: int, /, default: Any = None) -> Any:
        found = self._all.get(series, default)
        return self[series] if type(found) is bytes else found

    def __getitem__(self, series: int) -> Record:
        if type(found := self._all[series]) is bytes:
            self[series] = found = self.peek(series)
        return found  # type: ignore[no-any-return]

    def __setitem__(self, series: int, record: Record) -> None:
        self._all[series], self._opened_at[series] = record, self._time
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
