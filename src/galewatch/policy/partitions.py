"""Targets fall into partitions by name alone, so one that leaves and returns is in the same one."""

from collections.abc import Iterable

import numpy as np
import xxhash
from numpy.typing import NDArray

from galewatch.policy.schema import Target

PARTITIONS = 64
"""It never changes, because seals are stored by partition. A shard is any set of them."""


def partition_of(of: Target, name: str) -> int:
    return xxhash.xxh3_64_intdigest(f"{of}:{name}".encode()) % PARTITIONS


def decider_partition(name: str) -> int:
    """Returns the partition in which deciders keep a target. It ignores the target's sort, because a host and
    a tenant of one name share their fences."""
    return xxhash.xxh3_64_intdigest(name.encode()) % PARTITIONS


def partitions_of(of: Target, names: Iterable[str]) -> NDArray[np.uint8]:
    """`partition_of` each, with no step of Python for a name."""
    hashes = map(xxhash.xxh3_64_intdigest, map(f"{of}:".encode().__add__, map(str.encode, names)))
    return (np.fromiter(hashes, np.uint64) % PARTITIONS).astype(np.uint8)
