"""Starts a machine's processes, starts again any that is killed, and ends them all when it ends."""

import asyncio
import contextlib
import fcntl
import logging
import os
import signal
import sys
import time
from asyncio.subprocess import PIPE, Process
from collections.abc import Coroutine, Sequence

from galewatch.cluster.config import STARTED_WITH, Site
from galewatch.errors import InvalidInput, ProcessFailed

log = logging.getLogger(__name__)

MODULES = {
    "machine": __name__,
    "log": "galewatch.log.server",
    "gate": "galewatch.gate.server.process",
    "replicas": "galewatch.replica.worker",
    "executor": "galewatch.executor.server",
    "gateway": "galewatch.gateway.server",
}
RESTART_AFTER_S = 0.5
FAILURES_MAX = 3
"""A process that fails this often within a minute stops the machine, so that somebody notices."""
STOP_PATIENCE_S = 5.0
LOCK_PATIENCE_S = 2.0

_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    # Columns are large and short-lived. Without these, glibc maps and unmaps fresh pages for each.
    "MALLOC_MMAP_THRESHOLD_": str(4 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(16 << 20),
    "MALLOC_ARENA_MAX": "2",
}
_ROLE_ENVIRONMENTS = {
    "gate": {
        # The fold and the large dictionaries are read at random, which is quicker on huge pages.
        "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
        "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
        "MALLOC_TRIM_THRESHOLD_": str(128 << 20),
    }
}


async def serve(site: Site) -> None:
    """Runs one machine until it is told to stop."""
    site.data.mkdir(parents=True, exist_ok=True)
    os.environ[STARTED_WITH] = site.fingerprint()
    roles = ["log", "gate"] * site.machine.holds_log + ["replicas", "executor", "gateway"]
    with (site.data / "lock").open("w") as lock:
        deadline = time.monotonic() + LOCK_PATIENCE_S
        while not _try_lock(lock.fileno()):
            if time.monotonic() > deadline:
                raise InvalidInput(f"{site.data} is in use by another machine's processes")
            await asyncio.sleep(0.05)
        await _until_stopped([_keep_running(role, site) for role in roles])


async def serve_all(sites: list[Site]) -> None:
    """Runs several machines on this one. A machine that ends stays down, and the rest go on."""
    await _until_stopped([_run("machine", site) for site in sites])


def _try_lock(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


async def _until_stopped(jobs: Sequence[Coroutine[None, None, object]]) -> None:
    main, loop = asyncio.current_task(), asyncio.get_running_loop()
    assert main
    for number in signal.SIGTERM, signal.SIGINT:
        loop.add_signal_handler(number, lambda: main.cancelling() or main.cancel())
    try:
        async with asyncio.TaskGroup() as tasks:
            for job in jobs:
                tasks.create_task(job)
    except* ProcessFailed as failures:
        raise failures.exceptions[0] from None
    except* asyncio.CancelledError:
        pass


async def _keep_running(role: str, site: Site) -> None:
    failures: list[float] = []
    while True:
        status = await _run(role, site)
        failures = [at for at in failures if time.monotonic() - at < 60] + [time.monotonic()] * (status > 0)
        if len(failures) >= FAILURES_MAX:
            raise ProcessFailed(
                f"{site.machine.name}'s {role} process keeps failing: its last message says why"
            )
        await asyncio.sleep(RESTART_AFTER_S)


async def _run(role: str, site: Site) -> int:
    arguments = role, site.folder, site.machine.name, site.data
    environment = _ENVIRONMENT | os.environ | _ROLE_ENVIRONMENTS.get(role, {})
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-P", "-m", "galewatch.node", *arguments, stdin=PIPE, env=environment
    )
    try:
        status = await process.wait()
    except asyncio.CancelledError:
        await _stop(process)
        raise
    log.warning("%s's %s process ended with status %d", site.machine.name, role, status)
    return status


async def _stop(process: Process) -> None:
    """A leader hands over when it is terminated, which takes a moment."""
    with contextlib.suppress(ProcessLookupError):
        process.terminate()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(process.wait(), STOP_PATIENCE_S)
        process.kill()
    await process.wait()
