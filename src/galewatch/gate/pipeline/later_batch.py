"""Takes the splitting, compacting and encoding of a shard's rows off the dealer's thread."""

import threading
from typing import Any, cast

import msgspec
from msgspec.structs import replace

from galewatch.evidence.frames.dealing import RoutedRows
from galewatch.gate.messages import ShardBatch


class LaterBatch:
    """Calling it, on any thread, returns the encoded batch. From then on it holds only those bytes."""

    def __init__(self, batch: ShardBatch, rows: RoutedRows, shard: int, is_far: bool) -> None:
        """The commands are encoded at once, since they may refer to what the dealer goes on to change."""
        commands = msgspec.msgpack.encode(batch.commands)
        self.command_bytes, self._lock = len(commands), threading.Lock()
        self._held: tuple[ShardBatch, RoutedRows] | bytes = (
            replace(batch, commands=cast(Any, msgspec.Raw(commands))),
            rows,
        )
        self._shard, self._is_far = shard, is_far

    def __call__(self) -> bytes:
        with self._lock:
            if isinstance(self._held, tuple):
                batch, rows = self._held
                self._held = msgspec.msgpack.encode(replace(batch, rows=rows.take(self._shard, self._is_far)))
            return self._held
