"""The labels that a fold keeps: those of variants that fire or owe a healthy run, and those of counters.

A row has the flag `NAMED` for as long as its labels are needed. `ingest/labelling.py` says which samples
bring them.
"""

from collections.abc import Iterable

import msgspec
import numpy as np

from galewatch.evidence.conditions.conditions import Reading, reading_of
from galewatch.evidence.frames.variants import identity_of
from galewatch.native.layouts import NAMED
from galewatch.native.table import Table


class Labelled(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    identity: int
    pod: int
    packed: bytes
    """Its labels, as MessagePack."""


Kept = tuple[Labelled, ...]
"""Of one series, in order."""


def with_labels(kept: Kept, variant: int, pod: int, labels: dict[str, str]) -> Kept:
    new = Labelled(identity_of(variant), pod, msgspec.msgpack.encode(labels))
    return tuple(sorted([new, *(one for one in kept if (one.identity, one.pod) != (new.identity, pod))]))


def still_needed(kept: Kept, tables: Iterable[Table], slot: int) -> Kept:
    named = set[tuple[int, int]]()
    for table in tables:
        rows = table.copy_rows(np.array([slot]))
        rows = rows[rows["flags"] & NAMED != 0]
        named.update(zip(identity_of(rows["variant"]).tolist(), rows["pod"].tolist(), strict=True))
    return tuple(one for one in kept if (one.identity, one.pod) in named)


class Variant(msgspec.Struct, frozen=True, gc=False):
    variant: int
    reading: Reading
    labels: dict[str, str] | None
    """None if they are not kept. After an edit, one that fires may lack them until its next bad sample."""


def variants_of(kept: Kept, table: Table, slot: int, time: float) -> list[Variant]:
    by_row, found = {(one.identity, one.pod): one.packed for one in kept}, []
    numbers = table.copy_rows(np.array([slot]))["variant"].tolist()
    for variant, reading in zip(numbers, map(reading_of, table.read_variants(slot, time)), strict=False):
        packed = by_row.get((identity_of(variant), reading.pod))
        found.append(
            Variant(variant, reading, msgspec.msgpack.decode(packed) if packed else None if variant else {})
        )
    return found
