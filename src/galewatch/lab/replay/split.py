"""Folds a log as a gate of several shards would, to show that partitions need nothing from the arbiter.

Each shard has its own world and evidence, and runs ahead of the arbiter by a distance that keeps changing.
Its batches arrive as bytes, in any order. The decisions must be those of one gate with one partition.

A new policy is the exception: only the arbiter knows if it would orphan an action, so shards wait there.
So they do for a target that returns, of whose vetoes only the arbiter knows.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from random import Random

import msgspec

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.levels import Batch, joined_targets
from galewatch.gate.shard.shard import Layout
from galewatch.log.entries import Entry
from galewatch.policy.schema import Policy
from galewatch.policy.topology import Touched
from galewatch.policy.world import Need

LEAD_ENTRIES_MAX = 200


class _ArbiterOnly(Gate):
    def __init__(self, random: Random) -> None:
        super().__init__(layout=Layout(own=()))
        self._random, self.mail = random, defaultdict[int, list[bytes]](list)

    def _batches(self) -> list[Batch]:
        mail = self.mail.pop(self.clock.position, [])
        self._random.shuffle(mail)
        return [msgspec.msgpack.decode(one, type=Batch) for one in mail]


class _ShardOnly(Gate):
    """Its own arbiter hears no level. It only keeps the settings, by which a patch may be refused."""

    def __init__(self, layout: Layout, arbiter: _ArbiterOnly) -> None:
        super().__init__(layout=layout)
        self._real = arbiter

    def _batches(self) -> list[Batch]:
        self._real.mail[self.clock.position] += map(msgspec.msgpack.encode, self.shard.step())
        return []

    def _tell_arbiter(self, record: records.Record) -> None:
        if not isinstance(record, records.Request):
            super()._tell_arbiter(record)

    def _vet(self, policy: Policy) -> list[Need]:
        return self._real._vet(policy)

    def _vetoed(self, touched: Touched) -> dict[Need, float]:
        return self._real.arbiter.vetoes.awaited(joined_targets(self.world, touched))


def fold_split(entries: Sequence[Entry], partitions: int, shards: int, random: Random) -> Gate:
    """`entries` begin with the log's first. Returns the gate that has the arbiter."""
    arbiter = _ArbiterOnly(random)
    owns = (range(number, partitions, shards) for number in range(min(shards, partitions)))
    ahead = [_ShardOnly(Layout(partitions, own), arbiter) for own in owns]
    barriers = list(_barriers(entries))
    while (done := arbiter.clock.index) < len(entries):
        limit = next((at for at in barriers if at > done), len(entries))
        for shard in ahead:
            start = shard.clock.index
            shard.apply(entries[start : min(limit, start + random.randint(0, LEAD_ENTRIES_MAX))])
        arbiter.apply(entries[done : min(shard.clock.index for shard in ahead)])
    return arbiter


def _barriers(entries: Sequence[Entry]) -> Iterator[int]:
    """The entries that have a policy, or that name a target which has ever left."""
    left = set[str]()
    for at, entry in enumerate(entries):
        record = records.unpack_record(entry.payload) if entry.holds_record else None
        waits = isinstance(record, records.Configure) and record.policy is not None
        if isinstance(record, records.Configure | records.Change) and record.patch:
            patch = records.unpack_patch(record.patch)
            named = [one.id for part in (patch.hosts, patch.tenants, patch.services) for one in part]
            waits |= not left.isdisjoint(named)
            left.update(patch.remove.hosts, patch.remove.tenants, patch.remove.services)
        if waits:
            yield at
