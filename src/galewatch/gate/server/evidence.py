"""What a worker's beliefs start from: the gate's own fold of the series that the worker reads."""

import numpy as np
import zstandard

from galewatch.capture import Captures, Parts
from galewatch.evidence.observations import OBSERVED_BULK
from galewatch.gate.api import Evidence
from galewatch.gate.gate import Gate


def evidence(gate: Gate, series: bytes) -> Parts:
    """The `Evidence` of this moment, to be encoded on another thread while the gate goes on."""
    wanted = np.unpackbits(np.frombuffer(series, np.uint8), count=gate.world.catalog.size).view(np.bool_)
    state = Evidence(gate.clock.index, gate.clock.position, gate.clock.time, gate.partition.seen.save(wanted))
    return Captures().take(state, [f"observed.{name}" for name in OBSERVED_BULK])


def compress(parts: Parts) -> bytes:
    return zstandard.compress(b"".join(parts), 1)
