"""How a parent tells a child that hangs from one that is slow.

Invariant: a child is judged only by time that it has spent itself since its last beat, blocked or computing.
Waiting for a core, or for a disk that keeps answering, costs it nothing. Nor does a pause of the whole
machine, because the parent counts its own looks and reads no clock.
"""

import asyncio
import contextlib
import os
from asyncio.subprocess import PIPE, Process
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import psutil

from galewatch import memfd
from galewatch.watchdog import pulse
from galewatch.watchdog.pulse import Limits, Pulse

LOOK_EVERY_S = 0.5
START_LIMITS = Limits(blocked_s=45, cpu_s=120)
QUIET_LOOKS = 2
"""The kernel is asked about a child only after so many looks have found no new beat."""
BUSY_SHARE = 0.05
"""Of a core. A child that gets so much is working, though a throttle such as `cpulimit` has it stopped."""
TROUBLE_FOR_S = 60.0
"""A hang stays a trouble for so long after the child has ended, so that even a new executor pages for it."""


class Hang(NamedTuple):
    cause: str
    """It follows the process's name in a sentence."""
    has_spun: bool = False


class Activity(NamedTuple):
    """What the kernel says of a process at one moment."""

    cpu_s: float
    wants_a_core: bool = False
    disk_waits: frozenset[tuple[int, int]] = frozenset()
    """Each thread that waits for a disk, and how often it has waited for anything."""

    @classmethod
    def of(cls, pid: int) -> "Activity":
        process, wants_a_core, disk_waits = psutil.Process(pid), False, set()
        for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
            with contextlib.suppress(psutil.NoSuchProcess):
                status = (thread := psutil.Process(thread_id)).status()
                wants_a_core |= status == psutil.STATUS_RUNNING
                if status == psutil.STATUS_DISK_SLEEP:
                    disk_waits.add((thread_id, thread.num_ctx_switches().voluntary))
        return cls(sum(process.cpu_times()[:2]), wants_a_core, frozenset(disk_waits))


class MissedBeats:
    """What a child has spent since it stopped beating. It does no IO."""

    def __init__(self, first: Activity) -> None:
        self._first = self._last = first
        self._blocked_looks = QUIET_LOOKS
        self.is_working = True

    def judge(self, now: Activity, limits: Limits) -> Hang | None:
        """Call it at each look."""
        last, self._last = self._last, now
        has_run = now.cpu_s - last.cpu_s > BUSY_SHARE * LOOK_EVERY_S
        self.is_working = has_run or now.wants_a_core or bool(now.disk_waits - last.disk_waits)
        self._blocked_looks += not self.is_working
        if now.cpu_s - self._first.cpu_s >= limits.cpu_s:
            return Hang(f"has spent {limits.cpu_s:g} s of CPU time on one step", has_spun=True)
        if self._blocked_looks * LOOK_EVERY_S >= limits.blocked_s:
            return Hang(f"has not run for {limits.blocked_s:g} s")
        return None


class ChildWatch:
    """On one child, and then on each of its successors."""

    def __init__(self) -> None:
        self._silence: MissedBeats | None = None
        self._is_watching = False
        self._start_limits = START_LIMITS
        """Until the first beat. They double if they end a start, so that a long one succeeds in the end."""

    @property
    def is_running(self) -> bool:
        return self._silence is None or self._silence.is_working

    @property
    def is_starting(self) -> bool:
        """Whether it has a child that is at work on its start."""
        return self._is_watching and self.is_running and self._pulse.is_starting

    async def spawn(
        self, command: Sequence[str | Path], environment: Mapping[str, str], descriptors: Sequence[int] = ()
    ) -> Process:
        """The child's standard input is a pipe, which closes when this process ends."""
        shared = memfd.create("pulse")
        try:
            os.ftruncate(shared, pulse.BYTES)
            self._pulse, self._silence = Pulse(shared), None
            process = await asyncio.create_subprocess_exec(
                *command,
                stdin=PIPE,
                env={**environment, pulse.DESCRIPTOR: str(shared)},
                pass_fds=[shared, *descriptors],
            )
        finally:
            os.close(shared)
        self._pid = process.pid
        return process

    async def until_hung(self) -> Hang:
        self._is_watching = True
        try:
            return await self._until_hung()
        finally:
            self._is_watching = False

    async def _until_hung(self) -> Hang:
        beats = quiet_looks = 0
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            if task := self._pulse.dead_task:
                return Hang(f"has a task that no longer runs ({task})")
            if beats != self._pulse.beats:
                beats, quiet_looks, self._silence = self._pulse.beats, 0, None
            elif (quiet_looks := quiet_looks + 1) >= QUIET_LOOKS:
                hang = self._look(self._pulse.limits if beats else self._start_limits)
                if hang and beats == self._pulse.beats:
                    if not beats:
                        self._start_limits = Limits(*(2 * one for one in self._start_limits))
                    return hang

    def _look(self, limits: Limits) -> Hang | None:
        with contextlib.suppress(psutil.Error, OSError):  # It has just ended.
            activity = Activity.of(self._pid)
            if self._silence:
                return self._silence.judge(activity, limits)
            self._silence = MissedBeats(activity)
        return None
