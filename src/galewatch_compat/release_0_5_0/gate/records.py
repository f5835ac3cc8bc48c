"""Control records: everything in the log that is not an event. Each takes effect at its one position."""

from typing import Literal

import msgspec

from galewatch_compat.release_0_5_0.cluster.config import Machine
from galewatch_compat.release_0_5_0.errors import Malformed
from galewatch_compat.release_0_5_0.evidence.frame import zstd
from galewatch_compat.release_0_5_0.evidence.retraction import Retraction
from galewatch_compat.release_0_5_0.log.entries import Entry
from galewatch_compat.release_0_5_0.policy.inventory import Inventory, Patch
from galewatch_compat.release_0_5_0.policy.schema import Params, Policy, Target
from galewatch_compat.release_0_5_0.policy.world import Need, target_key

FORMAT = b"\x01"
RULES = 5
"""The version of the gate's rules. Seals name it, and a gate folds only what follows a seal of its own."""

Mode = Literal["live", "approve", "shadow"]
Learnt = Literal["running", "started", "done", "failed", "overruled", "refused", "void", "unsent", "unknown"]
"""`running` says only that the claimant is still at work. `started` says that the target has begun."""
SettingName = Literal["actuator", "pager", "reasoner", "archive", "inventory"]
Role = Literal["send", "read", "operate"]


class Tagged(msgspec.Struct, frozen=True, tag=str.lower, omit_defaults=True):
    pass


# From replicas


class Join(Tagged, frozen=True):
    """A worker starts a session. Whatever its earlier sessions still send is ignored."""

    worker: str
    session: str


