"""A decision, as clients see it."""

from typing import Literal, NamedTuple

import msgspec

from galewatch.evidence.causes import Culprit
from galewatch.policy.schema import Params
from galewatch.policy.world import Need

Outcome = Literal["act", "no_action", "merged", "blocked", "escalated"]


class Ordered(msgspec.Struct, frozen=True):
    id: str
    kind: str
    target: str
    params: Params


class Voter(msgspec.Struct, frozen=True, omit_defaults=True):
    replica: str
    position: int
    """Of the report that holds its latest proposal, trace included."""
    call: str
    prefix: int
    reasoned_at: int
    summary: str
    cause: Culprit | None = None
    """What it blamed instead of the deploy."""


class Decision(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """As `GET /v1/decisions` shows it."""

    number: int
    position: int
    time: float
    slot: str
    opened: float
    outcome: Outcome
    action: Ordered | None
    kind: str
    subject: str
    by: str
    rule: str | None
    reason: str
    reasoned_at: int
    prefix: int
    premises: list[dict[str, str | int]]
    rules_passed: list[str]
    supporters: list[Voter]
    others: list[Voter]
    """Replicas that had voted and were not counted in favour: dissenters, and those that lagged."""
    cause: Culprit | None = None
    """Under the rule `cause`: what the errors were put down to."""


UNNUMBERED = 0


class Decided(NamedTuple):
    """One new decision."""

    number: int
    """A grant brings its number. Any other decision is `UNNUMBERED` until the coordinator has it.
    Each exchange leaves a gap before its grants, for the decisions that were made since the last."""
    exchange: int
    """How many exchanges with the commons this round had begun by then."""
    need: Need
    line: bytes
    """The decision's JSON, which begins with that number."""
