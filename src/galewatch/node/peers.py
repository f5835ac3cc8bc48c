"""What a supervisor learns by keeping in touch with those of the log's members."""

import asyncio
import contextlib
from typing import NoReturn

from galewatch.cluster.config import Port, Site
from galewatch.errors import Unavailable
from galewatch.trouble import Trouble
from galewatch.wire import machine
from galewatch.wire.rpc import Link

ASK_EVERY_S = 1.0
ANSWER_S = 4.0


class Peers:
    def __init__(self, site: Site) -> None:
        self._site = site
        others = [one for one in site.cluster.log_machines if one.name != site.machine.name]
        self._links = [Link(site, one, Port.SUPERVISOR) for one in others]
        self._statuses: dict[str, machine.MachineStatus] = {}
        self._superseded: asyncio.Future[int] = asyncio.get_running_loop().create_future()

    @property
    def trouble(self) -> Trouble | None:
        name = self._site.machine.name
        if refusers := [link.machine.name for link in self._links if link.welcome and link.welcome.twin]:
            return Trouble(
                "twin",
                f"This process at {self._site.machine.host}:{self._site.machine.port} is a second {name}: "
                f"{', '.join(refusers)} reach another at {name}'s address. It takes no part. Stop it.",
            )
        return None

    @property
    def unpaged(self) -> list[Trouble]:
        return [
            Trouble(f"{name}/{trouble.key}", trouble.summary)
            for name, status in self._statuses.items()
            for trouble in status.troubles
            if not status.pages
        ]

    async def newer_generation(self) -> int:
        """Keeps asking, and returns only if a peer knows of a later recovery than this machine does."""
        async with asyncio.TaskGroup() as group:
            askers = [group.create_task(self._keep_asking(link)) for link in self._links]
            generation = await self._superseded
            for asker in askers:
                asker.cancel()
        return generation

    async def _keep_asking(self, link: Link) -> NoReturn:
        name = link.machine.name
        with contextlib.closing(link):
            while True:
                try:
                    self._statuses[name] = await link.call(machine.STATUS, None, ANSWER_S)
                except Unavailable:
                    self._statuses.pop(name, None)
                theirs = link.welcome.generation if link.welcome else 0
                if theirs > self._site.cluster.generation and not self._superseded.done():
                    self._superseded.set_result(theirs)
                await asyncio.sleep(ASK_EVERY_S)
