"""Takes a topology's state for a seal. Patches wait only while its columns and references are copied."""

from typing import Any

from numpy.typing import NDArray

from galewatch.capture import Captured, Parts, array_later, as_bytes, capture
from galewatch.policy.catalog import Catalog
from galewatch.policy.topology import TARGETS, Topology

_BULK = (
    *("depends_on", "host_aliases", "service_aliases", "leavers"),
    *("gone", "rollouts", "templates", "namespaces", "pools", "version_by_label", "unconfirmed", "redundant"),
    *("catalog.freed", "former", *(f"labels.{of}" for of in TARGETS)),
)
"""The large fields of a stored topology. A patch replaces their items, and never changes one."""


def capture_topology(topology: Topology) -> Captured:
    """Returns the MessagePack of its `StoredTopology` as it is now, which may be read on any thread."""
    fields, listed = dict(capture(topology.store(is_whole=False), _BULK).sections), topology.listed.copy()
    fields["catalog"] = capture_catalog(topology.catalog)
    fields["columns"] = Captured([(name, _column_later(column)) for name, column in topology.columns.items()])
    fields["retired"] = array_later(*topology.slots.retired_later())
    fields["listing"] = array_later(len(listed), (slot for slots in [listed] for slot in sorted(slots)))
    return Captured(fields.items())


def capture_catalog(catalog: Catalog) -> Captured:
    fields = dict(capture(catalog, ["freed", "instance_services", "instance_hosts"]).sections)
    fields |= {f"instance_{of}s": _column_later(column) for of, column in catalog.instances.items()}
    return Captured(fields.items())


def _column_later(column: NDArray[Any]) -> Parts:
    """Each number is stored in 32 bits. A narrower column is widened only when it is read."""
    copy = column.astype("<i4") if column.itemsize > 4 else column.copy()
    return (part for numbers in [copy] for part in as_bytes(numbers.astype("<i4", copy=False).tobytes()))
