"""A column of texts by slot, with no Python object for any of them, through `texts.c`.

A slot costs 8 bytes and its text. The collector never walks the column, and a copy shares the texts' bytes.

Texts are appended to an *arena* and never overwritten. When the arena is full another is begun, and each
later write moves a few slots' texts over, so no single write takes longer in a larger column.
"""

import ctypes
import secrets
from collections.abc import Iterable, Iterator, Sequence
from ctypes import c_char_p, c_int64, c_uint64, c_void_p
from itertools import chain
from typing import Any, Self, SupportsIndex, TypeVar, overload

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.native.arenas import lengthened_in_place, mapped
from galewatch.native.deal import unfilled_bytes
from galewatch.native.library import Integers, address, function_address, kernel

ROOM_STEP = 1 << 16
"""How many bytes are written between two steps of moving texts to the newest arena."""
_ARENAS, _SIZE_BITS, _START_SHIFT = 4, 24, 26
_SIZE_MASK, _NO_SUCH_SLOT, _DECODED_AT_ONCE = (1 << _SIZE_BITS) - 1, -1, 8192

_hash_one = kernel("texts_hash_one", c_char_p, c_int64, brief=True)
_hash = kernel("texts_hash", c_void_p, c_void_p, c_int64, c_void_p)
_put = kernel("texts_put", c_void_p, c_int64, c_char_p, c_int64, brief=True)
_count = kernel("texts_count", c_void_p, c_int64, brief=True)
_put_all = kernel("texts_put_all", c_void_p, c_int64, c_void_p, c_int64)
_clear = kernel("texts_clear", c_void_p, c_void_p, c_int64, brief=True)
_sweep = kernel("texts_sweep", c_void_p, c_int64, c_int64, brief=True)
_search = kernel("texts_search", c_void_p, c_char_p, c_int64, brief=True)
_encoded_size, _encode = (
    [kernel(name, *arguments, brief=is_brief) for is_brief in (False, True)]
    for name, arguments in (
        ("texts_encoded_size", (c_void_p, c_int64)),
        ("texts_encode", (c_void_p, c_void_p, c_int64, c_char_p)),
    )
)
"""The second of each pair keeps the interpreter, which pays for a few texts."""
kernel("texts_set_hash_key", c_uint64, c_uint64)(secrets.randbits(64), secrets.randbits(64))

Text = TypeVar("Text", bound=str | None, covariant=True)


class _Native(ctypes.Structure):
    _fields_ = (
        ("arenas", c_void_p * _ARENAS),
        ("spans", c_void_p),
        *((name, c_int64) for name in ("slots", "blank_is_nil", "current", "used", "room", "live")),
    )


def hash_of(text: str) -> int:
    """Returns the hash that the kernels give a text in this process. Only the empty text has 0."""
    return _hash_one(encoded := text.encode(), len(encoded))


