"""What a log process answers on its port."""

import msgspec

from galewatch.cluster.config import Machine
from galewatch.log.entries import Appended, Entry, FrameBatch, Head, Kind, LogStatus
from galewatch.log.ledger.attestations import Attested
from galewatch.log.ledger.basis import Basis
from galewatch.log.ledger.ledger import Members
from galewatch.log.ledger.tokens import Tokens
from galewatch.log.messages import HeldEntries, Message
from galewatch.log.requests import Declined
from galewatch.log.segment import Span
from galewatch.log.settings import SLOWEST_BYTES_PER_S
from galewatch.wire.rpc import Method, Topic

PATIENCE_S = 2.3
"""How long a request may wait for a quorum."""
LONGEST_WAIT_S = 60.0
"""How long a write may wait for a leader that has one, and is working through large entries."""


class Write(msgspec.Struct, frozen=True, array_like=True, tag=True):
    kind: Kind
    payload: bytes
    batches: list[FrameBatch]
    basis: Basis | None = None
    is_modest: bool = False
    """See `admission.py`."""
    is_hurried: bool = False
    """Its sender sends nothing more until it is answered. See `write_batcher.py`."""
    is_eager: bool = False
    """A decision or an action waits for it."""


class Book(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """See `ration.py`."""

    work_s: dict[str, float]
    is_spent: bool = False
    key: str | None = None


class Barrier(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class ListMembers(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Replace(msgspec.Struct, frozen=True, array_like=True, tag=True):
    old: str
    new: Machine
    abandons: Machine | None = None
    """If this is the present learner, its replacement is given up, even if that is of another member."""


class BeginGeneration(msgspec.Struct, frozen=True, array_like=True, tag=True):
    ended: int
    cause: str
    above: int = 0


Request = Write | Book | Barrier | ListMembers | Replace | BeginGeneration


class ForLeader(msgspec.Struct, frozen=True, array_like=True):
    request: Request
    pass_on: bool
    """The caller cannot reach the leader, and asks this member to."""


class FromLeader(msgspec.Struct, frozen=True, array_like=True):
    declined: Declined | None = None
    appended: Appended | None = None
    head: Head | None = None
    members: Members | None = None
    replaced: bool = False
    wait_s: float = 0.0
    agreed_time: float = 0.0
    median_time: float = 0.0
    """It comes with a head. See `agreed_clock.py`."""
    takes_joined: bool = False
    """It comes with an append's answer. The log has no member that cannot read `Kind.RECORDS`."""


class ReadLog(msgspec.Struct, frozen=True, array_like=True):
    span: Span
    wait_s: float
    own_disk_only: bool = False


class LeaderView(msgspec.Struct, frozen=True):
    term: int
    leader: str | None
    """Only one that this member hears now."""
    members: Members
    waiting_for: str | None
    is_late: bool = False
    """It leads and still commits, but has kept a caller waiting for long. That one should not give up."""


PEER: Topic[Message] = Topic("log.peer", Message)
ADDRESS: Topic[Machine] = Topic("log.address", Machine)
"""Lets a member that slept through a replacement answer a peer that it has never heard of."""
LEADER: Method[ForLeader, FromLeader] = Method("log.leader", ForLeader, FromLeader)
THROUGH_ZONE: Method[Write, Appended] = Method("log.through_zone", Write, Appended)
"""Appends a routine record that may be sent again, joined with others. See `server/zone_writes.py`."""
READ: Method[ReadLog, list[Entry] | None] = Method("log.read", ReadLog, list[Entry] | None)
"""None means "I have none of that, but I am out of touch, so another member might"."""
VIEW: Method[None, LeaderView] = Method("log.view", None, LeaderView)
STATUS: Method[None, LogStatus] = Method("log.status", None, LogStatus)
FEWEST_COPIES: Method[None, int] = Method("log.fewest_copies", None, int)
"""Unlike the count in `STATUS`, this one rests only on what the members say after it was asked for."""
ABSENCES: Method[None, dict[str, float]] = Method("log.absences", None, dict[str, float])
"""See `raft/absences.py`. It names nobody until every member has run this release."""
HOLDINGS: Method[None, HeldEntries] = Method("log.holdings", None, HeldEntries)
ATTESTED: Method[None, Attested] = Method("log.attested", None, Attested)
TOKENS: Method[None, tuple[int, Tokens | None]] = Method("log.tokens", None, tuple[int, Tokens | None])
"""The index that the member has committed, and the tokens there if it knows them."""
HAND_OVER: Method[None, bool] = Method("log.hand_over", None, bool)


def patience_s(request: Request) -> float:
    """How long it may wait for a leader that has a quorum, even if that does not say that it is late."""
    return PATIENCE_S + (len(request.payload) / SLOWEST_BYTES_PER_S if isinstance(request, Write) else 0)
