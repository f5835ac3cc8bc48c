"""The control records that differ from today's."""

from typing import Any

import msgspec
import zstandard

from galewatch_compat.release_0_5_0.cluster.config import Machine
from galewatch_compat.release_0_5_0.evidence import retraction
from galewatch_compat.release_0_5_0.gate import records
from galewatch_compat.release_0_5_0.migrate.old_gate.world import Inventory, World, unbounded_policy
from galewatch_compat.release_0_5_0.policy import schema
from galewatch_compat.release_0_5_0.policy.world import Need


class Proposal(msgspec.Struct, frozen=True, gc=False):
    need: Need
    call: str
    act: bool
    params: schema.Params
    basis: int
    """The position of the newest belief that shaped the question. Answers to one question add up."""
    reasoned_at: int
    round: int
    watches: list[str]
    """Signals of the target that must not have changed since the prefix."""
    summary: str
    second: str = ""


class Withdrawal(msgspec.Struct, frozen=True, gc=False):
    need: Need
    basis: int
    second: str = ""


class Report(records.Tagged, msgspec.Struct, frozen=True):
    worker: str
    session: str
    seq: int
    prefix: int
    withdrawals: list[Withdrawal] = []
    proposals: list[Proposal] = []
    loads: dict[str, int] = {}


class Paged(records.Tagged, frozen=True):
    keys: list[str]


class Connect(records.Tagged, frozen=True):
    """An actuator exists. Until this record, every action is a shadow."""


class Retraction(retraction.Retraction, msgspec.Struct, frozen=True):
    sequels: dict[int, list[tuple[int, float]]] = {}
    """The position and value of each series' first few samples after `last`."""


class Retract(records.Order, frozen=True):
    retraction: Retraction


class Configure(records.Order, msgspec.Struct, frozen=True):
    replaces: int
    cluster: str
    rules: int
    policy: dict[str, Any] | None = None
    policy_text: str = ""
    inventory: bytes = b""
    founders: list[Machine] = []

    def applied_to(self, world: World) -> tuple[schema.Policy, Inventory]:
        policy = unbounded_policy(self.policy) if self.policy else world.policy
        if not self.inventory:
            return policy, world.inventory
        return policy, msgspec.msgpack.decode(zstandard.decompress(self.inventory), type=Inventory)


Control = (
    Retract
    | records.Enlist
    | records.Stop
    | records.Hold
    | records.SetMode
    | records.Approve
    | records.Resolve
    | records.Grant
    | records.Revoke
)
Step = records.Claim | records.Result | records.Steps
Record = records.Join | Report | Step | Paged | Connect | Configure | records.Request | Control

_decoder: msgspec.msgpack.Decoder[Record] = msgspec.msgpack.Decoder(Record)


def unpack_record(payload: bytes) -> Record:
    return _decoder.decode(memoryview(payload)[1:])
