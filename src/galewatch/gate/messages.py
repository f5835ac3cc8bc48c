"""What the dealer tells a gate's other parts, and what they answer.

    log ─▶ dealer ─Deal─▶ shards ─News─▶ arbiter
             └─────────── Agenda ──────────▲

A *cue* is one piece of work. The dealer gives each part its cues in the order of the log, and that order is
all that a part knows of the others. `tell` does not wait. `ask` waits until the part has followed every cue
so far, so only rare entries use it.

Invariant: nobody changes a cue, or anything in it, once it has been told.
"""

from typing import Any, Literal, Protocol, TypeVar, cast

import msgspec

from galewatch.evidence.fleet import FleetView
from galewatch.evidence.frames.samples import PackedSamples
from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.gate.lasting import Rows
from galewatch.gate.state import memory
from galewatch.gate.state.clock import Lapse, Moment
from galewatch.gate.state.controls import EndedVeto
from galewatch.gate.state.memory import Answer
from galewatch.gate.state.roster import Roster, Worker
from galewatch.policy.schema import Policy, Target
from galewatch.policy.slices.cut import Cut, PolicyCut
from galewatch.policy.topology import ClosedEpoch
from galewatch.policy.world import Edit, Need

C = TypeVar("C", contravariant=True)
A = TypeVar("A", covariant=True)


class Link(Protocol[C, A]):
    """The way to one part. In one process that is the part itself."""

    def tell(self, cue: C) -> None: ...

    def ask(self, cue: C) -> A: ...


