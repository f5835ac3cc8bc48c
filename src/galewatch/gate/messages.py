"""What the dealer tells a gate's other parts, and what they answer.

    log ─▶ dealer ─ShardBatch─▶ shards ─News─▶ arbiter
             └─────────── ArbiterBatch ──────────▲

A *command* is one piece of work. The dealer gives each part its commands in the order of the log, and that
order is all that a part knows of the others. `tell` does not wait. `ask` waits until the part has followed
every command so far, so only rare entries use it.

Invariant: nobody changes a command, or anything in it, once it has been told.
"""

from typing import Literal, Protocol, TypeVar

import msgspec

from galewatch.evidence.fleet import FleetView
from galewatch.evidence.frames.plans import RowPlan, WantedRows
from galewatch.evidence.frames.samples import PackedSamples
from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.gate.state import memory
from galewatch.gate.state.clock import Lapse, Moment
from galewatch.gate.state.controls import EndedVeto
from galewatch.gate.state.memory import OrderAnswer
from galewatch.gate.state.roster import Roster, RosterWorker
from galewatch.gate.state_diff import EncodedRows
from galewatch.policy.schema import Policy, Target
from galewatch.policy.slices.cut import Cut, MoveCut, PolicyCut
from galewatch.policy.topology import ClosedEpoch
from galewatch.policy.world import Edit, Need

C = TypeVar("C", contravariant=True)
A = TypeVar("A", covariant=True)


class PartLink(Protocol[C, A]):
    """The way to one part. In one process that is the part itself."""

    def tell(self, command: C) -> None: ...

    def ask(self, command: C) -> A: ...


