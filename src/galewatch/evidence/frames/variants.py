"""Variants: the series that share one signal and one subject, such as the disks of a host.

Each row of a frame carries its variant as one number, so the fold needs no labels. `native/machine.h` has the
same layout.

    bits 0-1    the `Origin`
    bits 2-15   a hash of the replica label. Variants that differ only here are *twins*: an HA pair's views
    bits 16-47  a hash of the other labels
    bits 48-60  the *family*: a hash of those labels less the scraper's, such as `instance` and `pod`. When
                an exporter moves, its series end, and others of the same families take their places
    bits 61-62  a mark on this one row, which is no part of the variant

So few bits would take one series in 8,191 for another's successor. So a row also has a `kinship`.
"""

import enum
from collections.abc import Mapping
from typing import TypeVar

import msgspec
import xxhash

from galewatch.native.library import Integers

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
"""The variant of events that come as JSON Lines with no labels."""
BARE = 1 << 48
"""That of a fact with no labels. A fact that is `PLAIN` was stored by a release that ignored its labels."""
UNLABELLED = 1 << 2
"""Plus an origin: a variant with unknown labels, as in 0.4.0's data. The next to report takes it over."""

ENDED = 1 << 61
"""Marks the end of a series, such as Prometheus's stale marker."""
GAP = 2 << 61
"""Marks the start time of the next point. A delta counter read zero, if no point ended there.
For a rate, it is when the count began."""
MARKS = 3 << 61
EARLY = 2 << 2
"""Frames of 0.5.0 have this in place of the variant of a row that `mark_early` would mark."""


def variant(
    origin: Origin,
    labels: Mapping[str, str],
    replica: str | None = None,
    scraper: Mapping[str, str] | None = None,
) -> int:
    """`labels` are those left once the signal, the subject, the replica and the scraper have been named."""
    family = xxhash.xxh32_intdigest(_encode(labels))
    identity = xxhash.xxh32_intdigest(_encode({**labels, **scraper})) if scraper else family
    which = (family & 0x1FFF or 1) << 48 | (identity or 1) << 16 | origin
    return which | (xxhash.xxh32_intdigest(replica.encode()) & 0x3FFF or 1) << 2 if replica else which


def kinship(labels: Mapping[str, str], scope: bytes = b"") -> int:
    """16 more bits of the family. Earlier releases stored none, which is 0 and agrees with any."""
    return xxhash.xxh32_intdigest(_encode(labels) + scope) >> 16 or 1


def of_text(labels: Mapping[str, str], split_by: tuple[str, ...]) -> int:
    """Of a row for a pattern. Most of a log record's labels differ from each record to the next."""
    telling = {name: labels[name] for name in split_by if labels.get(name)}
    return variant(Origin.PLAIN, telling) if telling else PLAIN


def as_labelled(labels: Mapping[str, str] | None) -> int:
    """For a plain event that an earlier release stored as `PLAIN`: one with today's hash of its labels."""
    given = {name: value for name, value in (labels or {}).items() if value}
    return variant(Origin.PLAIN, given) if given else BARE


def scoped(which: int, scope: bytes) -> int:
    """Of a series in this OTLP scope. One number is mixed into both hashes, so the variant under which 0.6.0
    stored the series can be recognised."""
    mixed = xxhash.xxh32_intdigest(scope) & 0x1FFF or 1
    if mixed == family_of(which):  # No family is 0.
        mixed = mixed % 0x1FFF + 1
    return which ^ (mixed << 48 | mixed << 16)


def mark_early(variants: _Variants) -> _Variants:
    """For facts and deploys whose subject the gateway did not know. It may join the inventory soon. And for
    an alert with no subject, which may say that its rule has failed."""
    return variants | MARKS


def origin_of(variant: _Variants) -> _Variants:
    return variant & 3


def replica_of(variant: _Variants) -> _Variants:
    """The hash of its replica label, or 0 if it has none."""
    return variant >> 2 & 0x3FFF


def identity_of(variant: _Variants) -> _Variants:
    """What tells it from the other variants of its series."""
    return variant & 0xFFFFFFFFFFFC


def labels_of(variant: int) -> int:
    """The hash of all but the replica label."""
    return variant >> 16 & 0xFFFFFFFF


def family_of(variant: int) -> int:
    return variant >> 48 & 0x1FFF


def are_twins(one: int, other: int) -> bool:
    return one >> 16 == other >> 16


def is_unlabelled(variant: int) -> bool:
    return variant & ~3 == UNLABELLED