class Cue(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    pass


# For the shards and the arbiter


class Seating(Cue, frozen=True):
    """The machines, or the groups that are placed on them, have changed."""

    workers: bytes
    placements: int

    @classmethod
    def of(cls, roster: Roster) -> "Seating":
        return cls(msgspec.msgpack.encode(roster.workers), roster.placements)

    def copy_to(self, roster: Roster) -> None:
        """A worker's `groups` stay the same dictionary, since its feed holds that."""
        before, roster.workers = roster.workers, msgspec.msgpack.decode(self.workers, type=dict[str, Worker])
        for name in before.keys() & roster.workers.keys():
            groups, worker = before[name].groups, roster.workers[name]
            groups.clear()
            groups.update(worker.groups)
            worker.groups = groups
        roster.placements = self.placements


class Attendance(Cue, frozen=True):
    """What has been heard from each worker, in the order of the last `Seating`."""

    workers: list[tuple[str | None, int, int, float]]

    @classmethod
    def of(cls, roster: Roster) -> "Attendance":
        return cls([(one.session, one.seq, one.prefix, one.heard_steady) for one in roster.workers.values()])

    def copy_to(self, roster: Roster) -> None:
        for worker, heard in zip(roster.workers.values(), self.workers, strict=True):
            worker.session, worker.seq, worker.prefix, worker.heard_steady = heard


# For the shards. Each ignores the needs of other shards.


class Reach(Cue, frozen=True):
    """Fold the rows up to this position. The cues that follow take effect there."""

    position: int
    time: float
    steady: float


class NewPolicy(Cue, frozen=True):
    cut: PolicyCut


class Patched(Cue, frozen=True):
    cut: Cut


class Votes(Cue, frozen=True):
    """A report that the roster has accepted."""

    report: records.Report


class Requested(Cue, frozen=True):
    need: Need


class Retell(Cue, frozen=True):
    needs: list[Need]


class AwaitRecoveries(Cue, frozen=True):
    since: dict[Need, float]


class Retracted(Cue, frozen=True):
    retraction: Retraction


class AwaitScopes(Cue, frozen=True):
    """This was the last entry of a release whose frames had no scopes."""


class Survey(Cue, frozen=True):
    """What does the slice add to the view of the whole fleet? See `evidence/fleet.py`."""


class Share(Cue, frozen=True):
    view: FleetView


class SendNews(Cue, frozen=True):
    """Tell the arbiter what has changed. It expects that at a `Hear`, `HearAfresh` or `Skip`."""

    with_levels: bool = True


class Halt(Cue, frozen=True):
    """Work out no levels. It is repeated whenever the vetoes may have changed."""

    vetoed: dict[Need, float | None]
    """As in `Ruling`."""


class LookForRecoveries(Cue, frozen=True):
    """Of the vetoed needs, while halted."""


class Idle(Cue, frozen=True):
    """A round has ended while halted."""


class ForgetLevels(Cue, frozen=True):
    pass


class ExamineAll(Cue, frozen=True):
    """Ends a halt, if there is one."""


class Salvage(Cue, frozen=True):
    """Take the facts and deploy notices of an entry that is set aside."""

    position: int
    rows: PackedSamples | None
    """None if it cannot be read."""


class Undermined(Cue, frozen=True):
    """Which of these vetoes were ended by a recovery that is now retracted?"""

    retraction: Retraction
    ended: dict[Need, tuple[EndedVeto, ...]]
    retractions: dict[int, Retraction]
    """The latest, by position."""


class Unwatched(Cue, frozen=True):
    """What does the evidence show of these vetoed needs, whose recoveries nobody looked for?"""

    since: dict[Need, float]
    retractions: list[Retraction]


class Findings(msgspec.Struct, frozen=True, omit_defaults=True):
    """A shard's answer."""

    has_salvaged: bool = False
    undermined: list[tuple[Need, EndedVeto]] = []
    recovered: list[Need] = []
    still_ailing: list[Need] = []
    surveys: list[FleetView] = []

    def __add__(self, other: "Findings") -> "Findings":
        """The result does not show how the needs were shared out."""
        return Findings(
            self.has_salvaged or other.has_salvaged,
            sorted(self.undermined + other.undermined, key=lambda pair: pair[0]),
            sorted(self.recovered + other.recovered),
            sorted(self.still_ailing + other.still_ailing),
            self.surveys + other.surveys,
        )


NOTHING_FOUND = Findings()

_Routine = Reach | Votes | Attendance | SendNews | Patched | Seating | Requested | Survey | Share
_Edits = NewPolicy | Retell | AwaitRecoveries | Retracted | Undermined | AwaitScopes
ShardCue = (
    _Routine | _Edits | Salvage | Halt | LookForRecoveries | Idle | ForgetLevels | Unwatched | ExamineAll
)


class Deal(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """One shard's rows and cues, of any stretch of the log."""

    rows: PackedSamples | None
    cues: list[ShardCue]
    wants_findings: bool
    """Of the last cue."""


class OpenShard(msgspec.Struct, frozen=True, array_like=True, tag=True):
    own: list[int]
    pieces: list[bytes]
    """Of its slice."""
    sections: dict[str, bytes] | None
    """None at a start, when the shard reads the seal for itself."""


class GiveUp(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """The shard answers with its sections, and idles until it is opened again."""


ToShard = Deal | OpenShard | GiveUp


# For the arbiter


class Advance(Cue, frozen=True):
    """The cues that follow take effect where this leaves the clock."""

    lapse: Lapse


class Absence(Cue, frozen=True):
    """Log time has run ahead of steady time since the last entry."""

    began: float
    lasted_s: float
    is_paged: bool


class ClockStep(Cue, frozen=True):
    """Most members' wall clocks have stepped forwards, and log time with them."""

    by_s: int


class NewEra(Cue, frozen=True):
    era: str


class Answered(Cue, frozen=True):
    """A patch's verdict."""

    position: int
    answer: Answer


Trait = Literal[
    "protected", "unlisted", "unready", "unconfirmed", "unsure", "labels_in_doubt", "redundant", "by_label"
]
"""What few targets have. `inventory.py` and `source_labels.py` say what each means."""


class Outlined(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One target, as a patch has left it."""

    of: Target
    name: str
    slot: int | None
    """In the fleet's catalog. None if it has left the inventory."""
    owner: str = ""
    """The group that reasons about it."""
    traits: tuple[Trait, ...] = ()
    serving_hosts: int = 0
    """Of a service: how many hosts have a ready instance of it."""
    services: bytes = b""
    """Of a host or a tenant: a 32-bit number for each instance or service. It is twice the service's slot,
    and one more for an instance that is ready."""
    rack: str = ""
    pool: str = ""


class OutlineChange(Cue, frozen=True):
    """What one patch changed in the arbiter's outline, or a piece of a whole fleet."""

    targets: list[Outlined]
    """Those that joined, left, or changed in a way that can bear on an action."""
    details: list[tuple[Target, int, bytes]] = []
    """Encoded `Details` by slot, or nothing for a target that has none."""
    racks: list[str] = []
    """Those that have more or fewer ready hosts, or unlisted ones."""
    resized: list[Target] = []
    """The sorts of which a target joined, became unlisted, or was listed again."""
    position: int = 0
    now: Moment = Moment(0.0, 0.0)
    """The patch's own, since the arbiter may hear of it only at the round's end."""
    packed: list[bytes] = []
    """A large change has its targets and details here, in encoded pieces. Opened all at once, they would
    leave the little that an outline keeps scattered over twice as much memory."""
    deserted: list[tuple[Target, str]] = []
    """The hosts and services that have lost an instance, whether it was failing or not."""


open_piece = msgspec.msgpack.Decoder(OutlineChange).decode


class Judge(Cue, frozen=True):
    """An order that the dealer carries out or sets aside, unless it is a repeat or the arbiter refuses it."""

    order: records.AnyOrder
    verdict: Answer | None
    """Given if the dealer has found a reason not to carry it out."""
    retraction: Retraction | None = None


class Adopt(Cue, frozen=True):
    policy: Policy
    is_founding: bool


class Chores(Cue, frozen=True):
    """A round is about to be decided."""

    last_steady: float
    """Of the round before."""
    stop_seen_at: int


class BeginGeneration(Cue, frozen=True):
    order: records.NewGeneration
    ever_named: tuple[int, ...]
    """`Catalog.ever_named`."""


class Hear(Cue, frozen=True):
    """Hear the shards' news, and then these records."""

    records: list[records.Record]


class Hindsight(Cue, frozen=True):
    """Put the vetoes right by what the shards have found."""

    findings: Findings


class Changes(msgspec.Struct, frozen=True, array_like=True):
    """The dealer's lasting rows, each table encoded. No other part has rows in those tables."""

    removed: dict[str, bytes]
    put: dict[str, bytes]

    @classmethod
    def of(cls, rows: Rows) -> "Changes | None":
        if not (rows.removed or rows.put):
            return None
        encode = msgspec.msgpack.encode
        return cls(*({path: encode(its) for path, its in one.items()} for one in (rows.removed, rows.put)))

    def add_to(self, rows: Rows) -> None:
        """The rows can then only be encoded."""
        for ours, theirs in (self.removed, rows.removed), (self.put, rows.put):
            for path, encoded in ours.items():
                theirs[path] = cast(Any, msgspec.Raw(encoded))


class Close(Cue, frozen=True):
    """The round is over."""

    changes: Changes | None
    """Of the dealer's lasting state."""


class Bulletin(Cue, frozen=True):
    """A pass is over. The arbiter sends the history its `Outcome`, which holds this."""

    log_index: int
    position: int
    now: Moment
    round_index: int
    has_waiting: bool
    """These two are as in `Dealer`."""
    version: int
    """Of the world."""
    groups: list[str] | None
    """None if they are as before."""
    edits: list[Edit]
    retractions: list[memory.Retracted]
    closed_catalogs: list[ClosedEpoch]
    packed_edits: list[tuple[int, bytes]] = []
    """Between processes, in place of `edits`, with their positions. Only workers need to open them."""
    survey: FleetView | None = None
    """The last that was taken in this pass, for the workers."""


class Settle(Cue, frozen=True):
    decides: bool
    """If not, whatever is due is left to the next round."""


class Skip(Cue, frozen=True):
    """The entry that the clock has just passed is set aside."""

    position: int
    is_report: bool
    has_lost_facts: bool


class StayHaltedOrResume(Cue, frozen=True):
    pass


class HearAfresh(Cue, frozen=True):
    """The shards have worked out every level again."""


class Inquire(Cue, frozen=True):
    """It changes nothing, and says what the `Ruling` should hold beside the terms."""

    in_play: bool = False
    awaited: bool = False
    ended: bool = False


_EachRound = Advance | Answered | OutlineChange | Chores | Attendance | Hear | Settle | Close | Bulletin
_Rare = Seating | Absence | ClockStep | NewEra | Judge | Adopt | BeginGeneration | Hindsight | Inquire
ArbiterCue = _EachRound | _Rare | Skip | StayHaltedOrResume | HearAfresh


class Agenda(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """The arbiter's cues, of any stretch of the log."""

    cues: list[ArbiterCue]
    wants_ruling: bool
    """On the last cue."""


class OpenArbiter(msgspec.Struct, frozen=True, array_like=True, tag=True):
    policy: Policy
    pieces: list[bytes]
    """Each is an encoded `OutlineChange`."""


ToArbiter = Agenda | OpenArbiter


class Terms(msgspec.Struct, frozen=True):
    """All that the dealer reads of the controls. Only a cue that it asks, and does not tell, changes them."""

    following: str | None
    actuators: list[str]
    generation: int
    unseen_stop: int
    is_halted: bool
    fails_while_halted: bool


class Ruling(msgspec.Struct, omit_defaults=True):
    """The arbiter's answer."""

    terms: Terms
    is_obeyed: bool = False
    """The cue's order was no repeat, and was not refused."""
    in_play: list[Need] = []
    """The needs whose levels the shards must tell again."""
    awaited: dict[Need, float] = {}
    """The vetoes that a healthy run ends, and from when it counts."""
    ended: dict[Need, tuple[EndedVeto, ...]] = {}
    retractions: dict[int, Retraction] = {}
    vetoed: dict[Need, float | None] = {}
    """While halted: every need under a veto, and from when a healthy run ends that, if one does."""
