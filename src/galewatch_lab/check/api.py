"""The public interface's shapes, as an outside client reads them, and digests of their content."""

from collections.abc import Sequence
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest, xxh32_intdigest

Hashes = NDArray[np.uint32]


class _Item(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    pass


class Host(_Item, frozen=True):
    id: str
    rack: str
    ready: bool = True
    protected: bool = False
    aliases: list[str] = []
    labels: dict[str, str] = {}


class Tenant(_Item, frozen=True):
    id: str
    protected: bool = False
    labels: dict[str, str] = {}


class Instance(_Item, frozen=True):
    id: str
    host: str
    version: str | None = None
    ready: bool = True


class Rollout(_Item, frozen=True):
    progress: float
    complete: bool = False
    stalled: bool = False


class Service(_Item, frozen=True):
    id: str
    group: str
    tenant: str
    hosts: list[str]
    version: str
    instances: list[Instance] | None = None
    protected: bool = False
    rollout: Rollout | None = None
    depends_on: list[str] = []
    redundant: bool = False
    """The fleet can do without it, so no `keep` rule guards it."""
    labels: dict[str, str] = {}
    pool: str | None = None
    """A `keep` rule takes all services of one pool for a single service."""

    def listing(self, instances: list[Instance]) -> "Service":
        """The same service, with these instances."""
        hosts = list(dict.fromkeys(instance.host for instance in instances))
        return msgspec.structs.replace(self, hosts=hosts, instances=instances)


class Inventory(msgspec.Struct, frozen=True):
    hosts: list[Host]
    tenants: list[Tenant]
    services: list[Service]


class Removed(msgspec.Struct, frozen=True, omit_defaults=True):
    hosts: list[str] = []
    tenants: list[str] = []
    services: list[str] = []

    def of(self, type_: str) -> list[str]:
        return {"host": self.hosts, "tenant": self.tenants, "service": self.services}[type_]


class Update(_Item, frozen=True):
    service: str
    instances: list[Instance] = []
    remove: list[str] = []
    version: str | msgspec.UnsetType = msgspec.UNSET
    rollout: Rollout | msgspec.UnsetType | None = msgspec.UNSET

    def applied_to(self, old: Service) -> Service:
        instances = {each.id: each for each in (*(old.instances or ()), *self.instances)}
        return msgspec.structs.replace(
            old.listing([each for each in instances.values() if each.id not in self.remove]),
            version=old.version if self.version is msgspec.UNSET else self.version,
            rollout=old.rollout if self.rollout is msgspec.UNSET else self.rollout,
        )


class Patch(msgspec.Struct, frozen=True, omit_defaults=True):
    hosts: list[Host] = []
    tenants: list[Tenant] = []
    services: list[Service] = []
    remove: Removed = msgspec.field(default_factory=Removed)
    updates: list[Update] = []

    @classmethod
    def between(cls, old: Inventory, new: Inventory) -> "Patch":
        parts = zip(msgspec.structs.astuple(old), msgspec.structs.astuple(new), strict=True)
        given, gone = [], []
        for before, after in parts:
            known = {item.id: item for item in before}
            given.append([item for item in after if known.pop(item.id, None) != item])
            gone.append(list(known))
        return cls(given[0], given[1], given[2], Removed(*gone))


class Event(msgspec.Struct, gc=False):
    ts: float
    signal: str
    service: str | None = None
    host: str | None = None
    tenant: str | None = None
    value: float | None = None
    text: str | None = None
    labels: dict[str, str] | None = None
    instance: str | None = None


class Action(msgspec.Struct, frozen=True):
    id: str
    kind: str
    target: str
    params: dict[str, Any] = {}


class Voter(msgspec.Struct, frozen=True, gc=False):
    replica: str
    position: int
    """Of the report that holds its vote."""
    call: str
    prefix: int


class Culprit(msgspec.Struct, frozen=True, gc=False):
    """What a deploy's errors are put down to."""

    kind: str
    name: str = ""


class Decision(msgspec.Struct, frozen=True, omit_defaults=True):
    number: int
    position: int
    time: float
    slot: str
    opened: float
    outcome: Literal["act", "no_action", "merged", "blocked", "escalated"]
    prefix: int
    reasoned_at: int
    action: Action | None = None
    premises: list[Any] = []
    supporters: list[Voter] = []
    others: list[Voter] = []
    rule: Any = None
    kind: str | None = None
    subject: str | None = None
    cause: Culprit | None = None
    by: str = "agent"

    @property
    def about(self) -> str | None:
        """The id of the host, tenant or service, if the decision says."""
        return self.action.target if self.action else self.subject

    @property
    def label(self) -> str:
        what = f"{self.action.kind} {self.about} as {self.action.id}" if self.action else self.about
        return f"decision {self.number} at {self.position} ({self.outcome}: {what})"


Outcome = Literal["helped", "did_not_help", "unknown"]


class ActionState(msgspec.Struct, frozen=True, omit_defaults=True):
    id: str
    state: Literal["pending", "claimed", "done", "failed", "cancelled", "unknown", "shadow"]
    attempt: int | None = None
    finished: float | None = None
    finished_position: int | None = None
    claimed_position: int | None = None
    outcome: Outcome | None = None


Mode = Literal["live", "approve", "shadow"]
Scope = tuple[tuple[str, ...], ...]
"""The targets that match all the matchers of any of these selectors."""


class _Order(msgspec.Struct, frozen=True, kw_only=True):
    """An order, as `/v1/log` shows it. Give each its own `reason`, by which it is found there."""

    reason: str = ""
    key: str = ""
    """In the log, an order under a key that was used before changes nothing."""
    author: str = ""
    """Only in the log, as is the next."""
    scope: Scope | None = None
    """The targets for which its author may give it. None stands for the whole fleet."""


class _Switch(_Order, frozen=True, kw_only=True):
    prefix: int | None = None
    """In the log, of one that lets the agent do more. It is void if its switch was set after there."""
    saw: Literal["prefix", "nothing"] | None = None
    """In the log: its sender named no generation, or not even a prefix."""


class Stop(_Switch, frozen=True, tag="stop"):
    stopped: bool
    only_own: bool = False
    """In the log, of a resume: it lifts its sender's stop alone. So does every resume with a scope."""


class Hold(_Switch, frozen=True, tag="hold"):
    of: Literal["host", "tenant", "service"]
    target: str | None
    """With `select`, it is empty in the log, and None in `/v1/controls`."""
    held: bool
    kind: str | None = None
    """The one kind of action that it is about, as a veto is."""
    select: tuple[str, ...] | None = None
    """Sorted, as the log has them."""
    expires_s: float | None = None
    placed_by: str | None = None
    """Whose hold a release is for."""
    incident: int | None = None
    """In place of a target or `select`."""


class SetMode(_Switch, frozen=True, tag="mode"):
    kind: str
    mode: Mode
    expires_s: float = 900.0


class Approve(_Order, frozen=True, tag="approve"):
    action: str
    approved: bool


class Resolve(_Order, frozen=True, tag="resolve"):
    action: str
    state: Literal["done", "failed"]


class Retry(_Order, frozen=True, tag="retry"):
    kind: str
    target: str
    prefix: int


class IncidentOrder(_Order, frozen=True, tag="incident_order"):
    incident: int
    verb: Literal["approve", "cancel", "retry"]
    kind: str
    prefix: int
    at_most: int | None = None


class Request(_Order, frozen=True, tag="request"):
    """A person's own action. Its decision is in the answer that `OperatorRequest` records."""

    kind: str
    target: str


class Refused(msgspec.Struct, frozen=True, tag="refused"):
    """An order that a gateway turned down. It only uses up its key."""

    order: _Order


class Span(msgspec.Struct, frozen=True):
    first: int
    last: int


class Retract(_Order, frozen=True, tag="retract"):
    signal: str
    subject: dict[Literal["host", "tenant", "service"], str]
    retraction: Span


class Claim(msgspec.Struct, frozen=True, tag="claim", gc=False):
    action: str
    attempt: int
    to_settle: bool = False
    actuator: str = ""


class Result(msgspec.Struct, frozen=True, tag="result", gc=False):
    action: str
    attempt: int
    outcome: str


class Steps(msgspec.Struct, frozen=True, tag="steps"):
    steps: list[Claim | Result]


class Machine(msgspec.Struct, frozen=True):
    name: str
    zone: int


class Configure(msgspec.Struct, frozen=True, tag="configure"):
    replaces: int
    founders: list[Machine] = []
    """In the first one. So are the next."""
    settings: dict[str, str] = {}
    scope: Scope | None = None
    """With one, it must be refused. So must a change and a setting."""


class Change(msgspec.Struct, frozen=True, tag="change"):
    patch: Patch
    producer: str | None = None
    seq: int = 0
    session: str = ""
    """Of discovery's. It is void unless that session still follows the inventory's source."""
    scope: Scope | None = None


class Follow(msgspec.Struct, frozen=True, tag="follow"):
    session: str
    replaces: str | None = None
    source: str | None = None
    site: str = ""


class SourceRead(msgspec.Struct, frozen=True, tag="source_read"):
    session: str


class SourcesRead(msgspec.Struct, frozen=True, tag="sources_read"):
    reads: list[SourceRead]


class Setting(msgspec.Struct, frozen=True, tag="setting"):
    name: str
    value: str | None = None
    key: str = ""
    scope: Scope | None = None


class NewGeneration(msgspec.Struct, frozen=True, tag="generation"):
    generation: int


class Enlist(msgspec.Struct, frozen=True, tag="enlist"):
    machines: list[Machine] = []
    without: list[str] = []


class Join(msgspec.Struct, frozen=True, tag="join"):
    worker: str
    session: str
    crew: int = 0
    """From a machine's first worker: how many workers the machine has from now on. 0 changes nothing."""


def machine_of(worker: str) -> str:
    """A machine's first worker has its name, and the others are named as in `n6#2`."""
    return worker.partition("#")[0]


class Withdrawal(msgspec.Struct, frozen=True, gc=False):
    need: tuple[str, str]
    """A kind of action and a target."""
    second: str = ""
    """The replica's group, if it is not the one that owns the need."""


class Proposal(Withdrawal, frozen=True, kw_only=True):
    call: str
    act: bool
    reasoned_at: int
    params: dict[str, Any] = {}
    cause: Culprit | None = None


class Recovery(msgspec.Struct, frozen=True, gc=False):
    culprit: Culprit


class Report(msgspec.Struct, frozen=True, tag="report", gc=False):
    worker: str
    session: str
    seq: int
    prefix: int
    withdrawals: list[Withdrawal] = []
    proposals: list[Proposal] = []
    recoveries: list[Recovery] = []


class Heartbeats(msgspec.Struct, frozen=True, tag="heartbeats"):
    gateway: str
    came: dict[str, dict[str, dict[Literal["host", "service", "tenant"], list[str]]]]
    """By channel and signal: targets whose heartbeats have come by it."""
    held_back: list[str]
    next_within_s: float | None = None


Order = Stop | Hold | SetMode | Approve | Resolve
SourceNote = Setting | Follow | SourceRead | SourcesRead
_Edit = Configure | Change | SourceNote
Given = Order | Retract | Request | Retry | IncidentOrder
"""All that a token with a scope may give."""
Note = Given | Claim | Result | Steps | _Edit | NewGeneration | Enlist | Join | Report | Refused | Heartbeats
"""The entries, other than events, that the checker reads."""


class IncidentScope(msgspec.Struct, frozen=True):
    rack: str


class Incident(msgspec.Struct, frozen=True):
    id: int
    state: Literal["open", "closed"]
    scope: IncidentScope
    prefix: int
    members: list[str]
    """The ids of the hosts and services that have ever joined it."""


class KindMode(msgspec.Struct, frozen=True):
    mode: Mode


class ControlsView(msgspec.Struct, frozen=True):
    stop: Stop | None
    holds: list[Hold]
    modes: dict[str, KindMode]
    stops: list[Stop] | None = None


class GateHash(msgspec.Struct, frozen=True):
    index: int
    hash: int | str
    newest_rules: int = 0
    """Hashes are comparable only under the same rules: an upgrade changes the one at which it takes over."""


class Status(msgspec.Struct, frozen=True, omit_defaults=True):
    ready: bool
    leader: str | None = None
    head: int | None = None
    decisions: int | None = None
    reasoner_calls: int | None = None
    term: int | None = None
    waiting_for: Any = None
    gate: GateHash | None = None


_EVENTS = msgspec.json.Decoder(Event)
_CANONICAL = msgspec.msgpack.Encoder(order="deterministic")


def event_hashes(events: Sequence[Event]) -> Hashes:
    """One hash an event, of its values alone: spacing, key order and `83` for `83.0` change nothing."""
    return np.fromiter(map(xxh32_intdigest, map(_CANONICAL.encode, events)), np.uint32, len(events))


def line_hashes(page: bytes) -> Hashes:
    """One hash for each entry of an answer from `/v1/log`."""
    return hash_lines(page.splitlines())


def hash_lines(lines: list[bytes]) -> Hashes:
    return np.fromiter(map(xxh32_intdigest, lines), np.uint32, len(lines))


def digest(hashes: Hashes) -> int:
    return xxh3_64_intdigest(hashes.tobytes())


def batch_digest(body: bytes) -> int:
    """The digest of a body sent to `/v1/events`."""
    return digest(event_hashes(_EVENTS.decode_lines(body)))
