"""What a supervisor learns by keeping in touch with other machines'.

A log member asks every machine, since a recovery may have kept any of them. The others ask only the members.
The list is the log's and not the folder's, because a retired machine's address may by now be a copy's.

Any list may be stale. So no sighting of a later generation is taken on trust, not even our own:
it is passed on with the age of the list that it rests on, and it counts only while no newer list refutes it.
"""

import asyncio
import contextlib
import logging
from typing import NoReturn

import msgspec

from galewatch.cluster import roster
from galewatch.cluster.config import ZONES, LocalMachine, Machine, Port
from galewatch.cluster.folder import write_json
from galewatch.errors import Unavailable
from galewatch.notifier import Notifier
from galewatch.trouble import Trouble
from galewatch.wire import machine
from galewatch.wire.machine import LaterGeneration
from galewatch.wire.rpc import Link

log = logging.getLogger(__name__)

ASK_EVERY_S = 1.0
ANSWER_S = 4.0
REVIEW_EVERY_S = 0.1
"""While a peer is silent or there is a sighting. Otherwise it is as often as peers are asked."""


class PeerMachines:
    def __init__(self, local_machine: LocalMachine) -> None:
        self._local_machine = local_machine
        self.roster = roster.read(local_machine)
        """This machine's own, which its gateway keeps."""
        self._links: dict[Machine, Link] = {}
        self._statuses: dict[Machine, machine.MachineStatus] = {}
        self.notifier = Notifier()
        """It notifies when a call to a peer has failed or brought news, and when the sighting changes."""
        self._file = local_machine.witness.with_name(f"{local_machine.machine.name}.sighting")
        self.sighting: LaterGeneration | None = None
        """The weightiest that still stands."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            kept = msgspec.json.decode(self._file.read_bytes(), type=LaterGeneration | None)
            self.sighting = kept if kept and self._stands(kept, self.roster) else None

    @property
    def superseded_by(self) -> int:
        """The generation for which this machine must stand down, or 0."""
        return self.sighting.generation if self.sighting and self.sighting.is_borne_out else 0

    @property
    def trouble(self) -> Trouble | None:
        name = self._local_machine.machine.name
        members = [link for peer, link in self._links.items() if peer.holds_log]
        if refusers := sorted(link.machine.name for link in members if link.welcome and link.welcome.twin):
            return Trouble(
                "twin",
                "This process at "
                f"{self._local_machine.machine.host}:{self._local_machine.machine.port} is a second {name}: "
                f"{', '.join(refusers)} reach another at {name}'s address. It takes no part. Stop it.",
            )
        if self.sighting and not self.sighting.is_borne_out:
            seen = self.sighting.machine
            return Trouble(
                "sighting",
                f"A recovered machine of another name answered at {seen.name}'s address. Too few members are "
                f"in reach to tell whether it replaces this cluster, or {seen.name} has been retired.",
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

    async def watch(self) -> None:
        """Keeps asking, and never returns."""
        askers = dict[Machine, asyncio.Task[None]]()
        async with asyncio.TaskGroup() as group:
            while True:
                self.roster = roster.read(self._local_machine)
                told = (status.roster for status in self._members_heard.values())
                lists = [one for one in (self.roster, *told) if one]
                newest = max(lists, key=lambda one: (one.index, -len(one.unmet)))
                wanted = self._wanted(newest)
                for peer in [peer for peer in wanted if peer not in askers]:
                    self._links[peer] = Link(
                        self._local_machine, roster.locate(self._local_machine, peer), Port.SUPERVISOR
                    )
                    askers[peer] = group.create_task(self._keep_asking(peer, self._links[peer]))
                for peer in [peer for peer in askers if peer not in wanted or self._has_moved(peer)]:
                    askers.pop(peer).cancel()
                    del self._links[peer]
                    self._statuses.pop(peer, None)
                self._review(newest)
                if self._is_calm():
                    await self.notifier.wait(lambda: not self._is_calm(), ASK_EVERY_S)
                else:
                    await asyncio.sleep(REVIEW_EVERY_S)

    def _is_calm(self) -> bool:
        """Whether all peers answer, which none of a later generation would, and all tell the same story."""
        own, statuses = self.roster, self._statuses.values()
        return (
            not self.sighting
            and len(statuses) == len(self._links)
            and not any(one.sighting for one in statuses)
            and all(one.roster and one.roster.machines == own.machines for one in statuses)
            and not own.unmet
        )

    def _has_moved(self, peer: Machine) -> bool:
        dialled = self._links[peer].machine
        return dialled != peer and dialled != roster.locate(self._local_machine, peer)

    def _review(self, newest: roster.RosterFile) -> None:
        heard = self._members_heard.values()
        seen = [self.sighting, *(status.sighting for status in heard)]
        if newest.index:  # The folder's list has no known age, so nothing could ever refute it.
            seen += [
                LaterGeneration(link.welcome.generation, peer, newest.index, link.welcome.name == peer.name)
                for peer, link in self._links.items()
                if link.welcome
            ]
        standing = (one for one in seen if one and self._stands(one, newest))
        found = max(standing, key=lambda one: (one.is_borne_out, one.generation, one.index), default=None)
        lists = [status.roster for status in heard] + [self.roster] * self._local_machine.machine.holds_log
        if found and sum(bool(one and one.index) for one in lists) > ZONES // 2:
            found = msgspec.structs.replace(found, is_borne_out=True)
        if found != self.sighting:
            self.sighting = found
            self.notifier.notify()
            try:
                self._file.parent.mkdir(exist_ok=True)
                write_json(self._file, found)
            except OSError as error:
                log.error("a restart of this machine would forget what it knows of a recovery: %s", error)

    def _stands(self, sighting: LaterGeneration, newest: roster.RosterFile) -> bool:
        """One that is listed and answers as this cluster's was retired, and has been added again since."""
        seen = sighting.machine
        is_retired = seen not in newest.machines or seen in newest.unmet or seen in self._statuses
        is_refuted = is_retired and newest.index > sighting.index
        return sighting.generation > self._local_machine.cluster.generation and not is_refuted

    @property
    def _members_heard(self) -> dict[Machine, machine.MachineStatus]:
        return {peer: status for peer, status in self._statuses.items() if peer.holds_log}

    def _wanted(self, newest: roster.RosterFile) -> dict[Machine, None]:
        """In order, unlike a set, so that a simulated run repeats."""
        own, listed = self._local_machine.machine, (one for one in newest.machines if one not in newest.unmet)
        return {one: None for one in listed if one.name != own.name and (one.holds_log or own.holds_log)}

    async def _keep_asking(self, peer: Machine, link: Link) -> NoReturn:
        with contextlib.closing(link):
            while True:
                before = self._statuses.get(peer)
                try:
                    self._statuses[peer] = await link.call(machine.STATUS, None, ANSWER_S)
                except Unavailable:
                    self._statuses.pop(peer, None)
                if before is None or before != self._statuses.get(peer):  # A look compares all the rosters.
                    self.notifier.notify()
                await asyncio.sleep(ASK_EVERY_S)
