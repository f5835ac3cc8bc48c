"""One zone's feeder and its workers with slices, beside a gate in the same thread.

All that passes between them is encoded, as on the wire, but nothing is late or lost.
"""

from collections import deque
from collections.abc import Iterable, Sequence

import msgspec

from galewatch.evidence.frames.opened import OpenedRun
from galewatch.evidence.frames.picking import RowPicker
from galewatch.evidence.stored.observed import Observed
from galewatch.gate.api import EvidenceWanted, FeedUpdate
from galewatch.gate.dealer.opening import evidence, read_evidence
from galewatch.gate.gate import Gate
from galewatch.log.entries import Entry
from galewatch.policy.world import World
from galewatch.replica.beliefs.steps import PastEvidence
from galewatch.replica.causes.surroundings import FETCHED_EVERY_S
from galewatch.replica.repair import exchange
from galewatch.replica.server.feeding.portions import picked, read_opening, read_portion, take_delivery
from galewatch.replica.server.feeding.shares import WorkerShare, WorkerShares
from galewatch.replica.server.feeding.starting import SliceStart
from galewatch.replica.server.peers import BEHIND_S
from galewatch.replica.voting.stances import Stances

_read_offer = msgspec.msgpack.Decoder(exchange.Offer | None).decode


class Zone:
    def __init__(self, gate: Gate, first: FeedUpdate, number: int) -> None:
        """`first` is the update of a feed that has just been opened."""
        self._gate, self._number, self.shares = (
            gate,
            number,
            WorkerShares(World.unpack(gate.world.pack()), first),
        )
        self.workers: dict[str, Stances] = {}
        self._shares: dict[str, WorkerShare] = {}
        self._pickers: dict[str, RowPicker] = {}

    def start(self, worker: str) -> Stances:
        """Starts it, or starts it again. The feeder must have come as far as the gate."""
        stances = self.workers.setdefault(worker, Stances(self._number))
        share = self._shares[worker] = self.shares.add(worker)
        first, self._pickers[worker], part, graph = read_opening(self.shares.opening(share))
        start = SliceStart(part, graph, first.delivery)
        past = self._evidence(start.wanted)
        stances.start(start.beliefs(self._number, self._gate.clock.position, past))
        stances.absorb(*start.delivery)
        return stances

    def deal(self, update: FeedUpdate, entries: Sequence[Entry]) -> None:
        if update.index > self.shares.index:
            self.shares.deal(update, OpenedRun.read(entries), 0)

    def deliver(self, worker: str) -> None:
        stances = self.workers[worker]
        while taken := self._shares[worker].take(stances.index):
            unread = deque(picked(read_portion(portion), self._pickers[worker]) for portion in taken)
            while unread:
                stances.absorb(*take_delivery(unread).delivery)

    def give_past(self, worker: str) -> None:
        """Of the targets that have moved to it. It must have come as far as the gate."""
        if unseen := (stances := self.workers[worker]).beliefs.unseen:
            targets, clock = unseen.wanted(), self._gate.clock
            past = PastEvidence(
                clock.position + 1, targets, self._evidence(EvidenceWanted(0, targets)), unseen.signals
            )
            stances.absorb(FeedUpdate(clock.index, clock.position, clock.time, [], {}, []), [], [past])

    def _evidence(self, wanted: EvidenceWanted) -> list[Observed]:
        return list(map(read_evidence, evidence(self._gate.observations, wanted)))


def fetch_witnesses(stances: Stances, peers: Sequence[Stances]) -> None:
    """Asks the peers once for whatever the worker's surveys want."""
    beliefs, is_unanswered = stances.beliefs, False
    for signal, slots in beliefs.surroundings.take_wanted().items():
        if wanted := exchange.lacking(beliefs, signal, slots, FETCHED_EVERY_S):
            exchange.hear(beliefs, _offers((one for one in peers if one is not stances), wanted))
        is_unanswered |= exchange.lacking(beliefs, signal, slots, BEHIND_S) is not None
    stances.fetched(is_unanswered)


def _offers(peers: Iterable[Stances], wanted: exchange.SummariesWanted) -> list[exchange.Offer]:
    sent = (msgspec.msgpack.encode(exchange.offer(one.beliefs, one.prefix, wanted)) for one in peers)
    return list(filter(None, map(_read_offer, sent)))
