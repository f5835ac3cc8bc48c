"""What a new shard needs in order to take over at a seal, beside that seal and the dealer's later
messages."""

from galewatch.gate.dealer.transport import ShardTransport, shares_of
from galewatch.gate.messages import OpenShard, ShardBatch
from galewatch.gate.transport import Layout
from galewatch.policy.slices.audience import ByPartition, reads_across
from galewatch.policy.slices.cutter import Cutter
from galewatch.policy.world import World


def opening_at_seal(world: World, layout: Layout, number: int) -> OpenShard | None:
    """Returns the opening that a dealer with this world would send to one shard, or None if that idles."""
    shares = shares_of(1 if reads_across(world.policy) else layout.shards)
    if number >= len(shares):
        return None
    cutter = Cutter(world, ByPartition(dict(enumerate(shares))))
    return OpenShard(list(shares[number]), list(cutter.opening(number)), None)


def standing_commands(shards: ShardTransport) -> ShardBatch:
    """Returns what a shard must be told besides its opening, if it starts from a seal of this moment."""
    return ShardBatch(None, [shards._place, *shards._standing.values()], wants_findings=False)
