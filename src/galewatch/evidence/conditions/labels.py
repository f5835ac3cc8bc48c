"""The labels that a fold keeps: those of variants that fire or owe a healthy run, and those of counters.

A row has the flag `NAMED` for as long as its labels are needed. `ingest/labelling.py` says which samples
bring them.
"""

from collections.abc import Iterable

import msgspec
import numpy as np

from galewatch.evidence.frames.variants import identity_of
from galewatch.native.layouts import FIRING, NAMED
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


def of_firing(kept: Kept, table: Table, slot: int, time: float) -> list[dict[str, str] | None]:
    rows, by_row = table.copy_rows(np.array([slot])), {(one.identity, one.pod): one.packed for one in kept}
    rows = rows[(rows["state"] == FIRING) & (rows["heard"] + table.rule.unknown_after_s >= time)]
    rows = rows[rows["since"].argsort(kind="stable")]
    return [
        msgspec.msgpack.decode(by_row[key]) if key in by_row else None if key[0] else {}
        for key in zip(identity_of(rows["variant"]).tolist(), rows["pod"].tolist(), strict=True)
    ]
