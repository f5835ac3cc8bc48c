"""What members say to each other. Any message may be lost, delayed, repeated or reordered."""

from typing import NamedTuple

import msgspec

from galewatch.log.entries import Entry
from galewatch.log.ledger.ledger import Members
from galewatch.log.ranges import Ranges
from galewatch.log.segment import Segment


class LogEnd(NamedTuple):
    """A log's last entry. The greater of two is the more complete log."""

    term: int
    last_index: int


class _Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    sender: str
    term: int


class RequestVote(_Message, frozen=True, tag="Canvass"):
    """Asks for a vote in `term`, or, as a `trial`, whether one would be given in the term after it."""

    trial: bool
    end: LogEnd


class Vote(_Message, frozen=True):
    trial: bool
    granted: bool
    wall: float
    starts: list[int]
    """The latest incarnations that the voter has seen start, its own included."""
    restored: bool = False
    """It rejoined with most members' witnesses gone, so acknowledged entries may be lost."""


class TakeOver(_Message, frozen=True):
    """The leader asks a follower to stand for election at once."""

    trial_s: float = 0.0
    """Unless 0, the leader gives way because it is slow. See `slow_leader.py`."""


class Challenge(_Message, frozen=True):
    """A slow leader asks a follower to send so many bytes to each of the others. See `link_race.py`."""

    number: int
    size: int
    within_s: float


class LinkProbe(_Message, frozen=True, tag="Ballast"):
    number: int
    load: bytes


class LinkProbeReply(_Message, frozen=True, tag="Landed"):
    number: int


class Won(_Message, frozen=True):
    """It has met the leader's challenge."""


class Heartbeat(_Message, frozen=True):
    commit: int
    round: int
    heard: bool
    """The leader has lately heard from the receiver too."""
    source: str | None = None
    """The follower from which the receiver should take committed entries. See `relay_plan.py`."""


class HeartbeatReply(_Message, frozen=True):
    round: int
    wall: float
    stalled: bool
    """Its disk is full, or has not finished a write for a long time."""
    fit: bool
    """It has rejoined and its disk works, so it could lead."""
    whole: bool
    """It also lacks no sealed segment that another member has."""
    short_of_room: bool
    reaches_room: bool
    """It is in touch with a majority whose disks take writes, its own among them."""
    slow_disk: bool = False
    monotonic: float | None = None
    """Releases before 0.9.0 do not send it."""
    is_after_0_9: bool = False
    """The sender's release reads `Kind.RECORDS` entries, and heeds a heartbeat's `source`."""
    is_nearly_spent: bool = False
    """As in `Reserve`. Releases before 0.11.0 do not send it."""


class Append(_Message, frozen=True):
    previous: LogEnd
    entries: list[Entry]
    commit: int
    relayed: bool = False
    """Committed entries, passed on by a member that is not acting as the leader."""
    behind_s: float = 0
    """If they are relayed: how long ago their sender last knew that it was keeping up."""


class Install(_Message, frozen=True):
    snapshot: bytes
    relayed: bool = False
    behind_s: float = 0


class AppendAccepted(_Message, frozen=True, tag="Accepted"):
    matched: int
    durable: int
    """The sender's log equals the leader's up to `matched`, and is on disk up to here."""
    short_of_room: bool


class AppendRejected(_Message, frozen=True, tag="Rejected"):
    previous_index: int
    hint: LogEnd
    """The sender's last entry that might still match."""


class RequestRelay(_Message, frozen=True, tag="Follow"):
    """Asks a peer to relay what commits after `commit`, because the leader is out of reach or has said so."""

    commit: int


class Inquiry(_Message, frozen=True):
    incarnation: int


class InquiryReply(_Message, frozen=True, tag="Report"):
    """The answer to an inquiry."""

    incarnation: int
    end: LogEnd
    leads: bool
    intact: bool
    may_have_held_entries: bool
    """Its disk holds some, or its witness does not rule that out."""
    remembers: bool
    """Its disk or its witness says something of its past."""
    seen: LogEnd
    """The most that the inquirer has shown it: a term, and the index acknowledged in that term."""
    members: Members
    starts: list[int]
    witnessed: bool = True
    """It knows how far it had got, from a sound disk or from its witness."""
    testified: LogEnd = LogEnd(0, 0)
    """How far that was, if its disk is in doubt."""


class Forward(_Message, frozen=True):
    """Takes an inquiry or its report round a broken link. The receiver passes it on, unless it is `to`."""

    to: str
    message: Inquiry | InquiryReply


class Stamp(NamedTuple):
    incarnation: int
    serial: int

    def follows(self, other: "Stamp") -> bool:
        """Or is the same."""
        return self.incarnation == other.incarnation and self.serial >= other.serial


class HeldEntries(_Message, frozen=True, tag="Holdings"):
    stamp: Stamp
    after: Stamp | None
    """Of the newest holdings that the sender had from the receiver."""
    settled: int
    """This much had committed some seconds ago, so any holdings that are still fresh can speak of it."""
    on_disk: Ranges
    archived: Ranges
    takes_writes: bool
    expired: int = 0
    """The entries up to this index are gone on purpose."""


class WantPiece(_Message, frozen=True):
    """Asks for part of the sealed segment that holds `index`."""

    index: int
    offset: int


class Piece(_Message, frozen=True):
    index: int
    offset: int
    name: str | None
    """None if the sender has no such segment to give. It ends in `.damaged` for a copy that is."""
    size: int
    data: bytes


class Markers(_Message, frozen=True):
    """The segment that was asked for is archived, and so are these after it."""

    markers: list[Segment]


class Scrub(_Message, frozen=True):
    """A copy of the segment that holds `index` arrived damaged, so the receiver should check its own."""

    index: int


Message = (
    RequestVote
    | Vote
    | TakeOver
    | Challenge
    | LinkProbe
    | LinkProbeReply
    | Won
    | Heartbeat
    | HeartbeatReply
    | Append
    | Install
    | AppendAccepted
    | AppendRejected
    | RequestRelay
    | Inquiry
    | InquiryReply
    | Forward
    | HeldEntries
    | WantPiece
    | Piece
    | Markers
    | Scrub
)
