"""A gate in one process whose shards die at any message, and are replaced as they are between processes."""

import random
from collections import Counter, defaultdict
from typing import Any, cast
from unittest import mock

from galewatch.capture import Sections, sections_in
from galewatch.gate import checkpoint
from galewatch.gate.dealer.transport import ShardTransport, opening_at_seal
from galewatch.gate.gate import Gate
from galewatch.gate.parts import assembly
from galewatch.gate.parts.shard import ShardPart
from galewatch.gate.pipeline.replay import RepeatFilter, SentMessages
from galewatch.gate.transport import DEALER, Address, Layout, ShufflingCarrier


class MortalShards(ShufflingCarrier):
    """It builds its own `gate`. After each delivery a shard may die, with whatever it had yet to send or
    read."""

    def __init__(self, saved: bytes | None, layout: Layout, rng: random.Random, death_chance: float) -> None:
        super().__init__(rng, assembly.copy_as_sent)
        self._layout, self._death_chance, self.deaths = layout, death_chance, 0
        self._to_shards, self._repeats = SentMessages(), defaultdict[Address, RepeatFilter](RepeatFilter)
        self._sent, self._sent_at_seal = (
            Counter[tuple[Address, Address]](),
            Counter[tuple[Address, Address]](),
        )
        self._saved: Sections | None = sections_in(saved) if saved else None
        self._sealed_at: int | None = None
        with mock.patch("galewatch.gate.gate.ShufflingCarrier", lambda *_: self):
            self.gate = Gate(saved, shards=layout.shards, deciders=layout.deciders, shuffle=rng)

    def seal(self) -> None:
        """From now on a successor starts here. No round may be open."""
        self._saved, self._sealed_at = sections_in(self.gate.checkpoint()), self.gate.clock.index
        standing = assembly.encode(cast(ShardTransport, self.gate.dealer._shards).standing_commands())
        self._to_shards.mark_seal(self._sealed_at, dict.fromkeys(self._layout.shard_addresses, standing), 0)
        self._to_shards.forget_before(self._sealed_at)
        self._sent_at_seal = self._sent.copy()

    def _post(self, sender: Address, to: Address, message: Any) -> None:
        if to.role == "shard":
            self._to_shards.add(to, assembly.encode(message))
        self._sent[sender, to] += 1
        if to in self.parts or self._repeats[to].is_new(sender):
            super()._post(sender, to, message)

    def _deliver_all(self) -> None:
        while self._queue:
            sender, to, message = self._take_next()
            if self._repeats[to].is_new(sender):  # If repeats brought deaths too, replays might never end.
                self.parts[to].receive(sender, message)
                if self._rng.random() < self._death_chance:
                    self._replace(self._rng.choice(self._layout.shard_addresses))

    def _replace(self, shard: Address) -> None:
        self.deaths += 1
        for _ in range(len(self._queue)):
            if shard not in (queued := self._queue.popleft())[:2]:
                self._queue.append(queued)
        for receiver in DEALER, *self.parts:
            self._sent[shard, receiver] = self._sent_at_seal[shard, receiver]
            self._repeats[receiver].resume(shard, self._sent[shard, receiver])
        self.parts[shard] = part = ShardPart(self._layout, self._saved, self.sender(shard))
        if self._sealed_at is not None:
            world = checkpoint.dealers_state(self._saved)[0]
            if opening := opening_at_seal(world, self._layout, shard.number):
                part.receive(DEALER, assembly.copy_as_sent(DEALER, shard, opening))
        for content in self._to_shards.since(self._sealed_at, shard):
            part.receive(DEALER, assembly.decode(DEALER, shard, content))
