"""What a worker with a slice gets from its feeder: an opening, and then a portion of each pass."""

from collections import deque
from collections.abc import Iterable, Iterator
from itertools import chain, takewhile
from typing import NamedTuple

import msgspec

from galewatch.evidence.frames.samples import Samples
from galewatch.gate.api import FeedUpdate
from galewatch.policy.slices.slice import Slice
from galewatch.replica.beliefs.steps import BeliefStep, Change
from galewatch.replica.causes.graph import Graph, StoredGraph
from galewatch.wire import parcels


class Portion(msgspec.Struct, frozen=True, array_like=True):
    update: FeedUpdate
    """It has no edits."""
    steps: list[BeliefStep]
    session: str | None
    """The worker's, as the roster has it."""
    is_midway: bool
    """The pass ended short of the gate's update, so standings and seats may lag until a later one."""


class Delivery(NamedTuple):
    """All that a worker takes in one pass, whether from a feeder or from its own gate and log."""

    update: FeedUpdate
    runs: list[Samples]
    changes: list[Change]

    def then(self, later: "Delivery") -> "Delivery":
        return Delivery(self.update.then(later.update), self.runs + later.runs, self.changes + later.changes)


_read_portion = msgspec.msgpack.Decoder(Portion).decode


class _End(msgspec.Struct):
    index: int


class _Heading(msgspec.Struct, array_like=True):
    """The start of a `Portion`."""

    update: _End


def end_of(portion: bytes) -> int:
    """The index of its last entry."""
    return msgspec.msgpack.decode(portion, type=_Heading).update.index


def delivered(portion: Portion) -> Delivery:
    return Delivery(portion.update, list(map(Samples.unpack, portion.update.samples)), [*portion.steps])


def take_delivery(unread: deque[bytes]) -> tuple[Delivery, Portion]:
    """Takes one portion or more, and also returns the last. It stops at a change of groups, since a worker
    must know of a group that left and came back."""
    delivery = delivered(last := _read_portion(unread.popleft()))
    while unread and last.update.groups is None:
        delivery = delivery.then(delivered(last := _read_portion(unread.popleft())))
    return delivery, last


def write_opening(first: Portion, of_slice: Iterable[bytes], graph: Graph) -> Iterator[bytes]:
    """Of this moment. The pieces may be read later, on any thread. An empty one ends the slice's."""
    portion = msgspec.Raw(msgspec.msgpack.encode(first))
    rest = (msgspec.msgpack.encode((portion, store())) for store in [graph.store_later()])
    return chain(of_slice, [b""], parcels.in_pieces(rest))


def read_opening(pieces: Iterable[bytes]) -> tuple[Portion, Slice, Graph]:
    rest = iter(pieces)
    part = Slice.open(takewhile(bool, rest))
    first, stored = msgspec.msgpack.decode(parcels.joined(rest), type=tuple[Portion, StoredGraph])
    return first, part, Graph(stored)
