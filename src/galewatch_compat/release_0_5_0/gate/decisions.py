"""A decision, as clients see it."""

from typing import Literal

import msgspec

from galewatch_compat.release_0_5_0.policy.schema import Params

Outcome = Literal["act", "no_action", "merged", "blocked", "escalated"]


class Ordered(msgspec.Struct, frozen=True):
    id: str
    kind: str
    target: str
    params: Params


class Voter(msgspec.Struct, frozen=True):
    replica: str
    position: int
    """Of the report that holds its latest proposal, trace included."""
    call: str
    prefix: int
    reasoned_at: int
    summary: str


class Decision(msgspec.Struct, frozen=True, kw_only=True):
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
