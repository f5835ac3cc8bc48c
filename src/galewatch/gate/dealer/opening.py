"""What a worker's session starts from: the gate's world, and its fold of the series that the worker reads."""

import msgspec
import zstandard

from galewatch.capture import Parts, capture
from galewatch.evidence.observations import OBSERVED_BULK
from galewatch.gate.api import Opening
from galewatch.gate.gate import Gate
from galewatch.gate.view.feed import Feed


def opening(gate: Gate, feed: Feed) -> Opening:
    """For a feed that has just been opened."""
    observed = gate.seen.save(gate.world.series_read_by(feed.groups) | gate.world.is_deploy)
    return Opening(gate.world.pack(), list(feed.groups), observed, feed.collect())


def captured(state: Opening) -> Parts:
    """To be encoded on another thread while the gate goes on."""
    return capture(state, ["world", *(f"observed.{name}" for name in OBSERVED_BULK)])


def compress(parts: Parts) -> bytes:
    return zstandard.compress(b"".join(parts), 1)


def read_opening(packed: bytes) -> Opening:
    return msgspec.msgpack.decode(zstandard.decompress(packed), type=Opening)
