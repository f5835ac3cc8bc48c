"""Tells a machine from a copy of it.

A copy has every file that the real one has, keys included. The one thing that it lacks is the address. So a
server that is greeted by an instance that it does not know dials the caller's name, and sees who answers.
"""

import asyncio
import contextlib
import dataclasses
from collections.abc import Callable

from galewatch.cluster import roster
from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.wire.fanout import Fanout
from galewatch.wire.link import Link
from galewatch.wire.machine import STATUS


class DialBack:
    def __init__(self, local_machine: LocalMachine) -> None:
        # With no instance of our own, the other side has no reason to dial back in turn.
        self._local_machine = dataclasses.replace(local_machine, instance="")
        self._asking: dict[str, asyncio.Task[str | None]] = {}
        self.log_members: Callable[[], list[Machine]] = list
        """The log's process knows of a newcomer before any roster has it."""

    def ask(self, caller: Machine) -> "asyncio.Task[str | None]":
        """The instance at the address that we have for the caller's name, or None if nothing answers."""
        if caller.name not in self._asking:
            task = self._asking[caller.name] = asyncio.create_task(self._find(caller))
            task.add_done_callback(lambda _: self._asking.pop(caller.name))
        return self._asking[caller.name]

    def close(self) -> None:
        for task in self._asking.values():
            task.cancel()

    async def _find(self, caller: Machine) -> str | None:
        for machine in dict.fromkeys(await self._addresses(caller)):
            with contextlib.closing(Link(self._local_machine, machine, Port.SUPERVISOR)) as link:
                welcome = await link.greet()
            if welcome is not None and welcome.refusal is None and welcome.name == caller.name:
                return welcome.instance
        return None

    async def _addresses(self, caller: Machine) -> list[Machine]:
        """A machine that no list in reach names is taken at its word. It may be a successor that this
        machine has slept through, and needs for a majority. Or it may be a worker that the log forgot when
        snapshots were put back, and the only one that can tell it so."""
        local_machine = self._local_machine
        in_log = [*roster.read(local_machine).machines, *self.log_members()]
        # An address that a worker has moved from is left out, since the removed machine may answer there.
        located, names = [roster.locate(local_machine, one) for one in in_log], {one.name for one in in_log}
        listed = [
            *(one for one in local_machine.cluster.machines if one.name not in names),
            *located,
            *in_log,
        ]
        if not any(one.name == caller.name for one in listed):
            with contextlib.closing(Fanout(local_machine, Port.SUPERVISOR)) as supervisors:
                members = dict.fromkeys(one for one in listed if one.holds_log)
                told = await supervisors.ask(members, STATUS, None)
            listed = [one for status in told.values() if status.roster for one in status.roster.machines]
        return [one for one in listed if one.name == caller.name] or [caller]
