"""What one shard tells the arbiter in a round."""

from typing import Any

import msgspec

from galewatch.gate.levels import Batch
from galewatch.policy.world import Need


class News(msgspec.Struct, frozen=True, array_like=True):
    batches: list[Batch]
    dismissals: dict[Need, Any]
    """Those that have changed, with None for one that has ended. They are only for the marks."""
