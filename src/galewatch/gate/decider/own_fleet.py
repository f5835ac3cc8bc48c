"""Cuts the inventory down to what one decider needs, so that its cost does not grow with the others' targets.

A decider has its own services and tenants. It has every host, because a hold or a doubt about a host's labels
also covers the instances there. It never learns which instance runs where: only the commons counts that.
"""

from collections.abc import Callable, Iterator
from itertools import chain, compress, repeat

import numpy as np
from msgspec.structs import replace

from galewatch.gate.messages import InventorySummaryChange, TargetColumns, open_piece
from galewatch.gate.rulebook.inventory_summary import FleetSummary
from galewatch.policy.schema import Target


def own_pieces(
    change: InventorySummaryChange, fleet: FleetSummary, owns: Callable[[str], bool]
) -> Iterator[InventorySummaryChange]:
    """Yields a decider's share of a change. The fleet must follow each piece before the next is taken."""
    for piece in chain(map(open_piece, change.packed), [change]):
        targets = [
            replace(target, services=b"") if target.services else target
            for target in piece.targets
            if target.of == "host" or owns(target.name)
        ]
        slots = {(target.of, target.slot) for target in targets}
        details = [row for row in piece.details if row[:2] in slots or _has_slot(fleet, *row[:2])]
        columns = piece.columns and _own_columns(piece.columns, owns)
        if targets or details or columns:
            yield replace(piece, targets=targets, details=details, packed=[], columns=columns)


def _own_columns(given: TargetColumns, owns: Callable[[str], bool]) -> TargetColumns | None:
    are_own = np.fromiter(
        repeat(True) if given.of == "host" else map(owns, given.names), bool, len(given.names)
    )
    slots, owners, counts = (
        np.frombuffer(column, np.intc)[are_own].tobytes()
        for column in (given.slots, given.owners, given.counts)
    )
    names, details = list(compress(given.names, are_own.data)), list(compress(given.details, are_own.data))
    counts = counts if given.of == "service" else bytes(len(counts))
    own = replace(
        given, slots=slots, names=names, details=details, owners=owners, counts=counts, services=b""
    )
    return own if names else None


def _has_slot(fleet: FleetSummary, of: Target, slot: int) -> bool:
    """A slot keeps its name after its target has left, and another decider's target may have it now."""
    return slot < len(fleet.columns.sorts[of].traits) and fleet.slot_of(of, fleet.name_at(of, slot)) == slot
