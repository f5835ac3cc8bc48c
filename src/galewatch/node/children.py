"""Runs one of a machine's processes, and starts it again whenever it ends or hangs, for ever."""

import asyncio
import contextlib
import dataclasses
import logging
import math
import os
import sys
import time
from asyncio.subprocess import Process
from collections.abc import Callable, Mapping
from typing import NoReturn

from galewatch.cluster.config import INSTANCE, LocalMachine
from galewatch.trouble import Trouble
from galewatch.watchdog.watch import TROUBLE_FOR_S, ChildWatch, Hang

log = logging.getLogger(__name__)

GATE_PARTS = "dealer", "shard", "decider", "commons"
"""The roles that run only while a member's gate asks for them."""
MODULES = {
    "machine": "galewatch.node.supervisor",
    "log": "galewatch.log.server.process",
    "gate": "galewatch.gate.server.process",
    **dict.fromkeys(GATE_PARTS, "galewatch.gate.pipeline.part_process"),
    "cache": "galewatch.frame_cache.process",
    "replicas": "galewatch.replica.server.worker",
    "executor": "galewatch.executor.server",
    "paging": "galewatch.executor.halted",
    "gateway": "galewatch.gateway.server",
    "discovery": "galewatch.discovery.process",
}
SUCCESS = "with status 0"
RESTART_AFTER_S = 0.5
RESTART_AFTER_MAX_S = 8.0
FAILING_ENDS = 3
"""A process is failing once it has ended this often, with no sound run between."""
SOUND_RUN_S = 20.0
STOP_PATIENCE_S = 5.0

_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    # Columns are large and short-lived. Without these, glibc maps and unmaps fresh pages for each.
    "MALLOC_MMAP_THRESHOLD_": str(4 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(16 << 20),
    "MALLOC_ARENA_MAX": "2",
}
_HUGE_PAGES = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
"""The fleet's tables and large dictionaries are read at random, which is quicker on those."""
_GATES_ENVIRONMENT = _HUGE_PAGES | {
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(128 << 20),
}
_ROLE_ENVIRONMENTS = {
    **dict.fromkeys(["gate", *GATE_PARTS], _GATES_ENVIRONMENT),
    "replicas": _HUGE_PAGES,
    "gateway": _HUGE_PAGES,
    # The log frees a whole segment's entries at once, and then needs as much again.
    "log": {"MALLOC_MMAP_THRESHOLD_": str(16 << 20), "MALLOC_TRIM_THRESHOLD_": str(96 << 20)},
    "cache": {"MALLOC_MMAP_THRESHOLD_": str(16 << 20), "MALLOC_TRIM_THRESHOLD_": str(96 << 20)},
}


def label(role: str, number: int) -> str:
    """What people are told that a process is called."""
    return f"{role} #{number}" if number else role


class Backoff:
    """Counts a process's ends in a row. A few are restarted promptly, and more at growing intervals."""

    def __init__(self) -> None:
        self._ends = 0
        self._running_since: float | None = None

    def started(self, now: float) -> None:
        self._running_since = now

    def ended(self, now: float) -> float:
        """Returns how long to wait before the next start."""
        self._ends, self._running_since = self.ends(now) + 1, None
        doublings = min(max(0, self._ends - FAILING_ENDS), 16)
        return min(RESTART_AFTER_S * (1 << doublings), RESTART_AFTER_MAX_S)

    def ends(self, now: float) -> int:
        sound = self._running_since is not None and now - self._running_since >= SOUND_RUN_S
        return 0 if sound else self._ends


