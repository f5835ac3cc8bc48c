"""Sources that cannot be watched, and are read whole every few seconds: a file, and a URL."""

import abc
import asyncio
import time
from collections.abc import Callable
from pathlib import Path
from typing import ClassVar

from yarl import URL

from galewatch.actuators.http import Caller, NoAnswer
from galewatch.discovery import prometheus, targets
from galewatch.discovery.absences import Absences
from galewatch.discovery.handover import HandoverNotes
from galewatch.discovery.reading import compute, read_file
from galewatch.discovery.shares import WHOLE, Share
from galewatch.discovery.source import BUSY_WAIT_MAX_S, Found, SourceFailed
from galewatch.discovery.table import Changed, InventoryTable
from galewatch.errors import InvalidInput
from galewatch.policy.inventory import INVENTORY_BYTES_MAX, parse_inventory
from galewatch.policy.schema import Policy


class _Polled(abc.ABC):
    every_s: ClassVar[float]

    def __init__(self) -> None:
        self._due = 0.0
        self._last: tuple[bytes, InventoryTable, InventoryTable] | None = None
        """The text, the inventory that it was read beside, and what was made of it."""

    @abc.abstractmethod
    async def _fetch(self) -> bytes: ...

    def _parse(self, text: bytes, logged: InventoryTable, policy: Policy) -> InventoryTable:
        return InventoryTable(parse_inventory(text))

    async def read(self, logged: InventoryTable, policy: Policy) -> Found:
        await asyncio.sleep(self._due - time.monotonic())
        try:
            text = await self._fetch()
            if self._last and text == self._last[0] and logged is self._last[1]:
                return Found(self._last[2], Changed())
            fleet = await compute(self._parse, text, logged, policy)
            # What is inferred also depends on the inventory, and on the time.
            self._last = None if fleet.is_inferred else (text, logged, fleet)
            return Found(fleet)
        except (InvalidInput, NoAnswer, OSError) as error:
            raise SourceFailed(str(error)) from None
        finally:
            self._due = time.monotonic() + self.every_s


class FileSource(_Polled):
    every_s = 1.0

    def __init__(self, path: Path) -> None:
        super().__init__()
        self._path = path

    async def _fetch(self) -> bytes:
        return await read_file(self._path, INVENTORY_BYTES_MAX)

    async def close(self) -> None:
        pass


class UrlSource(_Polled):
    every_s = 5.0

    def __init__(
        self, url: Callable[[], URL], handover: HandoverNotes | None = None, share: Share = WHOLE
    ) -> None:
        super().__init__()
        self._share = share
        self._url, self._caller = url, Caller(bytes_max=INVENTORY_BYTES_MAX)
        self._memory = prometheus.ListMemory(Absences(handover))
        self._has_asked_start = False
        self._busy: tuple[float, str] | None = None
        """Until when the server last asked to be left alone, and its words."""

    @property
    def _is_prometheus(self) -> bool:
        return self._url().path.rstrip("/").endswith(targets.PATH)

    async def _fetch(self) -> bytes:
        url = self._url().update_query(state="active") if self._is_prometheus else self._url()
        if self._busy and time.monotonic() < self._busy[0]:
            raise SourceFailed(self._busy[1], is_busy=True)
        answer = await self._caller.call("GET", url)
        if answer.status == 429 or (answer.status >= 500 and answer.retry_after_s):
            until = time.monotonic() + min(answer.retry_after_s, BUSY_WAIT_MAX_S)
            self._busy = until, f"{url.origin()} answered {answer.quoted}"
            raise SourceFailed(self._busy[1], is_busy=True)
        hint = f". To follow a Prometheus, end the URL with {targets.PATH}" if url.path == "/" else ""
        if answer.status != 200:
            raise SourceFailed(f"{url.origin()} answered {answer.quoted}{hint}")
        if answer.body.lstrip().startswith(b"<"):
            raise SourceFailed(f"{url.origin()} answered with a web page, and not JSON{hint}")
        if self._is_prometheus and self._memory.absences.is_uninformed and not self._has_asked_start:
            await self._note_start()
        return answer.body

    async def _note_start(self) -> None:
        """Only a first list needs the server's age. Later ones are compared with the targets seen so far."""
        base = self._url()
        for path, start_in in targets.STARTS.items():
            url = base.with_path(base.path.rstrip("/").removesuffix(targets.PATH) + path)
            answer = await self._caller.call("GET", url.with_query(base.query))
            if (started := start_in(answer.body)) is not None:
                self._memory.absences.server_started_at = time.monotonic() - (time.time() - started)
                break
        self._has_asked_start = True

    def _parse(self, text: bytes, logged: InventoryTable, policy: Policy) -> InventoryTable:
        if not self._is_prometheus:
            return super()._parse(text, logged, policy)
        fleet = InventoryTable(
            prometheus.inventory_of(text, logged, policy.labels, self._memory, time.monotonic(), self._share)
        )
        fleet.is_inferred, fleet.scrape_intervals_s = True, self._memory.intervals_s
        fleet.handover = self._memory.absences.handover()
        return fleet

    async def close(self) -> None:
        await self._caller.close()
