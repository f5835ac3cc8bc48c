"""The control records that differ from today's, and the unbounded world that they configure."""

from typing import Any, get_args

import msgspec
import zstandard

from galewatch.cluster.config import Machine
from galewatch.evidence import retraction
from galewatch.gate import records
from galewatch.policy import schema
from galewatch.policy.catalog import Catalog
from galewatch.policy.inventory import Inventory, Service
from galewatch.policy.world import Need, World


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


class _Service(Service, frozen=True):
    version: str


class _Inventory(Inventory, frozen=True):
    services: list[_Service]  # type: ignore[assignment]


class Configure(records.Order, msgspec.Struct, frozen=True):
    replaces: int
    cluster: str
    rules: int
    policy: dict[str, Any] | None = None
    policy_text: str = ""
    inventory: bytes = b""
    founders: list[Machine] = []

    def applied_to(self, world: World) -> tuple[schema.Policy, Inventory]:
        policy = _policy(self.policy) if self.policy else world.policy
        if not self.inventory:
            return policy, inventory_of(world)
        return policy, msgspec.msgpack.decode(zstandard.decompress(self.inventory), type=_Inventory)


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


def unpack_world(packed: bytes) -> World:
    policy, fleet, catalog = _parts(packed, tuple[dict[str, Any], _Inventory, Catalog])
    return World(_policy(policy), fleet, catalog, packed)


def inventory_of(world: World) -> Inventory:
    fleet: Inventory = _parts(world.packed, tuple[msgspec.Raw, _Inventory, msgspec.Raw])[1]
    return fleet


def _parts(packed: bytes, shape: object) -> Any:
    return msgspec.msgpack.decode(zstandard.decompress(packed), type=shape)


def _policy(fields: dict[str, Any]) -> schema.Policy:
    """Constructors check no bounds, where decoding into the same types would."""

    def condition(its: dict[str, Any]) -> schema.Condition:
        parts: dict[str, Any] = {end: schema.Threshold(**its[end]) for end in ("fires", "clears")}
        return schema.Condition(**its | parts)

    def action(its: dict[str, Any]) -> schema.Action:
        parts: dict[str, Any] = {
            "when": msgspec.convert(its["when"], list[schema.Premise]),
            "unless": [schema.Caution(**caution) for caution in its["unless"]],
            "params": {name: schema.Param(**param) for name, param in its["params"].items()},
        }
        return schema.Action(**its | parts)

    def rule(its: dict[str, Any]) -> schema.Rule:
        sorts = {sort.__struct_config__.tag: sort for sort in get_args(schema.Rule)}
        made: schema.Rule = sorts[its["type"]](**{name: its[name] for name in its if name != "type"})
        return made

    return schema.Policy(
        1,
        msgspec.convert(fields["signals"], dict[str, schema.Signal]),
        {name: condition(its) for name, its in fields["conditions"].items()},
        {name: action(its) for name, its in fields["actions"].items()},
        {name: rule(its) for name, its in fields["rules"].items()},
        fields["unknown_after_s"],
        msgspec.convert(fields["labels"], schema.Labels),
    )
