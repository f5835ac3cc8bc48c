"""What the other processes may ask of a worker, and of the feeder beside it."""

import msgspec

from galewatch.idleness import Reading
from galewatch.replica.reasoner import Conclusion, Question
from galewatch.replica.repair.divergence import BeliefView, Comparison
from galewatch.replica.repair.exchange import Offer, SummariesWanted
from galewatch.trouble import Trouble
from galewatch.wire.rpc import Method, Topic


class WorkerLine(msgspec.Struct, frozen=True):
    name: str
    groups: int
    prefix: int
    waiting_for: str | None


class WorkerStatus(msgspec.Struct, frozen=True):
    """A machine's first worker answers for all of them."""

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
    workers: list[WorkerLine] = []


STATUS: Method[int, WorkerStatus] = Method("status", int, WorkerStatus)
"""Waits a moment for the replicas to reach the given position."""
GROUPS: Method[None, bytes] = Method("groups", None, bytes)
"""Answers with the numbers of the worker's groups, in 32 bits each."""
COMPARE: Method[BeliefView, Comparison | None] = Method("compare", BeliefView, Comparison | None)
SUMMARIES: Method[SummariesWanted, Offer | None] = Method("summaries", SummariesWanted, Offer | None)
GATHER: Method[SummariesWanted, list[Offer]] = Method("gather", SummariesWanted, list[Offer])
"""Asks a member's first replicas process for the summaries of all its zone's workers."""
READ_SLOTS: Method[str, bytes] = Method("read_slots", str, bytes)
"""Answers with the fleet's slots of the subjects of a signal that the worker reads, as 32-bit numbers."""

# For the other workers of its machine.

REASON: Method[tuple[str, Question], Conclusion] = Method("reason", tuple[str, Question], Conclusion)
CANCEL: Topic[str] = Topic("cancel", str)
"""Both take an id that the caller chose."""

# The feeder. It also answers the gate's `REACH`, for how far it has dealt.


class Subscription(msgspec.Struct, frozen=True):
    worker: str
    index: int
    """The share starts at this entry or later."""
    with_opening: bool = True
    """Without, it is for a worker that has its slice from another feeder."""


class Pull(msgspec.Struct, frozen=True, array_like=True):
    token: str
    after: int
    idle: Reading | None = None
    """The worker's own."""


SUBSCRIBE: Method[Subscription, str | None] = Method("subscribe", Subscription, str | None)
"""Answers with the share's token, which is also its opening's ticket. It is empty while the feeder
is loading the inventory, or busy with other openings, and None if the feeder is behind or keeps failing."""
RESUME: Method[Pull, bool] = Method("resume", Pull, bool)
"""Drops what the worker has had from another feeder. Answers whether the share goes on exactly there."""
PULL_SHARE: Method[Pull, list[bytes]] = Method("pull_share", Pull, list[bytes])
"""The portions that it answers are gone from the share, so a worker that loses them must subscribe anew."""
ABSORBED: Method[tuple[int, float], float] = Method("absorbed", tuple[int, float], float)
"""As the gate's `BUSY_UNTIL`, for a feeder and most of the workers that it feeds."""
