"""What deciders and the commons say to each other, as they follow the same commands of the dealer's.

    a round                                    a barrier (an order, an edit, a mishap)

    decider               commons              decider               commons
       ◀──── Briefing ────                        ──── AtBarrier ───▶
       ───── Asking ─────▶  until the             ◀─── PastBarrier ──
       ◀──── Answering ───  answer `is_last`      ──── Obeyed ──────▶   if the order names a target or action
       ───── Closing ────▶

If the shards' news names `repeated` services, the deciders first share those services' `Rollbacks`.
Every decider sends the same sequence of messages, and the commons answers once it has one from each.
"""

from typing import NamedTuple

import msgspec

from galewatch.evidence.deploys.releases import Rollback
from galewatch.gate.exchange import Proposal, Rulings
from galewatch.gate.messages import InstancesMoved, PatchVerdicts
from galewatch.gate.records import Hold
from galewatch.gate.result import OutageNews, Result, SentResult
from galewatch.gate.state.controls import Controls, EndedVeto, Placed
from galewatch.gate.state.incidents import FailureChanges, Failures, Member
from galewatch.gate.state.memory import OrderAnswer
from galewatch.gate.state.page_keys import Source
from galewatch.gate.state.sequence import Totals
from galewatch.policy.items import Item, overlap
from galewatch.policy.world import Need

FOR_THE_COMMONS = PatchVerdicts, InstancesMoved
"""The dealer's commands that deciders are not sent."""


class _Message(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    pass


class HoldRow(NamedTuple):
    """All the holds and vetoes of one name, and the position at which they were last set."""

    name: str
    standing: tuple[Placed, ...]
    set_at: int


class VetoEnded(_Message, frozen=True):
    """A recovery has ended a veto."""

    name: str
    ended: EndedVeto


class VetoesOverruled(_Message, frozen=True):
    """A person has taken the action on this item, so no retraction brings its ended vetoes back."""

    name: str
    item: Item
    only_of: str | None = None
    """The person, if their token has a scope. Other people's vetoes are then not theirs to overrule."""

    def covers(self, veto: Hold) -> bool:
        return overlap(veto.item, self.item) and self.only_of in (None, veto.author)


class HoldChanges(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What has become of the holds on a decider's own targets since it last said."""

    standing: list[HoldRow]
    endings: list[VetoEnded | VetoesOverruled]


class SharedMemory(msgspec.Struct, frozen=True, array_like=True):
    """The part of the commons' memory of which each decider has a copy. The controls come without holds."""

    cluster: str
    controls: Controls
    totals: Totals


class Objection(NamedTuple):
    """Why a decider's targets cannot take a new policy. The least of all deciders' is the answer."""

    rank: int
    subject: str
    cause: str


class Rollbacks(_Message, frozen=True):
    """The real rollbacks of the services in `News.repeated`, as they stand before that news is heard. Each
    decider sends those that it has, and the commons answers with them all."""

    by_service: dict[str, list[Rollback]]


# From the commons to a decider


class Opening(_Message, frozen=True):
    """What a decider that starts must know beside its own partitions of the seal."""

    shared: SharedMemory
    holds: list[HoldRow]
    page_keys: dict[Source, list[str]]
    """The keys that each of its sources of pages gives."""
    failures: Failures
    held_members: list[Member]
    """Its own members of the incidents that are on hold, and all the hosts among those."""


class Briefing(_Message, frozen=True):
    """What a decider must know before it decides a round."""

    outages: OutageNews
    holds: list[Placed]
    """Copies for the new parts of services that are held."""
    held_members: list[Member] = []
    """The new ones, as in an `Opening`."""


class Answering(_Message, frozen=True):
    rulings: Rulings
    is_last: bool
    """No decider has asked anything or has anything to do, so the rulings need not be read."""
    endings: list[tuple[str, str]] = []
    """All deciders' `Proposal.endings`."""


class PastBarrier(_Message, frozen=True):
    is_accepted: bool
    """The command's order, if it has one, is no repeat, and the commons has not refused it."""
    shared: SharedMemory
    holds: list[Placed]
    """These are as in a `Briefing`."""
    hold_order: Hold | None = None
    """The order as the commons has completed it, if it places or releases a hold."""
    held_members: list[Member] = []
    """As in an `Opening`, for the incident that the order puts on hold."""
    chosen: list[str] = []
    """Its own targets that a retry or an order for an incident covers."""


FromCommons = Opening | Rollbacks | Briefing | Answering | PastBarrier


# From a decider to the commons


class Opened(_Message, frozen=True):
    """All that a view must know of a decider that has just started."""

    result: Result
    targets: bytes


class Asking(_Message, frozen=True):
    proposal: Proposal
    decided: int
    """How many decisions it has made in this round so far. New grants are numbered after those."""


class AtBarrier(_Message, frozen=True):
    holds: HoldChanges
    objection: Objection | None = None
    in_play: list[Need] = []
    """The needs whose statuses the shards must tell again, if the command calls for that."""
    candidates: list[tuple[int, str]] = []
    """The targets that an order for an incident may cover, each after the number of its action."""
    refusal: OrderAnswer | None = None
    """Why one of its targets cannot have the retry that is ordered."""


class Failing(_Message, frozen=True):
    """Comes before the `Briefing` while an incident is on hold, so that the hold covers each new member
    before anything is decided about it. At other times the round's result has these changes."""

    changes: FailureChanges


class Obeyed(_Message, frozen=True):
    answer: OrderAnswer | None
    """None if the order is about nothing that this decider knows."""


class Closing(_Message, frozen=True):
    result: Result
    holds: HoldChanges


class _SentClosing(Closing, frozen=True, tag="Closing"):
    result: SentResult


ToCommons = Opened | Rollbacks | Failing | Asking | AtBarrier | Obeyed | _SentClosing
"""These are the types by which the commons decodes."""
