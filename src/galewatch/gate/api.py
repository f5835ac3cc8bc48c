"""What the other processes may ask of a gate. A request's `index` is how far it must have applied first."""

import math
from typing import NamedTuple

import msgspec

from galewatch.cluster.config import Machine
from galewatch.errors import Unavailable
from galewatch.evidence.conditions.heard import LastHeard
from galewatch.evidence.deploys.releases import Standard
from galewatch.evidence.fleet import FleetView
from galewatch.evidence.frames.samples import PackedSamples
from galewatch.evidence.observations import Observed
from galewatch.evidence.portrait import Portrait
from galewatch.evidence.premises import Standing
from galewatch.gate.output import BudgetUse as BudgetUse
from galewatch.gate.records import Hold
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.incident_views import IncidentTotals, IncidentView
from galewatch.gate.state.memory import OrderAnswer, Retracted
from galewatch.gate.state.page import Page
from galewatch.gate.view_changes import CaseQuestion as CaseQuestion
from galewatch.policy.catalog import Catalog, Naming
from galewatch.policy.leavers import Leaver, Whose
from galewatch.policy.schema import Labels, Policy, Signal, Subject, Target
from galewatch.policy.world import Edit
from galewatch.trouble import Trouble
from galewatch.wire.rpc import Method

WAIT_S = 1.0
"""The longest that a gate holds a request, at each of its two waits: for the log, and for marks."""
NOT_FOLDING = "gate is out of service"
"""In the refusal of a gate that has not caught up since it last started. Another gate may answer."""
BEHIND = "gate is catching up with the log"
"""In the refusal of one that did not reach a request's index in time."""


def not_folding(machine: str, cause: str) -> Unavailable:
    return Unavailable(f"{machine}'s {NOT_FOLDING}: {cause}")


# For workers


class Assignment(msgspec.Struct, frozen=True):
    groups: int
    workers: list[tuple[Machine, int]]
    """All that have groups, each with its number on its machine."""
    crew: int
    """How many workers its own machine has."""
    series: int
    share: float
    """These two are for `sizing.processes`."""
    position: int
    reasoner: str | None = None
    """The cluster's setting."""


class WorkerSeat(msgspec.Struct, frozen=True, array_like=True):
    """One worker's place in the roster."""

    session: str | None
    groups: list[str]


class FeedUpdate(msgspec.Struct, frozen=True):
    """Everything since the last update, up to `position`."""

    index: int
    position: int
    time: float
    samples: list[PackedSamples]
    """Empty for a reader in another process, which takes them from the log."""
    standings: dict[str, Standing]
    questions: list[CaseQuestion]
    edits: list[Edit | Retracted] = []
    """Each takes effect at its position among the samples. Standings and questions are from after all."""
    groups: list[str] | None = None
    """The worker's, if they have changed."""
    shadow_standings: dict[str, dict[str, Standing]] = {}
    """For the targets in `standings`: each kind that would be pretended there, if it is to heed shadows."""
    unheeded: dict[str, tuple[Standard, ...]] | None = None
    """`Standing.unheeded`, for each kind that has any. None if it does not say."""
    seats: dict[str, WorkerSeat] = {}
    """Those that may have changed, by worker."""
    is_whole: bool = False
    """No standing or question stands but those that it has."""
    survey: FleetView | None = None
    """The gate's newest of the whole fleet, if it has taken one since the last update."""

    def then(self, later: "FeedUpdate") -> "FeedUpdate":
        earlier = FeedUpdate(0, 0, 0, [], {}, []) if later.is_whole else self
        shadows = {key: its for key, its in earlier.shadow_standings.items() if key not in later.standings}
        return FeedUpdate(
            later.index,
            later.position,
            later.time,
            self.samples + later.samples,
            earlier.standings | later.standings,
            list({one.need: one for one in earlier.questions + later.questions}.values()),
            self.edits + later.edits,
            self.groups if later.groups is None else later.groups,
            shadows | later.shadow_standings,
            self.unheeded if later.unheeded is None else later.unheeded,
            self.seats | later.seats,
            self.is_whole or later.is_whole,
            later.survey or self.survey,
        )


class Session(msgspec.Struct, frozen=True):
    worker: str
    session: str
    index: int = 0
    reader: str = ""
    """Tells apart the feeds of one session: a member's worker may have one, and its feeder another."""


class Opening(msgspec.Struct, frozen=True):
    """All that a worker in the gate's own process needs at the position where its feed opens."""

    world: bytes
    groups: list[str]
    observed: Observed
    update: FeedUpdate
    """It has no samples, and all standings and questions."""


class EvidenceWanted(msgspec.Struct, frozen=True):
    index: int
    targets: dict[Target, list[str]] | None
    """A service comes with its instances. None stands for all."""
    with_common: bool = False
    """Also what every slice holds alike: the facts of all hosts and tenants, and what waits for a subject."""
    groups: list[str] = []
    """Also all the targets that these groups own or second."""


