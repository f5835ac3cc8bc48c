"""The labels that a fold keeps: those of variants that fire or owe a healthy run, and those of counters.

A row has the flag `NAMED` for as long as its labels are needed. `ingest/labelling.py` says which samples
bring them.

A healthy sample brings none, and yet an item's outcome and undo rest on its own healthy samples. So where a
kind takes parameters from labels, those of a variant that has fired outlast its recovery, and even its row.
On a signal that is `always_labelled`, those of every variant are kept, and outlast its row in the same way.
"""

import math
from collections.abc import Iterable

import msgspec
import numpy as np
from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import CLEAR, FIRING, ConditionReading, readings_of
from galewatch.evidence.frames.variants import family_of, identity_of
from galewatch.native.layouts import ENDED, NAMED, OWES, Records
from galewatch.native.table import ConditionTable

RECOVERED_MAX = 256
"""How many variants of a series are remembered after they recover. That is as many as it can have at once."""
FAMILY_BITS = 29
"""Of `Variant.family`."""
TARGETS = "galewatch_targets"
"""The label that lists the scrape targets which feed a bad sum. See `evidence/sums.py`."""
TARGETS_DOWN = "galewatch_targets_down"
"""The label that lists all the targets whose `up` is 0, whichever elements they have fed."""


class Labelled(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, order=True, gc=False):
    identity: int
    pod: int
    packed: bytes
    """Its labels, as MessagePack."""
    owed_ts: float = 0.0
    """The `ts` of a sample from when it last owed a healthy run, or else was `always_labelled`. 0 if no item
    needs its labels to be remembered."""
    family: int = 0
    """As `Variant.family`, if it has an `owed_ts`."""


Kept = tuple[Labelled, ...]
"""Of one series, in order."""


def with_labels(kept: Kept, variant: int, pod: int, labels: dict[str, str], owed_ts: float) -> Kept:
    new = Labelled(identity_of(variant), pod, msgspec.msgpack.encode(labels))
    old = next((one for one in kept if (one.identity, one.pod) == (new.identity, pod)), new)
    return tuple(
        sorted(
            [
                replace(old, packed=new.packed, owed_ts=max(old.owed_ts, owed_ts)),
                *(one for one in kept if one is not old),
            ]
        )
    )


def inherited(own: Kept, left: Kept) -> Kept:
    """For an instance that takes another's place. Only their families tell which variants carry on."""
    return tuple(sorted({*own, *(replace(one, identity=-1, pod=0) for one in left if one.family)}))


def still_needed(kept: Kept, tables: Iterable[ConditionTable], slot: int, is_itemised: bool) -> Kept:
    named, owing = set[tuple[int, int]](), dict[tuple[int, int], tuple[float, int]]()
    for table in tables:
        rows = table.copy_rows(np.array([slot]))
        named.update(_keys(rows[rows["flags"] & NAMED != 0]))
        if is_itemised:
            rows = rows[rows["flags"] & OWES != 0]
            for key, heard, family in zip(
                _keys(rows), rows["heard"].tolist(), families_of(rows), strict=True
            ):
                owing[key] = heard, family
    if not is_itemised:
        return tuple(one for one in kept if (one.identity, one.pod) in named)
    needed, recovered = [], []
    for one in kept:
        key = one.identity, one.pod
        if key in owing:
            needed.append(Labelled(*key, one.packed, *owing[key]))
        elif key in named:
            needed.append(one)
        elif one.owed_ts:
            recovered.append(one)
    recovered.sort(key=lambda one: one.owed_ts)
    return tuple(sorted(needed + recovered[-RECOVERED_MAX:]))


def _keys(rows: Records) -> Iterable[tuple[int, int]]:
    return zip(identity_of(rows["variant"]).tolist(), rows["pod"].tolist(), strict=True)


def families_of(rows: Records) -> list[int]:
    pairs = zip(map(family_of, rows["variant"].tolist()), rows["kinship"].tolist(), strict=True)
    return [family << 16 | kinship if family and kinship else 0 for family, kinship in pairs]


class Variant(msgspec.Struct, frozen=True, gc=False):
    variant: int
    reading: ConditionReading
    labels: dict[str, str] | None
    """None if they are not kept. After an edit, one that fires may lack them until its next bad sample."""
    family: int
    """Its family and kinship, which stay the same when its exporter moves. 0 if either is not known."""
    has_ended: bool
    """By a stale marker."""
    has_target: bool = False
    """It is known to come from one scrape target."""

    @property
    def says_nothing(self) -> bool:
        """A healthy one that has just ended is left out of a series' reading. One that is behind is not."""
        return self.has_ended and self.reading.may_resume and not self.reading.lost


def variants_of(kept: Kept, table: ConditionTable, slot: int, time: float) -> list[Variant]:
    by_row, found = {(one.identity, one.pod): one.packed for one in kept}, []
    rows, readings = table.copy_rows(np.array([slot])), readings_of(table.read_variants(slot, time))
    ended = (rows["flags"] & ENDED != 0).tolist()
    targets = rows["scrapes_target"].tolist() if table.has_scrapes else [0] * len(rows)
    for variant, reading, family, has_ended, target in zip(
        rows["variant"].tolist(), readings, families_of(rows), ended, targets, strict=False
    ):
        packed = by_row.get((identity_of(variant), reading.pod))
        labels = _shown(packed) if packed else None if variant else {}
        found.append(Variant(variant, reading, labels, family, has_ended, bool(target)))
    return found


def hides_a_variant(variants: list[Variant]) -> bool:
    """A series is dated by its healthiest variant, and each starts clear, as when its host returns.

    So one with no healthy run may be the one that fired, unless it is calm and another was seen to recover.
    """
    clear = [one.reading for one in variants if one.reading.state is CLEAR]
    is_explained = any(one.proof[1] for one in clear)
    return any(one.dated == -math.inf and (one.toward is FIRING or not is_explained) for one in clear)


def _shown(packed: bytes) -> dict[str, str]:
    """Leaves out the lists of targets, which are long, and mean nothing to a person or a reasoner."""
    labels: dict[str, str] = msgspec.msgpack.decode(packed)
    labels.pop(TARGETS, None)
    labels.pop(TARGETS_DOWN, None)
    return labels
