"""What a target asks of the commons before it acts, and the answer if it must wait."""

import math

import msgspec

from galewatch.gate.state.pages import PageRequest
from galewatch.policy.items import WHOLE, Item
from galewatch.policy.schema import Params
from galewatch.policy.world import Need

PAGE_AFTER_S = 60.0
LAST = math.inf
"""In place of a ticket, for a need that has yet to wait."""


class Ask(msgspec.Struct, frozen=True, gc=False):
    """Whether a need's action may be taken now, beside those on all other targets."""

    need: Need
    is_shadow: bool = False
    by_person: bool = False
    ticket: float | None = None
    """It may have only the room that needs with earlier tickets leave. None if it waits for nobody's turn."""
    params: Params | None = None
    """None once it has committed, and so has its places."""
    item: Item = WHOLE


class Block(msgspec.Struct, frozen=True, gc=False):
    """Why an action must wait. Any change to its own target wakes it, and so may a queue or a timer."""

    rule: str
    reason: str
    queue: str = ""
    wait_s: float = math.inf
    page_key: str = ""
    """Needs that are blocked for one cause share it."""
    page_after_s: float = math.inf
    is_brief: bool = False
    """It will soon pass, so the replicas should have their votes ready."""
    is_fleet_wide: bool = False
    """It blocks every need of its kind, so one page covers them all."""

    def page(self, need: Need) -> PageRequest:
        summary = f"{need.kind} of {need.target} is blocked: {self.reason}"
        details = {"rule": self.rule, "target": need.target}
        return PageRequest(self.page_key, summary, details, self.is_fleet_wide, not self.is_fleet_wide)
