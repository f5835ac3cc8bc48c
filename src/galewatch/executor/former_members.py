"""Keeps a recovered cluster, and the members that it left behind, from acting on one fleet.

They learn of a recovery by meeting it at an address that they know (`node/peers.py`). If it has none, they
may run as a cluster of their own. So the recovered one keeps calling their addresses. If it has an actuator
at the host and path of theirs, one of the two must yield:

- If more than a bare majority of them are up, and their log ran on while `recover` did, nothing was lost.
  They are the *original*, and this cluster is a drill. It only reads from them, resolves none of their
  pages, and makes no call through their actuators. If it would act through one, it stops itself.
- Otherwise it puts a stop in their log, once it would act through one. That is an ordinary stop, under one
  key, so a person can resume them for good.

It would act through an actuator if a live kind uses that, or a person has sent an action through it. A kind
that merely could be approved does not count.
"""

import asyncio
import contextlib
import dataclasses
import logging
from collections import Counter
from typing import NoReturn

import msgspec

from galewatch.actuators.credentials import place_of
from galewatch.cluster.config import ZONES, Machine, Port, Site
from galewatch.errors import Malformed, Unavailable
from galewatch.gate import api, records
from galewatch.gate.client import GateClient
from galewatch.log import api as log_api
from galewatch.log.client import LogClient
from galewatch.log.entries import Kind
from galewatch.log.segment import Span
from galewatch.wire.rpc import Link

log = logging.getLogger(__name__)

CALL_EVERY_S = 0.5
ANSWER_S = 2.0
OUTAGE_S = 5.0
"""A log that runs has no longer gap between two entries, even in an election."""
DOUBTS_MAX = 10
"""If so many calls in a row cannot tell whether they are the original, this cluster yields."""
_BARE_MAJORITY = ZONES // 2 + 1


