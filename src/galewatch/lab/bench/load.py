"""A workload's traffic, sent by several processes and written to a record."""

import asyncio
import os
import sys
from asyncio.subprocess import PIPE, Process
from pathlib import Path
from typing import Self

import msgspec

from galewatch.errors import Unavailable
from galewatch.lab.bench.sender import Job, Share
from galewatch.lab.fleet.workload import Workload

WHOLE = Share()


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
                assert process.stdin is not None
                process.stdin.write(msgspec.json.encode(job) + b"\n")
            for process in self._processes:
                assert process.stdout is not None
                if not await process.stdout.readline():
                    await _finish(process, b"")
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
        await asyncio.gather(*(_finish(process, f"{start}\n".encode()) for process in self._processes))


async def _finish(process: Process, last_input: bytes) -> None:
    _, errors = await process.communicate(last_input)
    if process.returncode:
        raise Unavailable(
            f"a load process failed with status {process.returncode}: {errors.decode().strip()}"
        )
