"""The trouble pages of this machine that have not been resolved, kept on disk for the next executor."""

import asyncio
import contextlib
from pathlib import Path

import msgspec

from galewatch.actuators.pager import Page
from galewatch.cluster.folder import write_file


class Unresolved:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._saved: dict[str, Page] = {}
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._saved = msgspec.json.decode(path.read_bytes(), type=dict[str, Page])
        self._pages, self._inherited = dict(self._saved), dict(self._saved)

    def add(self, pages: list[Page]) -> None:
        for page in pages:
            self._pages[page.key] = page
            self._inherited.pop(page.key, None)

    async def save(self) -> None:
        if (wanted := dict(self._pages)) != self._saved:
            with contextlib.suppress(OSError):  # The disk may be the trouble. It is tried again.
                await asyncio.to_thread(write_file, self._path, msgspec.json.encode(wanted))
                self._saved = wanted

    def resolved(self, page: Page) -> None:
        self._pages.pop(page.key, None)

    def take_inherited(self) -> list[Page]:
        """Those that an earlier executor raised, and this one has not."""
        pages, self._inherited = list(self._inherited.values()), {}
        return pages