class Parcel(msgspec.Struct, frozen=True):
    """A part of the gate's state at the end of a round. `parcels.fetch` gets its pieces."""

    ticket: str
    index: int
    position: int


ASSIGNMENT: Method[Session, Assignment | None] = Method("assignment", Session, Assignment | None)
"""None if the session has ended."""
OPEN_FEED: Method[Session, Parcel] = Method("open_feed", Session, Parcel)
"""The whole world, and an update with all standings, questions and seats. The world may be the later."""
EVIDENCE: Method[EvidenceWanted, Parcel] = Method("evidence", EvidenceWanted, Parcel)
PULL_FEED: Method[Session, FeedUpdate] = Method("pull_feed", Session, FeedUpdate)
"""`index` is that of the last update. If any was lost, the feed is closed."""

# For gateways


class ClusterSettings(msgspec.Struct, frozen=True):
    index: int
    controls: Controls
    machines: list[Machine]
    version: int
    policy: Policy
    policy_text: str


class Known(msgspec.Struct, frozen=True):
    index: int
    """The answer is None if nothing has changed since this index, unless `version` is out of date."""
    version: int


SMALL_FLEET_SERIES = 100_000
"""A larger fleet's aliases are told only to gateways that want them. JSON Lines and columns need none."""


class NewsCursor(msgspec.Struct, frozen=True):
    """The entries of the log up to which a gateway has heard the news."""

    epoch: int = -1
    """Of the marks."""
    aliases: int = -1
    numbers: int = -1
    numbers_time: float = 0
    """No patch after `numbers` has an earlier log time."""
    settings: int = -1
    with_aliases: bool = False
    """Whether the gateway keeps aliases. If not, `aliases` only says how far the gate had folded."""
    wants_aliases: bool = False


class NewsWanted(msgspec.Struct, frozen=True):
    cursor: NewsCursor
    index: int
    numbers: int
    """The answer waits until it can give the numbers up to this entry."""


class Reshape(NamedTuple):
    """A patch has begun an epoch by freeing some slots, or added blank ones, or both."""

    freed: dict[Subject, list[int]]
    epoch_start: int
    added: dict[Subject, int]


class Renumbering(msgspec.Struct, frozen=True, array_like=True):
    """What one patch did to the catalog, whose `version` it then had."""

    version: int
    named: list[Naming]
    joined: dict[Subject, list[int]]
    left: dict[Subject, list[int]]
    reshape: Reshape | None = None
    """It comes before the rest."""


class AllAliases(msgspec.Struct, frozen=True):
    """What a catalog does not say of the fleet's names."""

    hosts: bytes
    services: bytes
    """Each has a bit for each slot: whether it is in the inventory now."""
    ranks: bytes
    """32 bits for each instance: its order within its service, or `BLANK` if it is not there."""
    of_hosts: dict[str, dict[str, str]]
    of_services: dict[str | int, dict[str, str]]
    """By a service's id, or an instance's slot."""
    renamed_ago_s: dict[str, float]
    """Instances' ids and aliases that came or went lately."""
    leavers: list[Leaver] = []


class WholeCatalog(msgspec.Struct, frozen=True):
    catalog: Catalog
    present: bytes
    """A bit for each series, as `np.packbits` makes them: whether its subject is in the inventory now."""
    signals: dict[str, Signal]
    labels: Labels
    aliases: AllAliases | None
    """None if the gateway lacks only some, or keeps none."""


class AliasChanges(msgspec.Struct, frozen=True):
    """Of the hosts and services that were patched. None is one that has left."""

    hosts: dict[str, tuple[str, ...] | None]
    services: dict[str, dict[str, str] | None]
    instances: dict[str, dict[str, str] | None]
    renamed: list[tuple[str, str, str | None, str | None]]
    """Of other services, so that one pod's change costs the same however many its service has."""
    leavers: list[tuple[Whose, Leaver | None]] = []


class NamesUpdate(msgspec.Struct, frozen=True):
    cursor: NewsCursor
    aliases: AliasChanges
    numberings: list[Renumbering]
    whole: bytes = b""
    """A compressed `WholeCatalog`, in place of the numberings."""


class GatewayNews(msgspec.Struct, frozen=True):
    names: NamesUpdate
    settings: ClusterSettings | None
    """None if they have not changed."""


class Filter(msgspec.Struct, frozen=True):
    target: str | None = None
    kind: str | None = None
    outcome: str | None = None
    since: float = -math.inf
    until: float = math.inf
    judgement: str | None = None
    """The outcome of its action."""


NEWEST = 2**63 - 1


