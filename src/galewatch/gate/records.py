"""Control records: everything in the log that is not an event. Each takes effect at its one position."""

# ruff: noqa: RUF012 (it cannot see that these are structs, whose defaults are copied)

from typing import Annotated, Literal

import msgspec
import xxhash
from msgspec.structs import replace

from galewatch.actuators.base import Conflict
from galewatch.cluster.config import Machine
from galewatch.errors import Malformed
from galewatch.evidence.causes import Culprit
from galewatch.evidence.frames.frame import zstd
from galewatch.evidence.retraction import Retraction
from galewatch.log.entries import Entry
from galewatch.log.ledger.orders import FORMAT as FORMAT
from galewatch.log.ledger.orders import Order as Order
from galewatch.log.ledger.orders import Scope as Scope
from galewatch.log.ledger.orders import Tagged as Tagged
from galewatch.log.ledger.orders import pack_record as pack_record
from galewatch.log.ledger.tokens import Grant as Grant
from galewatch.log.ledger.tokens import Revoke as Revoke
from galewatch.log.ledger.tokens import Role as Role
from galewatch.matchers import canonical, compiled
from galewatch.policy.inventory import Inventory, Patch, decode_patch
from galewatch.policy.items import WHOLE, Item, item_of
from galewatch.policy.schema import ACTUATOR_NAME, Params, Policy, Target
from galewatch.policy.slots import Numbering
from galewatch.policy.world import Need, target_key

RULES = 11
"""The version of the gate's rules. Seals name it, and a gate folds only what follows a seal of its own."""

Mode = Literal["live", "approve", "shadow"]
Learnt = Literal["running", "started", "done", "failed", "overruled", "refused", "void", "unsent", "unknown"]
"""`running` says only that the claimant is still at work. `started` says that the target has begun."""
SETTINGS = (
    "actuator",
    "pager",
    "reasoner",
    "archive",
    "inventory",
    "console",
    "prometheus",
    "match",
    "retention_s",
    "heal_after_s",
    "oidc",
)
_RATE_NAME = rf"calls_per_s\.(actuator|(actuator|site)\.{ACTUATOR_NAME})"
SETTING_NAME = rf"^({'|'.join(SETTINGS)}|(actuator|receiver|site)\.{ACTUATOR_NAME}|{_RATE_NAME})(?!\n)$"
SettingName = Annotated[str, msgspec.Meta(pattern=SETTING_NAME)]


def role_of(setting: SettingName) -> str:
    """One of `SETTINGS`, `receiver`, `site` or `calls_per_s`. A named actuator's is `actuator`."""
    return setting.partition(".")[0]


def is_outlet(setting: SettingName) -> bool:
    """Whether the cluster writes to the world through it."""
    return role_of(setting) in ("actuator", "pager", "receiver", "archive")


def setting_digest(value: str | None) -> int:
    return xxhash.xxh32_intdigest((value or "").encode())


# From replicas


class Join(Tagged, frozen=True):
    """A worker starts a session. Whatever its earlier sessions still send is ignored."""

    worker: str
    session: str
    crew: int = 0
    """From a machine's first worker: how many the machine has from now on. With 0, as many as before."""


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
    trace: list[str] = []
    """In the log, this and `lineage` are in `Report.grounds`. Up to 0.7.0 they were here."""
    began: float = 0
    """The log time at `reasoned_at`."""
    after: int = 0
    """Where the target's last action ended, as the replica had heard."""
    dated_from: float = 0
    """The replica took no sample from before this time to call for the action."""
    lineage: list[Reason] = []
    second: str = ""
    """The replica's group, if it is not the need's owner."""
    cause: Culprit | None = None
    """With a no to a rollback: what it blames instead of the deploy."""
    shared: bool = False
    """The call was about another need with that cause, and may have begun before this episode."""


