"""Targets fall into partitions by name alone, so one that leaves and returns is in the same one."""

import xxhash

from galewatch.policy.schema import Target

PARTITIONS = 64
"""It never changes, because seals are stored by partition. A shard is any set of them."""


def partition_of(of: Target, name: str) -> int:
    return xxhash.xxh3_64_intdigest(f"{of}:{name}".encode()) % PARTITIONS