class PartCommand(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    pass


# For the shards and the arbiter


class PlacementChanged(PartCommand, frozen=True):
    """The machines, or the groups that are placed on them, have changed."""

    workers: bytes
    placements: int

    @classmethod
    def of(cls, roster: Roster) -> "PlacementChanged":
        return cls(msgspec.msgpack.encode(roster.workers), roster.placements)

    def copy_to(self, roster: Roster) -> None:
        """A worker's `groups` stay the same dictionary, since its feed holds that."""
        before, roster.workers = (
            roster.workers,
            msgspec.msgpack.decode(self.workers, type=dict[str, RosterWorker]),
        )
        for name in before.keys() & roster.workers.keys():
            groups, worker = before[name].groups, roster.workers[name]
            groups.clear()
            groups.update(worker.groups)
            worker.groups = groups
        roster.placements = self.placements


class WorkerLiveness(PartCommand, frozen=True):
    """What has been heard from each worker, in the order of the last `PlacementChanged`."""

    workers: list[tuple[str | None, int, int, float]]

    @classmethod
    def of(cls, roster: Roster) -> "WorkerLiveness":
        return cls([(one.session, one.seq, one.prefix, one.heard_steady) for one in roster.workers.values()])

    def copy_to(self, roster: Roster) -> None:
        for worker, heard in zip(roster.workers.values(), self.workers, strict=True):
            worker.session, worker.seq, worker.prefix, worker.heard_steady = heard


# For the shards. Each ignores the needs of other shards.


class Reach(PartCommand, frozen=True):
    """Fold the rows up to this position. The commands that follow take effect there."""

    position: int
    time: float
    steady: float


class NewPolicy(PartCommand, frozen=True):
    cut: PolicyCut


class ApplyPatch(PartCommand, frozen=True):
    """A `Reach`, and then a patch. Nearly all of a shard's commands are these."""

    position: int
    time: float
    steady: float
    cut: Cut | MoveCut


class Votes(PartCommand, frozen=True):
    """A report that the roster has accepted."""

    report: records.Report


class Requested(PartCommand, frozen=True):
    need: Need


class Locate(PartCommand, frozen=True):
    """From which hosts has this pod, which the inventory does not list, sent the samples of this need?"""

    need: Need
    pod: str


class Retell(PartCommand, frozen=True):
    needs: list[Need]


class AwaitRecoveries(PartCommand, frozen=True):
    since: dict[Need, float]


class ApplyRetraction(PartCommand, frozen=True):
    retraction: Retraction


class AwaitScopes(PartCommand, frozen=True):
    """This was the last entry of a release whose frames had no scopes."""


class SurveyFleet(PartCommand, frozen=True):
    """What does the slice add to the view of the whole fleet? See `evidence/fleet.py`."""

    awaited: dict[Target, bytes] = {}
    """The targets whose signs of life it is to tell. With none, it tells which it awaits itself."""


class ShareFleetView(PartCommand, frozen=True):
    view: FleetView


class ExtraTurns(PartCommand, frozen=True):
    """All shards together are to look at so many more failing rollbacks. See `dealer/extra_turns.py`."""

    turns: int


class SendNews(PartCommand, frozen=True):
    """Tell the arbiter what has changed. It expects that at a `Hear`, `HearAfresh` or `Skip`."""

    with_statuses: bool = True


class Halt(PartCommand, frozen=True):
    """Work out no statuses. It is repeated whenever the vetoes may have changed."""

    vetoed: dict[Need, float | None]
    """As in `ArbiterReply`."""


class LookForRecoveries(PartCommand, frozen=True):
    """Of the vetoed needs, while halted."""


class HaltedRound(PartCommand, frozen=True):
    """A round has ended while halted."""


class ForgetStatuses(PartCommand, frozen=True):
    pass


class ExamineAll(PartCommand, frozen=True):
    """Ends a halt, if there is one."""


class SalvageStatements(PartCommand, frozen=True):
    """Take the facts and deploy notices of an entry that is set aside."""

    position: int
    rows: PackedSamples | None
    """None if it cannot be read."""


class Undermined(PartCommand, frozen=True):
    """Which of these vetoes were ended by a recovery that is now retracted?"""

    retraction: Retraction
    ended: dict[Need, tuple[EndedVeto, ...]]
    retractions: dict[int, Retraction]
    """The latest, by position."""


class Unwatched(PartCommand, frozen=True):
    """What does the evidence show of these vetoed needs, whose recoveries nobody looked for?"""

    since: dict[Need, float]
    retractions: list[Retraction]


class ShardReply(msgspec.Struct, frozen=True, omit_defaults=True):
    """A shard's answer."""

    has_salvaged: bool = False
    undermined: list[tuple[Need, EndedVeto]] = []
    recovered: list[Need] = []
    still_ailing: list[Need] = []
    surveys: list[FleetView] = []
    sections: dict[str, bytes] = {}
    """Its answer to `GiveUp`."""
    is_backed_up: bool = False
    """With a survey: failing rollbacks wait for more turns than their ration has."""
    sightings: list[tuple[float, str]] = []
    """For `Locate`: each host, after the date of its newest sample. The newest is last."""
    retracted_from: list[tuple[Need, int]] = []
    """For `Undermined`: each need that read the retracted series, with the first position taken back."""

    def __add__(self, other: "ShardReply") -> "ShardReply":
        """The result does not show how the needs were shared out."""
        return ShardReply(
            self.has_salvaged or other.has_salvaged,
            sorted(self.undermined + other.undermined, key=lambda pair: pair[0]),
            sorted(self.recovered + other.recovered),
            sorted(self.still_ailing + other.still_ailing),
            self.surveys + other.surveys,
            self.sections | other.sections,
            self.is_backed_up or other.is_backed_up,
            sorted(self.sightings + other.sightings),
            sorted(self.retracted_from + other.retracted_from),
        )


NOTHING_FOUND = ShardReply()

_Routine = (
    Reach
    | Votes
    | WorkerLiveness
    | SendNews
    | ApplyPatch
    | PlacementChanged
    | Requested
    | Locate
    | SurveyFleet
    | ShareFleetView
    | ExtraTurns
)
_Edits = NewPolicy | Retell | AwaitRecoveries | ApplyRetraction | Undermined | AwaitScopes
ShardCommand = (
    _Routine
    | _Edits
    | SalvageStatements
    | Halt
    | LookForRecoveries
    | HaltedRound
    | ForgetStatuses
    | Unwatched
    | ExamineAll
)


class ShardBatch(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """One shard's commands and the plan of its rows, for any stretch of the log."""

    plan: RowPlan | None
    commands: list[ShardCommand]
    wants_findings: bool
    """Of the last command."""


class OpenShard(msgspec.Struct, frozen=True, array_like=True, tag=True):
    own: list[int]
    pieces: list[bytes]
    """Of its slice."""
    wanted: WantedRows
    sections: dict[str, bytes] | None
    """None at a start, when the shard reads the seal for itself."""


class GiveUp(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """The shard answers with its sections, and idles until it is opened again."""


ToShard = ShardBatch | OpenShard | GiveUp


# For the arbiter


class Advance(PartCommand, frozen=True):
    """The commands that follow take effect where this leaves the clock."""

    lapse: Lapse


class Absence(PartCommand, frozen=True):
    """Log time has run ahead of steady time since the last entry."""

    began: float
    lasted_s: float
    is_paged: bool


class ClockStep(PartCommand, frozen=True):
    """Most members' wall clocks have stepped forwards, and log time with them."""

    by_s: int


class NewEra(PartCommand, frozen=True):
    era: str


class PatchVerdicts(PartCommand, frozen=True):
    answers: dict[int, OrderAnswer]
    """By position."""


Trait = Literal[
    "protected",
    "unlisted",
    "unready",
    "unconfirmed",
    "unsure",
    "labels_in_doubt",
    "redundant",
    "by_label",
    "missing",
]
"""What few targets have. `inventory.py` and `source_labels.py` say what each means. An unsure host counts as
`unlisted` too, so `missing` marks only those that their source lacks."""


class TargetSummary(msgspec.Struct, frozen=True, array_like=True, gc=False):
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


class TargetColumns(msgspec.Struct, frozen=True, array_like=True):
    """Many targets of one sort, as a gate starts or a cluster is founded. Each is new to the arbiter, or else
    only its `services` have changed. All the bytes are columns of 32-bit numbers, and `TargetSummary` says
    what they hold. A target that has traits or a pool comes as one of those too."""

    of: Target
    slots: bytes
    names: list[str]
    details: list[bytes]
    groups: list[str]
    owners: bytes
    """These are places in `groups`."""
    counts: bytes
    """A service's `serving_hosts`, and for any other target the length of its `services`."""
    services: bytes = b""
    racks: list[str] = []


class InventorySummaryChange(PartCommand, frozen=True):
    """What one patch changed in the arbiter's inventory summary, or a piece of a whole fleet."""

    targets: list[TargetSummary]
    """Those that joined, left, or changed in themselves. `InstancesMoved` tells of the others."""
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
    leave the little that an inventory summary keeps scattered over twice as much memory."""
    deserted: list[tuple[Target, str]] = []
    """The hosts and services that have lost an instance, whether it was failing or not."""
    columns: TargetColumns | None = None
    """They take effect before the `targets`."""


open_piece = msgspec.msgpack.Decoder(InventorySummaryChange).decode


class InstancesMoved(PartCommand, frozen=True):
    """The present facts of the services and hosts whose instances some patches have changed. All the bytes
    are columns of 32-bit numbers, and targets are given by slot."""

    position: int
    now: Moment
    placed: bytes
    """The `TargetSummary.services` of each of the `hosts`, one after another."""
    services: bytes
    serving_hosts: bytes
    hosts: bytes
    instance_counts: bytes
    deserted_services: bytes
    deserted_hosts: bytes
    """These two have lost an instance."""


class JudgeOrder(PartCommand, frozen=True):
    """An order that the dealer carries out or sets aside, unless it is a repeat or the arbiter refuses it."""

    order: records.AnyOrder
    verdict: OrderAnswer | None
    """Given if the dealer has found a reason not to carry it out."""
    retraction: Retraction | None = None


class Adopt(PartCommand, frozen=True):
    policy: Policy
    is_founding: bool


class Chores(PartCommand, frozen=True):
    """A round is about to be decided."""

    last_steady: float
    """Of the round before."""
    stop_seen_at: int


class StartGeneration(PartCommand, frozen=True):
    order: records.NewGeneration
    ever_named: tuple[int, ...]
    """`Catalog.ever_named`."""


class Hear(PartCommand, frozen=True):
    """Hear the shards' news, and then these records."""

    records: list[records.Record]


class Hindsight(PartCommand, frozen=True):
    """Put the vetoes right by what the shards have found."""

    findings: ShardReply


class Close(PartCommand, frozen=True):
    """The round is over."""

    changes: EncodedRows | None
    """Of the dealer's lasting state."""


class EndOfPass(PartCommand, frozen=True):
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


class Settle(PartCommand, frozen=True):
    decides: bool
    """If not, whatever is due is left to the next round."""


class Skip(PartCommand, frozen=True):
    """The entry that the clock has just passed is set aside."""

    position: int
    is_report: bool
    has_lost_facts: bool


class StayHaltedOrResume(PartCommand, frozen=True):
    pass


class HearAfresh(PartCommand, frozen=True):
    """The shards have worked out every status again."""


class Inquire(PartCommand, frozen=True):
    """It changes nothing, and says what the `ArbiterReply` should hold beside the control flags."""

    in_play: bool = False
    awaited: bool = False
    ended: bool = False


_EachRound = (
    Advance
    | PatchVerdicts
    | InstancesMoved
    | InventorySummaryChange
    | Chores
    | WorkerLiveness
    | Hear
    | Settle
    | Close
    | EndOfPass
)
_Rare = (
    PlacementChanged
    | Absence
    | ClockStep
    | NewEra
    | JudgeOrder
    | Adopt
    | StartGeneration
    | Hindsight
    | Inquire
)
ArbiterCommand = _EachRound | _Rare | Skip | StayHaltedOrResume | HearAfresh


class ArbiterBatch(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """The arbiter's commands, of any stretch of the log."""

    commands: list[ArbiterCommand]
    wants_arbiter_reply: bool
    """On the last command."""


class OpenArbiter(msgspec.Struct, frozen=True, array_like=True, tag=True):
    policy: Policy
    pieces: list[bytes]
    """Each is an encoded `InventorySummaryChange`."""


ToArbiter = ArbiterBatch | OpenArbiter


class ControlFlags(msgspec.Struct, frozen=True):
    """All that the dealer reads of the controls. Only a command that it asks, and does not tell, changes
    them."""

    following: dict[str, str]
    site_names: frozenset[str]
    kubernetes_actuators: dict[str, str]
    generation: int
    unseen_stop: int
    is_halted: bool
    fails_while_halted: bool


class ArbiterReply(msgspec.Struct, omit_defaults=True):
    """The arbiter's answer."""

    control_flags: ControlFlags
    is_obeyed: bool = False
    """The command's order was no repeat, and was not refused."""
    in_play: list[Need] = []
    """The needs whose statuses the shards must tell again."""
    awaited: dict[Need, float] = {}
    """The vetoes that a healthy run ends, and from when it counts."""
    ended: dict[Need, tuple[EndedVeto, ...]] = {}
    retractions: dict[int, Retraction] = {}
    vetoed: dict[Need, float | None] = {}
    """While halted: every need under a veto, and from when a healthy run ends that, if one does."""
    open_slots: int = 0
    """As of the last round's end."""
