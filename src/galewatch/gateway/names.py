"""A gateway's copy of the catalog, which numbers events on their way in and names them on their way out.

The copy may be a second old. That costs no evidence: an event that it cannot number carries its own names,
and the gate numbers it.
"""

import asyncio
import contextlib
from collections import deque
from typing import NoReturn

import msgspec
import numpy as np

from galewatch.errors import Unavailable
from galewatch.evidence.frame import Frame
from galewatch.evidence.index import SeriesIndex
from galewatch.gate import api
from galewatch.gate.client import GateClient
from galewatch.ingest.subjects import Directory
from galewatch.policy.catalog import STRAY, Catalog, Key

REFRESH_EVERY_S = 1.0
SLOW_S = 60.0
"""For calls whose cost grows with the inventory."""
CLOSED_KEPT = 2
"""Readers go through the log in order, so they need few closed epochs at a time."""


class Names:
    def __init__(self, gates: GateClient) -> None:
        self._gates = gates
        self.index = SeriesIndex(Catalog(), {})
        self.directory, self._directory_position = Directory(), -1
        self._refreshing = asyncio.Lock()
        self._closed = deque[Catalog](maxlen=CLOSED_KEPT)

    async def keep_current(self) -> NoReturn:
        while True:
            with contextlib.suppress(Unavailable):
                await self.refresh(0)
            await asyncio.sleep(REFRESH_EVERY_S)

    async def refresh(self, log_index: int) -> SeriesIndex:
        """Learns every name that was given up to this entry of the log."""
        async with self._refreshing:
            version = self.index.catalog.version
            news = await self._gates.ask_any(api.NAMES, api.NamesWanted(log_index, version or -1), SLOW_S)
            if news.catalog is not None:
                self.index = await asyncio.to_thread(SeriesIndex, news.catalog, news.signals)
            present = np.unpackbits(np.frombuffer(news.present, np.uint8)).view(np.bool_)
            self.index.follow(news.version, news.named, present)
            aliases = await self._gates.ask_any(api.ALIASES, self._directory_position, SLOW_S)
            directory = Directory() if aliases.is_whole else self.directory
            directory.update(aliases.hosts, aliases.services)
            self.directory, self._directory_position = directory, aliases.position
            return self.index

    async def catalog_of(self, frame: Frame) -> Catalog:
        """A frame gives the oldest version of its batches, so it may hold names that came after that."""
        index, version = self.index, frame.catalog_version
        if version >= index.catalog.epoch_start:
            series = frame.columns[0][frame.columns[0] != STRAY]
            is_known = series.max(initial=0) < index.catalog.size and index.named.take(series).all()
            if version > index.catalog.version or not is_known:
                await self.refresh(frame.entry.index)
        return await self.catalog(version)

    async def keys_of(self, series: list[int], version: int) -> list[Key]:
        catalog = await self.catalog(version)
        return [key for key in catalog.keys_of(np.array(series, np.int64)) if key]

    async def catalog(self, version: int) -> Catalog:
        """The one that reads a frame of this version. The copy must be at least that new."""
        if version >= self.index.catalog.epoch_start:
            return self.index.catalog
        for catalog in self._closed:
            if catalog.epoch_start <= version <= catalog.version:
                return catalog
        stored = await self._gates.ask_any(api.CLOSED_CATALOG, version, SLOW_S)
        if stored is None:
            raise Unavailable(f"the gate does not have the catalog of version {version} yet")
        self._closed.append(catalog := await asyncio.to_thread(msgspec.json.decode, stored, type=Catalog))
        return catalog
