"""Replaces a log member that is lost for good with another machine of its zone.

This only starts the log's own change of membership, which is safe whether or not the member is really dead,
and which goes on under any leader. The chosen machine sees its name among the members, and starts a log and a
gate (`node/role.py`). Healing may be interrupted at any step. What it keeps in memory can only delay one.

Invariants:
- A member is lost only on the word of a majority of the voters.
- A member whose zone was away has the whole delay again, from when a worker there answers.
- A replacement that gets nowhere gives way to the one that was tried longest ago, so none blocks another.
- No replacement begins while some entry has no copy within reach, since the lost member may hold the last.
- A replaced member is no longer listed, so it is never chosen in its turn, and healing cannot go in circles.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import secrets
import time
from collections.abc import Mapping, Sequence
from typing import NoReturn

from galewatch.cluster import roster
from galewatch.cluster.config import Machine, Port
from galewatch.errors import InvalidInput, Refusal, Unavailable
from galewatch.gate import records
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.backend.settings import heal_after_s
from galewatch.log import api as log_api
from galewatch.log.ledger.ledger import Members
from galewatch.wire import machine as supervisor_api
from galewatch.wire.fanout import Fanout

log = logging.getLogger(__name__)

AUTHOR = "healing"
LOOK_EVERY_S = 2.0
_MISSED_S = 1.5
"""Members that are in touch hear from one another every second."""


def lost_members(members: Members, absences: Mapping[str, Mapping[str, float]], after_s: float) -> list[str]:
    """`absences` has what each member says of the others. A learner can be lost too, but has no say."""
    views = [absences.get(voter.name, {}) for voter in members.voters]
    return [
        machine.name
        for machine in members.machines
        if sum(view.get(machine.name, 0) >= after_s for view in views) >= members.majority
    ]


def to_replace(members: Members, lost: list[str]) -> list[Machine]:
    """One replacement runs at a time. It gives way to another only if its learner is dead or gets nowhere."""
    if members.leaving and not (members.joining and members.joining.name in lost):
        return []
    return [voter for voter in members.voters if voter.name in lost]


async def has_lost_its_learner(backend: Backend, members: Members) -> bool:
    """Whether the replacement that is under way must give way, to an operator's as to healing's."""
    if members.joining is None:
        return False
    with contextlib.closing(Fanout(backend.local_machine, Port.LOG)) as logs:
        absences = await logs.ask(members.voters, log_api.ABSENCES, None)
    return members.joining.name in lost_members(members, absences, heal_after_s(backend.settings.controls))


def unlisted_successions(
    members: Members, listed: list[Machine], retired: Sequence[Machine] = ()
) -> list[tuple[Machine, Machine]]:
    """Returns each former member that the gates still list, with the worker that has taken its place.

    That worker is among the `retired` if its removal crossed with its choice. It holds the log all the same.
    """
    successors = {voter.zone: voter for voter in members.voters if voter.as_worker() in (*listed, *retired)}
    former = [machine for machine in listed if machine.holds_log and not members.votes(machine.name)]
    return [(machine, successors[machine.zone]) for machine in former if machine.zone in successors]


class ZoneWatch:
    """Knows for how long each missed member's zone has been up without it."""

    def __init__(self) -> None:
        self._since: dict[str, float] = {}
        self._silent: set[str] = set()

    def note(self, zone_answers: Mapping[str, bool], now: float) -> None:
        """It is given every member that is missed. One look without an answer may only be a busy worker."""
        self._since = {
            name: self._since.get(name, now)
            for name, answers in zone_answers.items()
            if answers or (name in self._since and name not in self._silent)
        }
        self._silent = {name for name, answers in zone_answers.items() if not answers}

    def has_waited(self, name: str, after_s: float, now: float) -> bool:
        return now - self._since.get(name, math.inf) >= after_s


