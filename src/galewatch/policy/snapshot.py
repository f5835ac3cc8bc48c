"""Takes a topology's state for a seal or a gateway. Its columns are copied later, on the reader's thread.

Patches wait only while the references in its dictionaries are copied, which hold the optional fields.
"""

from collections.abc import Callable
from typing import Any

import numpy as np

from galewatch.capture import Captured, Parts, array_later, as_bytes, capture
from galewatch.native.snapshots import Snapshot
from galewatch.policy.catalog import SUBJECTS, TEXT_COLUMNS, Catalog
from galewatch.policy.slots import stored_retirements
from galewatch.policy.topology import COLUMNS, TARGETS, Topology

_BULK = (
    *("depends_on", "host_aliases", "service_aliases", "leavers", "gone", "rollouts", "templates"),
    *("namespaces", "pools", "version_by_label", "unconfirmed", "redundant"),
    *("catalog.freed", "former", *(f"labels.{of}" for of in TARGETS)),
)
"""The large fields of a stored topology that are no columns. A patch replaces their items, and never changes
one."""
_CATALOG_COLUMNS = *TEXT_COLUMNS, "instance_services", "instance_hosts"

Reader = Callable[[str], Any]
"""Gives a copy of one of `Topology.columns_of`, as it was."""


def capture_topology(topology: Topology) -> Captured:
    """Returns the MessagePack of its `StoredTopology` as it is now, which may be read on any thread."""
    fields, read = dict(capture(topology.store(is_whole=False), _BULK).sections), _snapshot(topology)
    fields["catalog"] = _catalog_later(topology.catalog, read)
    fields["columns"] = Captured([(name, _numbers_later(read, name)) for name in COLUMNS])
    fields |= {name: _texts_later(read, name) for name in ("racks", "versions", "instance_versions")}
    fields["retired"] = _later(
        lambda: as_bytes(stored_retirements({of: read(f"{of} retired") for of in SUBJECTS}))
    )
    fields["listing"] = _later(
        lambda: array_later(len(slots := np.flatnonzero(read("lists"))), iter(slots.data))
    )
    return Captured(fields.items())


def capture_catalog(topology: Topology) -> Captured:
    return _catalog_later(topology.catalog, _snapshot(topology, _CATALOG_COLUMNS))


def _snapshot(topology: Topology, wanted: tuple[str, ...] = ()) -> Reader:
    by_name: dict[str, Snapshot] = {}
    for of, log in topology.undo_logs.items():
        columns, unlogged = topology.columns_of(of), {f"{of} freed": topology.catalog.freed_versions(of)}
        names = [name for name in columns if name in wanted or not wanted]
        by_name |= dict.fromkeys([*names, *unlogged], log.snapshot(columns, names, unlogged))
    return lambda name: by_name[name].read()[name]


def _catalog_later(catalog: Catalog, read: Reader) -> Captured:
    small = Catalog(version=catalog.version, blocks=catalog.blocks, epoch_start=catalog.epoch_start)
    fields = dict(capture(small, ()).sections) | {name: _texts_later(read, name) for name in TEXT_COLUMNS}
    fields |= {name: _numbers_later(read, name) for name in ("instance_services", "instance_hosts")}
    fields["freed"] = Captured([(of, _numbers_later(read, f"{of} freed", "<i8")) for of in catalog.freed])
    return Captured(fields.items())


def _later(make: Callable[[], Parts]) -> Parts:
    yield from make()


def _texts_later(read: Reader, name: str) -> Parts:
    yield memoryview(read(name).encoded())


def _numbers_later(read: Reader, name: str, stored_as: str = "<i4") -> Parts:
    yield from as_bytes(read(name).astype(stored_as, copy=False).data.cast("B"))
