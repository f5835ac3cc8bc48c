"""The messages that deciders and the commons exchange in each round.

A decider judges the rules about one target, and the commons judges those that span targets. The decider hands
its `Ask`s to a `Proposer`, which packs them into a `Proposal` as rows of integers. The commons answers with
`Rulings`, which the proposer unpacks into `Ruling`s. So the commons runs no Python for a single ask.
"""

import math
from enum import IntEnum

import msgspec

from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import PageRequest
from galewatch.policy.items import WHOLE, Item
from galewatch.policy.schema import Params
from galewatch.policy.world import Need

PAGE_AFTER_S = 60.0
LAST = math.inf
"""The ticket of a need that has yet to wait."""


class Want(IntEnum):
    CHECK = 0
    """The decider asks whether the action could be taken, since its votes are not yet enough."""
    TAKE = 1
    """The decider will commit the action if the commons grants it."""
    CLAIM = 2
    """An executor is about to start the action, which already has its places."""
    NOTE = 3
    """A rule about the target itself blocks the need. It gets no ruling, but it keeps a brake on."""


class Delay(IntEnum):
    """How late the votes are for a need that has waited, and that now holds room in its budgets."""

    NONE = 0
    SLOW = 1
    """The needs behind it should gather their votes meanwhile."""
    WASTED = 2
    """It is about to be escalated, so the needs behind it go ahead."""


class Verdict(IntEnum):
    CLEAR = 0
    GRANTED = 1
    DEFERRED = 2
    """The claim must be asked again, because an action that has just been cancelled may make room for it."""
    BLOCKED = 3
    WOKEN = 4
    """The rule for which the need waits no longer blocks it. This repeats until the need asks again."""
    CALLED = 5
    """The need may open its slot before its turn, because an older one is `Delay.SLOW`."""
    AHEAD = 6
    """The need may open its slot before its turn, because an older one is `Delay.WASTED`."""
    OVERDUE = 7
    """As `AHEAD`, for a need that was called. It applies only if its slot has been open for long enough."""


class Ask(msgspec.Struct, frozen=True, gc=False):
    """Asks whether a need's action may be taken now, beside the actions on all other targets."""

    need: Need
    is_shadow: bool = False
    by_person: bool = False
    ticket: float | None = None
    """The need may have only the room that earlier tickets leave. None if it waits for nobody's turn."""
    params: Params | None = None
    """None once the action has committed, and so has its places."""
    item: Item = WHOLE
    want: Want = Want.CHECK
    delay: Delay = Delay.NONE
    """The commons heeds this only if its verdict is `CLEAR`."""
    earlier_rule: str = ""
    """The rule that last blocked the need. A `keep` that still does is named before a budget or a brake."""


class Block(msgspec.Struct, frozen=True, gc=False):
    """Says why an action must wait. A change to its own target wakes it, and so may a queue or a timer."""

    rule: str
    reason: str
    queue: str = ""
    wait_s: float = math.inf
    page_key: PageKey | None = None
    """Needs that are blocked for one cause share this key."""
    page_after_s: float = math.inf
    is_brief: bool = False
    """The block will soon pass, so the replicas should have their votes ready."""
    is_fleet_wide: bool = False
    """The rule blocks every need of this kind, so one page covers them all."""
    moved_at: float = -math.inf
    """When its queue last moved on. `page_after_s` counts from then, if the need was blocked earlier."""

    def page(self, need: Need) -> PageRequest:
        if self.page_key is None:
            raise AssertionError(f"a block by {self.rule} pages nobody")
        summary = f"{need.kind} of {need.target} is blocked: {self.reason}"
        details = {"rule": self.rule, "target": need.target}
        return PageRequest(self.page_key, summary, details, self.is_fleet_wide, not self.is_fleet_wide)


class Ruling(msgspec.Struct, frozen=True, gc=False):
    need: Need
    verdict: Verdict
    block: Block | None = None
    number: int = 0
    """The number of the action's decision, if it is granted."""


class Share(msgspec.Struct, frozen=True, gc=False):
    """What the actions on one target count for. It follows from the target's stored state alone."""

    slot: int = -1
    """The target's slot in the inventory, or -1 if it has left or counts for nothing there."""
    row: bytes = b""
    """Its places in budgets, its unfinished kind and whether it is out of service, packed for the commons."""
    pinned: tuple[tuple[str, str, bool], ...] = ()
    """Its places in pools that it has left. Each has a budget, a pool, and whether it is in the count
    that includes shadows. A real place is listed once for each count."""
    awaited: tuple[str, str] | None = None
    """The id and the kind of its unfinished action, if a `wait_for` rule counts that."""


class Proposal(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """All that one decider tells the commons in an exchange. `native/commons.py` describes the rows."""

    position: int
    shares: bytes = b""
    """The shares that have changed."""
    waiters: bytes = b""
    """The needs that have joined, left or changed a queue."""
    asks: bytes = b""
    pinned: list[tuple[str, str, bool, int]] = []
    """Each place of `Share.pinned` that has come or gone, with 1 or -1."""
    endings: list[tuple[str, str]] = []
    """A `wait_for` rule and a site, for each action that the rule counts and that has ended there."""


class Waited(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Says why a `wait_for` rule blocks a need."""

    reason: str
    last_ending: float
    """The log time at which the last of the rule's actions at that site ended."""


class Rulings(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The commons' answer to one decider's proposal."""

    position: int
    rows: bytes = b""
    words: list[str | Waited] = []
    """The names and reasons that the rows refer to, which only the commons knows."""
    grants: int = 0
    """How many of the rows are grants, each of which has used a decision's number."""