class ReadDecisions(msgspec.Struct, frozen=True):
    index: int
    after: int
    limit: int
    wait_s: float = 0
    filter: Filter | None = None
    before: int = 0
    """If not 0, the read goes backwards from the decision before this one, or from the `NEWEST`."""
    with_actions: bool = False
    """Each line gets `action_state` and `action_outcome`."""


class Decisions(msgspec.Struct, frozen=True):
    lines: list[bytes]
    total: int
    index: int
    looked_to: int
    """A gate answers with one chunk's worth at most. The next read is for those beyond this number."""
    settled: int = 0
    """No decision will ever be added at or before this index."""


class Tally(msgspec.Struct, frozen=True):
    """Of one kind's actions, over all history. Undos and people's own are never judged."""

    ran: int
    done: int = 0
    failed: int = 0
    helped: int = 0
    did_not_help: int = 0
    unknown: int = 0


class Lookup(msgspec.Struct, frozen=True):
    index: int
    number: int
    """The position of an operator's record."""


class ActionLookup(msgspec.Struct, frozen=True):
    index: int
    id: str
    number: int
    """Of its decision. A finished action is found by this alone, so the caller must check the id."""


class About(msgspec.Struct, frozen=True):
    """The series of a signal that are about all of these targets."""

    signal: str
    subject: dict[Target, str]


class TargetLookup(msgspec.Struct, frozen=True):
    index: int
    target: str


class Prospect(msgspec.Struct, frozen=True):
    """Where a kind of action stands on a target."""

    state: str
    reason: str
    decided_from: int = 0
    """If not 0: a decision at this position or later may say more."""
    rule: str | None = None
    """The one that blocks it now. A need that goes from one blocker to another gets no new decision."""


class Explanation(msgspec.Struct, frozen=True):
    portrait: Portrait
    prospects: dict[str, Prospect]
    holds: list[Hold] = []
    """All that cover the target, as `Controls.with_prefix` gives them."""


class WorkerView(msgspec.Struct, frozen=True):
    name: str
    zone: int
    groups: int
    voting: bool
    prefix: int


class PartStatus(msgspec.Struct):
    """One of the other processes of a gate."""

    name: str
    position: int
    time: float
    """The log time at that position."""
    is_running: bool
    behind_s: float = 0
    """For how long the gate has been behind, if this part is what holds it back."""
    machine: str = ""
    """The one of the member's zone that runs it."""


class LayoutStatus(msgspec.Struct, frozen=True):
    """What a gate tells the others, so that they take turns to change their layouts."""

    zone: int
    is_current: bool
    wishes_to_change: bool
    is_changing: bool


class GateStatus(msgspec.Struct, frozen=True):
    """A gate that is down answers with its troubles alone."""

    index: int = 0
    position: int = 0
    time: float = 0
    decisions: int = 0
    """Those that marks have confirmed."""
    hash: str = ""
    """The digest of its output up to `index`."""
    history_complete: bool = False
    """It has caught up, and holds every seal and decision that any member has."""
    version: int = 0
    """Of the policy and inventory."""
    saved_position: int = 0
    """Of the newest seal."""
    newest_rules: int = 0
    """The version of the rules that it follows."""
    troubles: list[Trouble] = []
    parts: list[PartStatus] = []
    """Empty while the gate is one process."""
    open_slots: int = 0


class InForce(msgspec.Struct, frozen=True):
    kind: str
    target: str
    by: str
    action: str
    shadow: bool
    half_done: bool
    actuator: str = ""
    """The address of the one that carried it out, if that is known."""
    verb: str = ""
    is_bypassed: bool = False
    """Another action's undo has lifted its effect."""
    cluster: str = ""
    """The Kubernetes cluster in which it was carried out, if that is known."""


class Departed(msgspec.Struct, frozen=True):
    """An action whose target left the inventory. It holds a budget, or its target is back."""

    kind: str
    target: str
    action: str
    holds_budget: bool


class EffectCounts(msgspec.Struct, frozen=True):
    in_force: dict[str, int]
    """By kind."""
    shadows: int
    half_done: int
    """These two are among those in force."""
    departed: int


class InForceWanted(msgspec.Struct, frozen=True):
    machine: str
    index: int


class InForceShare(msgspec.Struct, frozen=True):
    in_force: list[InForce]
    """The machine's share of the real actions that are in force on targets at which none is under way."""
    rolling_back: list[str]
    """The targets of all the rollbacks that have been claimed."""


class OverviewWanted(msgspec.Struct, frozen=True):
    index: int
    limit: int = 0
    """For the overview's `unfinished`, `in_force`, `departed` and `incidents`."""


class TargetsLookup(msgspec.Struct, frozen=True):
    index: int
    keys: list[str]


