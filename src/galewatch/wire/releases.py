"""Refuses to start a machine beside a cluster whose release is too old to share a log with this one.

`Link` keeps the two apart in any case. But an upgrade that went on one machine at a time would then split the
cluster in two, and one failure could leave neither side a majority.
"""

import asyncio
import contextlib

from galewatch.cluster import roster
from galewatch.cluster.config import ZONES, LocalMachine, Machine, Port
from galewatch.errors import InvalidInput
from galewatch.wire import frames
from galewatch.wire.link import Link

PATIENCE_S = 2.0
_MAJORITY = ZONES // 2 + 1


async def require_no_old_cluster(local_machine: LocalMachine) -> None:
    """A minority of old members decides nothing, so a machine that missed the upgrade holds up no start."""

    async def name_if_old(member: Machine) -> str | None:
        with contextlib.closing(Link(local_machine, roster.locate(local_machine, member), Port.GATE)) as link:
            version = frames.version_in(await link.greet())
        return member.name if version and version < frames.PREVIOUS_VERSION else None

    members = [machine for machine in roster.read(local_machine).machines if machine.holds_log]
    asked = [asyncio.create_task(name_if_old(member)) for member in members]
    old, possible = list[str](), len(members)
    try:
        with contextlib.suppress(TimeoutError):
            for answer in asyncio.as_completed(asked, timeout=PATIENCE_S):
                if name := await answer:
                    old.append(name)
                elif (possible := possible - 1) < _MAJORITY:
                    return
    finally:
        for task in asked:
            task.cancel()
    if len(old) >= _MAJORITY:
        raise InvalidInput(
            f"{', '.join(sorted(old))} run {frames.TOO_OLD}. Stop every machine, and then start them all on "
            "this release. Nothing has changed here, so this machine can also start on the old one again."
        )
