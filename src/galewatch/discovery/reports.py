"""Tells the log that sources have been read. Each record ends a round, so one machine's reports share one."""

import asyncio
import contextlib
from typing import NoReturn

from galewatch.errors import Unavailable
from galewatch.gate.client import GateClient
from galewatch.gate.records import SourceRead, SourcesRead

GAP_S = 2.0


class ReadReports:
    def __init__(self, gates: GateClient) -> None:
        self._gates = gates
        self._waiting: dict[str, SourceRead] = {}
        """By session."""
        self._sending = asyncio.Lock()

    def add(self, read: SourceRead) -> None:
        """For a report that may wait a moment, or be lost."""
        self._waiting[read.session] = read

    async def send(self, read: SourceRead) -> None:
        """Returns once the report is in the log. Raises `Unavailable`."""
        async with self._sending:  # An older report must not overtake it.
            self.add(read)
            await self._flush()

    async def keep_sending(self) -> NoReturn:
        while True:
            await asyncio.sleep(GAP_S)
            with contextlib.suppress(Unavailable):
                async with self._sending:
                    await self._flush()

    async def _flush(self) -> None:
        reads, self._waiting = list(self._waiting.values()), {}
        if reads:
            await self._gates.append(SourcesRead(reads) if len(reads) > 1 else reads[0])
