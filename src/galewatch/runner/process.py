"""One command's process: starting it, and keeping the end of its output."""

import asyncio
import contextlib
import os
import subprocess

import psutil

from galewatch import memfd

OUTPUT_BYTES_KEPT = 400
"""With the words before it, this fits the 500 characters of a note that an executor logs."""
LAST_OUTPUT_PATIENCE_S = 0.2
"""A daemon that the command has started may keep its output open for ever."""
MARK = "GALEWATCH_ATTEMPT"
"""A variable that a command's processes inherit. It shows whose they are once their leader has gone."""


class Process(asyncio.SubprocessProtocol):
    _transport: asyncio.SubprocessTransport

    def __init__(self) -> None:
        self._output = b""
        self._exited, self._closed = asyncio.Event(), asyncio.Event()

    @classmethod
    async def start(cls, argv: list[str], given: bytes, mark: str) -> "Process":
        # Input comes from a file in memory. Through a pipe, a runner that is killed could leave it cut short.
        with open(memfd.create("request"), "w+b") as stdin:
            stdin.write(given)
            stdin.seek(0)
            _, process = await asyncio.get_running_loop().subprocess_exec(
                cls,
                *(one.encode() for one in argv),
                stdin=stdin,
                stderr=subprocess.STDOUT,
                env=os.environ | {MARK: mark},
                start_new_session=True,
            )
        return process

    @property
    def pid(self) -> int:
        return self._transport.get_pid()

    @property
    def has_exited(self) -> bool:
        return self._exited.is_set()

    async def end(self) -> tuple[int, str]:
        """Its status, which is negative for a signal, and the end of its output."""
        await self._exited.wait()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._closed.wait(), LAST_OUTPUT_PATIENCE_S)
        status = self._transport.get_returncode()
        assert status is not None
        return status, self._output.decode(errors="replace").strip()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.SubprocessTransport)
        self._transport = transport

    def pipe_data_received(self, fd: int, data: bytes) -> None:
        self._output = (self._output + data)[-OUTPUT_BYTES_KEPT:]

    def process_exited(self) -> None:
        self._exited.set()

    def connection_lost(self, exc: Exception | None) -> None:
        """It has exited, and its output has ended too."""
        self._closed.set()
        self._transport.close()


def birth_of(pid: int) -> float | None:
    """When that process began, or None if it has ended."""
    with contextlib.suppress(psutil.Error):
        process = psutil.Process(pid)
        return None if process.status() == psutil.STATUS_ZOMBIE else process.create_time()
    return None


def survivor_of(leader: int, born: float | None, mark: str) -> int | None:
    """A live process that proves the session of this number to be the command's.

    The number alone does not: once a session has emptied, a stranger's daemon may get it.
    """
    if born and birth_of(leader) == born:
        return leader
    for pid in psutil.pids():
        with contextlib.suppress(psutil.Error, OSError):
            if os.getsid(pid) == leader and psutil.Process(pid).environ().get(MARK) == mark:
                return pid
    return None
