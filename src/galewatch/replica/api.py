"""What the other processes may ask of a worker."""

import msgspec

from galewatch.wire.rpc import Method


class WorkerStatus(msgspec.Struct, frozen=True):
    waiting_for: str | None
    prefix: int
    groups: int
    reasoner_calls: int


STATUS: Method[int, WorkerStatus] = Method("status", int, WorkerStatus)
"""Waits a moment for the replicas to reach the given position."""
CHECKPOINT: Method[bytes, bytes] = Method("checkpoint", bytes, bytes)
"""Given a bit for each series wanted: the worker's last checkpoint, or nothing if it has none of them."""
