"""Takes a process's state at one instant, and encodes nearly all of it afterwards, on another thread.

The *bulk* of the state is a few large byte strings, lists and dictionaries. A capture copies only their
references. An item that is about to change in place is *spared* first: encoded early, as it still is.

Invariant: whenever the parts are read, they are the MessagePack of the state at the capture. That holds if
nobody writes to bulk bytes, and every change to a bulk item follows `Captures.spare` on that item.
"""

import threading
import weakref
from collections.abc import Collection, Iterable, Iterator
from itertools import chain, islice

import msgspec

Parts = Iterable[bytes | memoryview]

_AT_ONCE = 100
"""Encoding holds the interpreter, for up to a millisecond at this many items."""
_ARRAY_32, _BIN_32, _MAP_32 = b"\xdd", b"\xc6", b"\xdf"  # MessagePack's headers, each followed by a length.

_encode = msgspec.msgpack.encode


class Captures:
    """Those of one state that have yet to be read to their end."""

    def __init__(self) -> None:
        self._unread: list[weakref.ref[_Capture]] = []

    def take(self, state: msgspec.Struct, bulk: Collection[str]) -> Parts:
        """`bulk` has the dotted paths of fields. The result may be read once, on any thread, or dropped."""
        capture = _Capture()
        self._unread = [*(ref for ref in self._unread if ref()), weakref.ref(capture)]
        return capture.parts(state, bulk)

    def spare(self, item: object) -> None:
        for ref in self._unread:
            if capture := ref():
                capture.spare(item)


class _Capture:
    def __init__(self) -> None:
        self._spared: dict[int, msgspec.Raw] = {}
        """By `id`. The copied containers keep their items alive, so no other object can have one's id."""
        self._encoding = threading.Lock()

    def spare(self, item: object) -> None:
        if id(item) not in self._spared:
            with self._encoding:
                self._spared[id(item)] = msgspec.Raw(_encode(item))

    def parts(self, state: msgspec.Struct, bulk: Collection[str]) -> Parts:
        fields = msgspec.structs.asdict(state)
        parts: list[Parts] = [[_header(_MAP_32, len(fields))]]
        for name, value in fields.items():
            parts.append([_encode(name)])
            if within := [path.partition(".")[2] for path in bulk if path.startswith(f"{name}.")]:
                parts.append(self.parts(value, within))
            elif name not in bulk:
                parts.append([_encode(value)])
            elif isinstance(value, dict):
                in_turn = chain.from_iterable(value.copy().items())
                parts += [_header(_MAP_32, len(value))], self._bodies(in_turn)
            elif isinstance(value, list):
                parts += [_header(_ARRAY_32, len(value))], self._bodies(iter(value.copy()))
            else:
                parts.append([_header(_BIN_32, memoryview(value).nbytes), value])
        return chain.from_iterable(parts)

    def _bodies(self, items: Iterator[object]) -> Iterator[memoryview]:
        """One item after another: the body of an array, or of a map if keys and values alternate."""
        while some := list(islice(items, _AT_ONCE)):
            with self._encoding:
                array = _encode(list(map(self._spared.get, map(id, some), some)))
            yield memoryview(array)[1 if len(some) < 16 else 3 :]


def _header(kind: bytes, length: int) -> bytes:
    return kind + length.to_bytes(4, "big")
