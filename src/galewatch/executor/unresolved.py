"""The trouble pages of this machine that have not been resolved, kept on disk for the next executor."""

from pathlib import Path

from galewatch.actuators.pager import Page
from galewatch.cluster.kept import Kept


class Unresolved:
    def __init__(self, path: Path) -> None:
        self._kept = Kept(path, dict[str, Page])
        self._pages, self._inherited = dict(self._kept.saved), dict(self._kept.saved)

    def add(self, pages: list[Page]) -> None:
        for page in pages:
            self._pages[page.key] = page
            self._inherited.pop(page.key, None)

    async def save(self) -> None:
        await self._kept.save(self._pages)

    def resolved(self, page: Page) -> None:
        self._pages.pop(page.key, None)

    def take_inherited(self) -> list[Page]:
        """Those that an earlier executor raised, and this one has not."""
        pages, self._inherited = list(self._inherited.values()), {}
        return pages
