"""How a gate's parts address each other, and the carrier that joins them within one process.

    dealer ─▶ shards ─▶ deciders ◀─▶ commons ─▶ history
       └──────────────────▲─────────────▲

A *part* is a state machine that does no IO. It is given messages one at a time, and sends its own through the
function that it was built with. Only the dealer ever waits for an answer.

Every carrier keeps the order of the messages from one part to another, and promises no order between
different pairs. Nobody changes a message once it is sent, since within one process it is not copied.
"""

import random
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, Literal, NamedTuple, Protocol

from galewatch.capture import Section
from galewatch.policy.partitions import PARTITIONS

Role = Literal["dealer", "shard", "decider", "commons", "history"]


class Address(NamedTuple):
    role: Role
    number: int = 0
    """Shards and deciders are numbered from 0."""

    @property
    def shown_number(self) -> int:
        """People count shards and deciders from 1. It is 0 for a role that has only one part."""
        return self.number + 1 if self.role in ("shard", "decider") else 0

    def __str__(self) -> str:
        return f"{self.role} #{self.shown_number}" if self.shown_number else self.role


DEALER, COMMONS, HISTORY = Address("dealer"), Address("commons"), Address("history")

Send = Callable[[Address, Any], None]


class Layout(NamedTuple):
    """How many parts of each kind a gate has. No decision, mark or seal depends on it."""

    shards: int = 1
    deciders: int = 1

    @property
    def shard_addresses(self) -> list[Address]:
        return [Address("shard", number) for number in range(self.shards)]

    @property
    def decider_addresses(self) -> list[Address]:
        return [Address("decider", number) for number in range(self.deciders)]

    @property
    def separate_deciders(self) -> list[Address]:
        """Those that other parts send to. An only decider runs within the commons' part."""
        return self.decider_addresses if self.deciders > 1 else []


def owner_of(partition: int, count: int) -> int:
    """Returns which of `count` shards, or of `count` deciders, has a partition."""
    return partition * count // PARTITIONS


def partitions_of(number: int, count: int) -> range:
    """Returns the partitions of one of `count` shards or deciders. It is the inverse of `owner_of`."""
    return range(-(-number * PARTITIONS // count), -(-(number + 1) * PARTITIONS // count))


class Part(Protocol):
    """A shard, a decider or the commons.

    The dealer's commands set the order of its work. What other parts send may come early, and then changes
    nothing until a command calls for it. So a part that is not waiting stands exactly after the dealer's last
    message, and can be sealed or queried there.
    """

    def receive(self, sender: Address, message: Any) -> None:
        """Does all the work that is now possible. If it lacks an input, it keeps what it has and returns."""

    @property
    def is_waiting(self) -> bool:
        """Whether it has yet to finish something that the dealer sent."""

    @property
    def place(self) -> tuple[int, float]:
        """The position and the log time that it has reached."""

    def sections(self) -> Iterable[Section]:
        """Captures its share of a seal at once. The result may be read later, on another thread."""


class Transport(Protocol):
    """The dealer's access to the other parts."""

    def send(self, to: Address, message: Any) -> None: ...

    def receive(self, sender: Address) -> Any:
        """Waits for that part's next message."""


Copy = Callable[[Address, Address, Any], Any]
"""Takes a sender, a receiver and a message, and returns the message as it would arrive in another process."""


class LocalCarrier:
    """Carries messages between the parts of one process. It is also the dealer's `Transport`.

    Whatever the dealer sends is followed, with all its consequences, before `send` returns.
    """

    def __init__(self, copy: Copy | None = None) -> None:
        self.parts: dict[Address, Part] = {}
        self._copy = copy
        self._queue = deque[tuple[Address, Address, Any]]()
        self._unclaimed = defaultdict[tuple[Address, Address], deque[Any]](deque)
        """The messages for the dealer and the history, by sender and receiver."""

    def sender(self, address: Address) -> Send:
        """Returns the function by which that part sends."""
        return partial(self._post, address)

    def send(self, to: Address, message: Any) -> None:
        self._post(DEALER, to, message)
        self._deliver_all()

    def receive(self, sender: Address, receiver: Address = DEALER) -> Any:
        self._deliver_all()
        if not (messages := self._unclaimed[sender, receiver]):
            raise AssertionError(f"the {receiver} waits for the {sender}, but no part has work left")
        return messages.popleft()

    def _post(self, sender: Address, to: Address, message: Any) -> None:
        if self._copy:
            message = self._copy(sender, to, message)
        if to in self.parts:
            self._queue.append((sender, to, message))
        else:
            self._unclaimed[sender, to].append(message)

    def _deliver_all(self) -> None:
        while self._queue:
            sender, to, message = self._take_next()
            self.parts[to].receive(sender, message)

    def _take_next(self) -> tuple[Address, Address, Any]:
        return self._queue.popleft()


class ShufflingCarrier(LocalCarrier):
    """Delivers as late as it can, and in any order that separate processes might see."""

    def __init__(self, rng: random.Random, copy: Copy | None = None) -> None:
        super().__init__(copy)
        self._rng = rng

    def send(self, to: Address, message: Any) -> None:
        self._post(DEALER, to, message)

    def _take_next(self) -> tuple[Address, Address, Any]:
        pair = self._rng.choice(self._queue)[:2]
        place = next(place for place, queued in enumerate(self._queue) if queued[:2] == pair)
        oldest = self._queue[place]
        del self._queue[place]
        return oldest