class Turns:
    """Gives every worker that could replace a lost member its turn."""

    def __init__(self) -> None:
        self._tried: dict[str, int] = {}
        self._count = itertools.count(1)

    def note(self, learner: Machine | None) -> None:
        if learner:
            self._tried[learner.name] = next(self._count)

    def choose(self, lost: list[Machine], spares: list[Machine]) -> tuple[Machine, Machine] | None:
        """Of the spares that were never tried, it is the first one listed in the first member's zone."""
        pairs = [(member, spare) for member in lost for spare in spares if spare.zone == member.zone]
        return min(pairs, key=lambda pair: self._tried.get(pair[1].name, 0), default=None)


class Healer:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._logs = Fanout(backend.local_machine, Port.LOG)
        self._supervisors = Fanout(backend.local_machine, Port.SUPERVISOR)
        self._zones, self._turns = ZoneWatch(), Turns()

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            with contextlib.suppress(Unavailable, InvalidInput, Refusal):
                await self._look()

    async def _look(self) -> None:
        """Only the leader's machine heals. The others watch the zones, so that any can take over from it."""
        backend, own = self._backend, self._backend.local_machine.machine
        if all(machine.holds_log for machine in backend.settings.machines):
            self._zones.note({}, time.monotonic())
        elif (await backend.log.status()).leader == own.name:
            await self._step()
        else:
            await self._watch_zones(await self._logs.ask([own], log_api.ABSENCES, None))

    async def _watch_zones(self, absences: Mapping[str, Mapping[str, float]]) -> list[Machine]:
        """Returns the workers in missed members' zones that answer, and can hold the log."""
        listed = self._backend.settings.machines
        names = {name for view in absences.values() for name, s in view.items() if s >= _MISSED_S}
        missed = [machine for machine in listed if machine.name in names]
        zones = {machine.zone for machine in missed}
        workers = [machine for machine in listed if machine.zone in zones and not machine.holds_log]
        can_hold_log = await self._supervisors.ask(workers, supervisor_api.CAN_HOLD_LOG, None)
        answering = {worker.zone for worker in workers if worker.name in can_hold_log}
        self._zones.note({machine.name: machine.zone in answering for machine in missed}, time.monotonic())
        return [worker for worker in workers if can_hold_log.get(worker.name)]

    async def _step(self) -> None:
        backend = self._backend
        await backend.names.reach_settings(await backend.head_index())
        listed, after_s = backend.settings.machines, heal_after_s(backend.settings.controls)
        members = await backend.log.membership()
        is_settled = all(members.votes(one.name) for one in listed if one.holds_log)
        retired = [] if is_settled else roster.read(backend.local_machine).retired
        if successions := unlisted_successions(members, listed, retired):
            await self._enlist(*successions[0])
            return
        absences = await self._logs.ask(members.voters, log_api.ABSENCES, None)
        taken = {machine.name for machine in members.machines}
        spares = [worker for worker in await self._watch_zones(absences) if worker.name not in taken]
        lost, now = to_replace(members, lost_members(members, absences, after_s)), time.monotonic()
        self._turns.note(members.joining)
        overdue = [member for member in lost if self._zones.has_waited(member.name, after_s, now)]
        if (chosen := self._turns.choose(overdue, spares)) and await self._has_all_history():
            member, spare = chosen
            await backend.names.reach_settings(await backend.head_index())
            if spare not in backend.settings.machines:
                return  # It was removed while the others were asked.
            log.warning("the member %s is lost, so %s takes its place", member.name, spare.name)
            await backend.log.begin_replacement(member.name, spare.as_member(), members.joining)

    async def _enlist(self, former: Machine, successor: Machine) -> None:
        order = records.Enlist([successor], [former.name], author=AUTHOR, key=secrets.token_hex(16))
        await self._backend.gates.order(order, resend=True)
        log.warning("%s has replaced the member %s", successor.name, former.name)

    async def _has_all_history(self) -> bool:
        return await self._backend.log.fewest_copies() > 0
