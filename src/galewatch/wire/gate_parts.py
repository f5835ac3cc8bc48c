"""What a member's gate asks of the supervisors of its zone, which run its parts."""

import msgspec

from galewatch.wire.methods import Method

HANDOVER = "GALEWATCH_HANDOVER"
"""The variable that names the descriptor on which a part's process is handed its sockets."""
WATCH_S = 0.5
"""The longest that a supervisor holds back its answer to `WATCH`."""


def installed_release() -> str:
    """Returns the release that a new process would run. Parts of different releases cannot work together."""
    import importlib.metadata  # It takes 1.5 MB, and a small cluster never asks.

    return importlib.metadata.version("galewatch")


class Capacity(msgspec.Struct, frozen=True):
    cores: float
    release: str


class PartProcess(msgspec.Struct, frozen=True):
    token: str
    """It is random, and names this one process."""
    role: str
    number: int
    """As people are told: from 1, or 0 for a role that has only one."""


class StartParts(msgspec.Struct, frozen=True):
    member: str
    run: str
    """It is new each time that the gate starts over. The member's processes of any other run are ended."""
    processes: list[PartProcess]


class ProcessState(msgspec.Struct, frozen=True):
    is_running: bool = True
    """False while it is paused or blocked."""
    end: str | None = None
    """How it ended, in words that follow its name."""
    has_hung: bool = False
    has_spun: bool = False


CAPACITY: Method[None, Capacity] = Method("parts.capacity", None, Capacity)
START: Method[StartParts, None] = Method("parts.start", StartParts, None)
WATCH: Method[list[str], dict[str, ProcessState]] = Method("parts.watch", list[str], dict[str, ProcessState])
"""Takes tokens, and answers early if one of those processes ends. It leaves out any that it does not know.
A process that nobody watches is ended."""
END: Method[list[str], None] = Method("parts.end", list[str], None)
"""Takes tokens, and answers once those processes have gone."""
