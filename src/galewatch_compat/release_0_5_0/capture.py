"""Takes a process's state at one instant, and encodes nearly all of it afterwards, on another thread.

The *bulk* of the state is a few large byte strings, lists and dictionaries. A capture copies only their
references.

Invariant: whenever the parts are read, they are the MessagePack of the state at the capture. That holds
because nobody writes to bulk bytes, and a bulk item is replaced and never changed.
"""

from collections.abc import Collection, Iterable, Iterator
from itertools import chain, islice

import msgspec

Parts = Iterable[bytes | memoryview]

_AT_ONCE = 100
"""Encoding holds the interpreter, for up to a millisecond at this many items."""
_ARRAY_32, _BIN_32, _MAP_32 = b"\xdd", b"\xc6", b"\xdf"  # MessagePack's headers, each followed by a length.

_encode = msgspec.msgpack.encode


def capture(state: msgspec.Struct, bulk: Collection[str]) -> Parts:
    """`bulk` has the dotted paths of fields. The result may be read once, on any thread, or dropped."""
    fields = msgspec.structs.asdict(state)
    parts: list[Parts] = [[_header(_MAP_32, len(fields))]]
    for name, value in fields.items():
        parts.append([_encode(name)])
        if within := [path.partition(".")[2] for path in bulk if path.startswith(f"{name}.")]:
            parts.append(capture(value, within))
        elif name not in bulk:
            parts.append([_encode(value)])
        elif isinstance(value, dict):
            in_turn = chain.from_iterable(value.copy().items())
            parts += [_header(_MAP_32, len(value))], _bodies(in_turn)
        elif isinstance(value, list):
            parts += [_header(_ARRAY_32, len(value))], _bodies(iter(value.copy()))
        else:
            parts.append([_header(_BIN_32, memoryview(value).nbytes), value])
    return chain.from_iterable(parts)


def _bodies(items: Iterator[object]) -> Iterator[memoryview]:
    """One item after another: the body of an array, or of a map if keys and values alternate."""
    while some := list(islice(items, _AT_ONCE)):
        yield memoryview(_encode(some))[1 if len(some) < 16 else 3 :]


def _header(kind: bytes, length: int) -> bytes:
    return kind + length.to_bytes(4, "big")
