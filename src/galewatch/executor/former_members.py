"""Keeps the members that a take-over left behind from acting on the fleet.

They learn of a recovery by meeting it at an address that they know (`node/peers.py`). If it has none, they
may run as a cluster of their own. So after `recover --take-over` each executor keeps calling their addresses,
and puts a stop and a page in the log of any that answers. That is an ordinary stop, under one key, so a
person can resume them for good. A drill has no former members, and so calls nobody.
"""

import asyncio
import contextlib
import dataclasses
import logging
from typing import NoReturn

import msgspec

from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.errors import Malformed, Unavailable
from galewatch.gate import api, records
from galewatch.gate.client import GateClient
from galewatch.log import api as log_api
from galewatch.log.client import LogClient
from galewatch.log.entries import Kind
from galewatch.wire.rpc import Link

log = logging.getLogger(__name__)

CALL_EVERY_S = 0.5


class FormerMembers:
    def __init__(self, local_machine: LocalMachine, own_log: LogClient, gates: GateClient) -> None:
        self._local_machine, self._log, self._gates = local_machine, own_log, gates
        self._settings: api.ClusterSettings | None = None
        self._callers: dict[Machine, asyncio.Task[None]] = {}

    async def watch(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            while True:
                with contextlib.suppress(Unavailable):
                    await self._read_settings()
                wanted = self._settings.controls.former_members if self._settings else ()
                for member in self._callers.keys() - wanted:
                    self._callers.pop(member).cancel()
                for member in set(wanted) - self._callers.keys():
                    self._callers[member] = tasks.create_task(self._call_until_stopped(member))
                await asyncio.sleep(CALL_EVERY_S)

    async def _read_settings(self) -> None:
        if last := self._settings:
            known = api.Known(last.index, last.version)
        else:  # A gate that is catching up may not have come to the recovery yet.
            known = api.Known((await self._log.barrier()).index, version=-1)
        self._settings = await self._gates.ask(api.SETTINGS, known) or last

    async def _call_until_stopped(self, member: Machine) -> None:
        visitor = _Visitor(self._local_machine, member)
        while True:
            with contextlib.closing(visitor), contextlib.suppress(Unavailable, Malformed):
                if await visitor.is_let_in() and await self._stop(visitor):
                    log.warning("stopped the cluster from before the recovery, at %s", member.name)
                    return
            await asyncio.sleep(CALL_EVERY_S)

    async def _stop(self, visitor: "_Visitor") -> bool:
        """Returns whether their log has taken both the stop and its page."""
        generation = self._local_machine.cluster.generation
        key = f"recovered {generation}"
        cause = f"a recovery elsewhere has taken over from this cluster, as generation {generation}"
        stop = records.Stop(True, author="the recovered cluster", reason=cause, key=key)
        page = records.Warn(key, f"All actions were stopped, because {cause}. Shut these machines down")
        return await visitor.append(Kind.STOP, stop) and await visitor.append(Kind.RECORD, page)


class _Visitor:
    """Calls on the log of one former member."""

    def __init__(self, local_machine: LocalMachine, member: Machine) -> None:
        self._own, self._member = local_machine.cluster.generation, member
        self._local_machine = dataclasses.replace(local_machine, instance="")
        self._link = Link(self._local_machine, member, Port.LOG, is_foreign=True)

    def close(self) -> None:
        self._link.close()
        self._link = Link(self._local_machine, self._member, Port.LOG, is_foreign=True)

    async def is_let_in(self) -> bool:
        while (welcome := await self._link.greet()) and welcome.name and welcome.generation < self._own:
            if welcome.generation == self._local_machine.cluster.generation:
                return True
            # It lets in only callers of its own generation, which its refusal names.
            theirs = msgspec.structs.replace(self._local_machine.cluster, generation=welcome.generation)
            self._local_machine = dataclasses.replace(self._local_machine, cluster=theirs)
            self.close()
        return False

    async def append(self, kind: Kind, record: records.Record) -> bool:
        call = log_api.ForLeader(log_api.Write(kind, records.pack_record(record), []), pass_on=True)
        return bool((await self._link.call(log_api.LEADER, call, log_api.PATIENCE_S)).appended)
