"""What a worker with a slice gets from its feeder: an opening, and then a portion of each pass."""

from collections import deque
from collections.abc import Iterable, Iterator
from itertools import chain, takewhile
from typing import NamedTuple

import msgspec

from galewatch.evidence.frames.picking import RowPicker
from galewatch.evidence.frames.plans import RowPlan, WantedRows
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
    plan: RowPlan | None = None


class Delivery(NamedTuple):
    """All that a worker takes in one pass, whether from a feeder or from its own gate and log."""

    update: FeedUpdate
    runs: list[Samples]
    changes: list[Change]

    def then(self, later: "Delivery") -> "Delivery":
        return Delivery(self.update.then(later.update), self.runs + later.runs, self.changes + later.changes)


read_portion = msgspec.msgpack.Decoder(Portion).decode


class PickedPortion(NamedTuple):
    """A portion whose rows have been picked out of their frames."""

    delivery: Delivery
    session: str | None
    is_midway: bool


def picked(portion: Portion, picker: RowPicker) -> PickedPortion:
    """Its plan must have its frames by now. The picker must be given every portion, in order."""
    run = picker.pick(portion.plan) if portion.plan else None
    delivery = Delivery(portion.update, [run] if run else [], [*portion.steps])
    return PickedPortion(delivery, portion.session, portion.is_midway)


def take_delivery(unread: deque[PickedPortion]) -> PickedPortion:
    """Joins one portion or more. It stops at a change of groups, since a worker must know of a group that
    left and came back."""
    delivery = (last := unread.popleft()).delivery
    while unread and last.delivery.update.groups is None:
        delivery = delivery.then((last := unread.popleft()).delivery)
    return last._replace(delivery=delivery)


def write_opening(
    first: Portion, wanted: WantedRows, of_slice: Iterable[bytes], graph: Graph
) -> Iterator[bytes]:
    """Of this moment. The pieces may be read later, on any thread. An empty one ends the slice's."""
    portion = msgspec.Raw(msgspec.msgpack.encode(first))
    rest = (msgspec.msgpack.encode((portion, wanted, store())) for store in [graph.store_later()])
    return chain(of_slice, [b""], parcels.in_pieces(rest))


def read_opening(pieces: Iterable[bytes]) -> tuple[PickedPortion, RowPicker, Slice, Graph]:
    rest = iter(pieces)
    part = Slice.open(takewhile(bool, rest))
    first, wanted, stored = msgspec.msgpack.decode(
        parcels.joined(rest), type=tuple[Portion, WantedRows, StoredGraph]
    )
    picker = RowPicker(wanted)
    return picked(first, picker), picker, part, Graph(stored)
