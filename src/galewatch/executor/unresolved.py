"""The trouble pages of this machine that may be firing, kept on disk for the next executor.

A page is noted before it is sent, and stays until every receiver and peer has taken its resolve. The file has
its room from the start and is written in place, since one of the troubles is a full disk.
"""

import asyncio
import contextlib
import os
from pathlib import Path

import msgspec

from galewatch.actuators.receivers.messages import Page
from galewatch.bell import Bell

FILE_BYTES = 16 << 10


class Unresolved:
    def __init__(self, path: Path) -> None:
        self._path, self._bell = path, Bell()
        self._pages: dict[str, Page] = {}
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._pages = msgspec.json.decode(path.read_bytes(), type=dict[str, Page])
        self._saved: dict[str, Page] | None = None

    def add(self, pages: list[Page]) -> None:
        self._pages.update((page.key, page) for page in pages)

    def all_but(self, standing: list[Page]) -> list[Page]:
        return [self._pages[key] for key in self._pages.keys() - {page.key for page in standing}]

    def forget(self, keys: set[str]) -> None:
        for key in keys:
            del self._pages[key]

    async def save(self) -> None:
        if (wanted := dict(self._pages)) != self._saved:
            with contextlib.suppress(OSError):  # The next call tries again.
                await asyncio.to_thread(self._write, wanted)
                self._saved = wanted
                self._bell.ring()

    async def await_saving(self, page: Page, patience_s: float) -> None:
        await self._bell.wait(lambda: page.key in (self._saved or ()), patience_s)

    def _write(self, pages: dict[str, Page]) -> None:
        with open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            size = max(FILE_BYTES, os.fstat(file.fileno()).st_size)
            file.write(msgspec.json.encode(pages).ljust(size))
            file.flush()
            os.fsync(file.fileno())
