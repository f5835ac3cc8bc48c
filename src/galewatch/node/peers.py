"""What a supervisor learns by keeping in touch with other machines'.

A log member asks every machine, since a recovery may have kept any of them. The others ask only the members.
The list is the log's and not the folder's, because a retired machine's address may by now be a copy's.
"""

import asyncio
import contextlib
from typing import NoReturn

from galewatch.cluster import roster
from galewatch.cluster.config import ZONES, Machine, Port, Site
from galewatch.errors import Unavailable
from galewatch.trouble import Trouble
from galewatch.wire import machine
from galewatch.wire.rpc import Link

ASK_EVERY_S = 1.0
ANSWER_S = 4.0
REVIEW_EVERY_S = 0.1


class Peers:
    def __init__(self, site: Site) -> None:
        self._site = site
        self.roster = roster.read(site)
        """This machine's own, which its gateway keeps."""
        self._links: dict[Machine, Link] = {}
        self._statuses: dict[Machine, machine.MachineStatus] = {}

    @property
    def trouble(self) -> Trouble | None:
        name = self._site.machine.name
        members = [link for peer, link in self._links.items() if peer.holds_log]
        if refusers := sorted(link.machine.name for link in members if link.welcome and link.welcome.twin):
            return Trouble(
                "twin",
                f"This process at {self._site.machine.host}:{self._site.machine.port} is a second {name}: "
                f"{', '.join(refusers)} reach another at {name}'s address. It takes no part. Stop it.",
            )
        return None

    @property
    def unpaged(self) -> list[Trouble]:
        return [
            Trouble(f"{member.name}/{trouble.key}", trouble.summary)
            for member, status in self._members_heard.items()
            for trouble in status.troubles
            if not status.pages
        ]

    async def newer_generation(self) -> int:
        """Keeps asking, and returns only if a peer knows of a later recovery than this machine does.

        This machine may have been away while that peer was retired. So it first hears the lists of a majority
        of the members, if they answer.
        """
        loop, askers = asyncio.get_running_loop(), dict[Machine, asyncio.Task[None]]()
        unchallenged_at = loop.time()
        async with asyncio.TaskGroup() as group:
            while True:
                self.roster = roster.read(self._site)
                wanted = self._wanted()
                for peer in [peer for peer in wanted if peer not in askers]:
                    self._links[peer] = Link(self._site, peer, Port.SUPERVISOR)
                    askers[peer] = group.create_task(self._keep_asking(self._links[peer]))
                for peer in [peer for peer in askers if peer not in wanted]:
                    askers.pop(peer).cancel()
                    del self._links[peer]
                    self._statuses.pop(peer, None)
                known = (link.welcome.generation for link in self._links.values() if link.welcome)
                if (generation := max(known, default=0)) <= self._site.cluster.generation:
                    unchallenged_at = loop.time()
                elif self._has_heard_a_majority or loop.time() > unchallenged_at + ANSWER_S:
                    break
                await asyncio.sleep(REVIEW_EVERY_S)
            for asker in askers.values():
                asker.cancel()
        return generation

    @property
    def _members_heard(self) -> dict[Machine, machine.MachineStatus]:
        return {peer: status for peer, status in self._statuses.items() if peer.holds_log}

    @property
    def _has_heard_a_majority(self) -> bool:
        return len(self._members_heard) + self._site.machine.holds_log > ZONES // 2

    def _wanted(self) -> dict[Machine, None]:
        """In order, unlike a set, so that a simulated run repeats."""
        own, lists = self._site.machine, [status.roster for status in self._members_heard.values()]
        newest = max([self.roster, *filter(None, lists)], key=lambda one: (one.index, -len(one.unmet)))
        listed = (self._site.locate(one) for one in newest.machines if one not in newest.unmet)
        return {one: None for one in listed if one.name != own.name and (one.holds_log or own.holds_log)}

    async def _keep_asking(self, link: Link) -> NoReturn:
        with contextlib.closing(link):
            while True:
                try:
                    self._statuses[link.machine] = await link.call(machine.STATUS, None, ANSWER_S)
                except Unavailable:
                    self._statuses.pop(link.machine, None)
                await asyncio.sleep(ASK_EVERY_S)
