"""Reads the body of a successful answer, which a proxy may have cut short or replaced."""

from collections.abc import Callable, Mapping
from typing import Any

import msgspec

Reader = Callable[[bytes, bool], Any]
"""Is given a body, and whether HTTP marked its end. It raises `ValueError` unless the body is whole."""

_decode_lines = msgspec.json.Decoder(dict[str, Any]).decode_lines


def is_delimited(headers: Mapping[str, str]) -> bool:
    """Any other body ends with its connection, which looks the same as a break (RFC 9112, section 6.3)."""
    return "Content-Length" in headers or "chunked" in headers.get("Transfer-Encoding", "").lower()


def whole(body: bytes, delimited: bool) -> bytes:
    if not delimited:
        raise ValueError(
            "it may be cut short, since a proxy sent it with no Content-Length and not in chunks"
        )
    return body


def as_lines(body: bytes, delimited: bool) -> list[dict[str, Any]]:
    return _decode_lines(whole(body, delimited))


def as_json(shape: Any) -> Reader:
    """An object or an array shows its own end."""
    return lambda body, _: msgspec.json.decode(body, type=shape)
