"""The labels with which a batch of placed telemetry was sent.

Every batch has its own table, so an event reads back whole for as long as its own entry can be read. Only
readers of the log open a table. Labels that the fold needs are in their row's `Detail` instead.
"""

from collections.abc import Sequence
from itertools import count
from typing import NamedTuple

import msgspec
import numpy as np

from galewatch.evidence.frames.provenance import OF_LABELS
from galewatch.native.library import Integers

IN_DETAIL = msgspec.msgpack.encode({})
"""Stands for labels that are in their row's `Detail`."""
LONG_LIST = b"\xdd"
"""Begins a MessagePack list. Its length follows, in four bytes."""

_PAIR = b"\x92"
_table = msgspec.msgpack.Decoder(tuple[bytes, list[msgspec.Raw]])
_labels = msgspec.msgpack.Decoder(dict[str, str])


class Sent(NamedTuple):
    labels: dict[str, str]
    known: int
    """The `provenance` that goes with them."""


def pack_table(labels: Sequence[bytes], kinships: Integers) -> bytes:
    """Takes each row's labels as MessagePack, or no bytes if it is not placed. Equal ones are stored once."""
    numbers = dict(zip(dict.fromkeys([b"", *labels]), count()))
    column = np.fromiter(map(numbers.__getitem__, labels), np.int64, len(labels)) | kinships & OF_LABELS
    differences = msgspec.msgpack.encode(np.diff(column, prepend=0).astype("<i8").tobytes())
    return b"".join([_PAIR, differences, LONG_LIST, (len(numbers) - 1).to_bytes(4, "big"), *numbers])


class LabelTable:
    def __init__(self, packed: bytes) -> None:
        differences, self._sets = _table.decode(packed)
        self._column = np.frombuffer(differences, "<i8").cumsum()

    def at(self, row: int) -> Sent | None:
        """None if the row is not placed."""
        cell = self._column.item(row)
        number = cell & ~OF_LABELS
        return Sent(_labels.decode(self._sets[number - 1]), cell & OF_LABELS) if number else None
