"""A worker's memory of the log, which outlives snapshots of the members. See `log/archive/sightings.py`."""

import asyncio
import contextlib

from galewatch.cluster.config import LocalMachine
from galewatch.cluster.folder import write_file
from galewatch.log.archive import sightings
from galewatch.log.archive.sightings import RewindDetector, Sighting
from galewatch.log.client import LogClient


class WorkerRewindDetector:
    def __init__(self, local_machine: LocalMachine) -> None:
        self._local_machine, self._path = (
            local_machine,
            local_machine.data / f"sighting-{local_machine.cluster.generation}",
        )
        """One for each recovery's bundle: what it saw in a drill says nothing of the original."""
        self._last: Sighting | None = None
        with contextlib.suppress(OSError):
            self._last = sightings.unpack(self._path.read_bytes())

    async def tell(self, _: None) -> Sighting | None:
        return self._last

    async def until_new_generation(self) -> None:
        local_machine = self._local_machine
        with contextlib.closing(LogClient(local_machine)) as log:
            lookout, first = (
                RewindDetector(
                    log, local_machine.cluster.id, local_machine.machine.name, self._last, self._keep
                ),
                None,
            )
            while first in (None, lookout.generation):
                first = lookout.generation
                await lookout.look()
                self._last = lookout.last

    async def _keep(self, sighting: bytes) -> None:
        self._last = sightings.unpack(sighting)
        with contextlib.suppress(OSError):  # With a full disk, it remembers until it restarts.
            await asyncio.to_thread(write_file, self._path, sighting)
