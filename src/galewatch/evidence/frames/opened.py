"""Frames that have been *opened*: their columns are decompressed, so that any row can be read by itself.

Opened frames are one block of bytes, which the processes of a machine can share. It has their number, a table
with a row for each, and then their columns.
"""

from collections.abc import Sequence
from itertools import accumulate
from mmap import mmap
from typing import NamedTuple

import numpy as np

from galewatch.evidence.frames.frame import Frame
from galewatch.log.entries import Entry, Kind
from galewatch.native.deal import Optionals
from galewatch.native.library import Columns, Integers, new_columns
from galewatch.native.pick import FRAME, PackedFrames

_COUNT_BYTES = 8


class OpenedRun(NamedTuple):
    """The frames among some entries. Those that list no rows have been decompressed."""

    frames: list[Frame]

    @classmethod
    def read(cls, entries: Sequence[Entry]) -> "OpenedRun":
        frames = [Frame(entry) for entry in entries if entry.kind is Kind.EVENTS and entry.count]
        _decompress([frame for frame in frames if not frame.listed])
        return cls(frames)

    @property
    def content(self) -> bytes:
        """All of them, opened. If `Samples.read` would raise, so does this."""
        frames = self.frames
        _decompress([frame for frame in frames if not frame.opening])
        opened = [frame.opening for frame in frames if frame.opening]
        sizes = [len(plain) + len(optional) for plain, optional, _ in opened]
        offsets = accumulate(sizes, initial=_COUNT_BYTES + len(frames) * FRAME.itemsize)
        table = [
            (frame.entry.first, frame.entry.count, frame.entry.time, offset, size, in_use)
            for frame, (_, _, in_use), offset, size in zip(frames, opened, offsets, sizes, strict=False)
        ]
        pieces = [len(frames).to_bytes(_COUNT_BYTES), np.array(table, FRAME).tobytes()]
        content = b"".join(pieces + [piece for columns in opened for piece in columns[:2]])
        frames_in(content).check()
        return content


def _decompress(frames: list[Frame]) -> None:
    for frame, opening in zip(frames, Frame.opened(frames) if frames else (), strict=True):
        frame.opening = opening


def frames_in(content: bytes | mmap) -> PackedFrames:
    count = int.from_bytes(content[:_COUNT_BYTES])
    return PackedFrames(np.frombuffer(content, np.uint8), np.frombuffer(content, FRAME, count, _COUNT_BYTES))


def gathered(runs: Sequence[PackedFrames], positions: Integers) -> tuple[Columns, Optionals]:
    """Returns the rows at these ascending positions, each of which must lie in one of the frames."""
    columns, in_use = new_columns(len(positions)), 0
    columns[0][:] = positions
    for frames in runs:
        in_use |= int(np.bitwise_or.reduce(frames.table["optional"]))
    optional = [np.empty(len(positions), np.int64) if in_use >> column & 1 else None for column in range(4)]
    for frames in runs:
        frames.gather(positions, [*columns[1:], *optional])
    return columns, optional