class Reason(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One belief behind a proposal, and the range of evidence that justifies it."""

    claim: str
    confidence: float
    signal: str
    first: int
    last: int
    rests_on: list[int]
    """Earlier reasons of the same proposal."""


class Proposal(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """One finished reasoner call, for or against one action. It may come before the action's slot opens."""

    need: Need
    call: str
    act: bool
    params: Params
    reasoned_at: int
    round: int
    summary: str
    trace: list[str]
    began: float = 0
    """The log time at `reasoned_at`."""
    after: int = 0
    """Where the target's last action ended, as the replica had heard."""
    dated_from: float = 0
    """The replica took no sample from before this time to call for the action."""
    lineage: list[Reason] = []
    second: str = ""
    """The replica's group, if it is not the need's owner."""


class Withdrawal(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    need: Need
    second: str = ""


class Report(Tagged, frozen=True):
    """ "My proposals, with these changes, still stand at this prefix." Sending it twice is harmless."""

    worker: str
    session: str
    seq: int
    prefix: int
    withdrawals: list[Withdrawal] = []
    proposals: list[Proposal] = []
    loads: dict[str, int] = {}
    """Now and then, the events a second of each group."""


# From executors


class Claim(Tagged, frozen=True):
    """Asks for the right to send an attempt or, with `to_settle`, says that its claimant seems gone."""

    action: str
    attempt: int
    incarnation: str
    releases: int
    to_settle: bool = False
    actuator: str = ""
    """The setting that the executor acts under. A claim to send is granted only if it is the current one."""


class Result(Tagged, frozen=True):
    action: str
    attempt: int
    incarnation: str
    outcome: Learnt
    note: str = ""
    """The target's own words."""


class Steps(Tagged, frozen=True):
    """Several of one executor's records, which cost the log one entry."""

    steps: list[Claim | Result]


class Paged(Tagged, frozen=True):
    numbers: list[int] = []


class Warn(Tagged, frozen=True):
    """From a gateway: something that a person should hear of. One key pages once an hour at most."""

    key: str
    summary: str


# From operators


class Order(Tagged, frozen=True, kw_only=True):
    author: str = ""
    reason: str = ""
    key: str = ""
    """Chosen by the sender. An order under a key that was used before gets that order's answer."""


class Configure(Order, frozen=True):
    replaces: int
    """The version that this was made against. If another came first, this one is refused."""
    cluster: str
    policy: Policy | None = None
    policy_text: str = ""
    patch: bytes = b""
    """As `pack_patch` makes it, or empty for no change. The first holds the whole inventory."""
    founders: list[Machine] = []
    settings: dict[SettingName, str] = {}
    """Those that the cluster is founded with."""


class Change(Order, frozen=True):
    """A small change of the inventory, which does not ask what it replaces."""

    patch: bytes
    producer: str | None = None
    seq: int = 0
    session: str = ""
    """Given by discovery. The change is refused unless that session is still the one that follows."""


def pack_patch(patch: Patch | Inventory) -> bytes:
    return zstd.compressor.compress(msgspec.msgpack.encode(patch))


def unpack_patch(packed: bytes) -> Patch:
    return _patches.decode(zstd.decompressor.decompress(packed))


_patches = msgspec.msgpack.Decoder(Patch)


class Enlist(Order, frozen=True):
    """Adds or replaces machines, by name, and removes others."""

    machines: list[Machine] = []
    without: list[str] = []


class Request(Order, frozen=True):
    kind: str
    target: str
    prefix: int
    params: Params = {}
    override_hold_down: bool = False


class Switch(Order, frozen=True, kw_only=True):
    prefix: int | None = None
    """Given if it lets the agent do more. It is refused if the same switch was set after this position."""


class Stop(Switch, frozen=True):
    stopped: bool


class Hold(Switch, frozen=True):
    of: Target
    target: str
    held: bool
    kind: str | None = None
    """The one kind of action that it keeps off the target, if not all."""
    until: Literal["release", "recovery", "deploy"] = "release"
    """A veto also ends by itself."""
    deploy: int = 0
    """The position of the deploy whose rollback it vetoes."""

    @property
    def name(self) -> str:
        return hold_name(self.of, self.target, self.kind)


def hold_name(of: Target, target: str, kind: str | None) -> str:
    return target_key(of, target) if kind is None else repr((kind, of, target))


class SetMode(Switch, frozen=True, tag="mode"):
    kind: str
    mode: Mode
    expires_s: float = 900
    """How long an action may wait for approval."""


class Approve(Order, frozen=True):
    """Approves a pending action, or cancels it."""

    action: str
    approved: bool


class Resolve(Order, frozen=True):
    action: str
    state: Literal["done", "failed"]


class Retract(Order, frozen=True):
    signal: str
    subject: dict[Target, str]
    retraction: Retraction


class Setting(Order, frozen=True):
    name: SettingName
    value: str | None
    """It holds no secret. None unsets it."""


class Follow(Order, frozen=True):
    """A machine takes over following the inventory's source, which fences whichever did before."""

    machine: str
    session: str
    source: str
    """The setting that it will follow."""
    replaces: str | None
    """The session that it found silent. If another took over first, this one is refused."""


class NewGeneration(Order, frozen=True, tag="generation"):
    """The cluster may have lost entries, or be a copy. It stops until a person resumes it."""

    generation: int
    cause: str
    machines: list[Machine] = []
    """If given, these replace all that the cluster had."""
    revoke_tokens: bool = False


class Grant(Order, frozen=True):
    name: str
    digest: str
    roles: list[Role]


class Revoke(Order, frozen=True):
    name: str


Control = Stop | Hold | SetMode | Approve | Resolve | Setting | Follow | NewGeneration | Grant | Revoke
Record = (
    Join
    | Report
    | Claim
    | Result
    | Steps
    | Paged
    | Warn
    | Configure
    | Change
    | Enlist
    | Retract
    | Request
    | Control
)


_decoder: msgspec.msgpack.Decoder[Record] = msgspec.msgpack.Decoder(Record)


def pack_record(record: Record) -> bytes:
    return FORMAT + msgspec.msgpack.encode(record)


def unpack_record(payload: bytes) -> Record:
    if payload[:1] != FORMAT:
        raise Malformed(f"a record has format {payload[:1]!r}, which needs a newer Galewatch")
    return _decoder.decode(memoryview(payload)[1:])


class _Heading(msgspec.Struct):
    type: str
    worker: str = ""


def reporter(entry: Entry) -> str | None:
    """The worker whose report an entry holds, even if the rest of it cannot be read."""
    try:
        heading = msgspec.msgpack.decode(entry.payload[1:], type=_Heading)
    except msgspec.DecodeError:
        return None
    return heading.worker if entry.holds_record and heading.type == "report" else None
