"""What the other processes may ask of a worker."""

import msgspec

from galewatch.replica.divergence import Comparison, View
from galewatch.wire.rpc import Method


class WorkerStatus(msgspec.Struct, frozen=True):
    waiting_for: str | None
    prefix: int
    groups: int
    reasoner_calls: int
    divergence: int
    """The series on which its lasting beliefs differed from a peer's at the last round, and still do."""
    divergence_max: int
    grafts: int
    deltas_rejected: int


STATUS: Method[int, WorkerStatus] = Method("status", int, WorkerStatus)
"""Waits a moment for the replicas to reach the given position."""
COMPARE: Method[View, Comparison | None] = Method("compare", View, Comparison | None)
CHECKPOINT: Method[bytes, bytes] = Method("checkpoint", bytes, bytes)
"""Given a bit for each series wanted: the worker's last checkpoint, or nothing if it has none of them."""
