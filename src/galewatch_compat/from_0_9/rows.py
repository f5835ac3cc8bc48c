"""Brings the rows of conditions' tables from 0.9.0, which inferred scrape intervals and second exporters."""

from collections.abc import Iterable
from dataclasses import replace
from typing import Any

import msgspec
import numpy as np

from galewatch.evidence.conditions.tables import StoredRecords, StoredTable, Tables
from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import Origin, origin_of, replica_of
from galewatch.native.layouts import FIRING, UNKNOWN, Records
from galewatch.native.table import ConditionTable
from galewatch.policy.world import Need

_OF_SECOND_EXPORTERS = 4096 | 8192
"""The flags with which a row noted a second exporter. Their bits have other uses now."""
_NO_WAIT_S = 0.001
_PRESUMED_MS = 2
"""The interval that lets each scrape count as a reading. It differs from that of a sender with one writer."""
_UNDER_A_RULE_S = 15
"""The interval that 0.9.0 assumed under a recording rule."""


def forget_inferences(state: dict[str, Any]) -> None:
    for name, section in state.items():
        if name.startswith("partition") and section.get("observed", {}).get("tables"):
            _rewrite_rows(section["observed"])


def _rewrite_rows(observed: dict[str, Any]) -> None:
    records = bytearray(observed["records"])
    for at, table in enumerate(msgspec.convert(observed["tables"], list[StoredTable])):
        if table.rows.count:
            rows = _without_inferences(table.rows.read(memoryview(observed["records"])))
            records += bytes(-len(records) % 8)
            stored = StoredRecords.of(rows.dtype, len(records), len(rows))
            observed["tables"][at]["rows"] = msgspec.to_builtins(stored)
            records += rows.tobytes()
    observed["records"] = bytes(records)


def _without_inferences(old: Records) -> Records:
    new_names = {"base_pair_interval_s": "base_discovered_s", "base_has_copies": "base_window"}
    columns = [(new_names.get(name, name), old.dtype[name]) for name in old.dtype.names or ()]
    rows = old.view(np.dtype(columns)).copy()
    rows["flags"] &= ~np.uint16(_OF_SECOND_EXPORTERS)
    _forget_intervals(rows)
    return rows


def _forget_intervals(rows: Records) -> None:
    """A row's state is worked out afresh from its last few samples. A change of state that lies among those
    was made under an inferred interval, and a longer one must not take it back."""
    rows["base_discovered_s"] = np.where(rows["state"] != rows["base_state"], _NO_WAIT_S, 0)


def with_earlier_intervals(samples: Samples) -> Samples:
    """Has the scrapes since the last seal count about as soon as they did, if no interval is known for them.

    0.9.0 has acted on them. Under today's longer wait, a host that it drained would read clear and be
    undrained, and one that had recovered would be drained again.
    """
    if samples.variants is None:
        return samples
    origins = origin_of(samples.variants)
    kinships = np.zeros_like(origins) if samples.kinships is None else samples.kinships
    in_ms = (origins == Origin.SCRAPE) * _PRESUMED_MS + (origins == Origin.RULE) * 1000 * _UNDER_A_RULE_S
    lacks_interval = kinships & provenance.SCRAPE == 0
    return replace(samples, kinships=kinships | lacks_interval * in_ms * provenance.ONE_WRITER)


def forget_earlier_intervals(tables: Tables, acted_on: Iterable[Need], sealed_at: int, position: int) -> None:
    """Takes back what `with_earlier_intervals` presumed, and doubts the states that would act on it.

    Only 0.9.0's inference could tell an HA pair's two scrapes from one server's four. Its actions that are
    in force or under way, `acted_on`, show what it took for firing. A row that has come to say otherwise
    since the seal, at position `sealed_at`, is unknown until its run is whole by today's rule. Until then it
    supports neither an action nor an undo.
    """
    world = tables.world
    was_firing = np.zeros(world.catalog.size, np.bool_)
    for kind, target in filter(world.knows, acted_on):
        for signal in world.signals_of(kind):
            was_firing[world.series_about(signal, world.policy.actions[kind].target, target)] = True
    for signal, _, table in tables:
        rows = table.all_rows()
        changed = np.flatnonzero(changed_by_presumption(rows, sealed_at))
        series = world.series[signal][rows["slot"][changed]]
        doubtful = changed[(rows["state"][changed] == FIRING) != was_firing[series]]
        _forget_intervals(rows)
        for number in doubtful.tolist():
            _doubt(table, rows[number])
        table.refresh(np.unique(rows["slot"][doubtful]).astype(np.int64), position)


def changed_by_presumption(rows: Records, sealed_at: int) -> Records:
    """Marks the rows whose state has changed since the seal, on scrapes that may have been copies."""
    is_presumed: Records = rows["base_discovered_s"] == np.float32(_PRESUMED_MS / 1000)
    is_presumed &= replica_of(rows["variant"]) == 0
    is_presumed &= (rows["since"] > sealed_at) & (rows["state"] != UNKNOWN)
    return is_presumed


def _doubt(table: ConditionTable, row: np.void) -> None:
    """Makes a row unknown. It keeps the run that it is in, and owes a healthy run if it has ever fired."""
    table.announce([row["slot"].item()])
    table.set_debt(row, bool(row["state"] == FIRING or row["base_fired_ts"] < np.inf))
    if row["base_leads"] != row["state"]:
        row["base_count"] = 0
    row["base_state"], row["base_dated"], row["base_discovered_s"] = UNKNOWN, row["heard"], 0
