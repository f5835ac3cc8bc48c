"""Brings the rows of conditions' tables from 0.9.0, which inferred scrape intervals and second exporters."""

from dataclasses import replace
from typing import Any

import msgspec
import numpy as np

from galewatch.evidence.conditions.tables import StoredRecords, StoredTable, Tables
from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import Origin, origin_of
from galewatch.native.layouts import Records

_OF_SECOND_EXPORTERS = 4096 | 8192
"""The flags with which a row noted a second exporter. Their bits have other uses now."""
_NO_WAIT_S = 0.001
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
    in_ms = (origins == Origin.SCRAPE) + (origins == Origin.RULE) * 1000 * _UNDER_A_RULE_S
    lacks_interval = kinships & provenance.SCRAPE == 0
    return replace(samples, kinships=kinships | lacks_interval * in_ms * provenance.ONE_WRITER)


def forget_earlier_intervals(tables: Tables) -> None:
    """A row would otherwise keep what `with_earlier_intervals` gave it, as if that had been discovered."""
    for _, _, table in tables:
        _forget_intervals(table.rows)
