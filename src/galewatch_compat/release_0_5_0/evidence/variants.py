"""Variants: the series that share one signal and one subject, such as the disks of a host.

Each row of a frame carries its variant as one number, so the fold needs no labels. From the top, it has 32
bits of a hash of the labels that tell variants apart, 14 of a hash of the replica label, and 2 of the
`Origin`. Two variants that differ only in the replica label are *twins*: an HA pair's views of one thing.
"""

import enum
from collections.abc import Mapping
from typing import TypeVar

import msgspec
import xxhash

from galewatch_compat.release_0_5_0.native.library import Integers

_Variants = TypeVar("_Variants", int, Integers)
_encode = msgspec.msgpack.Encoder(order="deterministic").encode


class Origin(enum.IntEnum):
    PLAIN = 0
    """Every sample is a reading of its own."""
    SCRAPE = 1
    """An HA pair with no replica label may send each reading twice."""
    RULE = 2
    """A recording rule, which may run more often than the scrape that it reads."""
    ALERT = 3
    """1 for a notification of firing, and 0 for one of resolved. The fold dates each at its arrival."""


PLAIN = 0
"""The one variant of events that come as JSON Lines."""
UNLABELLED = 1 << 2
"""Plus an origin: a variant with unknown labels, as in 0.4.0's data. The next to report takes it over."""
EARLY = 2 << 2
"""Marks a fact or a deploy whose subject the gateway did not know. It may join the inventory soon."""


def variant(origin: Origin, labels: Mapping[str, str], replica: str | None = None) -> int:
    """`labels` are those left once the signal, the subject and the replica have been named."""
    which = (xxhash.xxh32_intdigest(_encode(labels)) or 1) << 16 | origin
    return which | (xxhash.xxh32_intdigest(replica.encode()) & 0x3FFF or 1) << 2 if replica else which


def origin_of(variant: _Variants) -> _Variants:
    return variant & 3


def names_its_server(variant: int) -> bool:
    return variant >> 16 != 0 and variant >> 2 & 0x3FFF != 0


def are_twins(one: int, other: int) -> bool:
    return one >> 16 == other >> 16


def is_unlabelled(variant: int) -> bool:
    return variant & ~3 == UNLABELLED
