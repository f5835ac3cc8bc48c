"""The one way that the log puts a value on disk: a checksummed, versioned record.

    format (1 byte) | length (4) | checksum of the body (8) | checksum of those three (4) | body, in msgpack

The header has its own checksum so that a damaged length cannot pass for a write that was cut short.
"""

import struct
from typing import TypeVar

import msgspec
import xxhash

from galewatch_compat.release_0_5_0.errors import Malformed
from galewatch_compat.release_0_5_0.wire.frames import unpack

T = TypeVar("T")

FORMAT = 1
_FIELDS = struct.Struct("<BIQ")
_HEADER_BYTES = _FIELDS.size + 4
_SECTOR_BYTES = 512
_encoder = msgspec.msgpack.Encoder()


class Torn(Malformed):
    """The record looks the way a crash leaves an unsynced write: cut short, or with a sector of zeros."""


def encode(value: object) -> bytes:
    record = bytearray()
    append(record, value)
    return bytes(record)


def append(buffer: bytearray, value: object) -> int:
    """Adds a record to `buffer`, copying the value only once, and returns the record's size."""
    offset, start = len(buffer), len(buffer) + _HEADER_BYTES
    buffer += bytes(_HEADER_BYTES)
    _encoder.encode_into(value, buffer, start)
    fields = _FIELDS.pack(FORMAT, len(buffer) - start, xxhash.xxh3_64_intdigest(memoryview(buffer)[start:]))
    buffer[offset:start] = fields + xxhash.xxh32_digest(fields)
    return len(buffer) - offset


def decode(decoder: "msgspec.msgpack.Decoder[T]", data: bytes, offset: int = 0) -> tuple[T, int]:
    """Returns the value at `offset`, and where its record ends."""
    start = offset + _HEADER_BYTES
    fields = data[offset : offset + _FIELDS.size]
    if xxhash.xxh32_digest(fields) != data[offset + _FIELDS.size : start]:
        raise _diagnose(data, offset, start)
    version, length, checksum = _FIELDS.unpack(fields)
    if version != FORMAT:
        raise Malformed(f"the record at byte {offset} has format {version}, and only {FORMAT} is known")
    body = memoryview(data)[start : start + length]
    if len(body) != length or xxhash.xxh3_64_intdigest(body) != checksum:
        raise _diagnose(data, offset, start + length)
    return unpack(decoder, body), start + length


def _diagnose(data: bytes, start: int, end: int) -> Malformed:
    if end > len(data):
        return Torn(f"the record at byte {start} is cut short")
    for sector in range(start - start % _SECTOR_BYTES, end, _SECTOR_BYTES):
        if not any(data[max(sector, start) : sector + _SECTOR_BYTES]):
            return Torn(f"the record at byte {start} was only partly written")
    return Malformed(f"the record at byte {start} fails its checksum")
