"""What the other processes may ask of a worker, and of the feeder beside it."""

import msgspec

from galewatch.replica.repair.divergence import Comparison, View
from galewatch.replica.repair.exchange import Offer
from galewatch.trouble import Trouble
from galewatch.wire.rpc import Method


class WorkerStatus(msgspec.Struct, frozen=True):
    waiting_for: str | None
    prefix: int
    groups: int
    reasoner_calls: int
    divergence: int
    """From a peer, at the last round: lasting beliefs that still differ, plus the summaries' distance."""
    divergence_max: int
    grafts: int
    deltas_rejected: int
    troubles: list[Trouble] = []
    model_calls: dict[str, int] = {}
    """By how each ended. The stand-in's are not among them."""
    model_tokens: dict[str, int] = {}


STATUS: Method[int, WorkerStatus] = Method("status", int, WorkerStatus)
"""Waits a moment for the replicas to reach the given position."""
COMPARE: Method[View, Comparison | None] = Method("compare", View, Comparison | None)
SUMMARIES: Method[bytes, Offer | None] = Method("summaries", bytes, Offer | None)
"""Of some series, as 64-bit numbers."""

# The feeder. It also answers the gate's `REACH`, for how far it has dealt.


class Subscription(msgspec.Struct, frozen=True):
    worker: str
    session: str
    others: list[str]
    """The groups that it does not run. It gets the events of any other, since a new group may fall to it."""
    index: int
    """Where to start, unless the feeder is already under way."""


class Pull(msgspec.Struct, frozen=True):
    worker: str
    session: str
    after: int
    to: int


class Dealt(msgspec.Struct, frozen=True):
    index: int
    """Where the pieces end. It is short of what was asked if the feeder is behind."""
    pieces: list[bytes]


SUBSCRIBE: Method[Subscription, int] = Method("subscribe", Subscription, int)
"""Answers the index after which the share starts."""
PULL_SHARE: Method[Pull, Dealt] = Method("pull_share", Pull, Dealt)
"""What it answers is gone from the share, so a worker that loses an answer must subscribe anew."""
