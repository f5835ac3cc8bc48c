"""The evidence of a run that is too large to read back whole, as its senders kept it.

Each load process leaves a *sender's set* in the record's `sent` folder: a list of the subjects that stir
among its own, and all their events, with the positions that the cluster acknowledged. A calm subject calls
for no action, so its events are left out.

    sent/SET.json        the `SentSet`
    sent/PRODUCER.zst    that producer's `Excerpt`s, in order
"""

import struct
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

_HEADER = struct.Struct("<II")
"""An excerpt's number of events, and the bytes of their lines."""


class SentSet(msgspec.Struct, frozen=True):
    name: str
    subjects: list[str]
    producers: list[str]


class Excerpt(NamedTuple):
    """Some of the events of one acknowledged batch."""

    positions: NDArray[np.int64]
    lines: bytes
    """One line of JSON for each position, as it was sent."""


def write_set(record: Path, sent: SentSet) -> None:
    (record / "sent" / f"{sent.name}.json").write_bytes(msgspec.json.encode(sent))


def read_sets(record: Path) -> list[SentSet]:
    return [
        msgspec.json.decode(path.read_bytes(), type=SentSet) for path in sorted(record.glob("sent/*.json"))
    ]


def excerpts_path(record: Path, producer: str) -> Path:
    return record / "sent" / f"{producer}.zst"


def write_excerpts(record: Path, producer: str, excerpts: Iterable[Excerpt]) -> None:
    with zstandard.open(excerpts_path(record, producer), "wb", zstandard.ZstdCompressor(1)) as file:
        for positions, lines in excerpts:
            file.write(_HEADER.pack(len(positions), len(lines)) + positions.tobytes() + lines)


def read_excerpts(record: Path, producer: str) -> Iterator[Excerpt]:
    with zstandard.open(excerpts_path(record, producer), "rb") as file:
        while header := file.read(_HEADER.size):
            count, size = _HEADER.unpack(header)
            yield Excerpt(np.frombuffer(file.read(8 * count), np.int64), file.read(size))