class Overview(msgspec.Struct, frozen=True):
    workers: list[WorkerView]
    open_slots: int
    blocked: int
    silent_series: int
    unfinished: list[ActionRecord]
    """Those of unknown outcome come first, and then those that await approval. Otherwise the oldest does."""
    unfinished_by_state: dict[str, int]
    awaiting_approval: int
    in_force: list[InForce]
    """Those left half done come first and shadows last. Otherwise the newest comes first."""
    departed: list[Departed]
    effects: EffectCounts
    """It counts all that belong in those two lists, however few were asked for."""
    budgets: list[BudgetUse]
    pages: list[Page]
    """All but those for which an incident's page stands in everywhere."""
    incidents: list[IncidentView]
    """The first few, in the order of `GET /v1/incidents`."""
    incident_totals: IncidentTotals


class SiteLookup(msgspec.Struct, frozen=True):
    index: int
    site: str


class SiteInventory(msgspec.Struct, frozen=True):
    policy: Policy
    version: int
    pieces: list[bytes]
    """Packed patches with whole ids, which together list the site's subjects."""


SITE_INVENTORY: Method[SiteLookup, SiteInventory] = Method("site_inventory", SiteLookup, SiteInventory)
"""A patch that arrives while it is being listed may show in only some of the pieces."""
SiteSizes = dict[str, tuple[int, int, int]]
"""The hosts, tenants and services of each site that has any."""
SITE_SIZES: Method[int, SiteSizes] = Method("site_sizes", int, SiteSizes)
FOLLOWER: Method[SiteLookup, str | None] = Method("follower", SiteLookup, str | None)
"""The session that follows the site's source."""
SETTINGS: Method[Known, ClusterSettings | None] = Method("settings", Known, ClusterSettings | None)
DECISIONS: Method[ReadDecisions, Decisions] = Method("decisions", ReadDecisions, Decisions)
TALLIES: Method[int, dict[str, Tally]] = Method("tallies", int, dict[str, Tally])
ACTION: Method[ActionLookup, bytes | None] = Method("action", ActionLookup, bytes | None)
ANSWER: Method[Lookup, OrderAnswer | None] = Method("answer", Lookup, OrderAnswer | None)
ConfirmedAnswers = tuple[int, list[tuple[int, OrderAnswer]]]
"""The newest index that is confirmed, and answers as `recent_answers.py` has them, which hold up to it."""
PATCH_ANSWERS: Method[Lookup, tuple[ConfirmedAnswers, list[str]]] = Method(
    "patch_answers", Lookup, tuple[ConfirmedAnswers, list[str]]
)
"""It waits until that patch is confirmed, and answers for the later ones too. It also names the two members
whose marks last matched."""
NEWS: Method[NewsWanted, GatewayNews] = Method("news", NewsWanted, GatewayNews)
"""All that a gateway lacks after its cursor. It does not wait for something to happen."""
CLOSED_CATALOG: Method[int, bytes | None] = Method("closed_catalog", int, bytes | None)
"""The JSON of the last `Catalog` of the epoch that held a version. None if that epoch is still open."""
IN_FORCE: Method[InForceWanted, InForceShare] = Method("in_force", InForceWanted, InForceShare)
OVERVIEW: Method[OverviewWanted, Overview] = Method("overview", OverviewWanted, Overview)
ACTED_ON: Method[TargetsLookup, list[str]] = Method("acted_on", TargetsLookup, list[str])
"""The keys of those targets on which a real action is unfinished or in force."""
WORLD: Method[int, bytes] = Method("world", int, bytes)
SERIES: Method[About, list[int]] = Method("series", About, list[int])
EXPLAIN: Method[TargetLookup, list[Explanation]] = Method("explain", TargetLookup, list[Explanation])
"""One for each sort of target that has this id."""
HEARD: Method[int, LastHeard] = Method("heard", int, LastHeard)
UNDATED: Method[int, dict[str, float]] = Method("undated", int, dict[str, float])
"""By service: when a deploy notice with no time arrived that bars its rollback."""
RETRACTIONS: Method[int, list[Retracted]] = Method("retractions", int, list[Retracted])
REACH: Method[int, None] = Method("reach", int, None)
BUSY_UNTIL: Method[tuple[int, float], float] = Method("busy_until", tuple[int, float], float)
"""Takes an entry's index and age, and waits as `REACH` does. Answers with the share of the time since that
entry was stored in which the gate's busiest stage had work (`idleness.py`)."""
STATUS: Method[None, GateStatus] = Method("status", None, GateStatus)

# For other gates

STANCE: Method[None, LayoutStatus] = Method("stance", None, LayoutStatus)
FILE_PIECE_BYTES = 2 << 20
FILE: Method[tuple[str, int], bytes | None] = Method("file", tuple[str, int], bytes | None)
"""A piece of a stored file, from an offset. The last is short. None if the gate has no sound copy."""
"""A snapshot or a chunk of the history, by name. None if the member has no sound copy."""
