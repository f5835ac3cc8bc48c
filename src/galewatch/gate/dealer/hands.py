"""The dealer's way to all its shards at once."""

from collections.abc import Sequence

from galewatch.evidence.frames.samples import Samples
from galewatch.gate import messages as cues
from galewatch.gate.messages import NOTHING_FOUND, Findings, ShardCue
from galewatch.gate.shard.end import ShardEnd
from galewatch.gate.state.clock import Clock


class Hands:
    """Shards that share the dealer's world and samples, and so must follow each cue at once."""

    def __init__(self, ends: Sequence[ShardEnd]) -> None:
        self._ends = ends

    def take(self, samples: Samples) -> None:
        """The rows of the next entries."""
        for end in self._ends:
            end.take(samples)

    def reach(self, clock: Clock) -> None:
        """Call it before the world changes."""
        self.tell(cues.Reach(clock.position, clock.time, clock.steady))

    def tell(self, cue: ShardCue) -> None:
        for end in self._ends:
            end.ask(cue)

    def ask(self, cue: ShardCue) -> Findings:
        return sum((end.ask(cue) for end in self._ends), NOTHING_FOUND)
