"""What tells a shard or a worker which rows of the log's frames are its own. A plan holds hardly any rows.

Each consumer has one bit for every slot of the fleet, and takes the rows whose subjects have theirs set. A
plan says how those bits change from frame to frame. The rare rows that need names come with the plan.
"""

import msgspec

from galewatch.evidence.frames.samples import PackedSamples
from galewatch.policy.schema import Subject


class ReadBlock(msgspec.Struct, frozen=True, array_like=True):
    """One block of the fleet's catalog, whose series are those of the slots from `start` to `stop`."""

    of: Subject
    start: int
    stop: int
    is_picked: bool
    """Consumers take its rows by their bits. Otherwise the rows come by name, or nobody reads them."""


class FleetShape(msgspec.Struct, frozen=True, array_like=True):
    blocks: list[ReadBlock]
    slots: dict[Subject, int]
    """How many there are of each sort, even if no signal is about that sort."""


class WantedRows(msgspec.Struct, frozen=True, array_like=True):
    """All of one consumer's bits, from which it follows plans."""

    shape: FleetShape
    bits: dict[Subject, bytes]


class Stretch(msgspec.Struct, frozen=True, array_like=True):
    """The changes that edits have made since the last stretch, and then the frames up to the next edit."""

    shape: FleetShape | None
    """It is None if it is as before."""
    readers: dict[Subject, tuple[bytes, bytes]]
    """Some slots in four bytes each, and their new readers in eight, with one bit for each consumer."""
    end: int
    """The position before which its frames lie."""


class FrameRange(msgspec.Struct, frozen=True, array_like=True):
    """All the frames of a stretch of the log."""

    first_index: int
    last_index: int
    start: int
    end: int
    """These two are the position of the first row, and the position after the last."""
    rows: int


class RowPlan(msgspec.Struct, frozen=True, array_like=True):
    consumer: int
    range: FrameRange | None
    """It is None if the plan only changes bits."""
    stretches: list[Stretch]
    withheld: bytes
    """The positions, in eight bytes each, of the rows that nobody may take by their bits."""
    named: list[PackedSamples]
    """The consumer's rows that needed names, as they have been resolved."""
    frames: list[bytes]
    """The opened frames of its range, and perhaps others. Between processes this is sent empty, and the
    consumer fills it from its machine's cache."""
