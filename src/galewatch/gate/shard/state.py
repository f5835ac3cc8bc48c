"""What a seal keeps of a shard, by partition, so that shards of any other layout can open it."""

from collections import defaultdict
from collections.abc import Iterable

import msgspec

from galewatch.evidence.rations import COMMON
from galewatch.evidence.stored.observed import Observed
from galewatch.gate.shard.line import Place
from galewatch.gate.shard.polls import Dismissal
from galewatch.gate.shard.watches import NeedWatch
from galewatch.policy.partitions import partition_of
from galewatch.policy.schema import Policy
from galewatch.policy.world import Need


class Common(msgspec.Struct, omit_defaults=True):
    """What every shard holds alike."""

    time: float = 0.0
    """Of the last round's end. The clock may be further on than the events that are being folded."""
    sessions: dict[str, str] = {}
    """Of the workers that are voting."""
    edited_at: dict[str, int] = {}
    """Where each kind of action last changed its meaning."""


class ShardState(msgspec.Struct):
    """Of any partitions. With only its first two fields, the shard must be told to `examine_all`."""

    observed: Observed = msgspec.field(default_factory=Observed)
    dismissals: dict[Need, Dismissal] = {}
    watches: dict[Need, NeedWatch] = {}
    due: dict[Need, None] = {}
    lines: dict[Need, Place] = {}
    common: Common | None = None

    def by_partition(self, policy: Policy) -> defaultdict[int, "ShardState"]:
        """All but `observed`."""
        parts = defaultdict(ShardState, {COMMON: ShardState(common=self.common)})
        for field in _BY_NEED:
            for need, value in getattr(self, field).items():
                getattr(parts[partition_of_need(need, policy)], field)[need] = value
        return parts

    @classmethod
    def joined(cls, parts: Iterable["ShardState"]) -> "ShardState":
        """All but `observed`, with the needs in order."""
        whole = cls()
        for part in parts:
            whole.common = part.common or whole.common
            for field in _BY_NEED:
                getattr(whole, field).update(getattr(part, field))
        for field in _BY_NEED:
            by_need = getattr(whole, field)
            setattr(whole, field, {need: by_need[need] for need in sorted(by_need)})
        return whole


_BY_NEED = "dismissals", "watches", "due", "lines"


def partition_of_need(need: Need, policy: Policy) -> int:
    """A kind that the policy lacks belongs to the first."""
    action = policy.actions.get(need.kind)
    return partition_of(action.target, need.target) if action else 0
