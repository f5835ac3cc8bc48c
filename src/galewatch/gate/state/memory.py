"""What the whole gate remembers, beside its partition's and its arbiter's own state."""

from typing import TypeVar

import msgspec

from galewatch.errors import InvalidInput, Refusal
from galewatch.evidence.fleet import PendingSurvey
from galewatch.evidence.retraction import Retraction
from galewatch.gate.records import Hold, Stop
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.holdups import Holdups
from galewatch.gate.state.incidents import IncidentState
from galewatch.gate.state.pages import PageState
from galewatch.gate.state.roster import Roster
from galewatch.gate.state.sequence import Totals
from galewatch.log.ledger.dormant import Dormant
from galewatch.policy.schema import Target

K = TypeVar("K")
V = TypeVar("V")


class OrderAnswer(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """What became of an operator's record."""

    decision: int | None = None
    error: str | None = None
    message: str = ""
    position: int = 0
    of: Target | None = None
    """What a hold's target was taken to be."""
    unchanged: bool = False
    """The policy or inventory was in force already."""
    version: int = 0
    """At which it was."""
    prefix: int | None = None
    """As in `Refusal`."""
    expires: float | None = None
    """When a hold does."""
    cut_short: Hold | None = None
    """Its author's longer hold, which it has replaced."""
    lifted: tuple[Stop, ...] = ()
    stops: tuple[Stop, ...] = ()
    """The stops that a resume lifted, and those that it left."""
    covered: int = 0
    left: int = 0
    targets: tuple[str, ...] = ()
    """How many targets an order for an incident covered, how many its limit left out, and the first few."""

    def raise_if_refused(self) -> None:
        if self.error == "invalid":
            raise InvalidInput(self.message)
        if self.error:
            raise Refusal(self.error, self.message, self.prefix)


class Receipt(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """See `answers.py`."""

    content: int
    answer: OrderAnswer


class Retracted(msgspec.Struct, frozen=True):
    position: int
    retraction: Retraction


class Memory(msgspec.Struct):
    cluster: str = ""
    digest: str = ""
    """A rolling hash of every change to the lasting state. Gates compare it in their marks."""
    policy_text: str = ""
    clock: Clock = msgspec.field(default_factory=Clock)
    roster: Roster = msgspec.field(default_factory=Roster)
    controls: Controls = msgspec.field(default_factory=Controls)
    totals: Totals = msgspec.field(default_factory=Totals)
    pages: PageState = msgspec.field(default_factory=PageState)
    incidents: IncidentState = msgspec.field(default_factory=IncidentState)
    receipts: dict[str, Receipt] = {}
    patch_receipts: dict[str, Receipt] = {}
    last_numbers: dict[str, int] = {}
    """Of each producer of patches. In these three tables the oldest comes first, and is forgotten first."""
    dormant_producers: Dormant = {}
    """The numbers that `last_numbers` has had no room for."""
    retractions: dict[int, Retraction] = {}
    """The latest, by position."""
    chores_steady: float = 0
    chores_time: float = 0.0
    survey: PendingSurvey | None = None
    stop_seen_at: int = 0
    """Where a mark has covered `controls.unseen_stop` since the last step. Only steps change controls."""
    follows_unlabelled: bool = False
    """The last upgrade was from 0.6.0 or earlier, whose frames tell no series apart by labels or scopes."""
    is_backed_up: bool = False
    """At the last survey, failing rollbacks waited for more turns than their ration had."""
    holdups: Holdups = msgspec.field(default_factory=Holdups)


class DealerState(msgspec.Struct):
    """The fields of a checkpoint's `Memory` that the dealer owns. The rest are the arbiter's."""

    clock: Clock = msgspec.field(default_factory=Clock)
    roster: Roster = msgspec.field(default_factory=Roster)
    patch_receipts: dict[str, Receipt] = {}
    last_numbers: dict[str, int] = {}
    dormant_producers: Dormant = {}
    chores_steady: float = 0
    chores_time: float = 0.0
    survey: PendingSurvey | None = None
    stop_seen_at: int = 0
    follows_unlabelled: bool = False
    is_backed_up: bool = False
    holdups: Holdups = msgspec.field(default_factory=Holdups)

    @classmethod
    def taken_from(cls, memory: Memory) -> "DealerState":
        """Leaves blanks in their place."""
        state = cls()
        for name, blank in msgspec.structs.asdict(state).items():
            setattr(state, name, getattr(memory, name))
            setattr(memory, name, blank)
        return state

    def joined_with(self, memory: Memory) -> Memory:
        return msgspec.structs.replace(memory, **msgspec.structs.asdict(self))


def remember(table: dict[K, V], key: K, value: V, limit: int) -> None:
    """Forgets the oldest to make room."""
    table[key] = value
    if len(table) > limit:
        del table[next(iter(table))]
