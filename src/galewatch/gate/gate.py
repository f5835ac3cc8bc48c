"""A whole gate in one process: committed entries in, decisions out. It does no IO and reads no clock.

It only puts a dealer, its shards and an arbiter together. `dealer/dealer.py` has the order of their work.

Invariant: its state after a round depends only on the log up to there, down to the bytes of its checkpoint.
So members agree without talking, and a failover loses nothing.
"""

from collections import deque
from collections.abc import Callable, Iterable, Sequence
from itertools import chain
from typing import Any

import msgspec

from galewatch.capture import Captured, Sections, sections_in
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.observations import Observations
from galewatch.gate import checkpoint as checkpoints
from galewatch.gate.arbiter.arbiter import Arbiter
from galewatch.gate.arbiter.end import ArbiterEnd
from galewatch.gate.checkpoint import EVERY_PARTITION
from galewatch.gate.dealer.dealer import Dealer
from galewatch.gate.dealer.editor import Dealt
from galewatch.gate.dealer.shard_set import LocalShard
from galewatch.gate.dealer.summarize_inventory import inventory_summary_of
from galewatch.gate.dealer.transport import ShardTransport
from galewatch.gate.messages import ToArbiter, ToShard
from galewatch.gate.news import News
from galewatch.gate.output import Output, PassOutcome
from galewatch.gate.parts import ArbiterPart, ShardPart, sections_of
from galewatch.gate.shard.end import ShardEnd
from galewatch.gate.shard.shard import Shard
from galewatch.gate.view.view import GateView
from galewatch.log.entries import Entry
from galewatch.log.ledger import rounds
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import World


def usual_shards() -> int:
    """For a gate that is given no number. The simulator draws one in its place."""
    return 0


class _Line:
    """To a part in this process, which follows each message as it is sent."""

    def __init__(self, messages: Any) -> None:
        self._decode, self.answers = msgspec.msgpack.Decoder(messages).decode, deque[bytes]()
        self.follow: Callable[[Any], None]

    def send(self, message: bytes) -> None:
        self.follow(self._decode(message))

    def receive(self) -> bytes:
        return self.answers.popleft()


class Gate:
    def __init__(
        self,
        checkpoint: bytes | Sections | None = None,
        *,
        world: World | None = None,
        shards: int | None = None,
    ) -> None:
        """With no checkpoint it stands before the first entry, and may already know a `world`.

        With 0 `shards`, one shard shares the dealer's world. With more, each has only its slice and every
        message passes as bytes, as between processes. That is slower, and gives the same results.
        """
        saved = sections_in(checkpoint) if checkpoint else None
        saved_world, state = checkpoints.dealers_state(saved)
        world, shards = world or saved_world, usual_shards() if shards is None else shards
        self._outcomes: list[PassOutcome] = []
        self._parts: list[ShardPart | ShardEnd] = []
        if shards:
            self.dealer = Dealer(
                world, state, transport := self._open_apart(saved, world, shards), transport.arbiter
            )
        else:
            self.dealer = Dealer(world, state, self._open_together(saved, world), self._arbiter)
        self.clock, self.view = self.dealer.clock, GateView(self._outcomes.pop())
        self.memory = self._arbiter.memory
        """The arbiter's. Its clock and its roster are copies of the dealer's."""

    def _open_together(self, saved: Sections | None, world: World) -> LocalShard:
        news, states = deque[News](), checkpoints.shards_states(saved, EVERY_PARTITION)
        self._parts.append(end := ShardEnd(Slice.whole(world), states, EVERY_PARTITION, news.append))
        self._arbiter: ArbiterEnd = ArbiterEnd(
            inventory_summary_of(world),
            *checkpoints.arbiters_state(saved),
            lambda: [news.popleft()],
            self._outcomes.append,
            blank_checkpoint,
        )
        return LocalShard(end)

    def _open_apart(self, saved: Sections | None, world: World, shards: int) -> ShardTransport:
        def take_outcome(encoded: bytes) -> None:
            self._outcomes.append(msgspec.msgpack.decode(encoded, type=PassOutcome))

        lines, to_arbiter = [_Line(ToShard) for _ in range(shards)], _Line(ToArbiter)
        news = [deque[bytes]() for _ in lines]
        for line, its in zip(lines, news, strict=True):
            self._parts.append(part := ShardPart(saved, line.answers.append, its.append))
            line.follow = part.follow
        from_shards = [its.popleft for its in news]
        arbiter = ArbiterPart(saved, to_arbiter.answers.append, from_shards, take_outcome, blank_checkpoint)
        to_arbiter.follow = arbiter.follow
        transport = ShardTransport(world, lines, to_arbiter)
        self._arbiter = arbiter.end
        return transport

    @property
    def shards(self) -> list[Shard | None]:
        """None for one that idles."""
        return [part.shard for part in self._parts]

    @property
    def shard(self) -> Shard:
        """Of a gate that has only one."""
        (shard,) = filter(None, self.shards)
        return shard

    @property
    def world(self) -> World:
        return self.dealer.world

    @property
    def arbiter(self) -> Arbiter:
        return self._arbiter.arbiter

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
        dealers = checkpoints.dealers_sections(self.world, self.dealer.state)
        arbiters = checkpoints.arbiters_sections(self.memory, self.arbiter.state)
        return Captured(chain(dealers, arbiters, *map(sections_of, filter(None, self.shards))))

    def apply(self, entries: Iterable[Entry], samples: Samples | None = None) -> Output:
        """The caller may have read their `samples` already."""
        entries = list(entries)
        return self._output(self.dealer.apply(entries, samples or Samples.read(entries)))

    def set_aside(self, entry: Entry) -> Output:
        """Passes an entry that gates have failed to fold, and assumes the worst of it."""
        return self._output(self.dealer.set_aside(entry))

    def take_over(self) -> Output:
        """For a gate that was rebuilt with no statuses, at a change of rules. It decides nothing."""
        return self._output(self.dealer.take_over())

    def _output(self, dealt: Dealt) -> Output:
        output = self.view.take(self._outcomes.pop())
        output.samples, output.revisions = dealt.samples, dealt.revisions
        output.edits, output.packed_edits = dealt.edits, []
        return output


def blank_checkpoint() -> bytes:
    return Gate(shards=0).checkpoint()
