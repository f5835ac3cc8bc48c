"""A whole gate in one process: committed entries in, decisions out. It does no IO and reads no clock.

It only puts a dealer, its shards and an arbiter together. `dealer/dealer.py` has the order of their work.

Invariant: its state after a round depends only on the log up to there, down to the bytes of its checkpoint.
So members agree without talking, and a failover loses nothing.
"""

import random
from collections.abc import Iterable, Sequence
from itertools import chain
from typing import Any, cast

from galewatch.capture import Captured, Sections, sections_in
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.observations import Observations
from galewatch.gate import checkpoint as checkpoints
from galewatch.gate.checkpoint import EVERY_PARTITION
from galewatch.gate.commons.coordinator import Coordinator
from galewatch.gate.dealer.arbiter_link import ArbiterLink
from galewatch.gate.dealer.dealer import Dealer
from galewatch.gate.dealer.editor import Dealt
from galewatch.gate.dealer.shard_set import LocalShard, ShardSet
from galewatch.gate.dealer.transport import ShardTransport
from galewatch.gate.decider.decider import Decider
from galewatch.gate.output import Output
from galewatch.gate.parts import assembly
from galewatch.gate.parts.commons import CommonsPart
from galewatch.gate.shard.shard import Shard
from galewatch.gate.state.memory import Memory
from galewatch.gate.transport import COMMONS, HISTORY, Address, Layout, LocalCarrier, ShufflingCarrier
from galewatch.gate.view.view import GateView
from galewatch.log.entries import Entry
from galewatch.log.ledger import rounds
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import World


def usual_shards() -> int:
    """For a gate that is given no number. The simulator draws one in its place."""
    return 0


def usual_deciders() -> int:
    """Returns the number for a gate that is given none. The simulator draws one in its place."""
    return 1


class Gate:
    def __init__(
        self,
        checkpoint: bytes | Sections | None = None,
        *,
        world: World | None = None,
        shards: int | None = None,
        deciders: int | None = None,
        shuffle: random.Random | None = None,
    ) -> None:
        """With no checkpoint it stands before the first entry, and may already know a `world`.

        With 0 `shards`, one shard shares the dealer's world. With more, each has only its slice and every
        message passes as bytes, as between processes. That is slower, and gives the same results. So does
        `shuffle`, which delivers the messages in a random order that separate processes might see.
        """
        saved = sections_in(checkpoint) if checkpoint else None
        saved_world, state = checkpoints.dealers_state(saved)
        world, shards = world or saved_world, usual_shards() if shards is None else shards
        self.layout = layout = Layout(max(1, shards), deciders or usual_deciders())
        copy = assembly.copy_as_sent if shards else None
        self._carrier = carrier = ShufflingCarrier(shuffle, copy) if shuffle else LocalCarrier(copy)
        self.parts = cast(dict[Address, Any], carrier.parts)
        for address in assembly.addresses(layout):
            send = carrier.sender(address)
            self.parts[address] = assembly.open_part(address, layout, saved, send, blank_checkpoint)
        shard_set: ShardSet = (
            ShardTransport(world, layout, carrier)
            if shards
            else LocalShard(self.parts[Address("shard")].open(Slice.whole(world), EVERY_PARTITION))
        )
        self.dealer = Dealer(world, state, shard_set, ArbiterLink(world, layout, carrier, shard_set.flush))
        self.clock, self.view = self.dealer.clock, GateView(carrier.receive(COMMONS, HISTORY))
        part = self.parts[COMMONS]
        self.commons: CommonsPart = part if layout.separate_deciders else part.commons
        self.memory: Memory = self.commons.memory
        """The commons' memory. Its clock and its roster are copies of the dealer's."""

    @property
    def shards(self) -> list[Shard | None]:
        """None for one that idles."""
        return [self.parts[address].shard for address in self.layout.shard_addresses]

    @property
    def shard(self) -> Shard:
        """Of a gate that has only one."""
        (shard,) = filter(None, self.shards)
        return shard

    @property
    def world(self) -> World:
        return self.dealer.world

    @property
    def coordinator(self) -> Coordinator:
        return self.commons.coordinator

    @property
    def deciders(self) -> list[Decider]:
        """Returns each decider's."""
        separate = [self.parts[address] for address in self.layout.separate_deciders]
        return [part.decider for part in separate or [self.parts[COMMONS].decider]]

    @property
    def decider(self) -> Decider:
        """Returns that of a gate which has only one decider."""
        (decider,) = self.deciders
        return decider

    @property
    def observations(self) -> Observations:
        return self.shard.observations

    @property
    def digest(self) -> str:
        return self.memory.digest

    @property
    def has_waiting(self) -> bool:
        return self.dealer.has_waiting

    @property
    def round_index(self) -> int:
        return self.dealer.round_index

    @property
    def decides_after(self) -> int:
        return self.dealer.decides_after

    @decides_after.setter
    def decides_after(self, index: int) -> None:
        self.dealer.decides_after = index

    @property
    def stepwise(self) -> Sequence[rounds.Span]:
        return self.dealer.stepwise

    @stepwise.setter
    def stepwise(self, spans: Sequence[rounds.Span]) -> None:
        self.dealer.stepwise = spans

    def ends_round(self, entry: Entry) -> bool:
        return self.dealer.ends_round(entry)

    def checkpoint(self) -> bytes:
        return b"".join(self.capture())

    def capture(self) -> Captured:
        """The checkpoint, to be read on another thread while the gate goes on."""
        if self.has_waiting:
            raise AssertionError(f"no checkpoint holds the round that is open at entry {self.clock.index}")
        dealers = checkpoints.dealers_sections(self.world, self.dealer.state_to_seal())
        return Captured(chain(dealers, *[part.sections() for part in self.parts.values()]))

    def apply(self, entries: Iterable[Entry], samples: Samples | None = None) -> Output:
        """The caller may have read their `samples` already."""
        entries = list(entries)
        return self._output(self.dealer.apply(entries, samples))

    def set_aside(self, entry: Entry) -> Output:
        """Passes an entry that gates have failed to fold, and assumes the worst of it."""
        return self._output(self.dealer.set_aside(entry))

    def take_over(self) -> Output:
        """For a gate that was rebuilt with no statuses, at a change of rules. It decides nothing."""
        return self._output(self.dealer.take_over())

    def _output(self, dealt: Dealt) -> Output:
        output = self.view.take(self._carrier.receive(COMMONS, HISTORY))
        output.samples, output.revisions = dealt.samples, dealt.revisions
        output.edits, output.packed_edits = dealt.edits, []
        return output


def blank_checkpoint() -> bytes:
    return Gate(shards=0, deciders=1).checkpoint()
