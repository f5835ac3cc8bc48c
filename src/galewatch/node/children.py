"""Runs one of a machine's processes, and starts it again whenever it ends, for ever."""

import asyncio
import contextlib
import dataclasses
import logging
import os
import sys
import time
from asyncio.subprocess import PIPE, Process
from collections.abc import Callable
from typing import NoReturn

from galewatch.cluster.config import INSTANCE, Site
from galewatch.trouble import Trouble

log = logging.getLogger(__name__)

MODULES = {
    "machine": "galewatch.node.supervisor",
    "log": "galewatch.log.server.process",
    "gate": "galewatch.gate.server.process",
    **dict.fromkeys(["dealer", "shard", "arbiter"], "galewatch.gate.crew.child"),  # The gate starts these.
    "replicas": "galewatch.replica.server.worker",
    "executor": "galewatch.executor.server",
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
HUNG_AFTER_S = 60.0
"""Reading a large inventory on a busy host can stop a process for a good part of this."""

_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    # Columns are large and short-lived. Without these, glibc maps and unmaps fresh pages for each.
    "MALLOC_MMAP_THRESHOLD_": str(4 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(16 << 20),
    "MALLOC_ARENA_MAX": "2",
}
_HUGE_PAGES = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
"""The fleet's tables and large dictionaries are read at random, which is quicker on those."""
_ROLE_ENVIRONMENTS = {
    "gate": _HUGE_PAGES | {"MALLOC_MMAP_THRESHOLD_": str(32 << 20), "MALLOC_TRIM_THRESHOLD_": str(128 << 20)},
    "replicas": _HUGE_PAGES,
    "gateway": _HUGE_PAGES,
    # The log frees a whole segment's entries at once, and then needs as much again.
    "log": {"MALLOC_MMAP_THRESHOLD_": str(16 << 20), "MALLOC_TRIM_THRESHOLD_": str(96 << 20)},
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
    def __init__(self, role: str, site: Site) -> None:
        self._role, self._site = role, site
        self._backoff = Backoff()
        self._last_end = ""
        self._process: Process | None = None
        self._silent_s = 0.0

    @property
    def trouble(self) -> Trouble | None:
        if (ends := self._backoff.ends(time.monotonic())) < FAILING_ENDS:
            return None
        process = label(self._role, self._site.number)
        return Trouble(
            f"{self._role}_failing",
            f"{self._site.machine.name}'s {process} process has ended {ends} times in a row, last "
            f"{self._last_end}. It is still being restarted, and the machine's output says why it ends.",
        )

    async def keep_running(self) -> NoReturn:
        while True:
            self._backoff.started(time.monotonic())
            self._last_end = await run(self._role, self._site, self._started)
            await asyncio.sleep(self._backoff.ended(time.monotonic()))

    def _started(self, process: Process) -> None:
        self._process, self._silent_s = process, 0.0

    async def hear(self, _: None) -> None:
        self._silent_s = 0.0

    async def kill_when_silent(self) -> NoReturn:
        """It counts its own sleeps, so a pause of the whole machine kills nothing."""
        while True:
            await asyncio.sleep(step_s := HUNG_AFTER_S / 30)
            self._silent_s += step_s
            if self._silent_s > HUNG_AFTER_S and self._process and self._process.returncode is None:
                log.warning("%s's %s process hangs, so it is restarted", self._site.machine.name, self._role)
                with contextlib.suppress(ProcessLookupError):
                    self._process.kill()


class Crew:
    """A machine's processes of one role, which are numbered from 0. It starts with one."""

    def __init__(self, role: str, site: Site) -> None:
        self._role, self._site = role, site
        self.children = [Child(role, site)]
        self._resized = asyncio.Event()

    def resize(self, count: int) -> None:
        del self.children[max(1, count) :]
        for number in range(len(self.children), count):
            self.children.append(Child(self._role, dataclasses.replace(self._site, number=number)))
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


async def run(role: str, site: Site, started: Callable[[Process], None] = lambda _: None) -> str:
    """Runs a process once, and says how it ended. Cancelling this ends it."""
    arguments = role, site.folder, site.machine.name, site.data, str(site.number)
    environment = _ENVIRONMENT | os.environ | _ROLE_ENVIRONMENTS.get(role, {}) | {INSTANCE: site.instance}
    try:
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-P", "-m", "galewatch.node", *arguments, stdin=PIPE, env=environment
        )
    except OSError as error:
        end = f"before it could start ({error})"
    else:
        started(process)
        try:
            status = await process.wait()
        except asyncio.CancelledError:
            await _stop(process)
            raise
        end = f"by signal {-status}" if status < 0 else f"with status {status}"
    level = logging.INFO if end == SUCCESS else logging.WARNING
    log.log(level, "%s's %s process ended %s", site.machine.name, label(role, site.number), end)
    return end


async def _stop(process: Process) -> None:
    """A leader hands over when it is terminated, which takes a moment."""
    with contextlib.suppress(ProcessLookupError):
        process.terminate()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(process.wait(), STOP_PATIENCE_S)
        process.kill()
    await process.wait()
