"""Turns a machine that its folder calls a worker into a member, and back, as the log's membership says.

The role is noted beside the witness file, so that a cluster can start though all its first members
have been replaced. The note grants no vote. A machine that loses it becomes a worker, which to the log is a
member that is down, and it takes up its role again when it next reads the membership. The others may need its
report before they can elect anybody. So until a leader has answered, any sign that it is a member will do.
"""

import asyncio
import contextlib
import itertools
import logging

from galewatch.cluster import roster
from galewatch.cluster.config import ZONES, LocalMachine, Machine, Port
from galewatch.cluster.folder import write_file
from galewatch.errors import InvalidInput, Unavailable
from galewatch.log import api as log_api
from galewatch.log.client import LogClient
from galewatch.recovery.install import set_log_aside
from galewatch.recovery.remains import holds_entries, origin
from galewatch.wire import machine as supervisor_api
from galewatch.wire.fanout import Fanout
from galewatch.wire.link import Link

log = logging.getLogger(__name__)

LOOK_EVERY_S = 3.0
SILENT_WORKER_S = 5.0


def can_be_promoted(local_machine: LocalMachine) -> bool:
    """The chart's workers have small volumes, and come and go. Kubernetes brings its members back."""
    cluster, name = local_machine.cluster, local_machine.machine.name
    is_member = any(member.name == name for member in cluster.log_machines)
    return not is_member and not cluster.is_chart_worker(name)


async def until_role_changes(local_machine: LocalMachine) -> None:
    """Returns once the new role has been noted."""
    own = local_machine.machine
    if not can_be_promoted(local_machine):
        await asyncio.Event().wait()
    with (
        contextlib.closing(LogClient(local_machine)) as client,
        contextlib.closing(Fanout(local_machine, Port.SUPERVISOR)) as supervisors,
    ):
        has_heard_a_leader = False
        for look in itertools.count():
            await asyncio.sleep(LOOK_EVERY_S)
            try:
                members, has_heard_a_leader = await client.membership(), True
                is_member = any(one.name == own.name for one in members.machines)
                is_learner = is_member and not members.votes(own.name)
            except Unavailable:
                await _copy_a_newer_roster(local_machine, supervisors, look)
                is_member = own.holds_log or (not has_heard_a_leader and await _seems_a_member(local_machine))
                is_learner = False
            if is_member != own.holds_log and _note_role(local_machine, is_member, is_learner):
                log.warning("%s is now a %s", own.name, "member of the log" if is_member else "worker")
                return


async def _seems_a_member(local_machine: LocalMachine) -> bool:
    """Whether its data folder holds this cluster's log, or its roster or any member's log lists it as one.

    The log of a machine that is listed as a worker is no sign. It may be of a history that was given up.
    """
    cluster, data, name = local_machine.cluster, local_machine.data, local_machine.machine.name
    own = roster.read(local_machine)
    is_worker = own.index and any(one.name == name and not one.holds_log for one in own.machines)
    if not is_worker and holds_entries(data) and origin(data) == (cluster.id, cluster.generation):
        return True
    known = roster.members(local_machine)
    with contextlib.closing(Fanout(local_machine, Port.LOG)) as logs:
        views = await logs.ask(known, log_api.VIEW, None)
    listed = [*known, *(one for view in views.values() for one in view.members.machines)]
    return any(one.name == name for one in listed)


async def look_for_successors(local_machine: LocalMachine) -> None:
    """Asks the folder's workers whether the log has passed to other members, before this one could found one.

    To five members with empty disks, that is all that tells a first start from a return after five healings.
    """
    if not local_machine.machine.holds_log or holds_entries(local_machine.data):
        return

    async def roster_of(worker: Machine) -> roster.RosterFile | None:
        place = roster.locate(local_machine, worker)
        with contextlib.closing(Link(local_machine, place, Port.SUPERVISOR)) as link:
            with contextlib.suppress(Unavailable):
                return (await link.call(supervisor_api.STATUS, None, SILENT_WORKER_S)).roster
            return None

    workers = [one for one in local_machine.cluster.machines if not one.holds_log]
    told = await asyncio.gather(*map(roster_of, workers))
    newest = max([own := roster.read(local_machine), *filter(None, told)], key=lambda listed: listed.index)
    if newest is not own and roster.successors(local_machine, newest):
        try:
            roster.write(local_machine, newest)
        except OSError as error:
            raise InvalidInput(
                f"the log has new members, and {local_machine.roster} cannot say so: {error}"
            ) from None


def _note_role(local_machine: LocalMachine, is_member: bool, is_learner: bool) -> bool:
    try:
        if is_learner:
            set_log_aside(local_machine.data)
        if is_member:
            local_machine.promotion.parent.mkdir(exist_ok=True)
            write_file(local_machine.promotion, b"")
        else:
            local_machine.promotion.unlink(missing_ok=True)
    except OSError as error:
        log.error("%s cannot take up its new role: %s", local_machine.machine.name, error)
        return False
    return True


async def _copy_a_newer_roster(local_machine: LocalMachine, supervisors: Fanout, look: int) -> None:
    """Every member that this machine knows of may have been replaced. So it asks a few workers, in turn."""
    own = roster.read(local_machine)
    workers = [machine for machine in own.machines if not machine.holds_log]
    asked = workers[look % (1 + len(workers) // ZONES) * ZONES :][:ZONES]
    told = [status.roster for status in (await supervisors.ask(asked, supervisor_api.STATUS, None)).values()]
    newest = max([own, *filter(None, told)], key=lambda listed: listed.index)
    if any(worker.as_member() in newest.machines for worker in workers):
        with contextlib.suppress(OSError):
            roster.write(local_machine, newest)
