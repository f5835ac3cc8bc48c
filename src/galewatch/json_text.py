"""Reads JSON that a person may have written."""

import codecs
import json
import re
from collections import Counter
from typing import TypeVar

import msgspec

T = TypeVar("T")

_BYTE = re.compile(r"\(byte (\d+)\)")


def decode_written(text: bytes, shape: type[T]) -> T:
    """Raises `msgspec.DecodeError`, which names a line and a column if the text is not JSON.

    An object that repeats a key is refused, because one of its values would be dropped in silence.
    """
    text = text.removeprefix(codecs.BOM_UTF8)
    try:
        characters = text.decode()
        decoded = msgspec.json.decode(text, type=shape)
        json.loads(characters, object_pairs_hook=_refuse_repeats, parse_int=str)
    except UnicodeDecodeError as error:
        raise msgspec.DecodeError(f"it is not UTF-8 {_place(text, error.start)}") from None
    except msgspec.DecodeError as error:
        raise msgspec.DecodeError(_BYTE.sub(lambda byte: _place(text, int(byte[1])), str(error))) from None
    return decoded


def _place(text: bytes, offset: int) -> str:
    line = text[text.rfind(b"\n", 0, offset) + 1 : offset].decode(errors="replace")
    number = text.count(b"\n", 0, offset) + 1
    return f"(line {number}, column {len(line) + 1})"


def _refuse_repeats(pairs: list[tuple[str, object]]) -> None:
    if len(fields := dict(pairs)) < len(pairs):
        ((key, _),) = Counter(key for key, _ in pairs).most_common(1)
        owner = f"the item {fields['id']!r}" if "id" in fields else "an object"
        raise msgspec.DecodeError(f"{owner} has the key {key!r} twice")
