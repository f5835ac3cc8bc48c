"""How a process shows its parent that it makes progress: its event loop raises a number in shared memory.

That needs no socket or disk, so neither can make a sound process look hung. In a process that nobody watches,
such as the simulator, this module's functions do nothing.
"""

import asyncio
import mmap
import os
from typing import Any, NamedTuple

DESCRIPTOR = "GALEWATCH_PULSE"
"""The variable that names the descriptor of a child's shared memory."""
BYTES = 256
BEAT_EVERY_S = 0.5
ASLEEP_S_MAX = 75.0
"""Longer than any timeout that a vital task waits out."""

_BEATS, _BLOCKED_S, _CPU_S, _HAS_DEAD_TASK, _HAS_STARTED = range(5)
_NAME_AT = 40


class Limits(NamedTuple):
    """What a process may spend between two beats. Time in which it waits for a core is free."""

    blocked_s: float
    cpu_s: float


USUAL = Limits(45, 60)
HEAVY = Limits(45, 120)
"""For a process that may work through the whole fleet in one step."""


class Pulse:
    """The shared memory. Only the child writes it."""

    def __init__(self, descriptor: int) -> None:
        self._memory = mmap.mmap(descriptor, BYTES)
        self._numbers = memoryview(self._memory).cast("d")

    @property
    def beats(self) -> int:
        return int(self._numbers[_BEATS])

    def beat(self) -> None:
        self._numbers[_BEATS] += 1

    @property
    def limits(self) -> Limits:
        return Limits(self._numbers[_BLOCKED_S], self._numbers[_CPU_S])

    @limits.setter
    def limits(self, limits: Limits) -> None:
        self._numbers[_BLOCKED_S], self._numbers[_CPU_S] = limits

    @property
    def is_starting(self) -> bool:
        return not self._numbers[_HAS_STARTED]

    @is_starting.setter
    def is_starting(self, is_starting: bool) -> None:
        self._numbers[_HAS_STARTED] = not is_starting

    @property
    def dead_task(self) -> str | None:
        return self._memory[_NAME_AT:].rstrip(b"\0").decode() if self._numbers[_HAS_DEAD_TASK] else None

    def report_dead(self, task: str) -> None:
        self._memory[_NAME_AT:] = task.encode().ljust(BYTES, b"\0")[: BYTES - _NAME_AT]
        self._numbers[_HAS_DEAD_TASK] = 1


class VitalTasks:
    """Finds a task that is dead in a loop that still turns."""

    def __init__(self) -> None:
        self._waits: dict[asyncio.Task[Any], tuple[object, int]] = {}
        """The future that each waits for, and for how many beats it has."""

    def add(self, task: asyncio.Task[Any]) -> None:
        self._waits[task] = None, 0

    def find_dead(self) -> str | None:
        """Call it at each beat. It counts those and not seconds, since the process may have been paused."""
        for task, (awaited, beats) in list(self._waits.items()):
            # A task that awaits a cancelled future ends as cancelled, and its task group says nothing.
            if (task.cancelled() and not task.cancelling()) or beats * BEAT_EVERY_S > ASLEEP_S_MAX:
                return str(getattr(task.get_coro(), "__qualname__", task.get_name()))
            if task.done():
                del self._waits[task]
            else:
                waiter = task._fut_waiter  # type: ignore[attr-defined]
                self._waits[task] = waiter, beats + 1 if waiter and waiter is awaited else 0
        return None


_own: Pulse | None = None
_vital = VitalTasks()


def start(limits: Limits) -> None:
    """Beats for as long as the running loop turns, if the parent has asked for that."""

    def beat(own: Pulse) -> None:
        if dead := _vital.find_dead():
            own.report_dead(dead)
        else:
            own.beat()
            loop.call_later(BEAT_EVERY_S, beat, own)

    global _own
    if descriptor := os.environ.pop(DESCRIPTOR, None):
        _own, loop = Pulse(int(descriptor)), asyncio.get_running_loop()
        os.close(int(descriptor))
        _own.limits = limits
        loop.call_later(BEAT_EVERY_S, beat, _own)


def limit_to(limits: Limits) -> None:
    """From this moment on."""
    if _own:
        _own.limits = limits
        _own.beat()


def beat() -> None:
    """Without waiting for a turn of the loop."""
    if _own:
        _own.beat()


def say_starting(is_starting: bool) -> None:
    """Until a worker says otherwise, its supervisor takes it to be starting, and tells the log."""
    if _own:
        _own.is_starting = is_starting


def vital(task: asyncio.Task[Any] | None = None) -> None:
    """From now on, this process counts as hung if that task, or else the current one, is dead.

    Each of the task's waits must have a timeout. So it may not wait for a task group, or a thread's long job.
    """
    if _own and (task := task or asyncio.current_task()):
        _vital.add(task)
