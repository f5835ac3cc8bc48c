"""A small value that a process keeps on disk for its successor, and can do without."""

import asyncio
import contextlib
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from galewatch.cluster.folder import write_file

Key = TypeVar("Key")
Value = TypeVar("Value")


class Kept(Generic[Key, Value]):
    def __init__(self, path: Path, shape: type[dict[Key, Value]]) -> None:
        self._path = path
        self.saved: dict[Key, Value] = {}
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self.saved = msgspec.json.decode(path.read_bytes(), type=shape)

    async def save(self, items: dict[Key, Value]) -> None:
        if (wanted := dict(items)) != self.saved:
            with contextlib.suppress(OSError):  # The disk may be full. The next call tries again.
                await asyncio.to_thread(write_file, self._path, msgspec.json.encode(wanted))
                self.saved = wanted
