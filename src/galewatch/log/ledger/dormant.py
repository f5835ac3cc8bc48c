"""The last numbers of producers that newer ones have pushed out of the table of active producers.

Without its number, a repeat of such a producer's first batch would look like a new producer's first batch.

A producer costs 16 bytes: 8 of its name's hash, and its number. Other bits of the hash choose a bucket, which
is one bytes object with its oldest producer first. So there is little for the collector to walk or a snapshot
to encode, and the table is bounded: a full bucket drops its oldest.
"""

import struct

import xxhash

Dormant = dict[int, bytes]

BUCKETS = 4096
PRODUCERS_IN_BUCKET_MAX = 512
_PRODUCER = struct.Struct("<8sQ")


def last_number(dormant: Dormant, producer: str) -> int:
    """0 if the producer is not known."""
    number, key = _hash(producer)
    at = _find(bucket := dormant.get(number, b""), key)
    return 0 if at is None else int(_PRODUCER.unpack_from(bucket, at)[1])


def keep(dormant: Dormant, producer: str, last: int) -> None:
    number, key = _hash(producer)
    if (at := _find(bucket := dormant.get(number, b""), key)) is not None:
        bucket = bucket[:at] + bucket[at + _PRODUCER.size :]
    dormant[number] = (bucket + _PRODUCER.pack(key, last))[-PRODUCERS_IN_BUCKET_MAX * _PRODUCER.size :]


def _hash(producer: str) -> tuple[int, bytes]:
    digest = xxhash.xxh3_128_digest(producer.encode())
    return int.from_bytes(digest[8:]) % BUCKETS, digest[:8]


def _find(bucket: bytes, key: bytes) -> int | None:
    at = bucket.find(key)
    while at > 0 and at % _PRODUCER.size:
        at = bucket.find(key, at + 1)
    return None if at < 0 else at
