"""How the history drives the dealer and its parts, wherever those run."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import Generic, NamedTuple, NoReturn, Protocol, TypeVar

import msgspec

from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate.api import PartStatus
from galewatch.gate.history.snapshot import Written
from galewatch.gate.output import Output
from galewatch.gate.transport import Address, Layout
from galewatch.gate.view.view import GateView
from galewatch.log import passes
from galewatch.log.entries import Entry
from galewatch.log.ledger.rounds import Span
from galewatch.policy.world import World
from galewatch.wire.methods import Method, Rep, Req

Frames = TypeVar("Frames")


class Epoch(msgspec.Struct, frozen=True):
    """What the log's marks have settled about how to fold it. If that changes, the gate starts over."""

    number: int
    decides_after: int
    stepwise: list[Span]
    """These two are as in `Dealer`."""


class Run(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """The entries of one pass."""

    entries: list[Entry]
    is_set_aside: bool = False
    is_alone: bool = False
    """It is one entry that is set aside, or that the gate may have died on."""

    def begin_reading(self, read: Callable[[list[Entry]], Frames]) -> asyncio.Future[Frames | None]:
        """Reads its frames ahead of its turn, on a thread if they are large. The result is None if the
        pass is alone or a frame is unreadable. The gate then reads it, and fails if it must, in its turn."""

        def read_if_possible() -> Frames | None:
            with contextlib.suppress(Exception):
                return None if self.is_alone else read(self.entries)
            return None

        return passes.begin(read_if_possible, sum(entry.count for entry in self.entries))


class Progress(NamedTuple):
    """The next stretch of the passes that were dealt. It never reaches beyond one pass."""

    last_index: int
    fold: Callable[[], Output]
    """Brings the view up to that entry. If it raises, the gate's state is undefined."""


class SealWanted(msgspec.Struct, frozen=True):
    log_index: int
    fleet_series: int


class SealShare(msgspec.Struct, frozen=True):
    """What one part has written towards a seal."""

    written: Written
    sent: list[tuple[Address, int]] = []
    """How many messages it had sent to each other part. A successor counts on from there."""


READY: Method[None, None] = Method("ready", None, None)
WRITE_SHARE: Method[SealWanted, SealShare] = Method("write_share", SealWanted, SealShare)


class PartFailure(Exception):
    """A part has failed, and cannot be replaced by itself. The whole pipeline must be stopped."""

    def __init__(
        self, cause: str, *, may_be_an_entry: bool = False, has_raised: bool = False, has_hung: bool = False
    ) -> None:
        """`may_be_an_entry` says that one of the entries under way may be to blame."""
        super().__init__(cause)
        self.may_be_an_entry, self.has_raised, self.has_hung = may_be_an_entry, has_raised, has_hung


class Refused(msgspec.Struct, frozen=True):
    """A part's reply to a request that it could not answer."""

    cause: str
    is_invalid: bool = False
    """The request itself is at fault."""


STARTING_OVER = Refused("the gate is starting over")


class Replies(Generic[Rep]):
    """One reply from each part that was asked. Nobody has to wait for them."""

    def __init__(self, count: int) -> None:
        self.futures = [asyncio.Future[Rep | Refused]() for _ in range(count)]

    @property
    def have_come(self) -> bool:
        return all(reply.done() for reply in self.futures)

    async def wait(self, timeout_s: float) -> None:
        await asyncio.wait(self.futures, timeout=timeout_s)

    async def all(self) -> list[Rep]:
        answers = []
        for future in self.futures:
            if isinstance(reply := await future, Refused):
                raise (InvalidInput if reply.is_invalid else Unavailable)(reply.cause)
            answers.append(reply)
        return answers


def settle(future: asyncio.Future[Rep], reply: Rep) -> None:
    """The caller may have given up."""
    if not future.done():
        future.set_result(reply)


Foretell = Callable[[Entry, World], Awaitable[None]]
"""Is awaited before an entry that will keep the history's process busy for long."""


class Limits(NamedTuple):
    positions: int
    records: int
    """These two bound one pass."""
    passes: int
    """So many may be under way at once. That also bounds every queue between parts."""


class Pipeline(Protocol):
    layout: Layout
    limits: Limits
    view: GateView

    @property
    def is_mending(self) -> bool:
        """Whether it stands still while a new shard catches up."""

    def deal(self, run: Run) -> None:
        """Queues a pass behind the earlier passes and requests."""

    def ask(self, parts: Sequence[Address], method: Method[Req, Rep], request: Req) -> Replies[Rep]:
        """Queues a request likewise, so all these parts answer from one position."""

    def progress(self, foretell: Foretell) -> AsyncIterator[Progress]:
        """The caller must fold each before it takes the next."""

    def note_seal(self, log_index: int, manifest: str, shares: list[SealShare]) -> None:
        """This member has written a whole seal. `shares` has the answer of each part, the dealer first."""

    def busy_share(self, span_s: float) -> float:
        """Returns that of its busiest stage, as `IdleHistory.busy_share` does."""

    def statuses(self) -> list[PartStatus]:
        """Describes its processes, in the order in which a pass reaches them."""

    async def supervise(self) -> NoReturn:
        """Keeps the parts running for as long as it can, and then raises `PartFailure`."""

    async def stop(self) -> None:
        """Refuses all the requests that wait, and ends any processes."""
