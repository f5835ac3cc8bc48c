"""What the history's process and its children tell each other."""

from typing import Literal

import msgspec

from galewatch.gate.history.snapshot import Written
from galewatch.log.entries import Entry
from galewatch.log.ledger.rounds import Span
from galewatch.wire.methods import Method

Role = Literal["dealer", "shard", "arbiter"]

PLUMBING = "GALEWATCH_PLUMBING"
"""The variable that holds a child's `ChildChannels`, as JSON."""


class ChildChannels(msgspec.Struct, frozen=True):
    """A child's line on the board, and the descriptors that it inherits."""

    line: int
    board: int
    parent: int
    """It brings the `ChildStart`, and to the dealer all else. Replies go back on it."""
    dealer: int | None = None
    shards: list[int] = []
    arbiter: int | None = None
    outcomes: int | None = None

    @property
    def descriptors(self) -> list[int]:
        some = self.board, self.parent, self.dealer, *self.shards, self.arbiter, self.outcomes
        return [one for one in some if one is not None]


class ChildStart(msgspec.Struct, frozen=True):
    manifest: str | None
    """None before the log's first entry."""
    unkept: dict[str, bytes]
    """The seal's files for which the disk had no room."""
    epoch: int
    decides_after: int
    stepwise: list[Span]
    """These two are as in `Dealer`."""


class Run(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """One pass."""

    entries: list[Entry]
    is_set_aside: bool


class ChildRequest(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """A request. It goes by way of the dealer, so that all who get it stand after the same pass."""

    number: int
    lines: list[int]
    method: str
    request: bytes


class ChildReply(msgspec.Struct, frozen=True, array_like=True, tag=True):
    number: int
    answer: bytes
    error: str | None = None
    is_invalid: bool = False
    """The error is the request's own fault."""


class ChildError(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """A child's last words."""

    cause: str


class SealWanted(msgspec.Struct, frozen=True):
    log_index: int
    fleet_series: int


READY: Method[None, None] = Method("ready", None, None)
WRITE_PARTS: Method[SealWanted, Written] = Method("write_parts", SealWanted, Written)
