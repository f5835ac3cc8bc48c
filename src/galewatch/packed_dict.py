"""A dictionary that keeps its values as MessagePack, unless they are in use.

Every service that has been rolled back is remembered, with up to eight rollbacks. As objects those take seven
times the bytes, and nearly all are next read hours later. A first read of a packed value takes microseconds.

Invariant: it encodes to the same bytes as a plain dictionary of its values would. So does its `copy`, which
is good for nothing else, since that is a plain dictionary whose values are still packed.
"""

from collections.abc import Callable, Iterator, Mapping, MutableMapping
from typing import Any, TypeVar

import msgspec
from msgspec import Raw

RECENT_MAX = 256

Value = TypeVar("Value", bound=msgspec.Struct)
_encode = msgspec.msgpack.Encoder().encode
_get: Callable[..., Any] = dict.get
_set: Callable[..., None] = dict.__setitem__


class PackedDict(dict[str, Value], MutableMapping[str, Value]):
    def __init__(self, value_type: type[Value], is_in_use: Callable[[Value], object]) -> None:
        """The values must be frozen, since a read of a packed one gives a copy."""
        self.value_type, self.is_in_use = value_type, is_in_use
        self._decode = msgspec.msgpack.Decoder(value_type).decode
        self._recent: dict[str, tuple[Raw, Value]] = {}
        """A target that stirs is read many times in a row."""

    def get(self, key: str, default: Any = None, /) -> Any:
        found = _get(self, key, default)
        return self._unpacked(key, found) if type(found) is Raw else found

    def __getitem__(self, key: str) -> Value:
        found = dict.__getitem__(self, key)
        return self._unpacked(key, found) if isinstance(found, Raw) else found

    def _unpacked(self, key: str, packed: Raw) -> Value:
        if (recent := self._recent.get(key)) is None or recent[0] is not packed:
            if len(self._recent) >= RECENT_MAX:
                self._recent.clear()
            recent = self._recent[key] = packed, self._decode(packed)
        return recent[1]

    def __setitem__(self, key: str, value: Value) -> None:
        # The encoder's result keeps the room that it did not need.
        _set(self, key, value if self.is_in_use(value) else Raw(bytes(memoryview(_encode(value)))))

    def pop(self, key: str, /, *default: Any) -> Any:
        found: Any = dict.pop(self, key, *default)
        return self._unpacked(key, found) if type(found) is Raw else found

    def __iter__(self) -> Iterator[str]:
        """Without one of its own, `dict(self)` and the like would take the values as they are."""
        return dict.__iter__(self)

    def copy(self) -> dict[str, Any]:
        return dict(dict.items(self))

    def __eq__(self, other: object) -> bool:
        return Mapping.__eq__(self, other)

    def __ne__(self, other: object) -> bool:
        return not self == other

    # A dictionary's own versions of these would bypass the methods above.
    items, values = Mapping.items, Mapping.values  # type: ignore[assignment]
    popitem, setdefault, update = MutableMapping.popitem, MutableMapping.setdefault, MutableMapping.update


def items_in_use(values: dict[str, Value]) -> Iterator[tuple[str, Value]]:
    """Passes over the packed values, without reading them."""
    return (item for item in dict.items(values) if not isinstance(item[1], Raw))
