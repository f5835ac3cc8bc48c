"""The schedule that deciders and the commons share. Both follow the same commands, and meet at the same ones.

Work that may have to wait for a message is a generator, which yields until that message has come. So the
protocol reads from top to bottom, and still no part ever blocks.
"""

from abc import ABC, abstractmethod
from collections import defaultdict, deque
from collections.abc import Generator, Iterable, Iterator
from typing import Any, TypeVar

from galewatch.gate import messages as commands
from galewatch.gate import records
from galewatch.gate.lockstep import FOR_THE_COMMONS
from galewatch.gate.messages import ArbiterCommand
from galewatch.gate.news import News, merged
from galewatch.gate.transport import DEALER, Address, Layout, Send

T = TypeVar("T")
Task = Generator[None, None, T]

TARGETED_ORDERS = records.Request, records.Approve, records.Resolve
"""The decider that has the target judges these. The commons judges all other orders."""
CHOOSING_ORDERS = records.Retry, records.IncidentOrder
"""The deciders say which targets these could cover, and the commons chooses among those."""
_DECIDERS_ORDERS = (
    *TARGETED_ORDERS,
    *CHOOSING_ORDERS,
    *(records.Stop, records.Hold, records.SetMode, records.Setting),
)
_BARRIERS = (
    *(commands.JudgeOrder, commands.Adopt, commands.StartGeneration, commands.Hindsight),
    *(commands.Inquire, commands.StayHaltedOrResume),
)

Barrier = ArbiterCommand | records.AnyOrder
"""A rare command or an order, at which the commons waits for every decider, and they then for it."""


class LockstepPart(ABC):
    def __init__(self, layout: Layout, send: Send) -> None:
        self._layout, self._send, self._shards = layout, send, layout.shard_addresses
        self._inbox = defaultdict[Address, deque[Any]](deque)
        self._task: Iterator[None] | None = None
        """Its work on the dealer's present message."""
        self._owes_exchange = True
        """Deciders may have asks out, or shares that the commons has not heard of."""
        self._awaits_shards = False

    @property
    def is_waiting(self) -> bool:
        return self._task is not None

    @property
    def is_late_in_an_exchange(self) -> bool:
        """Whether it waits for a decider or the commons, while a later pass waits for it."""
        return self.is_waiting and not self._awaits_shards and bool(self._inbox[DEALER])

    def receive(self, sender: Address, message: Any) -> None:
        self._inbox[sender].append(message)
        while self._task or self._inbox[DEALER]:
            self._task = self._task or self._follow_message(self._inbox[DEALER].popleft())
            for _ in self._task:
                return
            self._task = None

    def _gather(self, senders: Iterable[Address]) -> Task[list[Any]]:
        """Waits for the next message of each of these parts."""
        queues = [self._inbox[sender] for sender in senders]
        while not all(queues):
            yield
        return [queue.popleft() for queue in queues]

    def _take_news(self) -> Task[News]:
        self._awaits_shards = True
        news = merged([news for news in (yield from self._gather(self._shards)) if news])
        self._awaits_shards = False
        if news.repeated:
            yield from self._share_rollbacks(news.repeated)
        return news

    def _follow_message(self, message: commands.ToArbiter) -> Task[None]:
        if isinstance(message, commands.OpenArbiter):
            yield from self._open(message)
            return
        for command in message.commands:
            if type(command) is commands.Settle:
                yield from self._settle(command.decides)
                self._owes_exchange = False
                continue
            if self._owes_exchange and not isinstance(command, FOR_THE_COMMONS):
                yield from self._exchange(decides=False)
                self._owes_exchange = False
            if not self._follow(command):
                yield from self._follow_together(command)
        if message.wants_arbiter_reply:
            self._reply(message.commands[-1])

    def _follow_together(self, command: ArbiterCommand) -> Task[None]:
        """Follows a command for which the part needs the shards, or its peers."""
        match command:
            case commands.Hear(waiting):
                self._hear_news((yield from self._take_news()), command)
                self._owes_exchange = True
                for record in waiting:
                    if isinstance(record, _DECIDERS_ORDERS):
                        yield from self._exchange(decides=False)
                        yield from self._pass_barrier(record)
                    else:
                        self._hear_record(record)
            case commands.Close():
                yield from self._close(command)
            case commands.EndOfPass():
                yield from self._end_pass(command)
            case commands.HearAfresh():
                self._hear_news((yield from self._take_news()), command)
                self._owes_exchange = True
            case commands.Skip():
                self._hear_news((yield from self._take_news()), command)
                yield from self._pass_barrier(command)
            case _ if isinstance(command, _BARRIERS):
                yield from self._pass_barrier(command)
            case _:
                raise AssertionError(f"nobody can follow {command!r}")

    def _pass_barrier(self, barrier: Barrier) -> Task[None]:
        yield from self._meet(barrier)
        self._owes_exchange = True

    @abstractmethod
    def _open(self, opening: commands.OpenArbiter) -> Task[None]: ...

    @abstractmethod
    def _follow(self, command: ArbiterCommand) -> bool:
        """Follows a command if that takes no other part, and returns whether it did."""

    @abstractmethod
    def _share_rollbacks(self, services: list[str]) -> Task[None]:
        """Lets every decider know these services' rollbacks, for the news that it is about to hear."""

    @abstractmethod
    def _hear_news(self, news: News, command: ArbiterCommand) -> None:
        """Takes the shards' news for a `Hear`, `HearAfresh` or `Skip`."""

    @abstractmethod
    def _hear_record(self, record: records.Record) -> None:
        """Takes a record that is no barrier."""

    @abstractmethod
    def _settle(self, decides: bool) -> Task[None]:
        """Ends with an `_exchange`, in which all that is due is decided or left to the next round."""

    @abstractmethod
    def _exchange(self, decides: bool) -> Task[None]:
        """Exchanges asks and rulings until none is left. Unless it `decides`, no need is looked at."""

    @abstractmethod
    def _meet(self, barrier: Barrier) -> Task[None]: ...

    @abstractmethod
    def _close(self, close: commands.Close) -> Task[None]: ...

    @abstractmethod
    def _end_pass(self, end_of_pass: commands.EndOfPass) -> Task[None]: ...

    @abstractmethod
    def _reply(self, command: ArbiterCommand) -> None:
        """Answers the dealer, which waits for this command."""
