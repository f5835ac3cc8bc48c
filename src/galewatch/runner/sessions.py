"""Ends all the processes of aborted commands, and tells when none is left.

A command leads a session of its own. Its processes are those in that session, whatever their process group,
and those in any session that one of them is seen to have started. A daemon that left both its session and
its parent before the abort is no longer the command's.
"""

import asyncio
import contextlib
import os
import signal
import time
from collections import defaultdict
from dataclasses import dataclass, field

import psutil

KILL_AFTER_S = 10.0
LOOK_EVERY_S = 0.1


@dataclass
class _Session:
    groups: set[int] = field(default_factory=set)
    """The process groups that have a live process."""
    children: set[int] = field(default_factory=set)
    """The sessions of its processes' children."""


@dataclass
class _Ending:
    sessions: set[int]
    kill_at: float | None = None
    """None until they have had their SIGTERM."""
    is_over: asyncio.Event = field(default_factory=asyncio.Event)


class Sessions:
    """One look at the host's processes serves all commands, since a stop may abort a thousand at once."""

    def __init__(self) -> None:
        self._endings: dict[int, _Ending] = {}
        self._watch: asyncio.Task[None] | None = None

    def end(self, leader: int) -> None:
        """SIGTERM now, and SIGKILL after `KILL_AFTER_S`."""
        self._endings.setdefault(leader, _Ending({leader}))
        self._watch = self._watch or asyncio.create_task(self._keep_watching())

    async def ended(self, leader: int) -> None:
        """Returns at once, unless `end` was called for it."""
        if ending := self._endings.get(leader):
            await ending.is_over.wait()

    async def all_ended(self) -> None:
        for leader in list(self._endings):
            await self.ended(leader)

    async def _keep_watching(self) -> None:
        while endings := list(
            self._endings.items()
        ):  # A command that starts during a look waits for the next.
            with contextlib.suppress(OSError):  # The runner may be out of descriptors for a while.
                live = await asyncio.to_thread(_live_sessions)
                for leader, ending in endings:
                    if not _signal(ending, live):
                        self._endings.pop(leader).is_over.set()
            await asyncio.sleep(LOOK_EVERY_S)
        self._watch = None


def _signal(ending: _Ending, live: dict[int, _Session]) -> bool:
    """Sends the signal that is due, and returns whether any process was left."""
    ending.sessions &= live.keys()
    while more := {child for one in ending.sessions for child in live[one].children} - ending.sessions:
        ending.sessions |= more
    if ending.kill_at is None or time.monotonic() >= ending.kill_at:
        number = signal.SIGTERM if ending.kill_at is None else signal.SIGKILL
        ending.kill_at = ending.kill_at or time.monotonic() + KILL_AFTER_S
        # The script comes first, or it would go on to its next step when the present one ends.
        groups = {group for one in ending.sessions for group in live[one].groups}
        for group in sorted(groups, key=lambda one: (one not in ending.sessions, one)):
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.killpg(group, number)
    return bool(ending.sessions)


def _live_sessions() -> dict[int, _Session]:
    sessions = defaultdict[int, _Session](_Session)
    found: dict[int, tuple[int, int]] = {}
    for _ in range(2):  # A process may fork and exit after the first listing.
        for pid in set(psutil.pids()) - found.keys():
            with contextlib.suppress(psutil.Error, ProcessLookupError, PermissionError):
                if (process := psutil.Process(pid)).status() != psutil.STATUS_ZOMBIE:
                    session, group, parent = os.getsid(pid), os.getpgid(pid), process.ppid()
                    found[pid] = session, parent
                    sessions[session].groups.add(group)
    for session, parent in found.values():
        if parent in found:
            sessions[found[parent][0]].children.add(session)
    return dict(sessions)
