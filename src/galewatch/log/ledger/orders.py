"""What the log knows of people's orders. Most are for the gate, and it reads only their type."""

import msgspec
import xxhash

from galewatch.log.entries import Entry

FORMAT = b"\x01"
"""Comes before the MessagePack of every record."""

Selector = tuple[str, ...]
"""Matchers on the inventory's labels, all of which must hold, as `matchers.canonical` gives them."""
Scope = tuple[Selector, ...]
"""The targets that match any of these selectors."""


class Tagged(msgspec.Struct, frozen=True, tag=str.lower, omit_defaults=True):
    pass


class Order(Tagged, frozen=True, kw_only=True):
    author: str = ""
    reason: str = ""
    key: str = ""
    """Chosen by the sender. The same order under the same key takes effect once."""
    scope: Scope | None = None
    """The targets for which its author's token may give it. None stands for the whole fleet."""


def pack_record(record: msgspec.Struct) -> bytes:
    return FORMAT + msgspec.msgpack.encode(record)


def type_of(entry: Entry) -> bytes | None:
    return record_type(entry.payload) if entry.holds_record else None


def record_type(payload: bytes) -> bytes | None:
    """Without decoding it: the type is its map's first item, and a short string."""
    at = 4 if payload.startswith(b"\xde", 1) else 2  # A struct of over 15 fields has a longer header.
    if not payload.startswith(b"\xa4type", at) or len(payload) < at + 6:
        return None
    return payload[at + 6 : at + 6 + (payload[at + 5] & 0x1F)]


class _Setting(msgspec.Struct):
    name: str


def setting_named_by(payload: bytes) -> str | None:
    """Returns the name of the setting that a record changes, or None if it is no such record."""
    if record_type(payload) != b"setting":
        return None
    try:
        return msgspec.msgpack.decode(payload[len(FORMAT) :], type=_Setting).name
    except msgspec.DecodeError:
        return None  # Nothing that a client writes may stop the log.


def content_hash(content: object) -> int:
    """Receipts are stored under it, so it must stay the same from one release to the next."""
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(content, order="sorted"))
