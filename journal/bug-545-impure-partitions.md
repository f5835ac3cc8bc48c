# Bug 545: several shards decide otherwise than one

**Found by** a model-run review, with 3,000 bad deploys at once. No release ran more than one shard.

**Cause.** Rations, caps and waiting rooms were spent by shard. Silence, signs of life and second exporters read other shards' series. The old test gave every shard the whole fleet.

**Fix.** See [pure partitions](pure-partitions.md).

**Test.** `tests/gate/layouts/`. Its logs exhaust every ration, and it catches nine planted impurities.

**Cost.** A survey of all shards every 5 s, and what rests on it is up to that old.
