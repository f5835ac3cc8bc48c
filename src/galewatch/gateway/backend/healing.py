"""Replaces a log member that is lost for good with another machine of its zone.

This only starts the log's own change of membership, which is safe whether or not the member is really dead,
and which goes on under any leader. The chosen machine sees its name among the members, and starts a log and a
gate (`node/role.py`). Healing keeps no state, so it may be interrupted at any step.

Invariants:
- A member is lost only on the word of a majority of the voters.
- No replacement begins while some entry has no copy within reach, since the lost member may hold the last.
- A replaced member is no longer listed, so it is never chosen in its turn, and healing cannot go in circles.
"""

import asyncio
import contextlib
import logging
import math
import secrets
from collections.abc import Mapping
from typing import NoReturn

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


def lost_members(members: Members, absences: Mapping[str, Mapping[str, float]], after_s: float) -> list[str]:
    """`absences` has what each member says of the others. A learner can be lost too, but has no say."""
    views = [absences.get(voter.name, {}) for voter in members.voters]
    return [
        machine.name
        for machine in members.machines
        if sum(view.get(machine.name, 0) >= after_s for view in views) >= members.majority
    ]


def to_replace(members: Members, lost: list[str]) -> list[Machine]:
    """One replacement runs at a time. It gives way to another only if its learner is lost in its turn."""
    if members.leaving and not (members.joining and members.joining.name in lost):
        return []
    return [voter for voter in members.voters if voter.name in lost]


def unlisted_successions(members: Members, listed: list[Machine]) -> list[tuple[Machine, Machine]]:
    """Returns each former member that the gates still list, with the worker that has taken its place."""
    successors = {voter.zone: voter for voter in members.voters if voter.as_worker() in listed}
    former = [machine for machine in listed if machine.holds_log and not members.votes(machine.name)]
    return [(machine, successors[machine.zone]) for machine in former if machine.zone in successors]


class Healer:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._logs = Fanout(backend.local_machine, Port.LOG)
        self._supervisors = Fanout(backend.local_machine, Port.SUPERVISOR)

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            with contextlib.suppress(Unavailable, InvalidInput, Refusal):
                if await self._has_work():
                    await self._step()

    async def _has_work(self) -> bool:
        """Only the leader's machine heals, and only in a zone that has a further machine."""
        backend = self._backend
        if all(machine.holds_log for machine in backend.settings.machines):
            return False
        return (await backend.log.status()).leader == backend.local_machine.machine.name

    async def _step(self) -> None:
        backend = self._backend
        await backend.names.reach_settings(await backend.head_index())
        listed, after_s = backend.settings.machines, heal_after_s(backend.settings.controls)
        members = await backend.log.membership()
        if successions := unlisted_successions(members, listed):
            await self._enlist(*successions[0])
        elif after_s < math.inf:
            lost = lost_members(
                members, await self._logs.ask(members.voters, log_api.ABSENCES, None), after_s
            )
            for member in to_replace(members, lost):
                if (
                    spare := await self._spare_for(member, members, listed)
                ) and await self._has_all_history():
                    log.warning("the member %s is lost, so %s takes its place", member.name, spare.name)
                    await backend.log.begin_replacement(member.name, spare.as_member(), members.joining)
                    return

    async def _enlist(self, former: Machine, successor: Machine) -> None:
        order = records.Enlist([successor], [former.name], author=AUTHOR, key=secrets.token_hex(16))
        await self._backend.gates.order(order, resend=True)
        log.warning("%s has replaced the member %s", successor.name, former.name)

    async def _spare_for(self, member: Machine, members: Members, listed: list[Machine]) -> Machine | None:
        """Returns the zone's first listed worker that answers, and that can hold the log."""
        taken = {machine.name for machine in members.machines}
        in_zone = (machine for machine in listed if machine.zone == member.zone)
        workers = [machine for machine in in_zone if not machine.holds_log and machine.name not in taken]
        can_hold_log = await self._supervisors.ask(workers, supervisor_api.CAN_HOLD_LOG, None)
        return next((worker for worker in workers if can_hold_log.get(worker.name)), None)

    async def _has_all_history(self) -> bool:
        return await self._backend.log.fewest_copies() > 0
