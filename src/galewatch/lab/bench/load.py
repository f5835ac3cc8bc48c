"""A workload's traffic, sent by several processes and written to a record."""

import asyncio
import os
import sys
import time
from asyncio.subprocess import PIPE, Process
from pathlib import Path
from typing import Self

import msgspec

from galewatch.errors import Unavailable
from galewatch.lab.bench.sender import Job, Rollback, Share
from galewatch.lab.fleet.workload import Workload

WHOLE = Share()
REPLACED_AFTER_S = 1.0
"""From the start of a rollback, which takes two."""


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
    ) -> None:
        """`flood_per_s` adds healthy traffic, as JSON Lines or `columns`.

        A backlog is given up `drain_s` after the workload's end. No JSON is sent to `avoided` machines.
        """
        self._jobs = [
            Job(
                workload,
                flood_per_s,
                columns,
                drain_s,
                str(client),
                str(record),
                shard,
                Share(index, processes),
                avoided,
            )
            for index in range(processes)
        ]
        self._processes: list[Process] = []

    async def __aenter__(self) -> Self:
        try:
            for job in self._jobs:
                process = await asyncio.create_subprocess_exec(
                    *(sys.executable, "-m", "galewatch.lab.bench.sender"),
                    stdin=PIPE,
                    stdout=PIPE,
                    stderr=PIPE,
                    env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
                    start_new_session=True,
                )
                self._processes.append(process)
                _tell(process, job)
            for process in self._processes:
                assert process.stdout is not None
                if not await process.stdout.readline():
                    await _finish(process)
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        for process in self._processes:
            if process.returncode is None:
                process.kill()
            await process.wait()

    async def run(self, start: float) -> None:
        """Send from that Unix time until the workload's end, and return when the record is written."""
        for process in self._processes:
            _tell(process, start)
        await asyncio.gather(*map(_finish, self._processes))

    def roll_back(self, service: str, version: str) -> None:
        """For `MockTarget.on_rollback`, while it runs."""
        rollback = Rollback(service, version, time.time() + REPLACED_AFTER_S)
        for process in self._processes:
            _tell(process, rollback)


def _tell(process: Process, message: Job | float | Rollback) -> None:
    if process.stdin and not process.stdin.is_closing():
        process.stdin.write(msgspec.json.encode(message) + b"\n")


async def _finish(process: Process) -> None:
    assert process.stderr is not None
    errors = await process.stderr.read()
    if await process.wait():
        raise Unavailable(
            f"a load process failed with status {process.returncode}: {errors.decode().strip()}"
        )
