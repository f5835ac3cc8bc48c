"""A whole gate in one process: committed entries in, decisions out. It does no IO and reads no clock.

It only puts a dealer, its shards and an arbiter together. `dealer/dealer.py` has the order of their work.

Invariant: its state after a round depends only on the log up to there, down to the bytes of its checkpoint.
So members agree without talking, and a failover loses nothing.
"""

from collections import deque
from collections.abc import Iterable, Sequence

from galewatch.capture import Parts
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.observations import Observations
from galewatch.gate import checkpoint as checkpoints
from galewatch.gate.arbiter.arbiter import Arbiter, ArbiterState
from galewatch.gate.arbiter.end import ArbiterEnd
from galewatch.gate.checkpoint import Checkpoint
from galewatch.gate.dealer.dealer import Dealer
from galewatch.gate.dealer.editor import Dealt
from galewatch.gate.dealer.hands import Hands
from galewatch.gate.dealer.outlining import outline_of
from galewatch.gate.news import News
from galewatch.gate.output import Outcome, Output
from galewatch.gate.shard.end import ShardEnd
from galewatch.gate.state.memory import DealerState, Memory
from galewatch.gate.view.view import View
from galewatch.log.entries import Entry
from galewatch.log.ledger import rounds
from galewatch.policy.partitions import PARTITIONS
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import World


class Gate:
    def __init__(
        self,
        checkpoint: bytes | None = None,
        *,
        world: World | None = None,
        layout: None = None,
        shards: int = 1,
    ) -> None:
        """With no checkpoint it stands before the first entry, and may already know a `world`."""
        saved = checkpoints.decode(checkpoint) if checkpoint else None
        world = World.unpack(saved.world) if saved else world or World.empty()
        self.memory, state = (saved.memory, saved.arbiter) if saved else (Memory(), ArbiterState())
        """The arbiter's. Its clock and its roster are copies of the dealer's."""
        dealers = DealerState.taken_from(self.memory)
        layouts = [
            range(PARTITIONS * one // shards, PARTITIONS * (one + 1) // shards) for one in range(shards)
        ]
        mail = [deque[News]() for _ in layouts]
        ends = [
            ShardEnd(Slice.whole(world), [saved.partition] if saved else [], its, box.append)
            for its, box in zip(layouts, mail, strict=True)
        ]
        self._shards, self.shard = [end.shard for end in ends], ends[0].shard
        self._outcomes: list[Outcome] = []
        self._arbiter = ArbiterEnd(
            outline_of(world),
            self.memory,
            state,
            checkpoints.watch(self.memory, state),
            lambda: [box.popleft() for box in mail],
            self._outcomes.append,
            lambda: Gate().checkpoint(),
        )
        self.dealer = Dealer(world, dealers, Hands(ends), self._arbiter)
        self.clock, self.view = self.dealer.clock, View(self._outcomes.pop())

    @property
    def world(self) -> World:
        return self.dealer.world

    @property
    def arbiter(self) -> Arbiter:
        return self._arbiter.arbiter

    @property
    def seen(self) -> Observations:
        return self.shard.seen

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

    def _state(self) -> Checkpoint:
        if self.has_waiting:
            raise AssertionError(f"no checkpoint holds the round that is open at entry {self.clock.index}")
        memory = self.dealer.state.joined_with(self.memory)
        return Checkpoint(
            checkpoints.FORMAT, self.world.pack(), memory, self.shard.save(), self.arbiter.state
        )

    def checkpoint(self) -> bytes:
        return b"".join(self.capture())

    def capture(self) -> Parts:
        """The checkpoint, to be read on another thread while the gate goes on."""
        return self._state().capture()

    def apply(self, entries: Iterable[Entry], samples: Samples | None = None) -> Output:
        """The caller may have read their `samples` already."""
        entries = list(entries)
        return self._output(self.dealer.apply(entries, samples or Samples.read(entries)))

    def set_aside(self, entry: Entry) -> Output:
        """Passes an entry that gates have failed to fold, and assumes the worst of it."""
        return self._output(self.dealer.set_aside(entry))

    def take_over(self) -> Output:
        """For a gate that was rebuilt with no levels, at a change of rules. It decides nothing."""
        return self._output(self.dealer.take_over())

    def _output(self, dealt: Dealt) -> Output:
        output = self.view.take(self._outcomes.pop())
        output.samples, output.revisions = dealt.samples, dealt.revisions
        return output
