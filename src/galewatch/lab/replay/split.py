"""Folds a log as a gate of several shards would. The decisions must be those of a gate with one."""

from collections.abc import Sequence
from random import Random

from galewatch.gate.gate import Gate
from galewatch.log.entries import Entry

RUN_ENTRIES_MAX = 200


def fold_split(entries: Sequence[Entry], shards: int, random: Random) -> Gate:
    """`entries` begin with the log's first."""
    gate = Gate(shards=shards)
    while (done := gate.clock.index) < len(entries):
        gate.apply(entries[done : done + random.randint(1, RUN_ENTRIES_MAX)])
    return gate
