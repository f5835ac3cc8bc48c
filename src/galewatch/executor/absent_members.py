"""Finds the log's members that have stopped answering. A dead machine cannot page for itself."""

import contextlib
import math
import time

from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.errors import Unavailable
from galewatch.log import api
from galewatch.log.client import LogClient
from galewatch.trouble import Trouble
from galewatch.wire.fanout import Fanout

ASK_EVERY_S = 3.0
ABSENT_S = 30.0
"""A restart ends within this. With a trouble's own grace, the page comes within a minute."""


class AbsentMembers:
    def __init__(self, local_machine: LocalMachine, log: LogClient) -> None:
        self._machine, self._log, self._logs = local_machine.machine, log, Fanout(local_machine, Port.LOG)
        self._asked_at = -math.inf
        self._absent_since: dict[Machine, float] = {}

    async def troubles(self, has_quorum: bool) -> list[Trouble]:
        """Each member has a key of its own, so that a second death pages again."""
        if (now := time.monotonic()) - self._asked_at >= ASK_EVERY_S:
            self._asked_at = now
            with contextlib.suppress(Unavailable):
                await self._ask(has_quorum, now)
        return [_trouble(member) for member, since in self._absent_since.items() if now - since >= ABSENT_S]

    async def _ask(self, has_quorum: bool, now: float) -> None:
        """Without a quorum this machine may be the one that is cut off, so it suspects no further member."""
        if has_quorum:
            asked = [member for member in await self._log.members() if member.name != self._machine.name]
        else:
            asked = [member for member, since in self._absent_since.items() if now - since >= ABSENT_S]
        answers = await self._logs.ask(asked, api.STATUS, None)
        absent = [member for member in asked if member.name not in answers]
        if has_quorum:  # A replaced member's page stands until its successor holds all history.
            short_zones = {m.zone for m in asked if m in absent or answers[m.name].waiting_for}
            absent += [m for m in self._absent_since if m not in asked and m.zone in short_zones]
        self._absent_since = {member: self._absent_since.get(member, now) for member in absent}


def _trouble(member: Machine) -> Trouble:
    summary = (
        f"The log member {member.name} does not answer, or its successor is still copying the log. Unless"
        " another machine of its zone takes its place, start it or run `galewatch machine replace`: with"
        " three members down, nothing is decided."
    )
    return Trouble(f"member_down.{member.name}", summary)
