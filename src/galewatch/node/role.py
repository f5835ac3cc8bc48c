"""Turns a machine that its folder calls a worker into a member, and back, as the log's membership says.

The role is noted beside the witness file, so that a cluster can start though all its first members
have been replaced. The note grants no vote. A machine that loses it becomes a worker, which to the log is a
member that is down, and it takes up its role again when it next reads the membership.
"""

import asyncio
import contextlib
import itertools
import logging

from galewatch.cluster import roster
from galewatch.cluster.config import ZONES, LocalMachine, Port
from galewatch.cluster.folder import write_file
from galewatch.errors import Unavailable
from galewatch.log.client import LogClient
from galewatch.wire import machine as supervisor_api
from galewatch.wire.fanout import Fanout

log = logging.getLogger(__name__)

LOOK_EVERY_S = 3.0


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
        for look in itertools.count():
            await asyncio.sleep(LOOK_EVERY_S)
            try:
                members = (await client.membership()).machines
            except Unavailable:
                await _copy_a_newer_roster(local_machine, supervisors, look)
                continue
            is_member = any(member.name == own.name for member in members)
            if is_member != own.holds_log and _note_role(local_machine, is_member):
                log.warning("%s is now a %s", own.name, "member of the log" if is_member else "worker")
                return


def _note_role(local_machine: LocalMachine, is_member: bool) -> bool:
    try:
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
