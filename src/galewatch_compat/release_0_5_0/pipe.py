"""All that this process knows of the cluster it asks of its parent, over standard output and input.

A message is its length in 8 bytes, and then MessagePack. A request is a list that starts with its name, and
gets one reply. The parent ends this process when it cannot answer. `galewatch.gate.released` is that side.

The classes here stand in for those of 0.5.0 that used the network or wrote to the disk.
"""

import logging
import sys
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import msgspec

from galewatch_compat.release_0_5_0.log.entries import Entry, Head

_LENGTH_BYTES = 8


def ask(shape: Any, *request: object) -> Any:
    message = msgspec.msgpack.encode(request)
    sys.stdout.buffer.writelines([len(message).to_bytes(_LENGTH_BYTES), message])
    sys.stdout.buffer.flush()
    if not (length := int.from_bytes(sys.stdin.buffer.read(_LENGTH_BYTES))):
        sys.exit("the parent process has gone")
    return msgspec.msgpack.decode(sys.stdin.buffer.read(length), type=shape)


class LogHandler(logging.Handler):
    def emit(self, record: logging.LogRecord) -> None:
        ask(None, "log", record.levelno, self.format(record))


class LogClient:
    async def barrier(self) -> Head:
        return ask(Head, "head")

    async def entries(self, from_index: int, _wait_s: float = 0.0) -> list[Entry]:
        return ask(list[Entry], "entries", from_index)

    async def entries_at(self, position: int, count: int) -> list[Entry]:
        return ask(list[Entry], "entries_at", position, count)


class Files:
    def create(self, kind: str, number: int, content: Iterable[bytes], level: int) -> str:
        """The parent stores a chunk of history, and answers with its name. A snapshot is the result."""
        return ask(str, "file", kind, number, b"".join(content), level)


@dataclass
class Settings:
    """0.4.0's settings, as `galewatch.gate.released.reconcile` has reconciled them."""

    values: dict[str, str]
    disputes: dict[str, str]
    compared: frozenset[str]
    only_actuator: str | None
