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
from galewatch.evidence.index import SeriesIndex
from galewatch.gate import api
from galewatch.gate.client import GateClient
from galewatch.policy.catalog import Catalog

REFRESH_EVERY_S = 1.0
SLOW_S = 60.0
"""For calls whose cost grows with the inventory."""
CLOSED_KEPT = 2
"""Readers go through the log in order, so they need few closed epochs at a time."""


class Names:
    def __init__(self, gates: GateClient) -> None:
        self._gates = gates
        self.index = SeriesIndex(Catalog(), {})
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
            return self.index

    async def catalog(self, version: int) -> Catalog:
        """The one that reads a frame of this version. Call `refresh` first, with an index past the frame."""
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