class Withdrawal(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    need: Need
    second: str = ""


class Recovery(msgspec.Struct, frozen=True, gc=False):
    """Something that deploys are excused by has been healthy on all samples from `ts` on."""

    culprit: Culprit
    ts: float


class Report(Tagged, frozen=True):
    """ "My proposals, with these changes, still stand at this prefix." Sending it twice is harmless."""

    worker: str
    session: str
    """With none, it is the machine's supervisor that says that the worker is starting, and is at work."""
    seq: int
    prefix: int
    withdrawals: list[Withdrawal] = []
    proposals: list[Proposal] = []
    loads: dict[str, int] = {}
    """Now and then, each group's events in a million entries. Up to 0.7.0 they were events a second."""
    recoveries: list[Recovery] = []
    grounds: bytes = b""
    """Each proposal's trace and lineage, compressed. They are most of a vote, and no gate reads them."""
    is_loading: bool = False
    """It has yet to get the past of some targets that have moved to it. With no prefix, it lacks all."""
    progress: int = 0
    """With no prefix: how many steps its process has taken towards beliefs that are current."""
    is_cut_off: bool = False
    """With no prefix: the last gate that it tried did not answer."""

    def packed(self) -> "Report":
        """With its proposals' traces and lineage moved to `grounds`."""
        if not self.proposals:
            return self
        grounds = msgspec.msgpack.encode([(one.trace, one.lineage) for one in self.proposals])
        bare = [replace(one, trace=[], lineage=[]) for one in self.proposals]
        return replace(self, proposals=bare, grounds=zstd.compressor.compress(grounds))

    def unpacked(self) -> "Report":
        """The reverse."""
        if not self.grounds:
            return self
        pairs = zip(self.proposals, _grounds.decode(zstd.decompressor.decompress(self.grounds)), strict=True)
        whole = [replace(one, trace=trace, lineage=lineage) for one, (trace, lineage) in pairs]
        return replace(self, proposals=whole, grounds=b"")


_grounds = msgspec.msgpack.Decoder(list[tuple[list[str], list[Reason]]])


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
    is_fenced: bool = False
    """It was refused for its fence, or because the target had voided or already had that attempt."""
    conflict: Conflict = "presumed"


class Reverted(Tagged, frozen=True):
    """The target shows that someone has undone an action which had ended, and was in force."""

    action: str
    kind: str
    target: str
    note: str


class Steps(Tagged, frozen=True):
    """Several of one executor's records, which cost the log one entry."""

    steps: list[Claim | Result]


class Taken(msgspec.Struct, frozen=True):
    """The numbers of what one receiver has taken."""

    receiver: str
    setting: int
    """The digest of its setting. What went to an earlier one is still owed."""
    pages: list[int]
    notices: list[int]
    edited: int | None = None
    """The position of its last edit, for a setting that was changed and put back."""


class TroubleIncident(msgspec.Struct, frozen=True, order=True):
    """An incident that a machine has opened at PagerDuty, for a trouble of its own."""

    machine: str
    key: str
    receiver: str
    place: str
    generation: int
    number: int


class Paged(Tagged, frozen=True):
    numbers: list[int] = []
    """Of the pages that the pager has taken."""
    by_receivers: list[Taken] = []
    leftovers: list[int] = []
    """The ids of those whose resolves have been taken."""
    troubles_opened: list[TroubleIncident] = []
    troubles_ended: list[TroubleIncident] = []
    """Their machine no longer has them, or has left the cluster."""


class Warn(Tagged, frozen=True):
    """From a gateway: something that a person should hear of. One key pages once an hour at most."""

    key: str
    summary: str


class Heartbeats(Tagged, frozen=True):
    """From a gateway, under a policy with a `silent_for_s`. See `gateway/intake/holdups.py`."""

    gateway: str
    came: dict[str, dict[str, dict[Target, list[str]]]]
    """By channel and signal: targets whose heartbeats have come by it."""
    held_back: list[str]
    """The channels whose requests it has just refused or delayed."""
    next_within_s: float | None = None
    """While it takes heartbeats: if no other such record comes so soon, it is down, cut off or too slow."""


# From operators


class Configure(Order, frozen=True):
    replaces: int
    """The version that this was made against. If another came first, this one is refused."""
    cluster: str
    policy: Policy | None = None
    policy_text: str = ""
    patch: bytes = b""
    """As `pack_patch` makes it, or empty for no change. The first holds the inventory, if it is small."""
    founders: list[Machine] = []
    settings: dict[SettingName, str] = {}
    """Those that the cluster is founded with."""
    in_force_at: int = 0
    """With no policy and no patch: the version at which the gateway found the same in force already."""
    refusal: tuple[str, str] | None = None
    """Only in logs of 0.7.0 and earlier, in place of `Refused`: a gateway's code and message."""
    shadow: bool = False
    """In the first one: its policy's kinds start in shadow mode, as those that an edit adds always do."""
    series: int = 0
    """In the first one: how many it makes, so that a gate can choose its processes before it folds it."""
    room: Numbering | None = None
    """Given in the record that begins a streamed founding: the slots and groups of the whole inventory."""
    command: str = ""
    """`policy` or `inventory`, which one that changes nothing would not show."""


class Change(Order, frozen=True):
    """A small change of the inventory, which does not ask what it replaces."""

    patch: bytes
    producer: str | None = None
    seq: int = 0
    session: str = ""
    """Given by discovery. The change is refused unless that session is still the one that follows."""
    is_founding: bool = False
    """It is a piece of the first inventory. See `gateway/backend/founding.py`."""


def pack_patch(patch: Patch | Inventory) -> bytes:
    return zstd.compressor.compress(msgspec.msgpack.encode(patch))


def unpack_patch(packed: bytes) -> Patch:
    return decode_patch(encoded_patch(packed))


def encoded_patch(packed: bytes) -> bytes:
    """Returns its MessagePack."""
    return zstd.decompressor.decompress(packed)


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
    may_be_on: tuple[str, ...] = ()
    """Never logged. The dealer fills it in for a pod that nothing places: all its service's hosts."""


class Switch(Order, frozen=True, kw_only=True):
    prefix: int | None = None
    """Given if it lets the agent do more. It is refused if the same switch was set after this position."""
    saw: Literal["generation", "prefix", "nothing"] = "generation"
    """How much its sender named: a prefix and its generation, a prefix alone, or neither. With neither,
    `prefix` is the head at which a gateway took the request."""


class Stop(Switch, frozen=True):
    stopped: bool
    only_own: bool = False
    """For a resume: it lifts only its sender's own stop, as one with a scope always does."""

    @property
    def as_reason(self) -> str:
        return f"{self.author} stopped all actions"


class Hold(Switch, frozen=True):
    of: Target
    target: str
    """Empty if it has a selector or an incident."""
    held: bool
    kind: str | None = None
    """The one kind of action that it keeps off the target, if not all."""
    until: Literal["release", "recovery", "deploy", "person"] = "release"
    """What ends it, apart from a release. All but `release` are vetoes. One becomes `person` once its target
    or a failing instance has left the inventory, since no sample can then show that the symptom has gone."""
    deploy: int = 0
    """The position of the deploy whose rollback it vetoes."""
    is_guess: bool = False
    """The sender gave no `of`. That is then a gateway's guess, and the gate works it out for itself."""
    select: tuple[str, ...] | None = None
    """As `matchers.canonical` gives them. It covers whichever targets match at each moment."""
    expires_s: float | None = None
    expires: float | None = None
    """The log time at which it is released. The gate fills it in."""
    labels: dict[str, str] | None = None
    """Of the one item that a veto covers, if its kind has items."""
    placed_by: str | None = None
    """For a release: whose holds and vetoes it lifts."""
    version: str = ""
    """For a rollback's veto: the version that is to stay. Releases before 0.9.0 did not record it."""
    cast_at: float | None = None
    """For a rollback's veto whose service has left the inventory: the log time of its placing."""
    incident: int | None = None
    """In place of a target or a selector. It covers whatever has ever joined that incident."""

    @property
    def is_of_many(self) -> bool:
        """Tells whether it has a selector or an incident, and so names no target."""
        return bool(self.select or self.incident)

    @property
    def is_veto(self) -> bool:
        return self.until != "release"

    @property
    def item(self) -> Item:
        return item_of(self.labels) if self.labels else WHOLE

    @property
    def name(self) -> str:
        """All holds and vetoes on the same targets and kinds share it."""
        if self.incident:
            return incident_hold_name(self.incident, self.kind)
        if self.select:  # 0.8.0 quoted some values otherwise.
            return repr((self.kind, self.of, canonical(compiled(self.select))))
        return hold_name(self.of, self.target, self.kind)

    @property
    def subject(self) -> str:
        if self.incident:
            return f"members of incident {self.incident}"
        return f"{self.of}s with {', '.join(self.select)}" if self.select else self.target


def hold_name(of: Target, target: str, kind: str | None) -> str:
    return target_key(of, target) if kind is None else repr((kind, of, target))


def incident_hold_name(incident: int, kind: str | None) -> str:
    return repr((kind, "incident", incident))


class SetMode(Switch, frozen=True, tag="mode"):
    kind: str
    mode: Mode
    expires_s: float = 900
    """How long an action may wait for approval."""


class Approve(Order, frozen=True):
    """Approves a pending action, or cancels it."""

    action: str
    approved: bool
    only_if_awaited: bool = False
    """Its author may rule only on an action that awaits approval, unless the target is in `operates_on`."""
    operates_on: Scope = ()
    subject: tuple[Target, str] | None = None
    """The action's target, which the gateway has looked up. The commons checks the scope against it."""


class Resolve(Order, frozen=True):
    action: str
    state: Literal["done", "failed"]
    subject: tuple[Target, str] | None = None
    """As in `Approve`."""


class Retry(Order, frozen=True):
    """Has the agent take its last step on a target once more, if that had failed by the prefix."""

    kind: str
    target: str
    prefix: int


class IncidentOrder(Order, frozen=True, tag="incident_order"):
    """Approves, cancels or retries one kind of action for the members that were waiting at the prefix."""

    incident: int
    verb: Literal["approve", "cancel", "retry"]
    kind: str
    prefix: int
    at_most: int | None = None


class Retract(Order, frozen=True):
    signal: str
    subject: dict[Target, str]
    retraction: Retraction
    """The gate fills in its series."""


class Setting(Order, frozen=True):
    name: SettingName
    value: str | None
    """It holds no secret. None unsets it."""
    digest: str = ""
    """Stands for the value as it was sent, which cannot be guessed from it. A refused value is not logged."""


class Follow(Order, frozen=True):
    """A machine takes over following the source of a site's inventory, which fences whichever did before."""

    machine: str
    session: str
    source: str
    """The setting that it will follow."""
    replaces: str | None
    """The session that it found silent. If another took over first, this one is refused."""
    site: str = ""


class SourceRead(Order, frozen=True, tag="source_read"):
    """The follower has just read the inventory's source, and all that it read is in the log."""

    session: str
    notes: bytes = b""
    """What the next follower must know. The gate keeps them, and does not read them."""
    scrape_intervals_s: dict[str, float] = {}
    """By job, if the source is a Prometheus."""


class SourcesRead(Order, frozen=True, tag="sources_read"):
    """Several of one machine's `SourceRead`s, which end only one round. A fenced one is passed over."""

    reads: list[SourceRead]


Purpose = Literal["drill", "take_over"]


class NewGeneration(Order, frozen=True, tag="generation"):
    """The cluster may have lost entries, or be a copy. It stops until a person resumes it."""

    generation: int
    cause: str
    machines: list[Machine] = []
    """If given, these replace all that the cluster had."""
    revoke_tokens: bool = False
    """The log's ledger does that."""
    former_members: list[Machine] = []
    """Those whose addresses it leaves behind, if they are enough to go on as a cluster of their own."""
    purpose: Purpose | None = None
    """What the operator told `recover`. Nobody said so for the log's own generations, or up to 0.9.0."""


class Intent(Order, frozen=True):
    """An order that a gateway carries out itself. The gate says if a copy was refused, or had an outcome."""

    what: str
    outcome: str = ""
    """Empty beforehand. Once it has been carried out, the answer that every later copy is to get."""
    command: str = ""
    """The first word of the command that gives such an order."""


_Plain = Stop | Hold | SetMode | Approve | Resolve | Setting | Intent
GateOrder = Configure | Change | Enlist | Retract | Request | Retry | IncidentOrder | _Plain
"""What people order through a gateway, and the gate answers."""


class Refused(Order, frozen=True):
    """A gateway has found fault with an order. That is its answer from now on, unless a copy has one
    already."""

    order: GateOrder
    code: str
    message: str


Control = _Plain | Follow | SourceRead | SourcesRead | NewGeneration | Refused
AnyOrder = GateOrder | Control
_FromGateways = Warn | Heartbeats
Record = Join | Report | Claim | Result | Steps | Reverted | Paged | _FromGateways | Grant | Revoke | AnyOrder


_decoder: msgspec.msgpack.Decoder[Record] = msgspec.msgpack.Decoder(Record)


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