class Child:
    def __init__(self, role: str, local_machine: LocalMachine) -> None:
        self._role, self._local_machine = role, local_machine
        self._backoff = Backoff()
        self._last_end = ""
        self._watch = ChildWatch()
        self._hang: Hang | None = None
        self._hang_shown_until = 0.0

    @property
    def troubles(self) -> list[Trouble]:
        return list(filter(None, [self._failing, self._hung]))

    @property
    def is_down(self) -> bool:
        """It keeps ending, or it hangs and has yet to die, which a dead disk can put off for ever."""
        return self._failing is not None or self._hang_shown_until == math.inf

    @property
    def is_starting(self) -> bool:
        """A process that has ended twice in a row is not starting, but in a crash loop."""
        return self._watch.is_starting and self._backoff.ends(time.monotonic()) < 2

    @property
    def _hung(self) -> Trouble | None:
        if self._hang is None or time.monotonic() >= self._hang_shown_until:
            return None
        process = label(self._role, self._local_machine.number)
        return Trouble(
            f"{'worker' if self._role == 'replicas' else self._role}_silent",
            f"{self._local_machine.machine.name}'s {process} process {self._hang.cause}, so it is restarted.",
        )

    @property
    def _failing(self) -> Trouble | None:
        if (ends := self._backoff.ends(time.monotonic())) < FAILING_ENDS:
            return None
        process = label(self._role, self._local_machine.number)
        return Trouble(
            f"{self._role}_failing",
            f"{self._local_machine.machine.name}'s {process} process has ended {ends} times in a row, last "
            f"{self._last_end}. It is still being restarted, and the machine's output says why it ends.",
        )

    async def keep_running(self) -> NoReturn:
        while True:
            self._backoff.started(time.monotonic())
            try:
                self._last_end = await run(self._role, self._local_machine, self._watch, self._note_hang)
            finally:
                self._hang_shown_until = min(self._hang_shown_until, time.monotonic() + TROUBLE_FOR_S)
            await asyncio.sleep(self._backoff.ended(time.monotonic()))

    def _note_hang(self, hang: Hang) -> None:
        self._hang, self._hang_shown_until = hang, math.inf


class ChildGroup:
    """A machine's processes of one role, which are numbered from 0. It starts with the least number."""

    def __init__(self, role: str, local_machine: LocalMachine, least: int = 1) -> None:
        self._role, self._local_machine, self._least = role, local_machine, least
        self.children = [Child(role, local_machine) for _ in range(least)]
        self._resized = asyncio.Event()

    def resize(self, count: int) -> None:
        del self.children[max(self._least, count) :]
        for number in range(len(self.children), count):
            self.children.append(Child(self._role, dataclasses.replace(self._local_machine, number=number)))
        self._resized.set()

    async def keep_running(self) -> None:
        running: dict[Child, asyncio.Task[NoReturn]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._resized.clear()
                for child in [child for child in running if child not in self.children]:
                    running[child].cancel()
                    await asyncio.wait([running.pop(child)])  # A successor needs its port.
                for child in self.children:
                    running[child] = running.get(child) or tasks.create_task(child.keep_running())
                await self._resized.wait()


async def run(
    role: str, local_machine: LocalMachine, watch: ChildWatch, on_hang: Callable[[Hang], None] | None = None
) -> str:
    """Runs a process once, and says how it ended. Cancelling this ends it. With `on_hang`, so does a hang."""

    async def kill_when_hung(process: Process) -> None:
        if on_hang:
            on_hang(hang := await watch.until_hung())
            log.warning(
                "%s's %s process hangs: it %s",
                local_machine.machine.name,
                label(role, local_machine.number),
                hang.cause,
            )
            with contextlib.suppress(ProcessLookupError):
                process.kill()

    try:
        process = await spawn(role, local_machine, watch)
    except OSError as error:
        end = f"before it could start ({error})"
    else:
        watching = asyncio.create_task(kill_when_hung(process))
        try:
            status = await process.wait()
        except asyncio.CancelledError:
            await _stop(process)
            raise
        finally:
            watching.cancel()
        end = how_it_ended(status)
    level = logging.INFO if end == SUCCESS else logging.WARNING
    log.log(
        level, "%s's %s process ended %s", local_machine.machine.name, label(role, local_machine.number), end
    )
    return end


async def spawn(
    role: str, local_machine: LocalMachine, watch: ChildWatch, inherited: Mapping[str, int] | None = None
) -> Process:
    """The process inherits these descriptors, and finds the number of each in the variable of that name."""
    machine, inherited = local_machine.machine, inherited or {}
    arguments = role, local_machine.folder, machine.name, local_machine.data, str(local_machine.number)
    own = {INSTANCE: local_machine.instance} | {name: str(number) for name, number in inherited.items()}
    environment = _ENVIRONMENT | os.environ | _ROLE_ENVIRONMENTS.get(role, {}) | own
    command = sys.executable, "-P", "-m", "galewatch.node", *arguments
    return await watch.spawn(command, environment, list(inherited.values()))


def how_it_ended(status: int) -> str:
    return f"by signal {-status}" if status < 0 else f"with status {status}"


async def _stop(process: Process) -> None:
    """A leader hands over when it is terminated, which takes a moment."""
    with contextlib.suppress(ProcessLookupError):
        process.terminate()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(process.wait(), STOP_PATIENCE_S)
        process.kill()
    await process.wait()
