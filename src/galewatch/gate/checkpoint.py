"""A gate's whole state, as a seal stores it."""

from typing import Literal

import msgspec

from galewatch.capture import Parts, capture
from galewatch.evidence.observations import OBSERVED_BULK
from galewatch.gate.arbiter.arbiter import ArbiterState
from galewatch.gate.memory import (
    Memory,
)
from galewatch.gate.partition.partition import PartitionState


class Checkpoint(msgspec.Struct, frozen=True):
    format: Literal[2]
    world: bytes
    memory: Memory
    partition: PartitionState
    arbiter: ArbiterState

    def capture(self) -> Parts:
        """Its bytes, to be read on another thread while the gate goes on."""
        return capture(self, _BULK)


_BULK = (
    *(
        "world",
        "memory.requests",
        "memory.orders",
        "memory.answers",
        "memory.producers",
        "arbiter.targets",
        "arbiter.cases",
        "partition.polls",
    ),
    *(f"partition.observed.{name}" for name in OBSERVED_BULK),
)
"""What a capture encodes later. The fold replaces their items, and never changes one."""


def decode(content: bytes) -> Checkpoint:
    return msgspec.msgpack.decode(content, type=Checkpoint)
