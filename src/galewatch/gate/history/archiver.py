"""Copies chunks of the history, and now and then a snapshot, to the log's archive, and fetches them back.

Chunks are small, so they also stay on each member's disk. No read of a decision depends on the archive.
"""

import asyncio
import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn, TypeVar

from galewatch.cluster.config import LocalMachine
from galewatch.errors import Unavailable
from galewatch.gate.history.files import Files
from galewatch.log.archive.archive import Archive
from galewatch.log.archive_setting import Archives
from galewatch.log.client import LogClient
from galewatch.log.ledger.attestations import Seal

log = logging.getLogger(__name__)

T = TypeVar("T")

ARCHIVE_EVERY_S = 5.0
SNAPSHOT_ARCHIVED_EVERY = 256
"""In periods between seals. The log's entries are in the archive too, and lead on from there."""
FETCH_S = 10.0
KEEP_S = 120.0


def snapshots_to_archive(seals: list[Seal]) -> list[str]:
    first_of_period = {seal.number // SNAPSHOT_ARCHIVED_EVERY: seal for seal in reversed(seals)}
    return [seal.snapshot for seal in first_of_period.values()]


class HistoryArchiver:
    def __init__(self, local_machine: LocalMachine, files: Files, log_client: LogClient) -> None:
        self._local_machine, self._files, self._log = local_machine, files, log_client
        self._archive = Archive.of(local_machine, Archives())
        self._archived: set[str] = set()
        """What this process has read back from the present archive. So a restart scrubs that too."""
        self._thread = ThreadPoolExecutor(1, "archive")
        """Its own, since a call to a dead network mount never returns."""

    async def fetch(self, name: str) -> bytes:
        return await self._in_thread(FETCH_S, (await self._current()).fetch, name)

    async def keep_archiving(self, wanted: Callable[[], list[str]]) -> NoReturn:
        """The log's member watches the same archive, and reports the trouble if it keeps failing."""
        failure = ""
        while True:
            # Zones differ, so that one member uploads and the others only check.
            await asyncio.sleep(ARCHIVE_EVERY_S * (1 + self._local_machine.machine.zone / 2))
            try:
                await self._archive_all(wanted())
            except Unavailable as error:
                if str(error) != failure:
                    log.warning("decisions are not being archived: %s", error)
                failure = str(error)

    async def _archive_all(self, wanted: list[str]) -> None:
        archive = await self._current()
        names = [name for name in wanted if name not in self._archived]
        if not names or not archive.archives.created:
            return
        await self._in_thread(KEEP_S, archive.check, [member.name for member in await self._log.members()])
        for name in names:
            if packed := await asyncio.to_thread(self._files.packed, name):
                await self._in_thread(KEEP_S, archive.keep, name, packed)
                if archive is self._archive:
                    self._archived.add(name)

    async def _current(self) -> Archive:
        archives = (await self._log.status()).archives
        if archives != self._archive.archives:
            self._archive = Archive.of(self._local_machine, archives)
            self._archived = set()
        return self._archive

    async def _in_thread(self, timeout_s: float, work: Callable[..., T], *arguments: object) -> T:
        try:
            async with asyncio.timeout(timeout_s):
                return await asyncio.get_running_loop().run_in_executor(self._thread, work, *arguments)
        except TimeoutError:
            raise Unavailable(f"the archive did not answer within {timeout_s:g} s") from None
