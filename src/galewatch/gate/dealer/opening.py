"""What workers and feeders start from: the gate's world, and its fold of some targets' evidence."""

from collections.abc import Collection, Iterable, Iterator
from itertools import chain, takewhile

import msgspec
import numpy as np
import zstandard

from galewatch.evidence.observations import Observations
from galewatch.evidence.stored import split
from galewatch.evidence.stored.observed import COMMON, Observed
from galewatch.gate.api import EvidenceWanted, FeedUpdate, Opening
from galewatch.gate.gate import Gate
from galewatch.gate.view.feed import Feed
from galewatch.policy.partitions import PARTITIONS, partitions_of
from galewatch.policy.world import World
from galewatch.wire import parcels

_decoder = msgspec.msgpack.Decoder(Observed)


def opening(gate: Gate, feed: Feed) -> Opening:
    """For a feed that has just been opened."""
    return Opening(gate.world.pack(), list(feed.groups), gate.observations.save(), feed.take())


def world_pieces(world: World) -> Iterator[bytes]:
    """Of this moment. The pieces may be read later, on any thread."""
    return parcels.in_pieces(pack() for pack in [world.pack_later()])


def start(world: Iterator[bytes], first: FeedUpdate) -> Iterator[bytes]:
    """An empty piece ends the world's."""
    return chain(world, [b""], parcels.in_pieces([msgspec.msgpack.encode(first)]))


def read_start(pieces: Iterable[bytes]) -> tuple[World, FeedUpdate]:
    rest = iter(pieces)
    world = World.unpack(parcels.joined(takewhile(bool, rest)))
    return world, msgspec.msgpack.decode(parcels.joined(rest), type=FeedUpdate)


def evidence(
    observations: Observations, wanted: EvidenceWanted, own: Collection[int] = range(PARTITIONS)
) -> Iterator[bytes]:
    """One shard's share of it, at this moment. The pieces may be read later, on any thread.

    What all shards hold alike comes from the one with the first partition.
    """
    world, partitions = observations.world, sorted([COMMON, *own] if 0 in own else own)
    is_wanted = np.full(world.catalog.size, wanted.targets is None)
    is_wanted[split.of_targets(world, wanted.targets or {}, wanted.groups)] = True
    for signal, declared in world.policy.signals.items():
        if declared.of == "host" or declared.of == "tenant":
            series = world.series[signal]
            if declared.role == "sample":
                slots = np.flatnonzero(is_wanted[series])
                its = partitions_of(declared.of, world.named(declared.of, slots))
                is_wanted[series[slots]] = np.isin(its, list(own))
            else:
                is_wanted[series] = (is_wanted[series] | wanted.with_common) & (COMMON in partitions)
    capture, rooms = observations.capture(is_wanted), partitions if wanted.with_common else ()
    pieces = enumerate(split.in_pieces(np.flatnonzero(is_wanted)))
    parts = (capture.part(series, () if number else rooms) for number, series in pieces)
    return (zstandard.compress(msgspec.msgpack.encode(part), 1) for part in parts)


def read_evidence(piece: bytes) -> Observed:
    return _decoder.decode(zstandard.decompress(piece))