class Texts(Sequence[Text]):
    """One thread may write to it. Others may read it meanwhile."""

    reader = function_address("texts_reader")
    """The C function by which a `SlotIndex` reads it."""

    def __init__(self, texts: msgspec.Raw | Iterable[Text], blank: Text) -> None:
        """`texts` may be an array of MessagePack. A new slot has `blank`, which is empty or None."""
        self._blank, self._native = blank, _Native(blank_is_nil=blank is None)
        self.address = ctypes.addressof(self._native)
        self._arenas: list[Any] = [None] * _ARENAS
        """It is replaced, and never changed."""
        self._spare = self._first_spare = self._swept = 0
        """How many more bytes of new texts the newest arena can take, how many it could take at first, and
        how many slots have no text in an older one."""
        encoded = _as_array(texts)
        self._point(np.zeros(0, np.uint64))
        self.lengthen(_checked(_count(encoded.ctypes.data, len(encoded))))
        self._put_encoded(0, encoded)

    def _point(self, spans: NDArray[np.uint64]) -> None:
        self.spans, self._span_at = spans, spans.data
        self._native.spans, self._native.slots = address(spans, np.uint64, 0), len(spans)

    # Reading

    def __len__(self) -> int:
        return len(self._span_at)

    @overload
    def __getitem__(self, slot: SupportsIndex) -> Text: ...

    @overload
    def __getitem__(self, slot: slice) -> list[Text]: ...

    def __getitem__(self, slot: Any) -> Any:
        span = self._span_at[slot]
        try:
            start = span >> 26  # The constants are written out, which is a fifth quicker.
        except TypeError:
            return self.take(slot)
        return (
            self._arenas[span >> 24 & 3][start : start + (span & 0xFFFFFF)].decode() if span else self._blank
        )

    def take(self, slots: NDArray[np.integer[Any]] | Sequence[int] | slice) -> list[Text]:
        """Returns many slots' texts at a fifth of the cost of reading each."""
        texts: list[Text] = msgspec.msgpack.decode(self.picked(slots).encoded())
        return texts

    def __iter__(self) -> Iterator[Text]:
        starts = range(0, len(self), _DECODED_AT_ONCE)
        return chain.from_iterable(self.take(slice(start, start + _DECODED_AT_ONCE)) for start in starts)

    def __contains__(self, text: object) -> bool:
        """It looks at every slot."""
        if not isinstance(text, str):
            return text is self._blank and not self.spans.all()
        encoded = text.encode(errors="surrogatepass")
        return _search(self.address, encoded, len(encoded)) != _NO_SUCH_SLOT

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Texts | list) and list(self) == list(other)

    def __repr__(self) -> str:
        return f"Texts({list(self)!r})"

    def is_set(self, slot: int) -> bool:
        return self._span_at[slot] != 0

    def are_set(self) -> NDArray[np.bool_]:
        """Says for each slot whether it is not blank."""
        return self.spans.astype(np.bool_)

    def hashes(self) -> Integers:
        """Returns `hash_of` each text, and 0 for None."""
        hashes = lengthened_in_place(np.zeros(0, np.int64), len(self))
        if self._native.live:
            _hash(self.address, self._native.spans, len(self), address(hashes, np.int64, 0))
        return hashes

    def encoded(self) -> msgspec.Raw:
        """Returns an array of MessagePack. Nobody may write to the column meanwhile, so use it on a copy."""
        spans, count = self._native.spans, len(self)
        is_brief = count <= _DECODED_AT_ONCE
        encoded = unfilled_bytes(None, _encoded_size[is_brief](spans, count))
        _encode[is_brief](self.address, spans, count, encoded)
        return msgspec.Raw(encoded)

    # Copies

    def copy(self) -> Self:
        return self.picked(slice(None))

    def __deepcopy__(self, _: object) -> Self:
        return self.copy()

    def picked(self, slots: NDArray[np.integer[Any]] | Sequence[int] | slice) -> Self:
        """Returns a column of these slots' texts. It copies their spans, and shares the arenas."""
        while True:
            arenas = self._arenas  # The writer may be moving texts, so each span is read whole, as a number.
            spans = np.positive(self.spans[slots]) if isinstance(slots, slice) else self.spans.take(slots)
            if arenas is self._arenas:
                return self._with(spans, arenas)

    def _with(self, spans: NDArray[np.uint64], arenas: list[Any]) -> Self:
        new = object.__new__(type(self))
        new._blank, new._native = self._blank, _Native(blank_is_nil=self._blank is None, live=-1)
        new.address, new._spare, new._first_spare, new._swept = ctypes.addressof(new._native), 0, 0, 0
        new._point(spans)
        new._use(arenas)
        return new

    # Writing

    def __setitem__(self, slot: int, text: str | None) -> None:
        encoded = None if text is None else text.encode()
        while missing := _put(self.address, slot, encoded, len(encoded or b"")):
            self.make_room(_checked(missing))

    def put_all(self, first: int, texts: Sequence[str | None]) -> None:
        """Gives texts to consecutive slots."""
        self._put_encoded(first, _as_array(texts))

    def _put_encoded(self, first: int, encoded: NDArray[np.uint8]) -> None:
        if len(encoded) > 1:
            self.make_room(len(encoded))
            _checked(_put_all(self.address, first, encoded.ctypes.data, len(encoded)))

    def adopt(self, slots: Integers, spans: NDArray[np.uint64], arena: bytearray) -> None:
        """For a fresh copy: gives these slots texts that lie in another arena."""
        arenas = self._arenas.copy()
        arenas[number := arenas.index(None)] = arena
        self._use(arenas)
        self.spans[slots] = np.where(spans, spans | np.uint64(number << _SIZE_BITS), 0)

    def clear(self, slots: Integers) -> None:
        """Makes these slots blank."""
        _checked(_clear(self.address, address(slots, np.int64, 0), len(slots)))

    def lengthen(self, size: int) -> None:
        """Adds blank slots until it has so many."""
        self._point(lengthened_in_place(self.spans, size))

    def make_room(self, size: int) -> None:
        """Afterwards a kernel may put so many bytes."""
        native, size = self._native, size + ROOM_STEP
        self._spare += native.room
        if size > self._spare:
            self._begin_arena(size)
        self._spare, native.room = self._spare - size, size
        # All texts have moved by the time that half of the room is used, unless slots were added meanwhile.
        self._move_texts(2 * len(self) * size // self._first_spare + 1)

    def _begin_arena(self, size: int) -> None:
        native, arenas, number = self._native, self._arenas.copy(), self._arenas.index(None)
        native.live = live = native.live if self._first_spare else int((self.spans & _SIZE_MASK).sum())
        self._spare = self._first_spare = live + len(self) + 2 * size
        arenas[number] = mapped(1 + live + self._spare, on_huge_pages=True)
        native.current, native.used, self._swept = number, 1, 0  # No text starts at 0, so no span is 0.
        self._use(arenas)
        if arenas.count(None) <= 1:
            self._move_texts(len(self))

    def _move_texts(self, count: int) -> None:
        if self._arenas.count(None) < _ARENAS - 1:
            first, self._swept = self._swept, min(self._swept + count, len(self))
            _sweep(self.address, first, self._swept)
            if self._swept == len(self):
                current = self._native.current
                self._use([arena if number == current else None for number, arena in enumerate(self._arenas)])

    def _use(self, arenas: list[Any]) -> None:
        self._arenas = arenas
        for number, arena in enumerate(arenas):
            if arena is not None:
                self._native.arenas[number] = ctypes.addressof(ctypes.c_char.from_buffer(arena))


def _as_array(texts: msgspec.Raw | Iterable[str | None]) -> NDArray[np.uint8]:
    encoded = texts if isinstance(texts, msgspec.Raw) else msgspec.msgpack.encode(list(texts))
    return np.frombuffer(encoded, np.uint8)


def _checked(outcome: int) -> int:
    if outcome == _NO_SUCH_SLOT:
        raise IndexError("a column of texts has no such slot")
    if outcome < 0:
        raise ValueError("a column of texts cannot be read, or one of them is too long")
    return outcome
