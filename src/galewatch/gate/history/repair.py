"""Keeps a member's snapshots and chunks whole: scrubs them, fetches what is missing, and archives them."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import NoReturn

from galewatch.cluster.config import LocalMachine, Machine
from galewatch.errors import Malformed, Unavailable
from galewatch.gate.client import GateClient
from galewatch.gate.history import snapshot
from galewatch.gate.history.archiver import HistoryArchiver, snapshots_to_archive
from galewatch.gate.history.files import Files, check, number_in, unpack
from galewatch.gate.history.rows import History
from galewatch.log.client import LogClient
from galewatch.log.ledger.attestations import Seal
from galewatch.trouble import Trouble

log = logging.getLogger(__name__)

REPAIR_EVERY_S = 1.0
FETCHES_AT_ONCE = 4
LOST_RETRY_S = 10.0
SCRUB_BYTES_PER_S = 1 << 20
_OF_SEALS = snapshot.KIND, snapshot.PART_KIND


class Lost(Unavailable):
    """Every other member has said that it lacks a file, and the archive has not supplied it."""


class Repair:
    def __init__(
        self, local_machine: LocalMachine, files: Files, log_client: LogClient, gates: GateClient
    ) -> None:
        self._files, self._gates, self._archiver = (
            files,
            gates,
            HistoryArchiver(local_machine, files, log_client),
        )
        # What this member should hold.
        self.seals: list[Seal] = []
        self.history: History | None = None
        self.in_use: Callable[[], str | None] = lambda: None
        """Names the manifest from which a new shard would start. It stays, however far the others seal."""
        self._lost: set[str] = set()
        self._lender: Machine | None = None
        self._parts: dict[str, list[str]] = {}
        """The files that each manifest names, once it has been read."""

    @property
    def _chunk_names(self) -> list[str]:
        """Newest first, since those are read most."""
        return self.history.chunk_names[::-1] if self.history else []

    @property
    def complete(self) -> bool:
        """The newest seal may still be being written. Until then, the one before and the log stand for it."""
        if self.history is None:
            return False
        wanted = [*self._chunk_names, *self._files_of(seal.snapshot for seal in self.seals[:-1])]
        is_read = all(seal.snapshot in self._parts or seal.snapshot in self._lost for seal in self.seals[:-1])
        return is_read and all(name in self._files or name in self._lost for name in wanted)

    def _files_of(self, manifests: Iterable[str]) -> list[str]:
        """Each comes after its parts, as far as those are known."""
        return [name for one in manifests for name in (*self._parts.get(one, ()), one)]

    def holds(self, manifest: str) -> bool:
        return manifest in self._parts and all(name in self._files for name in self._files_of([manifest]))

    def read_manifests(self, names: Iterable[str]) -> None:
        """Blocks. It passes over those that are not on this disk."""
        for name in names:
            if name not in self._parts and (content := self._files.content(name)):
                self._parts[name] = snapshot.parts_named_by(content)

    @property
    def troubles(self) -> list[Trouble]:
        """A lost snapshot is none: the running gates make a new one."""
        troubles = []
        if lost := sorted(name for name in self._lost if not name.startswith(_OF_SEALS)):
            summary = f"No member holds {len(lost)} files of the decision history. The first is {lost[0]}"
            troubles.append(Trouble("history_lost", summary))
        return troubles

    async def content(self, name: str) -> bytes:
        """From this disk, a peer or the archive. A full disk only means that the copy is not kept."""
        if content := await asyncio.to_thread(self._files.content, name):
            return content
        await self._keep(name, packed := await self._fetch(name))
        return await asyncio.to_thread(unpack, name, packed)

    async def _keep(self, name: str, packed: bytes) -> bool:
        try:
            await asyncio.to_thread(self._files.copy_in, name, packed)
        except OSError as error:
            log.warning("%s cannot be kept: %s", name, error)
            return False
        return True

    async def gather(self, manifest: str) -> dict[str, bytes]:
        """Makes sure that a seal's files are sound and on this disk, or raises `Unavailable`.

        Returns those for which the disk has no room, as they are stored.
        """
        unkept: dict[str, bytes] = {}

        async def gather_some(names: Iterable[str]) -> None:
            for name in names:
                if not await asyncio.to_thread(self._files.scrub, name):
                    packed = await self._fetch(name)
                    if not await self._keep(name, packed):
                        unkept[name] = packed

        await gather_some([manifest])
        if not (content := await asyncio.to_thread(self._files.content, manifest, unkept)):
            raise Unavailable(f"{manifest} has just been dropped")
        parts = self._parts[manifest] = snapshot.parts_named_by(content)
        waiting = iter(parts)
        gatherers = (gather_some(waiting) for _ in range(FETCHES_AT_ONCE))
        for error in filter(None, await asyncio.gather(*gatherers, return_exceptions=True)):
            raise error
        return unkept

    async def sealed(self, manifest: str) -> snapshot.Sealed:
        content_of = partial(self._files.content, unkept=await self.gather(manifest))
        return await asyncio.to_thread(snapshot.Sealed, manifest, content_of)

    def drop_snapshots(self, before: int, kept: Sequence[Seal] = ()) -> None:
        """Blocks. Later ones stay, since the log may know of seals that the caller does not."""
        manifests = {*(seal.snapshot for seal in (*kept, *self.seals)), *filter(None, [self.in_use()])}
        # Any part with the number of a manifest that has not been read may belong to it.
        unread = {number_in(name) for name in manifests if name not in self._parts}
        wanted = set(self._files_of(manifests))
        for name in (*reversed(self._files.names()), *self._files.drafts()):
            is_old = name.startswith(_OF_SEALS) and number_in(name) < before and name not in wanted
            if is_old and not (name.startswith(snapshot.PART_KIND) and number_in(name) in unread):
                self._parts.pop(name, None)
                self._files.remove(name)

    # Fetching

    async def keep_repairing(self) -> NoReturn:
        loop, retry_at = asyncio.get_running_loop(), 0.0
        while True:
            seals = self.seals  # After the pause, our own gate has most likely written the newest.
            await asyncio.sleep(REPAIR_EVERY_S)
            await asyncio.to_thread(self._files.look_again)
            wanted = self._files_of(seal.snapshot for seal in reversed(seals) if seal in self.seals)
            wanted += self._chunk_names
            missing = [name for name in wanted if name not in self._files]
            self._lost.intersection_update(missing)
            if loop.time() < retry_at:
                missing = [name for name in missing if name not in self._lost]
            else:
                retry_at = loop.time() + LOST_RETRY_S
            await self.fetch_all(missing)
            if unread := [seal.snapshot for seal in reversed(self.seals) if seal.snapshot not in self._parts]:
                await asyncio.to_thread(self.read_manifests, unread)
                await self.fetch_all([name for one in unread for name in self._parts.get(one, ())])
            if seals := self.seals:
                await asyncio.to_thread(self.drop_snapshots, seals[-1].index)

    async def fetch_all(self, names: list[str]) -> bool:
        """Says whether each is now on this disk, or on nobody's."""
        waiting = iter([name for name in names if name not in self._files])

        async def fetch_some() -> None:
            for name in waiting:
                try:
                    await asyncio.to_thread(self._files.copy_in, name, await self._fetch(name))
                except Unavailable as error:
                    # An old snapshot is not worth waiting for a member that is down.
                    if isinstance(error, Lost) or name.startswith(_OF_SEALS):
                        self._lost.add(name)
                except OSError:
                    return  # The log reports a disk that takes no writes.

        await asyncio.gather(*(fetch_some() for _ in range(FETCHES_AT_ONCE)))
        return all(name in self._files or name in self._lost for name in names)

    async def _fetch(self, name: str) -> bytes:
        silent = []
        for peer in sorted(self._gates.peers(), key=lambda peer: peer != self._lender):
            try:
                if packed := await self._gates.file_of(peer, name):
                    await asyncio.to_thread(check, name, packed)
                    self._lender = peer
                    return packed
            except (Unavailable, Malformed):
                silent.append(peer.name)
        with contextlib.suppress(Unavailable, Malformed):
            packed = await self._archiver.fetch(name)
            await asyncio.to_thread(check, name, packed)
            return packed
        if silent:
            raise Unavailable(f"{name} has yet to be fetched: {', '.join(silent)} may have it")
        raise Lost(f"no member holds {name}, and no archive has supplied it")

    # Scrubbing and archiving

    async def keep_archiving(self) -> NoReturn:
        await self._archiver.keep_archiving(
            lambda: self._chunk_names + self._files_of(filter(self.holds, snapshots_to_archive(self.seals)))
        )

    async def keep_scrubbing(self) -> NoReturn:
        while True:
            await asyncio.sleep(REPAIR_EVERY_S)
            for name in self._files.names():
                checked_bytes = await asyncio.to_thread(self._files.scrub, name)
                await asyncio.sleep(max(REPAIR_EVERY_S, checked_bytes / SCRUB_BYTES_PER_S))
