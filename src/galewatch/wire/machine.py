"""What a machine's supervisor answers on its port."""

import msgspec

from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.cluster.roster import RosterFile
from galewatch.errors import Unavailable
from galewatch.trouble import Trouble
from galewatch.wire.link import Link
from galewatch.wire.methods import Method

PATIENCE_S = 0.5


class LaterGeneration(msgspec.Struct, frozen=True):
    """A later generation answered at the address of a machine that the log listed."""

    generation: int
    machine: Machine
    index: int
    """Of the list that had it."""
    is_borne_out: bool
    """By more than one list of addresses: it gave that machine's name, or a majority's lists agree."""


class MachineStatus(msgspec.Struct, frozen=True):
    troubles: list[Trouble] = []
    pages: bool = True
    """Whether it runs a process that pages for its troubles."""
    unpaged: list[Trouble] = []
    """The troubles of peers that cannot page for themselves."""
    roster: RosterFile | None = None
    sighting: LaterGeneration | None = None


STATUS: Method[None, MachineStatus] = Method("machine.status", None, MachineStatus)
DISCOVER: Method[bool, None] = Method("machine.discover", bool, None)
"""Whether the machine should run a discovery process. The supervisor itself does not read the log."""
CAN_HOLD_LOG: Method[None, bool] = Method("machine.can_hold_log", None, bool)
"""Whether this worker would start a log and a gate if it were named as a member."""
RUN: Method[tuple[str, int], None] = Method("machine.run", tuple[str, int], None)
"""A role, and how many processes of it the machine should run. The first of them says so."""


class MachineClient:
    """A process's way to its own supervisor."""

    def __init__(self, local_machine: LocalMachine) -> None:
        self._link = Link(local_machine, local_machine.machine, Port.SUPERVISOR)
        self._last = MachineStatus()
        self.is_silent = False
        """Whether the last request for its status got no answer."""

    async def status(self) -> MachineStatus:
        """The last answer stands while the supervisor does not give another."""
        try:
            self._last, self.is_silent = await self._link.call(STATUS, None, PATIENCE_S), False
        except Unavailable:
            self.is_silent = True
        return self._last

    async def discover(self, wanted: bool) -> None:
        await self._link.call(DISCOVER, wanted, PATIENCE_S)

    async def run(self, role: str, count: int) -> None:
        await self._link.call(RUN, (role, count), PATIENCE_S)

    def close(self) -> None:
        self._link.close()
