"""A workload's traffic, sent by several processes and written to a record."""

import asyncio
import contextlib
import gc
import os
import pickle
import sys
import time
from asyncio.subprocess import PIPE, Process
from pathlib import Path
from typing import Self

import msgspec

from galewatch.errors import Unavailable
from galewatch_lab.bench.assignment import Assignment, Share
from galewatch_lab.bench.limits import patience_s, within
from galewatch_lab.bench.sender import Job, Rollback
from galewatch_lab.check.record import uncollected
from galewatch_lab.fleet.workload import Workload

WHOLE = Share()
REPLACED_AFTER_S = 1.0
"""From the start of a rollback, which takes two."""
_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    # Without these, glibc maps and unmaps fresh pages for each large batch.
    "MALLOC_MMAP_THRESHOLD_": str(16 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(64 << 20),
}


class Load:
    """Entering starts the processes and waits until they can send at once. Leaving ends them."""

    def __init__(
        self,
        workload: Workload,
        client: Path,
        record: Path,
        *,
        processes: int = 1,
        shard: Share = WHOLE,
        flood_per_s: float = 0.0,
        columns: bool = False,
        drain_s: float = 30.0,
        avoided: tuple[str, ...] = (),
        keeps_evidence: bool = False,
    ) -> None:
        """`flood_per_s` adds healthy traffic, as JSON Lines or `columns`.

        A backlog is given up `drain_s` after the workload's end. No JSON is sent to `avoided` machines.
        """
        with uncollected():
            self._assignment = Assignment(workload, shard, flood_per_s, columns)
        self._job = Job([], [], workload.end_s + drain_s, columns, client, record, avoided, keeps_evidence)
        self._count, self._start = processes, 0.0
        self._patience_s = patience_s(workload, flood_per_s)
        script = self._assignment.script
        self._rolling = {script.fleet.names[service]: service for service in script.rollouts}
        """The services that a rollback would change, and that have had none."""
        self._processes: list[Process] = []

    @property
    def pids(self) -> list[int]:
        return [process.pid for process in self._processes]

    async def __aenter__(self) -> Self:
        try:
            for _ in range(self._count):
                process = await asyncio.create_subprocess_exec(
                    *(sys.executable, "-m", "galewatch_lab.bench.sender"),
                    stdin=PIPE,
                    stdout=PIPE,
                    stderr=PIPE,
                    env=os.environ | _ENVIRONMENT,
                    start_new_session=True,
                )
                self._processes.append(process)
            for index, process in enumerate(self._processes):
                assert process.stdin is not None
                process.stdin.write(await asyncio.to_thread(self._pickled_job, Share(index, self._count)))
                with contextlib.suppress(ConnectionError):  # Its output says why it ended.
                    await process.stdin.drain()
            for process in self._processes:
                assert process.stdout is not None
                async with within(self._patience_s, "a load process's start"):
                    if not await process.stdout.readline():
                        await _finish(process)
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        gc.unfreeze()
        for process in self._processes:
            if process.returncode is None:
                process.kill()
            await process.wait()

    async def run(self, start: float) -> None:
        """Send from that Unix time until the workload's end, and return when the record is written."""
        # This process also times decisions. Collecting a large fleet's objects would stop it for seconds.
        gc.freeze()
        self._start = start
        self._tell(start)
        async with within(start + self._job.give_up_s - time.time() + self._patience_s, "the load"):
            await asyncio.gather(*map(_finish, self._processes))

    def roll_back(self, service: str, version: str, began: float | None = None) -> None:
        """Call this as a rollback begins at the target, while the load runs."""
        if (number := self._rolling.pop(service, None)) is not None:
            time_s = (began or time.time()) + REPLACED_AFTER_S - self._start
            producer = int(self._assignment.owner[number])
            self._tell(Rollback(number, time_s, producer, *self._assignment.churn.rollback(number, version)))

    def _pickled_job(self, share: Share) -> bytes:
        with uncollected():
            producers, changers = (
                list(self._assignment.producers(share)),
                list(self._assignment.changers(share)),
            )
            return pickle.dumps(msgspec.structs.replace(self._job, producers=producers, changers=changers))

    def _tell(self, message: float | Rollback) -> None:
        line = msgspec.json.encode(message) + b"\n"
        for process in self._processes:
            if process.stdin and not process.stdin.is_closing():
                process.stdin.write(line)


async def _finish(process: Process) -> None:
    assert process.stderr is not None
    errors = await process.stderr.read()
    if await process.wait():
        raise Unavailable(
            f"a load process failed with status {process.returncode}: {errors.decode().strip()}"
        )
