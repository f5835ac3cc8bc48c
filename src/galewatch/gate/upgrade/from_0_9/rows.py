"""Brings the rows of conditions' tables from 0.9.0, which inferred scrape intervals and second exporters."""

from typing import Any

import msgspec
import numpy as np

from galewatch.evidence.conditions.tables import StoredRecords, StoredTable
from galewatch.native.layouts import Records

_OF_SECOND_EXPORTERS = 4096 | 8192
"""The flags with which a row noted a second exporter. Their bits have other uses now."""
_NO_WAIT_S = 0.001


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
    """A row's state is worked out afresh from its last few samples. A change of state that lies among those
    was made under an inferred interval, and a longer one must not take it back."""
    new_names = {"base_pair_interval_s": "base_discovered_s", "base_has_copies": "base_window"}
    columns = [(new_names.get(name, name), old.dtype[name]) for name in old.dtype.names or ()]
    rows = old.view(np.dtype(columns)).copy()
    rows["flags"] &= ~np.uint16(_OF_SECOND_EXPORTERS)
    rows["base_discovered_s"] = np.where(rows["state"] != rows["base_state"], _NO_WAIT_S, 0)
    return rows
