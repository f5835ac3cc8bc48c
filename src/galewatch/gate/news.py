"""What one shard tells the arbiter in a round."""

from typing import Any

import msgspec

from galewatch.gate.levels import Batch
from galewatch.gate.support import Mood
from galewatch.policy.world import Need


class News(msgspec.Struct, frozen=True, array_like=True):
    batches: list[Batch]
    dismissals: dict[Need, Any]
    """Those that have changed, with None for one that has ended. They are only for the marks."""
    polls: dict[Need, tuple[int, Mood]]
    """The round and the mood of those that have changed. A shard's first news has them all."""
