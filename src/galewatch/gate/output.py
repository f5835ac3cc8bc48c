"""What comes of a pass: the arbiter's `PassOutcome`, and the `Output` that the history makes of it."""

from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from galewatch.evidence.fleet import FleetView
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.premises import Standing
from galewatch.gate.decisions import Decision
from galewatch.gate.messages import EndOfPass, PlacementChanged, WorkerLiveness
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.memory import OrderAnswer, Retracted
from galewatch.gate.view_changes import CaseQuestion, ViewChanges
from galewatch.policy.schema import Policy
from galewatch.policy.topology import ClosedEpoch, Touched
from galewatch.policy.world import Edit, Need


class StateStep(NamedTuple):
    """An entry that changed the lasting state."""

    index: int  # type: ignore[assignment]
    digest: str
    rows: bytes
    """Encoded `lasting.Rows`."""
    is_awaited: bool
    """It decided something or changed an action, so it is marked at once and held back until then."""


class BudgetUse(msgspec.Struct, frozen=True, order=True):
    rule: str
    scope: str
    used: int
    limit: int


class ArbiterCounts(NamedTuple):
    open_slots: int
    blocked: int
    silent_series: int


class PassOutcome(msgspec.Struct, omit_defaults=True, gc=False):
    """All that the history hears of one pass. Decisions, actions, pages and controls are in its steps."""

    end_of_pass: EndOfPass
    digest: str
    counts: ArbiterCounts
    steps: list[StateStep] = []
    view_changes: list[ViewChanges] = []
    answers: dict[int, OrderAnswer] = {}
    """By position."""
    budgets: dict[str, list[BudgetUse]] = {}
    """All that are in use in a rack, or under the empty name in the fleet."""
    seats: list[PlacementChanged | WorkerLiveness] = []
    policy: Policy | None = None
    paged: bool = False
    ordered: bool = False
    """As in `Output`."""
    whole: bytes = b""
    """In an arbiter's first outcome: the memory and each decider's targets, to which later steps apply."""


class CatalogRevision(NamedTuple):
    """A new policy, a patch or a run of moves, as those who name and number series must hear of it."""

    first_index: int
    log_index: int
    """These are of its first entry and of its last."""
    time: float
    catalog_version: int
    edit: Touched | Policy


class Heading(msgspec.Struct, frozen=True, gc=False):
    """All that the history reads of a new decision."""

    number: int
    time: float


@dataclass
class Output:
    """What applying some entries changed."""

    decided: list[tuple[Heading, bytes, int]] = field(default_factory=list)
    """Each decision's heading and JSON, and the index of the entry at which it was made."""
    acts: dict[str, ActionRecord] = field(default_factory=dict)
    judged: list[tuple[int, str]] = field(default_factory=list)
    """As in `lasting.Rows`."""
    orders: list[bytes] = field(default_factory=list)
    """The JSON of each `GivenOrder`."""
    standings: dict[str, Standing] = field(default_factory=dict)
    shadow_standings: dict[str, dict[str, Standing]] = field(default_factory=dict)
    questions: dict[Need, CaseQuestion] = field(default_factory=dict)
    """These three are as in `ViewChanges`."""
    steps: list[StateStep] = field(default_factory=list)
    edits: list[Edit] = field(default_factory=list)
    packed_edits: list[tuple[int, bytes]] = field(default_factory=list)
    survey: FleetView | None = None
    """These two are as in `EndOfPass`."""
    retractions: list[Retracted] = field(default_factory=list)
    closed_catalogs: list[ClosedEpoch] = field(default_factory=list)
    paged: bool = False
    ordered: bool = False
    """Whether the controls, the machines or the policy may have changed. A patch does not set it."""
    samples: list[Samples] = field(default_factory=list)
    revisions: list[CatalogRevision] = field(default_factory=list)
    """These two never leave the dealer's process."""

    @property
    def decisions(self) -> list[tuple[Decision, bytes, int]]:
        """As `decided`, but read in full."""
        return [(msgspec.json.decode(line, type=Decision), line, index) for _, line, index in self.decided]
