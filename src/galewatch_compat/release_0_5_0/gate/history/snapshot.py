"""The file that a seal names: the gate's state at one entry, and the decision history up to there."""

from itertools import chain
from typing import Literal

import msgspec

from galewatch_compat.release_0_5_0.capture import Parts
from galewatch_compat.release_0_5_0.gate.history.files import Files
from galewatch_compat.release_0_5_0.gate.history.rows import History

KIND = "snapshot"
_LEVEL = 1
_LENGTH_BYTES = 8


class _Header(msgspec.Struct, frozen=True):
    format: Literal[1]
    history: History


def write(files: Files, index: int, history: History, checkpoint: Parts) -> str:
    """Blocks until the snapshot and the history's new chunks are durable. It changes `history`."""
    history.write_full_chunks(files)
    header = msgspec.msgpack.encode(_Header(1, history))
    return files.create(KIND, index, chain([len(header).to_bytes(_LENGTH_BYTES), header], checkpoint), _LEVEL)


def parse(content: bytes) -> tuple[History, bytes]:
    """The history, and the gate's checkpoint."""
    end = _LENGTH_BYTES + int.from_bytes(content[:_LENGTH_BYTES])
    return msgspec.msgpack.decode(content[_LENGTH_BYTES:end], type=_Header).history, content[end:]
