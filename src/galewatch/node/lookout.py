"""A worker's memory of the log, which outlives snapshots of the members. See `log/sightings.py`."""

import asyncio
import contextlib

from galewatch.cluster.config import Site
from galewatch.cluster.folder import write_file
from galewatch.log.client import LogClient
from galewatch.log.sightings import Lookout


async def until_new_generation(site: Site) -> None:
    path, kept = site.data / "sighting", b""
    with contextlib.suppress(OSError):
        kept = path.read_bytes()

    async def keep(sighting: bytes) -> None:
        with contextlib.suppress(OSError):  # With a full disk, it remembers until it restarts.
            await asyncio.to_thread(write_file, path, sighting)

    with contextlib.closing(LogClient(site)) as log:
        lookout, first = Lookout(log, site.cluster.id, site.machine.name, kept, keep), None
        while first in (None, lookout.generation):
            first = lookout.generation
            await lookout.look()
