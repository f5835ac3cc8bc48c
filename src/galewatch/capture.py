"""Takes a process's state at one instant, and encodes nearly all of it afterwards, on another thread.

The *bulk* of the state is a few large byte strings, lists and dictionaries. A capture copies only their
references.

Invariant: whenever the parts are read, they are the MessagePack of the state at the capture. That holds
because nobody writes to bulk bytes, and a bulk item is replaced and never changed.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import chain, islice
from typing import Any, Protocol, Self

import msgspec
import zstandard

Parts = Iterable[bytes | memoryview]
Section = tuple[str, Parts]
"""The name of a field, and the MessagePack of its value."""
Sections = Mapping[str, memoryview]

_AT_ONCE = 100
"""Encoding holds the interpreter, for up to a millisecond at this many items."""
_ARRAY_32, _BIN_32, _MAP_32 = b"\xdd", b"\xc6", b"\xdf"  # MessagePack's headers, each followed by a length.

_encode = msgspec.msgpack.encode


class PackedColumn(Protocol):
    """A column that encodes itself. It is always bulk."""

    def copy(self) -> Self: ...

    def encoded(self) -> msgspec.Raw: ...


class Captured:
    """The MessagePack of a map. It may be read once, whole or by `sections`, on any thread."""

    def __init__(self, sections: Iterable[Section]) -> None:
        self.sections = sections

    def __iter__(self) -> Iterator[bytes | memoryview]:
        sections = list(self.sections)
        yield _header(_MAP_32, len(sections))
        for name, content in sections:
            yield _encode(name)
            yield from content


def capture(state: msgspec.Struct, bulk: Collection[str]) -> Captured:
    """`bulk` has the dotted paths of fields."""
    fields = msgspec.structs.asdict(state).items()
    return Captured(iter([(name, _capture_field(name, value, bulk)) for name, value in fields]))


def _capture_field(name: str, value: Any, bulk: Collection[str]) -> Parts:
    if hasattr(value, "encoded"):
        return _column_later(value)
    if value and (within := [path.partition(".")[2] for path in bulk if path.startswith(f"{name}.")]):
        if isinstance(value, dict):
            return Captured([(key, _capture_field(key, item, within)) for key, item in value.items()])
        return capture(value, within)
    if name not in bulk:
        return [_encode(value)]
    if isinstance(value, dict):
        return chain([_header(_MAP_32, len(value))], _bodies(chain.from_iterable(value.copy().items())))
    if isinstance(value, list):
        return array_later(len(value), iter(value.copy()))
    return as_bytes(value)


def _column_later(column: PackedColumn) -> Parts:
    return (memoryview(copy.encoded()) for copy in [column.copy()])


def as_bytes(content: bytes | memoryview) -> Parts:
    return [_header(_BIN_32, memoryview(content).nbytes), content]


def array_later(count: int, items: Iterator[object]) -> Parts:
    return chain([_header(_ARRAY_32, count)], _bodies(items))


def as_array(items: Collection[Parts]) -> Parts:
    return chain([_header(_ARRAY_32, len(items))], *items)


def compressed(parts: Parts) -> bytes:
    """It never joins the parts, which would hold the interpreter for as long as they are large."""
    listed = list(parts)
    compressor = zstandard.ZstdCompressor(1).compressobj(sum(memoryview(part).nbytes for part in listed))
    return b"".join([*map(compressor.compress, listed), compressor.flush()])


def sections_in(saved: bytes | Sections) -> Sections:
    if not isinstance(saved, bytes):
        return saved
    fields = msgspec.msgpack.decode(saved, type=dict[str, msgspec.Raw])
    return {name: memoryview(content) for name, content in fields.items()}


def whole(sections: Sections) -> bytes:
    return b"".join(Captured((name, [content]) for name, content in sections.items()))


def _bodies(items: Iterator[object]) -> Iterator[memoryview]:
    """One item after another: the body of an array, or of a map if keys and values alternate."""
    while some := list(islice(items, _AT_ONCE)):
        yield memoryview(_encode(some))[1 if len(some) < 16 else 3 :]


def array_header(count: int) -> bytes:
    return _header(_ARRAY_32, count)


def bytes_header(size: int) -> bytes:
    return _header(_BIN_32, size)


def _header(kind: bytes, length: int) -> bytes:
    return kind + length.to_bytes(4, "big")