class FormerMembers:
    def __init__(self, site: Site, own_log: LogClient, gates: GateClient) -> None:
        self._site, self._log, self._gates = site, own_log, gates
        self._settings: api.Settings | None = None
        self._callers: dict[Machine, asyncio.Task[None]] = {}
        self._answering: set[Machine] = set()
        self._cleared: set[Machine] = set()
        """Those that, when last called, were no part of an original that runs."""
        self._doubts = Counter[Machine]()
        self._are_original = self._have_taken_stop = False

    def has_original(self) -> bool:
        """It may have, until a call to each former member has shown otherwise."""
        if self._settings is None:
            return bool(self._site.cluster.generation)
        return not self._cleared.issuperset(self._settings.controls.former_members)

    def is_originals(self, actuator: str) -> bool:
        is_former = self._settings is None or self._settings.controls.is_former(actuator)
        return is_former and self.has_original()

    def drill_began_at(self) -> int:
        """The position of the recovery, if an original has been found and still runs. Otherwise 0."""
        settings = self._settings if self._are_original and self.has_original() else None
        return settings.controls.generation_at if settings else 0

    async def watch(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            while True:
                with contextlib.suppress(Unavailable):
                    await self._read_settings()
                wanted = self._settings.controls.former_members if self._settings else ()
                for member in [one for one in self._callers if one not in wanted]:
                    self._callers.pop(member).cancel()
                    self._cleared.discard(member)
                    self._answering.discard(member)
                for member in [one for one in wanted if one not in self._callers]:
                    self._callers[member] = tasks.create_task(self._keep_calling(member))
                await asyncio.sleep(CALL_EVERY_S)

    async def _read_settings(self) -> None:
        if last := self._settings:
            known = api.Known(last.index, last.version)
        else:  # A gate that is catching up may not have come to the recovery yet.
            known = api.Known((await self._log.barrier()).index, version=-1)
        self._settings = await self._gates.ask(api.SETTINGS, known) or last

    async def _keep_calling(self, member: Machine) -> NoReturn:
        visitor = _Visitor(self._site, member)
        while True:
            with contextlib.closing(visitor), contextlib.suppress(Unavailable, Malformed):
                await self._call(member, visitor)
            await asyncio.sleep(CALL_EVERY_S)

    async def _call(self, member: Machine, visitor: "_Visitor") -> None:
        silence = asyncio.get_running_loop().call_later(ANSWER_S, self._cleared.add, member)
        try:
            is_up = await visitor.is_let_in()
        finally:
            silence.cancel()
        (self._answering.add if is_up else self._answering.discard)(member)
        try:
            verdict = is_up and (self._are_original or await self._finds_original(visitor))
        except (Unavailable, Malformed):
            self._cleared.add(member)  # It has no quorum, so it cannot act.
            return
        self._are_original |= bool(verdict)
        self._doubts[member] = self._doubts[member] + 1 if verdict is None else 0
        would_act = bool(self._settings and _rivals_in(self._settings))
        # A cluster that would not act must not abort or settle their actions either, unless they are stopped.
        is_clear = not is_up or (verdict is False and (would_act or self._have_taken_stop))
        (self._cleared.add if is_clear else self._cleared.discard)(member)
        if is_up and self._settings and would_act:
            if self._are_original or self._doubts[member] > DOUBTS_MAX:
                await self._stop_self(self._settings.controls.resumed_at)
            elif verdict is False and not self._have_taken_stop:
                await self._stop_them(visitor)

    async def _finds_original(self, visitor: "_Visitor") -> bool | None:
        """None if they have a quorum, but their log does not tell."""
        head = await visitor.head_index()
        if max(len(self._answering), await visitor.copies()) <= _BARE_MAJORITY:
            return False
        with contextlib.suppress(Unavailable):
            # A generation's number is the second in which `recover` ran.
            return await visitor.ran_at(self._site.cluster.generation + 1, head)
        return None

    async def _stop_self(self, resumed_at: int) -> None:
        cause = "the cluster that this one was recovered from still runs, with the same actuator"
        advice = "If this is a drill, change its actuator. If not, shut the old machines down. Then resume"
        key = f"original runs {self._site.cluster.generation} {resumed_at}"
        for kind, payload in _stop_and_page(key, cause, advice):
            await self._log.append(kind, payload, resend=True)

    async def _stop_them(self, visitor: "_Visitor") -> None:
        generation = self._site.cluster.generation
        cause = f"this cluster was recovered elsewhere, as generation {generation}, with the same actuator"
        advice = "Shut these machines down. If that one is only a drill, stop it, and resume this one"
        for kind, payload in _stop_and_page(f"recovered {generation}", cause, advice):
            if not (await visitor.ask_leader(log_api.Write(kind, payload, []))).appended:
                return
        self._have_taken_stop = True
        log.warning("stopped the cluster from before the recovery")


def _stop_and_page(key: str, cause: str, advice: str) -> list[tuple[Kind, bytes]]:
    stop = records.Stop(True, author="the recovered cluster", reason=cause, key=key)
    page = records.Warn(key, f"All actions were stopped, because {cause}. {advice}")
    return [(Kind.STOP, records.pack_record(stop)), (Kind.RECORD, records.pack_record(page))]


def _rivals_in(settings: api.Settings) -> tuple[Machine, ...]:
    controls = settings.controls
    used = {controls.actuator_for(one) for one in settings.policy.actions if controls.mode(one) == "live"}
    taken_over = set(map(place_of, controls.taken_over))
    used.update(one for one in controls.actuators if place_of(one) in taken_over)
    is_shared = any(map(controls.is_former, filter(None, used)))
    return controls.former_members if is_shared and not controls.stop else ()


class _Visitor:
    """Calls on the log of one former member."""

    def __init__(self, site: Site, member: Machine) -> None:
        self._own, self._member = site.cluster.generation, member
        self._site = dataclasses.replace(site, instance="")
        self._link = Link(self._site, member, Port.LOG, is_foreign=True)

    def close(self) -> None:
        self._link.close()
        self._link = Link(self._site, self._member, Port.LOG, is_foreign=True)

    async def is_let_in(self) -> bool:
        while (welcome := await self._link.greet()) and welcome.name and welcome.generation < self._own:
            if welcome.generation == self._site.cluster.generation:
                return True
            # It lets in only callers of its own generation, which its refusal names.
            theirs = msgspec.structs.replace(self._site.cluster, generation=welcome.generation)
            self._site = dataclasses.replace(self._site, cluster=theirs)
            self.close()
        return False

    async def ask_leader(self, request: log_api.Request) -> log_api.FromLeader:
        call = log_api.ForLeader(request, pass_on=True)
        return await self._link.call(log_api.LEADER, call, log_api.PATIENCE_S)

    async def head_index(self) -> int:
        if not (head := (await self.ask_leader(log_api.Barrier())).head):
            raise Unavailable(f"{self._member.name} has no leader")
        return head.index

    async def copies(self) -> int:
        """At least so many members answer it now. Its status would still count those that just went."""
        return await self._link.call(log_api.FEWEST_COPIES, None, ANSWER_S)

    async def ran_at(self, time: float, head: int) -> bool | None:
        """Whether its log has no gap at that time. None if the entries that it keeps do not span that.

        The search works back from the head, since older entries may be only in an archive that is down.
        """
        first = (await self._link.call(log_api.STATUS, None, ANSWER_S)).expired.index + 1
        before, after, stride = head, head, 1
        while before > first and not await self._may_precede(before, time):
            before, after, stride = max(first, before - stride), before, 2 * stride
        while after - before > 1:
            middle = (before + after) // 2
            before, after = (middle, after) if await self._may_precede(middle, time) else (before, middle)
        began, ended = await self._time_at(before), await self._time_at(after)
        return ended - began < OUTAGE_S if began <= time < ended else None

    async def _may_precede(self, index: int, time: float) -> bool:
        """One that cannot be read is taken to. That only steers the search, which checks where it ends."""
        try:
            return await self._time_at(index) <= time
        except Unavailable:
            return True

    async def _time_at(self, index: int) -> float:
        read = log_api.Read(Span(index, None, 1), ANSWER_S / 2)
        if not (entries := await self._link.call(log_api.READ, read, ANSWER_S)):
            raise Unavailable(f"{self._member.name} has not committed entry {index}")
        return entries[0].time
