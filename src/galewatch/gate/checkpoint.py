"""A gate's whole state as a seal stores it, and which parts of that outlast a change of rules."""

from typing import Final, Literal

import msgspec

from galewatch.capture import Parts, capture
from galewatch.cluster.config import Machine
from galewatch.evidence.observations import OBSERVED_BULK
from galewatch.evidence.retraction import Retraction
from galewatch.gate.arbiter.arbiter import ArbiterState
from galewatch.gate.arbiter.cases import Case, Escalated
from galewatch.gate.lasting import Watch
from galewatch.gate.shard.shard import ShardState
from galewatch.gate.state.memory import Memory
from galewatch.policy.slots import Numbering

FORMAT: Final = 5
"""A release that changes this layout raises it, and adds a step to `upgrades.py`."""


class Checkpoint(msgspec.Struct, frozen=True):
    format: Literal[5]
    world: bytes
    memory: Memory
    partition: ShardState
    arbiter: ArbiterState

    def capture(self) -> Parts:
        """Its bytes, to be read on another thread while the gate goes on."""
        return capture(self, _BULK)


_BULK = (
    *(
        "world",
        "memory.receipts",
        "memory.patch_receipts",
        "memory.last_numbers",
        "memory.dormant_producers",
        "arbiter.targets",
        "arbiter.cases",
    ),
    *(f"partition.observed.{name}" for name in OBSERVED_BULK),
)
"""What a capture encodes later. The fold replaces their items, and never changes one."""


def encode(saved: Checkpoint) -> bytes:
    return b"".join(saved.capture())


def decode(content: bytes) -> Checkpoint:
    return msgspec.msgpack.decode(content, type=Checkpoint)


# Lasting state

_WORKING = (
    *(f"memory.{name}" for name in ("digest", "clock", "roster", "chores_steady", "stop_seen_at")),
    "arbiter.silent_hosts",
    "arbiter.silent_series",
)
"""What follows from the log's entries or from the evidence, or matters for a moment only."""


class Effect(msgspec.Struct, frozen=True, omit_defaults=True):
    """A record changed the world or the evidence. One that was refused, or was a repeat, has no effect."""

    retraction: Retraction | None = None
    numbering: Numbering | None = None
    """Of a patch's new series, by which the frames after it were packed."""
    freed_signals: bool = False
    """A policy freed the numbers of dropped signals."""


class Noted(msgspec.Struct, frozen=True):
    """The rows that marks carry beside those of a checkpoint, under the path `noted`."""

    machines: list[Machine] | None = None
    effects: dict[int, Effect] = {}
    """By position."""


def watch(memory: Memory, arbiter: ArbiterState) -> Watch:
    return Watch({"memory": memory, "arbiter": arbiter}, _WORKING, {"arbiter.cases": lasting_part})


def lasting_part(case: Case) -> Case | None:
    """That a need rests after a decision, and its place in a queue. Else it would be decided again."""
    if case.rests:
        return Case(state=case.state)
    return Case(state=case.interrupted().state) if isinstance(case.rest, Escalated) else None
